package com.rubicell.verifier;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the measured baselines of statements with the readings of the seconds that they name, as
 * in docs/spec/bundles.md. Those are often in another period's bundle. Not thread-safe.
 */
public final class BaselineAudit {
  private static final int TELEMETRY_AGE_SECONDS = 2;
  private static final int COMMIT_DELAY_SECONDS = 10;

  /** A second allows 1/20 of its readings' magnitudes, and the share of the missing ones. */
  private static final int MARGIN_DIVISOR = 20;

  private final Map<Measurement, Evidence> evidenceByMeasurement = new HashMap<>();

  /** A measured baseline that the statement of {@code period} uses. */
  public record Claim(long period, String regionId, long powerW, long startS, long endS) {
    public String describeMismatch() {
      return "the baseline of %s W for region %s in period %s is not its output without instructions in the Unix seconds %s to %s"
          .formatted(powerW, regionId, period, startS, endS - 1);
    }
  }

  /** The result of a comparison. */
  public enum Verdict {
    MATCH,
    MISMATCH,
    UNCHECKED
  }

  private record Measurement(String regionId, long startSecond, long endSecond) {
    long getFirstComparedSecond() {
      return startSecond - TELEMETRY_AGE_SECONDS;
    }

    long getLastComparedSecond() {
      return endSecond + TELEMETRY_AGE_SECONDS - 1;
    }

    boolean comparesEntry(EntryHeader header) {
      long second = Math.floorDiv(header.timeMillis(), PeriodInterval.MILLIS_PER_SECOND);
      return second >= getFirstComparedSecond()
          && second <= getLastComparedSecond() + COMMIT_DELAY_SECONDS;
    }
  }

  private static final class Evidence {
    private final NavigableSet<Long> missingPeriods = new TreeSet<>();
    private boolean wasInstructed;
    private @Nullable BigInteger minWatts;
    private @Nullable BigInteger maxWatts;
  }

  /** One measurement's readings in one period, by second offset. */
  private record SecondSums(
      Measurement measurement, long[] counts, long[] joules, long[] magnitudes) {
    SecondSums(Measurement measurement, int periodSeconds) {
      this(measurement, new long[periodSeconds], new long[periodSeconds], new long[periodSeconds]);
    }
  }

  /** Returns the statement's claims, and notes the periods whose readings they need. */
  public List<Claim> addClaims(Statement statement) {
    var claims = new ArrayList<Claim>();
    for (Statement.Region region : statement.regions()) {
      Statement.BaselineMeasurement measured =
          region.assessment() == null ? null : region.assessment().measuredBaseline();
      if (measured != null) {
        claims.add(
            new Claim(
                statement.period(),
                region.regionId(),
                measured.powerW(),
                measured.startS(),
                measured.endS()));
        evidenceByMeasurement.computeIfAbsent(
            toMeasurement(claims.getLast()),
            measurement -> createEvidence(measurement, statement.periodSeconds()));
      }
    }
    return claims;
  }

  /** Returns the periods whose bundles {@code claims} still need. */
  public NavigableSet<Long> listMissingPeriods(Collection<Claim> claims) {
    var periods = new TreeSet<Long>();
    claims.forEach(claim -> periods.addAll(getEvidence(toMeasurement(claim)).missingPeriods));
    return periods;
  }

  /** Reads from a verified bundle what the claims so far need of its period. */
  public void examineBundle(BundleReplay replay, ReplayedBundle bundle) {
    PeriodFleet fleet = bundle.inputs().fleet();
    PeriodInterval interval = bundle.inputs().interval();
    Map<Integer, List<SecondSums>> sumsByRegion = new HashMap<>();
    Set<Measurement> measurements = new HashSet<>();
    evidenceByMeasurement.forEach(
        (measurement, evidence) -> {
          int region = fleet.regionIds().indexOf(measurement.regionId());
          if (evidence.missingPeriods.remove(interval.period()) && region >= 0) {
            measurements.add(measurement);
            sumsByRegion
                .computeIfAbsent(region, _ -> new ArrayList<>())
                .add(new SecondSums(measurement, interval.seconds()));
          }
        });
    if (measurements.isEmpty()) {
      return;
    }
    replay.readFirstRevisionReadings(
        bundle,
        header -> measurements.stream().anyMatch(measurement -> measurement.comparesEntry(header)),
        (header, batch) -> addReadings(header, batch, fleet, sumsByRegion));
    long[] batteryCounts = new long[fleet.regionIds().size()];
    for (int battery = 0; battery < fleet.getBatteryCount(); battery++) {
      batteryCounts[fleet.regionIndexes()[battery]] +=
          Integer.signum(fleet.expectedReadingCounts()[battery]);
    }
    sumsByRegion.forEach(
        (region, list) ->
            list.forEach(sums -> addEvidence(bundle, region, batteryCounts[region], sums)));
  }

  public Verdict judgeClaim(Claim claim, int periodSeconds) {
    Evidence evidence = getEvidence(toMeasurement(claim));
    if (evidence.wasInstructed
        || claim.endS() + TELEMETRY_AGE_SECONDS > (claim.period() + 1) * periodSeconds) {
      return Verdict.MISMATCH;
    }
    if (!evidence.missingPeriods.isEmpty()
        || evidence.minWatts == null
        || evidence.maxWatts == null) {
      return Verdict.UNCHECKED;
    }
    var watts = BigInteger.valueOf(claim.powerW());
    return watts.compareTo(evidence.minWatts) >= 0 && watts.compareTo(evidence.maxWatts) <= 0
        ? Verdict.MATCH
        : Verdict.MISMATCH;
  }

  private static void addReadings(
      EntryHeader header,
      ReadingBatch batch,
      PeriodFleet fleet,
      Map<Integer, List<SecondSums>> sumsByRegion) {
    int currentRegion = -1;
    List<SecondSums> targets = List.of();
    for (int offset = 0; offset < batch.getReadingCount() && !batch.isEarly(); offset++) {
      int region = fleet.regionIndexes()[batch.getBatteryIndexes()[offset]];
      if (region != currentRegion) {
        currentRegion = region;
        targets =
            sumsByRegion.getOrDefault(region, List.of()).stream()
                .filter(sums -> sums.measurement().comparesEntry(header))
                .toList();
      }
      int second = batch.getSecondOffsets()[offset];
      long joules = batch.getEnergyJoules()[offset];
      for (SecondSums sums : targets) {
        sums.counts()[second]++;
        sums.joules()[second] += joules;
        sums.magnitudes()[second] += Math.abs(joules);
      }
    }
  }

  private void addEvidence(ReplayedBundle bundle, int region, long batteryCount, SecondSums sums) {
    PeriodInterval interval = bundle.inputs().interval();
    Measurement measurement = sums.measurement();
    Evidence evidence = getEvidence(measurement);
    long fromMillis = interval.toMillis(interval.clampToOffset(measurement.startSecond()));
    long toMillis = interval.toMillis(interval.clampToOffset(measurement.endSecond()));
    evidence.wasInstructed |=
        bundle.inputs().schedules().get(region).instructions().stream()
            .anyMatch(
                instruction ->
                    !instruction.isCease() && instruction.isInForceDuring(fromMillis, toMillis));
    int endSecond = interval.clampToOffset(measurement.getLastComparedSecond() + 1);
    for (int second = interval.clampToOffset(measurement.getFirstComparedSecond());
        second < endSecond;
        second++) {
      long count = sums.counts()[second];
      if (count > 0 && 2 * count >= batteryCount) {
        long weight = Math.max(MARGIN_DIVISOR * (batteryCount - count) + count, count);
        BigInteger margin =
            BigInteger.valueOf(sums.magnitudes()[second])
                .multiply(BigInteger.valueOf(weight))
                .divide(BigInteger.valueOf(MARGIN_DIVISOR * count));
        BigInteger minWatts = BigInteger.valueOf(sums.joules()[second]).subtract(margin);
        BigInteger maxWatts = BigInteger.valueOf(sums.joules()[second]).add(margin);
        evidence.minWatts = minWatts.min(Objects.requireNonNullElse(evidence.minWatts, minWatts));
        evidence.maxWatts = maxWatts.max(Objects.requireNonNullElse(evidence.maxWatts, maxWatts));
      }
    }
  }

  private static Evidence createEvidence(Measurement measurement, int periodSeconds) {
    var evidence = new Evidence();
    LongStream.rangeClosed(
            Math.floorDiv(measurement.getFirstComparedSecond(), periodSeconds),
            Math.floorDiv(measurement.getLastComparedSecond(), periodSeconds))
        .forEach(evidence.missingPeriods::add);
    return evidence;
  }

  private Evidence getEvidence(Measurement measurement) {
    return Objects.requireNonNull(evidenceByMeasurement.get(measurement));
  }

  private static Measurement toMeasurement(Claim claim) {
    return new Measurement(claim.regionId(), claim.startS(), claim.endS());
  }
}
