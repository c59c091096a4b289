package com.rubicell.dispatch.split;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.RegionAvailability;

/**
 * The magnitudes of one region's setpoints in one direction, while a split changes them. Each
 * change is made with the best link classes that have room for it, in a few passes and without
 * sorting.
 */
final class SetpointColumn {
  /** Inverters deliver nothing of a smaller setpoint. */
  private static final int MIN_WATTS = 100;

  private static final int SHARE_SCALE = 1024;

  private final Capacity capacity;
  private final int[] watts;
  private long totalWatts;
  private int lastChangedOffset;

  /** Keeps as much of the signed {@code presentWatts} as {@code maxWattsByClass} allows. */
  SetpointColumn(Capacity capacity, int[] presentWatts, int[] maxWattsByClass) {
    this.capacity = capacity;
    watts = new int[capacity.offsetCount()];
    int sign = capacity.direction().getSign();
    int[] classes = capacity.classByOffset();
    long sum = 0;
    for (int offset = 0; offset < Math.min(watts.length, presentWatts.length); offset++) {
      int keptWatts =
          Math.max(0, Math.min(sign * presentWatts[offset], maxWattsByClass[classes[offset]]));
      watts[offset] = keptWatts;
      sum += keptWatts;
    }
    totalWatts = sum;
  }

  long getTotalWatts() {
    return totalWatts;
  }

  int getWatts(int offset) {
    return watts[offset];
  }

  void setWatts(int offset, int newWatts) {
    totalWatts += newWatts - watts[offset];
    watts[offset] = newWatts;
  }

  /** Returns, by link class, how far setpoints can rise (sign 1) or fall (-1) to their targets. */
  long[] sumRoom(int[] targetByClass, int sign) {
    int[] classes = capacity.classByOffset();
    long[] roomByClass = new long[targetByClass.length];
    for (int offset = 0; offset < watts.length; offset++) {
      int classIndex = classes[offset];
      roomByClass[classIndex] += Math.max(0, sign * (targetByClass[classIndex] - watts[offset]));
    }
    long[] roomByLinkClass = new long[RegionAvailability.LINK_CLASS_COUNT];
    for (int i = 0; i < roomByClass.length; i++) {
      roomByLinkClass[capacity.linkClassByClass()[i]] += roomByClass[i];
    }
    return roomByLinkClass;
  }

  /**
   * Moves setpoints to their targets until they sum to {@code levelWatts}, or none can move
   * further.
   */
  void approachLevel(long levelWatts, int[] targetByClass) {
    int sign = Long.signum(levelWatts - totalWatts);
    if (sign == 0) {
      return;
    }
    long[] room = sumRoom(targetByClass, sign);
    long missingWatts = Math.abs(levelWatts - totalWatts);
    int lastLinkClass = room.length - 1;
    while (lastLinkClass > 0 && room[lastLinkClass] < missingWatts) {
      missingWatts -= room[lastLinkClass--];
    }
    long lastWatts = Math.min(missingWatts, room[lastLinkClass]);
    if (missingWatts < Math.abs(levelWatts - totalWatts)) {
      moveAllSetpoints(selectTargets(targetByClass, sign, lastLinkClass + 1, room.length), sign);
    }
    moveSomeSetpoints(
        selectTargets(targetByClass, sign, lastLinkClass, lastLinkClass),
        sign,
        lastWatts,
        room[lastLinkClass]);
    totalWatts = levelWatts - sign * (missingWatts - lastWatts);
  }

  /** Gives a remainder that is too small to be delivered to a running battery on as good a link. */
  void mergeSmallRemainder() {
    int remainderWatts = watts.length == 0 ? 0 : watts[lastChangedOffset];
    if (remainderWatts == 0 || remainderWatts >= MIN_WATTS) {
      return;
    }
    for (int offset = 0; offset < watts.length; offset++) {
      if (watts[offset] >= MIN_WATTS
          && watts[offset] <= capacity.getWatts(offset) - remainderWatts
          && capacity.getLinkClass(offset) >= capacity.getLinkClass(lastChangedOffset)) {
        watts[offset] += remainderWatts;
        watts[lastChangedOffset] = 0;
        return;
      }
    }
  }

  /**
   * Returns signed setpoints in proportion to these, whose magnitudes sum to {@code levelWatts},
   * which is at most the total. Watts left by rounding go, one each, to the first running
   * batteries.
   */
  int[] scaleTo(long levelWatts) {
    Fields.requireRange("levelWatts", levelWatts, 0, totalWatts);
    int sign = capacity.direction().getSign();
    int[] setpoints = new int[watts.length];
    if (levelWatts == totalWatts) {
      for (int offset = 0; offset < watts.length; offset++) {
        setpoints[offset] = sign * watts[offset];
      }
      return setpoints;
    }
    long ratio = Proportions.scaleValue(1L << 62, levelWatts, totalWatts);
    long missingWatts = levelWatts;
    for (int offset = 0; offset < watts.length; offset++) {
      int scaledWatts = (int) Math.multiplyHigh(4L * watts[offset], ratio);
      setpoints[offset] = sign * scaledWatts;
      missingWatts -= scaledWatts;
    }
    // Rounding lost less than 1 + 2^-32 W of each running battery, so enough of them exist.
    for (int offset = 0; missingWatts > 0; offset++) {
      int extraWatts = Math.min(1, watts[offset]);
      setpoints[offset] += sign * extraWatts;
      missingWatts -= extraWatts;
    }
    return setpoints;
  }

  /** Returns targets that leave no room outside the inclusive range of link classes. */
  private int[] selectTargets(int[] targetByClass, int sign, int minLinkClass, int maxLinkClass) {
    int[] targets = targetByClass.clone();
    for (int i = 0; i < targets.length; i++) {
      int linkClass = capacity.linkClassByClass()[i];
      if (linkClass < minLinkClass || linkClass > maxLinkClass) {
        targets[i] = sign > 0 ? 0 : Integer.MAX_VALUE;
      }
    }
    return targets;
  }

  private void moveAllSetpoints(int[] targetByClass, int sign) {
    int[] classes = capacity.classByOffset();
    for (int offset = 0; offset < watts.length; offset++) {
      watts[offset] += sign * Math.max(0, sign * (targetByClass[classes[offset]] - watts[offset]));
    }
  }

  /**
   * Moves setpoints by {@code changeWatts} in all. Those that move are spread evenly over the
   * offsets, and so over gateways and hubs.
   */
  private void moveSomeSetpoints(
      int[] targetByClass, int sign, long changeWatts, long totalRoomWatts) {
    int[] classes = capacity.classByOffset();
    long share = changeWatts * SHARE_SCALE / Math.max(1, totalRoomWatts);
    long missingWatts = changeWatts;
    // By how much the share of the later batteries' room exceeds missingWatts, times SHARE_SCALE.
    long surplus = totalRoomWatts * share - changeWatts * SHARE_SCALE;
    int lastOffset = lastChangedOffset;
    for (int offset = 0; offset < watts.length; offset++) {
      int roomWatts = Math.max(0, sign * (targetByClass[classes[offset]] - watts[offset]));
      surplus -= roomWatts * share;
      // A mask replaces a branch that would be mispredicted.
      long movedWatts = roomWatts & (surplus >> 63);
      if (movedWatts > missingWatts) {
        movedWatts = missingWatts;
        lastOffset = offset;
      }
      missingWatts -= movedWatts;
      surplus += movedWatts * SHARE_SCALE;
      watts[offset] += sign * (int) movedWatts;
    }
    lastChangedOffset = lastOffset;
  }
}
