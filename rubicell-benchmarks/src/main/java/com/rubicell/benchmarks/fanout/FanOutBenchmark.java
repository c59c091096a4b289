package com.rubicell.benchmarks.fanout;

import com.rubicell.model.battery.StatusExtension;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times one setpoint to every connection, from the request to its arrival. See
 * docs/component-benchmarks.md.
 */
@Command(name = "FanOutBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
@SuppressWarnings({"FieldCanBeFinal", "FieldCanBeLocal"}) // picocli sets the options.
public final class FanOutBenchmark implements Callable<Integer> {
  /** The time for the batteries' availability to reach the journal. */
  private static final Duration PREPARATION_TIME = Duration.ofSeconds(6);

  private record Round(long startNanos, int watts, CountDownLatch pendingBatteries) {}

  @Option(names = "--hivemq", description = "Measures HiveMQ instead of Rubicell.")
  private boolean usesHiveMq;

  @Option(names = "--flashmq", description = "Measures this FlashMQ program instead of Rubicell.")
  private Optional<Path> flashMqProgram = Optional.empty();

  @Option(names = "--tls", description = "Uses mutual TLS; not with HiveMQ.")
  private boolean usesTls;

  @Option(names = "--released-firmware", description = "Asks for no batched PUBACKs.")
  private boolean usesReleasedFirmware;

  @Option(names = "--round-interval-ms")
  private int roundIntervalMillis = 1010;

  @Option(names = "--gateways", description = "Rubicell's gateway processes, or FlashMQ's threads.")
  private int gatewayCount = 4;

  @Option(names = "--connections")
  private int connectionCount = 15_000;

  @Option(names = "--rounds", description = "Timed rounds, after as many untimed ones.")
  private int roundCount = 30;

  @Option(
      names = "--server-cpus",
      required = true,
      split = ",",
      description = "For the gateways or the broker.")
  private List<Integer> serverCpus = new ArrayList<>();

  @Option(
      names = "--client-cpus",
      required = true,
      split = ",",
      description = "For the batteries and all other nodes.")
  private List<Integer> clientCpus = new ArrayList<>();

  private final Histogram latencyMicros = new ConcurrentHistogram(TimeUnit.MINUTES.toMicros(1), 3);
  private volatile Round round = new Round(0, 0, new CountDownLatch(0));

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FanOutBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("fan-out");
    EventLoopGroup group = NettyTransport.createEventLoopGroup("battery", clientCpus.size());
    List<EventLoop> loops = Stream.generate(group::next).limit(clientCpus.size()).toList();
    try (FanOutServer server = startServer(directory, loops)) {
      connectBatteries(server, loops);
      Thread.sleep(PREPARATION_TIME);
      setAffinity(ProcessHandle.current(), clientCpus);
      for (ProcessHandle process : ProcessHandle.current().children().toList()) {
        setAffinity(process, server.getProcesses().contains(process) ? serverCpus : clientCpus);
      }
      runRounds(server, 1);
      latencyMicros.reset();
      long startNanos = System.nanoTime();
      long startCpuNanos = sumCpuNanos(server);
      runRounds(server, 1 + roundCount);
      double cores =
          (double) (sumCpuNanos(server) - startCpuNanos) / (System.nanoTime() - startNanos);
      System.out.printf(
          "%s: %d setpoints, p50 %.1f ms, p99 %.1f ms, maximum %.1f ms, %.2f cores, %.1f us for a battery-second%n",
          server instanceof BrokerServer ? "Broker" : "Rubicell, gateways=" + gatewayCount,
          latencyMicros.getTotalCount(),
          latencyMicros.getValueAtPercentile(50) / 1e3,
          latencyMicros.getValueAtPercentile(99) / 1e3,
          latencyMicros.getMaxValue() / 1e3,
          cores,
          cores * 1e6 / connectionCount);
    }
    PathUtils.deleteDirectory(directory);
    return 0;
  }

  private FanOutServer startServer(Path directory, List<EventLoop> loops)
      throws IOException, InterruptedException {
    if (flashMqProgram.isPresent()) {
      return BrokerServer.startFlashMq(flashMqProgram.get(), directory, gatewayCount, usesTls)
          .connectPublishers(connectionCount, loops);
    }
    if (usesHiveMq && usesTls) {
      throw new IllegalArgumentException("--tls cannot be combined with --hivemq");
    }
    return usesHiveMq
        ? BrokerServer.startHiveMq(directory, serverCpus.size())
            .connectPublishers(connectionCount, loops)
        : new RubicellServer(directory, gatewayCount, connectionCount, usesTls);
  }

  private void connectBatteries(FanOutServer server, List<EventLoop> loops) {
    List<InetSocketAddress> addresses = server.getAddresses();
    for (int index = 0; index < connectionCount; index++) {
      EventLoop loop = loops.get(index / addresses.size() % loops.size());
      String batteryId = FanOutBattery.formatId(index);
      ClientConnection.openConnection(
          addresses.get(index % addresses.size()),
          server.getCredentials(),
          loop,
          batteryId,
          stream ->
              new FanOutBattery(
                  stream,
                  server instanceof BrokerServer ? batteryId : "v1/binary",
                  usesReleasedFirmware ? StatusExtension.NONE : StatusExtension.ALL_FEATURES,
                  loop,
                  this::recordPower));
    }
  }

  /** Alternates between full export and full import, so that every battery needs a setpoint. */
  private void runRounds(FanOutServer server, int firstNumber) throws InterruptedException {
    for (int number = firstNumber; number < firstNumber + roundCount; number++) {
      round =
          new Round(
              System.nanoTime(),
              (number % 2 == 0 ? 1 : -1) * FanOutBattery.RATED_WATTS,
              new CountDownLatch(connectionCount));
      server.sendSetpoints(number, round.watts());
      if (!round.pendingBatteries().await(10, TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            round.pendingBatteries().getCount() + " batteries got no setpoint in round " + number);
      }
      Thread.sleep(
          Duration.ofMillis(roundIntervalMillis)
              .minusNanos(System.nanoTime() - round.startNanos()));
    }
  }

  private void recordPower(int watts) {
    Round current = round;
    if (watts == current.watts()) {
      latencyMicros.recordValue((System.nanoTime() - current.startNanos()) / 1000);
      current.pendingBatteries().countDown();
    }
  }

  private static long sumCpuNanos(FanOutServer server) {
    return server.getProcesses().stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private static void setAffinity(ProcessHandle process, List<Integer> cpus)
      throws IOException, InterruptedException {
    String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    if (new ProcessBuilder("taskset", "-apc", cpuList, Long.toString(process.pid()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        != 0) {
      throw new IOException("cannot move process " + process.pid() + " to CPUs " + cpuList);
    }
  }
}
