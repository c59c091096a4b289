package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.PackedBitmap;
import com.rubicell.dispatch.delivery.message.PackedOffsets;
import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.model.column.ColumnSelector;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the leader knows about one gateway incarnation, and the updates that it builds for it. */
final class GatewayFeed {
  enum Registration {
    REGISTERING,
    REGISTERED,
    DEREGISTERING,
    DEREGISTERED
  }

  /** What the gateway's roster counts for. */
  enum Service {
    NORMAL,
    /** It has no grants, or much later ones than another gateway. Splits prefer other batteries. */
    DEPRIORITIZED,
    /** It has been unable to send for so long that its batteries are no capacity. */
    FAILED
  }

  /** The gateway's batteries in one region, by ascending offset. */
  record RegionRoster(byte[] packedOffsets, int[] offsets, byte[] states) {}

  /**
   * The union of a region's earlier rosters, which were in use up to the entry {@code lastIndex}.
   */
  private record FormerRosters(BitSet offsets, long lastIndex) {}

  record RegionCoverage(BitSet steadyOffsets, GatewayReport.Coverage report) {}

  /** A gateway reports ten times a second. */
  private static final int MAX_SUMMARY_AGE_MILLIS = 2000;

  private static final RegionRoster EMPTY_ROSTER =
      new RegionRoster(PackedOffsets.encode(new BitSet()), new int[0], new byte[0]);

  final GatewayKey key;
  Registration registration = Registration.DEREGISTERED;

  /**
   * Leader ticks since the last grant request. Ticks, unlike time, do not pass while the leader is
   * paused.
   */
  int silentTickCount;

  /** Travels with the next update, which is at the latest the next grant. */
  Optional<GatewayUpdate.ReportReceipt> unsentReceipt = Optional.empty();

  private final OutageDetector usableGrants;
  private final OutageDetector promptGrants;
  private final int windowMillis;
  private final long feedId;
  private final FeedState state;
  private final DeliveryHost host;

  private final Environment environment;
  private final Int2ObjectOpenHashMap<RegionRoster> rosters = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, FormerRosters> formerRosters = new TreeMap<>();
  private final Map<Integer, GatewayReport.Limits> limitsByRegion = new TreeMap<>();
  private final Map<Integer, RegionCoverage> coverageByRegion = new TreeMap<>();
  private long summaryAgeMillis;
  private int grantAgeMillis = Integer.MAX_VALUE;
  private boolean hasFailed;
  private int batteryCount;
  private long sentIndex;
  private long grantedIndex;
  private long acknowledgedIndex;
  private long updateSequence;
  private long reportSequence;
  private long reportedIndex;
  private List<GatewayReport.RegionSummary> summaries = List.of();

  GatewayFeed(
      GatewayKey key,
      FeedState state,
      DeliveryHost host,
      Environment environment,
      ClusterSettings settings) {

    usableGrants = new OutageDetector(settings, DeliveryTiming.DEPRIORITIZATION_MILLIS);
    promptGrants = new OutageDetector(settings, DeliveryTiming.DEPRIORITIZATION_MILLIS);
    windowMillis = settings.deliveryWindowMillis();
    this.key = key;
    this.state = state;
    this.host = host;

    this.environment = environment;
    this.feedId = state.getAppliedIndex();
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
    return getService() == Service.NORMAL ? grantAgeMillis : Integer.MAX_VALUE;
  }

  /**
   * Returns whether the tick has changed {@link #getService}.
   *
   * @param deprioritizationMillis the length of an outage from which the service has failed
   */
  boolean recordTick(int tickMillis, int deprioritizationMillis) {
    Service previous = getService();
    silentTickCount++;
    summaryAgeMillis += tickMillis;
    usableGrants.advanceTime(tickMillis);
    promptGrants.advanceTime(tickMillis);
    hasFailed =
        usableGrants.hasFailed()
            && (hasFailed
                || (usableGrants.isTimedOut()
                    && usableGrants.getOutageMillis() >= deprioritizationMillis));
    return getService() != previous;
  }

  Service getService() {
    if (hasFailed) {
      return Service.FAILED;
    }
    return promptGrants.hasOutage() ? Service.DEPRIORITIZED : Service.NORMAL;
  }

  /** Stores the report's rosters and summaries, or returns false if it is outdated. */
  boolean acceptReport(GatewayReport report, AvailabilityCollector availability) {
    if (report.feedId() != feedId || report.sequence() <= reportSequence) {
      return false;
    }
    reportSequence = report.sequence();
    reportedIndex = report.appliedIndex();
    summaries = report.regions();
    summaryAgeMillis = 0;
    for (GatewayReport.Coverage coverage : report.coverages()) {
      var steadyOffsets = new BitSet();
      PackedBitmap.addToBitmap(
          coverage.steadyOffsets(), host.getBatteryCount(coverage.regionIndex()), steadyOffsets);
      coverageByRegion.put(coverage.regionIndex(), new RegionCoverage(steadyOffsets, coverage));
    }
    formerRosters
        .entrySet()
        .removeIf(
            entry -> hasFinalResult(new DeliveryKey(entry.getKey(), entry.getValue().lastIndex())));
    for (GatewayReport.Roster roster : report.rosters()) {
      RegionRoster previous = getRoster(roster.regionIndex());
      replaceRoster(roster);
      limitsByRegion.put(roster.regionIndex(), roster.limits());
      availability.handleRosterChange(
          roster.regionIndex(), previous, getRoster(roster.regionIndex()), getService());
    }
    return true;
  }

  /** Adds the batteries outside the present roster that may have had the delivery's setpoints. */
  void addFormerRecipients(OpenDelivery delivery, BitSet offsets) {
    DeliveryKey key = delivery.key();
    FormerRosters former = formerRosters.get(key.regionIndex());
    if (key.setpointIndex() <= feedId) {
      // An earlier leader may have sent the setpoints, for rosters that this one has never seen.
      offsets.set(0, delivery.batteryCount());
    } else if (former != null && key.setpointIndex() <= former.lastIndex()) {
      offsets.or(former.offsets());
    }
  }

  /** Returns whether the rosters are known. The first report to a leader holds all of them. */
  boolean hasReported() {
    return reportSequence > 0;
  }

  int getBatteryCount() {
    return batteryCount;
  }

  RegionRoster getRoster(int regionIndex) {
    return rosters.getOrDefault(regionIndex, EMPTY_ROSTER);
  }

  GatewayReport.Limits getLimits(int regionIndex) {
    return limitsByRegion.getOrDefault(regionIndex, GatewayReport.Limits.NONE);
  }

  GatewayReport.RegionSummary getSummary(int regionIndex) {
    return regionIndex < summaries.size()
        ? summaries.get(regionIndex)
        : new GatewayReport.RegionSummary(reportedIndex + 1, 0, 0, RegionOutput.ZERO, 0, 0, 0);
  }

  boolean hasRecentSummaries() {
    return summaryAgeMillis <= MAX_SUMMARY_AGE_MILLIS;
  }

  Optional<RegionCoverage> findCoverage(int regionIndex) {
    return Optional.ofNullable(coverageByRegion.get(regionIndex));
  }

  boolean hasFinalResult(DeliveryKey delivery) {
    return delivery.setpointIndex() < getSummary(delivery.regionIndex()).finalBelowIndex();
  }

  boolean isBehind() {
    return sentIndex < state.getAppliedIndex();
  }

  /** Makes the next update start after {@code index}, or earlier. */
  void rewindTo(long index) {
    sentIndex = Math.min(sentIndex, index);
    grantedIndex = Math.min(grantedIndex, index);
  }

  void recordAppliedIndex(long index) {
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
  }

  /**
   * Returns whether the gateway gets updates only with grants, and one at a time. Its grants may be
   * late because they queue behind superseded setpoints, which more updates would add to.
   */
  boolean isThrottled() {
    return usableGrants.hasOutage();
  }

  void sendGrant(GatewayUpdate.Grant grant) {
    if (isThrottled() && acknowledgedIndex < grantedIndex) {
      // An empty update makes the gateway report a gap if the previous one was lost.
      var update =
          new GatewayUpdate(
              key.incarnation(),
              feedId,
              ++updateSequence,
              sentIndex,
              sentIndex,
              List.of(),
              Optional.empty(),
              Optional.empty(),
              Optional.empty());
      environment.sendDeferred(key.getNodeId(), () -> update);
    } else {
      sendUpdate(new BitSet(), Optional.of(grant));
      grantedIndex = sentIndex;
    }
  }

  /** Sends the next update, which also repeats the setpoints of {@code requestedRegions}. */
  void sendUpdate(BitSet requestedRegions, Optional<GatewayUpdate.Grant> grant) {
    long previousIndex = sentIndex;
    long index = state.getAppliedIndex();
    long sequence = ++updateSequence;
    List<Supplier<RegionFeed>> regions = new ArrayList<>();
    for (RegionSetpoints setpoints : state.listSetpoints(previousIndex, requestedRegions)) {
      RegionRoster roster = getRoster(setpoints.regionIndex());
      regions.add(() -> selectSetpoints(setpoints, roster));
    }

    Optional<GatewayUpdate.EnrolmentChanges> changes =
        state.findEnrolmentChangesAfter(previousIndex, host);
    Optional<GatewayUpdate.ReportReceipt> receipt = unsentReceipt;
    unsentReceipt = Optional.empty();
    sentIndex = index;
    environment.sendDeferred(
        key.getNodeId(),
        () ->
            new GatewayUpdate(
                key.incarnation(),
                feedId,
                sequence,
                previousIndex,
                index,
                regions.stream().map(Supplier::get).toList(),
                changes,
                grant,
                receipt));
  }

  private void replaceRoster(GatewayReport.Roster roster) {
    int regionIndex = roster.regionIndex();
    RegionRoster previous = getRoster(regionIndex);
    int[] offsets = previous.offsets();
    if (!Arrays.equals(previous.packedOffsets(), roster.offsets())) {
      FormerRosters former = formerRosters.get(regionIndex);
      BitSet formerOffsets = former == null ? new BitSet() : former.offsets();
      Arrays.stream(offsets).forEach(formerOffsets::set);
      formerRosters.put(regionIndex, new FormerRosters(formerOffsets, state.getAppliedIndex()));
      offsets = PackedOffsets.decode(roster.offsets());
    }
    batteryCount += offsets.length - previous.offsets().length;
    rosters.put(regionIndex, new RegionRoster(roster.offsets(), offsets, roster.states()));
  }

  private static RegionFeed selectSetpoints(RegionSetpoints setpoints, RegionRoster roster) {
    int[] offsets = roster.offsets();
    int position = Arrays.binarySearch(offsets, setpoints.batteryCount());
    int selectedCount = position >= 0 ? position : -position - 1;
    List<byte[]> columns = new ArrayList<>();
    if (selectedCount > 0) {
      for (ColumnSelector column : setpoints.columns().get()) {
        columns.add(column.encodeSubset(offsets, selectedCount));
      }
    }
    return new RegionFeed(
        new DeliveryKey(setpoints.regionIndex(), setpoints.setpointIndex()),
        setpoints.instructionIndex(),
        setpoints.startMillis(),
        setpoints.pointOffsetsMillis(),
        setpoints.isStop(),
        roster.packedOffsets(),
        columns,
        setpoints.columnIndexByPoint(),
        selectBits(setpoints.heldOffsets(), offsets));
  }

  /** Returns a bitmap of the bits of {@code bitmap} at the ascending {@code offsets}. */
  private static byte[] selectBits(byte[] bitmap, int[] offsets) {
    var rows = new BitSet();
    for (int row = 0; row < offsets.length && offsets[row] / Byte.SIZE < bitmap.length; row++) {
      if ((bitmap[offsets[row] / Byte.SIZE] >> (offsets[row] % Byte.SIZE) & 1) != 0) {
        rows.set(row);
      }
    }
    return rows.toByteArray();
  }
}
