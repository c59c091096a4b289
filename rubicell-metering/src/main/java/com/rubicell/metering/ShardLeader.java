package com.rubicell.metering;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates and appends readings during one term of a shard's leader.
 *
 * <p>{@code acceptedReadings} holds exactly the readings that are committed, appended in this term
 * or in the open batch. It is discarded with the term, because a later leader may discard this
 * term's tail. An upload is answered only when everything accepted up to and including it is
 * committed, so a duplicate is never acknowledged before its original.
 */
final class ShardLeader {
  /** A longer delay gives denser battery indexes, and so fewer bytes for each reading. */
  private static final long LIVE_BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Backlog is sent under credit, so its throughput depends on a short delay. */
  private static final long BACKLOG_BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /**
   * For this long after an election, live readings also get the short delay. They include those
   * that gateways resend, which have waited for the previous leader and for the election.
   */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Bounds the time for which encoding or applying one batch occupies the node thread. */
  private static final int MAX_BATCH_READINGS = 1 << 17;

  /** Backlog is rejected beyond this many uncommitted readings, which bounds a live one's wait. */
  static final int MAX_UNCOMMITTED_FOR_BACKLOG = 1 << 20;

  private record Response(NodeId gateway, UploadCommitted message) {}

  private record AppendedBatch(long lastIndex, int readingCount, List<Response> responses) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final int periodSeconds;
  private final long startNanos;
  private final ReadingSet acceptedReadings;
  private final Long2ObjectMap<ReadingBatchBuilder> builderByPeriod =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Response> openResponses = new ArrayList<>();
  private final Queue<AppendedBatch> appendedBatches = new ArrayDeque<>();
  private int openReadingCount;
  private long uncommittedReadingCount;
  private long appliedIndex;
  private @Nullable Cancellable appendTimer;
  private long appendDueNanos;

  ShardLeader(
      Environment environment,
      ReplicatedJournal journal,
      int periodSeconds,
      ReadingSet acceptedReadings,
      long appliedIndex) {
    this.environment = environment;
    this.journal = journal;
    this.periodSeconds = periodSeconds;
    this.startNanos = environment.getMonotonicNanos();
    this.acceptedReadings = acceptedReadings;
    this.appliedIndex = appliedIndex;
  }

  void handleUpload(NodeId gateway, ReadingUpload upload) {
    Admission admission =
        upload.backlog() && uncommittedReadingCount >= MAX_UNCOMMITTED_FOR_BACKLOG
            ? Admission.OVERLOADED
            : journal.getAdmission();
    if (admission != Admission.OPEN) {
      environment.send(gateway, new UploadRejected(upload.uploadId(), admission));
      return;
    }
    var duplicateRows = new BitSet();
    var refusedRows = new BitSet();
    for (int row : upload.listRowsInProcessingOrder()) {
      switch (acceptedReadings.addReading(upload.batteryIndexes()[row], upload.seconds()[row])) {
        case ADDED -> addToBatch(upload, row);
        case DUPLICATE -> duplicateRows.set(row);
        case UNTRACKED -> refusedRows.set(row);
      }
    }
    var response =
        new UploadCommitted(
            upload.uploadId(), duplicateRows.toLongArray(), refusedRows.toLongArray());
    openResponses.add(new Response(gateway, response));
    if (openReadingCount >= MAX_BATCH_READINGS) {
      appendBatch();
    } else {
      boolean isCatchingUp = environment.getMonotonicNanos() - startNanos < CATCH_UP_NANOS;
      scheduleAppend(
          upload.backlog() || isCatchingUp ? BACKLOG_BATCH_DELAY_NANOS : LIVE_BATCH_DELAY_NANOS);
    }
  }

  void handleEntryApplied(long index) {
    appliedIndex = index;
    sendCommittedResponses();
  }

  void cancelAppendTimer() {
    if (appendTimer != null) {
      appendTimer.cancel();
      appendTimer = null;
    }
  }

  private void addToBatch(ReadingUpload upload, int row) {
    long second = upload.seconds()[row];
    long period = second / periodSeconds;
    builderByPeriod
        .computeIfAbsent(period, (long _) -> new ReadingBatchBuilder())
        .addReading(
            upload.batteryIndexes()[row],
            (int) (second - period * periodSeconds),
            upload.energyJoules()[row],
            upload.instructionIndexes()[row]);
    openReadingCount++;
    uncommittedReadingCount++;
  }

  private void scheduleAppend(long delayNanos) {
    long dueNanos = environment.getMonotonicNanos() + delayNanos;
    if (appendTimer == null || dueNanos - appendDueNanos < 0) {
      cancelAppendTimer();
      appendDueNanos = dueNanos;
      appendTimer = environment.schedule(delayNanos, this::appendBatch);
    }
  }

  private void appendBatch() {
    cancelAppendTimer();
    for (Long2ObjectMap.Entry<ReadingBatchBuilder> entry : builderByPeriod.long2ObjectEntrySet()) {
      journal.append(ReadingBatch.ENTRY_TYPE, entry.getLongKey(), entry.getValue().encode());
    }
    appendedBatches.add(
        new AppendedBatch(
            journal.getNextIndex() - 1, openReadingCount, List.copyOf(openResponses)));
    builderByPeriod.clear();
    openResponses.clear();
    openReadingCount = 0;
    sendCommittedResponses();
  }

  private void sendCommittedResponses() {
    while (!appendedBatches.isEmpty() && appendedBatches.element().lastIndex() <= appliedIndex) {
      AppendedBatch batch = appendedBatches.remove();
      uncommittedReadingCount -= batch.readingCount();
      batch
          .responses()
          .forEach(response -> environment.send(response.gateway(), response.message()));
    }
  }
}
