package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.metering.quarantine.QuarantineKey;
import com.rubicell.metering.quarantine.QuarantineStore;
import com.rubicell.node.storage.Replicas;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs one replica of a metering shard. */
public final class MeteringNode {
  private static final long LINK_CHECK_INTERVAL_NANOS = 200_000_000;
  private static final int LISTED_QUARANTINE_KEY_COUNT = 10;

  private MeteringNode() {}

  public static void start(NodeContext context) {
    JournalReplica replica = Replicas.open(context);
    var stateMachine =
        new MeteringStateMachine(context.getEnvironment(), context.getSettings(), replica);
    replica.start(stateMachine);
    context.setStatusSource(() -> describeStatus(replica, stateMachine));
    Gauge.builder(
            "rubicell.metering.quarantined_readings", stateMachine.getQuarantine()::getReadingCount)
        .register(context.getMeterRegistry());
    var leaderTracker = new LeaderTracker(context.getEnvironment(), context.getSettings());
    var _ =
        new RevocationFollower(
            context.getEnvironment(), leaderTracker, context.getRevocations()::revoke);
    context
        .getEnvironment()
        .scheduleRepeating(
            LINK_CHECK_INTERVAL_NANOS,
            () ->
                replica.setReachesDispatch(
                    leaderTracker.listLinkHealth().getFirst().roundTripMillis().isPresent()));
    LinkHealthReporter.registerSource(
        context,
        () -> List.of(leaderTracker.listLinkHealth().getFirst(), replica.getStatus().peerLinks()));
  }

  private static NodeStatus describeStatus(
      JournalReplica replica, MeteringStateMachine stateMachine) {
    NodeStatus status = Replicas.describeStatus(replica.getStatus());
    Map<String, Object> details = new TreeMap<>(status.details());
    details.put("has_interval_files", stateMachine.hasIntervalFiles());
    details.put("lost_interval_files", stateMachine.getLostFileCount());
    QuarantineStore quarantine = stateMachine.getQuarantine();
    details.put("quarantined_readings", quarantine.getReadingCount());
    details.put(
        "quarantined_batteries",
        quarantine.listKeysAfter(QuarantineKey.FIRST, LISTED_QUARANTINE_KEY_COUNT).stream()
            .map(key -> Map.of("hub_id", key.hubId(), "battery_id", key.batteryId()))
            .toList());
    return new NodeStatus(status.ready() && stateMachine.hasIntervalFiles(), details);
  }
}
