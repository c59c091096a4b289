package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.GatewayRegistration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Merges the gateways' reports during one leadership, and derives the entries that journal them.
 * This work grows with the batteries, so it and all that it owns belong to the worker thread.
 */
final class ReportAggregator {
  /** A gateway's batteries after a report. {@code rosters} is never modified. */
  record GatewayRosters(List<RegionRoster> rosters, boolean hasLostBatteries) {}

  private final Map<GatewayKey, ReportedGateway> gatewayByKey = new TreeMap<>();
  private final List<ReportedGateway> gateways = new ArrayList<>();
  private final DeliveryCollector deliveries = new DeliveryCollector();
  private final AvailabilityCollector availability = new AvailabilityCollector();
  private final PowerLimitCollector limits = new PowerLimitCollector();
  private final OwnUseCollector firstOwnUse = new OwnUseCollector();
  private final OwnUseCollector ownUse = new OwnUseCollector();
  private final TelemetryMerger telemetry = new TelemetryMerger();

  void addGateway(GatewayKey key, long feedId) {
    gatewayByKey.put(key, new ReportedGateway(key, feedId));
    updateGatewayList();
  }

  void removeGateway(GatewayKey key) {
    telemetry.removeGateway(getGateway(key));
    availability.setService(getGateway(key), Service.FAILED);
    gatewayByKey.remove(key);
    updateGatewayList();
  }

  void setStatus(GatewayKey key, Service service, boolean hasRecentSummaries) {
    ReportedGateway gateway = getGateway(key);
    if (!service.equals(gateway.service)) {
      availability.setService(gateway, service);
    }
    telemetry.setRecentSummaries(gateway, hasRecentSummaries);
  }

  /** See {@link TelemetryMerger#replaceOwnUse}. */
  void replaceOwnUse(int regionIndex, OwnUseTable table) {
    telemetry.replaceOwnUse(regionIndex, table);
  }

  /** A moved battery keeps its availability, although no roster of its new region may list it. */
  void recheckAvailability() {
    availability.recheckAllRegions();
  }

  /** Call it with each delivery that the ledger has opened or superseded, before its results. */
  void updateDelivery(OpenDelivery delivery) {
    deliveries.updateDelivery(delivery);
  }

  /** Call it once the gateway's registration is applied. Every leader then awaits its results. */
  void withdrawAssumptions(GatewayKey key) {
    deliveries.withdrawAssumptions(key);
  }

  GatewayRosters applyReport(GatewayKey key, GatewayReport report) {
    ReportedGateway gateway = getGateway(key);
    gateway.hasReported = true;
    gateway.reportedIndex = report.appliedIndex();
    telemetry.setRecentSummaries(gateway, true);
    for (OffsetValues.Delta delta : report.rosters()) {
      availability.applyDelta(delta, gateway);
    }
    gateway.applyRosters(report.rosters());
    for (OffsetValues.Delta delta : report.limits()) {
      ReportedGateway.Region region = gateway.getRegion(delta.regionIndex());
      region.limits = region.limits.applyDelta(delta);
    }
    report.steadyOffsets().forEach(delta -> telemetry.applySteadyOffsets(gateway, delta));
    report.summaries().forEach(summary -> telemetry.replaceSummary(gateway, summary));
    report.ownUse().forEach(this::addOwnUse);
    report.results().forEach(deliveries::addResult);
    for (GatewayReport.RegionProgress progress : report.progress()) {
      telemetry.recordMissedIndex(progress.regionIndex(), progress.missedIndex());
      gateway.applyProgress(progress);
    }
    return new GatewayRosters(gateway.getRosters(), gateway.hasShrunkRosters());
  }

  private void addOwnUse(GatewayReport.OwnUse values) {
    OwnUseTable table = telemetry.getOwnUse(values.regionIndex());
    for (int row = 0; row < values.offsets().length; row++) {
      int offset = values.offsets()[row];
      (table.isKnown(offset) ? ownUse : firstOwnUse)
          .addValue(values.regionIndex(), offset, values.watts()[row]);
    }
  }

  void recordRostersInUse(GatewayKey key, long appliedIndex) {
    getGateway(key).recordRostersInUse(appliedIndex);
  }

  /** Returns the totals of some of the regions whose summaries have changed. */
  List<TelemetryMerger.RegionTotals> mergeTelemetry() {
    return telemetry.publishChangedRegions(gateways.size());
  }

  /**
   * Returns the delivery records that are due, and the deregistrations of {@code silentKeys}. A
   * gateway's unconfirmed setpoints precede its deregistration, so that a later leader cannot close
   * them as undelivered. The entries of the previous call must have been applied.
   *
   * @param reachableOffsets by region index; see {@link DeliveryHost#getReachableOffsets}
   */
  List<DispatchEntry> createDeliveryEntries(
      List<GatewayKey> activeKeys,
      List<GatewayKey> silentKeys,
      List<BitSet> reachableOffsets,
      long journalTimeMillis) {
    List<DispatchEntry> entries =
        new ArrayList<>(
            deliveries.createEntries(
                activeKeys.stream().map(this::getGateway).toList(),
                silentKeys.stream().map(this::getGateway).toList(),
                reachableOffsets,
                journalTimeMillis));
    for (GatewayKey key : silentKeys) {
      entries.add(new GatewayRegistration(key.gatewayIndex(), key.incarnation(), false));
    }
    return entries;
  }

  /** Returns the changes to {@code journaled}, which must include those of the previous call. */
  List<DispatchEntry> createStateEntries(
      JournaledStates journaled, Service formerService, long journalTimeMillis) {
    // No battery may become available before its first own use is journaled.
    List<DispatchEntry> entries =
        new ArrayList<>(firstOwnUse.createAllEntries(telemetry::getOwnUse));
    entries.addAll(availability.createEntries(gateways, journaled, formerService));
    if (journaled.hasPowerLimits()) {
      entries.addAll(limits.createEntries(gateways, journaled, journalTimeMillis));
    }
    ownUse.createEntry(telemetry::getOwnUse, journalTimeMillis).ifPresent(entries::add);
    return entries;
  }

  private void updateGatewayList() {
    gateways.clear();
    gateways.addAll(gatewayByKey.values());
  }

  private ReportedGateway getGateway(GatewayKey key) {
    return Objects.requireNonNull(gatewayByKey.get(key));
  }
}
