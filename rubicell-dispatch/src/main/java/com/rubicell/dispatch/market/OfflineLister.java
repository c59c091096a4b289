package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Lists the batteries that are offline shortly before each period, so that their missing readings
 * are not settled as output against the instruction. It lists a region again when its enrolment
 * changes, and a new leader lists the present period.
 */
public final class OfflineLister {
  private static final long LEAD_MILLIS = 3000;

  /** No further region is started once an entry has taken this many batteries to read. */
  private static final int BATTERIES_PER_ENTRY = 20_000;

  private final Fleet fleet;
  private final MarketLedger ledger;
  private final NavigableMap<Long, PeriodList> listByPeriod = new TreeMap<>();

  /** What this leader has listed for one period. */
  private static final class PeriodList {
    final BitSet batteryIndexes = new BitSet();
    final Int2LongMap enrolmentVersionByRegion = new Int2LongOpenHashMap();
  }

  public OfflineLister(Fleet fleet, MarketLedger ledger) {
    this.fleet = fleet;
    this.ledger = ledger;
  }

  /** Returns the next entry that is due at {@code timeMillis}. The caller appends it. */
  public Optional<OfflineBatteries> takeNextEntry(long timeMillis) {
    long currentPeriod = ledger.getPeriod(timeMillis);
    listByPeriod.headMap(currentPeriod).clear();
    Optional<OfflineBatteries> entry =
        ledger.getPeriod(timeMillis + LEAD_MILLIS) > currentPeriod
            ? createEntry(currentPeriod + 1)
            : Optional.empty();
    return entry.or(() -> createEntry(currentPeriod));
  }

  private Optional<OfflineBatteries> createEntry(long period) {
    if (!ledger.hasBaselineRule(period)) {
      return Optional.empty();
    }
    PeriodList list = listByPeriod.computeIfAbsent(period, _ -> new PeriodList());
    var batteryIndexes = new IntArrayList();
    var ownUseWatts = new IntArrayList();
    int readCount = 0;
    for (int index = 0;
        index < fleet.getRegionCount() && readCount < BATTERIES_PER_ENTRY;
        index++) {
      long version = fleet.getRegion(index).getEnrolmentVersion();
      if (list.enrolmentVersionByRegion.put(index, version) != version) {
        readCount += addOfflineBatteries(index, period, list, batteryIndexes, ownUseWatts);
      }
    }
    return batteryIndexes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new OfflineBatteries(
                MarketLedger.LEADER_CALLER,
                period,
                batteryIndexes.toIntArray(),
                ownUseWatts.toIntArray()));
  }

  /** Adds no more than settlement could count, and returns the number of batteries that it read. */
  private int addOfflineBatteries(
      int regionIndex,
      long period,
      PeriodList list,
      IntArrayList batteryIndexes,
      IntArrayList ownUseWatts) {
    Region region = fleet.getRegion(regionIndex);
    var skippedOffsets = (BitSet) region.getReachableOffsets().clone();
    skippedOffsets.or(region.getVacatedOffsets());
    int batteryCount = region.getOffsetCount() - region.getVacatedOffsets().cardinality();
    int remainingCount =
        ledger.hasOwnUseRule(period)
            ? batteryCount
            : batteryCount / OfflineBatteries.BATTERIES_PER_OFFLINE_BATTERY;
    BitSet expiredOffsets = region.getExpiries().selectExpiredOffsets(period);
    long endSecond = ledger.getPeriodStart(period + 1).getEpochSecond();
    int readCount = 0;
    for (int offset = skippedOffsets.nextClearBit(0);
        offset < region.getOffsetCount() && remainingCount > 0;
        offset = skippedOffsets.nextClearBit(offset + 1)) {
      int batteryIndex = fleet.getBatteryIndex(regionIndex, offset);
      if (list.batteryIndexes.get(batteryIndex)) {
        remainingCount--;
      } else if (region.getStates()[offset] == RegionAvailability.OFFLINE) {
        readCount++;
        if (fleet.getBattery(batteryIndex).enrolledFromSecond() < endSecond) {
          list.batteryIndexes.set(batteryIndex);
          batteryIndexes.add(batteryIndex);
          ownUseWatts.add(expiredOffsets.get(offset) ? 0 : region.getOwnUse().getWatts(offset));
          remainingCount--;
        }
      }
    }
    return readCount;
  }
}
