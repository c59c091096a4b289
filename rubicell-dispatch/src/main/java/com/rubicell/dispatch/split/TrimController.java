package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.TrimmedResplit;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides by how much each region's setpoints exceed its level, from the losses that the gateways
 * expect of its batteries. Nothing is integrated, so lost energy is never made up, and a new leader
 * reaches the same trim from the same reports. See journal/control-loop.md.
 */
final class TrimController {
  /**
   * Gateways examine each battery once a second, so after this time their reports describe a split.
   */
  private static final long REPORT_DELAY_MILLIS = 2000;

  /** A smaller change is not worth an entry. Settlement's default tolerance is 20. */
  private static final int DEADBAND_THOUSANDTHS = 2;

  /**
   * A larger provisional loss means that the region as a whole responds late, and counts ever less.
   */
  private static final int MAX_PROVISIONAL_THOUSANDTHS = 100;

  /** The trim for a loss of 8%, which an ordinary inverter has at any power. */
  private static final int MAX_ORDINARY_THOUSANDTHS = 87;

  private final Map<Integer, Trim> trimByRegion = new TreeMap<>();
  private final long startMillis;

  private record Trim(long instructionIndex, int thousandths, long decisionMillis) {}

  TrimController(long startMillis) {
    this.startMillis = startMillis;
  }

  /**
   * Returns the trim that the region should have now, in thousandths of its level.
   *
   * @param level the accepted level from {@code timeMillis} on
   */
  int updateTrim(
      Schedule.Assignment assignment, Profile level, RegionOutput output, long timeMillis) {
    int regionIndex = assignment.split().regionIndex();
    Trim trim = trimByRegion.get(regionIndex);
    if (trim == null || trim.instructionIndex() != assignment.instructionIndex()) {
      // An earlier leader may have trimmed the level.
      int excess = inferTrim(assignment.profile().dropSegmentsBefore(timeMillis), level);
      trim =
          new Trim(
              assignment.instructionIndex(),
              excess > 0 ? excess : computeInitialTrim(output),
              Math.max(startMillis, assignment.timeMillis()));
    }
    int required = computeRequiredTrim(output);
    if (timeMillis - trim.decisionMillis() >= REPORT_DELAY_MILLIS
        && output.commandedWatts() > 0
        && Math.abs(required - trim.thousandths()) > DEADBAND_THOUSANDTHS) {
      trim = new Trim(assignment.instructionIndex(), required, timeMillis);
    }
    trimByRegion.put(regionIndex, trim);
    return trim.thousandths();
  }

  /** Returns the last trim of the instruction in the region, or 0. */
  int getTrim(int regionIndex, long instructionIndex) {
    Trim trim = trimByRegion.get(regionIndex);
    return trim != null && trim.instructionIndex() == instructionIndex ? trim.thousandths() : 0;
  }

  /**
   * Returns the largest trim in the segments of {@code assigned}, because the capacity may limit
   * some of them. Each is sampled in its middle, where no step or rounding at 0 W distorts it.
   */
  private static int inferTrim(Profile assigned, Profile level) {
    int[] offsetsMillis = assigned.offsetsMillis();
    int thousandths = 0;
    for (int i = 1; i < offsetsMillis.length; i++) {
      long timeMillis =
          assigned.startMillis() + ((long) offsetsMillis[i - 1] + offsetsMillis[i]) / 2;
      long levelWatts = Math.abs(level.computeWatts(timeMillis));
      if (levelWatts >= Capacity.MIN_WATTS) {
        thousandths =
            Math.max(
                thousandths,
                computeExcess(Math.abs(assigned.computeWatts(timeMillis)), levelWatts));
      }
    }
    return thousandths;
  }

  /**
   * Returns the trim of a new level, which may be replaced before any report describes it. A loss
   * above the ordinary one may be a limit, which does not apply to the new setpoints.
   */
  private static int computeInitialTrim(RegionOutput output) {
    int required = computeRequiredTrim(output);
    return output.commandedWatts() > 0
            && Math.abs(required) > DEADBAND_THOUSANDTHS
            && required <= MAX_ORDINARY_THOUSANDTHS
        ? required
        : 0;
  }

  private static int computeRequiredTrim(RegionOutput output) {
    long limitWatts = output.commandedWatts() * MAX_PROVISIONAL_THOUSANDTHS / 1000;
    long provisionalWatts =
        Math.min(
            output.provisionalLossWatts(),
            Math.max(0, 2 * limitWatts - output.provisionalLossWatts()));
    return computeExcess(
        output.commandedWatts(),
        Math.max(1, output.commandedWatts() - output.lossWatts() - provisionalWatts));
  }

  private static int computeExcess(long commandedWatts, long deliveredWatts) {
    return deliveredWatts == 0
        ? 0
        : Math.clamp(
            (1000 * commandedWatts + deliveredWatts / 2) / deliveredWatts - 1000,
            TrimmedResplit.MIN_TRIM_THOUSANDTHS,
            RegionSplit.MAX_TRIM_THOUSANDTHS);
  }
}
