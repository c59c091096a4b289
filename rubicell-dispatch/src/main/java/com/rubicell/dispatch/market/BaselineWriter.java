package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.model.dispatch.IdleOutput;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Journals a measured baseline for each period that an instruction covers, during one leadership.
 * Under the own-use rule it replaces that baseline shortly before the instruction starts, and
 * whenever batteries join or leave the region.
 */
final class BaselineWriter {
  /**
   * How far ahead a covered period gets its measured baseline: over a day of half hours. Only an
   * instruction's first period gets it sooner, so that short periods do not multiply the entries.
   */
  private static final int LOOKAHEAD_PERIODS = 50;

  /** It exceeds the interval between two visits of a region. */
  private static final long LEAD_MILLIS = 2000;

  /** Bounds the age of what a new leader, or a start without a leader, finds in the journal. */
  private static final long RENEWAL_INTERVAL_MILLIS = 60_000;

  /** Visits 330 regions each second without a long task. */
  private static final int REGIONS_PER_TICK = 16;

  private final Fleet fleet;
  private final MarketLedger ledger;
  private final OutputSource source;
  private final MarketLeader.Appender appender;
  private final PlannedTransfers transfers;
  private final BaselineMeter meter;
  private long passSecond = -1;
  private int nextRegionIndex;
  private long lastRenewalMillis = Long.MIN_VALUE / 2;
  private long renewedTransferCount;

  /** {@code appender} applies each entry to {@code ledger}. */
  BaselineWriter(
      Fleet fleet, MarketLedger ledger, OutputSource source, MarketLeader.Appender appender) {
    this.fleet = fleet;
    this.ledger = ledger;
    this.source = source;
    this.appender = appender;
    transfers = new PlannedTransfers(fleet, source);
    meter = new BaselineMeter(fleet, ledger, source, transfers);
  }

  /** Returns the measured baseline that an instruction from {@code period} on would have now. */
  Optional<Measurement> findMeasurement(int regionIndex, long period, long timeMillis) {
    return ledger
        .getRegion(regionIndex)
        .findFixedMeasurement(period)
        .filter(_ -> !ledger.hasOwnUseRule(period))
        .or(() -> meter.findMeasurement(regionIndex, period, timeMillis));
  }

  /** Returns the watts of {@link #findMeasurement}, or else the present released output. */
  long findWatts(int regionIndex, long period, long timeMillis) {
    return findMeasurement(regionIndex, period, timeMillis)
        .map(Measurement::watts)
        .orElseGet(() -> source.findReleasedWatts(regionIndex).orElse(0));
  }

  /** Journals the baselines of an instruction that the ledger does not have yet. */
  void prepareInstruction(Instruction instruction, long timeMillis) {
    long firstPeriod = ledger.getPeriod(instruction.startMillis());
    long lastPeriod =
        Math.clamp(
            ledger.getPeriod(timeMillis) + LOOKAHEAD_PERIODS,
            firstPeriod,
            ledger.getPeriod(instruction.getEndMillis() - 1));
    boolean startsSoon = instruction.startMillis() < timeMillis + LEAD_MILLIS;
    for (long period = firstPeriod; period <= lastPeriod; period++) {
      boolean isDue = startsSoon && period <= ledger.getPeriod(timeMillis + LEAD_MILLIS);
      writeMeasurements(period, instruction.getRegionIndexes(), isDue, timeMillis);
    }
  }

  /** Visits the next few regions, and each at most once a second. */
  void handleTick(long timeMillis) {
    // The visits of a period's first second must follow its moves and retirements.
    if (fleet.hasDueChange(ledger.getPeriod(timeMillis))) {
      return;
    }
    if (nextRegionIndex >= fleet.getRegionCount() && timeMillis / 1000 != passSecond) {
      passSecond = timeMillis / 1000;
      nextRegionIndex = 0;
    }
    int endIndex = Math.min(fleet.getRegionCount(), nextRegionIndex + REGIONS_PER_TICK);
    if (nextRegionIndex >= endIndex) {
      return;
    }
    int[] regionIndexes = IntStream.range(nextRegionIndex, endIndex).toArray();
    nextRegionIndex = endIndex;
    for (int regionIndex : regionIndexes) {
      transfers.updateRegion(regionIndex, timeMillis);
      meter.sampleRegion(regionIndex, timeMillis);
    }
    long endMillis = timeMillis + LEAD_MILLIS;
    for (long period = ledger.getPeriod(timeMillis);
        period <= ledger.getPeriod(endMillis - 1);
        period++) {
      var span =
          new Span(
              Math.max(timeMillis, ledger.getPeriodStart(period).toEpochMilli()),
              Math.min(endMillis, ledger.getPeriodStart(period + 1).toEpochMilli()));
      int[] instructedIndexes =
          Arrays.stream(regionIndexes).filter(index -> source.hasLevel(index, span)).toArray();
      writeMeasurements(period, selectCovered(instructedIndexes, period), true, timeMillis);
    }
    if (endIndex == fleet.getRegionCount()) {
      renewMeasurements(timeMillis);
    }
  }

  private void renewMeasurements(long timeMillis) {
    long currentPeriod = ledger.getPeriod(timeMillis);
    boolean isNewPeriod = currentPeriod > ledger.getPeriod(lastRenewalMillis);
    if (!isNewPeriod
        && timeMillis < lastRenewalMillis + RENEWAL_INTERVAL_MILLIS
        && renewedTransferCount == transfers.getChangeCount()) {
      return;
    }
    lastRenewalMillis = timeMillis;
    renewedTransferCount = transfers.getChangeCount();
    int[] regionIndexes = IntStream.range(0, fleet.getRegionCount()).toArray();
    writeIdleOutput(regionIndexes, timeMillis);
    for (int ahead = 0; ahead <= (isNewPeriod ? LOOKAHEAD_PERIODS : 1); ahead++) {
      long period = currentPeriod + ahead;
      writeMeasurements(period, selectCovered(regionIndexes, period), ahead <= 1, timeMillis);
    }
  }

  private void writeIdleOutput(int[] regionIndexes, long timeMillis) {
    List<Measurement> measurements =
        Arrays.stream(regionIndexes)
            .mapToObj(meter::findUnjournaledIdleOutput)
            .flatMap(Optional::stream)
            .toList();
    if (!measurements.isEmpty()) {
      appender.appendEntry(new IdleOutput(measurements), timeMillis);
    }
  }

  /**
   * Journals the regions' measurements for a period that has none, and replaces them if {@code
   * isDue}. A first measurement that cannot be replaced waits until it is complete, or until the
   * start of the preceding period.
   */
  private void writeMeasurements(long period, int[] regionIndexes, boolean isDue, long timeMillis) {
    if (regionIndexes.length == 0 || !ledger.hasBaselineRule(period)) {
      return;
    }
    long currentPeriod = ledger.getPeriod(timeMillis);
    boolean isReplaceable = ledger.hasOwnUseRule(period);
    List<Measurement> measurements = new ArrayList<>();
    for (int regionIndex : regionIndexes) {
      RegionMarket region = ledger.getRegion(regionIndex);
      Optional<Measurement> journaled = region.findFixedMeasurement(period);
      boolean isTooLate =
          !isReplaceable && period <= currentPeriod && region.isBaselineFixed(period);
      if (journaled.isEmpty() ? !isTooLate : isDue && isReplaceable) {
        meter
            .findMeasurement(regionIndex, period, timeMillis)
            .filter(own -> !journaled.equals(Optional.of(own)))
            .filter(
                own ->
                    isReplaceable || BaselineMeter.isComplete(own) || period <= currentPeriod + 1)
            .ifPresent(measurements::add);
      }
    }
    if (!measurements.isEmpty()) {
      // A later leader must continue the instruction with the same measurement.
      writeIdleOutput(
          measurements.stream().mapToInt(Measurement::regionIndex).toArray(), timeMillis);
      appender.appendEntry(
          new MeasuredBaseline(MarketLedger.LEADER_CALLER, period, measurements), timeMillis);
    }
  }

  private int[] selectCovered(int[] regionIndexes, long period) {
    return Arrays.stream(regionIndexes)
        .filter(index -> ledger.getRegion(index).isBaselineFixed(period))
        .toArray();
  }
}
