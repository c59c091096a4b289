package com.rubicell.dispatch.delivery;

import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the leader informed of this gateway's batteries, their availability and their delivery
 * results.
 */
final class GatewayReporter {
  static final int TICK_MILLIS = 100;

  /** Each region's batteries are examined at least this often. */
  private static final int SCAN_INTERVAL_TICKS = 10;

  private static final int RECEIPT_TIMEOUT_MILLIS = 300;

  /**
   * A new leader needs the rosters at once. The results, which are larger, follow after a random
   * delay of up to this.
   */
  private static final int MAX_RESULT_DELAY_MILLIS = 800;

  /** A setpoint or probe that is not answered in this time is unconfirmed, and is sent again. */
  private static final int ANSWER_TIMEOUT_MILLIS = 2000;

  /** The result of a region's last scan. */
  private static final class RegionScan {
    private byte[] offsets = PackedOffsets.encode(new BitSet());
    private byte[] states = {};
    private long meteredWatts;
    private int reportingBatteryCount;

    /** The first reports that hold the latest roster and the latest new battery. */
    private long rosterSequence;

    private long newBatterySequence;
  }

  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final List<GatewayRegion> regions;
  private final long incarnation;
  private final List<RegionScan> scans = new ArrayList<>();
  private @Nullable NodeId leader;
  private long feedId;
  private long nextSequence = 1;
  private long acknowledgedSequence;
  private long sentMillis;
  private long resultsFromMillis;
  private long tickCount;

  GatewayReporter(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      List<GatewayRegion> regions,
      long incarnation) {
    this.environment = environment;
    this.settings = settings;
    this.clock = clock;
    this.regions = regions;
    this.incarnation = incarnation;
  }

  /**
   * Repeats every roster and every result that is not yet committed to a leader that has none of
   * them.
   */
  void startFeed(NodeId source, long newFeedId, long appliedIndex) {
    leader = source;
    feedId = newFeedId;
    acknowledgedSequence = 0;
    resultsFromMillis =
        clock.getNowMillis()
            + environment.getRandom().nextInt(TICK_MILLIS, MAX_RESULT_DELAY_MILLIS);
    sendReport(source, appliedIndex);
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

  void handleTick(long appliedIndex) {
    tickCount++;
    long nowMillis = clock.getNowMillis();
    for (GatewayRegion region : regions) {
      SetpointBatch current = region.findCurrentBatch();
      if (current != null
          && clock.canSend(nowMillis)
          && clock.getJournalTimeMillis(nowMillis) >= current.endMillis) {
        region.finishCurrentBatch();
      }
      boolean isScanDue = (tickCount + region.regionIndex) % SCAN_INTERVAL_TICKS == 0;
      if (isScanDue || region.hasRosterChanged) {
        scanRegion(region, isScanDue, nowMillis);
      }
      for (SetpointBatch batch : region.getBatches()) {
        if (isScanDue || !batch.isAwaitingAnswers()) {
          batch.publishResults(nextSequence);
        }
      }
    }
    if (leader != null
        && (acknowledgedSequence == nextSequence - 1
            || nowMillis - sentMillis >= RECEIPT_TIMEOUT_MILLIS)) {
      sendReport(leader, appliedIndex);
    }
  }

  /**
   * Between full scans, only batteries that were absent or offline are examined. In a reconnect
   * storm every roster changes in every tick, and each session costs several cache misses.
   */
  private void scanRegion(GatewayRegion region, boolean isFullScan, long nowMillis) {
    RegionScan scan = getScan(region);
    if (isFullScan) {
      scan.meteredWatts = 0;
      scan.reportingBatteryCount = 0;
    }
    long journalTimeMillis = clock.getJournalTimeMillis(nowMillis);
    BitSet offsets = region.getAttachedOffsets();
    byte[] states = new byte[offsets.cardinality()];
    int offset = -1;
    for (int row = 0; row < states.length; row++) {
      offset = offsets.nextSetBit(offset + 1);
      if (isFullScan || region.stateByOffset[offset] == RegionAvailability.OFFLINE) {
        BatterySession session = Objects.requireNonNull(region.findSession(offset));
        expireUnanswered(session, nowMillis);
        region.stateByOffset[offset] = session.computeAvailability(nowMillis, journalTimeMillis);
        if (isFullScan && session.isReporting(nowMillis)) {
          scan.meteredWatts += session.meteredWatts;
          scan.reportingBatteryCount++;
        }
      }
      states[row] = region.stateByOffset[offset];
    }
    if (region.hasRosterChanged) {
      scan.offsets = PackedOffsets.encode(offsets);
    }
    if (region.hasRosterChanged || !Arrays.equals(states, scan.states)) {
      scan.states = states;
      scan.rosterSequence = nextSequence;
    }
    if (region.hasNewBattery) {
      scan.newBatterySequence = nextSequence;
    }
    region.hasRosterChanged = false;
    region.hasNewBattery = false;
  }

  private void expireUnanswered(BatterySession session, long nowMillis) {
    long limitMillis = nowMillis - ANSWER_TIMEOUT_MILLIS - settings.deliveryWindowMillis();
    int attemptCount = session.getAttemptCount();
    session.abandonAttempts(limitMillis);
    boolean isProbeUnanswered =
        session.probeSentMillis != BatterySession.NO_TIME && session.probeSentMillis < limitMillis;
    if (isProbeUnanswered) {
      session.probeSentMillis = BatterySession.NO_TIME;
    }
    if (isProbeUnanswered || session.getAttemptCount() < attemptCount) {
      session.link.recordRoundTrip(
          nowMillis - limitMillis, nowMillis, settings.deliveryWindowMillis());
    }
  }

  private void sendReport(NodeId destination, long appliedIndex) {
    List<GatewayReport.RegionSummary> summaries = new ArrayList<>();
    List<GatewayReport.Roster> rosters = new ArrayList<>();
    List<GatewayReport.Result> results = new ArrayList<>();
    for (GatewayRegion region : regions) {
      RegionScan scan = getScan(region);
      if (scan.rosterSequence > acknowledgedSequence) {
        rosters.add(
            new GatewayReport.Roster(
                region.regionIndex,
                scan.offsets,
                scan.states,
                scan.newBatterySequence > acknowledgedSequence));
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
              finalBelowIndex, scan.meteredWatts, scan.reportingBatteryCount));
    }
    sentMillis = clock.getNowMillis();
    environment.send(
        destination,
        new GatewayReport(
            incarnation, feedId, nextSequence++, appliedIndex, summaries, rosters, results));
  }

  private RegionScan getScan(GatewayRegion region) {
    while (scans.size() <= region.regionIndex) {
      scans.add(new RegionScan());
    }
    return scans.get(region.regionIndex);
  }
}
