package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.BatteryLease;
import com.rubicell.dispatch.delivery.message.RetiringLeases;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stops the setpoints of a battery that has moved or retired, which no later entry replaces. */
final class FormerLeaseRevoker {
  private record Expiry(int batteryIndex, long timeMillis) {}

  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final Supplier<List<NodeId>> gatewaySource;
  private final IntFunction<@Nullable BatterySession> sessionByBattery;

  /** The leases of ended sessions, and those that others have sent as {@link RetiringLeases}. */
  private final Int2ObjectMap<List<BatteryLease>> leasesByBattery = new Int2ObjectOpenHashMap<>();

  private final ArrayDeque<Expiry> expiries = new ArrayDeque<>();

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
    environment.registerHandler(
        RetiringLeases.class,
        Set.of(NodeRole.GATEWAY),
        (_, message) -> message.leases().forEach(this::addPeerLease));
  }

  void recordDeparture(BatterySession session) {
    if (session.state.mayBeRunning()) {
      addLease(session.describeLease());
    }
  }

  void removeExpiredLeases() {
    while (!expiries.isEmpty() && expiries.getFirst().timeMillis() < clock.getNowMillis()) {
      int batteryIndex = expiries.removeFirst().batteryIndex();
      listLeases(batteryIndex).removeFirst();
      leasesByBattery.remove(batteryIndex, List.of());
    }
  }

  /** Stops the setpoint that the battery follows or is about to, at the next flush. */
  void endLease(int batteryIndex) {
    BatterySession session = sessionByBattery.apply(batteryIndex);
    if (session != null) {
      BatteryLease lease = session.describeLease();
      session.state.recordRevocationOfAll();
      revokeLease(lease, session, /* isUrgent= */ true);
      // The session may not have sent the setpoint that the battery follows.
      listLeases(batteryIndex)
          .forEach(earlier -> revokeLease(earlier, session, /* isUrgent= */ true));
    }
  }

  /** Stops a battery that was moved or retired while this gateway could not reach it. */
  void endLeaseOfFormerOffset(BatterySession session) {
    BatteryEnrolment enrolment = session.getEnrolment();
    for (BatteryLease lease : listLeases(enrolment.batteryIndex())) {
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
        leases.addAll(listLeases(enrolment.batteryIndex()));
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
    addLease(lease);
    BatterySession session = sessionByBattery.apply(lease.batteryIndex());
    if (session != null && session.getEnrolment().isRetired()) {
      revokeLease(lease, session, /* isUrgent= */ false);
    }
  }

  /**
   * Keeps the battery's earlier leases too, because it may have received none of these setpoints.
   */
  private void addLease(BatteryLease lease) {
    leasesByBattery.computeIfAbsent(lease.batteryIndex(), _ -> new ArrayList<>(1)).add(lease);
    expiries.addLast(
        new Expiry(
            lease.batteryIndex(), clock.getNowMillis() + settings.holdTimeoutSeconds() * 1000L));
  }

  private List<BatteryLease> listLeases(int batteryIndex) {
    return leasesByBattery.getOrDefault(batteryIndex, List.of());
  }

  private void revokeLease(BatteryLease lease, BatterySession recipient, boolean isUrgent) {
    for (long index : lease.setpointIndexes()) {
      sink.sendRenewal(
          recipient, new LeaseRenewal(lease.bootId(), settings.epoch(), index, 0), isUrgent);
    }
  }
}
