package com.rubicell.benchmarks.fanout;

import com.rubicell.loadtest.bench.Polling;
import com.rubicell.model.battery.CommandWriter;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.PayloadFormat;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * HiveMQ in its own process, with one publisher on each event loop and a topic for each battery.
 */
final class HiveMqBroker implements FanOutServer {
  private static final String SOURCE_DIRECTORY = "rubicell-benchmarks/hivemq/";

  private final InetSocketAddress address =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1883);
  private final Process process;
  private final Map<EventLoop, ClientConnection> publishers = new ConcurrentHashMap<>();

  HiveMqBroker(Path directory, int coreCount, int batteryCount, List<EventLoop> loops)
      throws IOException, InterruptedException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Xms2g",
                "-Xmx2g",
                "-XX:+AlwaysPreTouch",
                "-cp",
                SOURCE_DIRECTORY + "target/dependency/*",
                SOURCE_DIRECTORY + "HiveMqServer.java",
                directory.toString(),
                Integer.toString(address.getPort()))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("hivemq.log").toFile())
            .start();
    Polling.waitForValue(
        "HiveMQ in " + directory,
        () -> Optional.of(directory.resolve("ready")).filter(Files::exists));
    for (EventLoop loop : loops) {
      List<String> topics =
          IntStream.iterate(
                  loops.indexOf(loop), index -> index < batteryCount, index -> index + loops.size())
              .mapToObj(index -> FanOutBattery.formatId(index) + "/command")
              .toList();
      ClientConnection.openConnection(
          address,
          loop,
          "publisher-" + loops.indexOf(loop),
          stream -> publishers.computeIfAbsent(loop, _ -> new ClientConnection(stream, topics)));
    }
  }

  @Override
  public List<InetSocketAddress> getAddresses() {
    return List.of(address);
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
