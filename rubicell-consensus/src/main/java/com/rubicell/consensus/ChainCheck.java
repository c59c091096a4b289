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

/**
 * Compares a starting replica's log with its peers' before it exchanges any consensus message. A
 * log of another cluster could otherwise win with its higher term. Two logs have one origin if they
 * hold the same entry at any index, because the entry's hash covers all its predecessors. They have
 * two if a committed entry differs, or if their last committed entries fit no single chain. The
 * {@link LogOrigin} decides the other cases. See journal/node-identity.md.
 */
final class ChainCheck {
  private static final long PROBE_INTERVAL_NANOS = 100_000_000;

  /** A majority of unverified logs waits this many probes for a verified peer to contradict it. */
  private static final int OBJECTION_PROBE_COUNT = 10;

  /** Asks for the hash of an entry from {@code firstIndex} to {@code lastIndex}. */
  @MessageId(30)
  record ChainProbe(long firstIndex, long commitIndex, long lastIndex) implements Message {}

  /**
   * The hash of entry {@code index}, which is 0 if the logs have no readable index in common.
   *
   * @param committed the sender's last committed entry
   */
  @MessageId(31)
  record ChainSample(
      boolean isVerified,
      boolean isEmpty,
      long index,
      Digest hash,
      @Since(3) Optional<EntryBoundary> committed)
      implements Message {}

  private record Comparison(ChainSample sample, boolean matches) {}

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
    if (state.log.getLastIndex() == 0 || state.replicas.size() == 1) {
      finish();
    }
    sendProbes();
  }

  private void sendProbes() {
    if (!state.isChainVerified) {
      probeCount++;
      var probe =
          new ChainProbe(
              state.log.getFirstIndex(), state.log.getCommitIndex(), state.log.getLastIndex());
      state.replicas.stream()
          .filter(peer -> !peer.equals(state.environment.getNodeId()))
          .forEach(peer -> state.environment.send(peer, probe));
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
            Optional.of(state.log.getCommitBoundary())));
  }

  private void handleSample(NodeId peer, ChainSample sample) {
    if (sample.index() == 0) {
      addComparison(peer, new Comparison(sample, isMatch(sample, Optional.empty())));
    } else {
      readHash(
          sample.index(),
          hash -> addComparison(peer, new Comparison(sample, isMatch(sample, hash))));
    }
  }

  /** {@code ownHash} is that of this log's entry at the sample's index, if it is readable. */
  private boolean isMatch(ChainSample sample, Optional<Digest> ownHash) {
    EntryBoundary own = state.log.getCommitBoundary();
    EntryBoundary other = sample.committed().orElseThrow();
    if (own.contradictsEntry(other.index(), other.term(), other.timeMillis())) {
      return false;
    }
    if (ownHash.equals(Optional.of(sample.hash()))) {
      return true;
    }
    if (ownHash.isPresent() && sample.index() <= Math.min(own.index(), other.index())) {
      return false;
    }
    return switch (origin) {
      case UNKNOWN -> false;
      case PRESUMED -> own.index() <= other.index();
      case MARKED -> true;
    };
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
    }
    List<NodeId> differingPeers =
        comparisons.entrySet().stream()
            .filter(entry -> !entry.getValue().matches())
            .map(Map.Entry::getKey)
            .toList();
    boolean hasMajority = 1 + comparisons.size() - differingPeers.size() >= state.getMajority();
    if ((comparison.matches() && comparison.sample().isVerified() && !comparison.sample().isEmpty())
        || (hasMajority && (origin == LogOrigin.MARKED || !mayBeContradicted()))) {
      finish();
    } else if (state.replicas.size() - differingPeers.size() < state.getMajority()) {
      throw new IllegalStateException(
          "the log of "
              + state.environment.getNodeId()
              + " shares no entry with those of "
              + differingPeers
              + ", so it may belong to another cluster; if theirs are right, move this node's data directory aside");
    }
  }

  private boolean mayBeContradicted() {
    return (comparisons.size() < state.replicas.size() - 1 && probeCount < OBJECTION_PROBE_COUNT)
        || comparisons.values().stream()
            .anyMatch(
                comparison -> comparison.sample().isVerified() && !comparison.sample().isEmpty());
  }

  private void finish() {
    state.isChainVerified = true;
    verificationListener.run();
  }
}
