package com.rubicell.verifier.replay;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionBaseline.Step;
import com.rubicell.settlement.period.AssessmentPlan;
import com.rubicell.settlement.period.BatteryTotals;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.period.PeriodInputs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Computes one period's measured baselines again from the readings that count in their seconds,
 * which are often in an earlier period. See docs/spec/baselines.md.
 */
final class MeasurementCalculator {
  private final PeriodFleet fleet;
  private final int[] positions;
  private final Map<Step, MeasuredSeconds> secondsByStep = new LinkedHashMap<>();

  /** The offline batteries that have no reading in the period. */
  private final BitSet silentBatteries = new BitSet();

  /** The silent batteries with an own use of 0 W. */
  private final BitSet switchedOffBatteries = new BitSet();

  /** The other offline batteries with 0 W, whose own use the leader may have dropped. */
  private final BitSet returnedBatteries = new BitSet();

  /** The readings of a battery that was then in one of {@code instructedRegions} are left out. */
  private record Target(MeasuredSeconds seconds, BitSet instructedRegions) {}

  private MeasurementCalculator(SettledInputs revision, List<Step> steps) {
    fleet = revision.inputs().fleet();
    int[] batteryCounts = new int[fleet.regionIds().size()];
    positions = fleet.rankExpectedBatteries(batteryCounts);
    int[][] batteriesByRegion = fleet.listRankedBatteries(positions, batteryCounts);
    for (Step step : steps) {
      Measurement original = step.original();
      secondsByStep.put(
          step, new MeasuredSeconds(original, batteriesByRegion[original.regionIndex()]));
    }
    AssessmentPlan plan = revision.inputs().assessmentPlan().orElseThrow();
    int[] offlineBatteries =
        IntStream.range(0, positions.length).filter(plan::isEverOffline).toArray();
    if (offlineBatteries.length > 0) {
      BatteryTotals totals = revision.totalsSupplier().get();
      for (int battery : offlineBatteries) {
        boolean isSilent = totals.getReadingCount(battery) == 0;
        silentBatteries.set(battery, isSilent);
        if (plan.getOwnUseWatts(battery) == 0) {
          (isSilent ? switchedOffBatteries : returnedBatteries).set(battery);
        }
      }
    }
  }

  /**
   * Returns a row for each measurement whose power in {@code revision} is not that of its readings.
   *
   * @param sourceFinder returns the latest revision of a period, if it has one
   */
  static List<MeasurementRevision.Row> computeRevisions(
      SettledInputs revision, LongFunction<Optional<SettledInputs>> sourceFinder) {
    List<Step> steps = listSteps(revision.inputs());
    return steps.isEmpty()
        ? List.of()
        : new MeasurementCalculator(revision, steps).computeRows(revision.inputs(), sourceFinder);
  }

  /** Lists the periods that hold a second of a measurement that can be revised. */
  static Set<Long> listMeasuredPeriods(PeriodInputs inputs) {
    return listSteps(inputs).stream()
        .flatMap(step -> streamPeriods(step.original(), inputs.interval().seconds()).boxed())
        .collect(Collectors.toUnmodifiableSet());
  }

  private List<MeasurementRevision.Row> computeRows(
      PeriodInputs inputs, LongFunction<Optional<SettledInputs>> sourceFinder) {
    Map<Long, List<MeasuredSeconds>> secondsByPeriod = new TreeMap<>();
    for (MeasuredSeconds seconds : secondsByStep.values()) {
      streamPeriods(seconds.getMeasurement(), inputs.interval().seconds())
          .forEach(
              period ->
                  secondsByPeriod.computeIfAbsent(period, _ -> new ArrayList<>()).add(seconds));
    }
    secondsByPeriod.forEach(
        (period, seconds) ->
            sourceFinder.apply(period).ifPresent(source -> addReadings(source, seconds)));
    var rows = new ArrayList<MeasurementRevision.Row>();
    secondsByStep.forEach(
        (step, seconds) -> {
          long watts = seconds.computeWatts(inputs.assessmentPlan().orElseThrow(), silentBatteries);
          if (watts != step.measurement().watts()) {
            rows.add(new MeasurementRevision.Row(step.original(), watts));
          }
        });
    return rows;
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

  private static LongStream streamPeriods(Measurement measurement, int periodSeconds) {
    return LongStream.rangeClosed(
        measurement.startSecond() / periodSeconds, (measurement.endSecond() - 1) / periodSeconds);
  }

  private void addReadings(SettledInputs source, List<MeasuredSeconds> allSeconds) {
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
          for (int offset = 0, group = 0; offset < batch.getReadingCount(); offset++) {
            group += offset == batch.getGroupEnd(group) ? 1 : 0;
            int battery = batch.getBatteryIndexes()[offset];
            if (measuredOffsets.get(batch.getSecondOffsets()[offset])
                && battery < positions.length
                && positions[battery] != PeriodFleet.NO_POSITION
                && !switchedOffBatteries.get(battery)) {
              for (Target target : targetsByRegion.get(fleet.regionIndexes()[battery])) {
                addReading(inputs, header, batch, group, offset, target);
              }
            }
          }
        });
  }

  private void addReading(
      PeriodInputs inputs,
      EntryHeader header,
      ReadingBatch batch,
      int group,
      int offset,
      Target target) {
    PeriodInterval interval = inputs.interval();
    int battery = batch.getBatteryIndexes()[offset];
    int position = positions[battery];
    int secondOffset = batch.getSecondOffsets()[offset];
    if (!target.instructedRegions().get(inputs.fleet().regionIndexes()[battery])
        && target.seconds().claimReading(position, interval.getStartSecond() + secondOffset)) {
      int joules = batch.getEnergyJoules()[offset];
      int correctedJoules = inputs.meterCorrections().correctEnergy(battery, secondOffset, joules);
      if (returnedBatteries.get(battery) && joules != 0) {
        target.seconds().markOutdated();
      }
      target
          .seconds()
          .addReading(
              position,
              header.timeMillis() - interval.toMillis(secondOffset + 1),
              batch.getInstructionIndex(group) != ReadingBatch.NO_INSTRUCTION,
              joules,
              correctedJoules,
              inputs.eligibility().isEligible(battery, secondOffset, correctedJoules));
    }
  }
}
