package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** What the leader knows about one gateway incarnation, and the updates that it builds for it. */
final class GatewayFeed {
  enum Registration {
    REGISTERING,
    REGISTERED,
    DEREGISTERING,
    DEREGISTERED
  }

  private static final int[] NO_REGIONS = {};

  /** A gateway reports ten times a second. */
  private static final int MAX_SUMMARY_AGE_MILLIS = 2000;

  /** A gateway keeps its results for a later leader until a receipt says that they are closed. */
  private static final int CLOSURE_INTERVAL_REPORTS = 5;

  final GatewayKey key;
  final long feedId;
  Registration registration = Registration.DEREGISTERED;

  /** The sum of the ticks' intervals since the last grant request. */
  long silentMillis;

  int lateAnswerPercent;
  boolean isStraggler;

  /** Travels with the next update, which is at the latest the next grant. */
  private Optional<GatewayUpdate.ReportReceipt> unsentReceipt = Optional.empty();

  private final AppliedSetpoints appliedSetpoints;
  private final OutageDetector usableGrants;
  private final OutageDetector promptGrants;
  private final int windowMillis;
  private final ClusterSettings settings;
  private final FeedState state;
  private final DeliveryHost host;
  private final Environment environment;
  private List<RegionRoster> rosters = List.of();
  private long summaryAgeMillis;
  private int grantAgeMillis = Integer.MAX_VALUE;
  private Service outageService = Service.DEPRIORITIZED;
  private long setpointNanos;
  private long sentIndex;
  private long grantedIndex;
  private long acknowledgedIndex;
  private long updateSequence;
  private long reportSequence;
  private boolean isReportOnWorker;

  GatewayFeed(
      GatewayKey key,
      FeedState state,
      DeliveryHost host,
      Environment environment,
      ClusterSettings settings) {

    usableGrants = new OutageDetector(settings, DeliveryTiming.DEPRIORITIZATION_MILLIS);
    promptGrants = new OutageDetector(settings, DeliveryTiming.DEPRIORITIZATION_MILLIS);
    windowMillis = settings.deliveryWindowMillis();
    this.settings = settings;
    this.key = key;
    this.state = state;
    this.host = host;

    this.environment = environment;
    setpointNanos = environment.getMonotonicNanos();
    this.feedId = state.getAppliedIndex();
    appliedSetpoints = new AppliedSetpoints(state.listSetpoints(0, NO_REGIONS));
    // A gateway that lacks this change reports a gap, and then gets only the changes that it lacks.
    sentIndex = state.getFleetChangeIndex();
  }

  /** {@code bestAgeMillis} is the least grant age of any gateway. */
  void recordGrantAge(int ageMillis, int bestAgeMillis) {
    grantAgeMillis = ageMillis;
    if (ageMillis <= DeliveryTiming.getMaxGrantAgeMillis(windowMillis)) {
      usableGrants.recordService();
      if (ageMillis <= Math.max(windowMillis / 2, 2L * bestAgeMillis)) {
        promptGrants.recordService();
      }
    }
  }

  /**
   * Returns the grant age in the latest request, or the largest int unless the service is normal.
   */
  int getGrantAgeMillis() {
    return getService().equals(Service.NORMAL) ? grantAgeMillis : Integer.MAX_VALUE;
  }

  /** Returns whether the tick has changed {@link #getService} or {@link #hasRecentSummaries}. */
  boolean recordTick(int elapsedMillis, StragglerPolicy stragglerPolicy) {
    Service previous = getService();
    boolean hadRecentSummaries = hasRecentSummaries();
    silentMillis += elapsedMillis;
    summaryAgeMillis += elapsedMillis;
    usableGrants.advanceTime(elapsedMillis);
    promptGrants.advanceTime(elapsedMillis);
    if (!usableGrants.hasOutage()) {
      outageService = Service.DEPRIORITIZED;
    } else if (usableGrants.isTimedOut()) {
      // A gateway that works for moments renews its leases, so their ends are no limit.
      boolean hasFailed =
          outageService.equals(Service.FAILED) || (usableGrants.hasFailed() && isIntermittent());
      outageService =
          hasFailed
              ? Service.FAILED
              : Service.ofOutage(usableGrants.getOutageMillis(), settings.holdTimeoutSeconds());
    }
    isStraggler = stragglerPolicy.isStraggler(lateAnswerPercent, isStraggler);
    return !getService().equals(previous) || hasRecentSummaries() != hadRecentSummaries;
  }

  /** Returns whether the gateway is silent again, after it has requested grants in its outage. */
  private boolean isIntermittent() {
    int timeoutMillis = OutageDetector.getTimeoutMillis(settings);
    return silentMillis > timeoutMillis
        && usableGrants.getOutageMillis() > silentMillis + timeoutMillis;
  }

  Service getService() {
    return promptGrants.hasOutage() || isStraggler ? outageService : Service.NORMAL;
  }

  /** Returns whether the gateway has been silent for so long that no new level relies on it. */
  boolean isLost() {
    return silentMillis >= DeliveryTiming.STALL_MILLIS && !hasRecentSummaries();
  }

  boolean hasReported() {
    return getRosterSequence() > 0;
  }

  RegionRoster getRoster(int regionIndex) {
    return regionIndex < rosters.size() ? rosters.get(regionIndex) : RegionRoster.EMPTY;
  }

  Optional<RegionSetpoints> findAppliedSetpoints(int regionIndex) {
    return appliedSetpoints.findSetpoints(regionIndex);
  }

  /** Returns whether {@code report} is the next one. It then needs {@link #finishReport}. */
  boolean acceptReport(GatewayReport report) {
    if (report.feedId() != feedId || report.sequence() != reportSequence + 1) {
      return false;
    }
    reportSequence++;
    summaryAgeMillis = 0;
    isReportOnWorker = true;
    return true;
  }

  /** Takes the rosters after the accepted report. */
  void finishReport(ReportAggregator.GatewayRosters result) {
    isReportOnWorker = false;
    rosters = result.rosters();
  }

  /**
   * Acknowledges {@code report} if it is the last one and is finished. The setpoints that it
   * requests travel with the receipt, so the gateway repeats the report if they are lost.
   */
  void sendReceipt(GatewayReport report, Supplier<long[]> closedBelowByRegion) {
    if (report.feedId() != feedId || report.sequence() != reportSequence || isReportOnWorker) {
      return;
    }
    unsentReceipt =
        Optional.of(
            new GatewayUpdate.ReportReceipt(
                reportSequence,
                reportSequence % CLOSURE_INTERVAL_REPORTS == 0
                    ? closedBelowByRegion.get()
                    : new long[0]));
    if (report.requestedRegionIndexes().length > 0) {
      sendUpdate(report.requestedRegionIndexes(), Optional.empty());
    }
  }

  boolean hasRecentSummaries() {
    return summaryAgeMillis <= MAX_SUMMARY_AGE_MILLIS;
  }

  boolean isBehind() {
    return sentIndex < state.getAppliedIndex();
  }

  /** Returns whether an update had setpoints after {@code timeNanos}. */
  boolean hasSentSetpointsSince(long timeNanos) {
    return setpointNanos - timeNanos > 0;
  }

  /** Makes the next update start after {@code index}, or earlier. */
  void rewindTo(long index) {
    sentIndex = Math.min(sentIndex, index);
    grantedIndex = Math.min(grantedIndex, index);
    appliedSetpoints.discardUpdatesAfter(index);
  }

  void recordAppliedIndex(long index) {
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
    appliedSetpoints.recordAppliedIndex(index);
  }

  /**
   * Returns whether the gateway gets updates only with grants, and one at a time. Its grants may be
   * late because they queue behind superseded setpoints, which more updates would add to.
   */
  boolean isThrottled() {
    return usableGrants.hasOutage();
  }

  /** Returns false if the grant is withheld. */
  boolean sendGrant(GatewayUpdate.Grant grant) {
    if (isThrottled() && acknowledgedIndex < grantedIndex) {
      // An empty update makes the gateway report a gap if the previous one was lost.
      var update =
          new GatewayUpdate(
              key.incarnation(),
              feedId,
              ++updateSequence,
              sentIndex,
              sentIndex,
              getRosterSequence(),
              List.of(),
              Optional.empty(),
              Optional.empty(),
              Optional.empty());
      environment.sendDeferred(key.getNodeId(), () -> update);
      return false;
    }
    sendUpdate(NO_REGIONS, Optional.of(grant));
    grantedIndex = sentIndex;
    return true;
  }

  void sendUpdate() {
    sendUpdate(NO_REGIONS, Optional.empty());
  }

  /** Sends the next update, which also repeats the setpoints of {@code requestedRegions}. */
  private void sendUpdate(int[] requestedRegions, Optional<GatewayUpdate.Grant> grant) {
    long previousIndex = sentIndex;
    long index = state.getAppliedIndex();
    long sequence = ++updateSequence;
    List<RegionSetpoints> setpoints = state.listSetpoints(previousIndex, requestedRegions);
    List<RegionRoster> currentRosters = rosters;
    long rosterSequence = getRosterSequence();
    Optional<GatewayUpdate.EnrolmentChanges> changes =
        state.findEnrolmentChangesAfter(previousIndex, host);
    Optional<GatewayUpdate.ReportReceipt> receipt = unsentReceipt;
    unsentReceipt = Optional.empty();
    sentIndex = index;
    appliedSetpoints.addUpdate(index, setpoints);
    if (!setpoints.isEmpty()) {
      setpointNanos = environment.getMonotonicNanos();
    }
    environment.sendDeferred(
        key.getNodeId(),
        () ->
            new GatewayUpdate(
                key.incarnation(),
                feedId,
                sequence,
                previousIndex,
                index,
                rosterSequence,
                selectSetpoints(setpoints, currentRosters),
                changes,
                grant,
                receipt));
  }

  private long getRosterSequence() {
    return isReportOnWorker ? reportSequence - 1 : reportSequence;
  }

  private static List<RegionFeed> selectSetpoints(
      List<RegionSetpoints> setpoints, List<RegionRoster> rosters) {
    List<RegionFeed> feeds = new ArrayList<>(setpoints.size());
    for (RegionSetpoints region : setpoints) {
      int index = region.regionIndex();
      RegionRoster roster = index < rosters.size() ? rosters.get(index) : RegionRoster.EMPTY;
      feeds.add(roster.selectSetpoints(region));
    }
    return feeds;
  }
}
