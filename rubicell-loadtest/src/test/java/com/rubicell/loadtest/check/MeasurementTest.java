package com.rubicell.loadtest.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.history.BatteryHistoryWriter;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Computes the report's figures for scripted histories. Each instruction is acknowledged after 50
 * ms.
 */
final class MeasurementTest {
  private final long startSecond = NANOSECONDS.toSeconds(HistoryClock.getEpochNanos());
  private final List<InstructionRecord> records = new ArrayList<>();
  private final List<SetpointColumn> columns = new ArrayList<>();

  @TempDir Path directory;
  private BatteryHistoryWriter writer;

  @BeforeEach
  void connectBattery() throws IOException {
    writer = new BatteryHistoryWriter(directory.resolve("0" + BatteryHistoryWriter.FILE_SUFFIX));
    writer.recordConnected(0, toMonotonicNanos(0));
  }

  @Test
  void ignoresAnIdleBatteryThatStaysIdleWhetherOrNotItGetsASetpoint() throws IOException {
    applyEntry(700, addInstruction(0, 0));
    addInstruction(1_000, 0);

    assertWaits(0, 0);
  }

  @Test
  void timesAHoldAtZeroWattsAndItsRelease() throws IOException {
    long index = addInstruction(0, 0);
    columns.getLast().held().set(0);
    applyEntry(20, index);
    applyEntry(1_400, addInstruction(1_000, 0));

    assertWaits(400, 350);
  }

  @Test
  void timesAStop() throws IOException {
    applyEntry(20, addInstruction(0, 500));
    applyEntry(1_400, addInstruction(1_000, 0));

    assertWaits(400, 350);
  }

  @Test
  void timesAnUnsentStopUntilTheLeaseEnds() throws IOException {
    applyEntry(20, addInstruction(0, 500));
    addInstruction(1_000, 0);
    writer.recordIdle(0, toMonotonicNanos(15_000));

    assertWaits(14_000, 13_950);
  }

  @Test
  void timesUnchangedPowerUnderANewInstruction() throws IOException {
    applyEntry(20, addInstruction(0, 500));
    applyEntry(1_900, addInstruction(1_000, 500));

    assertWaits(900, 850);
  }

  @Test
  void timesASupersededSetpointUntilItsSuccessorApplies() throws IOException {
    addInstruction(0, 500);
    applyEntry(330, addInstruction(300, 600));

    assertWaits(330, 280);
  }

  @Test
  void timesASupersededSetpointUntilAnIdleSuccessorIsAcknowledged() throws IOException {
    addInstruction(0, 500);
    addInstruction(300, 0);

    assertWaits(350, 300);
  }

  @Test
  void timesASetpointThatNeverArrivesUntilItsInstructionEnds() throws IOException {
    addInstruction(0, 500);

    assertWaits(100_000, 99_950);
  }

  @Test
  void waitsOnlyForResplitsThatChangeThePower() throws IOException {
    long index = addInstruction(0, 500);
    applyEntry(20, index);
    addColumn(1_000, index, 500, 500);
    applyEntry(9_700, addColumn(9_000, index, 510, 510));

    assertWaits(20, 700);
  }

  @Test
  void waitsAgainAfterALeaseLapsesButOnlyWhileConnected() throws IOException {
    long index = addInstruction(0, 500);
    applyEntry(20, index);
    writer.recordIdle(0, toMonotonicNanos(15_000));
    writer.recordDisconnected(0, toMonotonicNanos(17_000));
    writer.recordConnected(0, toMonotonicNanos(30_000));
    applyEntry(31_000, index);

    assertWaits(20, 2_000);
  }

  @Test
  void measuresTheErrorAndResponseOfAStep() throws IOException {
    addInstruction(0, 1_000);
    addReadings(second -> Math.min(960, 100 * second + 50));
    JsonNode report = measureTracking(200);

    assertEquals(4, report.at("/tracking_error_percent/max").asDouble());
    assertEquals(7, report.at("/tracking_samples/windows").asInt());
    assertEquals(9_000, report.at("/response_ms/max").asDouble(), 1);
  }

  @Test
  void measuresAFirstStepFromTheHomesOutput() throws IOException {
    addInstruction(10_000, 1_000);
    addReadings(second -> Math.clamp(250 + 100 * (second - 10), 200, 1_000));

    assertEquals(7_200, measureTracking(200).at("/response_ms/max").asDouble(), 10);
  }

  @Test
  void measuresAReversalFromTheOutputBeforeItAndNoErrorInASmallRegion() throws IOException {
    addInstruction(0, 1_000);
    addInstruction(50_000, -1_000);
    addReadings(second -> second < 50 ? 950 : Math.max(-1_000, 900 - 100 * (second - 50)));
    JsonNode report = measureTracking(199);

    assertEquals(18_000, report.at("/response_ms/max").asDouble(), 1);
    assertEquals(
        "{\"windows\":0,\"large_region_windows\":0,\"changes\":2}",
        report.path("tracking_samples").toString());
  }

  @Test
  void measuresTheShareOfTimeThatABatteryIsHeld() throws IOException {
    long index = addInstruction(0, 1_000);
    applyEntry(10_000, index);
    writer.recordIdle(0, toMonotonicNanos(30_000));
    applyEntry(70_000, index);

    assertEquals(50, measureTracking(1).path("held_percent").asDouble(), 1);
  }

  @Test
  void measuresTheErrorOfLargeRegions() throws IOException {
    addInstruction(0, 1_000);
    addReadings(_ -> 980);

    assertEquals(2, measureTracking(1_000).at("/large_region_error_percent/p99").asDouble());
  }

  @Test
  void countsTheWholeHoldIfTheOutputNeverMakesTheChange() throws IOException {
    addInstruction(0, 1_000);
    addReadings(_ -> 890);

    assertEquals(100_000, measureTracking(200).at("/response_ms/max").asDouble(), 1);
  }

  @Test
  void measuresARampFromThirtySecondsAfterItsEnd() throws IOException {
    addProfile(0, List.of(new Point(0, 0), new Point(40_000, 1_000), new Point(100_000, 1_000)));
    addReadings(second -> second < 70 ? 0 : 1_010);
    JsonNode report = measureTracking(200);

    assertEquals(1, report.at("/tracking_error_percent/max").asDouble());
    assertEquals(
        "{\"windows\":3,\"large_region_windows\":0,\"changes\":0}",
        report.path("tracking_samples").toString());
  }

  @Test
  void averagesTheRatedPowerOnSlowLinksOverTime() {
    var measurement = new SlowLinkMeasurement();
    measurement.addBattery(0, 3_000);
    measurement.addBattery(0, 1_000);
    measurement.applyAvailability(
        0, new RegionAvailability(0, new int[] {1}, new byte[] {RegionAvailability.SLOW_LINK}));
    measurement.applyAvailability(1_400, new RegionAvailability(0, new int[] {0, 1}, new byte[2]));

    assertEquals(10, measurement.computePercent(1_000, 2_000));
  }

  @Test
  void relatesTheLatestChargesToAbsoluteAmountsWhileTheFleetRan() {
    // 1 kWh in each direction at 100 GBP per MWh is twice 10p.
    var lines =
        List.of(
            new PayAsInstructedResult.Line("a", 1, 10_000_000, 3_600_000, 0, 10),
            new PayAsInstructedResult.Line("b", 2, 10_000_000, -3_600_000, 0, -10));
    var measurement = new NonDeliveryMeasurement();
    measurement.addRevision(1_000, List.of(new PayAsInstructedResult(lines, 0, 0, 9)));
    measurement.addRevision(1_000, List.of(new PayAsInstructedResult(lines, 0, 0, 1)));
    measurement.addRevision(2_000, List.of(new PayAsInstructedResult(lines, 0, 0, 30)));

    assertEquals(5, measurement.computePercent(1_999));
  }

  private long addInstruction(int offsetMillis, int watts) {
    return addProfile(offsetMillis, List.of(new Point(0, watts), new Point(100_000, watts)));
  }

  private long addProfile(int offsetMillis, List<Point> points) {
    long index =
        addColumn(
            offsetMillis,
            columns.size() + 1L,
            points.stream().mapToLong(Point::powerWatts).toArray());
    long nanos = SECONDS.toNanos(startSecond) + MILLISECONDS.toNanos(offsetMillis);
    records.add(
        new InstructionRecord(
            new ScheduledInstruction(
                offsetMillis, "i" + index, List.of("north"), 0, 100, BigDecimal.ONE, points, 0),
            nanos,
            nanos,
            nanos + 50_000_000,
            new InstructionRecord.Answer(InstructionResult.Status.ACCEPTED, "", index, "", 0)));
    return index;
  }

  private long addColumn(int offsetMillis, long instructionIndex, long... pointWatts) {
    int watts = (int) pointWatts[pointWatts.length - 2];
    var nonZero = new BitSet();
    nonZero.set(0, watts != 0);
    columns.add(
        new SetpointColumn(
            columns.size() + 1L,
            instructionIndex,
            startSecond * 1_000 + offsetMillis,
            "north",
            new int[] {(int) pointWatts[0]},
            new int[] {watts},
            pointWatts,
            nonZero,
            new BitSet(),
            new BitSet(),
            new BitSet(),
            new BitSet()));
    return columns.size();
  }

  private void applyEntry(int offsetMillis, long entryIndex) {
    writer.recordSetpoint(
        0,
        toMonotonicNanos(offsetMillis),
        entryIndex,
        columns.get((int) entryIndex - 1).initialWatts()[0],
        true);
  }

  private void addReadings(IntUnaryOperator joulesBySecond) {
    for (int second = 0; second < 100; second++) {
      writer.recordReadingCreated(
          0,
          toMonotonicNanos(1_000 * second + 1_000),
          startSecond + second,
          joulesBySecond.applyAsInt(second));
    }
  }

  private void assertWaits(int expectedDeliveryMillis, int expectedWaitMillis) throws IOException {
    writer.close();
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    new DeliveryMeasurement(
            createWorkload(1), records, createJournal(), true, SECONDS.toNanos(startSecond + 200))
        .addFigures(directory, report);
    assertEquals(expectedDeliveryMillis, report.at("/delivery_ms/max").asDouble(), 1);
    assertEquals(expectedWaitMillis, report.path("max_setpoint_wait_ms").asDouble(), 1);
  }

  private JsonNode measureTracking(int batteryCount) throws IOException {
    writer.close();
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    addInstruction(100_000, 0);
    new TrackingMeasurement(createWorkload(batteryCount), SECONDS.toNanos(startSecond))
        .addFigures(directory, records, createJournal(), report);
    return report;
  }

  private PublishedJournal createJournal() {
    return new PublishedJournal(List.of(), columns, new int[1], Map.of());
  }

  private Workload createWorkload(int batteryCount) {
    return new Workload(
        Collections.nCopies(
            batteryCount,
            new FleetRow("b", "north", 1_000, 1_000, 1_000, 500, 10, Optional.empty())),
        records.stream().map(InstructionRecord::instruction).toList(),
        List.of());
  }

  private long toMonotonicNanos(int offsetMillis) {
    return SECONDS.toNanos(startSecond)
        + MILLISECONDS.toNanos(offsetMillis)
        - HistoryClock.toEpochNanos(0);
  }
}
