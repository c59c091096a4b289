package com.rubicell.loadtest.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.BatteryHistoryWriter;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.RestrictionHistory;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows 0 and 1 share a limit of 3,000 W, and row 2 has opted out, from 10 s to 60 s. */
final class RestrictionCheckTest {
  private final long startNanos = System.nanoTime();
  @TempDir private Path directory;
  private Map<String, String> refusalById = Map.of();

  @Test
  void acceptsOpposingRampsAndSetpointsOutsideTheGuarantee() throws IOException {
    assertEquals(
        Set.of(),
        listViolations(
            recorder -> {
              recorder.recordSetpoint(0, toNanos(0), 1, 5000, true);
              recorder.recordSetpoint(2, toNanos(0), 1, 5000, true);
              recorder.recordIdle(2, toNanos(9));
              recordRamp(recorder, 0, 3000, 0);
              recordRamp(recorder, 1, 0, 3000);
              recorder.recordSetpoint(0, toNanos(61), 3, 5000, true);
            }));
  }

  @Test
  void findsAnExcessAtTheEndOfARamp() throws IOException {
    assertEquals(
        Set.of(Kind.R1_LIMIT_EXCEEDED),
        listViolations(
            recorder -> {
              recordRamp(recorder, 0, -3000, 2000);
              recorder.recordSetpoint(1, toNanos(20), 2, 1001, true);
            }));
  }

  @Test
  void findsAHeldBatteryThatHasOptedOut() throws IOException {
    assertEquals(
        Set.of(Kind.R1_OPT_OUT_IGNORED),
        listViolations(recorder -> recorder.recordSetpoint(2, toNanos(20), 2, 0, true)));
  }

  @Test
  void reportsARestrictionThatWasRefused() throws IOException {
    refusalById = Map.of("away", "end_at has passed");
    assertEquals(
        Set.of(Kind.R1_REFUSED),
        listViolations(recorder -> recorder.recordSetpoint(2, toNanos(20), 2, 0, true)));
  }

  private void recordRamp(BatteryRecorder recorder, int row, int firstWatts, int lastWatts) {
    recorder.recordSetpoint(row, toNanos(9), 2, firstWatts, true);
    recorder.recordProfilePoint(row, toNanos(8), firstWatts);
    recorder.recordProfilePoint(row, toNanos(40), lastWatts);
    recorder.recordIdle(row, toNanos(40));
  }

  private long toNanos(int offsetSeconds) {
    return startNanos + offsetSeconds * 1_000_000_000L;
  }

  private Set<Kind> listViolations(Consumer<BatteryRecorder> events) throws IOException {
    Files.writeString(
        directory.resolve("fleet.csv"),
        """
        battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,zone_id
        a,north,5000,5000,9000,z
        b,north,5000,5000,9000,z
        c,north,5000,5000,9000,
        """);
    Files.writeString(
        directory.resolve("instructions.csv"),
        "offset_ms,instruction_id,region_ids,power_w,duration_s,price_per_mwh\n");
    Files.writeString(
        directory.resolve("restrictions.csv"),
        """
        offset_ms,restriction_id,zone_id,battery_ids,start_delay_ms,duration_s,max_export_w,max_import_w
        0,limit,z,,0,60,3000,
        0,away,,c,0,60,0,0
        """);
    Workload workload = WorkloadDirectory.readWorkload(directory);
    WorkloadDirectory.writeWorkload(workload, directory.resolve("copy"));
    assertEquals(workload, WorkloadDirectory.readWorkload(directory.resolve("copy")));
    long guaranteedMillis = HistoryClock.toEpochNanos(toNanos(10)) / 1_000_000;
    new RestrictionHistory(
            Map.of("limit", guaranteedMillis, "away", guaranteedMillis), refusalById, List.of(1L))
        .write(directory);
    try (var writer =
        new BatteryHistoryWriter(directory.resolve("0" + BatteryHistoryWriter.FILE_SUFFIX))) {
      events.accept(writer);
    }
    var violations = new Violations();
    new RestrictionCheck(workload, 250, violations)
        .checkHistories(
            directory,
            HistoryClock.toEpochNanos(startNanos),
            HistoryClock.toEpochNanos(toNanos(70)),
            JsonNodeFactory.instance.objectNode());
    return violations.getCounts().keySet();
  }
}
