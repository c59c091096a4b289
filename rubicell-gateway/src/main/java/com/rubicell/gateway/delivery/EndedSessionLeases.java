package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryLease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The leases that may outlast their sessions. A revocation must name their setpoints. */
final class EndedSessionLeases {
  private record Expiry(int batteryIndex, long timeMillis) {}

  private final long holdTimeoutMillis;
  private final Map<Integer, List<BatteryLease>> leasesByBattery = new LinkedHashMap<>();
  private final ArrayDeque<Expiry> expiries = new ArrayDeque<>();

  EndedSessionLeases(long holdTimeoutMillis) {
    this.holdTimeoutMillis = holdTimeoutMillis;
  }

  /**
   * Keeps the battery's earlier leases too, because it may have received none of these setpoints.
   */
  void addLease(BatteryLease lease, long nowMillis) {
    leasesByBattery.computeIfAbsent(lease.batteryIndex(), _ -> new ArrayList<>(1)).add(lease);
    expiries.addLast(new Expiry(lease.batteryIndex(), nowMillis + holdTimeoutMillis));
  }

  List<BatteryLease> listLeases(int batteryIndex) {
    return leasesByBattery.getOrDefault(batteryIndex, List.of());
  }

  void removeExpiredLeases(long nowMillis) {
    while (!expiries.isEmpty() && expiries.getFirst().timeMillis() < nowMillis) {
      leasesByBattery.computeIfPresent(
          expiries.removeFirst().batteryIndex(),
          (_, leases) -> {
            leases.removeFirst();
            return leases.isEmpty() ? null : leases;
          });
    }
  }
}
