package com.rubicell.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.protocol.NodeId;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BootClockTest {
  /** A time namespace in which the host seems to have been suspended for a day. */
  private static final List<String> SUSPENDED_HOST =
      List.of("unshare", "--map-root-user", "--time", "--boottime", "86400", "--fork");

  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  @Test
  void countsSuspendedTimeAsTheKernelsUptimeDoes() throws Exception {
    assumeTrue(Files.exists(UPTIME_FILE));
    List<String> command = new ArrayList<>();
    // Some containers forbid namespaces. The clock must then agree with the host's own uptime.
    if (new ProcessBuilder("sh", "-c", String.join(" ", SUSPENDED_HOST) + " true").start().waitFor()
        == 0) {
      command.addAll(SUSPENDED_HOST);
    }
    command.addAll(
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            BootClockTest.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }

  public static void main(String[] arguments) throws IOException {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            1, Thread.ofPlatform().daemon().factory(), NioIoHandler.newFactory()) {
          // The environment then starts no link thread.
          @Override
          public Iterator<EventExecutor> iterator() {
            return Collections.emptyIterator();
          }
        };
    NodeId nodeId = NodeId.parse("gateway-0");
    var environment =
        new NettyEnvironment(
            nodeId,
            group.next(),
            group.next(),
            group,
            (eventLoop, receiver) ->
                new PeerLinks(
                    nodeId,
                    null,
                    Optional.empty(),
                    null,
                    eventLoop,
                    null,
                    new SimpleMeterRegistry(),
                    receiver),
            null,
            _ -> {});
    long earlierCentiseconds = readUptimeCentiseconds();
    long centiseconds = environment.getMonotonicNanos() / 10_000_000;
    // The estimate of the suspended time is too low by any preemption between its two clocks.
    assertTrue(
        centiseconds > earlierCentiseconds - 6_000 && centiseconds <= readUptimeCentiseconds(),
        centiseconds + " against " + earlierCentiseconds);
  }

  private static long readUptimeCentiseconds() throws IOException {
    return Long.parseLong(Files.readString(UPTIME_FILE).split(" ", 2)[0].replace(".", ""));
  }
}
