package com.rubicell.consensus;

import com.rubicell.consensus.storage.Membership;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a replicated, hash-chained journal: Raft with pre-vote, check-quorum and a
 * recovery on every start. The class has no thread, clock or I/O of its own, so production and
 * simulation run the same code.
 */
public final class JournalReplica implements ReplicatedJournal {
  /** The largest payload of one entry. */
  public static final int MAX_PAYLOAD_BYTES = 32 << 20;

  private static final int FIRST_APPLICATION_TYPE = 13;

  /** The election timeouts after which {@link #retire} stops waiting for a new leader. */
  private static final int RETIREMENT_TIMEOUT_FACTOR = 4;

  private final ReplicaState state;
  private final Disk disk;
  private final ChainCheck chainCheck;
  private @Nullable Consensus consensus;

  /**
   * Loads the replica from {@code disk}. On an empty disk it replaces a lost replica, or joins as
   * one that does not vote.
   */
  public JournalReplica(
      Environment environment, ClusterSettings settings, ReplicaOptions options, Disk disk) {
    List<NodeId> replicas =
        environment.listReplicas(JournalIds.getReplicas(settings, options.journalId()));
    if (!replicas.contains(environment.getNodeId())) {
      throw new IllegalArgumentException(
          environment.getNodeId() + " must be one of the replicas " + replicas);
    }
    this.disk = disk;
    ReplicaLog log =
        new ReplicaLog(
            environment,
            disk,
            options.storage(),
            describeOwner(settings, environment.getNodeId()),
            Membership.createBitmap(replicas),
            () -> getConsensus().handleDurableWrites());
    state = new ReplicaState(environment, options, log, settings);
    chainCheck = new ChainCheck(state);
  }

  /** Prepares an empty disk as a member of a new cluster. Never use it to replace a member. */
  public static void format(Disk disk, ClusterSettings settings, NodeId nodeId) {
    createSeeder(disk, settings, nodeId).finish();
  }

  /** Starts to prepare a member of a restored cluster. Every member must get the same history. */
  public static ReplicaSeeder createSeeder(Disk disk, ClusterSettings settings, NodeId nodeId) {
    return createSeeder(
        disk, settings, nodeId, JournalIds.getReplicas(settings, JournalIds.forReplica(nodeId)));
  }

  /**
   * As {@link #createSeeder(Disk, ClusterSettings, NodeId)}. Every member must get the same {@code
   * voters}.
   */
  public static ReplicaSeeder createSeeder(
      Disk disk, ClusterSettings settings, NodeId nodeId, List<NodeId> voters) {
    int journalId = JournalIds.forReplica(nodeId);
    return new ReplicaSeeder(
        disk,
        describeOwner(settings, nodeId),
        Membership.createBitmap(voters),
        ReplicaOptions.createDefault(settings, journalId).storage().segmentBytes());
  }

  private static String describeOwner(ClusterSettings settings, NodeId nodeId) {
    return nodeId + " of cluster " + settings.clusterId() + " in epoch " + settings.epoch();
  }

  /**
   * Keeps the replica out of the consensus until its log is shown to have the origin of its peers'
   * logs, and then runs {@code listener}. The node stops if it has another. Call it before {@link
   * #start}.
   */
  public void verifyChain(LogOrigin origin, Runnable listener) {
    chainCheck.start(origin, listener);
  }

  /** Names each node's host, whose nodes share one clock. By default each node has its own. */
  public void setHostResolver(Function<NodeId, String> resolver) {
    state.clock.setHostResolver(resolver, state.replicas);
  }

  /** Restores the local snapshot into {@code stateMachine}, then starts the recovery. */
  public void start(StateMachine stateMachine) {
    consensus = new Consensus(state, disk, state.clock, stateMachine);
    consensus.start();
    SnapshotServer.startServer(
        state.environment,
        disk,
        () ->
            state.getRole() != ReplicaRole.RECOVERING
                && (!isLeader() || state.getPeers().isEmpty()));
  }

  /**
   * Prepares for a shutdown: the replica hands its leadership to a follower and never campaigns
   * again. {@code completion} runs once another replica leads, or after a timeout.
   */
  public void retire(Runnable completion) {
    boolean wasLeader = state.getRole() == ReplicaRole.LEADER;
    getConsensus().retire();
    waitForSuccessor(
        wasLeader ? RETIREMENT_TIMEOUT_FACTOR * state.options.electionTimeoutNanos() : 0,
        completion);
  }

  /**
   * Lets a recovery that lacks one peer count this replica's own disk, on the word of {@code
   * caller}, and journals that {@link DiskAssertion}. Repeat the call until it returns the entry's
   * index.
   */
  public ResumeResult resumeFromDisk(String caller, String reason) {
    return getConsensus().resumeFromDisk(caller, reason, chainCheck);
  }

  /**
   * Makes {@code replica} a voter once it has caught up, or removes it from the voters. Repeat the
   * call on the leader while it is pending. A change that has not begun needs no cancellation.
   */
  public VoterChange.Result changeVoter(
      NodeId replica, boolean isVoter, String caller, String reason) {
    if (!state.replicas.contains(replica)) {
      return new VoterChange.Refused(replica + " is not one of " + state.replicas);
    }
    if (!getAdmission().allowsReserve()) {
      return new VoterChange.Pending("the leader is changing, or overloaded");
    }
    return getLeadership()
        .getMembershipChange()
        .requestChange(new VoterChange(replica.index(), isVoter, caller, reason));
  }

  Membership getMembership() {
    return state.getMembership();
  }

  private void waitForSuccessor(long timeoutNanos, Runnable completion) {
    long intervalNanos = state.options.getHeartbeatIntervalNanos();
    if (timeoutNanos <= 0 || (state.getRole() != ReplicaRole.LEADER && findLeader().isPresent())) {
      completion.run();
    } else {
      state.environment.schedule(
          intervalNanos, () -> waitForSuccessor(timeoutNanos - intervalNanos, completion));
    }
  }

  /** Returns the replica's directory, in which a state machine may keep files of its own. */
  public Disk getDisk() {
    return disk;
  }

  /** Returns how far this host's wall clock is ahead of journal time. */
  public long getClockOffsetMillis() {
    return state.clock.computeWallClockOffsetMillis(state.log.getLastBoundary().timeMillis());
  }

  /** Tells a shard's replica whether it reaches the dispatch journal, which needs its cuts. */
  public void setReachesDispatch(boolean reachesDispatch) {
    getConsensus().setReachesDispatch(reachesDispatch);
  }

  /**
   * While {@code isPrepared} is false, this replica is no successor in a handover, and campaigns
   * only after all prepared replicas have had their turns.
   */
  public void setPreparedToLead(boolean isPrepared) {
    getConsensus().setPreparedToLead(isPrepared);
  }

  /** Returns how often this host's wall clock has stepped since the start. */
  public long getClockStepCount() {
    return state.clock.getStepCount();
  }

  @Override
  public boolean isLeader() {
    return findLeadership() != null;
  }

  @Override
  public Optional<NodeId> findLeader() {
    return state.findLeader(state.options.electionTimeoutNanos());
  }

  @Override
  public Admission getAdmission() {
    return consensus == null ? Admission.NOT_LEADER : consensus.getAdmission();
  }

  @Override
  public boolean admitsRecurringEntries() {
    Leadership leadership = findLeadership();
    return leadership != null && getAdmission().allowsReserve() && leadership.hasHalfOfReserve();
  }

  @Override
  public long getNextEntryTimeMillis() {
    return state.clock.getTimeMillis(state.log.getLastBoundary().timeMillis());
  }

  @Override
  public long[] listAlternativeTimesMillis() {
    return state.clock.listAlternativeTimesMillis(getNextEntryTimeMillis());
  }

  @Override
  public long getEarlierConfirmationNanos() {
    return getLeadership().getEarlierRoundNanos();
  }

  @Override
  public long getNextIndex() {
    return state.log.getLastIndex() + 1;
  }

  @Override
  public EntryHeader append(int type, long period, long timeMillis, byte[] payload) {
    Leadership leadership = getLeadership();
    long lastTimeMillis = state.log.getLastBoundary().timeMillis();
    if (type < FIRST_APPLICATION_TYPE
        || payload.length > MAX_PAYLOAD_BYTES
        || timeMillis < lastTimeMillis) {
      throw new IllegalArgumentException(
          "an entry needs type >= "
              + FIRST_APPLICATION_TYPE
              + ", payload.length <= "
              + MAX_PAYLOAD_BYTES
              + " and timeMillis >= "
              + lastTimeMillis
              + ", but had "
              + type
              + ", "
              + payload.length
              + " and "
              + timeMillis);
    }
    return leadership.appendEntry(type, period, timeMillis, payload);
  }

  @Override
  public void confirmCommitIndex(LongConsumer callback) {
    Leadership leadership = findLeadership();
    if (leadership != null) {
      leadership.confirmCommitIndex(callback);
    }
  }

  @Override
  public void runBeforeNextRound(long maxDelayNanos, Runnable task) {
    Leadership leadership = findLeadership();
    if (leadership != null) {
      leadership.runBeforeNextRound(maxDelayNanos, task);
    }
  }

  @Override
  public void readEntries(long firstIndex, int maxBytes, Consumer<List<Entry>> callback) {
    state.environment.execute(
        () -> state.log.readEntries(firstIndex, state.log.getCommitIndex(), maxBytes, callback));
  }

  @Override
  public void setArchivedIndex(long index) {
    getConsensus().setArchivedIndex(index);
  }

  @Override
  public ReplicaStatus getStatus() {
    return getConsensus().getStatus();
  }

  private @Nullable Leadership findLeadership() {
    return consensus == null ? null : consensus.findEstablishedLeadership();
  }

  private Leadership getLeadership() {
    Leadership leadership = findLeadership();
    if (leadership == null) {
      throw new IllegalStateException("this replica has no established leadership");
    }
    return leadership;
  }

  private Consensus getConsensus() {
    return Objects.requireNonNull(consensus, "the replica has not been started");
  }
}
