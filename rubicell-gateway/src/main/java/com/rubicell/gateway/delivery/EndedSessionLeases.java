package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryLease;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The leases that may outlast their sessions. A revocation must name their setpoints. */
final class EndedSessionLeases {
  private record Expiry(int batteryIndex, long timeMillis) {}

  private final long holdTimeoutMillis;
  private final Int2ObjectMap<List<BatteryLease>> leasesByBattery = new Int2ObjectOpenHashMap<>();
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
