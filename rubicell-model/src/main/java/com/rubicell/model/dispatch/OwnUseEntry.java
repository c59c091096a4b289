package com.rubicell.model.dispatch;

import com.rubicell.model.column.IntColumn;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * Gives each listed battery its own use: the output that was last measured while it followed no
 * setpoint. It also says from which period that of an offline battery no longer counts.
 */
@Since(7)
public record OwnUseEntry(List<Region> regions, List<Expiry> expiries) implements DispatchEntry {

  /** The most batteries that a leader lists. It bounds an entry to about 40 KB. */
  public static final int MAX_BATTERY_COUNT = 5_000;

  public OwnUseEntry(List<Region> regions) {
    this(regions, List.of());
  }

  /** The own use at {@code offsets} counts as 0 W from {@code period} on, if they stay offline. */
  public record Expiry(int regionIndex, long period, int[] offsets) {}

  /** Two {@link IntColumn}s of equal length: ascending region offsets, and their own use. */
  public record Region(int regionIndex, byte[] offsets, byte[] watts) {

    public Region {
      Fields.requireEqual(
          "the value count of watts", IntColumn.countValues(watts), IntColumn.countValues(offsets));
    }

    /** Encodes the first {@code rowCount} rows. */
    public static Region encodeRows(int regionIndex, int[] offsets, int[] watts, int rowCount) {
      return new Region(
          regionIndex,
          IntColumn.encodeDeltas(offsets, rowCount),
          IntColumn.encode(watts, rowCount));
    }

    /** Returns the rows whose offsets are below {@code endOffset}. */
    public Region selectOffsetsBefore(int endOffset) {
      int[] decodedOffsets = IntColumn.decode(offsets);
      int rowCount = 0;
      while (rowCount < decodedOffsets.length && decodedOffsets[rowCount] < endOffset) {
        rowCount++;
      }
      return encodeRows(regionIndex, decodedOffsets, IntColumn.decode(watts), rowCount);
    }
  }
}
