package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.List;
import java.util.function.Supplier;

/**
 * The ruleset, fleet and instructions that one revision applies to its readings. Immutable.
 *
 * @param schedules by region index, the instructions in journal order
 */
public record PeriodInputs(
    String clusterId,
    PeriodInterval interval,
    Ruleset ruleset,
    PeriodFleet fleet,
    List<List<RegionInstruction>> schedules,
    Attribution attribution) {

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
    var builder =
        new ScheduleBuilder(interval, ruleset.attributionGraceS(), registry.getRegionCount());
    PeriodFleet fleet;
    try {
      builder.addInputs(closingInputs);
    } finally {
      // An invalid fleet replaces the errors that follow from it.
      fleet = fleetSupplier.get();
    }
    return new PeriodInputs(
        registry.getGenesis().clusterId(),
        interval,
        ruleset,
        fleet,
        builder.getSchedules(),
        builder.createAttribution());
  }
}
