package com.rubicell.gateway.delivery;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.delivery.message.BarrierReport;
import com.rubicell.dispatch.delivery.message.BarrierReportPacer;
import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.InstructionAnnouncement;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.Environment;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/** Tells the leader which instructions this gateway allows it to acknowledge. */
final class BarrierReporter {
  /** Includes each region that has an announcement, or a superseded setpoint in flight. */
  final BitSet regionIndexes = new BitSet();

  /** See {@link BarrierReport#activeRegions}. */
  private final BitSet activeRegionIndexes = new BitSet();

  private final Environment environment;
  private final BarrierReportPacer pacer = new BarrierReportPacer();
  private final GatewayClock clock;
  private final LeaderTracker leaderTracker;
  private final List<GatewayRegion> regions;
  private final BatterySink sink;
  private final ByteArrayOutputStream linkClasses = new ByteArrayOutputStream();
  private BarrierReport report;
  private long appliedIndex;
  private long announcementTerm;
  private long announcementIndex;
  private long heldUntilMillis;
  private long timerMillis = Long.MAX_VALUE;
  private long passiveEndMillis = SessionTiming.NO_TIME;
  private boolean isPassive;
  private boolean isCheckScheduled;

  BarrierReporter(
      Environment environment,
      GatewayClock clock,
      LeaderTracker leaderTracker,
      List<GatewayRegion> regions,
      BatterySink sink,
      long incarnation) {
    this.environment = environment;
    this.clock = clock;
    this.leaderTracker = leaderTracker;
    this.regions = regions;
    this.sink = sink;
    this.report =
        new BarrierReport(incarnation, 0, 0, 0, 0, List.of(), new byte[0], new long[0], false);
  }

  /** Returns the report for a grant request. */
  BarrierReport refreshReport() {
    long nowMillis = clock.getNowMillis();
    for (int index = activeRegionIndexes.nextSetBit(0);
        index >= 0;
        index = activeRegionIndexes.nextSetBit(index + 1)) {
      GatewayRegion region = regions.get(index);
      if (clock.getGrantMillis() > region.sendRequestMillis && !region.hasWork(nowMillis)) {
        activeRegionIndexes.clear(index);
      }
    }
    updateReport(nowMillis);
    pacer.recordSend(nowMillis);
    return report;
  }

  /** Allows a region to send the setpoints of an entry that no report has covered yet. */
  void activateRegion(GatewayRegion region) {
    if (!isPassive && clock.getGrantMillis() > passiveEndMillis) {
      activeRegionIndexes.set(region.regionIndex);
      region.activationMillis = SessionTiming.NO_TIME;
    }
  }

  /**
   * See {@link BarrierReport#isPassive}. Its end takes effect with the grant of a later request.
   */
  void setPassive(boolean isRequested) {
    passiveEndMillis = isPassive ? clock.getNowMillis() : passiveEndMillis;
    isPassive = isRequested;
  }

  /** Returns whether the region may send a setpoint. A quiet one first needs the next grant. */
  boolean requestSending(GatewayRegion region, long nowMillis) {
    region.sendRequestMillis = nowMillis;
    if (!activeRegionIndexes.get(region.regionIndex)) {
      activeRegionIndexes.set(region.regionIndex);
      region.activationMillis = nowMillis;
    }
    return clock.getGrantMillis() > region.activationMillis;
  }

  void setAppliedIndex(long index) {
    appliedIndex = index;
    removeAnnouncements(index);
    sendIfChanged();
  }

  /**
   * Records that an entry of {@code term} is applied. Entries of earlier terms that are not applied
   * can then never commit, so their pauses end.
   */
  void setTerm(long term) {
    if (term > announcementTerm) {
      announcementTerm = term;
      announcementIndex = 0;
      removeAnnouncements(Long.MAX_VALUE);
      sendIfChanged();
    }
  }

  /**
   * Pauses the regions of {@code announcement}, unless it is outdated or an earlier announcement is
   * missing.
   */
  void handleAnnouncement(
      InstructionAnnouncement announcement, IntFunction<GatewayRegion> regionByIndex) {
    pacer.handleAnnouncement(announcement);
    long knownIndex = Math.max(appliedIndex, announcementIndex);
    if (announcement.term() == announcementTerm
        && announcement.previousIndex() <= knownIndex
        && announcement.index() > knownIndex) {
      announcementIndex = announcement.index();
      for (int regionIndex : announcement.regionIndexes()) {
        regionIndexes.set(regionIndex);
        regionByIndex
            .apply(regionIndex)
            .pause
            .addAnnouncement(announcementIndex, clock.getNowMillis());
      }
      sendIfChanged();
    }
  }

  /**
   * Reports no further entry until every setpoint sent so far has expired. Reports are by region,
   * so they cannot describe a setpoint in flight to a battery that has just moved to another
   * region.
   */
  void holdUntilGrantExpires() {
    if (clock.hasReceivedGrant()) {
      heldUntilMillis = clock.getGrantDeadlineMillis();
    }
  }

  /** Reports after the current input, so that a run of confirmations shares one check. */
  void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      environment.execute(
          () -> {
            isCheckScheduled = false;
            sendIfChanged();
          });
    }
  }

  private void removeAnnouncements(long entryIndex) {
    long nowMillis = clock.getNowMillis();
    for (int index = regionIndexes.nextSetBit(0);
        index >= 0;
        index = regionIndexes.nextSetBit(index + 1)) {
      regions.get(index).pause.removeAnnouncements(entryIndex, nowMillis);
    }
  }

  private void sendIfChanged() {
    long nowMillis = clock.getNowMillis();
    updateReport(nowMillis);
    if (pacer.getDueMillis() <= nowMillis) {
      pacer.recordSend(nowMillis);
      leaderTracker
          .findLeader(JournalIds.DISPATCH)
          .ifPresent(leader -> environment.send(leader, report));
    }
    scheduleTimer(pacer.getDueMillis());
  }

  private void updateReport(long nowMillis) {
    boolean isHeld = nowMillis < heldUntilMillis;
    long nextCheckMillis = isHeld ? heldUntilMillis : Long.MAX_VALUE;
    List<DeliveryKey> oldestInFlight = new ArrayList<>();
    linkClasses.reset();
    for (int index = regionIndexes.nextSetBit(0);
        index >= 0;
        index = regionIndexes.nextSetBit(index + 1)) {
      GatewayRegion region = regions.get(index);
      SetpointBatch batch = region.findOldestInFlight(nowMillis);
      if (batch != null) {
        oldestInFlight.add(batch.key);
        nextCheckMillis = Math.min(nextCheckMillis, batch.findLatestDeadlineMillis(nowMillis));
        linkClasses.write(batch.getLatestLinkClass());
      } else if (region.pause.maySendSuperseded()) {
        oldestInFlight.add(
            new DeliveryKey(
                region.regionIndex, Math.max(appliedIndex, region.pause.getPausedUntilIndex())));
        linkClasses.write(0);
      } else if (!region.pause.hasAnnouncement()) {
        regionIndexes.clear(index);
      }
    }
    long reportedIndex = isHeld ? report.appliedIndex() : appliedIndex;
    // Applying an entry that an announcement has covered clears nothing, so it waits for a grant
    // request.
    boolean isUrgent =
        announcementIndex != report.announcementIndex()
            || reportedIndex > Math.max(report.appliedIndex(), announcementIndex)
            || !oldestInFlight.equals(report.oldestInFlight());
    long[] activeRegions = activeRegionIndexes.toLongArray();
    if (isUrgent
        || reportedIndex != report.appliedIndex()
        || announcementTerm != report.announcementTerm()
        || isPassive != report.isPassive()
        || !Arrays.equals(activeRegions, report.activeRegions())) {
      report =
          new BarrierReport(
              report.incarnation(),
              report.sequence() + 1,
              reportedIndex,
              announcementTerm,
              announcementIndex,
              oldestInFlight,
              linkClasses.toByteArray(),
              activeRegions,
              isPassive);
    }
    if (isUrgent) {
      pacer.recordChange();
    }
    sink.setInputUrgent(!oldestInFlight.isEmpty());
    scheduleTimer(nextCheckMillis);
  }

  private void scheduleTimer(long timeMillis) {
    if (timeMillis < timerMillis) {
      timerMillis = timeMillis;
      environment.schedule(
          clock.computeNanosUntil(timeMillis),
          () -> {
            if (timerMillis == timeMillis) {
              timerMillis = Long.MAX_VALUE;
              sendIfChanged();
            }
          });
    }
  }
}
