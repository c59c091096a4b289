package com.rubicell.gateway;

import com.rubicell.metering.ReadingColumns;
import org.jspecify.annotations.Nullable;

/** A message of which some readings could not be submitted when it arrived. */
final class HeldMessage {
  /** A message occupies about as much memory as this many readings. */
  private static final int OVERHEAD_READING_COUNT = 32;

  final DeviceConnection connection;
  final int packetId;
  final boolean isBacklog;
  final long arrivalMillis;

  /** The readings that still wait, each with its battery number in place of its battery index. */
  ReadingColumns readings = new ReadingColumns();

  /** Whether the message has timed out, and stays held because its client cannot be told. */
  boolean isOverdue;

  /** Why a waiting reading cannot be taken until the fleet changes, if there is such a one. */
  @Nullable Rejection enrolmentRejection;

  /** Set once a reading has been dropped. */
  @Nullable Rejection rejection;

  /** The submissions of this message's readings that are not yet committed. */
  int pendingSubmissionCount = 1;

  HeldMessage(DeviceConnection connection, int packetId, boolean isBacklog, long nowMillis) {
    this.connection = connection;
    this.packetId = packetId;
    this.isBacklog = isBacklog;
    this.arrivalMillis = nowMillis;
  }

  /** Returns the memory that the message occupies, in readings. */
  int computeSize() {
    return readings.getReadingCount() + OVERHEAD_READING_COUNT;
  }

  boolean isFinished() {
    return pendingSubmissionCount == 0 && readings.getReadingCount() == 0;
  }
}
