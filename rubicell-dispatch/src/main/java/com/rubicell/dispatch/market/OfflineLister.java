package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Optional;

/**
 * Lists the batteries that are offline shortly before each period, so that their missing readings
 * are not settled as output against the instruction.
 */
public final class OfflineLister {
  private static final long LEAD_MILLIS = 3000;

  /** No further region is started once an entry has this many batteries. */
  private static final int BATTERIES_PER_ENTRY = 20_000;

  private final Fleet fleet;
  private final MarketLedger ledger;
  private long listedPeriod;
  private int nextRegionIndex;

  public OfflineLister(Fleet fleet, MarketLedger ledger) {
    this.fleet = fleet;
    this.ledger = ledger;
  }

  /** Returns the next entry that is due at {@code timeMillis}. The caller appends it. */
  public Optional<OfflineBatteries> takeNextEntry(long timeMillis) {
    long period = ledger.getPeriod(timeMillis) + 1;
    if (ledger.getPeriod(timeMillis + LEAD_MILLIS) < period || !ledger.hasBaselineRule(period)) {
      return Optional.empty();
    }
    if (period != listedPeriod) {
      listedPeriod = period;
      nextRegionIndex = 0;
    }
    var batteryIndexes = new IntArrayList();
    while (nextRegionIndex < fleet.getRegionCount()
        && batteryIndexes.size() < BATTERIES_PER_ENTRY) {
      addOfflineBatteries(nextRegionIndex++, batteryIndexes);
    }
    return batteryIndexes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new OfflineBatteries(
                MarketLedger.LEADER_CALLER, period, batteryIndexes.toIntArray(), new int[0]));
  }

  /** Adds no more than settlement would count. */
  private void addOfflineBatteries(int regionIndex, IntArrayList batteryIndexes) {
    Region region = fleet.getRegion(regionIndex);
    var skippedOffsets = (BitSet) region.getReachableOffsets().clone();
    skippedOffsets.or(region.getVacatedOffsets());
    int batteryCount = region.getOffsetCount() - region.getVacatedOffsets().cardinality();
    int maxSize =
        batteryIndexes.size() + batteryCount / OfflineBatteries.BATTERIES_PER_OFFLINE_BATTERY;
    for (int offset = skippedOffsets.nextClearBit(0);
        offset < region.getOffsetCount() && batteryIndexes.size() < maxSize;
        offset = skippedOffsets.nextClearBit(offset + 1)) {
      if (region.getStates()[offset] == RegionAvailability.OFFLINE) {
        batteryIndexes.add(fleet.getBatteryIndex(regionIndex, offset));
      }
    }
  }
}
