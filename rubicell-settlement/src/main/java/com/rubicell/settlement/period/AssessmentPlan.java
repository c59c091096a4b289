package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.Deviations;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionBaseline;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Under the baseline rule, which of a region's seconds are assessed together: those of one window
 * and one direction. Each such assessment has a slot. A window's first direction takes its first
 * slot, so most periods use half of the slots, and later seconds never change an earlier one's.
 * Immutable.
 */
public final class AssessmentPlan {
  static final int NO_SLOT = -1;

  private static final int SLOTS_PER_WINDOW = 2;
  private static final int GB_BALANCING_WINDOW_SECONDS = 60;

  private final int windowSeconds;
  private final int slotCount;
  private final List<RegionPlan> regions;
  private final EnergyLimits limits;

  /** A batch has few seconds and many regions, so it reads few cache lines in this order. */
  private final byte[][] slotsBySecondAndRegion;

  private final int[] batteryCountByRegion;
  private final int[] offlineCountByRegion;

  /** By battery, the first window in which it counts as offline. */
  private final byte[] firstOfflineWindows;

  /** By battery index, the journaled own use of each offline battery. */
  private final Int2IntMap ownUseWattsByBattery = new Int2IntOpenHashMap();

  private final boolean hasOwnUseRule;

  /** The seconds of one region that share a slot. */
  record Assessment(int direction, int secondCount, long baselineJoules) {}

  record RegionPlan(
      RegionBaseline baseline,
      Deviations deviations,
      byte[] slotBySecond,
      @Nullable Assessment[] assessmentBySlot) {}

  AssessmentPlan(
      PeriodInterval interval,
      Ruleset ruleset,
      List<RegionSchedule> schedules,
      MarketInputs market,
      PeriodFleet fleet,
      EnergyLimits limits,
      ParallelMapper mapper) {
    this.limits = limits;
    hasOwnUseRule = ruleset.hasOwnUseRule();
    windowSeconds =
        ruleset instanceof Ruleset.PayAsInstructed parameters
            ? parameters.assessmentWindowS()
            : GB_BALANCING_WINDOW_SECONDS;
    slotCount = SLOTS_PER_WINDOW * Math.ceilDiv(interval.seconds(), windowSeconds);
    regions =
        mapper.mapInParallel(
            IntStream.range(0, schedules.size()).boxed().toList(),
            region -> {
              RegionBaseline baseline = market.createBaseline(region);
              return planRegion(
                  baseline,
                  Deviations.compute(
                      ruleset, interval, baseline, schedules.get(region).acceptedSpans()));
            });
    slotsBySecondAndRegion = new byte[interval.seconds()][regions.size()];
    for (int region = 0; region < regions.size(); region++) {
      byte[] slotBySecond = regions.get(region).slotBySecond();
      for (int second = 0; second < slotBySecond.length; second++) {
        slotsBySecondAndRegion[second][region] = slotBySecond[second];
      }
    }
    batteryCountByRegion = new int[schedules.size()];
    for (int battery = 0; battery < fleet.getBatteryCount(); battery++) {
      if (limits.startSeconds()[battery] < interval.seconds()) {
        batteryCountByRegion[fleet.regionIndexes()[battery]]++;
      }
    }
    offlineCountByRegion = new int[schedules.size()];
    firstOfflineWindows = new byte[fleet.getBatteryCount()];
    Arrays.fill(firstOfflineWindows, Byte.MAX_VALUE);
    for (MarketInputs.OfflineList list : market.getOfflineLists()) {
      int window =
          hasOwnUseRule
              ? interval.floorToOffset(list.timeMillis()) / windowSeconds
              : Math.ceilDiv(interval.ceilToOffset(list.timeMillis()), windowSeconds);
      if (window * windowSeconds >= interval.seconds()
          || list.timeMillis() >= interval.toMillis(interval.seconds())) {
        continue;
      }
      int[] batteries = list.batteries().batteryIndexes();
      for (int i = 0; i < batteries.length; i++) {
        int battery = batteries[i];
        if (battery >= 0
            && battery < fleet.getBatteryCount()
            && limits.startSeconds()[battery] < interval.seconds()) {
          markOffline(
              battery, fleet.regionIndexes()[battery], window, list.batteries().getOwnUseWatts(i));
        }
      }
    }
  }

  /**
   * Returns whether each second before {@code endSecond} has the slot that {@code later} gives it.
   */
  public boolean agreesWith(AssessmentPlan later, int endSecond) {
    return IntStream.range(0, regions.size())
        .allMatch(
            region ->
                Arrays.equals(
                    getRegion(region).slotBySecond(),
                    0,
                    endSecond,
                    later.getRegion(region).slotBySecond(),
                    0,
                    endSecond));
  }

  public RegionBaseline getBaseline(int regionIndex) {
    return getRegion(regionIndex).baseline();
  }

  RegionPlan getRegion(int regionIndex) {
    return regions.get(regionIndex);
  }

  byte[][] getSlotsBySecondAndRegion() {
    return slotsBySecondAndRegion;
  }

  int getRegionCount() {
    return regions.size();
  }

  int getSlotCount() {
    return slotCount;
  }

  int getStartSecond(int slot) {
    return slot / SLOTS_PER_WINDOW * windowSeconds;
  }

  EnergyLimits getLimits() {
    return limits;
  }

  /** Returns the number of the region's batteries that can have an eligible reading. */
  int getBatteryCount(int regionIndex) {
    return batteryCountByRegion[regionIndex];
  }

  int getOfflineCount(int regionIndex) {
    return offlineCountByRegion[regionIndex];
  }

  boolean hasOwnUseRule() {
    return hasOwnUseRule;
  }

  /** Returns the own use that was journaled for an offline battery, and 0 for any other. */
  public int getOwnUseWatts(int battery) {
    return ownUseWattsByBattery.get(battery);
  }

  /** Returns the most energy that the battery can have in a second, in either direction. */
  public int getPeakJoules(int battery) {
    return Math.max(limits.maxExportJoules()[battery], limits.maxImportJoules()[battery]);
  }

  /** Returns the most energy that the battery can export in a second, without a meter's step. */
  public int getMaxExportJoules(int battery) {
    return limits.maxExportJoules()[battery];
  }

  public int getMaxImportJoules(int battery) {
    return limits.maxImportJoules()[battery];
  }

  public boolean isEverOffline(int battery) {
    return firstOfflineWindows[battery] != Byte.MAX_VALUE;
  }

  boolean isOffline(int battery, int slot) {
    return firstOfflineWindows[battery] <= slot / SLOTS_PER_WINDOW;
  }

  /** Counts the region's seconds with that slot from the offset {@code startSecond} on. */
  int countSecondsFrom(int regionIndex, int slot, int startSecond) {
    byte[] slotBySecond = getRegion(regionIndex).slotBySecond();
    int endSecond = Math.min(slotBySecond.length, getStartSecond(slot) + windowSeconds);
    int count = 0;
    for (int second = startSecond; second < endSecond; second++) {
      count += slotBySecond[second] == slot ? 1 : 0;
    }
    return count;
  }

  private void markOffline(int battery, int region, int window, int ownUseWatts) {
    if (firstOfflineWindows[battery] == Byte.MAX_VALUE
        && (hasOwnUseRule
            || offlineCountByRegion[region]
                < batteryCountByRegion[region] / OfflineBatteries.BATTERIES_PER_OFFLINE_BATTERY)) {
      firstOfflineWindows[battery] = (byte) window;
      ownUseWattsByBattery.put(battery, ownUseWatts);
      offlineCountByRegion[region]++;
    }
  }

  private RegionPlan planRegion(RegionBaseline baseline, Deviations deviations) {
    byte[] slotBySecond = new byte[deviations.joulesBySecond().length];
    int[] directions = new int[slotCount];
    int[] secondCounts = new int[slotCount];
    long[] baselineJoules = new long[slotCount];
    for (int second = 0; second < slotBySecond.length; second++) {
      int direction = Long.signum(deviations.joulesBySecond()[second]);
      int slot = NO_SLOT;
      if (direction != 0) {
        slot = second / windowSeconds * SLOTS_PER_WINDOW;
        slot += directions[slot] == -direction ? 1 : 0;
        directions[slot] = direction;
        secondCounts[slot]++;
        baselineJoules[slot] += baseline.getJoules(second);
      }
      slotBySecond[second] = (byte) slot;
    }
    @Nullable Assessment[] assessments = new Assessment[slotCount];
    for (int slot = 0; slot < slotCount; slot++) {
      if (directions[slot] != 0) {
        assessments[slot] =
            new Assessment(directions[slot], secondCounts[slot], baselineJoules[slot]);
      }
    }
    return new RegionPlan(baseline, deviations, slotBySecond, assessments);
  }
}
