package com.rubicell.consensus;

import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a starting replica's log with its peers' before it exchanges any consensus message. A
 * log of another cluster could otherwise win with its higher term. Two logs have one origin if they
 * hold the same entry at any index, because the entry's hash covers all its predecessors. They have
 * two if a committed entry differs, or if their last committed entries fit no single chain. The
 * {@link LogOrigin} decides the other cases. See journal/node-identity.md.
 */
final class ChainCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChainCheck.class);
  private static final long PROBE_INTERVAL_NANOS = 100_000_000;
  private static final long MAX_SAMPLE_AGE_NANOS = 1_000_000_000;

  /** A majority of unverified logs waits this many probes for a verified peer to contradict it. */
  private static final int OBJECTION_PROBE_COUNT = 10;

  /** Asks for the hash of an entry from {@code firstIndex} to {@code lastIndex}. */
  @MessageId(30)
  record ChainProbe(long firstIndex, long commitIndex, long lastIndex) implements Message {}

  /**
   * The hash of entry {@code index}, which is 0 if the logs have no readable index in common.
   *
   * @param committed the sender's last committed entry
   * @param isRecovering whether the sender may lack entries that committed before it started
   */
  @MessageId(31)
  record ChainSample(
      boolean isVerified,
      boolean isEmpty,
      long index,
      Digest hash,
      @Since(3) Optional<EntryBoundary> committed,
      @Since(3) boolean isRecovering)
      implements Message {}

  private enum Result {
    /** Both logs hold the sampled entry. */
    SHARED_ENTRY,
    /** The sample proves nothing, and the {@link LogOrigin} needs no proof. */
    COMPATIBLE,
    /**
     * A recovering peer's log ends before this one starts. Either it lags, or this one is foreign.
     */
    LAGGING,
    MISMATCH;

    boolean isMatch() {
      return this == SHARED_ENTRY || this == COMPATIBLE;
    }
  }

  private record Comparison(ChainSample sample, Result result, long receiveNanos) {
    boolean hasVerifiedEntries() {
      return sample.isVerified() && !sample.isEmpty();
    }
  }

  private final ReplicaState state;
  private final Map<NodeId, Comparison> comparisons = new TreeMap<>();
  private Runnable verificationListener = () -> {};
  private LogOrigin origin = LogOrigin.UNKNOWN;
  private int probeCount;

  ChainCheck(ReplicaState state) {
    this.state = state;
    Set<NodeRole> roles = Set.of(state.environment.getNodeId().role());
    state.environment.registerHandler(ChainProbe.class, roles, this::handleProbe);
    state.environment.registerHandler(ChainSample.class, roles, this::handleSample);
  }

  void start(LogOrigin logOrigin, Runnable listener) {
    origin = logOrigin;
    verificationListener = listener;
    state.isChainVerified = false;
    if (state.log.getLastIndex() == 0 || state.getPeers().isEmpty()) {
      finish();
    }
    sendProbes();
  }

  /**
   * Returns the running peers with entries, as a bitmap, while the check waits, as it does if they
   * all lag. The result is 0 if any peer's log contradicts this one.
   */
  int selectUndecidedPeers() {
    if (state.isChainVerified || countResults(Result.MISMATCH) > 0) {
      return 0;
    }
    long minReceiveNanos = state.getRunningNanos() - MAX_SAMPLE_AGE_NANOS;
    return comparisons.entrySet().stream()
        .filter(
            entry ->
                !entry.getValue().sample().isEmpty()
                    && entry.getValue().receiveNanos() >= minReceiveNanos)
        .mapToInt(entry -> 1 << entry.getKey().index())
        .reduce(0, (first, second) -> first | second);
  }

  /** Ends the check, because an administrator asserts that the disk is this replica's own. */
  void trustLog() {
    if (!state.isChainVerified) {
      finish();
    }
  }

  private void sendProbes() {
    if (!state.isChainVerified) {
      probeCount++;
      var probe =
          new ChainProbe(
              state.log.getFirstIndex(), state.log.getCommitIndex(), state.log.getLastIndex());
      state.getPeers().forEach(peer -> state.environment.send(peer, probe));
      state.environment.schedule(PROBE_INTERVAL_NANOS, this::sendProbes);
    }
  }

  private void handleProbe(NodeId peer, ChainProbe probe) {
    long firstIndex = Math.max(probe.firstIndex(), state.log.getFirstIndex());
    long lastIndex = Math.min(probe.lastIndex(), state.log.getLastIndex());
    if (firstIndex > lastIndex) {
      sendSample(peer, 0, Digest.ZERO);
    } else {
      // Uncommitted entries may differ within one journal.
      long index =
          Math.clamp(
              Math.min(probe.commitIndex(), state.log.getCommitIndex()), firstIndex, lastIndex);
      readHash(
          index, hash -> sendSample(peer, hash.isPresent() ? index : 0, hash.orElse(Digest.ZERO)));
    }
  }

  private void sendSample(NodeId peer, long index, Digest hash) {
    state.environment.send(
        peer,
        new ChainSample(
            state.isChainVerified,
            state.log.getLastIndex() == 0,
            index,
            hash,
            Optional.of(state.log.getCommitBoundary()),
            state.getRole() == ReplicaRole.RECOVERING));
  }

  private void handleSample(NodeId peer, ChainSample sample) {
    long nowNanos = state.getRunningNanos();
    if (sample.index() == 0) {
      addComparison(
          peer, new Comparison(sample, compareSample(sample, Optional.empty()), nowNanos));
    } else {
      readHash(
          sample.index(),
          hash ->
              addComparison(peer, new Comparison(sample, compareSample(sample, hash), nowNanos)));
    }
  }

  /** {@code ownHash} is that of this log's entry at the sample's index, if it is readable. */
  private Result compareSample(ChainSample sample, Optional<Digest> ownHash) {
    EntryBoundary own = state.log.getCommitBoundary();
    EntryBoundary other = sample.committed().orElseThrow();
    if (own.contradictsEntry(other.index(), other.term(), other.timeMillis())) {
      return Result.MISMATCH;
    }
    if (ownHash.equals(Optional.of(sample.hash()))) {
      return Result.SHARED_ENTRY;
    }
    if (origin == LogOrigin.UNKNOWN
        || (ownHash.isPresent() && sample.index() <= Math.min(own.index(), other.index()))) {
      return Result.MISMATCH;
    }
    // Only a gap after a peer's committed entries can make the peer discard them.
    if (origin == LogOrigin.MARKED
        || sample.isEmpty()
        || other.index() >= Math.min(own.index(), state.log.getFirstIndex() - 1)) {
      return Result.COMPATIBLE;
    }
    return sample.isRecovering() ? Result.LAGGING : Result.MISMATCH;
  }

  private void readHash(long index, Consumer<Optional<Digest>> callback) {
    if (state.log.isCachedAfter(index) && index <= state.log.getLastIndex()) {
      callback.accept(Optional.of(state.log.getBoundary(index).hash()));
    } else {
      state.log.readEntries(
          index,
          index,
          1,
          entries ->
              callback.accept(
                  entries.stream().findFirst().map(entry -> entry.header().computeHash())));
    }
  }

  private void addComparison(NodeId peer, Comparison comparison) {
    if (state.isChainVerified) {
      return;
    }
    if (comparisons.put(peer, comparison) == null) {
      probeCount = 0;
      if (comparison.result() == Result.LAGGING) {
        LOGGER.warn(
            "The log of {} ends before this one starts. If no other peer verifies this log, run"
                + " 'rubicell cluster resume' for this node, unless its data is another cluster's",
            peer);
      }
    }
    List<NodeId> differingPeers =
        comparisons.entrySet().stream()
            .filter(entry -> entry.getValue().result() == Result.MISMATCH)
            .map(Map.Entry::getKey)
            .toList();
    if (comparison.result().isMatch() && comparison.hasVerifiedEntries()) {
      finish();
    } else if (!state.hasQuorum(each -> !differingPeers.contains(state.replicas.get(each)))) {
      throw new IllegalStateException(
          "the log of "
              + state.environment.getNodeId()
              + " shares no entry with those of "
              + differingPeers
              + ", so it may belong to another cluster; if theirs are right, move this node's data directory aside");
    } else if (hasMajority() && (origin == LogOrigin.MARKED || !mayBeContradicted())) {
      finish();
    }
  }

  /** Lagging peers count once another peer shares an entry with this log. */
  private boolean hasMajority() {
    boolean countsLagging = countResults(Result.SHARED_ENTRY) > 0;
    return state.hasQuorum(
        replica -> {
          Comparison peer = comparisons.get(state.replicas.get(replica));
          return replica == state.self
              || (peer != null
                  && (peer.result().isMatch()
                      || (countsLagging && peer.result() == Result.LAGGING)));
        });
  }

  private long countResults(Result result) {
    return comparisons.values().stream()
        .filter(comparison -> comparison.result() == result)
        .count();
  }

  private boolean mayBeContradicted() {
    return (comparisons.size() < state.getPeers().size() && probeCount < OBJECTION_PROBE_COUNT)
        || comparisons.values().stream()
            .anyMatch(
                comparison ->
                    comparison.hasVerifiedEntries() && comparison.result() == Result.MISMATCH);
  }

  private void finish() {
    state.isChainVerified = true;
    verificationListener.run();
  }
}
