package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInput.SpanChanges;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.AcceptedSpan;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionInstruction;
import com.rubicell.settlement.span.CarriedSpan;
import com.rubicell.settlement.span.OpenSpans;
import com.rubicell.settlement.span.SpanCut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Collects the spans of a closing state for a period under the span rule. */
final class SpanScheduleBuilder {
  private final PeriodInterval interval;
  private final Ruleset ruleset;
  private final Region[] regions;

  private static final class Region {
    private final List<RegionInstruction> instructions = new ArrayList<>();
    private final List<AcceptedSpan> acceptedSpans = new ArrayList<>();
    private long fixingIndex = RegionSchedule.NOT_FIXED;
  }

  private SpanScheduleBuilder(PeriodInterval interval, Ruleset ruleset, int regionCount) {
    this.interval = interval;
    this.ruleset = ruleset;
    regions = new Region[regionCount];
    Arrays.setAll(regions, _ -> new Region());
  }

  /** Returns the schedules by region index, given the result of {@link ScheduleBuilder}. */
  static List<RegionSchedule> buildSchedules(
      PeriodInterval interval,
      Ruleset ruleset,
      CarriedInputs carried,
      List<List<RegionInstruction>> earlierSchedules) {
    var builder = new SpanScheduleBuilder(interval, ruleset, earlierSchedules.size());
    OpenSpans earlierSpans = convertToSpans(earlierSchedules);
    for (CarriedInput input : carried.inputs()) {
      if (input.content() instanceof SpanChanges changes) {
        builder.addChanges(input.entryIndex(), changes, earlierSpans);
      }
    }
    for (CarriedSpan span : carried.spans().openSpans()) {
      builder.addSpan(span, AcceptedSpan.NOT_DISPLACED, /* fixesInputs= */ true);
    }
    for (CarriedSpan span : earlierSpans.listSpans()) {
      builder.addSpan(span, AcceptedSpan.NOT_DISPLACED, /* fixesInputs= */ false);
    }
    return Arrays.stream(builder.regions).map(SpanScheduleBuilder::sortRegion).toList();
  }

  private void addChanges(long entryIndex, SpanChanges changes, OpenSpans earlierSpans) {
    for (CarriedSpan span : changes.endedSpans()) {
      addSpan(span, AcceptedSpan.NOT_DISPLACED, /* fixesInputs= */ true);
    }
    for (CarriedSpan span : changes.displacedSpans()) {
      Fields.requireRange("entryIndex", entryIndex, 1, Long.MAX_VALUE);
      addSpan(span, entryIndex, /* fixesInputs= */ true);
    }
    for (SpanCut cut : changes.cuts()) {
      earlierSpans.applyCut(
          cut,
          span -> addSpan(span, entryIndex, /* fixesInputs= */ false),
          span -> addSpan(span, AcceptedSpan.NOT_DISPLACED, /* fixesInputs= */ false));
    }
  }

  private void addSpan(CarriedSpan span, long displacingIndex, boolean fixesInputs) {
    Fields.requireRange("regionIndex", span.regionIndex(), 0, regions.length - 1L);
    Region region = regions[span.regionIndex()];
    var instruction =
        new RegionInstruction(
            span.instructionId(),
            span.instructionIndex(),
            span.price(),
            span.isCease(),
            PowerProfile.create(
                span.profileStartMillis(), span.pointOffsetsMillis(), span.levelWatts()),
            span.span(),
            /* hasExpiredSuccessor= */ false);
    if (displacingIndex == AcceptedSpan.NOT_DISPLACED) {
      region.instructions.add(instruction);
    }
    boolean isBilled =
        ruleset instanceof Ruleset.GbBalancing
            || (ruleset.hasBaselineRule() && displacingIndex == AcceptedSpan.NOT_DISPLACED);
    if (isBilled
        && (fixesInputs || !ruleset.hasBaselineRule())
        && !span.isCease()
        && instruction.isInForceDuring(
            interval.toMillis(0), interval.toMillis(interval.seconds()))) {
      region.acceptedSpans.add(new AcceptedSpan(instruction, displacingIndex));
      if (fixesInputs) {
        region.fixingIndex = Math.min(region.fixingIndex, span.instructionIndex());
      }
    }
  }

  private static OpenSpans convertToSpans(List<List<RegionInstruction>> schedules) {
    var spans = new OpenSpans();
    for (int region = 0; region < schedules.size(); region++) {
      for (RegionInstruction instruction : schedules.get(region)) {
        if (!instruction.span().isEmpty()) {
          PowerProfile profile = instruction.profile();
          long startMillis = profile.getStartMillis();
          spans.addSpan(
              new CarriedSpan(
                  instruction.entryIndex(),
                  instruction.instructionId(),
                  instruction.price(),
                  /* isCease= */ false,
                  startMillis,
                  Arrays.stream(profile.timesMillis())
                      .mapToInt(time -> (int) (time - startMillis))
                      .toArray(),
                  region,
                  profile.watts(),
                  instruction.span()));
        }
      }
    }
    return spans;
  }

  private static RegionSchedule sortRegion(Region region) {
    region.instructions.sort(Comparator.comparingLong(RegionInstruction::entryIndex));
    for (int i = 1; i < region.instructions.size(); i++) {
      long entryIndex = region.instructions.get(i).entryIndex();
      if (entryIndex == region.instructions.get(i - 1).entryIndex()) {
        throw new IllegalArgumentException(
            "instruction " + entryIndex + " has two spans in one region");
      }
    }
    region.acceptedSpans.sort(Comparator.comparingLong(span -> span.instruction().entryIndex()));
    return new RegionSchedule(region.instructions, region.acceptedSpans, region.fixingIndex);
  }
}
