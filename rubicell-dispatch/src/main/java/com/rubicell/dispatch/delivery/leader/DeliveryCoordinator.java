package com.rubicell.dispatch.delivery.leader;

import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.dispatch.delivery.message.BarrierReport;
import com.rubicell.dispatch.delivery.message.BarrierWait;
import com.rubicell.dispatch.delivery.message.BatteryLookupRequest;
import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.GrantRequest;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.GatewayRegistration;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A dispatch replica's end of the protocol with gateways.
 *
 * <p>The state machine calls {@link #beginEntry} and {@link #endEntry} around every committed
 * entry, and reports the entry's effects between them. Every replica keeps the gateway
 * registrations, the delivery ledger and the barrier; only the leader serves gateways.
 */
public final class DeliveryCoordinator {
  private final Environment environment;
  private final ClusterSettings settings;
  private final ReplicatedJournal journal;
  private final DeliveryHost host;
  private final FeedState feedState = new FeedState();
  private final DeliveryLedger ledger;
  private final AcknowledgementBarrier barrier;
  private final LastOutage lastOutage;
  private final BatteryLookupServer lookups;
  private @Nullable DeliveryLeader leader;
  private @Nullable AnnouncementSender announcementSender;
  private long entryTimeMillis;

  public DeliveryCoordinator(
      Environment environment,
      ClusterSettings settings,
      ReplicatedJournal journal,
      DeliveryHost host) {
    this.environment = environment;
    this.settings = settings;
    this.journal = journal;
    this.host = host;
    this.ledger = new DeliveryLedger(host);
    lastOutage = new LastOutage(environment, settings);
    this.barrier = new AcknowledgementBarrier(environment, settings, feedState);
    this.lookups = new BatteryLookupServer(environment, journal, host, feedState);
    Set<NodeRole> sources = Set.of(NodeRole.GATEWAY);
    environment.registerHandler(BarrierReport.class, sources, barrier::handleReport);
    environment.registerHandler(GrantRequest.class, sources, this::handleGrantRequest);
    environment.registerHandler(GatewayReport.class, sources, this::handleGatewayReport);
    environment.registerHandler(BatteryLookupRequest.class, sources, this::handleLookup);
  }

  public void beginEntry(EntryHeader header) {
    entryTimeMillis = header.timeMillis();
    feedState.setAppliedEntry(header.term(), header.index());
    barrier.recordCommit(header.index());
  }

  public void endEntry() {
    lookups.scheduleAnswer();
    if (leader != null) {
      leader.handleEntryApplied();
    }
  }

  /** Replaces a region's setpoints with those of the entry being applied. */
  public void setCurrentSetpoints(RegionSetpoints setpoints) {
    feedState.setCurrentSetpoints(setpoints);
    ledger.openDelivery(
        setpoints, entryTimeMillis, leader == null ? _ -> {} : leader::handleDeliveryChange);
    scheduleUpdates();
  }

  /**
   * Sends gateways the batteries' changed enrolments. With {@code endsSession}, they also end the
   * batteries' leases, and the sessions of those that have not only moved.
   */
  public void invalidateBatteries(int[] batteryIndexes, boolean endsSession) {
    if (batteryIndexes.length > 0) {
      feedState.recordFleetChange(batteryIndexes, endsSession);
      if (endsSession && leader != null) {
        leader.recheckAvailability();
      }
      scheduleUpdates();
    }
  }

  /** Sends gateways the host's shard map, as a fleet change of no battery. */
  public void invalidateShardMap() {
    feedState.recordFleetChange(new int[0], /* isDeparture= */ false);
    scheduleUpdates();
  }

  /** Runs {@code fleetChange}, which returns the batteries that it moved or retired. */
  public void applyDepartures(Supplier<int[]> fleetChange) {
    List<BitSet> formerVacatedOffsets =
        IntStream.range(0, host.getRegionCount())
            .mapToObj(regionIndex -> (BitSet) host.getVacatedOffsets(regionIndex).clone())
            .toList();
    invalidateBatteries(fleetChange.get(), /* endsSession= */ true);
    ledger.recordDepartures(formerVacatedOffsets);
  }

  public void applyRegistration(GatewayRegistration registration) {
    GatewayKey key = new GatewayKey(registration.gatewayIndex(), registration.incarnation());
    if (registration.registered()) {
      barrier.registerGateway(key);
    } else {
      barrier.deregisterGateway(key);
      lastOutage.recordDeregistration();
    }
    if (leader != null) {
      leader.handleRegistrationApplied(key, registration.registered());
    }
  }

  public void applyDelivery(SparseDeliveryEntry entry) {
    entry.regions().forEach(ledger::applyDelivery);
  }

  public void onLeadershipGained() {
    leader =
        new DeliveryLeader(
            environment, settings, journal, host, feedState, ledger, barrier, lastOutage);
    for (GatewayKey key : barrier.getRegisteredGateways()) {
      leader.handleRegistrationApplied(key, true);
    }
    barrier.startLeading(journal.getEarlierConfirmationNanos());
    announcementSender = new AnnouncementSender(environment, barrier, feedState);
  }

  public void onLeadershipLost() {
    if (leader != null) {
      leader.stop();
      barrier.stopLeading();
      leader = null;
      announcementSender = null;
    }
  }

  /** Stops or resumes the leader's updates and grants to gateways. */
  public void setFeedsSuspended(boolean isSuspended) {
    if (leader != null) {
      leader.setSuspended(isSuspended);
    }
  }

  /**
   * Starts the barrier of an instruction that this leader has just appended. It must be called for
   * every instruction, with the regions that {@link #awaitBarrier} will get.
   */
  public void announceInstruction(long entryIndex, int[] regionIndexes) {
    if (announcementSender != null) {
      announcementSender.addInstruction(entryIndex, regionIndexes);
    }
  }

  /**
   * Calls {@code onPassed}, possibly before returning, once no setpoint older than the applied
   * entry {@code entryIndex} can start in the regions.
   */
  public void awaitBarrier(long entryIndex, int[] regionIndexes, Consumer<BarrierWait> onPassed) {
    scheduleUpdates();
    barrier.awaitEntry(entryIndex, regionIndexes, onPassed);
  }

  /**
   * Counts the instruction's setpoints that have not been passed to {@link
   * DeliveryHost#addClosedDelivery}.
   */
  public DeliveryCounts getOpenDelivery(long instructionIndex) {
    return ledger.countOpenSetpoints(instructionIndex);
  }

  /** Counts the outcomes of the region's latest setpoints, which may have ended. */
  public DeliveryCounts countLatestSetpoints(int regionIndex) {
    return ledger.countLatestSetpoints(regionIndex);
  }

  /** Returns one element for each region, by region index, on the leader; otherwise none. */
  public List<RegionTelemetry> getRegionTelemetry() {
    return leader == null
        ? List.of()
        : IntStream.range(0, host.getRegionCount()).mapToObj(leader::getTelemetry).toList();
  }

  public ReadingSums getReadingSums(int regionIndex) {
    return leader == null ? ReadingSums.ZERO : leader.getReadingSums(regionIndex);
  }

  /** Returns what the gateways report of a region, on the leader. */
  public RegionTelemetry getTelemetry(int regionIndex) {
    return leader == null
        ? RegionTelemetry.createEmpty(regionIndex, new OwnUseTable())
        : leader.getTelemetry(regionIndex);
  }

  /** Returns {@link RegionTelemetry#sumUninstructedWatts} on the leader. */
  public OptionalLong findReleasedWatts(int regionIndex) {
    return leader == null
        ? OptionalLong.empty()
        : OptionalLong.of(leader.getTelemetry(regionIndex).sumUninstructedWatts());
  }

  public int countReportingBatteries(int regionIndex) {
    return leader == null ? 0 : leader.getTelemetry(regionIndex).reportingBatteryCount();
  }

  public ChargeOverrun sumChargeOverrun(int regionIndex) {
    return leader == null ? ChargeOverrun.ZERO : leader.sumChargeOverrun(regionIndex);
  }

  /** Returns whether a battery may follow older setpoints, although {@code latest} have ended. */
  public boolean isStopRequested(DeliveryKey latest) {
    return leader != null && leader.isStopRequested(latest);
  }

  /** Returns the region's batteries that only lost gateways have, on the leader. */
  public List<LostRoster> listLostRosters(int regionIndex) {
    return leader == null ? List.of() : leader.listLostRosters(regionIndex);
  }

  /** Returns whether no gateway has been able to send for {@link DeliveryTiming#STALL_MILLIS}. */
  public boolean isStalled() {
    return leader != null && leader.isStalled();
  }

  public DeliverySnapshot captureSnapshot() {
    return new DeliverySnapshot(
        feedState.getAppliedIndex(),
        0,
        feedState.getFleetChangeIndex(),
        barrier.getRegisteredGateways(),
        ledger.getOpenDeliveries(),
        ledger.getLastClosedDeliveries());
  }

  /**
   * Replaces all state. {@code currentSetpoints} holds each region's last setpoints, ended or not.
   */
  public void restoreSnapshot(DeliverySnapshot snapshot, List<RegionSetpoints> currentSetpoints) {
    feedState.restoreSnapshot(snapshot, currentSetpoints);
    ledger.restoreSnapshot(snapshot);
    barrier.restoreSnapshot(snapshot);
  }

  private void scheduleUpdates() {
    if (leader != null) {
      leader.scheduleUpdates();
    }
  }

  private void handleGrantRequest(NodeId source, GrantRequest request) {
    barrier.handleReport(source, request.barrierReport());
    if (leader != null) {
      var key = new GatewayKey(source.index(), request.barrierReport().incarnation());
      leader.handleGrantRequest(key, request);
    }
  }

  private void handleGatewayReport(NodeId source, GatewayReport report) {
    if (leader != null) {
      leader.handleReport(new GatewayKey(source.index(), report.incarnation()), report);
    }
  }

  private void handleLookup(NodeId source, BatteryLookupRequest request) {
    if (leader != null) {
      lookups.addRequest(source, request);
    }
  }
}
