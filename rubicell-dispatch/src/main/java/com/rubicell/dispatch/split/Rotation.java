package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Moves part of a steady region's level from its most used batteries to its least used ones. The
 * shortest links would otherwise do all the work, and run empty. See journal/sparse-split.md.
 */
final class Rotation {
  static final long INTERVAL_MILLIS = 60_000;

  /** A rotation moves at most 1/16 of the level. Twice that evens out wear no better. */
  private static final int MAX_SHARE_DIVISOR = 16;

  private static final int LEVEL_WEAR =
      WearLedger.FULL_CAPACITY_WEAR / RegionAvailability.CHARGE_LEVEL_COUNT;

  /**
   * Within this many charge levels of empty or full, a typical battery lacks the energy for half an
   * hour at its rating.
   */
  private static final int SCARCE_LEVEL_COUNT = 4;

  private Rotation() {}

  /** A charge level outweighs twice its own wear, and a scarce one also a whole cycle. */
  private static int computeChargeScore(byte state) {
    int level = RegionAvailability.getChargeLevel(state);
    int freeLevels = RegionAvailability.CHARGE_LEVEL_COUNT - 1 - level;
    int scarceLevels =
        Math.min(level, SCARCE_LEVEL_COUNT) - Math.min(freeLevels, SCARCE_LEVEL_COUNT);
    return 2 * (level * LEVEL_WEAR + scarceLevels * WearLedger.FULL_CAPACITY_WEAR);
  }

  /**
   * Pairs running batteries with idle ones, differently each time, and exchanges the unequal pairs.
   */
  static void exchangeBatteries(
      SetpointColumn column, Capacity capacity, byte[] states, int[] wear, long timeMillis) {
    int offsetCount = Math.min(capacity.offsetCount(), wear.length);
    var runningOffsets = new IntArrayList();
    var idleOffsets = new IntArrayList();
    for (int offset = 0; offset < offsetCount; offset++) {
      if (capacity.getWatts(offset) > 0
          && capacity.getLinkClass(offset) >= SplitPolicy.MIN_PREFERRED_LINK_CLASS) {
        (column.getWatts(offset) > 0 ? runningOffsets : idleOffsets).add(offset);
      }
    }
    long hash = HashCommon.murmurHash3(timeMillis);
    long remainingWatts = Math.ceilDiv(column.getTotalWatts(), MAX_SHARE_DIVISOR);
    int pairCount = Math.min(runningOffsets.size(), idleOffsets.size());
    for (int pair = 0; pair < pairCount && remainingWatts > 0; pair++) {
      int running = runningOffsets.getInt(Math.floorMod((hash >> 1) + pair, runningOffsets.size()));
      int idle = idleOffsets.getInt(Math.floorMod((hash >> 32) + pair, idleOffsets.size()));
      int chargeScore = computeChargeScore(states[idle]) - computeChargeScore(states[running]);
      if (wear[running] - wear[idle] + capacity.direction().getSign() * chargeScore
          >= LEVEL_WEAR * 5 / 4) {
        int watts = column.getWatts(running);
        column.setWatts(running, 0);
        column.setWatts(
            idle, (int) ((long) capacity.getWatts(idle) * watts / capacity.getWatts(running)));
        remainingWatts -= watts;
      }
    }
  }
}
