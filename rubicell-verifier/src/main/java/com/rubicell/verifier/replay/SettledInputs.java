package com.rubicell.verifier.replay;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.period.BatteryTotals;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.verifier.bundle.PayloadChunk;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The inputs of a revision, and the {@code ranges} that hold its readings.
 *
 * @param totalsSupplier is called at most once
 */
record SettledInputs(
    JournalSource source,
    PeriodInputs inputs,
    List<JournalRange> ranges,
    Supplier<BatteryTotals> totalsSupplier) {
  /**
   * Passes the batches that are not early and were journaled from {@code startMillis} on, in the
   * order in which their readings count.
   */
  void readBatches(long startMillis, BiConsumer<EntryHeader, ReadingBatch> consumer) {
    List<PayloadChunk> chunks = source.splitReadingPayloads(ranges, inputs.interval().period());
    var batch = new ReadingBatch();
    for (PayloadChunk chunk :
        inputs.ranksReadingsByTime() ? PayloadChunk.sortByTime(chunks) : chunks) {
      if (chunk.headers().getLast().timeMillis() >= startMillis) {
        source
            .getReader()
            .readPayloads(
                chunk,
                (header, buffer) -> {
                  batch.decode(buffer, 0, header.payloadLength(), inputs.interval().seconds());
                  if (!batch.isEarly()) {
                    consumer.accept(header, batch);
                  }
                });
      }
    }
  }
}
