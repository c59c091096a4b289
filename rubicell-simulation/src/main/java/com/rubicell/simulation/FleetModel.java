package com.rubicell.simulation;

import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.model.dispatch.FleetChangeBatching;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.protocol.ClusterSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The fleet as the dispatch journal defines it, computed independently of the state machine. */
final class FleetModel {
  /** A battery's position in a region's setpoint columns. */
  record Position(int regionIndex, int regionOffset) {}

  private record Rating(long firstSecond, int watts) {}

  private record Battery(
      int shard, NavigableMap<Long, Position> positionByFirstIndex, List<Rating> ratings) {}

  private final long periodMillis;
  private final List<String> batteryIds = new ArrayList<>();
  private final Map<String, Battery> batteryById = new HashMap<>();
  private final Map<Integer, Integer> sizeByRegion = new HashMap<>();
  private final Map<String, Long> retirementSecondById = new HashMap<>();
  private final Queue<BatteryMove> pendingMoves = new ArrayDeque<>();
  private final Map<Integer, Integer> lastRegionByBattery = new HashMap<>();
  private final Set<String> excludedIds = new HashSet<>();
  private boolean isBatching;

  FleetModel(ClusterSettings settings, CommittedJournals journals) {
    this.periodMillis = settings.periodSeconds() * 1000L;
    journals.addEntryListener(entry -> applyDueMove(entry.header()));
    journals.addDispatchListener(this::applyEntry);
  }

  String getBatteryId(int batteryIndex) {
    return batteryIds.get(batteryIndex);
  }

  int getBatteryIndex(String batteryId) {
    return batteryIds.indexOf(batteryId);
  }

  boolean hasRetirement(String batteryId) {
    return retirementSecondById.containsKey(batteryId);
  }

  /** Returns whether a battery of the region is neither excluded nor retired. */
  boolean hasBatteryInService(int regionIndex) {
    return batteryIds.stream()
        .filter(batteryId -> !hasRetirement(batteryId) && !excludedIds.contains(batteryId))
        .anyMatch(
            batteryId ->
                findPosition(batteryId, Long.MAX_VALUE).orElseThrow().regionIndex() == regionIndex);
  }

  boolean isRetiredAt(String batteryId, long second) {
    return second >= retirementSecondById.getOrDefault(batteryId, Long.MAX_VALUE);
  }

  List<BatteryMove> listPendingMoves() {
    return List.copyOf(pendingMoves);
  }

  /**
   * Returns the greatest rating that was in force during a second, or nothing before the enrolment.
   */
  OptionalInt findRatedWatts(String batteryId, long second) {
    List<Rating> ratings =
        batteryById.containsKey(batteryId) ? getBattery(batteryId).ratings() : List.of();
    return IntStream.range(0, ratings.size())
        .filter(
            i ->
                ratings.get(i).firstSecond() <= second
                    && (i + 1 == ratings.size() || second <= ratings.get(i + 1).firstSecond()))
        .map(i -> ratings.get(i).watts())
        .max();
  }

  int getShard(String batteryId) {
    return getBattery(batteryId).shard();
  }

  /** Returns the position as of an entry, or nothing if the battery was enrolled later. */
  Optional<Position> findPosition(String batteryId, long entryIndex) {
    return Optional.ofNullable(getBattery(batteryId).positionByFirstIndex().floorEntry(entryIndex))
        .map(Map.Entry::getValue);
  }

  private Battery getBattery(String batteryId) {
    return Objects.requireNonNull(batteryById.get(batteryId), batteryId);
  }

  /** A retirement counts as an empty move. A simulated fleet is smaller than one batch. */
  private void applyDueMove(EntryHeader header) {
    while (header.journalId() == JournalIds.DISPATCH
        && !pendingMoves.isEmpty()
        && pendingMoves.element().effectivePeriod() * periodMillis <= header.timeMillis()) {
      BatteryMove move = pendingMoves.remove();
      boolean isReplaceable =
          isBatching
              && pendingMoves.stream()
                  .allMatch(later -> later.effectivePeriod() == move.effectivePeriod());
      for (int i = 0; i < move.batteryIndexes().length; i++) {
        String batteryId = getBatteryId(move.batteryIndexes()[i]);
        int regionIndex = move.regionIndexes()[i];
        if (findPosition(batteryId, header.index()).orElseThrow().regionIndex() != regionIndex
            && (!isReplaceable
                || lastRegionByBattery.getOrDefault(move.batteryIndexes()[i], -1) == regionIndex)) {
          assignPosition(batteryId, regionIndex, header.index());
        }
      }
      if (!isBatching) {
        return;
      }
    }
  }

  private void applyEntry(EntryHeader header, DispatchEntry payload) {
    isBatching |= payload instanceof FleetChangeBatching;
    if (payload instanceof BatteryMove move) {
      pendingMoves.add(move);
      for (int i = 0; i < move.batteryIndexes().length; i++) {
        lastRegionByBattery.put(move.batteryIndexes()[i], move.regionIndexes()[i]);
      }
    } else if (payload instanceof BatteryRetirement retirement) {
      Arrays.stream(retirement.batteryIndexes()).forEach(lastRegionByBattery::remove);
      Arrays.stream(retirement.batteryIndexes())
          .mapToObj(this::getBatteryId)
          .forEach(
              batteryId ->
                  retirementSecondById.merge(
                      batteryId, retirement.effectivePeriod() * periodMillis / 1000, Math::min));
      pendingMoves.add(
          new BatteryMove(
              retirement.caller(),
              retirement.effectivePeriod(),
              List.of(),
              new int[0],
              new int[0]));
    } else if (payload instanceof BatteryExclusion exclusion) {
      Arrays.stream(exclusion.batteryIndexes())
          .mapToObj(this::getBatteryId)
          .forEach(exclusion.excluded() ? excludedIds::add : excludedIds::remove);
    } else if (payload instanceof ExclusionById exclusion) {
      excludedIds.addAll(exclusion.batteryIds());
    } else if (payload instanceof RatingChange change) {
      for (int i = 0; i < change.batteryIndexes().length; i++) {
        addRating(
            getBatteryId(change.batteryIndexes()[i]),
            header.timeMillis() / 1000,
            change.ratings().get(i));
      }
    } else if (payload instanceof Enrolment enrolment) {
      for (Enrolment.Battery battery : enrolment.batteries()) {
        batteryIds.add(battery.batteryId());
        Check.P5_AGREEMENT.require(
            batteryById.put(
                    battery.batteryId(),
                    new Battery(battery.shard(), new TreeMap<>(), new ArrayList<>()))
                == null,
            () -> battery.batteryId() + " is enrolled twice");
        addRating(battery.batteryId(), Long.MIN_VALUE, battery.rating());
        assignPosition(battery.batteryId(), battery.regionIndex(), header.index());
      }
    }
  }

  /** The administrator gives both directions the same rating. */
  private void addRating(String batteryId, long firstSecond, BatteryRating rating) {
    getBattery(batteryId).ratings().add(new Rating(firstSecond, rating.maxDischargeWatts()));
  }

  private void assignPosition(String batteryId, int regionIndex, long entryIndex) {
    int regionOffset = sizeByRegion.merge(regionIndex, 1, Integer::sum) - 1;
    getBattery(batteryId)
        .positionByFirstIndex()
        .put(entryIndex, new Position(regionIndex, regionOffset));
  }
}
