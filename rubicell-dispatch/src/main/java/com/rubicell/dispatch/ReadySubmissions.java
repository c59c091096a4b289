package com.rubicell.dispatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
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
