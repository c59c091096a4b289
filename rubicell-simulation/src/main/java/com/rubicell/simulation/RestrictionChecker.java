package com.rubicell.simulation;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import com.rubicell.model.dispatch.ZoneChange;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the setpoints that batteries follow against the restrictions that are guaranteed. */
final class RestrictionChecker {
  /**
   * Restrictions are in journal time, so they are checked while that is this close to true time.
   */
  private static final long MAX_SKEW_MILLIS = 200;

  private record Membership(String zoneId, long entryIndex, long timeMillis) {}

  private static final class Committed {
    final Restriction restriction;
    final long entryIndex;
    long guaranteedMillis = Long.MAX_VALUE;

    Committed(Restriction restriction, long entryIndex) {
      this.restriction = restriction;
      this.entryIndex = entryIndex;
    }
  }

  private final RunContext context;
  private final FleetModel fleet;
  private final List<SimulatedBattery> batteries;
  private final Map<String, Membership> membershipByBatteryId = new HashMap<>();
  private final Map<String, Committed> restrictionById = new TreeMap<>();
  private long skewMillis;

  RestrictionChecker(
      RunContext context,
      CommittedJournals journals,
      FleetModel fleet,
      List<SimulatedBattery> batteries) {
    this.context = context;
    this.fleet = fleet;
    this.batteries = batteries;
    journals.addDispatchListener(this::applyEntry);
  }

  List<String> listRestrictionIds() {
    return List.copyOf(restrictionById.keySet());
  }

  /** Call it whenever a battery starts a setpoint, and regularly. */
  void checkSetpoints() {
    long nowMillis = context.simulation().getTimeMillis();
    for (Committed committed : restrictionById.values()) {
      Restriction restriction = committed.restriction;
      if (Math.abs(skewMillis) > MAX_SKEW_MILLIS
          || nowMillis < committed.guaranteedMillis
          || nowMillis >= restriction.endMillis() - MAX_SKEW_MILLIS) {
        continue;
      }
      if (restriction.zoneId().isEmpty()) {
        batteries.stream()
            .filter(battery -> restriction.batteryIds().contains(battery.batteryId))
            .forEach(battery -> checkSum(restriction, List.of(battery)));
      } else {
        checkSum(
            restriction,
            batteries.stream()
                .filter(battery -> isCovered(battery, committed, nowMillis))
                .toList());
      }
    }
  }

  /** A battery that joins a restricted zone has no guarantee of its own, so it gets two leases. */
  private boolean isCovered(SimulatedBattery battery, Committed committed, long nowMillis) {
    Membership membership = membershipByBatteryId.get(battery.batteryId);
    return membership != null
        && membership.zoneId().equals(committed.restriction.zoneId())
        && (membership.entryIndex() < committed.entryIndex
            || nowMillis - membership.timeMillis()
                > 2000L * context.settings().holdTimeoutSeconds());
  }

  private void checkSum(Restriction restriction, List<SimulatedBattery> members) {
    List<Integer> watts = members.stream().map(SimulatedBattery::getPowerWatts).toList();
    long exportWatts = watts.stream().mapToLong(value -> Math.max(0, value)).sum();
    long importWatts = watts.stream().mapToLong(value -> Math.max(0, -value)).sum();
    Check.R1_RESTRICTION.require(
        exportWatts <= restriction.maxExportWatts().orElse(Integer.MAX_VALUE)
            && importWatts <= restriction.maxImportWatts().orElse(Integer.MAX_VALUE)
            && !(restriction.isOptOut() && members.stream().anyMatch(SimulatedBattery::isHeld)),
        () ->
            members.stream().map(battery -> battery.batteryId).toList()
                + " follow "
                + watts
                + " W under "
                + restriction);
    if (exportWatts + importWatts > 0) {
      context.statistics().incrementCount("restrictions: checks with power");
    }
  }

  private void applyEntry(EntryHeader header, DispatchEntry payload) {
    long nowMillis = context.simulation().getTimeMillis();
    skewMillis = header.timeMillis() - nowMillis;
    switch (payload) {
      case ZoneChange change -> {
        for (int i = 0; i < change.batteryIndexes().length; i++) {
          membershipByBatteryId.put(
              fleet.getBatteryId(change.batteryIndexes()[i]),
              new Membership(change.zoneIds().get(i), header.index(), nowMillis));
        }
      }
      case RestrictionAddition addition ->
          addition
              .restrictions()
              .forEach(
                  restriction ->
                      restrictionById.put(
                          restriction.restrictionId(), new Committed(restriction, header.index())));
      case RestrictionEnd end -> end.restrictionIds().forEach(restrictionById::remove);
      case RestrictionGuarantee guarantee -> {
        for (Committed committed : restrictionById.values()) {
          if (committed.entryIndex <= guarantee.lastIndex()
              && committed.guaranteedMillis == Long.MAX_VALUE) {
            committed.guaranteedMillis =
                Math.max(
                    committed.restriction.startMillis().orElse(0L),
                    guarantee.guaranteedMillis() - skewMillis);
          }
        }
      }
      case ZoneSharesBatch _ ->
          context.statistics().incrementCount("restrictions: changes of shares");
      default -> {}
    }
  }
}
