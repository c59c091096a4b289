package com.rubicell.consensus;

import static com.rubicell.consensus.RoundTripMeter.UNREACHABLE_MILLIS;

import com.rubicell.consensus.ReplicaMessage.ForwardedRoundTrips;
import com.rubicell.consensus.ReplicaMessage.RoundTripEcho;
import com.rubicell.consensus.ReplicaMessage.RoundTripProbe;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Finds a follower that would serve api nodes and gateways clearly better than the leader.
 *
 * <p>Those clients report their round trip to every replica, and each replica its own to a
 * majority. A replica's service time is the sum of the two. A delay that all replicas share causes
 * no handover, and one that comes with the leadership causes only one. See
 * journal/leader-placement.md.
 */
final class LeaderPlacement {
  /**
   * How long a follower must stay better. It covers three reports of a gateway, and ends before an
   * api node refuses a request that has waited a second for the leader.
   */
  private static final long HOLD_NANOS = 750_000_000;

  /**
   * From this length on, a stall makes api nodes report this replica as unreachable. Those reports
   * can wait behind other input until long after it.
   */
  private static final int MIN_SILENT_STALL_MILLIS = 80;

  private static final long REPORT_LIFETIME_NANOS = 5 * RoundTripMeter.PROBE_INTERVAL_NANOS;

  /**
   * A replica that served poorly despite short round trips counts as that slow for this long. If
   * the fault follows the leadership, each replica is therefore tried once in this time.
   */
  private static final long PENALTY_NANOS = 60_000_000_000L;

  /**
   * Added to the service time of a replica under which seals or statements would stop. It exceeds
   * the round trips of working links, and is below the cost of an unreachable api node or gateway.
   */
  private static final int SETTLEMENT_CUT_MILLIS = 500;

  /** Round trips that grow within this time of a leadership's start are put down to its work. */
  private static final long ONSET_NANOS = 2_000_000_000;

  /** They then cause no handover for this long, since a successor would have the same work. */
  private static final long WORK_HOLD_NANOS = 30_000_000_000L;

  /** A choice among successors costs no handover, so it needs only 5 ms of the 25. */
  private static final int SUCCESSOR_MARGIN_DIVISOR = 5;

  /** The follower that should lead, and the reason for the log. */
  record Handover(int successor, String reason) {}

  private record ClientReport(int[] roundTripsMillis, int serviceMillis, long receiveNanos) {}

  private final ReplicaState state;
  private final StallMonitor stalls;
  private final RoundTripMeter peerLinks;
  private final int[] majorityMillisByReplica;
  private final Map<NodeId, ClientReport> reportByClient = new TreeMap<>();

  /** The last running time at which no follower was clearly better. */
  private long unchallengedNanos;

  private long leadershipNanos;
  private long followerServiceMillis;
  private long workHoldEndNanos;
  private boolean reachesDispatch = true;
  private int penaltyMillis;
  private long penaltyEndNanos;

  LeaderPlacement(ReplicaState state, StallMonitor stalls, RoundTripMeter peerLinks) {
    this.state = state;
    this.stalls = stalls;
    this.peerLinks = peerLinks;
    majorityMillisByReplica = new int[state.replicas.size()];
    Arrays.fill(majorityMillisByReplica, UNREACHABLE_MILLIS);
  }

  void setReachesDispatch(boolean reachesDispatch) {
    this.reachesDispatch = reachesDispatch;
  }

  void startLeadership() {
    leadershipNanos = state.getRunningNanos();
    unchallengedNanos = leadershipNanos;
    workHoldEndNanos = leadershipNanos;
    followerServiceMillis =
        reportByClient.isEmpty() ? UNREACHABLE_MILLIS : computeServiceMillis(state.self);
  }

  void probePeers() {
    long nowNanos = state.getRunningNanos();
    reportByClient
        .values()
        .removeIf(report -> nowNanos - report.receiveNanos() > REPORT_LIFETIME_NANOS);
    long probeNanos = peerLinks.recordProbe(state.getMembers(), state.getMembership());
    majorityMillisByReplica[state.self] =
        peerLinks.getMajorityMillis() + (reachesDispatch ? 0 : SETTLEMENT_CUT_MILLIS);
    state.broadcastMessage(
        new RoundTripProbe(
            state.createSenderState(),
            probeNanos,
            Math.max(
                majorityMillisByReplica[state.self],
                nowNanos < penaltyEndNanos ? penaltyMillis : 0),
            state.environment.getWallClockMillis()),
        peer -> true);
  }

  void handleProbe(int peer, RoundTripProbe probe) {
    majorityMillisByReplica[peer] = probe.majorityMillis();
    state.sendMessage(peer, new RoundTripEcho(state.createSenderState(), probe.probeNanos()));
  }

  /** Records a client's report, and forwards it to a leader that the client cannot reach. */
  void handleReport(NodeId client, int[] roundTripsMillis, int serviceMillis) {
    if (recordReport(client, roundTripsMillis, serviceMillis)) {
      state
          .findLeader(state.options.electionTimeoutNanos())
          .filter(leader -> roundTripsMillis[leader.index()] == UNREACHABLE_MILLIS)
          .ifPresent(
              leader ->
                  state.sendMessage(
                      leader.index(),
                      new ForwardedRoundTrips(
                          state.createSenderState(), client, roundTripsMillis)));
    }
  }

  /** Returns false if the report is empty, or may describe a stall of this replica. */
  boolean recordReport(NodeId client, int[] roundTripsMillis, int serviceMillis) {
    if (roundTripsMillis.length != state.replicas.size()) {
      reportByClient.remove(client);
      return false;
    }
    if (stalls.hasJustResumed()) {
      // Otherwise repeated stalls would preserve a report that describes the first one.
      ClientReport previous = reportByClient.get(client);
      if (previous != null
          && previous.roundTripsMillis()[state.self] == UNREACHABLE_MILLIS
          && roundTripsMillis[state.self] != UNREACHABLE_MILLIS) {
        reportByClient.remove(client);
      }
      return false;
    }
    reportByClient.put(
        client, new ClientReport(roundTripsMillis, serviceMillis, state.getRunningNanos()));
    return true;
  }

  /**
   * Returns the eligible voter with the shortest service time, or {@link ReplicaState#NO_REPLICA}.
   * Among those that are nearly equal it is the first in cyclic order.
   */
  int findBestPeer(IntPredicate isEligible) {
    int bestPeer = ReplicaState.NO_REPLICA;
    long bestMillis = Long.MAX_VALUE;
    int marginMillis = state.options.getSlowRoundTripMillis() / SUCCESSOR_MARGIN_DIVISOR;
    for (int offset = 1; offset < state.replicas.size(); offset++) {
      int peer = (state.self + offset) % state.replicas.size();
      if (state.getMembership().hasVoter(peer)
          && isEligible.test(peer)
          && computeServiceMillis(peer) < bestMillis - marginMillis) {
        bestPeer = peer;
        bestMillis = computeServiceMillis(peer);
      }
    }
    return bestPeer;
  }

  /** Must be called on each tick of the leader. */
  Optional<Handover> findHandover(long entryDelayMillis, IntPredicate isEligible) {
    int timeoutMillis = (int) (state.options.electionTimeoutNanos() / 1_000_000);
    boolean areEntriesLate = entryDelayMillis > timeoutMillis;
    int observedMillis = Math.max(computeObservedMillis(), areEntriesLate ? timeoutMillis : 0);
    // A successor would have the same work, so the time for which this leader is busy is excused.
    long serviceMillis = computeServiceMillis(state.self);
    long ownMillis = Math.max(serviceMillis, observedMillis) - stalls.getLongestRecentStallMillis();
    long nowNanos = state.getRunningNanos();
    if (nowNanos - leadershipNanos < ONSET_NANOS
        && serviceMillis > followerServiceMillis + state.options.getSlowRoundTripMillis()) {
      workHoldEndNanos = leadershipNanos + WORK_HOLD_NANOS;
    }
    if (ownMillis <= state.options.getSlowRoundTripMillis()
        || findBestPeer(peer -> isClearlyBetter(peer, ownMillis)) == ReplicaState.NO_REPLICA) {
      unchallengedNanos = nowNanos;
      return Optional.empty();
    }
    boolean hasHeld = nowNanos - unchallengedNanos >= HOLD_NANOS && nowNanos >= workHoldEndNanos;
    boolean isCutOff =
        isCutOff(state.self) && stalls.getLongestRecentStallMillis() < MIN_SILENT_STALL_MILLIS;
    int successor =
        findBestPeer(
            peer ->
                (hasHeld || (isCutOff && !isCutOff(peer)))
                    && isEligible.test(peer)
                    && isClearlyBetter(peer, ownMillis));
    if (successor == ReplicaState.NO_REPLICA) {
      return Optional.empty();
    }
    if (isClearlyBetter(successor, computeServiceMillis(state.self))) {
      return Optional.of(new Handover(successor, describeAdvantage(successor)));
    }
    penaltyMillis = 2 * observedMillis;
    penaltyEndNanos = nowNanos + PENALTY_NANOS;
    return Optional.of(
        new Handover(
            successor,
            areEntriesLate
                ? "its entries reach a majority late"
                : "no gateway gets its grants in time"));
  }

  /** Returns the service time that the best-served gateway has observed, or 0 without a gateway. */
  private int computeObservedMillis() {
    int leastMillis = Integer.MAX_VALUE;
    for (Map.Entry<NodeId, ClientReport> entry : reportByClient.entrySet()) {
      if (entry.getKey().role() == NodeRole.GATEWAY) {
        leastMillis = Math.min(leastMillis, entry.getValue().serviceMillis());
      }
    }
    return leastMillis == Integer.MAX_VALUE ? 0 : leastMillis;
  }

  private boolean isClearlyBetter(int replica, long otherMillis) {
    return computeServiceMillis(replica) < otherMillis - state.options.getSlowRoundTripMillis();
  }

  /** Returns whether {@code replica} is unreachable for all api nodes or for all gateways. */
  private boolean isCutOff(int replica) {
    return computeClientMillis(replica) == UNREACHABLE_MILLIS;
  }

  private long computeServiceMillis(int replica) {
    boolean stopsSettlement =
        listUnreachableClients(replica).stream().anyMatch(client -> !isLatencySensitive(client));
    return majorityMillisByReplica[replica]
        + computeClientMillis(replica)
        + (stopsSettlement ? SETTLEMENT_CUT_MILLIS : 0);
  }

  /** Other clients, which are settlers and metering replicas, need only reach the leader. */
  static boolean isLatencySensitive(NodeId client) {
    return client.role() == NodeRole.API || client.role() == NodeRole.GATEWAY;
  }

  private List<NodeId> listUnreachableClients(int replica) {
    return reportByClient.entrySet().stream()
        .filter(entry -> entry.getValue().roundTripsMillis()[replica] == UNREACHABLE_MILLIS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the mean round trip of api nodes and gateways. Dispatch needs both roles, however few
   * nodes one has, so the result is at least the round trip of each role's nearest node.
   */
  private long computeClientMillis(int replica) {
    long sumMillis = 0;
    int clientCount = 0;
    int[] nearestMillisByRole = new int[NodeRole.values().length];
    Arrays.fill(nearestMillisByRole, Integer.MAX_VALUE);
    for (Map.Entry<NodeId, ClientReport> entry : reportByClient.entrySet()) {
      if (!isLatencySensitive(entry.getKey())) {
        continue;
      }
      clientCount++;
      int millis = entry.getValue().roundTripsMillis()[replica];
      int role = entry.getKey().role().ordinal();
      sumMillis += millis;
      nearestMillisByRole[role] = Math.min(nearestMillisByRole[role], millis);
    }
    long clientMillis = sumMillis / Math.max(1, clientCount);
    for (int nearestMillis : nearestMillisByRole) {
      if (nearestMillis != Integer.MAX_VALUE) {
        clientMillis = Math.max(clientMillis, nearestMillis);
      }
    }
    return clientMillis;
  }

  private String describeAdvantage(int successor) {
    if (!reachesDispatch) {
      return "this replica reaches no majority of the dispatch replicas";
    }
    List<NodeId> unreachableClients = listUnreachableClients(state.self);
    return unreachableClients.isEmpty()
        ? "this host is slow: its round trips to the clients and to a majority take "
            + computeServiceMillis(state.self)
            + " ms, against "
            + computeServiceMillis(successor)
            + " ms"
        : "this replica is unreachable for " + unreachableClients;
  }
}
