package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Keeps the leader informed of this gateway's batteries, their availability and their delivery
 * results.
 */
final class GatewayReporter {
  static final int TICK_MILLIS = 100;

  /** Each region's totals cover this many ticks. */
  private static final int TOTALS_INTERVAL_TICKS = 10;

  /**
   * Totals of two such intervals are replaced before another gateway counts a battery as steady.
   */
  private static final int MAX_INTERVAL_MILLIS = 2500;

  /** An announcement waits for at most this many sessions to be examined. */
  private static final int SLICE_SESSION_COUNT = 2048;

  private final Environment environment;
  private final GatewayClock clock;
  private final List<GatewayRegion> regions;
  private final ReportSender reportSender;
  private final SessionExaminer examiner;
  private final ArrayDeque<GatewayRegion> dueRegions = new ArrayDeque<>();
  private final LongSupplier appliedIndexSource;
  private long tickCount;

  /** When the present interval of the totals began. */
  private long intervalMillis;

  /** Whether the tick in progress examines every session, because it follows a pause. */
  private boolean isAfterPause;

  /** Whether a report follows the next receipt at once. */
  private boolean isReportUrgent;

  GatewayReporter(
      Environment environment,
      SessionExaminer examiner,
      GatewayClock clock,
      List<GatewayRegion> regions,
      long incarnation,
      LongSupplier appliedIndexSource) {
    this.appliedIndexSource = appliedIndexSource;
    this.environment = environment;
    this.examiner = examiner;
    this.clock = clock;
    this.regions = regions;
    reportSender = new ReportSender(environment, incarnation);
    intervalMillis = clock.getNowMillis();
  }

  /**
   * Repeats every roster, every own use and every result that is not yet committed to a leader that
   * has none of them.
   */
  void startFeed(NodeId source, long newFeedId) {
    reportSender.startFeed(source, newFeedId);
    regions.forEach(this::repeatOwnUse);
    reportRosterChanges();
  }

  /** The previous leader may not have committed a value without which a battery is not offered. */
  private void repeatOwnUse(GatewayRegion region) {
    SessionTable table = region.table;
    region.getRosterRows().stream()
        .filter(row -> table.reportedOwnUse[row] != OwnUseTable.UNKNOWN)
        .forEach(
            row ->
                reportSender.addOwnUse(
                    region.regionIndex, table.offsets[row], table.reportedOwnUse[row]));
  }

  /** Reports before the next tick, because the leader selects setpoints by the rosters. */
  void reportRosterChanges() {
    if (!isAfterPause && !areTotalsStale()) {
      for (GatewayRegion region : regions) {
        if (region.hasRosterChanged) {
          publishRoster(region);
        }
      }
      isReportUrgent = true;
      sendReport();
    }
  }

  /** See {@link ReportSender#getRosterOffsets}. */
  int[] getRosterOffsets(int regionIndex, long rosterSequence) {
    return reportSender.getRosterOffsets(regionIndex, rosterSequence);
  }

  void handleReceipt(GatewayUpdate.ReportReceipt receipt) {
    reportSender.handleReceipt(receipt);
    if (isReportUrgent) {
      reportRosterChanges();
    }
  }

  void handleTick() {
    if (!dueRegions.isEmpty()) {
      return;
    }
    tickCount++;
    isAfterPause = areTotalsStale();
    long nowMillis = clock.getNowMillis();
    if (isAfterPause || tickCount % TOTALS_INTERVAL_TICKS == 0) {
      intervalMillis = nowMillis;
    }
    // Journal time may have been slewed back by 5% since an old grant.
    long slewMillis = clock.canSend(nowMillis) ? 0 : clock.getGrantAgeMillis() / 20;
    for (GatewayRegion region : regions) {
      SetpointBatch current = region.findCurrentBatch();
      if (current != null
          && clock.hasReceivedGrant()
          && clock.getJournalTimeMillis(nowMillis) - slewMillis >= current.times.getEndMillis()) {
        region.finishCurrentBatch();
      }
      if (areTotalsDue(region)) {
        if (isAfterPause) {
          region.totals = new RegionTotals(region.table);
        }
        dueRegions.addLast(region);
      }
    }
    completeTotals();
  }

  private boolean areTotalsDue(GatewayRegion region) {
    return isAfterPause || (tickCount + region.regionIndex) % TOTALS_INTERVAL_TICKS == 0;
  }

  /** After a pause, or many short ones, the last totals may count batteries that have left. */
  private boolean areTotalsStale() {
    return clock.getNowMillis() - intervalMillis > MAX_INTERVAL_MILLIS;
  }

  private void completeTotals() {
    int remainingCount = SLICE_SESSION_COUNT;
    while (!dueRegions.isEmpty()) {
      GatewayRegion region = dueRegions.getFirst();
      remainingCount -= examiner.examineRemainingSessions(region, remainingCount);
      if (remainingCount == 0) {
        environment.schedule(0, this::completeTotals);
        return;
      }
      region.totals.publishTo(reportSender, region, clock);
      region.totals = new RegionTotals(region.table);
      dueRegions.removeFirst();
    }
    finishTick();
  }

  private void finishTick() {
    for (GatewayRegion region : regions) {
      region.expireHandovers(clock.getNowMillis());
      if (areTotalsDue(region)) {
        region.removeUnusedRows(clock.getNowMillis());
      }
      region.deprioritizeOverdueBatteries(clock.getNowMillis() - clock.getInputLagMillis());
      if (areTotalsDue(region) || region.hasRosterChanged) {
        publishRoster(region);
      }
      for (SetpointBatch batch : region.getBatches()) {
        if (areTotalsDue(region) || !batch.isAwaitingAnswers()) {
          batch.publishResults(reportSender);
        }
      }
    }
    if (isAfterPause || !areTotalsStale()) {
      sendReport();
    }
    isAfterPause = false;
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

  private void publishRoster(GatewayRegion region) {
    reportSender.setRoster(region.regionIndex, examiner.createRoster(region), region.hasNewBattery);
    region.hasRosterChanged = false;
    region.hasNewBattery = false;
  }
}
