package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;

/** Power that is linear between points, whose offsets count from {@code startMillis}. */
public record Profile(long startMillis, int[] offsetsMillis, long[] watts) {
  /** A shorter ramp through 0 W ends before the batteries could respond to a further point. */
  private static final int MIN_DIVIDED_SEGMENT_MILLIS = 10_000;

  public static Profile createConstant(long startMillis, int durationMillis, long watts) {
    return new Profile(startMillis, new int[] {0, durationMillis}, new long[] {watts, watts});
  }

  /** Creates the profile of setpoints that stop older ones. */
  public static Profile createStop(long startMillis) {
    return createConstant(startMillis, InstructionRequest.CEASE_DURATION_MILLIS, 0);
  }

  public static Profile ofRegion(Instruction instruction, RegionSplit split) {
    return new Profile(
        instruction.startMillis(), instruction.pointOffsetsMillis(), split.levelWatts());
  }

  /** Returns whether this is the profile of {@link #createStop}, which releases every battery. */
  public boolean isStop() {
    return new ProfilePoints(offsetsMillis, watts).isCease();
  }

  public Span getSpan() {
    return new Span(startMillis, getEndMillis());
  }

  /** Returns the part of the profile in a span that is not empty, with offsets from its start. */
  public ProfilePoints extractPoints(Span span) {
    ProfilePoints tail =
        new ProfilePoints(offsetsMillis, watts)
            .dropBefore((int) (span.startMillis() - startMillis));
    int last = findSegment(span.endMillis() - 1);
    int pointCount = last - findSegment(span.startMillis()) + 2;
    int[] spanOffsetsMillis = Arrays.copyOf(tail.offsetsMillis(), pointCount);
    long[] spanWatts = Arrays.copyOf(tail.watts(), pointCount);
    spanOffsetsMillis[pointCount - 1] = (int) (span.endMillis() - span.startMillis());
    spanWatts[pointCount - 1] = interpolateWatts(last, span.endMillis());
    return new ProfilePoints(spanOffsetsMillis, spanWatts);
  }

  public boolean hasPowerAfter(long timeMillis) {
    for (int i = findSegment(timeMillis); timeMillis < getEndMillis() && i < watts.length; i++) {
      if (watts[i] != 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a profile that holds this one's last power until {@code endMillis}. Returns this one if
   * it lasts that long, or if a setpoint has no room for the point that it would need.
   */
  Profile extendTo(long endMillis) {
    if (endMillis <= getEndMillis()) {
      return this;
    }
    int last = findSegment(getEndMillis() - 1) + 1;
    int pointCount = watts[last] == watts[last - 1] ? last + 1 : last + 2;
    if (pointCount > InstructionRequest.MAX_POINT_COUNT) {
      return this;
    }
    int[] newOffsetsMillis = Arrays.copyOf(offsetsMillis, pointCount);
    long[] newWatts = Arrays.copyOf(watts, pointCount);
    newOffsetsMillis[pointCount - 1] = (int) (endMillis - startMillis);
    newWatts[pointCount - 1] = watts[last];
    return new Profile(startMillis, newOffsetsMillis, newWatts);
  }

  public long getEndMillis() {
    return startMillis + offsetsMillis[offsetsMillis.length - 1];
  }

  /** Returns the power at a time, rounded towards the earlier point, or 0 outside the profile. */
  public long computeWatts(long timeMillis) {
    if (timeMillis < startMillis || timeMillis >= getEndMillis()) {
      return 0;
    }
    return interpolateWatts(findSegment(timeMillis), timeMillis);
  }

  /** Returns the power at a time in the segment from point {@code index}, its end included. */
  public long interpolateWatts(int index, long timeMillis) {
    int segmentMillis = offsetsMillis[index + 1] - offsetsMillis[index];
    return watts[index]
        + Proportions.scaleValue(
            watts[index + 1] - watts[index],
            timeMillis - startMillis - offsetsMillis[index],
            segmentMillis);
  }

  /**
   * Returns the profile without the segments that ended by {@code timeMillis}. The last segment
   * always remains.
   */
  public Profile dropSegmentsBefore(long timeMillis) {
    int first = findSegment(timeMillis);
    if (first == 0 && offsetsMillis[0] == 0) {
      return this;
    }
    int[] newOffsetsMillis = new int[offsetsMillis.length - first];
    Arrays.setAll(newOffsetsMillis, i -> offsetsMillis[first + i] - offsetsMillis[first]);
    return new Profile(
        startMillis + offsetsMillis[first],
        newOffsetsMillis,
        Arrays.copyOfRange(watts, first, watts.length));
  }

  /**
   * Returns the time strictly inside the segment from point {@code index} at which it passes {@code
   * crossedWatts}, rounded towards its end point {@code nearIndex}.
   */
  public OptionalLong findCrossingMillis(int index, long crossedWatts, int nearIndex) {
    int farIndex = 2 * index + 1 - nearIndex;
    long nearWatts = watts[nearIndex] - crossedWatts;
    long farWatts = watts[farIndex] - crossedWatts;
    if (Long.signum(nearWatts) * Long.signum(farWatts) >= 0) {
      return OptionalLong.empty();
    }
    long distanceMillis =
        Proportions.scaleValue(
            (long) offsetsMillis[farIndex] - offsetsMillis[nearIndex],
            nearWatts,
            nearWatts - farWatts);
    return distanceMillis == 0
        ? OptionalLong.empty()
        : OptionalLong.of(startMillis + offsetsMillis[nearIndex] + distanceMillis);
  }

  /**
   * Returns this profile with a point where each long ramp passes 0 W. Without one, a battery that
   * has a setpoint at only one end would move energy throughout the ramp, against the others.
   */
  public Profile divideAtZero() {
    var newOffsetsMillis = new IntArrayList(offsetsMillis);
    var newWatts = new LongArrayList(watts);
    for (int i = watts.length - 2; i >= 0; i--) {
      OptionalLong crossingMillis = findCrossingMillis(i, 0, i);
      if (crossingMillis.isPresent() && isDivisible(i)) {
        newOffsetsMillis.add(i + 1, (int) (crossingMillis.getAsLong() - startMillis));
        newWatts.add(i + 1, interpolateWatts(i, crossingMillis.getAsLong()));
      }
    }
    return new Profile(startMillis, newOffsetsMillis.toIntArray(), newWatts.toLongArray());
  }

  public boolean hasPointAt(long timeMillis) {
    return Arrays.stream(offsetsMillis).anyMatch(offset -> startMillis + offset == timeMillis);
  }

  public int findNearestPoint(long timeMillis) {
    int index = findSegment(timeMillis);
    return 2 * (timeMillis - startMillis) > (long) offsetsMillis[index] + offsetsMillis[index + 1]
        ? index + 1
        : index;
  }

  /** Returns this profile with each point raised by {@code thousandths} of its power. */
  public Profile addTrim(int thousandths) {
    long[] newWatts = new long[watts.length];
    for (int i = 0; i < watts.length; i++) {
      newWatts[i] = watts[i] + watts[i] * thousandths / 1000;
    }
    return new Profile(startMillis, offsetsMillis, newWatts);
  }

  /** Returns the point with the greatest power in a direction, or -1 if no point has any. */
  public int findPeakIndex(Direction direction) {
    int peakIndex = -1;
    long peakWatts = 0;
    for (int i = 0; i < watts.length; i++) {
      if (direction.getMagnitude(watts[i]) > peakWatts) {
        peakIndex = i;
        peakWatts = direction.getMagnitude(watts[i]);
      }
    }
    return peakIndex;
  }

  /** Returns the greatest magnitude of power in a direction, which may be 0. */
  public long computePeakWatts(Direction direction) {
    int peakIndex = findPeakIndex(direction);
    return peakIndex < 0 ? 0 : Math.abs(watts[peakIndex]);
  }

  /**
   * Returns how long the peak power in a direction takes to move the energy that the profile moves
   * in that direction from {@code fromMillis}. It is an upper bound: flow in the other direction is
   * not credited. It assumes setpoints with the points of {@link #divideAtZero}.
   */
  public long computeFullPowerMillis(Direction direction, long fromMillis) {
    long peakWatts = computePeakWatts(direction);
    long totalMillis = 0;
    for (int i = 0; i + 1 < watts.length; i++) {
      long segmentStartMillis = startMillis + offsetsMillis[i];
      long remainingMillis =
          startMillis + offsetsMillis[i + 1] - Math.max(fromMillis, segmentStartMillis);
      if (remainingMillis > 0) {
        long firstWatts = fromMillis > segmentStartMillis ? computeWatts(fromMillis) : watts[i];
        if (Long.signum(firstWatts) * Long.signum(watts[i + 1]) < 0 && isDivisible(i)) {
          long oppositeWatts = direction.getMagnitude(firstWatts) > 0 ? watts[i + 1] : firstWatts;
          remainingMillis -=
              Proportions.scaleValue(
                  remainingMillis, Math.abs(oppositeWatts), Math.abs(firstWatts - watts[i + 1]));
        }
        // Rounding the unused time down rounds the result up.
        totalMillis +=
            remainingMillis
                - Proportions.scaleValue(
                    remainingMillis,
                    2 * peakWatts
                        - direction.getMagnitude(firstWatts)
                        - direction.getMagnitude(watts[i + 1]),
                    2 * peakWatts);
      }
    }
    return Math.max(1, totalMillis);
  }

  private int findSegment(long timeMillis) {
    int index = 0;
    while (index + 2 < offsetsMillis.length
        && startMillis + offsetsMillis[index + 1] <= timeMillis) {
      index++;
    }
    return index;
  }

  private boolean isDivisible(int index) {
    return offsetsMillis[index + 1] - offsetsMillis[index] >= MIN_DIVIDED_SEGMENT_MILLIS;
  }
}
