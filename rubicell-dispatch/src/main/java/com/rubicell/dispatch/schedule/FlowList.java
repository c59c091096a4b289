package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Flow;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.UsableEnergy;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.List;

/** Cuts levels and baselines into a {@link Flow} for each part between two reversals. */
final class FlowList {
  private final UsableEnergy energy;
  private final List<Flow> flows = new ArrayList<>();

  // The flow that is being collected.
  private final List<Ramp> ramps = new ArrayList<>();
  private Flow.Kind kind = Flow.Kind.SCHEDULED_LEVEL;
  private int levelIndex;
  private Flow.Rows rows = new Flow.Rows(0, 0);

  /** A segment of a profile, with its power multiplied by {@code sign}. */
  private record Ramp(int sign, long firstWatts, long lastWatts, long millis) {
    long getPeakWatts() {
      return Math.max(firstWatts, lastWatts);
    }

    long computeJoulesAbove(long watts) {
      long high = getPeakWatts() - watts;
      long low = Math.min(firstWatts, lastWatts) - watts;
      return high <= 0
          ? 0
          : low >= 0
              ? Proportions.scaleValue(high + low, millis, 2000)
              : Proportions.scaleValue(
                  high, Proportions.scaleValue(millis, high, high - low), 2000);
    }
  }

  /** {@code energy} gives the power limits. */
  FlowList(UsableEnergy energy) {
    this.energy = energy;
  }

  List<Flow> getFlows() {
    return flows;
  }

  /** Adds the part of a level that is in {@code span}. */
  void addLevel(Level level, int newLevelIndex, Span span, Flow.Rows newRows) {
    levelIndex = newLevelIndex;
    rows = newRows;
    addProfile(
        level.isCandidate() ? Flow.Kind.CANDIDATE_LEVEL : Flow.Kind.SCHEDULED_LEVEL,
        level.profile(),
        Math.max(span.startMillis(), level.span().startMillis()),
        Math.min(span.endMillis(), level.span().endMillis()));
    finishFlow();
  }

  /** Adds the baseline of a {@code span} that precedes the level {@code nextLevelIndex}. */
  void addBaseline(RegionBaseline baseline, int nextLevelIndex, Span span, Flow.Rows newRows) {
    levelIndex = nextLevelIndex;
    rows = newRows;
    long fromMillis = span.startMillis();
    for (Profile segment : baseline.importedSegments()) {
      if (segment.getEndMillis() > fromMillis && segment.startMillis() < span.endMillis()) {
        addMeasurement(segment.startMillis() - fromMillis);
        addProfile(Flow.Kind.IMPORTED_BASELINE, segment, fromMillis, span.endMillis());
        fromMillis = segment.getEndMillis();
      }
    }
    addMeasurement(span.endMillis() - fromMillis);
    finishFlow();
  }

  /** Some homes may use their batteries while others charge them. */
  private void addMeasurement(long millis) {
    for (Direction direction : Direction.values()) {
      long watts = millis > 0 ? energy.sumHomeWatts(direction) : 0;
      if (watts > 0) {
        finishFlow();
        flows.add(
            new Flow(
                Flow.Kind.MEASURED_BASELINE,
                levelIndex,
                direction,
                Proportions.scaleValue(watts, millis, 1000),
                /* excessJoules= */ 0,
                millis,
                new Flow.Rows(0, energy.getRowCount())));
      }
    }
  }

  private void addProfile(Flow.Kind newKind, Profile profile, long fromMillis, long toMillis) {
    for (int point = 0; point + 1 < profile.watts().length; point++) {
      long lower = Math.max(fromMillis, profile.startMillis() + profile.offsetsMillis()[point]);
      long upper = Math.min(toMillis, profile.startMillis() + profile.offsetsMillis()[point + 1]);
      if (lower < upper) {
        long first = profile.interpolateWatts(point, lower);
        long last = profile.interpolateWatts(point, upper);
        // A ramp through 0 W is in the flow that it ends, and in the one that it begins.
        int sign = first > 0 ? 1 : -1;
        addRamp(newKind, new Ramp(sign, sign * first, sign * last, upper - lower));
        addRamp(newKind, new Ramp(-sign, -sign * first, -sign * last, upper - lower));
      }
    }
  }

  private void addRamp(Flow.Kind newKind, Ramp ramp) {
    if (ramp.getPeakWatts() > 0) {
      if (!ramps.isEmpty() && (ramps.getFirst().sign() != ramp.sign() || kind != newKind)) {
        finishFlow();
      }
      kind = newKind;
      ramps.add(ramp);
    }
  }

  /** A split follows a ramp up to the sum of the power limits, and holds that sum above it. */
  private void finishFlow() {
    if (ramps.isEmpty()) {
      return;
    }
    Direction direction = ramps.getFirst().sign() > 0 ? Direction.EXPORT : Direction.IMPORT;
    long limitWatts = energy.sumLimitWatts(direction, rows);
    long peakWatts = 1;
    long joules = 0;
    long excessJoules = 0;
    for (Ramp ramp : ramps) {
      peakWatts = Math.max(peakWatts, Math.min(limitWatts, ramp.getPeakWatts()));
      joules += ramp.computeJoulesAbove(0);
      excessJoules += ramp.computeJoulesAbove(limitWatts);
    }
    long durationMillis = Proportions.scaleUp(joules - excessJoules, 1000, peakWatts);
    flows.add(new Flow(kind, levelIndex, direction, joules, excessJoules, durationMillis, rows));
    ramps.clear();
  }
}
