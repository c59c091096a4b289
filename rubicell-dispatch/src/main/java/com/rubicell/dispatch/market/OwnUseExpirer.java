package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Journals the period from which an offline battery is taken to be switched off: the next one if it
 * is excluded, and otherwise a much later one. The baseline and {@link OfflineLister} both drop its
 * own use from that period on. Once it has begun, this class makes the value unknown. See
 * journal/own-use.md.
 */
public final class OwnUseExpirer {

  /** A battery that has only lost its link must stay in the baseline until its readings arrive. */
  static final long MAX_OFFLINE_MILLIS = 12 * 3_600_000L;

  /** The fleet is read this long before each period, and at its start. */
  private static final long LEAD_MILLIS = 8_000;

  /** An expiry must be applied before {@link OfflineLister} lists its period. */
  private static final long MIN_NOTICE_MILLIS = 5_000;

  private final Fleet fleet;
  private final MarketLedger ledger;
  private long passPeriod = -1;
  private long passLeadPeriod;
  private int regionIndex = Integer.MAX_VALUE;
  private int nextOffset;
  private int remainingCount;

  public OwnUseExpirer(Fleet fleet, MarketLedger ledger) {
    this.fleet = fleet;
    this.ledger = ledger;
  }

  /** Returns the next entry that is due at {@code timeMillis}. The caller appends it. */
  public Optional<OwnUseEntry> takeNextEntry(long timeMillis) {
    long period = ledger.getPeriod(timeMillis);
    long leadPeriod = ledger.getPeriod(timeMillis + LEAD_MILLIS);
    if (regionIndex >= fleet.getRegionCount()
        && (period != passPeriod || leadPeriod != passLeadPeriod)) {
      passPeriod = period;
      passLeadPeriod = leadPeriod;
      regionIndex = 0;
    }
    remainingCount = OwnUseEntry.MAX_BATTERY_COUNT;
    while (regionIndex < fleet.getRegionCount() && remainingCount > 0) {
      OwnUseEntry entry = readNextOffsets(timeMillis);
      if (!entry.regions().isEmpty() || !entry.expiries().isEmpty()) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  /** Reads the offline batteries of one region, or the next {@link #remainingCount} of them. */
  private OwnUseEntry readNextOffsets(long timeMillis) {
    Region region = fleet.getRegion(regionIndex);
    long firstPeriod = ledger.getPeriod(timeMillis + MIN_NOTICE_MILLIS) + 1;
    BitSet expiredOffsets = region.getExpiries().selectExpiredOffsets(ledger.getPeriod(timeMillis));
    BitSet expiringOffsets = region.getExpiries().selectExpiredOffsets(firstPeriod);
    var offsetsInService = new BitSet();
    offsetsInService.set(0, region.getOffsetCount());
    region.removeOffsetsOutOfService(offsetsInService);
    var removals = new IntArrayList();
    var exclusions = new IntArrayList();
    var outages = new IntArrayList();
    BitSet reachableOffsets = region.getReachableOffsets();
    int offset = reachableOffsets.nextClearBit(nextOffset);
    for (;
        offset < region.getOffsetCount() && remainingCount > 0;
        offset = reachableOffsets.nextClearBit(offset + 1), remainingCount--) {
      if (region.getStates()[offset] != RegionAvailability.OFFLINE
          || !region.getOwnUse().isKnown(offset)) {
        continue;
      }
      if (expiredOffsets.get(offset)) {
        removals.add(offset);
      } else if (!offsetsInService.get(offset) && !expiringOffsets.get(offset)) {
        exclusions.add(offset);
      } else if (!region.getExpiries().hasExpiry(offset)) {
        outages.add(offset);
      }
    }
    long outagePeriod = ledger.getPeriod(timeMillis + MAX_OFFLINE_MILLIS) + 1;
    var entry =
        new OwnUseEntry(
            createRemovals(removals.toIntArray()),
            Stream.of(
                    new OwnUseEntry.Expiry(regionIndex, firstPeriod, exclusions.toIntArray()),
                    new OwnUseEntry.Expiry(regionIndex, outagePeriod, outages.toIntArray()))
                .filter(expiry -> expiry.offsets().length > 0)
                .toList());
    nextOffset = offset < region.getOffsetCount() ? offset : 0;
    regionIndex += offset < region.getOffsetCount() ? 0 : 1;
    return entry;
  }

  private List<OwnUseEntry.Region> createRemovals(int[] offsets) {
    int[] values = new int[offsets.length];
    Arrays.fill(values, OwnUseTable.UNKNOWN);
    return offsets.length == 0
        ? List.of()
        : List.of(OwnUseEntry.Region.encodeRows(regionIndex, offsets, values, offsets.length));
  }
}
