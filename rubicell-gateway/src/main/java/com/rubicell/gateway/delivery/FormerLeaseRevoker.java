package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.BatteryLease;
import com.rubicell.dispatch.delivery.message.RetiringLeases;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stops the setpoints of a battery that has moved or retired, which no later entry replaces. */
final class FormerLeaseRevoker {
  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final Supplier<List<NodeId>> gatewaySource;
  private final IntFunction<@Nullable BatterySession> sessionByBattery;

  /** Those of this gateway's sessions, and what others have sent as {@link RetiringLeases}. */
  private final EndedSessionLeases formerLeases;

  FormerLeaseRevoker(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      BatterySink sink,
      Supplier<List<NodeId>> gatewaySource,
      IntFunction<@Nullable BatterySession> sessionByBattery) {
    this.environment = environment;
    this.settings = settings;
    this.clock = clock;
    this.sink = sink;
    this.gatewaySource = gatewaySource;
    this.sessionByBattery = sessionByBattery;
    formerLeases = new EndedSessionLeases(settings.holdTimeoutSeconds() * 1000L);
    environment.registerHandler(
        RetiringLeases.class,
        Set.of(NodeRole.GATEWAY),
        (_, message) -> message.leases().forEach(this::addPeerLease));
  }

  void recordDeparture(BatterySession session) {
    if (session.state.mayBeRunning()) {
      formerLeases.addLease(session.describeLease(), clock.getNowMillis());
    }
  }

  void removeExpiredLeases() {
    formerLeases.removeExpiredLeases(clock.getNowMillis());
  }

  /** Stops the setpoint that the battery follows or is about to, at the next flush. */
  void endLease(int batteryIndex) {
    BatterySession session = sessionByBattery.apply(batteryIndex);
    if (session != null) {
      BatteryLease lease = session.describeLease();
      session.state.recordRevocationOfAll();
      revokeLease(lease, session, /* isUrgent= */ true);
      // The session may not have sent the setpoint that the battery follows.
      formerLeases
          .listLeases(batteryIndex)
          .forEach(earlier -> revokeLease(earlier, session, /* isUrgent= */ true));
    }
  }

  /** Stops a battery that was moved or retired while this gateway could not reach it. */
  void endLeaseOfFormerOffset(BatterySession session) {
    BatteryEnrolment enrolment = session.getEnrolment();
    for (BatteryLease lease : formerLeases.listLeases(enrolment.batteryIndex())) {
      if (enrolment.isRetired() || lease.regionIndex() != enrolment.regionIndex()) {
        revokeLease(lease, session, /* isUrgent= */ false);
      }
    }
  }

  /** Later leases end at the retirement by themselves; see {@link LeaseRenewer#extendLease}. */
  void shareRetiringLeases(List<BatteryEnrolment> enrolments) {
    long leaseEndSecond =
        clock.getJournalTimeMillis(clock.getNowMillis()) / 1000 + settings.holdTimeoutSeconds();
    List<BatteryLease> leases = new ArrayList<>();
    for (BatteryEnrolment enrolment : enrolments) {
      if (enrolment.retirementSecond() <= leaseEndSecond) {
        leases.addAll(formerLeases.listLeases(enrolment.batteryIndex()));
        BatterySession session = sessionByBattery.apply(enrolment.batteryIndex());
        if (session != null && session.state.mayBeRunning()) {
          leases.add(session.describeLease());
        }
      }
    }
    if (!leases.isEmpty()) {
      gatewaySource.get().stream()
          .filter(peer -> !peer.equals(environment.getNodeId()))
          .forEach(peer -> environment.send(peer, new RetiringLeases(leases)));
    }
  }

  private void addPeerLease(BatteryLease lease) {
    formerLeases.addLease(lease, clock.getNowMillis());
    BatterySession session = sessionByBattery.apply(lease.batteryIndex());
    if (session != null && session.getEnrolment().isRetired()) {
      revokeLease(lease, session, /* isUrgent= */ false);
    }
  }

  private void revokeLease(BatteryLease lease, BatterySession recipient, boolean isUrgent) {
    for (long index : lease.setpointIndexes()) {
      sink.sendRenewal(
          recipient, new LeaseRenewal(lease.bootId(), settings.epoch(), index, 0), isUrgent);
    }
  }
}
