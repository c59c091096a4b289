package com.rubicell.simulation;

import com.rubicell.consensus.ReplicaMessage;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.CutResponse;
import com.rubicell.metering.UploadCommitted;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.NetworkConditions;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Injects the faults of one run. Each seed enables its own subset of the kinds and its own rate, so
 * that no kind always masks another.
 *
 * <p>Faults stay inside docs/fault-model.md: in each journal, one replica at a time lacks state
 * that it had made durable, and one has a wrong wall clock.
 */
final class FaultInjector {

  private static final long AMPLE_FREE_BYTES = 1L << 40;

  private enum Fault {
    PAUSE,
    LONG_PAUSE,
    KILL,
    POWER_LOSS,
    CLUSTER_POWER_LOSS,
    ORDERLY_RESTART,
    DISK_ROLLBACK,
    EMPTY_DISK,
    BIT_ROT,
    FAILED_FSYNC,
    FULL_DISK,
    SLOW_DISK,
    ISOLATION,
    PARTITION,
    ONE_WAY_PARTITION,
    PARTIAL_PARTITION,
    UNRELIABLE_NETWORK,
    CLOCK_JUMP,
    BATTERY_REBOOT,
    BATTERY_RECONNECT,
    BATTERY_OUTAGE,
    BATTERY_LINK_STALL,
    BATTERY_SLOW_LINK,
    BATTERY_EMPTY_OR_FULL,
    BATTERY_NOT_DELIVERING,
    READING_REPLAY,
    REPEATED_LEADER_ISOLATION,
    GATEWAY_LOSS_WITH_SETPOINTS_IN_FLIGHT,
    REPEATED_PAUSE,
    ROLE_PARTITION,
    BATTERY_AT_RATED_POWER,
    WITHHELD_READINGS,
    BATTERY_NARROW_LINK
  }

  private record Partition(Set<NodeId> sources, Set<NodeId> destinations) {}

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final Map<Integer, ReplicaNode> damagedReplicaByJournal = new HashMap<>();
  private final Map<Integer, ReplicaNode> wrongClockByJournal = new HashMap<>();
  private final Set<SimulatedNode> wrongClockNodes = new LinkedHashSet<>();
  private double targetedFaultProbability;
  private final Duration normalDiskLatency;
  private final SimulatedOperator operator;
  private final long maxFaultMillis;
  private boolean stopped;

  FaultInjector(RunContext context, SimulatedCluster cluster, SimulatedOperator operator) {
    this.operator = operator;
    this.maxFaultMillis = context.drawElement(List.of(1000, 4000, 16_000));
    this.context = context;
    this.cluster = cluster;
    this.network = context.simulation().getNetwork();

    double enabledFraction = context.drawElement(List.of(0.1, 0.3, 0.6));
    while (enabledFaults.isEmpty()) {
      Arrays.stream(Fault.values())
          .filter(_ -> context.drawBoolean(enabledFraction))
          .forEach(enabledFaults::add);
    }
    this.normalDiskLatency = Duration.ofMillis(context.drawElement(List.of(1, 3, 20)));

    network.addFilter(this::observeMessage);
  }

  /** Applies the seed's disk latency, and enables the faults that messages trigger. */
  void startRandomFaults() {
    targetedFaultProbability = context.drawElement(List.of(0.0, 0.0, 0.01, 0.05));
    cluster.replicas.forEach(replica -> restoreDisk(replica.getDisk()));
  }

  void injectRandomFault() {
    injectAtRandomTarget(context.drawElement(enabledFaults));
  }

  void injectSingleNodeFault() {
    injectAtRandomTarget(
        context.drawElement(
            List.of(
                Fault.PAUSE,
                Fault.KILL,
                Fault.ISOLATION,
                Fault.ORDERLY_RESTART,
                Fault.EMPTY_DISK,
                Fault.FAILED_FSYNC,
                Fault.FULL_DISK)));
  }

  private void injectAtRandomTarget(Fault fault) {
    context.drawElement(cluster.replicas).saveBackupImage();
    ReplicaNode replica = drawReplica();
    SimulatedNode node =
        switch (context.getRandom().nextInt(4)) {
          case 0 -> context.drawElement(cluster.gateways);
          case 1 -> context.drawElement(cluster.nodes);
          default -> replica;
        };
    injectFault(fault, node, replica);
  }

  /**
   * Ends every fault. A pause runs to its end, and a pending fsync failure may still stop a node
   * once.
   */
  void stopFaults() {
    stopped = true;
    partitions.clear();
    network.setConditions(NetworkConditions.RELIABLE);
    cluster.replicas.forEach(replica -> restoreDisk(replica.getDisk()));

    cluster.batteries.forEach(SimulatedBattery::clearFaults);
    cluster.devices.forEach(SimulatedDevice::clearFaults);
  }

  /** Acts as the service manager: at once after {@link #stopFaults}, and at random before. */
  void restartCrashedNodes() {
    for (SimulatedNode node : cluster.nodes) {
      if (node.isCrashed() && (stopped || context.drawBoolean(0.15))) {
        node.restartProcess();
      }
    }
  }

  /**
   * Injects {@code fault} into {@code replica} if it needs a disk, and otherwise into {@code node}.
   */
  private void injectFault(Fault fault, SimulatedNode node, ReplicaNode replica) {
    boolean losesState =
        fault == Fault.DISK_ROLLBACK || fault == Fault.EMPTY_DISK || fault == Fault.BIT_ROT;
    if (stopped || (losesState && !tryMarkDamaged(replica))) {
      return;
    }
    context.statistics().incrementCount("faults: " + fault.name().toLowerCase(Locale.ROOT));
    SimulatedBattery battery = context.drawElement(cluster.batteries);
    context.traceEvent(
        () ->
            "fault "
                + fault
                + " node="
                + node.nodeId
                + " replica="
                + replica.nodeId
                + " battery="
                + battery.batteryId);
    SimulatedDisk disk = replica.getDisk();
    long durationNanos = context.drawDurationNanos(maxFaultMillis);
    switch (fault) {
      case PAUSE -> pauseNode(node, durationNanos);
      case LONG_PAUSE -> {
        // Longer than every timeout and tolerance, for one node or, as on an overloaded host, for
        // all.
        long pauseNanos = TimeUnit.SECONDS.toNanos(7) + durationNanos;
        (context.drawBoolean(0.3) ? cluster.nodes : List.of(node))
            .forEach(target -> pauseNode(target, pauseNanos + context.drawDurationNanos(300)));
      }
      case REPEATED_PAUSE -> pauseRepeatedly(node, context.getNowNanos() + 4 * durationNanos);
      case ROLE_PARTITION -> {
        List<NodeRole> roles =
            Arrays.stream(NodeRole.values()).filter(_ -> context.drawBoolean(0.5)).toList();
        Set<NodeId> peers = selectNodes(other -> roles.contains(other.role()));
        addPartitions(
            List.of(
                new Partition(Set.of(node.nodeId), peers),
                new Partition(peers, Set.of(node.nodeId))),
            4 * durationNanos);
      }
      case KILL -> node.getEnvironment().crash();
      case POWER_LOSS -> replica.losePower();
      case CLUSTER_POWER_LOSS -> {
        cluster.nodes.forEach(other -> other.getEnvironment().crash());
        cluster.replicas.forEach(ReplicaNode::losePower);
      }
      case ORDERLY_RESTART ->
          replica
              .getEnvironment()
              .execute(() -> replica.getReplica().retire(replica.getEnvironment()::crash));
      case DISK_ROLLBACK -> replica.restartFromBackupImage();
      case EMPTY_DISK -> replica.restartWithEmptyDisk();
      case BIT_ROT -> replica.restartWithCorruptBit();
      case FAILED_FSYNC -> disk.failNextSync();
      case FULL_DISK -> {
        disk.setFreeBytes(context.drawElement(List.of(0L, 200_000L, 800_000L)));
        context.scheduleWithin(maxFaultMillis, () -> restoreDisk(disk));
      }
      case SLOW_DISK -> {
        disk.setLatency(Duration.ZERO, Duration.ofNanos(context.drawDurationNanos(300)));
        context.scheduleWithin(4 * maxFaultMillis, () -> restoreDisk(disk));
      }
      case ISOLATION -> isolateNodes(Set.of(node.nodeId), durationNanos);
      case PARTITION ->
          isolateNodes(
              selectNodes(other -> other.equals(node.nodeId) || context.drawBoolean(0.4)),
              durationNanos);
      case REPEATED_LEADER_ISOLATION -> isolateSuccessiveLeaders(replica.journalId, 5);
      case GATEWAY_LOSS_WITH_SETPOINTS_IN_FLIGHT -> loseGatewayWithSetpointsInFlight(durationNanos);
      case ONE_WAY_PARTITION -> {
        Set<NodeId> side = Set.of(node.nodeId);
        Set<NodeId> others = selectNodes(_ -> context.drawBoolean(0.8));
        addPartitions(
            List.of(
                context.drawBoolean(0.5)
                    ? new Partition(side, others)
                    : new Partition(others, side)),
            durationNanos);
      }
      case PARTIAL_PARTITION ->
          addPartitions(
              cluster.nodes.stream()
                  .map(
                      source ->
                          new Partition(
                              Set.of(source.nodeId), selectNodes(_ -> context.drawBoolean(0.2))))
                  .toList(),
              durationNanos);
      case UNRELIABLE_NETWORK -> degradeNetwork();
      case CLOCK_JUMP -> {
        if (tryMarkWrongClock(node)) {
          node.setWallClockOffsetMillis(
              context.getRandom().nextLong(-86_400_000, 86_400_000)
                  >> context.getRandom().nextInt(16));
        }
      }
      case BATTERY_REBOOT -> battery.reboot();
      case BATTERY_RECONNECT -> battery.device.disconnectFor(0);
      case BATTERY_OUTAGE ->
          battery.device.disconnectFor(context.drawDurationNanos(4 * maxFaultMillis));
      case BATTERY_LINK_STALL -> battery.device.stallLink(context.drawDurationNanos(1500));
      case BATTERY_SLOW_LINK -> battery.device.setRoundTrip(context.drawDurationNanos(1200));
      case BATTERY_NARROW_LINK -> battery.device.setReportDuration(context.drawDurationNanos(500));
      case BATTERY_EMPTY_OR_FULL ->
          battery.setStateOfCharge(
              context.getRandom().nextInt(3) * SimulatedBattery.CAPACITY_WATT_HOURS / 2);
      case BATTERY_NOT_DELIVERING -> battery.stopDelivering();
      case BATTERY_AT_RATED_POWER -> battery.meterRatedPower();
      case WITHHELD_READINGS -> battery.withholdReadings();
      case READING_REPLAY -> battery.replayReadings();
    }
  }

  /**
   * Applies partitions. It also injects a fault directly after a vote or an acknowledgement, which
   * is when losing state does the most harm and which random timing rarely hits.
   */
  private boolean observeMessage(NodeId source, NodeId destination, Message message) {
    double weight =
        switch (message) {
          case ReplicaMessage.VoteGrant _ -> 5;
          case UploadCommitted _, DispatchAnswer _, CutResponse _ -> 1;
          case ReplicaMessage.FollowerProgress _ -> 0.01;
          default -> 0;
        };
    if (weight > 0 && context.drawBoolean(weight * targetedFaultProbability)) {
      ReplicaNode sender = cluster.listReplicas(JournalIds.forReplica(source)).get(source.index());
      Fault fault =
          context.drawElement(
              List.of(
                  Fault.DISK_ROLLBACK,
                  Fault.DISK_ROLLBACK,
                  Fault.EMPTY_DISK,
                  Fault.ISOLATION,
                  Fault.CLUSTER_POWER_LOSS));
      context.simulation().schedule(0, () -> injectFault(fault, sender, sender));
    }
    for (Partition partition : partitions) {
      if (partition.sources().contains(source) && partition.destinations().contains(destination)) {
        return false;
      }
    }
    return true;
  }

  /** Draws a replica, favouring the dispatch journal and leaders. */
  private ReplicaNode drawReplica() {
    List<ReplicaNode> members =
        cluster.listReplicas(
            context.drawBoolean(0.3)
                ? JournalIds.DISPATCH
                : context.getRandom().nextInt(cluster.getJournalCount()));
    List<ReplicaNode> leaders = members.stream().filter(ReplicaNode::isLeader).toList();
    return context.drawElement(leaders.isEmpty() || context.drawBoolean(0.5) ? members : leaders);
  }

  /**
   * Three voters outvote one wrong clock whatever the other hosts say. Two leave the decision to
   * the hosts, so where voters change, a replica's wrong clock is one of at most two, which is a
   * minority of the hosts that it hears.
   */
  private boolean tryMarkWrongClock(SimulatedNode node) {
    if (context.changesVoters()
        && !wrongClockNodes.contains(node)
        && wrongClockNodes.size() >= 2
        && (node instanceof ReplicaNode
            || wrongClockNodes.stream().anyMatch(ReplicaNode.class::isInstance))) {
      return false;
    }
    if (node instanceof ReplicaNode member
        && !wrongClockByJournal.computeIfAbsent(member.journalId, _ -> member).equals(member)) {
      return false;
    }
    wrongClockNodes.add(node);
    return true;
  }

  private boolean tryMarkDamaged(ReplicaNode replica) {
    if (context.scenario() == Scenario.RESTORE) {
      return false; // That scenario selects the disks that are lost.
    }
    ReplicaNode damaged = damagedReplicaByJournal.get(replica.journalId);
    if (damaged != null && !damaged.equals(replica) && !damaged.isRepaired()) {
      return false;
    }
    damagedReplicaByJournal.put(replica.journalId, replica);
    return true;
  }

  private Set<NodeId> selectNodes(Predicate<NodeId> predicate) {
    return cluster.nodes.stream()
        .map(node -> node.nodeId)
        .filter(predicate)
        .collect(Collectors.toSet());
  }

  private void addPartitions(List<Partition> added, long durationNanos) {
    partitions.addAll(added);
    context.simulation().schedule(durationNanos, () -> added.forEach(partitions::remove));
  }

  private void pauseNode(SimulatedNode node, long durationNanos) {
    node.getEnvironment().pause();
    context.simulation().schedule(durationNanos, node.getEnvironment()::resume);
  }

  /**
   * Lets {@code node} run for only 40 ms between pauses of up to 700 ms, until {@code endNanos}.
   */
  void pauseRepeatedly(SimulatedNode node, long endNanos) {
    if (!stopped && context.getNowNanos() < endNanos) {
      long pauseNanos = TimeUnit.MILLISECONDS.toNanos(context.getRandom().nextInt(100, 700));
      pauseNode(node, pauseNanos);
      context
          .simulation()
          .schedule(
              pauseNanos + TimeUnit.MILLISECONDS.toNanos(40),
              () -> pauseRepeatedly(node, endNanos));
    }
  }

  private void isolateNodes(Set<NodeId> side, long durationNanos) {
    Set<NodeId> others = selectNodes(other -> !side.contains(other));
    addPartitions(List.of(new Partition(side, others), new Partition(others, side)), durationNanos);
  }

  /** Rotates the leadership, so that a process leads again after its tail was discarded. */
  private void isolateSuccessiveLeaders(int journalId, int remainingCount) {
    if (remainingCount > 0 && !stopped) {
      long timeoutNanos =
          ReplicaOptions.createSmall(context.settings(), journalId).electionTimeoutNanos();
      long durationNanos = context.getRandom().nextLong(timeoutNanos, 2 * timeoutNanos);
      cluster.listReplicas(journalId).stream()
          .filter(ReplicaNode::isLeader)
          .forEach(leader -> isolateNodes(Set.of(leader.nodeId), durationNanos));
      context
          .simulation()
          .schedule(
              durationNanos + timeoutNanos / 3,
              () -> isolateSuccessiveLeaders(journalId, remainingCount - 1));
    }
  }

  /**
   * Makes setpoints arrive near their deadline, while a newer instruction waits for the barrier.
   */
  private void loseGatewayWithSetpointsInFlight(long durationNanos) {
    long windowNanos = TimeUnit.MILLISECONDS.toNanos(context.settings().deliveryWindowMillis());
    cluster.devices.forEach(
        device -> device.stallLink(context.getRandom().nextLong(windowNanos / 2, windowNanos)));
    operator.submitRandomInstruction();
    context.scheduleWithin(
        50,
        () -> {
          if (!stopped) {
            isolateNodes(Set.of(context.drawElement(cluster.gateways).nodeId), durationNanos);
            operator.submitRandomInstruction();
          }
        });
  }

  private void degradeNetwork() {
    RandomGenerator random = context.getRandom();
    network.setConditions(
        new NetworkConditions(
            Duration.ZERO,
            Duration.ofNanos(context.drawDurationNanos(30)),
            random.nextDouble(0.2),
            random.nextDouble(0.1),
            random.nextDouble(0.3),
            Duration.ofNanos(context.drawDurationNanos(3000))));
  }

  private void restoreDisk(SimulatedDisk disk) {
    disk.setFreeBytes(AMPLE_FREE_BYTES);
    disk.setLatency(Duration.ZERO, normalDiskLatency);
  }
}
