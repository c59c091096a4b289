package com.rubicell.simulation;

import com.rubicell.journal.JournalIds;
import java.time.Duration;
import java.util.List;

/**
 * A step of the wall clocks of a dispatch majority, or of all nodes, that is undone within seconds.
 * Then all dispatch replicas restart, a majority of them with clocks ahead.
 */
final class ClockStep {
  /** Journal time follows the wall clocks by at most 1 ms in this many. */
  private static final int MILLIS_PER_SLEWED_MILLI = 20;

  private ClockStep() {}

  static void runScenario(RunContext context, SimulatedCluster cluster, LivenessChecker liveness) {
    List<ReplicaNode> replicas = cluster.listReplicas(JournalIds.DISPATCH);
    List<? extends SimulatedNode> nodes =
        context.drawBoolean(0.5)
            ? cluster.nodes
            : replicas.subList(replicas.size() / 2, replicas.size());
    long maxOffsetMillis = Duration.ofDays(30).toMillis() >> context.getRandom().nextInt(22);
    long offsetMillis = context.getRandom().nextLong(-maxOffsetMillis, maxOffsetMillis);
    Duration duration = Duration.ofSeconds(context.getRandom().nextInt(1, 20));
    String description =
        "clock step of " + offsetMillis + " ms on " + nodes.size() + " nodes for " + duration;
    context.traceEvent(() -> "fault " + description);
    context.statistics().incrementCount("clock steps on a majority");
    cluster.journals.increaseMaxTimeLead(duration.toMillis() / MILLIS_PER_SLEWED_MILLI);
    nodes.forEach(node -> node.setWallClockOffsetMillis(offsetMillis));
    context
        .simulation()
        .schedule(
            duration.toNanos(), () -> nodes.forEach(node -> node.setWallClockOffsetMillis(0)));
    liveness.runUncheckedLoad(Duration.ofSeconds(3));
    liveness.checkService(description, duration.plusSeconds(15), _ -> true);
    restartWithMajorityAhead(context, replicas, liveness);
  }

  private static void restartWithMajorityAhead(
      RunContext context, List<ReplicaNode> replicas, LivenessChecker liveness) {
    long offsetMillis = 10_000L << context.getRandom().nextInt(19);
    String description = "restart with a dispatch majority " + offsetMillis + " ms ahead";
    context.traceEvent(() -> "fault " + description);
    replicas
        .subList(replicas.size() / 2, replicas.size())
        .forEach(replica -> replica.setWallClockOffsetMillis(offsetMillis));
    replicas.forEach(ReplicaNode::restartProcess);
    liveness.runUncheckedLoad(Duration.ofSeconds(5));
    liveness.checkService(description, Duration.ofSeconds(15), _ -> true);
    replicas.forEach(replica -> replica.setWallClockOffsetMillis(0));
  }
}
