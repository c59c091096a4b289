package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.InstructionProcessor;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.Overtake;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides whether an instruction arrives after one that its operator issued later. */
public final class IssueOrder {
  private final LongArrayList latestIssueMillisByRegion;

  /** In journal order. One is dropped once any instruction of its issue time would be expired. */
  private final LinkedHashMap<String, List<Overtake>> overtakesById = new LinkedHashMap<>();

  /** Indexes of {@link #overtakesById}. A decision reads only the overtakes that can order it. */
  private final Map<String, Set<Overtake>> overtakesByAfterId = new LinkedHashMap<>();

  private final Map<Long, Set<Overtake>> regionOvertakesByIssueMillis = new LinkedHashMap<>();
  private final Map<String, Long> sequenceById = new LinkedHashMap<>();
  private long nextSequence;

  record Snapshot(long[] latestIssueMillisByRegion, List<Overtake> overtakes) {
    static final Snapshot EMPTY = new Snapshot(new long[0], List.of());
  }

  IssueOrder(Snapshot snapshot) {
    latestIssueMillisByRegion = new LongArrayList(snapshot.latestIssueMillisByRegion());
    snapshot.overtakes().forEach(this::addOvertake);
  }

  Snapshot captureSnapshot() {
    return new Snapshot(latestIssueMillisByRegion.toLongArray(), listOvertakes());
  }

  void recordAcceptance(int regionIndex, long issuedAtMillis) {
    latestIssueMillisByRegion.size(Math.max(latestIssueMillisByRegion.size(), regionIndex + 1));
    latestIssueMillisByRegion.set(regionIndex, issuedAtMillis);
  }

  void recordOvertake(Overtake overtake, long timeMillis) {
    while (!overtakesById.isEmpty()
        && overtakesById.firstEntry().getValue().getLast().issuedAtMillis()
            < timeMillis - InstructionProcessor.MAX_AGE_MILLIS) {
      overtakesById.pollFirstEntry().getValue().forEach(this::removeFromIndexes);
    }
    addOvertake(overtake);
  }

  /** Returns the issue time of the region's newest instruction, or 0. */
  public long getLatestIssueMillis(int regionIndex) {
    return regionIndex < latestIssueMillisByRegion.size()
        ? latestIssueMillisByRegion.getLong(regionIndex)
        : 0;
  }

  /** Returns whether a successor that was issued at {@code issuedAtMillis} inherits an overtake. */
  public boolean hasOvertake(String instructionId, long issuedAtMillis) {
    List<Overtake> overtakes = overtakesById.get(instructionId);
    return overtakes != null
        && !overtakes.getLast().afterId().equals(instructionId)
        && overtakes.getLast().issuedAtMillis() >= issuedAtMillis;
  }

  /** Returns whether a stop of its batch was decided before a request of that id and issue time. */
  public boolean isPassedInBatch(String instructionId, long issuedAtMillis) {
    return overtakesById.getOrDefault(instructionId, List.of()).stream()
        .anyMatch(
            overtake ->
                overtake.afterId().equals(instructionId)
                    && issuedAtMillis <= overtake.issuedAtMillis());
  }

  /**
   * Returns those of {@code regionIndexes} in which the submission is out of order.
   *
   * @param isOrdering whether a region's later issue time makes the submission out of order
   */
  public int[] findOutOfOrderRegions(
      Submit submission,
      int[] regionIndexes,
      LongPredicate isOrdering,
      Predicate<String> isDecided) {
    long issuedAtMillis = submission.instruction().issuedAtMillis();
    BitSet overtakenRegions = findOvertakenRegions(submission, isDecided);
    return Arrays.stream(regionIndexes)
        .filter(
            index ->
                (issuedAtMillis < getLatestIssueMillis(index)
                        && isOrdering.test(getLatestIssueMillis(index)))
                    || overtakenRegions.get(index))
        .toArray();
  }

  /**
   * Returns the regions of the instructions of equal issue time that may have overtaken the
   * submission, and that it does not follow. Any instruction may precede an undecided one, but a
   * cease is refused only if it is known to have been overtaken.
   */
  private BitSet findOvertakenRegions(Submit submission, Predicate<String> isDecided) {
    var regions = new BitSet();
    OperatorRequest request = submission.instruction();
    Set<Overtake> candidates = regionOvertakesByIssueMillis.get(request.issuedAtMillis());
    if (candidates == null) {
      return regions;
    }
    List<String> overtakenIds =
        submission.isStop()
            ? List.of(request.instructionId())
            : collectReachableIds(
                    candidates.stream().map(Overtake::afterId).toList(), this::streamAfterIds)
                .stream()
                .filter(isDecided.negate())
                .toList();
    Set<String> overtakingIds = collectReachableIds(overtakenIds, this::streamOvertakingIds);
    overtakingIds.remove(request.instructionId());
    if (!overtakingIds.isEmpty()) {
      overtakingIds.removeAll(
          collectReachableIds(submission.collectPredecessorIds(), this::streamInheritedAfterIds));
    }
    overtakingIds.stream()
        .flatMap(this::streamOvertakes)
        .filter(candidates::contains)
        .flatMapToInt(overtake -> Arrays.stream(overtake.regionIndexes()))
        .forEach(regions::set);
    return regions;
  }

  private Stream<Overtake> streamOvertakes(String instructionId) {
    return overtakesById.getOrDefault(instructionId, List.of()).stream();
  }

  private Stream<String> streamAfterIds(String instructionId) {
    return streamOvertakes(instructionId).map(Overtake::afterId);
  }

  private Stream<String> streamOvertakingIds(String afterId) {
    return overtakesByAfterId.getOrDefault(afterId, Set.of()).stream().map(Overtake::instructionId);
  }

  /**
   * Returns the overtaken ids that already had an overtake. Only they prove that a request follows
   * that id, because a stop also overtakes the queue that it passes.
   */
  private Stream<String> streamInheritedAfterIds(String instructionId) {
    return streamAfterIds(instructionId).filter(id -> getSequence(id) < getSequence(instructionId));
  }

  private long getSequence(String instructionId) {
    return sequenceById.getOrDefault(instructionId, Long.MAX_VALUE);
  }

  /** Returns {@code firstIds} and all ids that {@code adjacentIds} leads to. */
  private static Set<String> collectReachableIds(
      Collection<String> firstIds, Function<String, Stream<String>> adjacentIds) {
    Set<String> ids = new LinkedHashSet<>();
    var unvisitedIds = new ArrayDeque<>(firstIds);
    while (!unvisitedIds.isEmpty()) {
      String id = unvisitedIds.removeFirst();
      if (ids.add(id)) {
        adjacentIds.apply(id).forEach(unvisitedIds::add);
      }
    }
    return ids;
  }

  private void addOvertake(Overtake overtake) {
    overtakesById.computeIfAbsent(overtake.instructionId(), _ -> new ArrayList<>()).add(overtake);
    sequenceById.putIfAbsent(overtake.instructionId(), nextSequence++);
    overtakesByAfterId
        .computeIfAbsent(overtake.afterId(), _ -> new LinkedHashSet<>())
        .add(overtake);
    if (overtake.regionIndexes().length > 0) {
      regionOvertakesByIssueMillis
          .computeIfAbsent(overtake.issuedAtMillis(), _ -> new LinkedHashSet<>())
          .add(overtake);
    }
  }

  private void removeFromIndexes(Overtake overtake) {
    sequenceById.remove(overtake.instructionId());
    removeFromIndex(overtakesByAfterId, overtake.afterId(), overtake);
    removeFromIndex(regionOvertakesByIssueMillis, overtake.issuedAtMillis(), overtake);
  }

  private static <K> void removeFromIndex(Map<K, Set<Overtake>> index, K key, Overtake overtake) {
    index.computeIfPresent(
        key,
        (_, overtakes) -> overtakes.remove(overtake) && overtakes.isEmpty() ? null : overtakes);
  }

  private List<Overtake> listOvertakes() {
    return overtakesById.values().stream().flatMap(List::stream).toList();
  }
}
