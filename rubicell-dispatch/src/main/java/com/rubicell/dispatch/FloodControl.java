package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the floods among the ready submissions, and paces them. One identity's instructions, ceases
 * or cancellations are a flood from a decision that leaves over {@link
 * SetpointBudget#getMaxBacklogCount} of them waiting, until none has left a quarter of that for a
 * second. See journal/floods.md.
 */
final class FloodControl {
  /**
   * The pause after a decision, which about doubles its time. It does not follow the elapsed time,
   * or a leader that lacks CPU time would never drain an ordinary backlog.
   */
  private static final long PAUSE_NANOS_PER_DECISION = 250_000;

  /** Replicating, applying and forwarding a setpoint takes less than this. */
  private static final long PAUSE_NANOS_PER_SETPOINT = 80;

  /** A booking's are not forwarded, and a day's bookings must be decided before they expire. */
  private static final long PAUSE_NANOS_PER_BOOKED_SETPOINT = 10;

  /** Shorter pauses add up, so that small entries share a commit. */
  private static final long MIN_PAUSE_NANOS = 6_000_000;

  /** A client that resends each answer has part of its flood in the journal and at the barrier. */
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  private record Source(String caller, boolean isStop, boolean isCease) {
    static Source of(QueuedSubmission item) {
      Submit submission = item.getSubmission();
      return new Source(submission.caller(), submission.isStop(), submission.isCease());
    }
  }

  private static final class Backlog {
    private long setpointCount;
    private int itemCount;
    private boolean isFlood;
    private boolean wasLarge;
  }

  private final LeaderLog log;
  private final SetpointBudget budget;
  private final Runnable resumeListener;
  private final Map<Source, Backlog> backlogBySource = new LinkedHashMap<>();

  /** The client sends each request through two api nodes, and only one copy is decided. */
  private final Map<String, QueuedSubmission> countedCopyById = new LinkedHashMap<>();

  private int floodCount;
  private long pauseNanos;
  private boolean isPaused;

  FloodControl(LeaderLog log, SetpointBudget budget, Runnable resumeListener) {
    this.log = log;
    this.budget = budget;
    this.resumeListener = resumeListener;
  }

  void addItem(QueuedSubmission item) {
    Backlog backlog = backlogBySource.computeIfAbsent(Source.of(item), _ -> new Backlog());
    backlog.itemCount++;
    if (countedCopyById.putIfAbsent(item.getId(), item) == null) {
      backlog.setpointCount += item.getSetpointCount();
    }
  }

  /** A backlog becomes a flood only here, so nothing passes its first cease. */
  void removeItem(QueuedSubmission item) {
    Source source = Source.of(item);
    Backlog backlog = Objects.requireNonNull(backlogBySource.get(source));
    if (countedCopyById.remove(item.getId(), item)) {
      backlog.setpointCount -= item.getSetpointCount();
    }
    backlog.itemCount--;
    backlog.wasLarge |= backlog.setpointCount > budget.getMaxBacklogCount() / 4;
    if (!backlog.isFlood && backlog.setpointCount > budget.getMaxBacklogCount()) {
      backlog.isFlood = true;
      floodCount++;
      checkFlood(source, backlog);
    } else if (!backlog.isFlood && backlog.itemCount == 0) {
      backlogBySource.remove(source);
    }
  }

  private void checkFlood(Source source, Backlog backlog) {
    if (backlog.wasLarge || backlog.setpointCount > budget.getMaxBacklogCount() / 4) {
      backlog.wasLarge = false;
      log.schedule(CHECK_INTERVAL_NANOS, () -> checkFlood(source, backlog));
      return;
    }
    backlog.isFlood = false;
    floodCount--;
    if (backlog.itemCount == 0) {
      backlogBySource.remove(source);
    }
    resumeListener.run();
  }

  boolean hasFlood() {
    return floodCount > 0;
  }

  /** Returns the submissions in floods, other than ceases and cancellations. */
  int countInstructions() {
    return hasFlood()
        ? backlogBySource.entrySet().stream()
            .filter(entry -> entry.getValue().isFlood && !entry.getKey().isStop())
            .mapToInt(entry -> entry.getValue().itemCount)
            .sum()
        : 0;
  }

  boolean hasOnlyFloods() {
    return floodCount == backlogBySource.size();
  }

  boolean isInFlood(QueuedSubmission item) {
    return hasFlood() && isFlood(Source.of(item));
  }

  /**
   * Returns whether {@code item} may precede floods in its regions. A stop needs the {@link
   * StopExpediter} for that, and an identity keeps its own order.
   */
  boolean mayPassFloods(QueuedSubmission item) {
    String caller = item.getSubmission().caller();
    return !item.getSubmission().isStop()
        && !isFlood(new Source(caller, true, true))
        && !isFlood(new Source(caller, true, false));
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Records the decision of an item that was in a flood. */
  void recordDecision(long setpointCount, boolean isBooking) {
    pauseNanos +=
        PAUSE_NANOS_PER_DECISION
            + setpointCount
                * (isBooking ? PAUSE_NANOS_PER_BOOKED_SETPOINT : PAUSE_NANOS_PER_SETPOINT);
    if (!isPaused && pauseNanos >= MIN_PAUSE_NANOS) {
      isPaused = true;
      log.schedule(pauseNanos, this::endPause);
      pauseNanos = 0;
    }
  }

  private void endPause() {
    isPaused = false;
    resumeListener.run();
  }

  private boolean isFlood(Source source) {
    Backlog backlog = backlogBySource.get(source);
    return backlog != null && backlog.isFlood;
  }
}
