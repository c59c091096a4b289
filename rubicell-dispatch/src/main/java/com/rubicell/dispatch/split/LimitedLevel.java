package com.rubicell.dispatch.split;

import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * The part of a level that a region can deliver, with a point wherever the level passes a limit. It
 * has at most the points of one setpoint, and so may end before the level does.
 *
 * @param level the accepted level at each point
 * @param watts the trimmed level at each point, within the limits
 */
record LimitedLevel(Profile level, long[] watts) {
  private record Point(long timeMillis, long levelWatts, long watts) {}

  /**
   * Trims {@code level}, whose first segment holds {@code timeMillis}, and limits it to the range
   * from {@code minWatts} to {@code maxWatts}.
   */
  static LimitedLevel limitLevel(
      Profile level, int trimThousandths, long minWatts, long maxWatts, long timeMillis) {
    Profile trimmed = level.addTrim(trimThousandths);
    long[] limitedWatts =
        Arrays.stream(trimmed.watts())
            .map(value -> Math.clamp(value, minWatts, maxWatts))
            .toArray();
    List<Point> points = new ArrayList<>();
    for (int i = 0; i < limitedWatts.length; i++) {
      points.add(
          new Point(
              level.startMillis() + level.offsetsMillis()[i], level.watts()[i], limitedWatts[i]));
      if (i + 1 < limitedWatts.length && limitedWatts[i] != limitedWatts[i + 1]) {
        for (int end = i; end <= i + 1; end++) {
          OptionalLong crossingMillis = trimmed.findCrossingMillis(i, limitedWatts[end], end);
          if (crossingMillis.isPresent()) {
            points.add(
                new Point(
                    crossingMillis.getAsLong(),
                    level.interpolateWatts(i, crossingMillis.getAsLong()),
                    limitedWatts[end]));
          }
        }
      }
    }
    while (points.size() > 2 && points.get(1).timeMillis() <= timeMillis) {
      points.removeFirst();
    }
    Point first = points.getFirst();
    // A ramp that is now at a limit starts now, so that no shortfall is recorded for the past.
    if (first.watts() == points.get(1).watts()
        && first.levelWatts() != points.get(1).levelWatts()) {
      points.set(0, new Point(timeMillis, level.computeWatts(timeMillis), first.watts()));
    }
    return createFromPoints(
        points.subList(0, Math.min(points.size(), InstructionRequest.MAX_POINT_COUNT)));
  }

  Profile toProfile() {
    return new Profile(level.startMillis(), level.offsetsMillis(), watts);
  }

  private static LimitedLevel createFromPoints(List<Point> points) {
    long startMillis = points.getFirst().timeMillis();
    return new LimitedLevel(
        new Profile(
            startMillis,
            points.stream().mapToInt(point -> (int) (point.timeMillis() - startMillis)).toArray(),
            points.stream().mapToLong(Point::levelWatts).toArray()),
        points.stream().mapToLong(Point::watts).toArray());
  }
}
