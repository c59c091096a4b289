package com.rubicell.dispatch.delivery;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Tells the replicas which instructions this gateway allows them to acknowledge. */
final class BarrierReporter {
  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final LeaderTracker leaderTracker;
  private final List<GatewayRegion> regions;
  private BarrierReport report;
  private long appliedIndex;
  private long broadcastSequence;
  private long heldUntilMillis;
  private long timerMillis = Long.MAX_VALUE;
  private boolean isCheckScheduled;

  BarrierReporter(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      LeaderTracker leaderTracker,
      List<GatewayRegion> regions,
      long incarnation) {
    this.environment = environment;
    this.settings = settings;
    this.clock = clock;
    this.leaderTracker = leaderTracker;
    this.regions = regions;
    this.report = new BarrierReport(incarnation, 0, 0, List.of());
  }

  BarrierReport getReport() {
    return report;
  }

  void setAppliedIndex(long index) {
    appliedIndex = index;
    sendIfChanged();
  }

  /**
   * Reports no further entry until every setpoint sent so far has expired. Reports are by region,
   * so they cannot describe a setpoint in flight to a battery that has just moved to another
   * region.
   */
  void holdUntilGrantExpires() {
    if (clock.hasReceivedGrant()) {
      heldUntilMillis = clock.getGrantDeadlineMillis();
    }
  }

  /** Reports after the current input, so that a run of confirmations shares one check. */
  void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      environment.execute(
          () -> {
            isCheckScheduled = false;
            sendIfChanged();
          });
    }
  }

  /**
   * Sends the report to the followers, which need it only to answer retries and after an election.
   */
  void broadcastReport() {
    if (broadcastSequence < report.sequence()) {
      broadcastSequence = report.sequence();
      Optional<NodeId> leader = leaderTracker.findLeader(JournalIds.DISPATCH);
      for (NodeId replica : settings.getDispatchReplicas()) {
        if (!leader.equals(Optional.of(replica))) {
          environment.send(replica, report);
        }
      }
    }
  }

  private void sendIfChanged() {
    long nowMillis = clock.getNowMillis();
    boolean isHeld = nowMillis < heldUntilMillis;
    long nextCheckMillis = isHeld ? heldUntilMillis : Long.MAX_VALUE;
    List<DeliveryKey> oldestInFlight = new ArrayList<>();
    for (GatewayRegion region : regions) {
      SetpointBatch batch = region.findOldestInFlight(nowMillis);
      if (batch != null) {
        oldestInFlight.add(batch.key);
        nextCheckMillis = Math.min(nextCheckMillis, batch.findLatestDeadlineMillis(nowMillis));
      }
    }
    long reportedIndex = isHeld ? report.appliedIndex() : appliedIndex;
    if (reportedIndex != report.appliedIndex() || !oldestInFlight.equals(report.oldestInFlight())) {
      report =
          new BarrierReport(
              report.incarnation(), report.sequence() + 1, reportedIndex, oldestInFlight);
      leaderTracker
          .findLeader(JournalIds.DISPATCH)
          .ifPresent(leader -> environment.send(leader, report));
    }
    scheduleTimer(nextCheckMillis);
  }

  private void scheduleTimer(long timeMillis) {
    if (timeMillis < timerMillis) {
      timerMillis = timeMillis;
      environment.schedule(
          clock.computeNanosUntil(timeMillis),
          () -> {
            if (timerMillis == timeMillis) {
              timerMillis = Long.MAX_VALUE;
              sendIfChanged();
            }
          });
    }
  }
}
