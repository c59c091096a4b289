package com.rubicell.verifier.replay;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionBaseline.Step;
import com.rubicell.settlement.period.AssessmentPlan;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.verifier.bundle.VerificationException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Computes measured baselines again from the readings that count in their seconds, which are often
 * in an earlier period. Used by the one thread that owns {@code settlement}.
 */
public final class MeasurementReviser {
  private static final String CALLER = "settler";

  /** A measurement that no period has used for this long is taken to be replaced. */
  private static final long MAX_UNUSED_SECONDS = TimeUnit.DAYS.toSeconds(1);

  private final StoreSettlement settlement;
  private final int periodSeconds;

  /** The periods of a closed period's measured seconds, which never change. */
  private final Map<Long, Set<Long>> measuredPeriodsByPeriod = new HashMap<>();

  /** The readings of a battery that was then in one of {@code instructedRegions} are left out. */
  private record Target(MeasuredSeconds seconds, BitSet instructedRegions) {}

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
    PeriodInputs inputs = readInputs(period, revisions).inputs();
    List<Step> steps = listSteps(inputs);
    measuredPeriodsByPeriod.put(period, listMeasuredPeriods(steps));
    if (steps.isEmpty()) {
      return List.of();
    }
    PeriodFleet fleet = inputs.fleet();
    int[] batteryCounts = new int[fleet.regionIds().size()];
    int[] positions = fleet.rankExpectedBatteries(batteryCounts);
    Map<Step, MeasuredSeconds> secondsByStep = new LinkedHashMap<>();
    Map<Long, List<MeasuredSeconds>> secondsByPeriod = new TreeMap<>();
    for (Step step : steps) {
      Measurement original = step.original();
      var seconds = new MeasuredSeconds(original, batteryCounts[original.regionIndex()]);
      secondsByStep.put(step, seconds);
      streamPeriods(original)
          .filter(revisions::hasPeriod)
          .forEach(
              other -> secondsByPeriod.computeIfAbsent(other, _ -> new ArrayList<>()).add(seconds));
    }
    addOwnUse(inputs, inputs, positions, List.copyOf(secondsByStep.values()));
    // The lists of all periods must precede the first reading.
    secondsByPeriod.forEach(
        (other, seconds) ->
            addOwnUse(readInputs(other, revisions).inputs(), inputs, positions, seconds));
    secondsByPeriod.forEach(
        (other, seconds) -> addReadings(readInputs(other, revisions), fleet, positions, seconds));
    var rows = new ArrayList<MeasurementRevision.Row>();
    secondsByStep.forEach(
        (step, seconds) -> {
          if (seconds.computeWatts() != step.measurement().watts()) {
            rows.add(new MeasurementRevision.Row(step.original(), seconds.computeWatts()));
          }
        });
    return rows.stream()
        .gather(Gatherers.windowFixed(MeasurementRevision.MAX_ROW_COUNT))
        .map(part -> new MeasurementRevision(CALLER, period, revisions.sealNumber(), part))
        .toList();
  }

  /** A period whose files cannot be read counts as affected, so that its failure is retried. */
  private boolean usesAnyPeriod(long period, Set<Long> periods, LatestRevisions revisions) {
    try {
      return measuredPeriodsByPeriod
          .computeIfAbsent(
              period, _ -> listMeasuredPeriods(listSteps(readInputs(period, revisions).inputs())))
          .stream()
          .anyMatch(periods::contains);
    } catch (VerificationException _) {
      return true;
    }
  }

  private SettledInputs readInputs(long period, LatestRevisions revisions) {
    return settlement.readInputs(revisions.getSeal(period), period);
  }

  /** Returns one step for each measurement that the period uses, if it can be revised. */
  private static List<Step> listSteps(PeriodInputs inputs) {
    return IntStream.range(0, inputs.ruleset().hasOwnUseRule() ? inputs.schedules().size() : 0)
        .mapToObj(region -> inputs.assessmentPlan().orElseThrow().getBaseline(region).getSteps())
        .flatMap(List::stream)
        .map(step -> new Step(0, step.measurement(), step.original()))
        .distinct()
        .toList();
  }

  private Set<Long> listMeasuredPeriods(List<Step> steps) {
    return steps.stream()
        .flatMap(step -> streamPeriods(step.original()).boxed())
        .collect(Collectors.toUnmodifiableSet());
  }

  private LongStream streamPeriods(Measurement measurement) {
    return LongStream.rangeClosed(
        measurement.startSecond() / periodSeconds, (measurement.endSecond() - 1) / periodSeconds);
  }

  /**
   * Adds the own use of the batteries that are offline in {@code source}. In an earlier period than
   * that of {@code inputs}, 0 W can stand for a value that the leader has learnt and added since.
   */
  private static void addOwnUse(
      PeriodInputs source, PeriodInputs inputs, int[] positions, List<MeasuredSeconds> allSeconds) {
    if (!source.ruleset().hasOwnUseRule()) {
      return;
    }
    AssessmentPlan plan = source.assessmentPlan().orElseThrow();
    boolean isEarlier = source.interval().period() < inputs.interval().period();
    Map<Integer, List<MeasuredSeconds>> secondsByRegion =
        allSeconds.stream()
            .collect(Collectors.groupingBy(seconds -> seconds.getMeasurement().regionIndex()));
    int batteryCount = Math.min(positions.length, source.fleet().getBatteryCount());
    for (int battery = 0; battery < batteryCount; battery++) {
      if (positions[battery] != PeriodFleet.NO_POSITION
          && plan.isEverOffline(battery)
          && !(isEarlier && plan.getOwnUseWatts(battery) == 0)) {
        for (MeasuredSeconds seconds :
            secondsByRegion.getOrDefault(inputs.fleet().regionIndexes()[battery], List.of())) {
          seconds.addOwnUse(positions[battery], plan.getOwnUseWatts(battery));
        }
      }
    }
  }

  private static void addReadings(
      SettledInputs source, PeriodFleet fleet, int[] positions, List<MeasuredSeconds> allSeconds) {
    PeriodInputs inputs = source.inputs();
    List<List<Target>> targetsByRegion = new ArrayList<>();
    fleet.regionIds().forEach(_ -> targetsByRegion.add(new ArrayList<>()));
    var measuredOffsets = new BitSet();
    for (MeasuredSeconds seconds : allSeconds) {
      Measurement measurement = seconds.getMeasurement();
      BitSet instructedRegions =
          inputs.listInstructedRegions(measurement.startSecond(), measurement.endSecond());
      targetsByRegion.get(measurement.regionIndex()).add(new Target(seconds, instructedRegions));
      measuredOffsets.set(
          inputs.interval().clampToOffset(measurement.startSecond()),
          inputs.interval().clampToOffset(measurement.endSecond()));
    }
    // A reading that is not early can precede its second by the lead of its gateway's clock.
    source.readBatches(
        inputs.interval().toMillis(measuredOffsets.nextSetBit(0))
            - UnsealedReplay.READING_LEAD_MILLIS,
        (header, batch) -> {
          for (int offset = 0; offset < batch.getReadingCount(); offset++) {
            int battery = batch.getBatteryIndexes()[offset];
            if (measuredOffsets.get(batch.getSecondOffsets()[offset])
                && battery < positions.length
                && positions[battery] != PeriodFleet.NO_POSITION) {
              for (Target target : targetsByRegion.get(fleet.regionIndexes()[battery])) {
                addReading(inputs, header, batch, offset, positions[battery], target);
              }
            }
          }
        });
  }

  private static void addReading(
      PeriodInputs inputs,
      EntryHeader header,
      ReadingBatch batch,
      int offset,
      int position,
      Target target) {
    PeriodInterval interval = inputs.interval();
    int battery = batch.getBatteryIndexes()[offset];
    int secondOffset = batch.getSecondOffsets()[offset];
    if (!target.instructedRegions().get(inputs.fleet().regionIndexes()[battery])
        && target.seconds().claimReading(position, interval.getStartSecond() + secondOffset)) {
      int joules = batch.getEnergyJoules()[offset];
      int correctedJoules = inputs.meterCorrections().correctEnergy(battery, secondOffset, joules);
      target
          .seconds()
          .addReading(
              position,
              header.timeMillis() - interval.toMillis(secondOffset + 1),
              joules,
              correctedJoules,
              inputs.eligibility().isEligible(battery, secondOffset, correctedJoules));
    }
  }
}
