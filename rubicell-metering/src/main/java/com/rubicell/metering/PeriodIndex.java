package com.rubicell.metering;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.RecordCodec;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;

/** The last entry of each period in one journal, from which a seal's list of periods is derived. */
public final class PeriodIndex {
  /** Parallel arrays in ascending order of {@code lastIndexes}. */
  public record Snapshot(long[] periods, long[] lastIndexes) {}

  /** Iterates in ascending order of entry index. */
  private final Long2LongLinkedOpenHashMap lastIndexByPeriod = new Long2LongLinkedOpenHashMap();

  /** Records the journal's next committed entry. */
  public void addHeader(EntryHeader header) {
    if (header.period() != EntryHeader.NO_PERIOD) {
      lastIndexByPeriod.putAndMoveToLast(header.period(), header.index());
    }
  }

  /** Returns, in ascending order, the periods that have an entry above {@code index}. */
  public long[] listPeriodsAfter(long index) {
    var periods = new LongArrayList();
    if (!lastIndexByPeriod.isEmpty()) {
      LongBidirectionalIterator iterator =
          lastIndexByPeriod.keySet().iterator(lastIndexByPeriod.lastLongKey());
      while (iterator.hasPrevious()) {
        long period = iterator.previousLong();
        if (lastIndexByPeriod.get(period) <= index) {
          break;
        }
        periods.add(period);
      }
    }
    return periods.longStream().sorted().toArray();
  }

  public byte[] encode() {
    return RecordCodec.of(Snapshot.class)
        .encode(
            new Snapshot(
                lastIndexByPeriod.keySet().toLongArray(),
                lastIndexByPeriod.values().toLongArray()));
  }

  public static PeriodIndex decode(byte[] bytes) {
    Snapshot snapshot = RecordCodec.of(Snapshot.class).decode(bytes);
    var index = new PeriodIndex();
    for (int i = 0; i < snapshot.periods().length; i++) {
      index.lastIndexByPeriod.put(snapshot.periods()[i], snapshot.lastIndexes()[i]);
    }
    return index;
  }
}
