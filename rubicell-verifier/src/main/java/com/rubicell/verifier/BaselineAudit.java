package com.rubicell.verifier;

import static java.util.Objects.requireNonNull;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionBaseline;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares the measured baselines of statements with the readings of the seconds that they name,
 * and checks their age, as in docs/spec/bundles.md. That evidence is often in another period's
 * bundle. Not thread-safe.
 */
public final class BaselineAudit {
  /** A region that has been without an instruction for this long has a newer measurement. */
  private static final int MAX_AGE_SECONDS = 600;

  /**
   * The batteries of each final match of the last statement. A region that is instructed without a
   * pause repeats its measurement, whose bundle is then not read again.
   */
  private Map<Claim, int[]> batteriesByMatch = Map.of();

  /** For recent periods and by region index, the end of the last instruction in it, or 0. */
  private final NavigableMap<Long, long[]> instructedMillisByPeriod = new TreeMap<>();

  /** A measured baseline that the statement of {@code period} uses. */
  public record Claim(long period, String regionId, long powerW, long startS, long endS) {
    public String describeMismatch() {
      return "the baseline of %s W for region %s in period %s is not its output without instructions in the Unix seconds %s to %s, or is outdated"
          .formatted(powerW, regionId, period, startS, endS - 1);
    }

    /** Returns the periods that hold a compared second. */
    public LongStream streamComparedPeriods(int periodSeconds) {
      return LongStream.rangeClosed(
          Math.floorDiv(getFirstComparedSecond(), periodSeconds),
          Math.floorDiv(endS + BaselineEvidence.TELEMETRY_AGE_SECONDS - 1, periodSeconds));
    }

    long getFirstComparedSecond() {
      return startS - BaselineEvidence.TELEMETRY_AGE_SECONDS;
    }

    private Claim withoutPeriod() {
      return new Claim(0, regionId, powerW, startS, endS);
    }
  }

  /** The result of a comparison. */
  public enum Verdict {
    MATCH,
    MISMATCH,
    UNCHECKED
  }

  /** Unless {@code isFinal}, a later revision of a compared period can change the verdict. */
  public record Judgement(Claim claim, Verdict verdict, boolean isFinal) {}

  /** A verified bundle, and a reader of its files. */
  public record Source(BundleReplay replay, ReplayedBundle bundle) {}

  /**
   * Judges the claims of a statement, in its order.
   *
   * @param earlierSourceFinder returns the latest verified revision of an earlier period
   */
  public List<Judgement> judgeClaims(
      Source source, LongFunction<Optional<Source>> earlierSourceFinder) {
    PeriodInputs inputs = source.bundle().inputs();
    long period = inputs.interval().period();
    int periodSeconds = inputs.interval().seconds();
    instructedMillisByPeriod.headMap(period - MAX_AGE_SECONDS / periodSeconds - 1).clear();
    instructedMillisByPeriod.put(period, listInstructedMillis(inputs));
    Map<Claim, Long> lastUseSecondByClaim = listClaims(source.bundle());
    if (lastUseSecondByClaim.isEmpty()) {
      return List.of();
    }
    LongFunction<Optional<Source>> sourceFinder =
        other -> other == period ? Optional.of(source) : earlierSourceFinder.apply(other);
    var comparison = new BaselineComparison(inputs, sourceFinder);
    int[][] batteries = comparison.listBatteries();
    Map<Claim, Judgement> judgements = new HashMap<>();
    List<Claim> openClaims = new ArrayList<>();
    for (Claim claim : lastUseSecondByClaim.keySet()) {
      int[] members = batteries[inputs.fleet().regionIds().indexOf(claim.regionId())];
      if (members.length == 0) {
        judgements.put(
            claim,
            new Judgement(claim, claim.powerW() == 0 ? Verdict.MATCH : Verdict.MISMATCH, true));
      } else if (claim.streamComparedPeriods(periodSeconds).anyMatch(other -> other > period)) {
        judgements.put(claim, new Judgement(claim, Verdict.MISMATCH, true));
      } else if (Arrays.equals(members, batteriesByMatch.get(claim.withoutPeriod()))) {
        judgements.put(claim, new Judgement(claim, Verdict.MATCH, true));
      } else {
        openClaims.add(claim);
      }
    }
    for (boolean isTimely : new boolean[] {true, false}) {
      judgements.putAll(comparison.judgeClaims(openClaims, isTimely));
      openClaims.removeIf(claim -> requireNonNull(judgements.get(claim)).isFinal());
    }
    batteriesByMatch = new HashMap<>();
    List<Judgement> results = new ArrayList<>();
    lastUseSecondByClaim.forEach(
        (claim, useSecond) -> {
          int region = inputs.fleet().regionIds().indexOf(claim.regionId());
          Judgement judgement = requireNonNull(judgements.get(claim));
          if (judgement.verdict() == Verdict.MATCH && judgement.isFinal()) {
            batteriesByMatch.put(claim.withoutPeriod(), batteries[region]);
          }
          Verdict age =
              inputs.ruleset().hasOwnUseRule()
                      && batteries[region].length > 0
                      && claim.endS() + MAX_AGE_SECONDS < useSecond
                  ? judgeOldClaim(inputs, region, useSecond, sourceFinder)
                  : Verdict.MATCH;
          results.add(
              age == Verdict.MATCH || judgement.verdict() == Verdict.MISMATCH
                  ? judgement
                  : new Judgement(claim, age, age == Verdict.MISMATCH || judgement.isFinal()));
        });
    return results;
  }

  /** Returns the claims, each with the last Unix second from which the statement uses it. */
  private static Map<Claim, Long> listClaims(ReplayedBundle bundle) {
    Map<Claim, Long> claims = new LinkedHashMap<>();
    PeriodInputs inputs = bundle.inputs();
    if (inputs.assessmentPlan().isEmpty()) {
      return claims;
    }
    for (Statement.Region region : bundle.statement().regions()) {
      int regionIndex = inputs.fleet().regionIds().indexOf(region.regionId());
      for (RegionBaseline.Step step :
          inputs.assessmentPlan().get().getBaseline(regionIndex).getSteps()) {
        Measurement measurement = step.measurement();
        claims.put(
            new Claim(
                inputs.interval().period(),
                region.regionId(),
                measurement.watts(),
                measurement.startSecond(),
                measurement.endSecond()),
            inputs.interval().getStartSecond() + step.startOffset());
      }
    }
    return claims;
  }

  /** An old measurement is the latest one only if the region has been instructed recently. */
  private Verdict judgeOldClaim(
      PeriodInputs inputs,
      int region,
      long useSecond,
      LongFunction<Optional<Source>> sourceFinder) {
    PeriodInterval interval = inputs.interval();
    long fromMillis = (useSecond - MAX_AGE_SECONDS) * PeriodInterval.MILLIS_PER_SECOND;
    long lastMillis = findInstructedMillis(inputs, region, interval.clampToOffset(useSecond));
    long firstPeriod = Math.floorDiv(useSecond - MAX_AGE_SECONDS, interval.seconds());
    for (long period = interval.period() - 1; lastMillis == 0 && period >= firstPeriod; period--) {
      long[] instructedMillis =
          instructedMillisByPeriod.computeIfAbsent(
              period,
              earlier ->
                  sourceFinder
                      .apply(earlier)
                      .map(source -> listInstructedMillis(source.bundle().inputs()))
                      .orElse(null));
      if (instructedMillis == null) {
        return Verdict.UNCHECKED;
      }
      lastMillis = region < instructedMillis.length ? instructedMillis[region] : 0;
    }
    return lastMillis > fromMillis ? Verdict.MATCH : Verdict.MISMATCH;
  }

  private static long[] listInstructedMillis(PeriodInputs inputs) {
    return IntStream.range(0, inputs.schedules().size())
        .mapToLong(region -> findInstructedMillis(inputs, region, inputs.interval().seconds()))
        .toArray();
  }

  /** Returns the last end of the spans that overlap the period's first seconds, or 0. */
  private static long findInstructedMillis(PeriodInputs inputs, int region, int secondCount) {
    PeriodInterval interval = inputs.interval();
    return inputs.schedules().get(region).instructions().stream()
        .filter(item -> item.isInForceDuring(interval.toMillis(0), interval.toMillis(secondCount)))
        .mapToLong(item -> item.span().endMillis())
        .max()
        .orElse(0);
  }
}
