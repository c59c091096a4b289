package com.rubicell.loadtest.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.loadtest.fleet.FleetOptions;
import com.rubicell.loadtest.fleet.FleetSimulator;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.testkit.ExampleBattery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the conformance suite against the example battery, defective copies of it and the Java
 * client.
 */
@Execution(ExecutionMode.CONCURRENT)
final class ConformanceTest {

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
    ProcessBuilder battery = createBattery(ExampleBattery.SCRIPT);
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
        23, lines.stream().filter(line -> line.startsWith("PASS")).count(), lines.getLast());
  }

  @Test
  void passesTheJavaClientAsAHub() throws Exception {
    var options =
        new FleetOptions(
            List.of(
                new FleetRow("b1", "north", 5_000, 5_000, 13_500, 7_000, 0, Optional.of("hub"))),
            0,
            List.of(
                new FleetOptions.GatewayAddress(
                    "a",
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), gateway.getPort()))),
            Optional.empty(),
            FieldConditions.DEFAULT,
            1,
            1);
    var maxJoules = new AtomicInteger();
    var lastSecond = new AtomicLong();
    var recorder =
        new BatteryRecorder() {
          @Override
          public void recordReadingCreated(int row, long timeNanos, long second, int energyJoules) {
            maxJoules.accumulateAndGet(energyJoules, Math::max);
            lastSecond.set(second);
          }
        };
    try (FleetSimulator _ = FleetSimulator.start(options, () -> recorder)) {
      assertTrue(new ConformanceSuite(gateway, 1_000).runChecks(false, lines::add), lines::getLast);
    }
    assertEquals(1_000, maxJoules.get(), 100, "the largest reading must cover one second");
    assertTrue(
        lastSecond.get() <= Instant.now().getEpochSecond(),
        "a reading names the future second " + lastSecond);
  }

  @Test
  void metersEachSecondOfAStalledExampleBattery(@TempDir Path directory) throws Exception {
    Files.copy(ExampleBattery.SCRIPT, directory.resolve("battery.py"));
    Path script =
        Files.writeString(
            directory.resolve("stall.py"),
            """
        import battery
        battery.get_uptime_ms = lambda: 0
        device = battery.Battery(7_000)
        device.set_time(50_400)
        device.apply_setpoint({
            "boot_id": device.boot_id, "instruction_index": 1,
            "start_ms": 0, "apply_by_ms": 0, "hold_until_ms": 9_000,
            "profile": [{"offset_ms": offset_ms, "power_w": 1_000} for offset_ms in (0, 9_000)]})
        battery.get_uptime_ms = lambda: 3_000
        print({reading["second"]: reading["energy_j"] for reading in iter(device.take_reading, None)})
        """);
    assertEquals(
        "{50: 600, 51: 1000, 52: 1000}", createBattery(script).start().inputReader().readLine());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "round(self.energy_j) | -round(self.energy_j) | reports export as positive joules",
        "uptime_ms > setpoint[\"apply_by_ms\"] | False | discards a setpoint past apply_by_ms",
        "timeout_s * 1000 | 3_000 | stays on a gateway",
        "qos=1 if readings else 0 | qos=0 | sent readings at QoS 0"
      })
  void failsADefectiveBattery(
      String original, String replacement, String expectedMessage, @TempDir Path directory)
      throws Exception {
    restartBattery(
        createBattery(
            Files.writeString(
                directory.resolve("battery.py"),
                Files.readString(ExampleBattery.SCRIPT).replace(original, replacement))));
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

  private ProcessBuilder createBattery(Path script) throws Exception {
    String python =
        ExampleBattery.findInterpreter().orElseGet(() -> abort(ExampleBattery.SKIP_REASON));
    return new ProcessBuilder(python, script.toString(), "b1", "127.0.0.1:" + gateway.getPort())
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }
}
