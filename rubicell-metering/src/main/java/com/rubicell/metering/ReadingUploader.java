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

  static final int BACKLOG_CREDIT_READINGS = 1 << 19;

  /** The bound of each queue, about 28 MiB. */
  static final int MAX_QUEUED_READINGS = 1 << 20;

  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Live readings leave at the same journal times in each second, so that a leader appends those of
   * all gateways as one batch. A larger batch has denser battery indexes, and so fewer bytes a
   * reading.
   */
  private static final int LIVE_INTERVAL_MILLIS = 500;

  /** The second upload of each second is then committed just before the PUBACKs that are due. */
  private static final int LIVE_PHASE_MILLIS = 200;

  /**
   * 3 s: far beyond a failover, and early enough for a client's next report to be answered before
   * it changes gateway after 6 s. Ticks do not pass while this process is paused.
   */
  private static final int STALL_TICK_COUNT = 60;

  private static final int PREFETCH_RUN_COUNT = 64;

  private record ShardQueues(int journalId, UploadQueue live, UploadQueue backlog) {}

  private final Environment environment;
  private final LeaderTracker leaderTracker;
  private final EnrolmentView enrolment;
  private final UploadListener listener;
  private final ReadingValidator validator;
  private final PendingSubmissions submissions;
  private final List<ShardQueues> shards = new ArrayList<>();
  private final BatteryCounters duplicateCounters = new BatteryCounters();
  private final ConflictDetector conflicts = new ConflictDetector();
  private final long[] prefetchTokens = new long[PREFETCH_RUN_COUNT];
  private long committedCount;
  private long duplicateCount;
  private long refusedCount;

  // The submission that has begun.
  private int openSlot;
  private int openReadingCount;
  private boolean isOpenBacklog;
  private boolean defersOnStall;
  private long lastDueSecond;
  private long openJournalSecond;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the prefetches.
  private long prefetchSum;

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
    this.validator = new ReadingValidator(environment, enrolment, settings.settlementStartSecond());
    this.submissions = new PendingSubmissions(listener);
    Set<NodeRole> sources = Set.of(NodeRole.METERING);
    environment.registerHandler(UploadCommitted.class, sources, this::handleCommitted);
    environment.registerHandler(UploadRejected.class, sources, this::handleRejected);
    environment.scheduleRepeating(SEND_INTERVAL_NANOS, () -> shards.forEach(this::handleTick));
    environment.schedule(
        TimeUnit.MILLISECONDS.toNanos(LIVE_INTERVAL_MILLIS), this::sendLiveReadings);
  }

  /**
   * Begins the readings of one message from a battery or hub. The listener receives the results
   * under {@code token}. {@link #endSubmission} must follow in the same task.
   *
   * @param defersOnStall whether a reading of a stalled shard is deferred instead of queued
   * @param lastDueSecond a valid reading of a later second is an {@link EarlyReading}
   */
  public void beginSubmission(
      long token, boolean backlog, boolean defersOnStall, long lastDueSecond) {
    openSlot = submissions.allocateSlot(token);
    isOpenBacklog = backlog;
    this.defersOnStall = defersOnStall;
    this.lastDueSecond = lastDueSecond;
    openJournalSecond = getJournalSecond();
  }

  /** Validates a reading of the present submission, and queues it if possible. */
  public ReadingOutcome addReading(
      ReadingEnrolment battery, long second, int energyJoules, long instructionIndex) {
    return addReading(battery, second, energyJoules, instructionIndex, second > lastDueSecond);
  }

  /** As above, for a reading that arrived before the present submission. */
  public ReadingOutcome addReading(
      ReadingEnrolment battery,
      long second,
      int energyJoules,
      long instructionIndex,
      boolean isEarly) {
    ReadingRefusal refusal =
        validator.findRefusal(battery, second, energyJoules, instructionIndex, openJournalSecond);
    if (refusal != null) {
      return refuseIfFinal(battery, second, refusal);
    }
    UploadQueue queue = getQueue(findShard(battery, second), isOpenBacklog);
    if (queue.getReadingCount() >= MAX_QUEUED_READINGS || (defersOnStall && isStalled(queue))) {
      return ReadingOutcome.SHARD_UNAVAILABLE;
    }
    queue.addReading(
        battery.batteryIndex(), second, energyJoules, instructionIndex, openSlot, isEarly);
    openReadingCount++;
    return ReadingOutcome.QUEUED;
  }

  public void endSubmission() {
    int readingCount = openReadingCount;
    openReadingCount = 0;
    submissions.changeUnresolvedCount(openSlot, readingCount);
  }

  private ReadingOutcome refuseIfFinal(
      ReadingEnrolment battery, long second, ReadingRefusal refusal) {
    if (!validator.isFinal(refusal, second)) {
      return ReadingOutcome.UNDECIDED;
    }
    refusedCount++;
    listener.handleReadingRefused(
        submissions.getToken(openSlot), battery.batteryIndex(), second, refusal);
    return ReadingOutcome.REFUSED;
  }

  public int findShard(ReadingEnrolment battery, long second) {
    return enrolment.getShardMap().findShard(battery.batteryIndex(), battery.shard(), second);
  }

  /** Gives a shard its part of the credit. Call it for each battery that attaches. */
  public void trackShard(int shardIndex) {
    getShardQueues(shardIndex);
  }

  /** Returns the number of shards that this gateway tracks. */
  public int getShardCount() {
    return shards.size();
  }

  /** Returns how many more backlog readings a shard's batteries may be invited to send. */
  public int getBacklogCredit(int shardIndex) {
    return Math.max(0, computeBacklogRoom(getShardQueues(shardIndex)));
  }

  /** Returns how many more backlog readings of unknown shards may be invited. */
  public int sumBacklogCredit() {
    return Math.max(0, shards.stream().mapToInt(this::computeBacklogRoom).sum());
  }

  public UploadStatistics getStatistics() {
    long pendingCount = 0;
    for (ShardQueues shard : shards) {
      pendingCount += shard.live().getReadingCount() + shard.backlog().getReadingCount();
    }
    return new UploadStatistics(
        pendingCount,
        (int) shards.stream().filter(ReadingUploader::hasStalledQueue).count(),
        committedCount,
        duplicateCount,
        refusedCount,
        duplicateCounters.getHighestCounts());
  }

  /** Each shard has an equal part of the credit. A stalled one neither offers nor uses any. */
  private int computeBacklogRoom(ShardQueues shard) {
    return hasStalledQueue(shard)
        ? 0
        : BACKLOG_CREDIT_READINGS / shards.size() - shard.backlog().getReadingCount();
  }

  private static boolean hasStalledQueue(ShardQueues shard) {
    return isStalled(shard.live()) || isStalled(shard.backlog());
  }

  private static boolean isStalled(UploadQueue queue) {
    return queue.getSilentTickCount() >= STALL_TICK_COUNT;
  }

  private long getJournalSecond() {
    return Math.floorDiv(enrolment.getJournalTimeMillis(), 1000);
  }

  private void handleTick(ShardQueues shard) {
    shard.live().handleTick();
    shard.backlog().handleTick();
    deferStalledReadings(shard.live(), /* backlog= */ false);
    deferStalledReadings(shard.backlog(), /* backlog= */ true);
    shard.backlog().releaseReadings();
    sendDueUploads(shard);
  }

  private void sendLiveReadings() {
    for (ShardQueues shard : shards) {
      shard.live().releaseReadings();
      sendDueUploads(shard);
    }
    // A call that is slightly early does not repeat at once.
    long delayMillis =
        LIVE_INTERVAL_MILLIS * 5L / 4
            - Math.floorMod(
                enrolment.getJournalTimeMillis() - LIVE_PHASE_MILLIS + LIVE_INTERVAL_MILLIS / 4,
                LIVE_INTERVAL_MILLIS);
    environment.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::sendLiveReadings);
  }

  /** The readings that were queued before a stall was known would hold up their messages. */
  private void deferStalledReadings(UploadQueue queue, boolean backlog) {
    if (!isStalled(queue) || queue.getSilentTickCount() % STALL_TICK_COUNT != 0) {
      return;
    }
    queue.replaceSlots(
        slot -> {
          if (!listener.deferStalledReading(submissions.getToken(slot), backlog)) {
            return slot;
          }
          submissions.changeUnresolvedCount(slot, -1);
          return UploadQueue.NO_SLOT;
        });
  }

  private UploadQueue getQueue(int shardIndex, boolean backlog) {
    ShardQueues shard = getShardQueues(shardIndex);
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
    if (!upload.message.backlog()) {
      detectConflicts(upload, duplicateRows);
    }
    committedCount += upload.slotByRow.length;
    duplicateCount += duplicateRows.cardinality();
    int[] batteryIndexes = upload.message.batteryIndexes();
    duplicateRows.stream().forEach(row -> duplicateCounters.incrementCount(batteryIndexes[row]));
    resolveRows(upload.slotByRow);
  }

  /** Resolves each run of one submission's rows at once, and prefetches many runs together. */
  private void resolveRows(int[] slotByRow) {
    for (int row = 0; row < slotByRow.length; ) {
      int endRow = row;
      int count = 0;
      while (count < PREFETCH_RUN_COUNT && endRow < slotByRow.length) {
        if (slotByRow[endRow] != UploadQueue.NO_SLOT) {
          prefetchTokens[count++] = submissions.getToken(slotByRow[endRow]);
        }
        endRow = findRunEnd(slotByRow, endRow);
      }
      prefetchSum = listener.prefetchState(prefetchTokens, count);
      while (row < endRow) {
        int runEnd = findRunEnd(slotByRow, row);
        if (slotByRow[row] != UploadQueue.NO_SLOT) {
          submissions.changeUnresolvedCount(slotByRow[row], row - runEnd);
        }
        row = runEnd;
      }
    }
  }

  private static int findRunEnd(int[] slotByRow, int firstRow) {
    int row = firstRow + 1;
    while (row < slotByRow.length && slotByRow[row] == slotByRow[firstRow]) {
      row++;
    }
    return row;
  }

  /** The duplicates in the answer to a repeated upload or a resend may be its own first copy. */
  private void detectConflicts(PendingUpload upload, BitSet duplicateRows) {
    long journalSecond = getJournalSecond();
    for (int row = 0; row < upload.slotByRow.length; row++) {
      int batteryIndex = upload.message.batteryIndexes()[row];
      // An early second must not hide the duplicates that follow when the clock is set right.
      if (conflicts.recordReading(
              batteryIndex, Math.min(upload.message.seconds()[row], journalSecond))
          && duplicateRows.get(row)
          && upload.sendCount == 1
          && upload.slotByRow[row] != UploadQueue.NO_SLOT
          && listener.isFirstTransmission(submissions.getToken(upload.slotByRow[row]))
          && conflicts.recordDuplicate(batteryIndex, journalSecond)) {
        listener.handleReadingConflict(batteryIndex);
      }
    }
  }
}
