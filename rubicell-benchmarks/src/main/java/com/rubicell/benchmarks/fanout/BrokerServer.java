package com.rubicell.benchmarks.fanout;

import com.rubicell.loadtest.bench.Polling;
import com.rubicell.loadtest.fleet.FleetCredentials;
import com.rubicell.model.battery.CommandWriter;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * An MQTT broker in its own process, with one publisher on each event loop and a topic for each
 * battery.
 */
final class BrokerServer implements FanOutServer {
  private static final String HIVEMQ_DIRECTORY = "rubicell-benchmarks/hivemq/";
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1883);

  private final Process process;
  private final Optional<FleetCredentials> credentials;
  private final Map<EventLoop, ClientConnection> publishers = new ConcurrentHashMap<>();

  private BrokerServer(Process process, Optional<FleetCredentials> credentials) {
    this.process = process;
    this.credentials = credentials;
  }

  static BrokerServer startHiveMq(Path directory, int coreCount)
      throws IOException, InterruptedException {
    Process process =
        startProcess(
            directory,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:ActiveProcessorCount=" + coreCount,
            "-Xms2g",
            "-Xmx2g",
            "-XX:+AlwaysPreTouch",
            "-cp",
            HIVEMQ_DIRECTORY + "target/dependency/*",
            HIVEMQ_DIRECTORY + "HiveMqServer.java",
            directory.toString(),
            Integer.toString(ADDRESS.getPort()));
    Polling.waitForValue(
        "HiveMQ in " + directory,
        () -> Optional.of(directory.resolve("ready")).filter(Files::exists));
    return new BrokerServer(process, Optional.empty());
  }

  static BrokerServer startFlashMq(Path program, Path directory, int threadCount, boolean usesTls)
      throws IOException, InterruptedException {
    Path authority = directory.resolve("authority");
    CertificateAuthority.create(authority, "benchmark")
        .issueCredentials(
            new Identity(AccessRole.NODE, "gateway-0"), List.of(ADDRESS.getHostString()))
        .save(directory);
    String tlsOptions =
        "fullchain %s\nprivkey %s\nclient_verification_ca_file %s\n"
            .formatted(
                directory.resolve(Credentials.CERTIFICATE_FILE),
                directory.resolve(Credentials.KEY_FILE),
                directory.resolve(Credentials.AUTHORITY_FILE));
    Path configuration =
        Files.writeString(
            directory.resolve("flashmq.conf"),
            """
            thread_count %d
            allow_anonymous true
            listen {
            protocol mqtt
            inet_protocol ip4
            inet4_bind_address %s
            port %d
            tcp_nodelay true
            %s}
            """
                .formatted(
                    threadCount,
                    ADDRESS.getAddress().getHostAddress(),
                    ADDRESS.getPort(),
                    usesTls ? tlsOptions : ""));
    Process process = startProcess(directory, program.toString(), "-c", configuration.toString());
    Polling.waitForValue(
        "FlashMQ in " + directory, () -> Optional.of(ADDRESS).filter(BrokerServer::isListening));
    return new BrokerServer(
        process, usesTls ? Optional.of(new FleetCredentials(authority)) : Optional.empty());
  }

  private static Process startProcess(Path directory, String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("broker.log").toFile())
        .start();
  }

  private static boolean isListening(InetSocketAddress address) {
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      return socket.isConnected();
    } catch (IOException _) {
      return false;
    }
  }

  BrokerServer connectPublishers(int batteryCount, List<EventLoop> loops) {
    for (EventLoop loop : loops) {
      List<String> topics =
          IntStream.iterate(
                  loops.indexOf(loop), index -> index < batteryCount, index -> index + loops.size())
              .mapToObj(index -> FanOutBattery.formatId(index) + "/command")
              .toList();
      ClientConnection.openConnection(
          ADDRESS,
          credentials,
          loop,
          "publisher-" + loops.indexOf(loop),
          stream -> publishers.computeIfAbsent(loop, _ -> new ClientConnection(stream, topics)));
    }
    return this;
  }

  @Override
  public List<InetSocketAddress> getAddresses() {
    return List.of(ADDRESS);
  }

  @Override
  public Optional<FleetCredentials> getCredentials() {
    return credentials;
  }

  @Override
  public List<ProcessHandle> getProcesses() {
    return List.of(process.toHandle());
  }

  @Override
  public void sendSetpoints(int round, int watts) {
    var setpoint = new MutableSetpoint();
    setpoint.setSource(1, round, round);
    setpoint.setPoint(0, 0, watts);
    setpoint.setPoint(1, 60_000, watts);
    var payload = new CommandWriter(PayloadFormat.BINARY);
    payload.writeSetpoint(0, setpoint);
    publishers.forEach(
        (loop, publisher) -> loop.execute(() -> publisher.publishToAllTopics(payload)));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
