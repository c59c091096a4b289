package com.rubicell.simulation;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.simulation.FleetModel.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks what batteries receive, start and hold against the journal and the acknowledgements. */
final class SetpointChecker {
  private record SplitKey(long entryIndex, int regionIndex) {}

  /**
   * The setpoints that entry {@code index} started forbid older ones in a region from {@code
   * fromNanos} on.
   */
  private record Supersession(long index, long entryIndex, long fromNanos) {}

  private static final class CommittedSplit {
    final long instructionIndex;

    /** The entry that started these setpoints' instruction in the region, or stopped it. */
    final long startIndex;

    final RegionSplit split;
    final BitSet startedOffsets = new BitSet();
    @Nullable BitSet finalPossiblyStarted;

    CommittedSplit(long instructionIndex, long startIndex, RegionSplit split) {
      this.startIndex = startIndex;
      this.instructionIndex = instructionIndex;
      this.split = split;
    }

    int[] decodeWatts(Position position) {
      return IntStream.range(0, split.levelWatts().length)
          .map(point -> split.decodeSetpoints(point)[position.regionOffset()])
          .toArray();
    }
  }

  private final RunContext context;
  private final ScheduleChecker schedule;
  private final FleetModel fleet;
  private final Map<SplitKey, CommittedSplit> splits = new LinkedHashMap<>();
  private final Map<Long, List<RegionSplit>> unacknowledgedSplits = new HashMap<>();
  private final Map<SplitKey, Long> startIndexByInstruction = new HashMap<>();
  private final Map<Long, Long> targetIndexByCancellation = new HashMap<>();
  private final Set<Long> cancelledIndexes = new HashSet<>();
  private final Map<Integer, Long> trimByRegion = new HashMap<>();
  private final Set<SplitKey> futureStarts = new HashSet<>();
  private final Map<Integer, List<Supersession>> supersessionsByRegion = new HashMap<>();

  SetpointChecker(
      RunContext context, CommittedJournals journals, ScheduleChecker schedule, FleetModel fleet) {
    this.schedule = schedule;
    this.context = context;
    this.fleet = fleet;
    journals.addDispatchListener(this::applyEntry);
  }

  /** Records the earliest moment at which an operator could know of an acceptance. */
  void recordAcknowledgement(long index) {
    Optional.ofNullable(targetIndexByCancellation.get(index)).ifPresent(cancelledIndexes::add);
    List<RegionSplit> regions = unacknowledgedSplits.remove(index);
    if (regions != null) {
      for (RegionSplit region : regions) {
        getSupersessions(region.regionIndex())
            .add(new Supersession(index, index, context.getNowNanos()));
      }
    }
  }

  void checkReceivedSetpoint(String batteryId, SetpointView setpoint) {
    Position position = getPosition(batteryId, setpoint.setpointIndex());
    var key = new SplitKey(setpoint.setpointIndex(), position.regionIndex());
    CommittedSplit committed = getSplit(key);
    int[] expectedWatts = committed.decodeWatts(position);
    int[] actualWatts =
        IntStream.range(0, setpoint.pointCount()).map(setpoint::pointWatts).toArray();
    Check.F1_SETPOINT.require(
        Arrays.equals(expectedWatts, actualWatts)
            && committed.instructionIndex == setpoint.instructionIndex(),
        () ->
            batteryId
                + " received "
                + Arrays.toString(actualWatts)
                + " for "
                + key
                + ", but the journal has "
                + Arrays.toString(expectedWatts));
    Check.F1_SETPOINT.require(
        !futureStarts.contains(key), () -> batteryId + " received " + key + " before its start");
  }

  void checkStartedSetpoint(String batteryId, SetpointView setpoint) {
    requireNotSuperseded(Check.P2_STALE_START, batteryId, setpoint.setpointIndex(), 0);
    Position position = getPosition(batteryId, setpoint.setpointIndex());
    var key = new SplitKey(setpoint.setpointIndex(), position.regionIndex());
    CommittedSplit committed = getSplit(key);
    Check.P2_DISPLACED_START.require(
        !cancelledIndexes.contains(committed.instructionIndex)
            || Arrays.stream(committed.decodeWatts(position)).allMatch(watts -> watts == 0),
        () -> batteryId + " started " + key + " after its cancellation was acknowledged");
    committed.startedOffsets.set(position.regionOffset());
    checkStartsAreRecorded(key, committed);
  }

  /**
   * Checks a continuation that the battery honoured, given its index and power before, and its
   * power after.
   */
  void checkContinuation(
      String batteryId,
      long previousIndex,
      int previousWatts,
      Continuation continuation,
      int watts) {
    Position position = getPosition(batteryId, continuation.nextSetpointIndex());
    CommittedSplit committed =
        getSplit(new SplitKey(continuation.nextSetpointIndex(), position.regionIndex()));
    Check.F1_SETPOINT.require(
        (watts != 0 || BitSet.valueOf(committed.split.heldOffsets()).get(position.regionOffset()))
            && watts == previousWatts
            && continuation.nextSetpointIndex() > previousIndex
            && committed.instructionIndex == continuation.instructionIndex()
            && Arrays.stream(committed.decodeWatts(position))
                .allMatch(expectedWatts -> expectedWatts == watts),
        () ->
            batteryId
                + " went from "
                + previousWatts
                + " W of entry "
                + previousIndex
                + " to "
                + watts
                + " W by "
                + continuation);
    context.statistics().incrementCount("continuations");
  }

  /** Checks that a lease on a superseded instruction is not renewed. */
  void checkHeldSetpoint(String batteryId, long setpointIndex) {
    long holdNanos = TimeUnit.SECONDS.toNanos(context.settings().holdTimeoutSeconds());
    requireNotSuperseded(Check.P2_LEASE, batteryId, setpointIndex, holdNanos);
  }

  /** Returns the battery's first point in the newest split of the region that it is now in. */
  int getNewestWatts(String batteryId) {
    Position position = fleet.findPosition(batteryId, Long.MAX_VALUE).orElseThrow();
    int[] column =
        List.copyOf(splits.values()).reversed().stream()
            .filter(committed -> committed.split.regionIndex() == position.regionIndex())
            .findFirst()
            .orElseThrow()
            .split
            .decodeSetpoints(0);
    return position.regionOffset() < column.length ? column[position.regionOffset()] : 0;
  }

  /** Returns by how much the newest splits exceed their levels, at their first points. */
  long sumTrimWatts() {
    return trimByRegion.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the splits below {@code entryIndex} whose delivery has no final record. */
  List<String> listUnaccountedSplits(long entryIndex) {
    return splits.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().entryIndex() < entryIndex
                    && entry.getValue().finalPossiblyStarted == null
                    && !futureStarts.contains(entry.getKey()))
        .map(entry -> entry.getKey().toString())
        .toList();
  }

  /** The one exemption is 0 W in a newer entry of another region, which stops a moved battery. */
  private void requireNotSuperseded(
      Check check, String batteryId, long setpointIndex, long graceNanos) {
    Position held = getPosition(batteryId, setpointIndex);
    CommittedSplit committed = getSplit(new SplitKey(setpointIndex, held.regionIndex()));
    long instructionIndex = committed.instructionIndex;
    boolean isIdle = Arrays.stream(committed.decodeWatts(held)).allMatch(watts -> watts == 0);
    supersessionsByRegion.forEach(
        (regionIndex, supersessions) -> {
          for (Supersession newer : supersessions) {
            long ageNanos = context.getNowNanos() - newer.fromNanos();
            if (newer.index() > committed.startIndex
                && ageNanos > graceNanos
                && !(isIdle
                    && regionIndex != held.regionIndex()
                    && setpointIndex > newer.entryIndex())
                && fleet
                    .findPosition(batteryId, newer.entryIndex())
                    .filter(position -> position.regionIndex() == regionIndex)
                    .isPresent()) {
              throw check.createViolation(
                  batteryId
                      + " acts on instruction "
                      + instructionIndex
                      + ", "
                      + Duration.ofNanos(ageNanos)
                      + " after entry "
                      + newer.index()
                      + " passed the barrier");
            }
          }
        });
  }

  private void applyEntry(EntryHeader header, DispatchEntry payload) {
    long index = header.index();
    Instruction instruction = payload.findInstruction().orElse(null);
    if (instruction != null) {
      for (RegionSplit split : instruction.regions()) {
        var key = new SplitKey(index, split.regionIndex());
        checkTerms(index, split);
        splits.put(key, new CommittedSplit(index, index, split));
        if (instruction.startMillis() > header.timeMillis()) {
          futureStarts.add(key);
        } else {
          startIndexByInstruction.put(key, index);
          unacknowledgedSplits.put(index, instruction.regions());
          trimByRegion.put(split.regionIndex(), split.getTrimWatts(0) - split.getReleasedWatts(0));
        }
      }
    } else if (payload instanceof Cancellation cancellation) {
      for (RegionSplit stop : cancellation.stops()) {
        splits.put(
            new SplitKey(index, stop.regionIndex()),
            new CommittedSplit(cancellation.targetIndex(), index, stop));
        trimByRegion.remove(stop.regionIndex());
      }
      unacknowledgedSplits.put(index, cancellation.stops());
      targetIndexByCancellation.put(index, cancellation.targetIndex());
    } else if (payload.findResplit().isPresent()) {
      Resplit resplit = payload.findResplit().get();
      int regionIndex = resplit.split().regionIndex();
      // A level may rest on an excluded battery's home, whose changes no setpoint can offset.
      long shortfallWatts =
          fleet.hasBatteryInService(regionIndex) ? 0 : resplit.shortfallWatts()[0];
      trimByRegion.put(
          regionIndex,
          resplit.split().getTrimWatts(0) - resplit.split().getReleasedWatts(0) - shortfallWatts);
      checkTerms(index, resplit.split());
      long instructionIndex = resplit.instructionIndex();
      // ScheduleChecker has checked the level, and that a re-split outside its span is all 0 W.
      long startIndex =
          schedule.isInForce(instructionIndex, regionIndex, header.timeMillis())
              ? startIndexByInstruction.computeIfAbsent(
                  new SplitKey(instructionIndex, regionIndex), _ -> index)
              : index;
      splits.put(
          new SplitKey(index, regionIndex),
          new CommittedSplit(instructionIndex, startIndex, resplit.split()));
      // No acknowledgement marks when a re-split passes the barrier, so this uses the upper bound.
      getSupersessions(regionIndex)
          .add(new Supersession(startIndex, index, context.getNowNanos() + getBarrierNanos()));
    } else if (payload instanceof SparseDeliveryEntry delivery) {
      delivery.regions().forEach(this::checkUnsentOutcomes);
      delivery.regions().forEach(region -> checkDeliveryRecord(region.delivery()));
    }
  }

  /** Checks rules 12 to 14 of docs/spec/entries.md without the product's own validation. */
  static void checkTerms(long entryIndex, RegionSplit split) {
    for (int point = 0; point < split.levelWatts().length; point++) {
      int[] setpoints = split.decodeSetpoints(point);
      long setpointWatts = IntStream.of(setpoints).asLongStream().sum();
      long releasedWatts = split.releasedWatts().length == 0 ? 0 : split.releasedWatts()[point];
      long trimWatts = split.trimWatts().length == 0 ? 0 : split.trimWatts()[point];
      long requiredWatts = split.levelWatts()[point] - releasedWatts;
      String description =
          "in entry %d at point %d, level_w=%d, released_w=%d and trim_w=%d for the setpoints %s"
              .formatted(
                  entryIndex,
                  point,
                  split.levelWatts()[point],
                  releasedWatts,
                  trimWatts,
                  Arrays.toString(setpoints));
      Check.F1_SETPOINT.require(
          setpointWatts - trimWatts == requiredWatts, () -> "wrong sum " + description);
      Check.F1_SETPOINT.require(
          Math.abs(trimWatts)
              <= 700 * (Math.abs(requiredWatts) / 1000) + 10_000 + 250L * setpoints.length,
          () -> "trim beyond its bound " + description);
      Check.F1_SETPOINT.require(
          BitSet.valueOf(split.heldOffsets()).length() <= setpoints.length,
          () -> "held offset without a setpoint " + description);
    }
  }

  private void checkUnsentOutcomes(SparseDeliveryEntry.Region region) {
    var key = new SplitKey(region.delivery().setpointIndex(), region.delivery().regionIndex());
    RegionSplit split = getSplit(key).split;
    IntPredicate isFollowed =
        offset ->
            BitSet.valueOf(split.heldOffsets()).get(offset)
                || IntStream.range(0, split.levelWatts().length)
                    .anyMatch(point -> split.decodeSetpoints(point)[offset] != 0);
    BitSet idle = BitSet.valueOf(region.idle());
    BitSet continued = BitSet.valueOf(region.continued());
    Check.F1_ACCOUNTING.require(
        idle.stream().noneMatch(isFollowed) && continued.stream().allMatch(isFollowed),
        () ->
            key
                + " contradicts its idle offsets "
                + idle
                + " or its continued offsets "
                + continued);
    if (!continued.isEmpty()) {
      checkContinuedOffsets(key, split, continued);
    }
  }

  /** Requires that each battery has started an earlier setpoint that ends with the same power. */
  private void checkContinuedOffsets(SplitKey key, RegionSplit split, BitSet continued) {
    var unexplainedOffsets = (BitSet) continued.clone();
    int[] finalWatts = decodeFinalWatts(split);
    splits.forEach(
        (earlierKey, earlier) -> {
          if (earlierKey.regionIndex() == key.regionIndex()
              && earlierKey.entryIndex() < key.entryIndex()
              && earlier.startedOffsets.intersects(unexplainedOffsets)) {
            int[] earlierWatts = decodeFinalWatts(earlier.split);
            earlier.startedOffsets.stream()
                .filter(
                    offset ->
                        unexplainedOffsets.get(offset)
                            && earlierWatts[offset] == finalWatts[offset])
                .forEach(unexplainedOffsets::clear);
          }
        });
    Check.F1_ACCOUNTING.require(
        unexplainedOffsets.isEmpty(),
        () ->
            key
                + " is recorded as continued by "
                + unexplainedOffsets
                + ", which never started that power");
  }

  private static int[] decodeFinalWatts(RegionSplit split) {
    return split.decodeSetpoints(split.levelWatts().length - 1);
  }

  private void checkDeliveryRecord(RegionDelivery delivery) {
    var key = new SplitKey(delivery.setpointIndex(), delivery.regionIndex());
    CommittedSplit committed = getSplit(key);
    BitSet recordedOffsets = BitSet.valueOf(delivery.applied());
    Check.F1_ACCOUNTING.require(
        committed.finalPossiblyStarted == null, () -> key + " has a record after its final one");
    Check.F1_ACCOUNTING.require(
        recordedOffsets.stream().allMatch(committed.startedOffsets::get),
        () ->
            key
                + " is recorded as applied by "
                + recordedOffsets
                + ", but was started by "
                + committed.startedOffsets);
    if (delivery.closed()) {
      recordedOffsets.or(BitSet.valueOf(delivery.unconfirmed()));
      committed.finalPossiblyStarted = recordedOffsets;
      checkStartsAreRecorded(key, committed);
      context.statistics().incrementCount("final delivery records");
    }
  }

  private static void checkStartsAreRecorded(SplitKey key, CommittedSplit committed) {
    BitSet recordedOffsets = committed.finalPossiblyStarted;
    Check.F1_ACCOUNTING.require(
        recordedOffsets == null || committed.startedOffsets.stream().allMatch(recordedOffsets::get),
        () ->
            key
                + " was started by "
                + committed.startedOffsets
                + ", but only "
                + recordedOffsets
                + " are recorded as applied or unconfirmed");
  }

  /** Returns the delivery window with an allowance for clock drift. */
  private long getBarrierNanos() {
    return TimeUnit.MILLISECONDS.toNanos(context.settings().deliveryWindowMillis() + 2L);
  }

  private List<Supersession> getSupersessions(int regionIndex) {
    return supersessionsByRegion.computeIfAbsent(regionIndex, _ -> new ArrayList<>());
  }

  private Position getPosition(String batteryId, long setpointIndex) {
    return fleet
        .findPosition(batteryId, setpointIndex)
        .orElseThrow(
            () ->
                Check.F1_SETPOINT.createViolation(
                    batteryId
                        + " received setpoint "
                        + setpointIndex
                        + ", which precedes its enrolment"));
  }

  private CommittedSplit getSplit(SplitKey key) {
    CommittedSplit committed = splits.get(key);
    if (committed == null) {
      throw Check.F1_SETPOINT.createViolation(key + " is not committed");
    }
    return committed;
  }
}
