package com.rubicell.dispatch;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The columns of one region that a split reads, by region offset. An offset is never reused. */
final class Region {
  private static final int STATE_COUNT =
      RegionAvailability.AVAILABLE + RegionAvailability.CHARGE_LEVEL_COUNT;
  private static final int FRACTION_BITS = 20;
  private static final long MILLIS_PER_HOUR = 3_600_000;

  private final String regionId;
  private final BitSet vacatedOffsets = new BitSet();
  private final BitSet excludedOffsets = new BitSet();
  private final Map<Integer, Long> moveIndexByOffset = new TreeMap<>();
  private long lastMoveIndex;
  private int offsetCount;

  // Both limits are 0 at a vacated or excluded offset.
  private int[] exportLimitWatts;
  private int[] importLimitWatts;
  private int[] capacityWattHours;
  private byte[] states;

  /** Counts changes on this replica. It is not replicated state. */
  private long changeCount;

  /** Creates a region with one vacated offset for each state. */
  Region(String regionId, byte[] states) {
    this.regionId = regionId;
    this.states = states;
    offsetCount = states.length;
    exportLimitWatts = new int[offsetCount];
    importLimitWatts = new int[offsetCount];
    capacityWattHours = new int[offsetCount];
    vacatedOffsets.set(0, offsetCount);
  }

  String getRegionId() {
    return regionId;
  }

  int getOffsetCount() {
    return offsetCount;
  }

  long getChangeCount() {
    return changeCount;
  }

  /** Returns the availability states without copying. The array may have spare capacity. */
  byte[] getStates() {
    return states;
  }

  /** Writes the battery's limits at its offset, which may be the next new one. */
  void putBattery(Battery battery) {
    int offset = battery.regionOffset();
    if (offset == states.length) {
      int length = offset + offset / 2 + 16;
      exportLimitWatts = Arrays.copyOf(exportLimitWatts, length);
      importLimitWatts = Arrays.copyOf(importLimitWatts, length);
      capacityWattHours = Arrays.copyOf(capacityWattHours, length);
      states = Arrays.copyOf(states, length);
    }
    offsetCount = Math.max(offsetCount, offset + 1);
    vacatedOffsets.clear(offset);
    if (battery.moveIndex() > 0) {
      moveIndexByOffset.put(offset, battery.moveIndex());
      lastMoveIndex = Math.max(lastMoveIndex, battery.moveIndex());
    }
    excludedOffsets.set(offset, battery.excluded());
    exportLimitWatts[offset] = battery.excluded() ? 0 : battery.rating().maxDischargeWatts();
    importLimitWatts[offset] = battery.excluded() ? 0 : battery.rating().maxChargeWatts();
    capacityWattHours[offset] = battery.rating().capacityWattHours();
    changeCount++;
  }

  void vacateOffset(int offset) {
    vacatedOffsets.set(offset);
    excludedOffsets.clear(offset);
    exportLimitWatts[offset] = 0;
    importLimitWatts[offset] = 0;
    changeCount++;
  }

  void applyAvailability(RegionAvailability changes) {
    for (int i = 0; i < changes.offsets().length; i++) {
      states[changes.offsets()[i]] = (byte) (changes.states()[i] & (STATE_COUNT - 1));
    }
    changeCount++;
  }

  /**
   * Returns the power that each battery can hold for a duration, from the unfavourable end of its
   * charge level.
   */
  Capacity computeCapacity(Direction direction, long durationMillis) {
    long[] wattsPerWattHour = new long[STATE_COUNT];
    for (int level = 0; level < RegionAvailability.CHARGE_LEVEL_COUNT; level++) {
      long usableLevels =
          direction == Direction.EXPORT ? level : RegionAvailability.CHARGE_LEVEL_COUNT - 1 - level;
      long factor =
          ((usableLevels * MILLIS_PER_HOUR) << FRACTION_BITS)
              / (RegionAvailability.CHARGE_LEVEL_COUNT * durationMillis);
      // The bound keeps the product with a capacity below 2^63.
      wattsPerWattHour[RegionAvailability.AVAILABLE + level] = Math.min(factor, 1L << 32);
    }
    int[] limitWatts = direction == Direction.EXPORT ? exportLimitWatts : importLimitWatts;
    int[] batteryWatts = new int[offsetCount];
    long totalWatts = 0;
    for (int i = 0; i < batteryWatts.length; i++) {
      long watts =
          Math.min(
              limitWatts[i],
              (capacityWattHours[i] * wattsPerWattHour[states[i] & (STATE_COUNT - 1)])
                  >>> FRACTION_BITS);
      batteryWatts[i] = (int) watts;
      totalWatts += watts;
    }
    return new Capacity(direction, batteryWatts, totalWatts);
  }

  /**
   * As {@link #computeCapacity}, without the batteries that moved here after the instruction. A
   * newer one may have been acknowledged for them in their previous region.
   */
  Capacity computeResplitCapacity(Direction direction, long durationMillis, long instructionIndex) {
    Capacity capacity = computeCapacity(direction, durationMillis);
    if (lastMoveIndex <= instructionIndex) {
      return capacity;
    }
    int[] batteryWatts = capacity.batteryWatts();
    moveIndexByOffset.forEach(
        (offset, moveIndex) -> {
          if (moveIndex > instructionIndex) {
            batteryWatts[offset] = 0;
          }
        });
    return new Capacity(direction, batteryWatts, Arrays.stream(batteryWatts).asLongStream().sum());
  }

  /**
   * Counts the batteries that are not excluded by state, with every charge level under {@link
   * RegionAvailability#AVAILABLE}.
   */
  int[] countByState() {
    int[] counts = new int[RegionAvailability.AVAILABLE + 1];
    for (int i = 0; i < offsetCount; i++) {
      counts[Math.min(states[i], RegionAvailability.AVAILABLE)]++;
    }
    streamOffsetsOutOfService()
        .forEach(offset -> counts[Math.min(states[offset], RegionAvailability.AVAILABLE)]--);
    return counts;
  }

  /**
   * Returns whether a battery that is excluded, or has left the region, has a setpoint other than
   * 0.
   */
  boolean hasSetpointOutOfService(int[] setpoints) {
    return streamOffsetsOutOfService()
        .anyMatch(offset -> offset < setpoints.length && setpoints[offset] != 0);
  }

  private IntStream streamOffsetsOutOfService() {
    return IntStream.concat(vacatedOffsets.stream(), excludedOffsets.stream());
  }

  int countExcluded() {
    return excludedOffsets.cardinality();
  }
}
