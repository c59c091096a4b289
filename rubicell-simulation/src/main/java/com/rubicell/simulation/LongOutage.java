package com.rubicell.simulation;

import com.rubicell.journal.JournalIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * An outage of a part of the cluster for minutes, or of all of it for up to days, while batteries
 * meter.
 */
final class LongOutage {
  /** A run with this period has an outage of all servers. */
  static final int LONG_PERIOD_SECONDS = 1800;

  static final int SHORT_PERIOD_SECONDS = 10;

  private static final Duration MIN_TOTAL_OUTAGE = Duration.ofMinutes(5);
  private static final Duration MAX_TOTAL_OUTAGE = Duration.ofDays(3);

  private enum Part {
    DISPATCH_MAJORITY,
    GATEWAYS,
    SHARD,
    SETTLER,
    ONE_REPLICA_OF_EACH_JOURNAL
  }

  private final RunContext context;
  private final SimulatedCluster cluster;

  LongOutage(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
  }

  /** The servers are paused, or lose power. Some batteries later send their readings shuffled. */
  void runTotalOutage() {
    cluster.batteries.stream()
        .filter(_ -> context.drawBoolean(0.5))
        .forEach(SimulatedBattery::withholdReadings);
    double factor =
        Math.pow(
            (double) MAX_TOTAL_OUTAGE.dividedBy(MIN_TOTAL_OUTAGE),
            context.getRandom().nextDouble());
    Duration duration = Duration.ofSeconds((long) (MIN_TOTAL_OUTAGE.toSeconds() * factor));
    context
        .statistics()
        .incrementCount(
            "long outages: all servers" + (duration.toDays() > 0 ? ", over a day" : ""));
    stopAllNodesFor(duration);
  }

  void runPartialOutage(LivenessChecker liveness) {
    Part part = context.drawElement(List.of(Part.values()));
    int shard = context.getRandom().nextInt(context.settings().meteringShardCount());
    Duration duration = Duration.ofSeconds(context.getRandom().nextInt(60, 300));
    context.statistics().incrementCount("long outages: " + part.name().toLowerCase(Locale.ROOT));
    stopNodesDuring(
        selectNodes(part, shard),
        () -> {
          if (part == Part.DISPATCH_MAJORITY || part == Part.GATEWAYS) {
            liveness.runUncheckedLoad(duration);
          } else {
            liveness.runUncheckedLoad(Duration.ofSeconds(3));
            liveness.checkService(
                "outage of " + part,
                duration,
                battery ->
                    part != Part.SHARD || cluster.fleet.getShard(battery.batteryId) != shard);
          }
        });
  }

  /** Reaches the next seal of a long period quickly, because stopped servers cause no events. */
  void skipToPeriodEnd() {
    long periodMillis = context.settings().periodSeconds() * 1000L;
    Duration duration =
        Duration.ofMillis(periodMillis - context.simulation().getTimeMillis() % periodMillis);
    stopAllNodesFor(duration);
  }

  /** A narrow link would need longer for hours of backlog than a run allows for its recovery. */
  private void stopAllNodesFor(Duration duration) {
    cluster.devices.forEach(SimulatedDevice::removeBandwidthLimit);
    stopNodesDuring(cluster.nodes, () -> context.simulation().runFor(duration));
  }

  private List<? extends SimulatedNode> selectNodes(Part part, int shard) {
    return switch (part) {
      case DISPATCH_MAJORITY -> selectMajority(JournalIds.DISPATCH);
      case GATEWAYS -> cluster.gateways;
      case SHARD -> selectMajority(JournalIds.forShard(shard));
      case SETTLER -> List.of(cluster.settler);
      case ONE_REPLICA_OF_EACH_JOURNAL ->
          IntStream.range(0, cluster.getJournalCount())
              .mapToObj(journalId -> context.drawElement(cluster.listReplicas(journalId)))
              .toList();
    };
  }

  private List<ReplicaNode> selectMajority(int journalId) {
    List<ReplicaNode> replicas = new ArrayList<>(cluster.listReplicas(journalId));
    Collections.shuffle(replicas, context.getRandom());
    return replicas.subList(
        0, context.getRandom().nextInt(replicas.size() / 2, replicas.size()) + 1);
  }

  private void stopNodesDuring(List<? extends SimulatedNode> nodes, Runnable outage) {
    boolean isPause = context.drawBoolean(0.3);
    // Over minutes, NTP corrects the rate of the monotonic clock together with the wall clock.
    cluster.nodes.forEach(node -> node.getEnvironment().setClockDriftPpm(0));
    context.traceEvent(
        () ->
            "fault "
                + (isPause ? "pause" : "power loss")
                + " of "
                + nodes.stream().map(node -> node.nodeId).toList());
    for (SimulatedNode node : nodes) {
      if (isPause) {
        node.getEnvironment().pause();
      } else if (node instanceof ReplicaNode replica) {
        replica.losePower();
      } else {
        node.getEnvironment().crash();
      }
    }
    outage.run();
    for (SimulatedNode node : nodes) {
      if (isPause) {
        node.getEnvironment().resume();
      } else {
        node.restartProcess();
      }
    }
  }
}
