package com.rubicell.metering;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A gateway's uncommitted readings of one shard and one kind, live or backlog, oldest first. */
final class UploadQueue {
  /** Only the oldest readings are sent, so that the end of an outage does not overflow the link. */
  private static final int SEND_WINDOW_READINGS = 1 << 17;

  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);
  private static final long REJECTION_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A leader must decode an upload to reject it. */
  private static final int MAX_BACKOFF_DOUBLING_COUNT = 4;

  /** The slot of a row that its submission no longer waits for. */
  static final int NO_SLOT = -1;

  /** An upload, and for each of its rows the slot in {@link PendingSubmissions}. */
  static final class PendingUpload {
    final ReadingUpload message;
    final int[] slotByRow;
    int sendCount;
    private long nextSendNanos;

    /** Orders the last sends, and is 0 unless the present leader may hold the upload. */
    private long sendSequence;

    private int rejectionCount;
    private boolean isReleased;

    private PendingUpload(ReadingUpload message, int[] slotByRow, long nextSendNanos) {
      this.message = message;
      this.slotByRow = slotByRow;
      this.nextSendNanos = nextSendNanos;
    }
  }

  private final Environment environment;
  private final boolean backlog;
  private final ReadingColumns openReadings = new ReadingColumns();
  private final IntArrayList openSlots = new IntArrayList();
  private final BitSet openEarlyRows = new BitSet();
  private final Map<Long, PendingUpload> uploadById = new LinkedHashMap<>();
  private long nextUploadId;
  private long lastSendSequence;
  private int readingCount;
  private int silentTickCount;

  UploadQueue(Environment environment, boolean backlog) {
    this.environment = environment;
    this.backlog = backlog;
    this.nextUploadId = environment.getRandom().nextLong();
  }

  int getReadingCount() {
    return readingCount;
  }

  /** Returns the ticks for which readings have waited without any being committed. */
  int getSilentTickCount() {
    return silentTickCount;
  }

  void handleTick() {
    silentTickCount = readingCount == 0 ? 0 : silentTickCount + 1;
  }

  void addReading(
      int batteryIndex,
      long second,
      int energyJoules,
      long instructionIndex,
      int slot,
      boolean isEarly) {
    if (isEarly) {
      openEarlyRows.set(openSlots.size());
    }
    openReadings.addReading(batteryIndex, second, energyJoules, instructionIndex);
    openSlots.add(slot);
    readingCount++;
    if (openSlots.size() == ReadingUpload.MAX_READING_COUNT) {
      closeUpload();
    }
  }

  /** Lets {@link #sendDueUploads} send every reading that has been added. */
  void releaseReadings() {
    if (!openSlots.isEmpty()) {
      closeUpload();
    }
    uploadById.values().forEach(upload -> upload.isReleased = true);
  }

  /** Sends the released and the timed-out uploads that are inside the send window. */
  void sendDueUploads(NodeId leader) {
    long nowNanos = environment.getMonotonicNanos();
    int windowReadingCount = 0;
    for (PendingUpload upload : uploadById.values()) {
      if (upload.isReleased && nowNanos - upload.nextSendNanos >= 0) {
        upload.nextSendNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
        upload.sendCount++;
        upload.sendSequence = ++lastSendSequence;
        environment.send(leader, upload.message);
      }
      windowReadingCount += upload.slotByRow.length;
      if (windowReadingCount >= SEND_WINDOW_READINGS) {
        return;
      }
    }
  }

  /** Replaces the slot of each row that has one. */
  void replaceSlots(IntUnaryOperator operator) {
    if (!openSlots.isEmpty()) {
      closeUpload();
    }
    for (PendingUpload upload : uploadById.values()) {
      int[] slots = upload.slotByRow;
      Arrays.setAll(
          slots, row -> slots[row] == NO_SLOT ? NO_SLOT : operator.applyAsInt(slots[row]));
    }
  }

  void markAllUploadsDue() {
    releaseReadings();
    long nowNanos = environment.getMonotonicNanos();
    for (PendingUpload upload : uploadById.values()) {
      upload.nextSendNanos = nowNanos;
      upload.sendSequence = 0;
      upload.rejectionCount = 0;
    }
  }

  void scheduleRetry(long uploadId) {
    PendingUpload upload = uploadById.get(uploadId);
    if (upload != null) {
      upload.nextSendNanos =
          environment.getMonotonicNanos()
              + (REJECTION_BACKOFF_NANOS
                  << Math.min(upload.rejectionCount++, MAX_BACKOFF_DOUBLING_COUNT));
      upload.sendSequence = 0;
    }
  }

  /** Removes and returns an upload, or returns null if this queue does not hold it. */
  @Nullable PendingUpload removeUpload(long uploadId) {
    PendingUpload upload = uploadById.remove(uploadId);
    if (upload != null) {
      readingCount -= upload.slotByRow.length;
      postponeResends(upload);
      silentTickCount = 0;
    }
    return upload;
  }

  /** A leader answers in order, so the uploads that followed {@code answered} wait there. */
  private void postponeResends(PendingUpload answered) {
    long timeoutNanos = environment.getMonotonicNanos() + RESPONSE_TIMEOUT_NANOS;
    for (PendingUpload upload : uploadById.values()) {
      if (upload.sendSequence > answered.sendSequence) {
        upload.nextSendNanos = timeoutNanos;
      }
    }
  }

  private void closeUpload() {
    ReadingUpload message =
        openReadings.createUpload(nextUploadId++, backlog, openEarlyRows.toLongArray());
    uploadById.put(
        message.uploadId(),
        new PendingUpload(message, openSlots.toIntArray(), environment.getMonotonicNanos()));
    openReadings.clear();
    openSlots.clear();
    openEarlyRows.clear();
  }
}
