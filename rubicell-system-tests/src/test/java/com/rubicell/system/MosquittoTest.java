package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.simulator.bench.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell examples of the battery protocol's page, in which Mosquitto acts as a battery. */
class MosquittoTest {
  private static final NodeId GATEWAY = NodeId.parse("gateway-0");

  @Test
  void reportsReadingsAndReceivesASetpoint(@TempDir Path directory) throws Exception {
    assumeTrue(
        CommandResult.runProcess(new ProcessBuilder("sh", "-c", "command -v mosquitto_pub"))
                .exitStatus()
            == 0,
        "mosquitto_pub is not on PATH");
    Path output = directory.resolve("output.txt");

    try (LocalCluster cluster = TestCluster.startCluster(directory)) {
      ProcessBuilder builder =
          DocumentedExamples.createProcess("battery-protocol.md", cluster, directory);
      Process battery = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
      try {
        // The instruction is refused until the battery has reported.
        boolean isAccepted = false;
        while (!isAccepted && battery.isAlive()) {
          isAccepted =
              TestCluster.runCommand(
                          cluster,
                          "dispatch",
                          "send",
                          "--regions=north",
                          "--price-per-mwh=100",
                          "--power-w=3000",
                          "--duration-s=60")
                      .exitStatus()
                  == 0;
        }
        assertTrue(battery.waitFor(2, TimeUnit.MINUTES));
        assertEquals(0, battery.exitValue(), Files.readString(output));
        assertTrue(isAccepted);
      } finally {
        battery.descendants().forEach(ProcessHandle::destroy);
        battery.destroy();
      }
      assertFalse(Files.readString(output).contains("failed"), Files.readString(output));
      // The gateway refreshes its status periodically.
      int committedCount =
          Polling.waitForValue(
              "15 committed readings",
              () ->
                  Optional.of(
                          cluster
                              .fetchStatus(List.of(GATEWAY))
                              .getReport(GATEWAY)
                              .at("/readings_committed")
                              .asInt())
                      .filter(count -> count >= 15));
      assertEquals(15, committedCount);
      String commands = Files.readString(directory.resolve("commands.json"));
      assertTrue(commands.contains("{\"offset_ms\":60000,\"power_w\":3000}"), commands);
    }
  }
}
