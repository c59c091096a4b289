package com.rubicell.metering;

import com.rubicell.model.reading.ReadingBatchBuilder;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The readings that a shard's leader has yet to append, in one batch for each period and rank. */
final class OpenBatches {
  /** 8 MB, and the builders of a few full batches. */
  private static final int MAX_SPARE_CAPACITY = 1 << 19;

  private static final int MAX_SPARE_COUNT = 64;

  private final int periodSeconds;
  private final Long2ObjectMap<ReadingBatchBuilder> builderByPeriod =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<ReadingBatchBuilder> earlyBuilderByPeriod =
      new Long2ObjectLinkedOpenHashMap<>();
  private int readingCount;

  /** Emptied builders, whose arrays the next batches reuse. */
  private final Deque<ReadingBatchBuilder> spareBuilders = new ArrayDeque<>();

  /** The builder of the last reading that was not early, which nearly every reading shares. */
  private @Nullable ReadingBatchBuilder lastBuilder;

  private long lastStartSecond;

  OpenBatches(int periodSeconds) {
    this.periodSeconds = periodSeconds;
  }

  int getReadingCount() {
    return readingCount;
  }

  void addReading(ReadingUpload upload, int row) {
    long second = upload.seconds()[row];
    ReadingBatchBuilder builder = lastBuilder;
    if (builder == null
        || second < lastStartSecond
        || second >= lastStartSecond + periodSeconds
        || upload.isEarly(row)) {
      long period = second / periodSeconds;
      builder =
          upload.isEarly(row)
              ? earlyBuilderByPeriod.computeIfAbsent(period, (long _) -> new ReadingBatchBuilder())
              : builderByPeriod.computeIfAbsent(period, (long _) -> takeSpareBuilder());
      lastBuilder = upload.isEarly(row) ? null : builder;
      lastStartSecond = period * periodSeconds;
    }
    builder.addReading(
        upload.batteryIndexes()[row],
        (int) (second - lastStartSecond),
        upload.energyJoules()[row],
        upload.instructionIndexes()[row]);
    readingCount++;
  }

  private ReadingBatchBuilder takeSpareBuilder() {
    ReadingBatchBuilder builder = spareBuilders.pollLast();
    return builder == null ? new ReadingBatchBuilder() : builder;
  }

  /**
   * Removes each batch, and passes its payload and period to {@code consumer}. Early batches come
   * first, because an early reading is accepted only before any other value of its second.
   */
  void drainBatches(ObjLongConsumer<byte[]> consumer) {
    earlyBuilderByPeriod.forEach(
        (period, builder) -> consumer.accept(builder.encodeEarly(), period));
    builderByPeriod.forEach((period, builder) -> consumer.accept(builder.encode(), period));
    int spareCapacity = spareBuilders.stream().mapToInt(ReadingBatchBuilder::getCapacity).sum();
    for (ReadingBatchBuilder builder : builderByPeriod.values()) {
      spareCapacity += builder.getCapacity();
      if (spareCapacity <= MAX_SPARE_CAPACITY && spareBuilders.size() < MAX_SPARE_COUNT) {
        builder.clear();
        spareBuilders.add(builder);
      }
    }
    lastBuilder = null;
    builderByPeriod.clear();
    earlyBuilderByPeriod.clear();
    readingCount = 0;
  }
}
