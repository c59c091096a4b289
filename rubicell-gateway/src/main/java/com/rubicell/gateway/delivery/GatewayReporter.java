package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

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

  /** An announcement waits for at most this many sessions of a scan. */
  private static final int SCAN_SLICE_SESSION_COUNT = 2048;

  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final List<GatewayRegion> regions;
  private final ReportSender reportSender;
  private final List<RegionScan> scans = new ArrayList<>();
  private final ArrayDeque<RegionScan> dueScans = new ArrayDeque<>();
  private final LongSupplier appliedIndexSource;
  private long tickCount;
  private long tickMillis;

  /** Whether the tick in progress scans every region, because it follows a pause. */
  private boolean isRescanning;

  /** Whether a report follows the next receipt at once. */
  private boolean isReportUrgent;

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
    reportSender = new ReportSender(environment, incarnation);
    tickMillis = clock.getNowMillis();
  }

  /**
   * Repeats every roster and every result that is not yet committed to a leader that has none of
   * them.
   */
  void startFeed(NodeId source, long newFeedId) {
    reportSender.startFeed(source, newFeedId);
    reportRosterChanges();
  }

  /** Reports before the next tick, because the leader selects setpoints by the rosters. */
  void reportRosterChanges() {
    if (!isRescanning && !areScansStale()) {
      for (GatewayRegion region : regions) {
        if (region.hasRosterChanged) {
          getScan(region).updateRoster();
        }
      }
      isReportUrgent = true;
      sendReport();
    }
  }

  void handleReceipt(GatewayUpdate.ReportReceipt receipt) {
    reportSender.handleReceipt(receipt);
    if (isReportUrgent) {
      reportRosterChanges();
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
        getScan(region).updateRoster();
      }
      for (SetpointBatch batch : region.getBatches()) {
        if (isScanDue(region) || !batch.isAwaitingAnswers()) {
          batch.publishResults(reportSender);
        }
      }
    }
    if (isRescanning || !areScansStale()) {
      sendReport();
    }
    isRescanning = false;
  }

  private void sendReport() {
    long nowMillis = clock.getNowMillis();
    for (GatewayRegion region : regions) {
      long openIndex = GatewayReport.RegionProgress.NO_OPEN_INDEX;
      for (var iterator = region.getBatches().iterator(); iterator.hasNext(); ) {
        SetpointBatch batch = iterator.next();
        if (!region.isFinal(batch)) {
          openIndex = Math.min(openIndex, batch.key.setpointIndex());
          continue;
        }
        batch.publishResults(reportSender);
        if (batch.findLatestDeadlineMillis(nowMillis) <= nowMillis) {
          iterator.remove();
        }
      }
      reportSender.setProgress(region.regionIndex, openIndex, region.missedIndex);
    }
    if (reportSender.sendReport(appliedIndexSource.getAsLong())) {
      isReportUrgent = false;
    }
  }

  private RegionScan getScan(GatewayRegion region) {
    while (scans.size() <= region.regionIndex) {
      scans.add(
          new RegionScan(
              regions.get(scans.size()), clock, settings.deliveryWindowMillis(), reportSender));
    }
    return scans.get(region.regionIndex);
  }
}
