package com.rubicell.metering;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Detects a battery whose live seconds keep being reported first by another source, such as a
 * second device with its identity on another gateway. A resend through this gateway is no evidence,
 * and the burst of resends after a reconnection counts once.
 */
final class ConflictDetector {
  /** More than the duplicates of one change of gateway, which arrive within two seconds. */
  private static final int MIN_CONFLICT_SECOND_COUNT = 4;

  /** Two devices may take turns at being first. */
  private static final int MAX_GAP_SECONDS = 5;

  private record Evidence(long lastSecond, int secondCount) {}

  private final Int2ObjectMap<Evidence> evidenceByBattery = new Int2ObjectOpenHashMap<>();

  /** Unsigned. */
  private int[] newestSeconds = new int[0];

  /** Records a committed live reading, and returns whether it is the battery's newest. */
  boolean recordReading(int batteryIndex, long second) {
    if (batteryIndex >= newestSeconds.length) {
      newestSeconds = IntArrays.grow(newestSeconds, batteryIndex + 1);
    }
    boolean isNewest = second > Integer.toUnsignedLong(newestSeconds[batteryIndex]);
    if (isNewest) {
      newestSeconds[batteryIndex] = (int) second;
    }
    return isNewest;
  }

  /** Records that a newest reading was a duplicate, and returns whether there is a conflict. */
  boolean recordDuplicate(int batteryIndex, long journalSecond) {
    Evidence evidence = evidenceByBattery.get(batteryIndex);
    if (evidence == null || journalSecond - evidence.lastSecond() > MAX_GAP_SECONDS) {
      evidence = new Evidence(journalSecond, 1);
    } else if (journalSecond > evidence.lastSecond()) {
      evidence = new Evidence(journalSecond, evidence.secondCount() + 1);
    }
    evidenceByBattery.put(batteryIndex, evidence);
    return evidence.secondCount() >= MIN_CONFLICT_SECOND_COUNT;
  }
}
