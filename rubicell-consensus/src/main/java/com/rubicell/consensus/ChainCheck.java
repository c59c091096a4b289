package com.rubicell.consensus;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Proves that a log of unknown origin belongs to this journal before its replica exchanges any
 * consensus message. Two logs have one origin if they hold the same entry at any index, because the
 * entry's hash covers all its predecessors. A log of another cluster could otherwise win with its
 * higher term. See journal/node-identity.md.
 */
final class ChainCheck {
  private static final long PROBE_INTERVAL_NANOS = 100_000_000;

  /** A majority of unverified logs waits this many probes for a verified peer to contradict it. */
  private static final int OBJECTION_PROBE_COUNT = 10;

  /** Asks for the hash of an entry from {@code firstIndex} to {@code lastIndex}. */
  @MessageId(30)
  record ChainProbe(long firstIndex, long commitIndex, long lastIndex) implements Message {}

  /** The hash of entry {@code index}, which is 0 if the logs have no index in common. */
  @MessageId(31)
  record ChainSample(boolean isVerified, boolean isEmpty, long index, Digest hash)
      implements Message {}

  private record Comparison(ChainSample sample, boolean matches) {}

  private final ReplicaState state;
  private final Map<NodeId, Comparison> comparisons = new TreeMap<>();
  private Runnable verificationListener = () -> {};
  private int probeCount;

  ChainCheck(ReplicaState state) {
    this.state = state;
    Set<NodeRole> roles = Set.of(state.environment.getNodeId().role());
    state.environment.registerHandler(ChainProbe.class, roles, this::handleProbe);
    state.environment.registerHandler(ChainSample.class, roles, this::handleSample);
  }

  void start(Runnable listener) {
    verificationListener = listener;
    state.isChainVerified = false;
    if (state.log.getLastIndex() == 0) {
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
      readHash(index, hash -> sendSample(peer, index, hash));
    }
  }

  private void sendSample(NodeId peer, long index, Digest hash) {
    state.environment.send(
        peer, new ChainSample(state.isChainVerified, state.log.getLastIndex() == 0, index, hash));
  }

  private void handleSample(NodeId peer, ChainSample sample) {
    if (sample.index() == 0) {
      addComparison(peer, new Comparison(sample, false));
    } else {
      readHash(
          sample.index(),
          hash -> addComparison(peer, new Comparison(sample, hash.equals(sample.hash()))));
    }
  }

  private void readHash(long index, Consumer<Digest> callback) {
    if (state.log.isCachedAfter(index) && index <= state.log.getLastIndex()) {
      callback.accept(state.log.getBoundary(index).hash());
    } else {
      state.log.readEntries(
          index,
          index,
          1,
          entries -> entries.forEach(entry -> callback.accept(entry.header().computeHash())));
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
    if ((comparison.matches() && comparison.sample().isVerified())
        || (hasMajority && !mayBeContradicted())) {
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
