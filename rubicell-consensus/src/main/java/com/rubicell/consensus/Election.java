package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.ReplicaClockSample;
import com.rubicell.consensus.ReplicaMessage.VoteGrant;
import com.rubicell.consensus.ReplicaMessage.VoteRequest;
import com.rubicell.consensus.storage.VoterState;
import com.rubicell.protocol.Cancellable;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The election timer, pre-votes and votes of one replica.
 *
 * <p>Timeouts are staggered by rank instead of randomized: the voter after the last leader in
 * cyclic order times out first, and each next one a quarter of the timeout later. A split vote is
 * therefore rare, and the first attempt starts at the earliest time.
 */
final class Election {
  private static final Logger LOGGER = LoggerFactory.getLogger(Election.class);
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  private final ReplicaState state;
  private final Applier applier;
  private final LeaderAnnouncer announcer;
  private final LongConsumer victoryListener;
  private final Set<Integer> grants = new TreeSet<>();
  private Phase phase = Phase.IDLE;
  private long nonce;
  private int lastLeader = ReplicaState.NO_REPLICA;
  private long lastLeaderTerm;
  private long deadlineNanos;
  private long requestNanos;
  private long requestLastIndex;

  /** No replica in {@link #grants} took part in a round after this monotonic time. */
  private long lastRoundNanos;

  private int unsyncedVoteCount;
  private boolean deadlineExtended;
  private boolean yieldedAttempt;
  private boolean candidacyDisabled;
  private @Nullable Cancellable timer;

  /** {@code victoryListener} gets {@link ReplicatedJournal#getEarlierConfirmationNanos}. */
  Election(
      ReplicaState state,
      Applier applier,
      LeaderAnnouncer announcer,
      LongConsumer victoryListener) {
    this.state = state;
    this.applier = applier;
    this.announcer = announcer;
    this.victoryListener = victoryListener;
  }

  /** Ends any attempt and restarts the timeout, because {@code leader} leads the current term. */
  void recordLeader(int leader) {
    lastLeader = leader;
    yieldedAttempt = false;
    lastLeaderTerm = state.getTerm();
    restartTimeout();
  }

  /** Ends any attempt and restarts the timeout. */
  void restartTimeout() {
    phase = Phase.IDLE;
    deadlineExtended = false;
    long baseNanos = state.options.electionTimeoutNanos();
    int voters = state.getMembership().getAllVoters();
    int rank =
        Integer.bitCount(voters & ((1 << state.self) - 1))
            - Integer.bitCount(voters & ((1 << (lastLeader + 1)) - 1))
            + (lastLeader >= state.self ? Integer.bitCount(voters) : 0);
    if (applier.hasBacklog() || !state.isPreparedToLead) {
      rank += Integer.bitCount(voters); // As the leader it could not append until it has caught up.
    }
    long timeoutNanos = baseNanos + rank * baseNanos / 4;
    // Without a backoff, no election would ever finish while an fsync outlasts the timeout.
    int failedTermCount = Math.clamp(state.getTerm() - lastLeaderTerm - 1, 0, MAX_BACKOFF_EXPONENT);
    if (failedTermCount > 0) {
      timeoutNanos +=
          state
              .environment
              .getRandom()
              .nextLong(baseNanos << (failedTermCount - 1), baseNanos << failedTermCount);
    }
    deadlineNanos = state.getRunningNanos() + timeoutNanos;
  }

  /** Stops this process from ever campaigning again. It still votes. */
  void disableCandidacy() {
    candidacyDisabled = true;
    phase = Phase.IDLE;
  }

  /** Discards the vote of {@code peer}, which has restarted and may have forgotten it. */
  void discardVote(int peer) {
    grants.remove(peer);
  }

  /**
   * Repeats unanswered requests, and sets an exact timer if the deadline is before the next tick.
   */
  void handleTick() {
    if (phase != Phase.IDLE
        && state.getRunningNanos() - requestNanos > state.options.getHeartbeatIntervalNanos() / 2) {
      sendRequests();
    }
    long remainingNanos = deadlineNanos - state.getRunningNanos();
    if (timer == null
        && unsyncedVoteCount == 0
        && remainingNanos < state.options.getHeartbeatIntervalNanos()) {
      timer = state.environment.schedule(Math.max(0, remainingNanos), this::handleTimeout);
    }
  }

  /** Repeats a pre-vote that peers may have refused because this log was shorter. */
  void handleLogGrowth() {
    if (phase == Phase.PRE_VOTE && state.log.getLastIndex() > requestLastIndex) {
      sendRequests();
    }
  }

  private void handleTimeout() {
    timer = null;
    if (state.getRunningNanos() >= deadlineNanos && unsyncedVoteCount == 0 && canCampaign()) {
      state.setRole(ReplicaRole.FOLLOWER);
      startPhase(Phase.PRE_VOTE);
      addGrant(state.self, nonce, state.getRoundAgeNanos());
    }
  }

  private boolean canCampaign() {
    return (state.getRole() == ReplicaRole.FOLLOWER || state.getRole() == ReplicaRole.CANDIDATE)
        && !candidacyDisabled
        && state.getMembership().hasVoter(state.self)
        && !state.log.isDiskExhausted();
  }

  /**
   * Campaigns in the next term. The requests leave while the replica's own vote is being synced.
   */
  void startVote(String reason) {
    if (!canCampaign()) {
      return;
    }
    state.saveTerm(state.getTerm() + 1, state.self);
    state.setRole(ReplicaRole.CANDIDATE);
    startPhase(Phase.VOTE);
    long voteNonce = nonce;
    runWhenVoteIsDurable(() -> addGrant(state.self, voteNonce, state.getRoundAgeNanos()));
    announcer.announceCandidacy();
    // The requests are flushed at the end of this task, and the first log event takes milliseconds.
    state.environment.execute(() -> logCampaign(reason));
  }

  private void logCampaign(String reason) {
    LOGGER.info(
        "Campaigning in term {}, {} ms after the last message from a leader (own stall: {} ms): {}",
        state.getTerm(),
        state.getMillisSinceLeaderContact(),
        state.getStallMillisSinceLeaderContact(),
        reason);
  }

  /** Suspends the timeout meanwhile, because another term would wait for the same disk again. */
  private void runWhenVoteIsDurable(Runnable task) {
    unsyncedVoteCount++;
    state.log.runWhenDurable(
        () -> {
          unsyncedVoteCount--;
          extendDeadline();
          task.run();
        });
  }

  private void extendDeadline() {
    deadlineNanos =
        Math.max(deadlineNanos, state.getRunningNanos() + state.options.electionTimeoutNanos() / 2);
  }

  private void startPhase(Phase newPhase) {
    restartTimeout();
    phase = newPhase;
    nonce = state.createNonce();
    grants.clear();
    sendRequests();
  }

  private void sendRequests() {
    requestNanos = state.getRunningNanos();
    requestLastIndex = state.log.getLastIndex();
    state.broadcastMessage(
        new VoteRequest(
            state.createSenderState(), nonce, phase == Phase.PRE_VOTE, state.getLastPosition()),
        peer -> !grants.contains(peer));
  }

  void handleRequest(int peer, VoteRequest request) {
    if (state.getRole() == ReplicaRole.RECOVERING
        || state.getLastPosition().isAfter(request.lastPosition())) {
      return;
    }
    if (request.sender().term() < state.getTerm()
        || state.getMembership().isNewerThan(request.sender().getMembership())) {
      state.sendMessage(peer, new ReplicaClockSample(state.createSenderState())); // Carries both.
    } else if (request.preVote()) {
      handlePreVoteRequest(peer, request);
    } else {
      if (state.log.getVoterState().votedFor() == VoterState.NO_VOTE) {
        state.saveTerm(state.getTerm(), peer);
      }
      if (state.log.getVoterState().votedFor() == peer) {
        restartTimeout();
        runWhenVoteIsDurable(() -> sendGrant(peer, request));
      }
    }
  }

  boolean hasLiveLeader() {
    // The margin covers a last heartbeat that reached this replica but not the candidate.
    return state
        .findLeader(
            state.options.electionTimeoutNanos() - 2 * state.options.getHeartbeatIntervalNanos())
        .isPresent();
  }

  private void handlePreVoteRequest(int peer, VoteRequest request) {
    // A leader that needs the vote of a replica with an exhausted disk could commit nothing.
    if (hasLiveLeader() || state.log.isDiskExhausted()) {
      return;
    }
    // Yield to the candidate to avoid a split vote, but once only: it may be unable to win.
    boolean candidateHasPriority =
        request.lastPosition().isAfter(state.getLastPosition()) || peer < state.self;
    if (!deadlineExtended
        && (phase == Phase.IDLE
            || (phase == Phase.PRE_VOTE && candidateHasPriority && !yieldedAttempt))) {
      yieldedAttempt = phase == Phase.PRE_VOTE || yieldedAttempt;
      phase = Phase.IDLE;
      deadlineExtended = true;
      extendDeadline();
    }
    sendGrant(peer, request);
  }

  private void sendGrant(int peer, VoteRequest request) {
    state.sendMessage(
        peer, new VoteGrant(state.createSenderState(), request.nonce(), state.getRoundAgeNanos()));
  }

  void handleGrant(int peer, VoteGrant grant) {
    addGrant(peer, grant.nonce(), grant.roundAgeNanos());
  }

  private String describeTimeout() {
    if (state.getTerm() > lastLeaderTerm) {
      return "the previous election had no known winner";
    }
    if (lastLeader == ReplicaState.NO_REPLICA) {
      return "no leader has been known since the start";
    }
    return lastLeader == state.self
        ? "this replica has stepped down without a successor"
        : "a majority receives no heartbeat or keepalive from the leader";
  }

  private void addGrant(int replica, long grantNonce, long roundAgeNanos) {
    if (phase == Phase.IDLE || grantNonce != nonce) {
      return;
    }
    long roundNanos = state.environment.getMonotonicNanos() - roundAgeNanos;
    if (grants.isEmpty() || roundNanos - lastRoundNanos > 0) {
      lastRoundNanos = roundNanos;
    }
    grants.add(replica);
    if (!state.hasQuorum(grants::contains) || !grants.contains(state.self)) {
      return;
    }
    if (phase == Phase.PRE_VOTE) {
      startVote(describeTimeout());
    } else {
      recordLeader(state.self);
      victoryListener.accept(lastRoundNanos);
    }
  }
}
