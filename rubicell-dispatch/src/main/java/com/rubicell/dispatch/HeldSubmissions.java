package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Holds each submission until its predecessors are released. Its own timeout bounds the wait for
 * one that has not arrived, and {@link Submit#MAX_AFTER_TIMEOUT_MILLIS} the wait for one that is
 * held too, or is being resent with its batch.
 */
final class HeldSubmissions {
  private final LeaderLog log;
  private final Predicate<QueuedSubmission> releaseHandler;
  private final Runnable timeoutListener;
  private final Map<String, List<Wait>> waitsByHeldId = new LinkedHashMap<>();
  private final Map<String, Set<Wait>> waitsByAwaitedId = new LinkedHashMap<>();

  private static final class Wait {
    private final QueuedSubmission item;
    private final Set<String> awaitedIds;
    private boolean hasTimedOut;

    Wait(QueuedSubmission item, Set<String> awaitedIds) {
      this.item = item;
      this.awaitedIds = awaitedIds;
    }
  }

  /**
   * @param releaseHandler queues a submission whose wait has ended, or refuses it and returns false
   * @param timeoutListener runs after a timeout, which may have released submissions
   */
  HeldSubmissions(
      LeaderLog log, Predicate<QueuedSubmission> releaseHandler, Runnable timeoutListener) {
    this.log = log;
    this.releaseHandler = releaseHandler;
    this.timeoutListener = timeoutListener;
  }

  /** Releases {@code item} once none of {@code awaitedIds} is awaited, which may be now. */
  void addSubmission(QueuedSubmission item, Set<String> awaitedIds) {
    var wait = new Wait(item, awaitedIds);
    if (awaitedIds.isEmpty()) {
      releaseWait(wait);
      return;
    }
    waitsByHeldId.computeIfAbsent(item.getId(), _ -> new ArrayList<>()).add(wait);
    awaitedIds.forEach(
        id -> waitsByAwaitedId.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(wait));
    Submit submission = item.getSubmission();
    scheduleTimeout(submission.afterTimeoutMillis(), wait, id -> endsWait(submission, id));
    scheduleTimeout(Submit.MAX_AFTER_TIMEOUT_MILLIS, wait, _ -> true);
  }

  private void scheduleTimeout(int timeoutMillis, Wait wait, Predicate<String> idFilter) {
    log.schedule(
        timeoutMillis * 1_000_000L,
        () -> {
          wait.hasTimedOut = true;
          if (removeAwaitedIds(wait, idFilter)) {
            releaseWait(wait);
            timeoutListener.run();
          }
        });
  }

  /** Returns whether the submission's own timeout ends its wait for {@code awaitedId}. */
  private boolean endsWait(Submit submission, String awaitedId) {
    boolean isHeld = waitsByHeldId.containsKey(awaitedId);
    return submission.precedingIds().contains(awaitedId)
        ? !isHeld && submission.isStop()
        : !isHeld || submission.isCease();
  }

  /** Returns whether it removed the last awaited id. */
  private boolean removeAwaitedIds(Wait wait, Predicate<String> idFilter) {
    List<String> ids = wait.awaitedIds.stream().filter(idFilter).toList();
    ids.forEach(id -> removeAwaitedId(wait, id));
    return !ids.isEmpty() && wait.awaitedIds.isEmpty();
  }

  private void removeAwaitedId(Wait wait, String awaitedId) {
    wait.awaitedIds.remove(awaitedId);
    waitsByAwaitedId.computeIfPresent(
        awaitedId, (_, waits) -> waits.remove(wait) && waits.isEmpty() ? null : waits);
  }

  /** Releases a submission, and after it every one that then awaits nothing. */
  private void releaseWait(Wait first) {
    var released = new ArrayDeque<>(List.of(first));
    while (!released.isEmpty()) {
      Wait wait = released.removeFirst();
      String id = wait.item.getId();
      boolean isQueued = releaseHandler.test(wait.item);
      List<Wait> copies = Objects.requireNonNullElseGet(waitsByHeldId.get(id), ArrayList::new);
      copies.remove(wait);
      if (!isQueued && !copies.isEmpty()) {
        continue;
      }
      waitsByHeldId.remove(id);
      copies.stream().filter(copy -> removeAwaitedIds(copy, _ -> true)).forEach(released::add);
      for (Wait successor : List.copyOf(waitsByAwaitedId.getOrDefault(id, Set.of()))) {
        // A refused request may be sent again in time, but not as part of its old batch.
        if (isQueued
            || successor.hasTimedOut
            || successor.item.getSubmission().precedingIds().contains(id)) {
          removeAwaitedId(successor, id);
          if (successor.awaitedIds.isEmpty()) {
            released.add(successor);
          }
        }
      }
    }
  }
}
