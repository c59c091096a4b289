package com.rubicell.verifier.replay;

import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.verifier.bundle.VerificationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;

/**
 * Finds the measured baselines in a settler's store that new revisions contradict. Used by the one
 * thread that owns {@code settlement}.
 */
public final class MeasurementReviser {
  private static final String CALLER = "settler";

  /** A measurement that no period has used for this long is taken to be replaced. */
  public static final long MAX_UNUSED_SECONDS = TimeUnit.DAYS.toSeconds(1);

  private final StoreSettlement settlement;
  private final int periodSeconds;

  /** The periods of a closed period's measured seconds, which never change. */
  private final Map<Long, Set<Long>> measuredPeriodsByPeriod = new HashMap<>();

  public MeasurementReviser(StoreSettlement settlement, int periodSeconds) {
    this.settlement = settlement;
    this.periodSeconds = periodSeconds;
  }

  /** Returns the latest revisions as of a seal, all of which must be settled. */
  public LatestRevisions readRevisions(long sealNumber) {
    return settlement.readLatestRevisions(sealNumber);
  }

  /**
   * Lists the periods that were revised after {@code earlierSeal}, and those whose measurements may
   * have seconds in one of them.
   */
  public NavigableSet<Long> listAffectedPeriods(long earlierSeal, LatestRevisions revisions) {
    NavigableSet<Long> revisedPeriods = revisions.listPeriodsAfter(earlierSeal);
    var affectedPeriods = new TreeSet<>(revisedPeriods);
    long reach = MAX_UNUSED_SECONDS / periodSeconds;
    for (Long period = revisedPeriods.isEmpty() ? null : revisedPeriods.first();
        period != null && revisions.hasPeriod(period); ) {
      if (!revisedPeriods.contains(period) && usesAnyPeriod(period, revisedPeriods, revisions)) {
        affectedPeriods.add(period);
      }
      period =
          affectedPeriods.subSet(period - reach, false, period, true).isEmpty()
              ? revisedPeriods.higher(period)
              : Long.valueOf(period + 1);
    }
    return affectedPeriods;
  }

  /** Returns the entries that make the period's measurements agree with the latest readings. */
  public List<MeasurementRevision> reviseMeasurements(long period, LatestRevisions revisions) {
    SettledInputs target = readInputs(period, revisions);
    measuredPeriodsByPeriod.put(period, MeasurementCalculator.listMeasuredPeriods(target.inputs()));
    return MeasurementCalculator.computeRevisions(
            target,
            other ->
                revisions.hasPeriod(other)
                    ? Optional.of(readInputs(other, revisions))
                    : Optional.empty())
        .stream()
        .gather(Gatherers.windowFixed(MeasurementRevision.MAX_ROW_COUNT))
        .map(part -> new MeasurementRevision(CALLER, period, revisions.sealNumber(), part))
        .toList();
  }

  /** A period whose files cannot be read counts as affected, so that its failure is retried. */
  private boolean usesAnyPeriod(long period, Set<Long> periods, LatestRevisions revisions) {
    try {
      return measuredPeriodsByPeriod
          .computeIfAbsent(
              period,
              _ ->
                  MeasurementCalculator.listMeasuredPeriods(readInputs(period, revisions).inputs()))
          .stream()
          .anyMatch(periods::contains);
    } catch (VerificationException _) {
      return true;
    }
  }

  private SettledInputs readInputs(long period, LatestRevisions revisions) {
    return settlement.readInputs(revisions.getSeal(period), period);
  }
}
