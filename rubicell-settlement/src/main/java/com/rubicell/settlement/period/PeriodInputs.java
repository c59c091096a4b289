package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.PeriodInterval;
import java.util.List;
import java.util.function.Supplier;

/**
 * The ruleset, fleet and instructions that one revision applies to its readings. Immutable.
 *
 * @param schedules by region index
 */
public record PeriodInputs(
    String clusterId,
    PeriodInterval interval,
    Ruleset ruleset,
    PeriodFleet fleet,
    List<RegionSchedule> schedules,
    Attribution attribution,
    Eligibility eligibility) {

  /**
   * Assembles the inputs.
   *
   * @param registry as of the seal that yields the revision
   * @param closingInputs as of the cut of the seal that closed the period, before any expired
   */
  public static PeriodInputs create(
      long period, Registry registry, CarriedInputs closingInputs, ParallelMapper mapper) {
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
    return new PeriodInputs(
        registry.getGenesis().clusterId(),
        interval,
        ruleset,
        fleet,
        schedules,
        new Attribution(interval, ruleset.attributionGraceS(), schedules),
        eligibility.get());
  }

  /** Returns the number of pairs of an instruction and a region. */
  public int countLines() {
    return attribution.getLineCount() - 1;
  }
}
