package com.rubicell.dispatch.query;

import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What remains of the instructions of one {@link EventChunk}. An instruction takes no row until it
 * is first cut, and then one for each of its regions. The rows share one array, because a busy day
 * has tens of millions.
 */
public final class SpanTable {
  /**
   * A row has the span's start and end as two 32-bit offsets from the instruction's start, and then
   * the index of the last entry that cut it, negated for a cancellation.
   */
  private static final int ROW_LENGTH = 2;

  /** By event position, the index in {@code rows} after its last row, or 0 without rows. */
  private int[] endIndexes;

  private long[] rows;
  private int usedLength;

  /** Whether a snapshot shares the arrays. */
  private boolean isShared = true;

  public record Snapshot(int[] endIndexes, long[] rows) {
    public static final Snapshot EMPTY = new Snapshot(new int[0], new long[0]);
  }

  private record Row(long offsets, long signedCutIndex) {}

  public SpanTable(Snapshot snapshot) {
    endIndexes = snapshot.endIndexes();
    rows = snapshot.rows();
    usedLength = rows.length;
  }

  public Snapshot captureSnapshot() {
    if (usedLength < rows.length) {
      rows = Arrays.copyOf(rows, usedLength);
    }
    isShared = true;
    return new Snapshot(endIndexes, rows);
  }

  public void setSpan(int position, InstructionAccepted instruction, SpanInForce remainder) {
    if (isShared) {
      endIndexes = endIndexes.clone();
      rows = rows.clone();
      isShared = false;
    }
    int[] regionIndexes = instruction.getRegionIndexes();
    if (!hasRows(position)) {
      addRows(position, instruction, regionIndexes.length);
    }
    for (int regionIndex : remainder.regionIndexes()) {
      int index =
          endIndexes[position]
              - ROW_LENGTH
                  * (regionIndexes.length - Arrays.binarySearch(regionIndexes, regionIndex));
      rows[index] = packOffsets(instruction, remainder.span());
      rows[index + 1] = remainder.isCancelled() ? -remainder.cutIndex() : remainder.cutIndex();
    }
  }

  /** Returns the instruction's spans, with the regions that have equal rows together. */
  public List<SpanInForce> listSpans(int position, InstructionAccepted instruction) {
    int[] regionIndexes = instruction.getRegionIndexes();
    if (!hasRows(position)) {
      return List.of(new SpanInForce(instruction.getSpan(), 0, false, regionIndexes));
    }
    Map<Row, IntArrayList> regionsByRow = new LinkedHashMap<>();
    int index = endIndexes[position] - ROW_LENGTH * regionIndexes.length;
    for (int regionIndex : regionIndexes) {
      regionsByRow
          .computeIfAbsent(new Row(rows[index], rows[index + 1]), _ -> new IntArrayList())
          .add(regionIndex);
      index += ROW_LENGTH;
    }
    List<SpanInForce> spans = new ArrayList<>();
    regionsByRow.forEach(
        (row, regions) ->
            spans.add(
                new SpanInForce(
                    new Span(
                        instruction.startMillis() + (row.offsets() >> Integer.SIZE),
                        instruction.startMillis() + (int) row.offsets()),
                    Math.abs(row.signedCutIndex()),
                    row.signedCutIndex() < 0,
                    regions.toIntArray())));
    return spans;
  }

  public int getSnapshotBytes() {
    return endIndexes.length * Integer.BYTES + usedLength * Long.BYTES;
  }

  private boolean hasRows(int position) {
    return position < endIndexes.length && endIndexes[position] > 0;
  }

  private void addRows(int position, InstructionAccepted instruction, int rowCount) {
    if (position >= endIndexes.length) {
      endIndexes =
          Arrays.copyOf(endIndexes, Math.min(EventChunk.MAX_EVENT_COUNT, 2 * position + 1));
    }
    rows = LongArrays.grow(rows, usedLength + ROW_LENGTH * rowCount);
    for (int i = 0; i < rowCount; i++, usedLength += ROW_LENGTH) {
      rows[usedLength] = packOffsets(instruction, instruction.getSpan());
    }
    endIndexes[position] = usedLength;
  }

  private static long packOffsets(InstructionAccepted instruction, Span span) {
    return ((span.startMillis() - instruction.startMillis()) << Integer.SIZE)
        | (span.endMillis() - instruction.startMillis());
  }
}
