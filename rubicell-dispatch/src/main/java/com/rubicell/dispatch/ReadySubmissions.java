package com.rubicell.dispatch;

import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The submissions that await no predecessor, in the order in which they will be decided. */
final class ReadySubmissions {
  private final ArrayDeque<QueuedSubmission> items = new ArrayDeque<>();
  private final Set<String> ids = new LinkedHashSet<>();
  private final FloodControl floods;

  /**
   * Present while a search has found that every item outside the floods waits for an earlier one.
   * Repeating it for each of a flood's decisions would take quadratic time.
   */
  private Optional<FailedSearch> failedSearch = Optional.empty();

  /** {@code awaitedIds} are those that the waiting items name. */
  private record FailedSearch(long floodVersion, Set<String> awaitedIds) {}

  private record RankedItem(int rank, QueuedSubmission item) {}

  /** The regions of some requests. A cancellation names none. */
  private static final class RegionSet {
    private final Set<String> regionIds = new LinkedHashSet<>();
    private boolean hasWholeFleet;

    void addRegions(OperatorRequest request) {
      if (request instanceof InstructionRequest instruction) {
        hasWholeFleet |= instruction.regionIds().isEmpty();
        regionIds.addAll(instruction.regionIds());
      }
    }

    boolean intersects(OperatorRequest request) {
      return request instanceof InstructionRequest instruction
          && (hasWholeFleet
              || (instruction.regionIds().isEmpty()
                  ? !regionIds.isEmpty()
                  : !Collections.disjoint(regionIds, instruction.regionIds())));
    }
  }

  ReadySubmissions(FloodControl floods) {
    this.floods = floods;
  }

  void addItem(QueuedSubmission item) {
    failedSearch = failedSearch.filter(_ -> floods.isInFlood(item));
    floods.addItem(item);
    items.add(item);
    ids.add(item.getId());
  }

  void removeItem(QueuedSubmission item) {
    failedSearch =
        failedSearch.filter(
            search -> floods.isInFlood(item) && !search.awaitedIds().contains(item.getId()));
    floods.removeItem(item);
    items.remove(item);
    ids.remove(item.getId());
    item.markProcessed();
  }

  /**
   * Returns the item to decide now, if any.
   *
   * @param isDeferred whether an item must wait for another reason than its position
   */
  Optional<QueuedSubmission> findNextItem(Predicate<QueuedSubmission> isDeferred) {
    Optional<QueuedSubmission> item =
        floods.hasOnlyFloods()
                || failedSearch
                    .filter(each -> each.floodVersion() == floods.getVersion())
                    .isPresent()
            ? Optional.empty()
            : findItemOutsideFloods(isDeferred);
    return item.isPresent() || !floods.hasFlood() || floods.isPaused()
        ? item
        : findIndependentItem(isDeferred.negate());
  }

  private Optional<QueuedSubmission> findItemOutsideFloods(Predicate<QueuedSubmission> isDeferred) {
    Optional<QueuedSubmission> item =
        findIndependentItem(other -> !floods.isInFlood(other) && !isDeferred.test(other));
    if (item.isPresent() || !floods.hasFlood()) {
      return item;
    }
    List<QueuedSubmission> waitingItems =
        items.stream().filter(other -> !floods.isInFlood(other)).toList();
    if (waitingItems.stream().noneMatch(isDeferred)) {
      Set<String> awaitedIds = new LinkedHashSet<>();
      for (QueuedSubmission waiting : waitingItems) {
        awaitedIds.addAll(waiting.getSubmission().collectPredecessorIds());
      }
      failedSearch = Optional.of(new FailedSearch(floods.getVersion(), awaitedIds));
    }
    return item;
  }

  /**
   * Returns the first candidate that follows no earlier item, and shares a region with none, other
   * than the floods that it may pass.
   */
  private Optional<QueuedSubmission> findIndependentItem(Predicate<QueuedSubmission> isCandidate) {
    if (items.stream().noneMatch(isCandidate)) {
      return Optional.empty();
    }
    Set<String> earlierIds = new LinkedHashSet<>();
    var earlierRegions = new RegionSet();
    var floodRegions = new RegionSet();
    for (QueuedSubmission item : items) {
      boolean isInFlood = floods.isInFlood(item);
      OperatorRequest request = item.getSubmission().instruction();
      if (isCandidate.test(item)
          && !earlierRegions.intersects(request)
          && (!floodRegions.intersects(request) || (!isInFlood && floods.mayPassFloods(item)))
          && item.getSubmission().collectPredecessorIds().stream()
              .noneMatch(earlierIds::contains)) {
        return Optional.of(item);
      }
      (isInFlood ? floodRegions : earlierRegions).addRegions(request);
      earlierIds.add(item.getId());
    }
    return Optional.empty();
  }

  int getCount() {
    return items.size();
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  boolean containsId(String instructionId) {
    return ids.contains(instructionId);
  }

  Stream<QueuedSubmission> streamItemsBefore(QueuedSubmission last) {
    return items.stream().takeWhile(item -> !item.equals(last));
  }

  /** Reorders a backlog of several identities by {@link FairSubmissionOrder}, unless one floods. */
  void interleaveCallers() {
    if (floods.hasFlood()
        || items.stream().map(item -> item.getSubmission().caller()).distinct().count() <= 1) {
      return;
    }
    var order = new FairSubmissionOrder();
    List<RankedItem> rankedItems = new ArrayList<>();
    items.forEach(
        item -> rankedItems.add(new RankedItem(order.assignRank(item.getSubmission()), item)));
    rankedItems.sort(Comparator.comparingInt(RankedItem::rank));
    items.clear();
    rankedItems.forEach(ranked -> items.add(ranked.item()));
  }
}
