package com.rubicell.settler;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.query.SettlerClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tracks whether this settler reaches its peers and the dispatch journal. It counts probes instead
 * of time, so a pause of this process is not taken for a partition. Thread-safe.
 */
final class Reachability {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A peer is unreachable by the time that a query to it times out. */
  private static final int UNREACHABLE_PROBE_COUNT = 6;

  private final Map<NodeId, Long> lastAnsweredProbeByPeer = new TreeMap<>();
  private long probeNumber = UNREACHABLE_PROBE_COUNT;
  private long lastDispatchProbe;

  Reachability(
      Environment environment,
      List<NodeId> peers,
      SettlerClient client,
      BooleanSupplier reachesDispatchMajority) {
    peers.forEach(peer -> lastAnsweredProbeByPeer.put(peer, 0L));
    environment.scheduleRepeating(
        PROBE_INTERVAL_NANOS,
        () -> {
          startProbe(reachesDispatchMajority.getAsBoolean());
          client.sendProbe(this::recordAnswer);
        });
  }

  synchronized List<String> listUnreachablePeers() {
    return lastAnsweredProbeByPeer.entrySet().stream()
        .filter(peer -> probeNumber - peer.getValue() >= UNREACHABLE_PROBE_COUNT)
        .map(peer -> peer.getKey().toString())
        .toList();
  }

  synchronized boolean reachesSettlerMajority() {
    int settlerCount = lastAnsweredProbeByPeer.size() + 1;
    return settlerCount - listUnreachablePeers().size() > settlerCount / 2;
  }

  synchronized Optional<String> findFailure() {
    if (probeNumber - lastDispatchProbe >= UNREACHABLE_PROBE_COUNT) {
      return Optional.of("no majority of the dispatch replicas answers");
    }
    return reachesSettlerMajority()
        ? Optional.empty()
        : Optional.of("no answer from " + listUnreachablePeers());
  }

  private synchronized void startProbe(boolean reachesDispatchMajority) {
    probeNumber++;
    if (reachesDispatchMajority) {
      lastDispatchProbe = probeNumber;
    }
  }

  private synchronized void recordAnswer(NodeId peer) {
    lastAnsweredProbeByPeer.replace(peer, probeNumber);
  }
}
