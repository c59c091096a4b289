package com.rubicell.dispatch;

import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The submissions that await no predecessor, in the order in which they will be decided. */
final class ReadySubmissions {
  private final ArrayDeque<QueuedSubmission> items = new ArrayDeque<>();
  private final Set<String> ids = new LinkedHashSet<>();

  private record RankedItem(int rank, QueuedSubmission item) {}

  void addItem(QueuedSubmission item) {
    items.add(item);
    ids.add(item.getId());
  }

  void removeItem(QueuedSubmission item) {
    items.remove(item);
    ids.remove(item.getId());
    item.markProcessed();
  }

  QueuedSubmission getFirst() {
    return items.getFirst();
  }

  /**
   * Returns the first item that is not a booking, and that neither follows an earlier one nor
   * shares a region with it.
   */
  Optional<QueuedSubmission> findIndependentItem(long timeMillis) {
    if (items.stream().allMatch(item -> item.isBooking(timeMillis))) {
      return Optional.empty();
    }
    Set<String> earlierIds = new LinkedHashSet<>();
    Set<String> earlierRegionIds = new LinkedHashSet<>();
    for (QueuedSubmission item : items) {
      boolean isIndependent =
          !item.isBooking(timeMillis)
              && item.getSubmission().collectPredecessorIds().stream()
                  .noneMatch(earlierIds::contains);
      switch (item.getSubmission().instruction()) {
        case CancellationRequest request ->
            isIndependent &= !earlierIds.contains(request.targetId());
        case InstructionRequest request when request.regionIds().isEmpty() -> {
          return Optional.of(item).filter(_ -> earlierIds.isEmpty() && !item.isBooking(timeMillis));
        }
        case InstructionRequest request -> {
          isIndependent &= request.regionIds().stream().noneMatch(earlierRegionIds::contains);
          earlierRegionIds.addAll(request.regionIds());
        }
      }
      if (isIndependent) {
        return Optional.of(item);
      }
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

  /** Reorders a backlog of several identities by {@link FairSubmissionOrder}. */
  void interleaveCallers() {
    if (items.stream().map(item -> item.getSubmission().caller()).distinct().count() <= 1) {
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
