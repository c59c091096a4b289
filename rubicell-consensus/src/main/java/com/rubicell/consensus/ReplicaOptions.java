package com.rubicell.consensus;

import com.rubicell.consensus.storage.StorageOptions;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;

/**
 * Timeouts and limits of one replica.
 *
 * @param electionTimeoutNanos the timeout of the lowest rank; every other interval derives from it
 * @param batchBytes the size at which a message of entries or snapshot bytes is full
 * @param maxPendingBytes the limit on entries that are not yet durable and applied
 * @param snapshotIntervalBytes the least size of the entries between two snapshots
 */
public record ReplicaOptions(
    int journalId,
    long electionTimeoutNanos,
    int batchBytes,
    int maxPendingBytes,
    int snapshotIntervalBytes,
    StorageOptions storage) {
  /** Readings tolerate a slower failover than dispatch, and their batches take longer to apply. */
  private static final int METERING_TIMEOUT_FACTOR = 8;

  /** Returns the production values. */
  public static ReplicaOptions createDefault(ClusterSettings settings, int journalId) {
    boolean dispatch = journalId == JournalIds.DISPATCH;
    return new ReplicaOptions(
        journalId,
        computeElectionTimeoutNanos(settings, journalId),
        512 << 10,
        32 << 20,
        32 << 20,
        new StorageOptions(dispatch ? 8 << 20 : 32 << 20, dispatch, 16 << 20, 512L << 20));
  }

  /**
   * Returns small sizes, so that a short simulation has many segments, disk reads and snapshots.
   */
  public static ReplicaOptions createSmall(ClusterSettings settings, int journalId) {
    return new ReplicaOptions(
        journalId,
        computeElectionTimeoutNanos(settings, journalId),
        4 << 10,
        1 << 20,
        16 << 10,
        new StorageOptions(4 << 10, journalId == JournalIds.DISPATCH, 2 << 10, 1L << 20));
  }

  /** Returns a copy that starts a segment, and takes a snapshot, after {@code segmentBytes}. */
  public ReplicaOptions withSegmentBytes(int segmentBytes) {
    return new ReplicaOptions(
        journalId,
        electionTimeoutNanos,
        batchBytes,
        maxPendingBytes,
        segmentBytes,
        new StorageOptions(
            segmentBytes,
            storage.prewriteSegments(),
            storage.cacheBytes(),
            storage.reserveBytes()));
  }

  private static long computeElectionTimeoutNanos(ClusterSettings settings, int journalId) {
    return settings.electionTimeoutMillis()
        * 1_000_000L
        * (journalId == JournalIds.DISPATCH ? 1 : METERING_TIMEOUT_FACTOR);
  }

  /**
   * Returns the round trip above which a host is slow: 25 ms with the default election timeout, in
   * every journal. A grant that takes longer is too old for the longest battery links.
   */
  int getSlowRoundTripMillis() {
    long dispatchTimeoutNanos =
        electionTimeoutNanos / (journalId == JournalIds.DISPATCH ? 1 : METERING_TIMEOUT_FACTOR);
    return (int) (dispatchTimeoutNanos * 5 / 12 / 1_000_000);
  }

  long getHeartbeatIntervalNanos() {
    return electionTimeoutNanos / 6;
  }

  /** Returns the time after which a request for entries or snapshot bytes is overdue. */
  long getRequestTimeoutNanos() {
    return electionTimeoutNanos * 2;
  }
}
