package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the leader informed of this gateway's batteries, their availability and their delivery
 * results.
 */
final class GatewayReporter {
  static final int TICK_MILLIS = 100;

  /** Each region's batteries are examined at least this often. */
  private static final int SCAN_INTERVAL_TICKS = 10;

  /** After a pause of this length, the last scans may count batteries that have left. */
  private static final int MAX_TICK_AGE_MILLIS = 5000;

  private static final int RECEIPT_TIMEOUT_MILLIS = 300;

  /**
   * A new leader needs the rosters at once. The results, which are larger, follow after a random
   * delay of up to this.
   */
  private static final int MAX_RESULT_DELAY_MILLIS = 800;

  /** An announcement waits for at most this many sessions of a scan. */
  private static final int SCAN_SLICE_SESSION_COUNT = 2048;

  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final List<GatewayRegion> regions;
  private final long incarnation;
  private final List<RegionScan> scans = new ArrayList<>();
  private final ArrayDeque<RegionScan> dueScans = new ArrayDeque<>();
  private final LongSupplier appliedIndexSource;
  private @Nullable NodeId leader;
  private long feedId;
  private long nextSequence = 1;
  private long acknowledgedSequence;
  private long sentMillis;
  private long resultsFromMillis;
  private long tickCount;
  private long tickMillis;

  /** Whether the tick in progress scans every region, because it follows a pause. */
  private boolean isRescanning;

  GatewayReporter(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      List<GatewayRegion> regions,
      long incarnation,
      LongSupplier appliedIndexSource) {
    this.appliedIndexSource = appliedIndexSource;
    this.environment = environment;
    this.settings = settings;
    this.clock = clock;
    this.regions = regions;
    this.incarnation = incarnation;
    tickMillis = clock.getNowMillis();
  }

  /**
   * Repeats every roster and every result that is not yet committed to a leader that has none of
   * them.
   */
  void startFeed(NodeId source, long newFeedId) {
    leader = source;
    feedId = newFeedId;
    acknowledgedSequence = 0;
    resultsFromMillis =
        clock.getNowMillis()
            + environment.getRandom().nextInt(TICK_MILLIS, MAX_RESULT_DELAY_MILLIS);
    if (!isRescanning && !areScansStale()) {
      sendReport(source);
    }
  }

  /** Reports before the next tick, because the leader selects setpoints by the rosters. */
  void reportRosterChanges() {
    if (leader != null && !isRescanning && !areScansStale()) {
      for (GatewayRegion region : regions) {
        if (region.hasRosterChanged) {
          getScan(region).updateRoster(nextSequence);
        }
      }
      sendReport(leader);
    }
  }

  void handleReceipt(GatewayUpdate.ReportReceipt receipt) {
    acknowledgedSequence = Math.max(acknowledgedSequence, receipt.reportSequence());
    long nowMillis = clock.getNowMillis();
    long[] closedBelowByRegion = receipt.closedBelowByRegion();
    for (GatewayRegion region :
        regions.subList(0, Math.min(regions.size(), closedBelowByRegion.length))) {
      region
          .getBatches()
          .removeIf(
              batch ->
                  batch.key.setpointIndex() < closedBelowByRegion[region.regionIndex]
                      && region.isFinal(batch)
                      && batch.findLatestDeadlineMillis(nowMillis) <= nowMillis);
    }
  }

  void handleTick() {
    if (!dueScans.isEmpty()) {
      return;
    }
    tickCount++;
    isRescanning = areScansStale();
    long nowMillis = clock.getNowMillis();
    tickMillis = nowMillis;
    // Journal time may have been slewed back by 5% since an old grant.
    long slewMillis = clock.canSend(nowMillis) ? 0 : clock.getGrantAgeMillis() / 20;
    for (GatewayRegion region : regions) {
      SetpointBatch current = region.findCurrentBatch();
      if (current != null
          && clock.hasReceivedGrant()
          && clock.getJournalTimeMillis(nowMillis) - slewMillis >= current.times.getEndMillis()) {
        region.finishCurrentBatch();
      }
      if (isScanDue(region)) {
        dueScans.addLast(getScan(region));
      }
    }
    continueScans();
  }

  private boolean isScanDue(GatewayRegion region) {
    return isRescanning || (tickCount + region.regionIndex) % SCAN_INTERVAL_TICKS == 0;
  }

  private boolean areScansStale() {
    return clock.getNowMillis() - tickMillis > MAX_TICK_AGE_MILLIS;
  }

  private void continueScans() {
    int remainingCount = SCAN_SLICE_SESSION_COUNT;
    while (!dueScans.isEmpty()) {
      remainingCount -= dueScans.getFirst().continueFullScan(remainingCount);
      if (remainingCount == 0) {
        environment.schedule(0, this::continueScans);
        return;
      }
      dueScans.removeFirst();
    }
    finishTick();
  }

  private void finishTick() {
    for (GatewayRegion region : regions) {
      region.expireHandovers(clock.getNowMillis());
      region.deprioritizeOverdueBatteries(clock.getNowMillis() - clock.getInputLagMillis());
      if (isScanDue(region) || region.hasRosterChanged) {
        getScan(region).updateRoster(nextSequence);
      }
      for (SetpointBatch batch : region.getBatches()) {
        if (isScanDue(region) || !batch.isAwaitingAnswers()) {
          batch.publishResults(nextSequence);
        }
      }
    }
    if (leader != null
        && (isRescanning || !areScansStale())
        && (acknowledgedSequence == nextSequence - 1
            || clock.getNowMillis() - sentMillis >= RECEIPT_TIMEOUT_MILLIS)) {
      sendReport(leader);
    }
    isRescanning = false;
  }

  private void sendReport(NodeId destination) {
    long appliedIndex = appliedIndexSource.getAsLong();
    List<GatewayReport.RegionSummary> summaries = new ArrayList<>();
    List<GatewayReport.Roster> rosters = new ArrayList<>();
    List<GatewayReport.Result> results = new ArrayList<>();
    List<GatewayReport.Coverage> coverages = new ArrayList<>();
    for (GatewayRegion region : regions) {
      RegionScan scan = getScan(region);
      if (scan.rosterSequence > acknowledgedSequence) {
        rosters.add(
            new GatewayReport.Roster(
                region.regionIndex,
                scan.offsets,
                scan.states,
                scan.totals.getLimits(),
                scan.newBatterySequence > acknowledgedSequence));
      }
      if (scan.coverageSequence > acknowledgedSequence) {
        coverages.add(scan.totals.createCoverage(region.regionIndex));
      }
      long finalBelowIndex = appliedIndex + 1;
      for (SetpointBatch batch : region.getBatches()) {
        if (region.isFinal(batch)) {
          batch.publishResults(nextSequence);
        } else {
          finalBelowIndex = Math.min(finalBelowIndex, batch.key.setpointIndex());
        }
        if (batch.reportSequence > acknowledgedSequence
            && clock.getNowMillis() < resultsFromMillis) {
          batch.reportSequence = nextSequence + 1;
          finalBelowIndex = Math.min(finalBelowIndex, batch.key.setpointIndex());
        } else if (batch.reportSequence > acknowledgedSequence) {
          results.add(batch.createResult());
        }
      }
      summaries.add(
          new GatewayReport.RegionSummary(
              finalBelowIndex,
              scan.totals.meteredWatts,
              scan.totals.reportingBatteryCount,
              scan.totals.getOutput(),
              region.missedIndex,
              scan.totals.belowReserveWattHours,
              scan.totals.aboveCapacityWattHours));
    }
    sentMillis = clock.getNowMillis();
    environment.send(
        destination,
        new GatewayReport(
            incarnation,
            feedId,
            nextSequence++,
            appliedIndex,
            summaries,
            rosters,
            results,
            coverages));
  }

  private RegionScan getScan(GatewayRegion region) {
    while (scans.size() <= region.regionIndex) {
      scans.add(new RegionScan(regions.get(scans.size()), clock, settings.deliveryWindowMillis()));
    }
    return scans.get(region.regionIndex);
  }
}
