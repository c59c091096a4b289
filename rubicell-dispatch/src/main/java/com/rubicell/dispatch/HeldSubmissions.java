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
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Holds each submission until its predecessors are released. Its own timeout bounds the wait for
 * one that has not arrived, and {@link Submit#MAX_AFTER_TIMEOUT_MILLIS} the wait for one that is
 * held too, or is being resent with its batch.
 *
 * <p>Each element of a batch awaits all earlier ones, so one lost request can hold a million waits.
 * They are ended in slices.
 */
final class HeldSubmissions {
  /** A slice takes about a millisecond. */
  static final int MAX_SLICE_ID_COUNT = 4_000;

  private static final long SLICE_PAUSE_NANOS = 500_000;

  private final ObjLongConsumer<Runnable> scheduler;
  private final Predicate<QueuedSubmission> releaseHandler;
  private final Runnable timeoutListener;
  private final Map<String, List<Wait>> waitsByHeldId = new LinkedHashMap<>();
  private final Map<String, Set<Wait>> waitsByAwaitedId = new LinkedHashMap<>();

  /** Releases precede timeouts, because they may end the waits that would time out. */
  private final ArrayDeque<Wait> releasedWaits = new ArrayDeque<>();

  private final ArrayDeque<Runnable> dueTimeouts = new ArrayDeque<>();
  private int instructionCount;
  private int sliceIdCount;
  private boolean isSliceScheduled;

  private static final class Wait {
    private final QueuedSubmission item;
    private final Set<String> awaitedIds;
    private final Set<String> precedingIds;
    private boolean hasTimedOut;

    Wait(QueuedSubmission item, Set<String> awaitedIds) {
      this.item = item;
      this.awaitedIds = awaitedIds;
      precedingIds =
          awaitedIds.isEmpty() ? Set.of() : Set.copyOf(item.getSubmission().precedingIds());
    }
  }

  /**
   * @param scheduler takes a task and its delay in nanoseconds
   * @param releaseHandler queues a submission whose wait has ended, or refuses it and returns false
   * @param timeoutListener runs after a later task, which may have released submissions
   */
  HeldSubmissions(
      ObjLongConsumer<Runnable> scheduler,
      Predicate<QueuedSubmission> releaseHandler,
      Runnable timeoutListener) {
    this.scheduler = scheduler;
    this.releaseHandler = releaseHandler;
    this.timeoutListener = timeoutListener;
  }

  /** Returns the held submissions, other than ceases and cancellations. */
  int countInstructions() {
    return instructionCount;
  }

  /** Releases {@code item} once none of {@code awaitedIds} is awaited, which may be now. */
  void addSubmission(QueuedSubmission item, Set<String> awaitedIds) {
    var wait = new Wait(item, awaitedIds);
    Submit submission = item.getSubmission();
    instructionCount += submission.isStop() ? 0 : 1;
    if (awaitedIds.isEmpty()) {
      releaseWait(wait);
      runSlice();
      return;
    }
    waitsByHeldId.computeIfAbsent(item.getId(), _ -> new ArrayList<>()).add(wait);
    awaitedIds.forEach(
        id -> waitsByAwaitedId.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(wait));
    scheduleTimeout(submission.afterTimeoutMillis(), wait, id -> endsWait(wait, id));
    scheduleTimeout(Submit.MAX_AFTER_TIMEOUT_MILLIS, wait, _ -> true);
  }

  private void scheduleTimeout(int timeoutMillis, Wait wait, Predicate<String> idFilter) {
    Runnable timeout =
        () -> {
          wait.hasTimedOut = true;
          if (removeAwaitedIds(wait, idFilter)) {
            releaseWait(wait);
          }
        };
    scheduler.accept(
        () -> {
          if (wait.awaitedIds.isEmpty()) {
            return;
          }
          // A request outside a batch costs little, and does not wait for another caller's batches.
          if (wait.precedingIds.isEmpty()) {
            timeout.run();
          } else {
            dueTimeouts.add(timeout);
          }
          runSlice();
          timeoutListener.run();
        },
        timeoutMillis * 1_000_000L);
  }

  /** Ends waits until the slice is used up. The next one follows the node's other tasks. */
  private void runSlice() {
    while (sliceIdCount < MAX_SLICE_ID_COUNT
        && !(releasedWaits.isEmpty() && dueTimeouts.isEmpty())) {
      if (releasedWaits.isEmpty()) {
        dueTimeouts.removeFirst().run();
      } else {
        releaseWait(releasedWaits.removeFirst());
      }
    }
    if (sliceIdCount >= MAX_SLICE_ID_COUNT && !isSliceScheduled) {
      isSliceScheduled = true;
      scheduler.accept(this::startSlice, SLICE_PAUSE_NANOS);
    }
  }

  private void startSlice() {
    isSliceScheduled = false;
    sliceIdCount = 0;
    runSlice();
    timeoutListener.run();
  }

  /**
   * Returns whether the submission's own timeout ends its wait for {@code awaitedId}. It does for a
   * cancellation's target that is no predecessor too, because that may itself follow the
   * cancellation.
   */
  private boolean endsWait(Wait wait, String awaitedId) {
    Submit submission = wait.item.getSubmission();
    boolean isHeld = waitsByHeldId.containsKey(awaitedId);
    return wait.precedingIds.contains(awaitedId)
        ? !isHeld && submission.isStop()
        : !isHeld
            || submission.isCease()
            || submission.afterId().filter(awaitedId::equals).isEmpty();
  }

  /** Returns whether it removed the last awaited id. */
  private boolean removeAwaitedIds(Wait wait, Predicate<String> idFilter) {
    sliceIdCount += wait.awaitedIds.size();
    List<String> ids = wait.awaitedIds.stream().filter(idFilter).toList();
    ids.forEach(id -> removeAwaitedId(wait, id));
    return !ids.isEmpty() && wait.awaitedIds.isEmpty();
  }

  private void removeAwaitedId(Wait wait, String awaitedId) {
    wait.awaitedIds.remove(awaitedId);
    waitsByAwaitedId.computeIfPresent(
        awaitedId, (_, waits) -> waits.remove(wait) && waits.isEmpty() ? null : waits);
  }

  /** Releases a submission, and queues every one that then awaits nothing. */
  private void releaseWait(Wait wait) {
    String id = wait.item.getId();
    instructionCount -= wait.item.getSubmission().isStop() ? 0 : 1;
    sliceIdCount += wait.precedingIds.size();
    boolean isQueued = releaseHandler.test(wait.item);
    List<Wait> copies = Objects.requireNonNullElseGet(waitsByHeldId.get(id), ArrayList::new);
    copies.remove(wait);
    if (!isQueued && !copies.isEmpty()) {
      return;
    }
    waitsByHeldId.remove(id);
    copies.stream().filter(copy -> removeAwaitedIds(copy, _ -> true)).forEach(releasedWaits::add);
    for (Wait successor : List.copyOf(waitsByAwaitedId.getOrDefault(id, Set.of()))) {
      sliceIdCount++;
      // A refused request may be sent again in time, but not as part of its old batch.
      if (isQueued || successor.hasTimedOut || successor.precedingIds.contains(id)) {
        removeAwaitedId(successor, id);
        if (successor.awaitedIds.isEmpty()) {
          releasedWaits.add(successor);
        }
      }
    }
  }
}
