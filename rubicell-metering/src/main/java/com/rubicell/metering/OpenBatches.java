package com.rubicell.metering;

import com.rubicell.model.reading.ReadingBatchBuilder;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.ObjLongConsumer;

/** The readings that a shard's leader has yet to append, in one batch for each period and rank. */
final class OpenBatches {
  private final int periodSeconds;
  private final Long2ObjectMap<ReadingBatchBuilder> builderByPeriod =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<ReadingBatchBuilder> earlyBuilderByPeriod =
      new Long2ObjectLinkedOpenHashMap<>();
  private int readingCount;

  OpenBatches(int periodSeconds) {
    this.periodSeconds = periodSeconds;
  }

  int getReadingCount() {
    return readingCount;
  }

  void addReading(ReadingUpload upload, int row) {
    long second = upload.seconds()[row];
    long period = second / periodSeconds;
    (upload.isEarly(row) ? earlyBuilderByPeriod : builderByPeriod)
        .computeIfAbsent(period, (long _) -> new ReadingBatchBuilder())
        .addReading(
            upload.batteryIndexes()[row],
            (int) (second - period * periodSeconds),
            upload.energyJoules()[row],
            upload.instructionIndexes()[row]);
    readingCount++;
  }

  /**
   * Removes each batch, and passes its payload and period to {@code consumer}. Early batches come
   * first, because an early reading is accepted only before any other value of its second.
   */
  void drainBatches(ObjLongConsumer<byte[]> consumer) {
    earlyBuilderByPeriod.forEach(
        (period, builder) -> consumer.accept(builder.encodeEarly(), period));
    builderByPeriod.forEach((period, builder) -> consumer.accept(builder.encode(), period));
    builderByPeriod.clear();
    earlyBuilderByPeriod.clear();
    readingCount = 0;
  }
}
