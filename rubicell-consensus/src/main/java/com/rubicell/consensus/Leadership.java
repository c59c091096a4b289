package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.EntryBatch;
import com.rubicell.consensus.ReplicaMessage.FollowerProgress;
import com.rubicell.consensus.ReplicaMessage.LeaderHeartbeat;
import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Cancellable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Replication, commitment and heartbeats for one term of this replica as the leader.
 *
 * <p>The leader pushes each new entry once and keeps no retransmission state. A follower that
 * misses an entry pulls it with its {@link LogFetcher}.
 */
final class Leadership {
  /** The type of the empty entry that starts each term. */
  static final int TERM_START_TYPE = 0;

  /** The election timeouts without a response from a majority after which the leader steps down. */
  private static final int QUORUM_TIMEOUT_FACTOR = 3;

  private record Confirmation(long round, LongConsumer callback) {}

  private record RoundTask(Runnable task, Cancellable timeout) {}

  private final ReplicaState state;
  private final Runnable commitListener;
  private final long term;
  private final MembershipChange membershipChange;
  private final long termStartIndex;
  private final long startNanos;
  private final long earlierRoundNanos;
  private final long[] matchIndexes;
  private final long[] respondedRounds;
  private final long[] responseNanos;
  private final long[] entryDelaysMillis;
  private final boolean[] diskLow;
  private final boolean[] diskCritical;
  private final boolean[] diskExhausted;
  private final boolean[] cannotLead;
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
  private final ArrayDeque<RoundTask> roundTasks = new ArrayDeque<>();
  private long pushedIndex;
  private long round;
  private long roundNanos;
  private boolean roundScheduled;
  private boolean ended;

  Leadership(ReplicaState state, long earlierRoundNanos, Runnable commitListener) {
    this.earlierRoundNanos = earlierRoundNanos;
    this.state = state;
    this.commitListener = commitListener;
    pushedIndex = state.log.getLastIndex();
    term = state.getTerm();
    termStartIndex = pushedIndex + 1;
    int replicaCount = state.replicas.size();
    matchIndexes = new long[replicaCount];
    membershipChange = new MembershipChange(state, this);
    respondedRounds = new long[replicaCount];
    responseNanos = new long[replicaCount];
    entryDelaysMillis = new long[replicaCount];
    diskLow = new boolean[replicaCount];
    diskCritical = new boolean[replicaCount];
    diskExhausted = new boolean[replicaCount];
    cannotLead = new boolean[replicaCount];
    startNanos = state.getRunningNanos();
    Arrays.fill(responseNanos, startNanos);
  }

  /** See {@link ReplicatedJournal#getEarlierConfirmationNanos}. */
  long getEarlierRoundNanos() {
    return earlierRoundNanos;
  }

  MembershipChange getMembershipChange() {
    return membershipChange;
  }

  long getTermStartIndex() {
    return termStartIndex;
  }

  /** Returns whether the term has lasted for longer than its first entry should take to apply. */
  boolean isStartOverdue() {
    return state.getRunningNanos() - startNanos
        > QUORUM_TIMEOUT_FACTOR * state.options.electionTimeoutNanos();
  }

  /** Returns the position after which this leadership has committed none of its own entries. */
  LogPosition getCommitPosition() {
    return new LogPosition(term, Math.max(state.log.getCommitIndex(), termStartIndex - 1));
  }

  /** Cancels the tasks and callbacks of this term. */
  void end() {
    ended = true;
    confirmations.clear();
    roundTasks.forEach(task -> task.timeout().cancel());
    roundTasks.clear();
  }

  EntryHeader appendEntry(int type, long period, long timeMillis, byte[] payload) {
    EntryBoundary last = state.log.getLastBoundary();
    Entry entry =
        Entry.create(
            state.options.journalId(),
            last.index() + 1,
            state.getTerm(),
            timeMillis,
            type,
            period,
            payload,
            last.hash());
    // The push precedes the local write, because the followers' path to a commit is the longer one.
    if (pushedIndex == last.index()) {
      state.environment.execute(this::pushEntries);
    }
    state.log.appendEntry(entry);
    return entry.header();
  }

  private void pushEntries() {
    ReplicaLog log = state.log;
    while (!ended && pushedIndex < log.getLastIndex()) {
      // A follower may have pulled these entries already, and committed entries may be evicted.
      long firstIndex = Math.max(pushedIndex, log.getCommitIndex()) + 1;
      List<Entry> entries =
          log.getCachedEntries(firstIndex, log.getLastIndex(), state.options.batchBytes());
      state.broadcastMessage(
          new EntryBatch(
              state.createSenderState(),
              0,
              state.getLastPosition(),
              log.getCommitIndex(),
              false,
              entries),
          this::canPushTo);
      pushedIndex = firstIndex + entries.size() - 1;
    }
  }

  /** Bounds the bytes that are queued for a slow or paused follower. */
  private boolean canPushTo(int peer) {
    long unacknowledgedBytes =
        state.log.countBytesAfter(Math.max(matchIndexes[peer], termStartIndex - 1))
            - state.log.countBytesAfter(pushedIndex);
    return isResponsive(peer) && unacknowledgedBytes < state.options.maxPendingBytes() / 4;
  }

  private boolean isResponsive(int replica) {
    return replica == state.self
        || state.getRunningNanos() - responseNanos[replica]
            < QUORUM_TIMEOUT_FACTOR * state.options.electionTimeoutNanos();
  }

  /** Returns whether a majority responds and takes entries. */
  boolean hasResponsiveMajority() {
    return state.hasQuorum(replica -> isResponsive(replica) && !diskExhausted[replica]);
  }

  /**
   * Returns whether this replica and enough responsive followers for a majority have free disk
   * space.
   */
  boolean hasDiskSpace() {
    return !state.log.isDiskLow()
        && state.hasQuorum(replica -> isResponsive(replica) && !diskLow[replica]);
  }

  /** As {@link #hasDiskSpace}, for half of the reserve. */
  boolean hasHalfOfReserve() {
    return !state.log.isDiskCritical()
        && state.hasQuorum(replica -> isResponsive(replica) && !diskCritical[replica]);
  }

  /**
   * Returns whether {@code peer} responds, can lead, has disk space and has synced entry {@code
   * index}.
   */
  boolean canSucceed(int peer, long index) {
    return state.getMembership().hasVoter(peer) && isCurrent(peer, index);
  }

  /** As {@link #canSucceed}, whether or not {@code peer} votes. */
  boolean isCurrent(int peer, long index) {
    return state.getRunningNanos() - responseNanos[peer] < state.options.electionTimeoutNanos() / 2
        && !diskLow[peer]
        && !cannotLead[peer]
        && matchIndexes[peer] >= index;
  }

  /** Returns whether {@code replica} responds, takes entries and has synced entry {@code index}. */
  boolean isReplicating(int replica, long index) {
    return isResponsive(replica) && !diskExhausted[replica] && matchIndexes[replica] >= index;
  }

  boolean isDiskLow(int replica) {
    return replica == state.self ? state.log.isDiskLow() : diskLow[replica];
  }

  long getMatchIndex(int replica) {
    return matchIndexes[replica];
  }

  /** Returns how long entries wait on their way to a majority. */
  long getEntryDelayMillis() {
    return -state.getMembership().findQuorumValue(each -> -entryDelaysMillis[each]);
  }

  void confirmCommitIndex(LongConsumer callback) {
    confirmations.add(new Confirmation(round + 1, callback));
    if (!roundScheduled) {
      roundScheduled = true;
      // The spacing bounds the message rate, however many gateways ask for grants.
      long delayNanos =
          roundNanos + state.options.getHeartbeatIntervalNanos() / 2 - state.getRunningNanos();
      state.environment.schedule(
          Math.max(0, delayNanos),
          () -> {
            roundScheduled = false;
            if (!confirmations.isEmpty() && confirmations.getLast().round() > round) {
              startRound();
            }
          });
    }
  }

  void runBeforeNextRound(long maxDelayNanos, Runnable task) {
    roundTasks.add(
        new RoundTask(task, state.environment.schedule(maxDelayNanos, this::startRound)));
  }

  /** Sends a heartbeat that every follower answers. */
  void startRound() {
    boolean wasScheduled = roundScheduled;
    roundScheduled = true;
    while (!roundTasks.isEmpty()) {
      roundTasks.getFirst().timeout().cancel();
      roundTasks.removeFirst().task().run();
    }
    roundScheduled = wasScheduled;
    round++;
    state.recordRound();
    roundNanos = state.getRunningNanos();
    state.broadcastMessage(createHeartbeat(round), peer -> true);
    recordRound(state.self, round);
  }

  private LeaderHeartbeat createHeartbeat(long heartbeatRound) {
    return new LeaderHeartbeat(
        state.createSenderState(), heartbeatRound, pushedIndex, state.log.getCommitIndex());
  }

  /** Counts {@code peer} toward check-quorum, but toward no commit or confirmation. */
  void recordResponse(int peer) {
    responseNanos[peer] = state.getRunningNanos();
  }

  void handleProgress(int peer, FollowerProgress progress) {
    recordResponse(peer);
    diskLow[peer] = progress.diskLow();
    diskCritical[peer] = progress.diskCritical();
    diskExhausted[peer] = progress.diskExhausted();
    cannotLead[peer] = progress.cannotLead();
    entryDelaysMillis[peer] = progress.entryDelayMillis();
    if (progress.isMembershipDurable()) {
      membershipChange.recordSynced(peer, progress.sender().getMembership());
    }
    recordMatchIndex(peer, progress.matchIndex());
    recordRound(peer, progress.round());
  }

  /**
   * Discards the acknowledgements of {@code peer}, which has restarted and may lack the entries.
   */
  void discardProgress(int peer) {
    matchIndexes[peer] = 0;
    respondedRounds[peer] = 0;
    membershipChange.discardSynced(peer);
  }

  void recordMatchIndex(int replica, long matchIndex) {
    // An unchanged index can commit an entry too, once a voter has been removed.
    matchIndexes[replica] = Math.max(matchIndexes[replica], matchIndex);
    long majorityIndex = state.getMembership().findQuorumValue(each -> matchIndexes[each]);
    // An entry of an earlier term on a majority can still be replaced, so it commits only
    // together with an entry of this term.
    if (majorityIndex >= termStartIndex && majorityIndex > state.log.getCommitIndex()) {
      state.log.advanceCommitIndex(majorityIndex);
      commitListener.run();
      // Only the first candidate of a failover gains from learning this before the next heartbeat.
      state.sendMessage(state.getNextPeer(state.self), createHeartbeat(0));
    }
  }

  private void recordRound(int replica, long respondedRound) {
    respondedRounds[replica] = Math.max(respondedRounds[replica], respondedRound);
    long confirmedRound =
        confirmations.isEmpty()
            ? 0
            : state.getMembership().findQuorumValue(each -> respondedRounds[each]);
    while (!confirmations.isEmpty() && confirmations.getFirst().round() <= confirmedRound) {
      confirmations.removeFirst().callback().accept(state.log.getCommitIndex());
    }
  }
}
