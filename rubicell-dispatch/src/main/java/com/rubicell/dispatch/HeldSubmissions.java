package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds each submission until its predecessors are released. Its own timeout bounds the wait for
 * one that has not arrived, and {@link Submit#MAX_AFTER_TIMEOUT_MILLIS} the wait for one that is
 * held too.
 */
final class HeldSubmissions {
  private final LeaderLog log;
  private final Predicate<String> isDecided;
  private final Runnable timeoutListener;
  private final Map<String, Item> heldById = new LinkedHashMap<>();
  private final Map<String, Set<Item>> itemsByAwaitedId = new LinkedHashMap<>();

  private static final class Item {
    private final Submit submission;
    private final Set<String> awaitedIds;
    private final Supplier<Optional<String>> windowFinder;
    private final Runnable releaseHandler;

    /**
     * Cleared once it or a predecessor has timed out or awaited a window, so waits do not add up.
     */
    private boolean mayAwaitWindow = true;

    Item(
        Submit submission,
        Set<String> awaitedIds,
        Supplier<Optional<String>> windowFinder,
        Runnable releaseHandler) {
      this.windowFinder = windowFinder;
      this.submission = submission;
      this.awaitedIds = awaitedIds;
      this.releaseHandler = releaseHandler;
    }

    String getId() {
      return submission.instruction().instructionId();
    }
  }

  /** {@code timeoutListener} runs after a timeout, which may have released submissions. */
  HeldSubmissions(LeaderLog log, Predicate<String> isDecided, Runnable timeoutListener) {
    this.log = log;
    this.isDecided = isDecided;
    this.timeoutListener = timeoutListener;
  }

  boolean isHeld(String instructionId) {
    return heldById.containsKey(instructionId);
  }

  /**
   * Runs {@code releaseHandler} once none of {@code awaitedIds} is awaited, which may be now. Takes
   * ownership of that set. When the last predecessor is released, {@code windowFinder} may give one
   * more id to await, which {@link #stopAwaiting} must end.
   */
  void addSubmission(
      Submit submission,
      Set<String> awaitedIds,
      Supplier<Optional<String>> windowFinder,
      Runnable releaseHandler) {
    var item = new Item(submission, awaitedIds, windowFinder, releaseHandler);
    if (awaitedIds.isEmpty()) {
      releaseItem(item);
      return;
    }
    heldById.putIfAbsent(item.getId(), item);
    awaitedIds.forEach(id -> indexWait(item, id));
    scheduleTimeout(
        submission.afterTimeoutMillis(),
        () -> {
          item.mayAwaitWindow = false;
          stopWaiting(item, id -> hasTimedOut(submission, id));
        });
    scheduleTimeout(Submit.MAX_AFTER_TIMEOUT_MILLIS, () -> releaseWithBatch(item));
  }

  /** Ends every wait for {@code awaitedId}. */
  void stopAwaiting(String awaitedId) {
    for (Item item : List.copyOf(itemsByAwaitedId.getOrDefault(awaitedId, Set.of()))) {
      item.mayAwaitWindow = false;
      stopWaiting(item, awaitedId::equals);
    }
    timeoutListener.run();
  }

  private void indexWait(Item item, String awaitedId) {
    itemsByAwaitedId.computeIfAbsent(awaitedId, _ -> new LinkedHashSet<>()).add(item);
  }

  /** Returns whether an item whose predecessors are released must now wait for a window. */
  private boolean startWindowWait(Item item) {
    Optional<String> windowId = item.windowFinder.get().filter(_ -> item.mayAwaitWindow);
    windowId.ifPresent(
        id -> {
          item.awaitedIds.add(id);
          indexWait(item, id);
        });
    return windowId.isPresent();
  }

  private void scheduleTimeout(int timeoutMillis, Runnable task) {
    log.schedule(
        timeoutMillis * 1_000_000L,
        () -> {
          task.run();
          timeoutListener.run();
        });
  }

  /** Returns whether the submission's own timeout ends its wait for {@code awaitedId}. */
  private boolean hasTimedOut(Submit submission, String awaitedId) {
    if (submission.precedingIds().contains(awaitedId)) {
      // A missing element of the batch is being resent, or was refused for overload.
      return isHeld(awaitedId)
          ? submission.isCease() && isDecided.test(awaitedId)
          : submission.isStop();
    }
    return !isHeld(awaitedId) || submission.isCease();
  }

  /** Releases a held item, after the held elements that precede it in its batch. */
  private void releaseWithBatch(Item item) {
    for (String id : item.submission.precedingIds()) {
      Item preceding = heldById.get(id);
      if (preceding != null && item.awaitedIds.contains(id)) {
        stopWaiting(preceding, _ -> true);
      }
    }
    stopWaiting(item, _ -> true);
  }

  private void stopWaiting(Item item, Predicate<String> idFilter) {
    for (String id : item.awaitedIds.stream().filter(idFilter).toList()) {
      itemsByAwaitedId.computeIfPresent(
          id, (_, items) -> items.remove(item) && items.isEmpty() ? null : items);
      item.awaitedIds.remove(id);
      if (item.awaitedIds.isEmpty()) {
        releaseItem(item);
      }
    }
  }

  /** Releases an item, and after it every item that then awaits nothing. */
  private void releaseItem(Item first) {
    var released = new ArrayDeque<>(List.of(first));
    while (!released.isEmpty()) {
      Item item = released.removeFirst();
      heldById.remove(item.getId());
      item.releaseHandler.run();
      for (Item successor :
          Objects.requireNonNullElse(itemsByAwaitedId.remove(item.getId()), Set.<Item>of())) {
        successor.awaitedIds.remove(item.getId());
        successor.mayAwaitWindow &= item.mayAwaitWindow;
        if (successor.awaitedIds.isEmpty() && !startWindowWait(successor)) {
          released.add(successor);
        }
      }
    }
  }
}
