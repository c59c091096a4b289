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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides whether an instruction arrives after one that its operator issued later. */
public final class IssueOrder {
  private final LongArrayList latestIssueMillisByRegion;

  /** In journal order. One is dropped once any instruction of its issue time would be expired. */
  private final LinkedHashMap<String, List<Overtake>> overtakesById = new LinkedHashMap<>();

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
      overtakesById.pollFirstEntry();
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
    List<Overtake> overtakes = listOvertakes();
    if (overtakes.stream()
        .noneMatch(overtake -> overtake.issuedAtMillis() == request.issuedAtMillis())) {
      return regions;
    }
    List<String> overtakenIds =
        submission.isStop()
            ? List.of(request.instructionId())
            : overtakes.stream()
                .map(Overtake::afterId)
                .distinct()
                .filter(isDecided.negate())
                .toList();
    Set<String> overtakingIds =
        collectReachableIds(overtakenIds, overtakes, Overtake::afterId, Overtake::instructionId);
    overtakingIds.remove(request.instructionId());
    overtakingIds.removeAll(
        collectReachableIds(
            submission.collectPredecessorIds(),
            selectInheritedOvertakes(overtakes),
            Overtake::instructionId,
            Overtake::afterId));
    for (Overtake overtake : overtakes) {
      if (overtake.issuedAtMillis() == request.issuedAtMillis()
          && overtakingIds.contains(overtake.instructionId())) {
        Arrays.stream(overtake.regionIndexes()).forEach(regions::set);
      }
    }
    return regions;
  }

  /**
   * Returns those whose {@code afterId} already had an overtake. Only they prove that a request
   * follows that id, because a stop also overtakes the queue that it passes.
   */
  private static List<Overtake> selectInheritedOvertakes(List<Overtake> overtakes) {
    Set<String> earlierIds = new TreeSet<>();
    List<Overtake> inherited = new ArrayList<>();
    for (Overtake overtake : overtakes) {
      if (earlierIds.contains(overtake.afterId())) {
        inherited.add(overtake);
      }
      earlierIds.add(overtake.instructionId());
    }
    return inherited;
  }

  /**
   * Returns {@code firstIds} and all ids that the edges from {@code source} to {@code target} lead
   * to.
   */
  private static Set<String> collectReachableIds(
      Collection<String> firstIds,
      List<Overtake> edges,
      Function<Overtake, String> source,
      Function<Overtake, String> target) {
    Map<String, List<Overtake>> edgesBySource =
        edges.stream().collect(Collectors.groupingBy(source, TreeMap::new, Collectors.toList()));
    Set<String> ids = new TreeSet<>();
    var unvisitedIds = new ArrayDeque<>(firstIds);
    while (!unvisitedIds.isEmpty()) {
      String id = unvisitedIds.removeFirst();
      if (ids.add(id)) {
        edgesBySource.getOrDefault(id, List.of()).stream().map(target).forEach(unvisitedIds::add);
      }
    }
    return ids;
  }

  private void addOvertake(Overtake overtake) {
    overtakesById.computeIfAbsent(overtake.instructionId(), _ -> new ArrayList<>()).add(overtake);
  }

  private List<Overtake> listOvertakes() {
    return overtakesById.values().stream().flatMap(List::stream).toList();
  }
}
