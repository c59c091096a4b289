package com.rubicell.simulation;

import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** One fault on one node, against all its peers or those of one role, that lasts for minutes. */
final class HeldFault {
  /** The time that a cluster has to route around a node. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(3);

  /**
   * Covers a client's timeouts and backoffs, and the end of the leases from its previous gateway.
   */
  private static final Duration GATEWAY_RECOVERY_TIME = Duration.ofSeconds(30);

  private enum Kind {
    DELAY,
    LOSS,
    LOW_BANDWIDTH,
    OUTBOUND_PARTITION,
    INBOUND_PARTITION,
    PARTITION,
    REPEATED_PAUSE,
    SLOW_DISK,
    FULL_DISK
  }

  private enum Target {
    DISPATCH_LEADER,
    DISPATCH_FOLLOWER,
    METERING_LEADER,
    METERING_FOLLOWER,
    GATEWAY,
    API,
    SETTLER
  }

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final SimulatedNetwork network;
  private final Target target;
  private final SimulatedNode node;
  private final Kind kind;
  private final List<NodeRole> peerRoles;
  private boolean hasEnded;

  HeldFault(RunContext context, SimulatedCluster cluster, FaultInjector faults) {
    this.context = context;
    this.cluster = cluster;
    this.faults = faults;
    network = context.simulation().getNetwork();
    target =
        context.drawElement(
            context.drawBoolean(0.5)
                ? List.of(Target.values())
                : List.of(Target.DISPATCH_LEADER, Target.METERING_LEADER, Target.GATEWAY));
    node = selectNode();
    kind =
        context.drawElement(
            Stream.concat(Stream.of(Kind.DELAY, Kind.DELAY), Arrays.stream(Kind.values()))
                .filter(
                    candidate ->
                        node instanceof ReplicaNode || candidate.compareTo(Kind.SLOW_DISK) < 0)
                .toList());
    List<NodeRole> roles = listPeerRoles(node.nodeId.role());
    peerRoles =
        kind.compareTo(Kind.PARTITION) > 0 || context.drawBoolean(0.3)
            ? roles
            : List.of(context.drawElement(roles));
  }

  void runScenario(LivenessChecker liveness) {
    context.statistics().incrementCount("held faults: " + kind.name().toLowerCase(Locale.ROOT));
    String description =
        kind
            + startFault()
            + " on "
            + target
            + " "
            + node.nodeId
            + " against "
            + (peerRoles.size() == 1 ? peerRoles.getFirst() : "all");
    context.traceEvent(() -> "fault " + description);
    restartNodeRepeatedly();
    liveness.runUncheckedLoad(target == Target.GATEWAY ? GATEWAY_RECOVERY_TIME : RECOVERY_TIME);
    liveness.checkService(
        description, Duration.ofSeconds(context.getRandom().nextInt(60, 180)), _ -> true);
    hasEnded = true;
    network.resetAllLinks();
  }

  private static List<NodeRole> listPeerRoles(NodeRole role) {
    return switch (role) {
      case DISPATCH -> List.of(NodeRole.values());
      case METERING ->
          List.of(NodeRole.DISPATCH, NodeRole.METERING, NodeRole.GATEWAY, NodeRole.SETTLER);
      case GATEWAY -> List.of(NodeRole.DISPATCH, NodeRole.METERING, NodeRole.GATEWAY);
      case SETTLER -> List.of(NodeRole.DISPATCH, NodeRole.METERING);
      case API -> List.of(NodeRole.DISPATCH);
    };
  }

  private SimulatedNode selectNode() {
    int shardJournalId = context.getRandom().nextInt(1, cluster.getJournalCount());
    return switch (target) {
      case DISPATCH_LEADER -> selectReplica(JournalIds.DISPATCH, true);
      case DISPATCH_FOLLOWER -> selectReplica(JournalIds.DISPATCH, false);
      case METERING_LEADER -> selectReplica(shardJournalId, true);
      case METERING_FOLLOWER -> selectReplica(shardJournalId, false);
      case GATEWAY -> context.drawElement(cluster.gateways);
      case API -> context.drawElement(cluster.apis);
      case SETTLER -> cluster.settler;
    };
  }

  private ReplicaNode selectReplica(int journalId, boolean isLeader) {
    return context.drawElement(
        cluster.listReplicas(journalId).stream()
            .filter(replica -> replica.isLeader() == isLeader)
            .toList());
  }

  /** Returns a description of the fault's magnitude. */
  private String startFault() {
    NodeId nodeId = node.nodeId;
    List<NodeId> peers =
        cluster.nodes.stream()
            .map(other -> other.nodeId)
            .filter(peer -> !peer.equals(nodeId) && peerRoles.contains(peer.role()))
            .toList();
    return switch (kind) {
      case DELAY -> {
        Duration delay = Duration.ofMillis(context.drawElement(List.of(30, 70, 140, 300, 1000)));
        peers.forEach(peer -> network.setLinkDelay(nodeId, peer, delay));
        yield " of " + delay;
      }
      case LOSS -> {
        double probability = context.drawElement(List.of(0.01, 0.05, 0.2));
        network.addFilter(
            (source, destination, _) ->
                hasEnded
                    || !source.equals(nodeId)
                    || !peers.contains(destination)
                    || !context.drawBoolean(probability));
        yield " of " + probability;
      }
      case LOW_BANDWIDTH -> {
        int bytesPerSecond = context.drawElement(List.of(1_000, 10_000, 100_000));
        peers.forEach(peer -> network.setLinkBandwidth(nodeId, peer, bytesPerSecond));
        yield " of " + bytesPerSecond + " B/s";
      }
      case OUTBOUND_PARTITION, INBOUND_PARTITION, PARTITION -> {
        if (kind != Kind.INBOUND_PARTITION) {
          peers.forEach(peer -> network.blockLink(nodeId, peer));
        }
        if (kind != Kind.OUTBOUND_PARTITION) {
          peers.forEach(peer -> network.blockLink(peer, nodeId));
        }
        yield "";
      }
      case REPEATED_PAUSE -> {
        faults.pauseRepeatedly(node, Long.MAX_VALUE);
        yield "";
      }
      case SLOW_DISK -> {
        Duration latency = Duration.ofMillis(context.drawElement(List.of(50, 500, 5000)));
        ((ReplicaNode) node).getDisk().setLatency(latency.dividedBy(2), latency);
        yield " of " + latency;
      }
      case FULL_DISK -> {
        long freeBytes = context.drawElement(List.of(0L, 200_000L, 800_000L));
        ((ReplicaNode) node).getDisk().setFreeBytes(freeBytes);
        yield " with " + freeBytes + " bytes free";
      }
    };
  }

  /** Acts as the service manager of a node that stops on its full disk. */
  private void restartNodeRepeatedly() {
    if (!hasEnded) {
      if (node.isCrashed()) {
        node.restartProcess();
      }
      context.scheduleWithin(2000, this::restartNodeRepeatedly);
    }
  }
}
