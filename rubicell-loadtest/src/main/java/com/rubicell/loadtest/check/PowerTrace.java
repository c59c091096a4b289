package com.rubicell.loadtest.check;

import java.util.ArrayList;
import java.util.List;

/** The power that one battery's setpoints commanded, in the spans in which it followed one. */
final class PowerTrace {
  /** Power that is linear from {@code startNanos} to {@code endNanos}, and keeps its sign. */
  record Segment(long startNanos, long endNanos, double startWatts, double endWatts) {
    double computeWatts(long timeNanos) {
      return startWatts + computeSlope() * (timeNanos - startNanos);
    }

    /** In watts per nanosecond. */
    double computeSlope() {
      return (endWatts - startWatts) / (endNanos - startNanos);
    }
  }

  private record Point(long timeNanos, int watts) {}

  private final List<Segment> segments = new ArrayList<>();

  /** Of the present setpoint, whose last power lasts until it ends. Empty while it is released. */
  private final List<Point> points = new ArrayList<>();

  private long startNanos;
  private boolean hasProfile;

  void startSetpoint(long timeNanos, int watts) {
    endSetpoint(timeNanos);
    startNanos = timeNanos;
    hasProfile = false;
    points.add(new Point(timeNanos, watts));
  }

  /** The points of a profile replace the constant power with which the setpoint started. */
  void addPoint(long timeNanos, int watts) {
    if (!hasProfile) {
      points.clear();
      hasProfile = true;
    }
    points.add(new Point(timeNanos, watts));
  }

  void endSetpoint(long timeNanos) {
    if (points.isEmpty()) {
      return;
    }
    points.addFirst(
        new Point(Math.min(startNanos, points.getFirst().timeNanos()), points.getFirst().watts()));
    points.add(
        new Point(Math.max(timeNanos, points.getLast().timeNanos()), points.getLast().watts()));
    for (int i = 0; i + 1 < points.size(); i++) {
      Point first = points.get(i);
      Point last = points.get(i + 1);
      if ((long) first.watts() * last.watts() < 0) {
        double fraction = first.watts() / ((double) first.watts() - last.watts());
        var zero =
            new Point(
                first.timeNanos() + (long) (fraction * (last.timeNanos() - first.timeNanos())), 0);
        addSegment(first, zero, timeNanos);
        first = zero;
      }
      addSegment(first, last, timeNanos);
    }
    points.clear();
  }

  List<Segment> getSegments() {
    return segments;
  }

  private void addSegment(Point first, Point last, long endNanos) {
    var whole = new Segment(first.timeNanos(), last.timeNanos(), first.watts(), last.watts());
    long fromNanos = Math.max(startNanos, first.timeNanos());
    long toNanos = Math.min(endNanos, last.timeNanos());
    if (fromNanos < toNanos) {
      segments.add(
          new Segment(
              fromNanos, toNanos, whole.computeWatts(fromNanos), whole.computeWatts(toNanos)));
    }
  }
}
