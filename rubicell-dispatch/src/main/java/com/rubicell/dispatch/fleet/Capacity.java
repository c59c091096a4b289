package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What each battery of a region can deliver in one direction, as magnitudes.
 *
 * @param memberCounts the batteries of each class that has capacity
 * @param membersByLinkClass bitmaps of offsets, which may include some without capacity
 * @param classByOffset indexes of {@code wattsByClass}; the first {@code offsetCount} are in use
 */
public record Capacity(
    Direction direction,
    int[] wattsByClass,
    int[] linkClassByClass,
    int[] memberCounts,
    int[] classByOffset,
    long[][] membersByLinkClass,
    int offsetCount,
    long totalWatts) {
  /** Inverters deliver nothing of a smaller setpoint. */
  public static final int MIN_WATTS = 100;

  public int getWatts(int offset) {
    return wattsByClass[classByOffset[offset]];
  }

  public int getLinkClass(int offset) {
    return linkClassByClass[classByOffset[offset]];
  }

  /** Returns the offsets at which the magnitude of {@code setpoints} exceeds the capacity. */
  public BitSet findExceedingOffsets(int[] setpoints) {
    var offsets = new BitSet();
    for (int offset = 0; offset < setpoints.length; offset++) {
      if (Math.abs(setpoints[offset]) > wattsByClass[classByOffset[offset]]) {
        offsets.set(offset);
      }
    }
    return offsets;
  }

  /** Returns the offsets of the available batteries, including those with 0 W in this direction. */
  BitSet findMemberOffsets() {
    long[] words = new long[Math.ceilDiv(offsetCount, Long.SIZE)];
    for (int word = 0; word < words.length; word++) {
      long bits = 0;
      for (int i = Math.min(offsetCount, (word + 1) * Long.SIZE) - 1; i >= word * Long.SIZE; i--) {
        bits = (bits << 1) | (-classByOffset[i] >>> 31);
      }
      words[word] = bits;
    }
    return BitSet.valueOf(words);
  }

  /** Returns a copy in which the distinct {@code offsets} have no capacity. */
  public Capacity removeOffsets(int[] offsets) {
    int[] classes = Arrays.copyOf(classByOffset, offsetCount);
    int[] counts = memberCounts.clone();
    long remainingWatts = totalWatts;
    for (int offset : offsets) {
      remainingWatts -= getWatts(offset);
      counts[classes[offset]]--;
      classes[offset] = BatteryClasses.NO_CAPACITY;
    }
    return new Capacity(
        direction,
        wattsByClass,
        linkClassByClass,
        counts,
        classes,
        membersByLinkClass,
        offsetCount,
        remainingWatts);
  }

  /** Returns a copy without the capacities that are too small to be delivered. */
  public Capacity removeUndeliverable() {
    int[] watts = wattsByClass.clone();
    long remainingWatts = totalWatts;
    for (int i = 0; i < watts.length; i++) {
      // A branch on 0 W would be unpredictable.
      if (Integer.compareUnsigned(watts[i] - 1, MIN_WATTS - 1) < 0) {
        remainingWatts -= (long) watts[i] * memberCounts[i];
        watts[i] = 0;
      }
    }
    return replaceWatts(watts, remainingWatts);
  }

  /** Returns a copy with lower capacities. A battery that keeps a part gets a class of its own. */
  public Capacity reduceWatts(int[] wattsByOffset) {
    int classCount = wattsByClass.length;
    var watts = new IntArrayList(wattsByClass);
    var linkClasses = new IntArrayList(linkClassByClass, 0, classCount);
    var counts = IntArrayList.wrap(new int[classCount]);
    int[] classes = new int[offsetCount];
    long newTotalWatts = 0;
    for (int offset = 0; offset < offsetCount; offset++) {
      int newWatts = wattsByOffset[offset];
      int classIndex = newWatts == 0 ? BatteryClasses.NO_CAPACITY : classByOffset[offset];
      if (newWatts != wattsByClass[classIndex]) {
        linkClasses.add(linkClassByClass[classIndex]);
        classIndex = watts.size();
        watts.add(newWatts);
        counts.add(0);
      }
      classes[offset] = classIndex;
      counts.elements()[classIndex]++;
      newTotalWatts += newWatts;
    }
    return new Capacity(
        direction,
        watts.toIntArray(),
        linkClasses.elements(),
        counts.elements(),
        classes,
        membersByLinkClass,
        offsetCount,
        newTotalWatts);
  }

  private Capacity replaceWatts(int[] newWattsByClass, long newTotalWatts) {
    return new Capacity(
        direction,
        newWattsByClass,
        linkClassByClass,
        memberCounts,
        classByOffset,
        membersByLinkClass,
        offsetCount,
        newTotalWatts);
  }

  /** Returns the sum of the capacities in each link class. */
  public long[] sumByLinkClass() {
    long[] sums = new long[RegionAvailability.LINK_CLASS_COUNT];
    for (int i = 0; i < wattsByClass.length; i++) {
      sums[linkClassByClass[i]] += (long) wattsByClass[i] * memberCounts[i];
    }
    return sums;
  }

  /**
   * Returns a fraction of each class's capacity, rounded up to a deliverable setpoint, and 0 below
   * {@code minLinkClass}.
   */
  public int[] computeTargets(int minLinkClass, int thousandths) {
    int[] targets = new int[wattsByClass.length];
    for (int i = 0; i < targets.length; i++) {
      int watts = wattsByClass[i];
      int targetWatts =
          thousandths == 1000
              ? watts
              : Math.min(
                  watts, Math.max(MIN_WATTS, (int) (((long) watts * thousandths + 999) / 1000)));
      targets[i] = targetWatts & ~((linkClassByClass[i] - minLinkClass) >> 31);
    }
    return targets;
  }
}
