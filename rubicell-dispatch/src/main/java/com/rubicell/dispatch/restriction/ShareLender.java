package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.restriction.RegionRestrictions.Zone;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Journals the shares of zones during one leadership. It lends what a lower share has freed once no
 * lease can still use it. Shares are computed in the background for a few regions at a time, and
 * each of their entries waits until the previous one is applied. See journal/restrictions.md.
 */
final class ShareLender {
  /** Copying the state of this many batteries takes about 2 ms, and their shares fill an entry. */
  private static final int BATTERIES_PER_TIME_SLICE = 20_000;

  /** Comparing a battery with its sample takes as long as this part of copying its state. */
  private static final int COMPARISON_COST_DIVISOR = 4;

  private final LeaderLog log;
  private final DispatchState state;
  private final LongSupplier monotonicClock;
  private final Map<String, Loan> loanByZoneId = new HashMap<>();

  /** The regions that are due for an examination, in order of their first request. */
  private final SequencedMap<Integer, Verification> requestByRegion = new LinkedHashMap<>();

  private final ArrayDeque<ZoneSharesBatch> unappendedEntries = new ArrayDeque<>();
  private boolean isComputing;
  private long lastEntryIndex;
  private long slicedBatteryCount;

  /**
   * From {@code leaseEndNanos}, a region's batteries obey the shares up to the entry {@code index}.
   */
  private record Verification(long index, long leaseEndNanos) {}

  /** The last change of a zone's shares. A new leader assumes that one has just been made. */
  private static final class Loan {
    private long entryIndex = 1;
    private boolean isVerified;
    private long leaseEndNanos;

    /** Null until an examination has found the shares to be good. */
    private @Nullable ZoneSample sample;
  }

  /** {@code monotonicClock} gives nanoseconds. */
  ShareLender(LeaderLog log, DispatchState state, LongSupplier monotonicClock) {
    this.log = log;
    this.state = state;
    this.monotonicClock = monotonicClock;
  }

  /** The last two parameters are those of a {@link Verification}. */
  void requestExamination(int regionIndex, long verifiedIndex, long leaseEndNanos) {
    requestByRegion.put(regionIndex, new Verification(verifiedIndex, leaseEndNanos));
  }

  void handleTick() {
    if (isComputing || lastEntryIndex > log.getAppliedIndex() || !log.canUseReserve()) {
      return;
    }
    if (unappendedEntries.isEmpty()) {
      examineRegions();
    } else {
      appendNextEntry();
    }
  }

  private void examineRegions() {
    long timeMillis = log.getTimeMillis();
    List<SharePlanner> planners = new ArrayList<>();
    slicedBatteryCount = 0;
    while (slicedBatteryCount < BATTERIES_PER_TIME_SLICE && !requestByRegion.isEmpty()) {
      Map.Entry<Integer, Verification> request = requestByRegion.pollFirstEntry();
      List<Zone> zones = selectDueZones(request.getKey(), request.getValue(), timeMillis);
      if (!zones.isEmpty()) {
        planners.add(new SharePlanner(state, request.getKey(), zones, timeMillis));
        slicedBatteryCount += state.getBatteryCount(request.getKey());
      }
    }
    if (planners.isEmpty()) {
      return;
    }
    long proposalId = log.getLastIndex();
    isComputing = true;
    log.computeInBackground(
        () ->
            ZoneSharesBatch.divideShares(
                planners.stream().flatMap(planner -> planner.proposeShares().stream()).toList(),
                proposalId),
        entries -> {
          isComputing = false;
          unappendedEntries.addAll(entries);
          if (!entries.isEmpty() && log.canUseReserve()) {
            appendNextEntry();
          }
        });
  }

  private List<Zone> selectDueZones(int regionIndex, Verification verification, long timeMillis) {
    Region region = state.getFleet().getRegion(regionIndex);
    RegionRestrictions restrictions = state.getRestrictions().getRegion(regionIndex);
    BatteryLimits limits = restrictions.getSetpointLimits(new Span(timeMillis, timeMillis));
    long nowNanos = monotonicClock.getAsLong();
    boolean admitsLoans = log.admitsRecurringEntries();
    List<Span> windows =
        Arrays.stream(Direction.values())
            .map(
                each -> SharePlanner.findWindow(state.getSchedule(), regionIndex, each, timeMillis))
            .toList();
    List<Zone> dueZones = new ArrayList<>();
    for (Zone zone : restrictions.listLimitedZones(timeMillis)) {
      Loan loan = getLoan(zone.zoneId());
      boolean ownsShares = zone.shares() != null && zone.shares().regionIndex() == regionIndex;
      if (ownsShares && !loan.isVerified && verification.index() >= loan.entryIndex) {
        loan.isVerified = true;
        loan.leaseEndNanos = verification.leaseEndNanos();
      }
      boolean canChange =
          ownsShares
              ? loan.isVerified && nowNanos - loan.leaseEndNanos >= 0 && admitsLoans
              : selectOwner(zone) == regionIndex;
      slicedBatteryCount += 1 + zone.offsets().length / COMPARISON_COST_DIVISOR;
      if (!canChange) {
        continue;
      }
      List<Integer> targetWatts = listTargetWatts(zone, windows, timeMillis);
      if (loan.sample == null
          || loan.sample.isOutdated(zone, region, limits, targetWatts, timeMillis)) {
        loan.sample = ZoneSample.createSample(zone, region, limits, targetWatts, timeMillis);
        dueZones.add(zone);
      }
    }
    return dueZones;
  }

  /** Returns the limit that the shares must suit in each direction, or 0. */
  private static List<Integer> listTargetWatts(Zone zone, List<Span> windows, long timeMillis) {
    List<Integer> watts = new ArrayList<>(windows.size());
    for (Direction direction : Direction.values()) {
      watts.add(
          SharePlanner.findTightestLimit(
                  zone, direction, windows.get(direction.ordinal()), timeMillis)
              .map(stored -> stored.getLimitWatts(direction))
              .orElse(0));
    }
    return watts;
  }

  /**
   * Returns the region whose batteries share the zone's limit. A zone has several only until its
   * planned moves take effect. The region that has the shares keeps them until then.
   */
  private int selectOwner(Zone zone) {
    int[] regionIndexes = state.getFleet().listZoneRegionIndexes(zone.zoneId());
    if (regionIndexes.length == 1) {
      return regionIndexes[0];
    }
    if (zone.shares() != null
        && Arrays.binarySearch(regionIndexes, zone.shares().regionIndex()) >= 0) {
      return zone.shares().regionIndex();
    }
    return state.getFleet().findPlannedRegionIndex(zone.zoneId()).stream()
        .filter(index -> Arrays.binarySearch(regionIndexes, index) >= 0)
        .findFirst()
        .orElse(regionIndexes[0]);
  }

  private void appendNextEntry() {
    ZoneSharesBatch entry = unappendedEntries.removeFirst();
    lastEntryIndex = log.appendEntry(entry, log.getTimeMillis());
    for (ZoneShares shares : entry.zones()) {
      Loan loan = getLoan(shares.zoneId());
      loan.entryIndex = lastEntryIndex;
      loan.isVerified = false;
      loan.sample = null;
    }
  }

  private Loan getLoan(String zoneId) {
    return loanByZoneId.computeIfAbsent(zoneId, _ -> new Loan());
  }
}
