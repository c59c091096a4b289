package com.rubicell.metering;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.UploadQueue.PendingUpload;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The gateway's end of metering: validates readings, batches them by shard, and sends each batch to
 * the shard's leader until it is committed.
 *
 * <p>Nothing here is durable. A battery keeps a reading until it is acknowledged, so a gateway that
 * dies loses nothing. Live and backlog readings have separate queues and connections, so a backlog
 * never delays a live reading.
 */
public final class ReadingUploader {
  /** The most readings in one call to {@link #submitReadings}. */
  public static final int MAX_SUBMISSION_READINGS = 1 << 17;

  static final int BACKLOG_CREDIT_READINGS = 1 << 19;

  /** The bound of each queue, about 28 MiB. */
  static final int MAX_QUEUED_READINGS = 1 << 20;

  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record ShardQueues(int journalId, UploadQueue live, UploadQueue backlog) {}

  private final Environment environment;
  private final LeaderTracker leaderTracker;
  private final EnrolmentView enrolment;
  private final UploadListener listener;
  private final ReadingValidator validator;
  private final PendingSubmissions submissions;
  private final List<ShardQueues> shards = new ArrayList<>();
  private final BatteryCounters duplicateCounters = new BatteryCounters();
  private final BatteryCounters skewCounters = new BatteryCounters();
  private long committedCount;
  private long duplicateCount;
  private long refusedCount;

  public ReadingUploader(
      Environment environment,
      ClusterSettings settings,
      LeaderTracker leaderTracker,
      EnrolmentView enrolment,
      UploadListener listener) {
    this.environment = environment;
    this.leaderTracker = leaderTracker;
    this.enrolment = enrolment;
    this.listener = listener;
    this.validator = new ReadingValidator(enrolment, settings.settlementStartSecond());
    this.submissions = new PendingSubmissions(listener);
    Set<NodeRole> sources = Set.of(NodeRole.METERING);
    environment.registerHandler(UploadCommitted.class, sources, this::handleCommitted);
    environment.registerHandler(UploadRejected.class, sources, this::handleRejected);
    environment.scheduleRepeating(SEND_INTERVAL_NANOS, () -> shards.forEach(this::sendDueUploads));
  }

  /**
   * Copies the readings of one message from a battery or hub. The listener receives the results
   * under {@code token}.
   *
   * @return false, having taken nothing, if the queue of one of their shards is full
   */
  public boolean submitReadings(long token, boolean backlog, ReadingColumns readings) {
    int readingCount = readings.getReadingCount();
    if (readingCount > MAX_SUBMISSION_READINGS) {
      throw new IllegalArgumentException(
          "readingCount must be at most " + MAX_SUBMISSION_READINGS + ", but was " + readingCount);
    }
    for (int row = 0; row < readingCount; row++) {
      if (getQueue(readings.getBatteryIndex(row), backlog).getReadingCount()
          >= MAX_QUEUED_READINGS) {
        return false;
      }
    }
    if (readingCount == 0) {
      listener.handleReadingsCommitted(token);
      return true;
    }
    int slot = submissions.allocateSlot(token, readingCount);
    long journalSecond = Math.floorDiv(enrolment.getJournalTimeMillis(), 1000);
    for (int row = 0; row < readingCount; row++) {
      int batteryIndex = readings.getBatteryIndex(row);
      ReadingRefusal refusal = validator.findRefusal(readings, row, journalSecond);
      if (refusal == null) {
        getQueue(batteryIndex, backlog).addReading(readings, row, slot);
      } else {
        refuseReading(slot, batteryIndex, readings.getSecond(row), refusal);
      }
    }
    return true;
  }

  /** Returns how many more backlog readings the batteries may be invited to send. */
  public int getBacklogCredit() {
    long credit = BACKLOG_CREDIT_READINGS;
    for (ShardQueues shard : shards) {
      credit -= shard.backlog().getReadingCount();
    }
    return (int) Math.max(0, credit);
  }

  public UploadStatistics getStatistics() {
    long pendingCount = 0;
    for (ShardQueues shard : shards) {
      pendingCount += shard.live().getReadingCount() + shard.backlog().getReadingCount();
    }
    return new UploadStatistics(
        pendingCount,
        committedCount,
        duplicateCount,
        refusedCount,
        duplicateCounters.getHighestCounts(),
        skewCounters.getHighestCounts());
  }

  private UploadQueue getQueue(int batteryIndex, boolean backlog) {
    ShardQueues shard = getShardQueues(enrolment.getShard(batteryIndex));
    return backlog ? shard.backlog() : shard.live();
  }

  /** Creates queues on first use, because shards are added while the gateway runs. */
  private ShardQueues getShardQueues(int shardIndex) {
    while (shards.size() <= shardIndex) {
      var shard =
          new ShardQueues(
              JournalIds.forShard(shards.size()),
              new UploadQueue(environment, /* backlog= */ false),
              new UploadQueue(environment, /* backlog= */ true));
      shards.add(shard);
      leaderTracker.track(shard.journalId(), _ -> resendUploads(shard));
    }
    return shards.get(shardIndex);
  }

  private void resendUploads(ShardQueues shard) {
    shard.live().markAllUploadsDue();
    shard.backlog().markAllUploadsDue();
    sendDueUploads(shard);
  }

  private void sendDueUploads(ShardQueues shard) {
    leaderTracker
        .findLeader(shard.journalId())
        .ifPresent(
            leader -> {
              shard.live().sendDueUploads(leader);
              shard.backlog().sendDueUploads(leader);
            });
  }

  private void handleRejected(NodeId source, UploadRejected message) {
    ShardQueues shard = getShardQueues(source.shard());
    shard.live().scheduleRetry(message.uploadId());
    shard.backlog().scheduleRetry(message.uploadId());
  }

  private void handleCommitted(NodeId source, UploadCommitted message) {
    ShardQueues shard = getShardQueues(source.shard());
    PendingUpload upload = shard.live().removeUpload(message.uploadId());
    if (upload == null) {
      upload = shard.backlog().removeUpload(message.uploadId());
    }
    if (upload == null) {
      return;
    }
    BitSet duplicateRows = BitSet.valueOf(message.duplicateRows());
    for (int row = 0; row < upload.slotByRow.length; row++) {
      int batteryIndex = upload.message.batteryIndexes()[row];
      if (duplicateRows.get(row)) {
        duplicateCount++;
        duplicateCounters.incrementCount(batteryIndex);
      }
      committedCount++;
      submissions.resolveReading(upload.slotByRow[row]);
    }
  }

  private void refuseReading(int slot, int batteryIndex, long second, ReadingRefusal reason) {
    refusedCount++;
    if (reason == ReadingRefusal.IN_FUTURE) {
      skewCounters.incrementCount(batteryIndex);
    }
    submissions.refuseReading(slot, batteryIndex, second, reason);
  }
}
