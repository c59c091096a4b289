package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import com.rubicell.model.csv.FleetRow;
import com.rubicell.simulator.conformance.ConformanceSuite;
import com.rubicell.simulator.conformance.ScriptedGateway;
import com.rubicell.simulator.fleet.FleetOptions;
import com.rubicell.simulator.fleet.FleetSimulator;
import com.rubicell.simulator.history.BatteryRecorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the conformance suite against the example battery, defective copies of it and the Java
 * client.
 */
final class ConformanceTest {
  private static final Path EXAMPLE = Path.of("../examples/battery.py");

  private final List<String> lines = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private ScriptedGateway gateway;

  @BeforeEach
  void startGateway() throws IOException {
    gateway =
        new ScriptedGateway(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
    gateway.close();
  }

  @Test
  void passesTheExampleBattery() throws Exception {
    ProcessBuilder battery = createBattery(EXAMPLE);
    restartBattery(battery);
    new ConformanceSuite(gateway, 1_000)
        .runChecks(
            true,
            line -> {
              lines.add(line);
              if (line.startsWith("Restart")) {
                restartBattery(battery);
              }
            });
    assertEquals(
        20, lines.stream().filter(line -> line.startsWith("PASS")).count(), lines.getLast());
  }

  @Test
  void passesTheJavaClientAsAHub() throws Exception {
    var options =
        new FleetOptions(
            List.of(
                new FleetRow("b1", "north", 5_000, 5_000, 13_500, 7_000, 0, Optional.of("hub"))),
            0,
            List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), gateway.getPort())),
            Optional.empty(),
            false,
            1,
            1);
    try (FleetSimulator _ = FleetSimulator.start(options, () -> new BatteryRecorder() {})) {
      assertTrue(new ConformanceSuite(gateway, 1_000).runChecks(false, lines::add), lines::getLast);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "round(self.energy_j) | -round(self.energy_j) | reports export as positive joules",
        "uptime_ms > setpoint[\"apply_by_ms\"] | False | discards a setpoint past apply_by_ms",
        "qos=1 if readings else 0 | qos=0 | sent readings at QoS 0"
      })
  void failsADefectiveBattery(
      String original, String replacement, String expectedMessage, @TempDir Path directory)
      throws Exception {
    restartBattery(
        createBattery(
            Files.writeString(
                directory.resolve("battery.py"),
                Files.readString(EXAMPLE).replace(original, replacement))));
    new ConformanceSuite(gateway, 1_000).runChecks(false, lines::add);
    assertTrue(
        lines.getLast().startsWith("FAIL") && lines.getLast().contains(expectedMessage),
        lines.getLast());
  }

  private void restartBattery(ProcessBuilder battery) {
    processes.forEach(Process::destroyForcibly);
    try {
      processes.add(battery.start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Uses the first interpreter on PATH that has Paho. */
  private ProcessBuilder createBattery(Path script) throws Exception {
    for (String directory : System.getenv("PATH").split(":", -1)) {
      String python = directory + "/python3";
      if (Files.isExecutable(Path.of(python))
          && CommandResult.runProcess(new ProcessBuilder(python, "-c", "import paho.mqtt"))
                  .exitStatus()
              == 0) {
        return new ProcessBuilder(python, script.toString(), "b1", "127.0.0.1:" + gateway.getPort())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
      }
    }
    return abort("python3 with paho-mqtt is not installed");
  }
}
