package com.rubicell.settlement.period;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.AcceptedSpan;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The ruleset, fleet, instructions and prices that one revision applies to its readings. Immutable.
 *
 * @param schedules by region index
 * @param assessmentPlan present under the baseline rule
 */
public record PeriodInputs(
    String clusterId,
    PeriodInterval interval,
    Ruleset ruleset,
    PeriodFleet fleet,
    List<RegionSchedule> schedules,
    Attribution attribution,
    Eligibility eligibility,
    MarketInputs market,
    Optional<AssessmentPlan> assessmentPlan,
    MeterCorrections meterCorrections) {

  /**
   * Assembles the inputs.
   *
   * @param registry as of the seal that yields the revision
   * @param closingInputs as of the cut of the seal that closed the period, before any expired
   * @param marketEntries all of the period's market entries so far, in journal order
   */
  public static PeriodInputs create(
      long period,
      Registry registry,
      CarriedInputs closingInputs,
      List<Entry> marketEntries,
      ParallelMapper mapper) {
    var interval = new PeriodInterval(period, registry.getGenesis().periodSeconds());
    Fields.requireEqual(
        "the carried periodSeconds", closingInputs.periodSeconds(), interval.seconds());
    Ruleset ruleset = registry.findRuleset(period);
    Supplier<PeriodFleet> fleetSupplier = mapper.startTask(() -> registry.createFleet(interval));
    Supplier<Eligibility> eligibility =
        mapper.startTask(() -> registry.createEligibility(interval, fleetSupplier.get()));
    List<RegionSchedule> schedules;
    PeriodFleet fleet;
    try {
      var instructions = ScheduleBuilder.buildSchedules(closingInputs, registry.getRegionCount());
      schedules =
          ruleset.hasSpanRule()
              ? SpanScheduleBuilder.buildSchedules(interval, ruleset, closingInputs, instructions)
              : instructions.stream()
                  .map(region -> new RegionSchedule(region, List.of(), RegionSchedule.NOT_FIXED))
                  .toList();
    } finally {
      // An invalid fleet replaces the errors that follow from it.
      fleet = fleetSupplier.get();
    }
    var market = new MarketInputs(interval, ruleset, schedules, marketEntries);
    Optional<AssessmentPlan> assessmentPlan =
        ruleset.hasBaselineRule()
            ? Optional.of(
                new AssessmentPlan(
                    interval,
                    ruleset,
                    schedules,
                    market,
                    fleet,
                    registry.createEnergyLimits(interval, fleet),
                    mapper))
            : Optional.empty();
    return new PeriodInputs(
        registry.getGenesis().clusterId(),
        interval,
        ruleset,
        fleet,
        schedules,
        new Attribution(interval, ruleset.attributionGraceS(), schedules),
        eligibility.get(),
        market,
        assessmentPlan,
        MeterCorrections.create(market.getMeterCorrections(), interval, fleet));
  }

  /**
   * Returns whether totals of the seconds before {@code endSecond} also hold under {@code later}. A
   * cancellation can change which entry fixed a baseline, and with it a past second's direction.
   */
  public boolean agreesWith(PeriodInputs later, int endSecond) {
    return assessmentPlan.isPresent() == later.assessmentPlan.isPresent()
        && assessmentPlan
            .map(plan -> plan.agreesWith(later.assessmentPlan.orElseThrow(), endSecond))
            .orElse(true);
  }

  /** Returns these inputs with other meter corrections, for a preview. */
  public PeriodInputs withCorrections(List<MeterCorrection> entries) {
    return new PeriodInputs(
        clusterId,
        interval,
        ruleset,
        fleet,
        schedules,
        attribution,
        eligibility,
        market,
        assessmentPlan,
        MeterCorrections.create(entries, interval, fleet));
  }

  /** Returns these inputs with revised measurements, for a preview. */
  public PeriodInputs withRevision(List<MeasurementRevision.Row> rows, ParallelMapper mapper) {
    MarketInputs revised = market.withRevision(ruleset, rows);
    return new PeriodInputs(
        clusterId,
        interval,
        ruleset,
        fleet,
        schedules,
        attribution,
        eligibility,
        revised,
        assessmentPlan.map(
            plan ->
                new AssessmentPlan(
                    interval, ruleset, schedules, revised, fleet, plan.getLimits(), mapper)),
        meterCorrections);
  }

  /** Returns whether the time of their entries decides between two values of one reading. */
  public boolean ranksReadingsByTime() {
    return ruleset.hasOwnUseRule() && fleet.isRebalanced();
  }

  /**
   * Returns each instruction that the period bills in a region once, in journal order. {@code
   * gb-balancing} also bills those that were cancelled or displaced.
   */
  public List<RegionInstruction> listBilledInstructions(int regionIndex) {
    RegionSchedule schedule = schedules.get(regionIndex);
    long startMillis = interval.toMillis(0);
    long endMillis = interval.toMillis(interval.seconds());
    boolean billsWholeProfiles = ruleset instanceof Ruleset.GbBalancing && !ruleset.hasSpanRule();
    var instructionByIndex = new TreeMap<Long, RegionInstruction>();
    for (RegionInstruction instruction : schedule.instructions()) {
      PowerProfile profile = instruction.profile();
      if (billsWholeProfiles
          ? profile.getStartMillis() < endMillis && profile.getEndMillis() > startMillis
          : instruction.isInForceDuring(startMillis, endMillis)) {
        instructionByIndex.put(instruction.entryIndex(), instruction);
      }
    }
    for (AcceptedSpan span : schedule.acceptedSpans()) {
      instructionByIndex.putIfAbsent(span.instruction().entryIndex(), span.instruction());
    }
    return List.copyOf(instructionByIndex.values());
  }

  /** Returns the regions with an instruction, other than a cease, in those Unix seconds. */
  public BitSet listInstructedRegions(long startSecond, long endSecond) {
    long fromMillis = interval.toMillis(interval.clampToOffset(startSecond));
    long toMillis = interval.toMillis(interval.clampToOffset(endSecond));
    var regions = new BitSet();
    for (int region = 0; region < schedules.size(); region++) {
      regions.set(
          region,
          schedules.get(region).instructions().stream()
              .anyMatch(
                  instruction ->
                      !instruction.isCease() && instruction.isInForceDuring(fromMillis, toMillis)));
    }
    return regions;
  }

  /** Returns the number of pairs of an instruction and a region. */
  public int countLines() {
    return attribution.getLineCount() - 1;
  }
}
