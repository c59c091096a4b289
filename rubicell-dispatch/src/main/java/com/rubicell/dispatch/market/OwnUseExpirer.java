package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Makes the own use of an offline battery unknown once that battery is taken to be switched off: if
 * it is excluded, or has been offline for long. It does so shortly before {@link OfflineLister}
 * lists a period, so that the baseline and that list change together. See journal/own-use.md.
 */
public final class OwnUseExpirer {

  /** A battery that has only lost its link must stay in the baseline until its readings arrive. */
  static final long MAX_OFFLINE_MILLIS = 12 * 3_600_000L;

  private static final long LEAD_MILLIS = 8_000;

  /** No further region is started once one call has read this many offline batteries. */
  private static final int BATTERIES_PER_CALL = 5_000;

  private final Fleet fleet;
  private final MarketLedger ledger;

  /** By region index and offset, when this leader first found a battery offline. */
  private final List<Int2LongMap> offlineMillisByRegion = new ArrayList<>();

  private long period;
  private int nextRegionIndex;

  public OwnUseExpirer(Fleet fleet, MarketLedger ledger) {
    this.fleet = fleet;
    this.ledger = ledger;
  }

  /** Returns the next entry that is due at {@code timeMillis}. The caller appends it. */
  public Optional<OwnUseEntry> takeNextEntry(long timeMillis) {
    long nextPeriod = ledger.getPeriod(timeMillis + LEAD_MILLIS);
    if (nextPeriod == ledger.getPeriod(timeMillis)) {
      return Optional.empty();
    }
    if (nextPeriod != period) {
      period = nextPeriod;
      nextRegionIndex = 0;
    }
    for (int readCount = 0;
        nextRegionIndex < fleet.getRegionCount() && readCount < BATTERIES_PER_CALL; ) {
      int regionIndex = nextRegionIndex++;
      int[] offsets = listExpiredOffsets(regionIndex, timeMillis);
      if (offsets.length > 0) {
        int[] values = new int[offsets.length];
        Arrays.fill(values, OwnUseTable.UNKNOWN);
        return Optional.of(
            new OwnUseEntry(
                List.of(
                    OwnUseEntry.Region.encodeRows(regionIndex, offsets, values, offsets.length))));
      }
      readCount += offlineMillisByRegion.get(regionIndex).size();
    }
    return Optional.empty();
  }

  /** Those beyond one entry's limit wait for the next period. */
  private int[] listExpiredOffsets(int regionIndex, long timeMillis) {
    while (offlineMillisByRegion.size() <= regionIndex) {
      offlineMillisByRegion.add(new Int2LongOpenHashMap());
    }
    Region region = fleet.getRegion(regionIndex);
    Int2LongMap earlierMillis = offlineMillisByRegion.set(regionIndex, new Int2LongOpenHashMap());
    var expiredOffsets = new IntArrayList();
    var offsets = new BitSet();
    offsets.set(0, region.getOffsetCount());
    offsets.andNot(region.getReachableOffsets());
    var offsetsInService = (BitSet) offsets.clone();
    region.removeOffsetsOutOfService(offsetsInService);
    for (int offset = offsets.nextSetBit(0); offset >= 0; offset = offsets.nextSetBit(offset + 1)) {
      if (region.getStates()[offset] == RegionAvailability.OFFLINE
          && region.getOwnUse().isKnown(offset)) {
        long offlineMillis = earlierMillis.getOrDefault(offset, timeMillis);
        offlineMillisByRegion.get(regionIndex).put(offset, offlineMillis);
        if ((!offsetsInService.get(offset) || timeMillis - offlineMillis >= MAX_OFFLINE_MILLIS)
            && expiredOffsets.size() < OwnUseEntry.MAX_BATTERY_COUNT) {
          expiredOffsets.add(offset);
        }
      }
    }
    return expiredOffsets.toIntArray();
  }
}
