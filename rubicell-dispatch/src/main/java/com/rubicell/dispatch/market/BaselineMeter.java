package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.settlement.Rounding;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Averages each region's output while it follows no instruction, during one leadership. It keeps
 * <em>relative</em> powers, which lack {@link OwnUseTable#getTransferredWatts}. A battery that
 * joins or leaves a region therefore takes its own use along, also in an earlier measurement.
 */
final class BaselineMeter {
  /** The longest dead time that dispatch allows for. Until then, output can still be instructed. */
  private static final long RECOVERY_MILLIS = 45_000;

  /**
   * The error from meter steps falls with the duration times the square root of the battery count.
   * At this product it is 2% for meters of 10 Wh in homes of 400 W.
   */
  private static final int PRECISE_DURATION_PRODUCT = 2000;

  private static final int MIN_WINDOW_SECONDS = 10;

  /**
   * For up to this long, the telemetry and the stored own use have different batteries: before a
   * battery's first value is journaled, and after a move or retirement. No sample of it is used.
   */
  private static final int TRANSFER_SECONDS = 10;

  /** An audit reads a window's readings a second time. */
  private static final int MAX_WINDOW_SECONDS = 300;

  /** A measurement that is this much older than another yields to it, however short that is. */
  private static final int STALE_SECONDS = 1800;

  /** A sample sums readings of about this age, which an audit compares it with. */
  private static final int SAMPLE_AGE_SECONDS = 2;

  private final Fleet fleet;
  private final MarketLedger ledger;
  private final OutputSource source;
  private final PlannedTransfers transfers;
  private final List<IdleSpan> spanByRegion = new ArrayList<>();

  private record Sample(long second, long relativeWatts) {}

  /** A region's last samples between two instructions. */
  private static final class IdleSpan {
    final ArrayDeque<Sample> samples = new ArrayDeque<>();
    long totalWatts;

    /** The end of the instructions before the samples. */
    long startMillis;

    /** The last time at which the region was instructed. The next sample starts a new span. */
    long lastInstructedMillis;

    /** The number of batteries that had a value of own use at the last attempt to sample. */
    int knownCount;

    /** The region's offsets, and the vacated ones, at that time. */
    int offsetCount;

    int vacatedCount;

    /** No sample is taken before this second. */
    long resumptionSecond;

    /** The relative sum of the stored own use, for a region that has no measurement. */
    Optional<Measurement> estimate = Optional.empty();

    void addSample(long second, long relativeWatts) {
      samples.add(new Sample(second, relativeWatts));
      totalWatts += relativeWatts;
    }

    void retainSamples(long firstSecond, long lastSecond) {
      while (!samples.isEmpty() && samples.getFirst().second() < firstSecond) {
        totalWatts -= samples.removeFirst().relativeWatts();
      }
      while (!samples.isEmpty() && samples.getLast().second() > lastSecond) {
        totalWatts -= samples.removeLast().relativeWatts();
      }
    }
  }

  /** {@code ledger} includes the entries that are not yet applied. */
  BaselineMeter(Fleet fleet, MarketLedger ledger, OutputSource source, PlannedTransfers transfers) {
    this.fleet = fleet;
    this.ledger = ledger;
    this.source = source;
    this.transfers = transfers;
  }

  /**
   * Returns the baseline of the batteries that the region will have in {@code period}. It is empty
   * if the own use of some was never observed, and no baseline was ever journaled.
   */
  Optional<Measurement> findMeasurement(int regionIndex, long period, long timeMillis) {
    sampleRegion(regionIndex, timeMillis);
    Region region = fleet.getRegion(regionIndex);
    PlannedTransfers.Transfer transfer = transfers.getTransfer(regionIndex, period);
    Optional<Measurement> relative =
        selectIdleOutput(regionIndex).or(() -> estimateOutput(regionIndex, timeMillis));
    if (countBatteries(region) + transfer.batteryCount() == 0) {
      return relative.map(measurement -> withWatts(measurement, 0));
    }
    OwnUseTable ownUse = region.getOwnUse();
    long expiredWatts = ownUse.estimateWatts(region.getExpiries().selectExpiredOffsets(period), 0);
    long addedWatts = ownUse.getTransferredWatts() + transfer.watts() - expiredWatts;
    return relative
        .map(measurement -> withWatts(measurement, measurement.watts() + addedWatts))
        .or(ledger.getRegion(regionIndex)::findLastMeasurement);
  }

  /** Returns the relative measurement, if it is complete and differs from the journaled one. */
  Optional<Measurement> findUnjournaledIdleOutput(int regionIndex) {
    Optional<Measurement> journaled = ledger.getRegion(regionIndex).findIdleOutput();
    return selectIdleOutput(regionIndex)
        .filter(own -> isComplete(own) && !journaled.equals(Optional.of(own)));
  }

  /** Returns whether a measurement is more than an estimate, or a region's first samples. */
  static boolean isComplete(Measurement measurement) {
    return getDurationSeconds(measurement) >= MIN_WINDOW_SECONDS;
  }

  /** Takes at most one sample in each second. */
  void sampleRegion(int regionIndex, long timeMillis) {
    IdleSpan span = getSpan(regionIndex);
    OwnUseTable ownUse = fleet.getRegion(regionIndex).getOwnUse();
    long second = toSampledSecond(timeMillis);
    excludeTransfers(fleet.getRegion(regionIndex), span, second);
    span.lastInstructedMillis =
        Math.max(
            span.lastInstructedMillis, source.getLastInstructedMillis(regionIndex, timeMillis));
    if ((span.lastInstructedMillis > 0 && timeMillis < span.lastInstructedMillis + RECOVERY_MILLIS)
        || second < span.resumptionSecond
        || (!span.samples.isEmpty() && span.samples.getLast().second() >= second)) {
      return;
    }
    OptionalLong watts = source.findReleasedWatts(regionIndex);
    if (watts.isEmpty()) {
      return;
    }
    if (span.lastInstructedMillis > span.startMillis) {
      span.startMillis = span.lastInstructedMillis;
      span.retainSamples(second, second);
    }
    if (span.samples.isEmpty()) {
      continueJournaledSamples(regionIndex, second);
    }
    span.addSample(second, watts.getAsLong() - ownUse.getTransferredWatts());
    span.retainSamples(second - computeWindowSeconds(ownUse) + 1, second);
  }

  private static void excludeTransfers(Region region, IdleSpan span, long second) {
    int vacatedCount = region.getVacatedOffsets().cardinality();
    if (vacatedCount > span.vacatedCount || region.hasArrivalFrom(span.offsetCount)) {
      span.resumptionSecond = second + TRANSFER_SECONDS;
    } else if (region.getOwnUse().countKnown() > span.knownCount) {
      span.retainSamples(0, second - TRANSFER_SECONDS);
    }
    span.knownCount = region.getOwnUse().countKnown();
    span.offsetCount = region.getOffsetCount();
    span.vacatedCount = vacatedCount;
  }

  /** An earlier leader's mean stands for its samples, unless an instruction has followed them. */
  private void continueJournaledSamples(int regionIndex, long endSecond) {
    IdleSpan span = getSpan(regionIndex);
    Measurement journaled = ledger.getRegion(regionIndex).findIdleOutput().orElse(null);
    if (journaled != null && isInSpan(journaled, span)) {
      for (long second = journaled.startSecond();
          second < Math.min(endSecond, journaled.endSecond());
          second++) {
        span.addSample(second, journaled.watts());
      }
    }
  }

  /**
   * Returns the better of this leader's relative measurement and the journaled one. A short pause
   * between instructions does not replace a longer measurement from before them.
   */
  private Optional<Measurement> selectIdleOutput(int regionIndex) {
    IdleSpan span = getSpan(regionIndex);
    Optional<Measurement> journaled = ledger.getRegion(regionIndex).findIdleOutput();
    if (span.samples.isEmpty()) {
      return journaled;
    }
    var own =
        new Measurement(
            regionIndex,
            limitWatts(Rounding.divideAndRound(span.totalWatts, span.samples.size())),
            span.samples.getFirst().second(),
            span.samples.getLast().second() + 1);
    return journaled.filter(earlier -> !replaces(own, earlier)).or(() -> Optional.of(own));
  }

  private boolean replaces(Measurement own, Measurement earlier) {
    int windowSeconds = computeWindowSeconds(fleet.getRegion(own.regionIndex()).getOwnUse());
    return own.endSecond() >= earlier.endSecond()
        && (isInSpan(earlier, getSpan(own.regionIndex()))
            || getDurationSeconds(own) >= Math.min(windowSeconds, getDurationSeconds(earlier))
            || own.endSecond() - earlier.endSecond() >= STALE_SECONDS);
  }

  /**
   * Returns the relative sum of the stored own use, once every available battery has a value. It
   * names the seconds of the last journaled baseline, or else the present one.
   */
  private Optional<Measurement> estimateOutput(int regionIndex, long timeMillis) {
    IdleSpan span = getSpan(regionIndex);
    Region region = fleet.getRegion(regionIndex);
    if (span.estimate.isPresent()) {
      return span.estimate;
    }
    BitSet heldOffsets = source.findReserveHeldOffsets(regionIndex, timeMillis);
    if (hasKnownOwnUse(region, heldOffsets)) {
      long second = toSampledSecond(timeMillis);
      OwnUseTable ownUse = region.getOwnUse();
      long heldWatts = ownUse.estimateWatts(heldOffsets, 0);
      span.estimate =
          Optional.of(
              withWatts(
                  ledger
                      .getRegion(regionIndex)
                      .findLastMeasurement()
                      .orElse(new Measurement(regionIndex, 0, second, second + 1)),
                  ownUse.sumWatts() - heldWatts - ownUse.getTransferredWatts()));
    }
    return span.estimate;
  }

  /** A battery that is held at its reserve has 0 W, and needs no value. */
  private static boolean hasKnownOwnUse(Region region, BitSet heldOffsets) {
    OwnUseTable ownUse = region.getOwnUse();
    return (!ownUse.isEmpty() || countBatteries(region) == 0)
        && region.copyConnectedOffsets().stream()
            .filter(offset -> RegionAvailability.isAvailable(region.getStates()[offset]))
            .allMatch(
                offset ->
                    ownUse.getValue(offset) != OwnUseTable.UNKNOWN || heldOffsets.get(offset));
  }

  private IdleSpan getSpan(int regionIndex) {
    while (spanByRegion.size() <= regionIndex) {
      spanByRegion.add(new IdleSpan());
    }
    return spanByRegion.get(regionIndex);
  }

  private static boolean isInSpan(Measurement measurement, IdleSpan span) {
    return measurement.endSecond() * 1000 > span.startMillis;
  }

  private static int countBatteries(Region region) {
    return region.getOffsetCount() - region.getVacatedOffsets().cardinality();
  }

  private static int computeWindowSeconds(OwnUseTable ownUse) {
    int root = BigInteger.valueOf(Math.max(1, ownUse.countKnown())).sqrt().intValue();
    return Math.clamp(PRECISE_DURATION_PRODUCT / root, MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS);
  }

  private static Measurement withWatts(Measurement measurement, long watts) {
    return new Measurement(
        measurement.regionIndex(),
        limitWatts(watts),
        measurement.startSecond(),
        measurement.endSecond());
  }

  private static long limitWatts(long watts) {
    return Math.clamp(watts, -InstructionRequest.MAX_WATTS, InstructionRequest.MAX_WATTS);
  }

  private static long getDurationSeconds(Measurement measurement) {
    return measurement.endSecond() - measurement.startSecond();
  }

  private static long toSampledSecond(long timeMillis) {
    return Math.max(0, timeMillis / 1000 - SAMPLE_AGE_SECONDS);
  }
}
