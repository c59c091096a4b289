package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.RecoveryRequest;
import com.rubicell.consensus.ReplicaMessage.RecoveryResponse;
import com.rubicell.consensus.storage.VoterState;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Makes a started replica safe to vote and acknowledge again. Its disk may be empty or an old copy,
 * which cannot be detected locally, so every start recovers.
 *
 * <p>A recovery quorum is enough peers to intersect every majority that included this replica in
 * some other member. Round one learns this replica's highest incarnation from such a quorum. Round
 * two makes the next incarnation durable on such a quorum and learns its terms and log positions.
 * Each forgotten vote or acknowledgement counted only together with that of a member of the quorum.
 * If the member gave its own first, its response covers that term or entry. Otherwise its vote or
 * acknowledgement carries the new incarnation, which makes the receiver discard the forgotten one.
 *
 * <p>The replica then copies entries up to the highest reported position and never votes in the
 * term that it has reached. No timeout weakens the quorum. Only after an administrator's {@link
 * DiskAssertion} does the replica count itself as a member of it. The model is models/recovery.pml.
 */
final class Recovery {
  private enum Phase {
    READING_INCARNATION,
    ANNOUNCING_INCARNATION,
    COPYING_LOG,
    SAVING_STATE,
    FINISHED
  }

  private final ReplicaState state;
  private final LogFetcher fetcher;
  private final Runnable completionListener;
  private final Map<Integer, LogPosition> responses = new TreeMap<>();

  /** The peers that have answered this recovery, even if their response is discarded. */
  private final Set<Integer> answeredPeers = new TreeSet<>();

  private Phase phase = Phase.READING_INCARNATION;
  private long nonce;
  private LogPosition targetPosition = new LogPosition(0, 0);
  private int source;
  private long progressNanos;
  private long progressIndex;
  private boolean isDiskTrusted;

  Recovery(ReplicaState state, LogFetcher fetcher, Runnable completionListener) {
    this.state = state;
    this.fetcher = fetcher;
    this.completionListener = completionListener;
  }

  void start() {
    isDiskTrusted = false;
    answeredPeers.clear();
    state.setRole(ReplicaRole.RECOVERING);
    startRound(Phase.READING_INCARNATION);
  }

  /**
   * Returns whether this process has chosen its incarnation, so that a higher one is not its own.
   */
  boolean hasChosenIncarnation() {
    return phase != Phase.READING_INCARNATION;
  }

  /** Discards the response of {@code peer}, which has restarted and may have forgotten it. */
  void discardResponse(int peer) {
    responses.remove(peer);
  }

  /** Returns whether the recovery waits for responses, and does not count this replica's disk. */
  boolean isWaitingForPeers() {
    return isCollectingResponses() && !isDiskTrusted;
  }

  /**
   * Explains why {@link #trustDisk} must not be called now, or returns empty.
   *
   * @param undecidedPeers see {@link ChainCheck#selectUndecidedPeers}
   */
  Optional<String> findTrustRefusal(IntPredicate isReachable, int undecidedPeers) {
    if (!isWaitingForPeers()) {
      return Optional.of("it is not waiting for its peers");
    }
    if (state.log.getVoterState().blank()) {
      return Optional.of("it started on an empty disk");
    }
    int voters = state.getMembership().getAllVoters();
    int peers =
        voters
            & (undecidedPeers
                | state.selectReplicas(
                    peer -> answeredPeers.contains(peer) && isReachable.test(peer)));
    int requiredCount = Integer.bitCount(voters) / 2;
    return state.getMembership().isQuorum(peers | 1 << state.self)
        ? Optional.empty()
        : Optional.of(
            Integer.bitCount(peers)
                + " of the "
                + Math.max(requiredCount, Integer.bitCount(peers) + 1)
                + " required peers have answered it");
  }

  /** Counts this replica as a member of its recovery quorum, until a recovery starts again. */
  void trustDisk() {
    isDiskTrusted = true;
    checkQuorum();
  }

  void handleTick() {
    if (isCollectingResponses()) {
      sendRequests();
      checkQuorum(); // The voters may have changed since the last response.
    } else if (phase == Phase.COPYING_LOG) {
      continueCopying();
    }
  }

  void handleRequest(int peer, RecoveryRequest request) {
    // A replica that knows that it has lost its state must not count toward a quorum.
    if (!state.log.getVoterState().blank()) {
      state.log.runWhenDurable(
          () ->
              state.sendMessage(
                  peer,
                  new RecoveryResponse(
                      state.createSenderState(),
                      request.nonce(),
                      state.getLastPosition(),
                      state.environment.getWallClockMillis())));
    }
  }

  void handleResponse(int peer, RecoveryResponse response) {
    if (isCollectingResponses() && response.nonce() == nonce) {
      responses.put(peer, response.lastPosition());
      answeredPeers.add(peer);
      checkQuorum();
    }
  }

  /** Finishes if the copy has reached its target, and journal time is known. */
  void checkProgress() {
    if (phase != Phase.COPYING_LOG
        || targetPosition.isAfter(state.getLastPosition())
        || !state.clock.canFinishRecovery(state.log.getLastBoundary().timeMillis())) {
      return;
    }
    phase = Phase.SAVING_STATE;
    long term = Math.max(state.getTerm(), state.getLastPosition().term());
    // Recording a vote for itself makes the replica refuse every candidate of this term.
    state.log.saveVoterState(
        new VoterState(
            term,
            state.self,
            state.log.getVoterState().incarnations(),
            false,
            state.getMembership()));
    long completedNonce = nonce;
    state.log.runWhenDurable(
        () -> {
          if (nonce == completedNonce) {
            phase = Phase.FINISHED;
            completionListener.run();
          }
        });
  }

  /** Returns whether the log may be replaced by that of a peer that is not the leader. */
  boolean isCopyingLog() {
    return phase == Phase.COPYING_LOG;
  }

  private boolean isCollectingResponses() {
    return phase == Phase.READING_INCARNATION || phase == Phase.ANNOUNCING_INCARNATION;
  }

  private void startRound(Phase round) {
    phase = round;
    nonce = state.createNonce();
    responses.clear();
    sendRequests();
    checkQuorum();
  }

  private void sendRequests() {
    state.broadcastMessage(
        new RecoveryRequest(state.createSenderState(), nonce),
        peer -> !responses.containsKey(peer));
  }

  private boolean isRecoveryQuorum(IntPredicate isMember) {
    return state.getMembership().getAllVoters() == 1 << state.self
        || state.getMembership().intersectsEveryMajority(state.selectReplicas(isMember));
  }

  private void checkQuorum() {
    if (!isRecoveryQuorum(
        replica -> responses.containsKey(replica) || (replica == state.self && isDiskTrusted))) {
      return;
    }
    if (phase == Phase.READING_INCARNATION) {
      state.saveIncarnation(state.self, state.getIncarnation(state.self) + 1);
      startRound(Phase.ANNOUNCING_INCARNATION);
      return;
    }
    targetPosition = state.getLastPosition();
    responses.forEach(
        (peer, position) -> {
          if (position.isAfter(targetPosition)) {
            targetPosition = position;
            source = peer;
          }
        });
    phase = Phase.COPYING_LOG;
    progressNanos = state.getRunningNanos();
    continueCopying();
  }

  private void continueCopying() {
    checkProgress();
    if (phase != Phase.COPYING_LOG || !targetPosition.isAfter(state.getLastPosition())) {
      return;
    }
    long nowNanos = state.getRunningNanos();
    if (progressIndex != state.log.getLastIndex()) {
      progressIndex = state.log.getLastIndex();
      progressNanos = nowNanos;
    }
    if (nowNanos - progressNanos > 8 * state.options.getRequestTimeoutNanos()
        && !fetcher.isReceivingSlowly()) {
      // The source has failed or lost the target. Any other quorum's target is equally safe.
      startRound(Phase.ANNOUNCING_INCARNATION);
    } else {
      fetcher.requestEntries(source);
    }
  }
}
