package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The committed state that gateways follow, with the index at which each part last changed. */
public final class FeedState {
  private static final int MAX_FLEET_CHANGE_COUNT = 256;

  /**
   * An update has no further enrolment after this many bytes, which is 50,000 without a hub or
   * former ratings. A gateway drops the sessions of the other changed batteries.
   */
  private static final int MAX_ENROLMENT_BYTES = 3_000_000;

  private record BatteryChange(long index, int[] batteryIndexes, boolean isDeparture) {}

  private final List<@Nullable RegionSetpoints> setpointsByRegion = new ArrayList<>();

  /** By region, an index that the setpoints before the current ones do not exceed. */
  private final LongArrayList previousIndexes = new LongArrayList();

  /** Most gateways get the same updates, and share their list. */
  private final Map<Long, List<RegionSetpoints>> setpointsAfterIndex = new TreeMap<>();

  private final ArrayDeque<BatteryChange> fleetChanges = new ArrayDeque<>();

  /** The enrolments of the latest changes at {@link #appliedIndex}, which all gateways get. */
  private final Map<Long, List<BatteryEnrolment>> enrolmentsByChangeCount = new TreeMap<>();

  private long appliedIndex;
  private long lastSetpointIndex;
  private long appliedTerm;

  /** The last fleet change that {@link #fleetChanges} no longer holds. */
  private long discardedChangeIndex;

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the term of the last applied entry, or 0 directly after a snapshot. */
  public long getAppliedTerm() {
    return appliedTerm;
  }

  void setAppliedEntry(long term, long index) {
    appliedTerm = term;
    appliedIndex = index;
    enrolmentsByChangeCount.clear();
  }

  /**
   * Returns the setpoints of entries after {@code index}, and those of the ascending {@code
   * requestedRegions}. The list is never modified.
   */
  List<RegionSetpoints> listSetpoints(long index, int[] requestedRegions) {
    if (requestedRegions.length > 0) {
      return selectSetpoints(index, requestedRegions);
    }
    return index >= lastSetpointIndex
        ? List.of()
        : setpointsAfterIndex.computeIfAbsent(index, _ -> selectSetpoints(index, requestedRegions));
  }

  private List<RegionSetpoints> selectSetpoints(long index, int[] requestedRegions) {
    List<RegionSetpoints> selected = new ArrayList<>();
    int requestIndex = 0;
    for (RegionSetpoints setpoints : setpointsByRegion) {
      if (setpoints == null) {
        continue;
      }
      while (requestIndex < requestedRegions.length
          && requestedRegions[requestIndex] < setpoints.regionIndex()) {
        requestIndex++;
      }
      if (setpoints.setpointIndex() > index
          || (requestIndex < requestedRegions.length
              && requestedRegions[requestIndex] == setpoints.regionIndex())) {
        selected.add(setpoints);
      }
    }
    return selected;
  }

  void setCurrentSetpoints(RegionSetpoints setpoints) {
    lastSetpointIndex = Math.max(lastSetpointIndex, setpoints.setpointIndex());
    while (setpointsByRegion.size() <= setpoints.regionIndex()) {
      setpointsByRegion.add(null);
      previousIndexes.add(0);
    }
    RegionSetpoints previous = setpointsByRegion.set(setpoints.regionIndex(), setpoints);
    previousIndexes.set(setpoints.regionIndex(), previous == null ? 0 : previous.setpointIndex());
    setpointsAfterIndex.clear();
  }

  /** Returns an index that no setpoints of the region from before {@code entryIndex} exceed. */
  long getSetpointIndexBefore(int regionIndex, long entryIndex) {
    RegionSetpoints current =
        regionIndex < setpointsByRegion.size() ? setpointsByRegion.get(regionIndex) : null;
    if (current == null) {
      return 0;
    }
    return current.setpointIndex() < entryIndex
        ? current.setpointIndex()
        : Math.min(previousIndexes.getLong(regionIndex), entryIndex - 1);
  }

  public long getFleetChangeIndex() {
    return fleetChanges.isEmpty() ? discardedChangeIndex : fleetChanges.getLast().index();
  }

  void recordFleetChange(int[] batteryIndexes, boolean isDeparture) {
    fleetChanges.addLast(new BatteryChange(appliedIndex, batteryIndexes, isDeparture));
    if (fleetChanges.size() > MAX_FLEET_CHANGE_COUNT) {
      discardedChangeIndex = fleetChanges.removeFirst().index();
    }
  }

  Optional<GatewayUpdate.EnrolmentChanges> findEnrolmentChangesAfter(
      long index, DeliveryHost host) {
    if (index >= getFleetChangeIndex()) {
      return Optional.empty();
    }
    return Optional.of(
        new GatewayUpdate.EnrolmentChanges(
            getFleetChangeIndex(),
            index < discardedChangeIndex
                ? Optional.empty()
                : Optional.of(listChangedBatteries(index, _ -> true)),
            listChangedBatteries(index, BatteryChange::isDeparture),
            // A gateway that has applied nothing has no session.
            index == 0
                ? List.of()
                : enrolmentsByChangeCount.computeIfAbsent(
                    fleetChanges.stream().filter(change -> change.index() > index).count(),
                    _ -> listEnrolments(index, host)),
            host.getShardMap()));
  }

  private List<BatteryEnrolment> listEnrolments(long afterIndex, DeliveryHost host) {
    int[] remainingIndexes = listChangedBatteries(afterIndex, change -> !change.isDeparture());
    int[] batteryIndexes =
        IntStream.concat(
                Arrays.stream(remainingIndexes),
                Arrays.stream(listChangedBatteries(afterIndex, BatteryChange::isDeparture)))
            .toArray();
    var visitedIndexes = new BitSet();
    List<BatteryEnrolment> enrolments = new ArrayList<>();
    long byteCount = 0;
    for (int i = 0; i < batteryIndexes.length && byteCount < MAX_ENROLMENT_BYTES; i++) {
      if (!visitedIndexes.get(batteryIndexes[i])) {
        visitedIndexes.set(batteryIndexes[i]);
        BatteryEnrolment enrolment = host.getEnrolment(batteryIndexes[i]);
        if (i < remainingIndexes.length || !enrolment.isRetired()) {
          enrolments.add(enrolment);
          byteCount += enrolment.estimateBytes();
        }
      }
    }
    return enrolments;
  }

  private int[] listChangedBatteries(long afterIndex, Predicate<BatteryChange> filter) {
    return fleetChanges.stream()
        .filter(change -> change.index() > afterIndex)
        .filter(filter)
        .flatMapToInt(change -> Arrays.stream(change.batteryIndexes()))
        .toArray();
  }

  void restoreSnapshot(DeliverySnapshot snapshot, List<RegionSetpoints> currentSetpoints) {
    setAppliedEntry(0, snapshot.appliedIndex());
    discardedChangeIndex = snapshot.fleetChangeIndex();
    fleetChanges.clear();
    setpointsByRegion.clear();
    previousIndexes.clear();
    setpointsAfterIndex.clear();
    currentSetpoints.forEach(this::setCurrentSetpoints);
    previousIndexes.replaceAll((long _) -> snapshot.appliedIndex());
  }
}
