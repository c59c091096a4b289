package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Finds the floods among the ready submissions, and paces them. One identity's instructions, ceases
 * or cancellations are a flood from a decision that leaves more than {@link #MAX_BACKLOG_WEIGHT} of
 * them waiting, until none has left a quarter of that for a second. See journal/floods.md.
 */
final class FloodControl {
  /** The least weight of a request. */
  private static final long REQUEST_WEIGHT = 1_000;

  /** This many small requests take about 200 ms to decide. */
  private static final long MAX_BACKLOG_WEIGHT = 640 * REQUEST_WEIGHT;

  /**
   * So do this many fleet-wide ones. The ordinary backlog of an election covers the fleet up to
   * five times.
   */
  private static final long MAX_BACKLOG_FLEET_COUNT = 8;

  /** A smaller fleet counts as this large, because its requests cost less. */
  private static final long MIN_BATTERY_COUNT = 500_000;

  /**
   * The pause after a decision, which about doubles its time. Pauses shrink when the decisions take
   * longer, or a leader that lacks CPU time would never drain an ordinary backlog.
   */
  private static final long PAUSE_NANOS_PER_DECISION = 250_000;

  /** Replicating, applying and forwarding a setpoint takes less than this. */
  private static final long PAUSE_NANOS_PER_SETPOINT = 80;

  /**
   * The pause for a whole fleet's setpoints. An ordinary workload covers five fleets a second, and
   * must drain even at a flood's pace.
   */
  private static final long MAX_PAUSE_NANOS_PER_FLEET = 80_000_000;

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
    private long weight;
    private int itemCount;
    private boolean isFlood;
    private boolean wasLarge;
  }

  private record CountedCopy(QueuedSubmission item, long weight) {}

  private final ObjLongConsumer<Runnable> scheduler;
  private final IntSupplier batteryCountSource;
  private final Runnable resumeListener;
  private final Map<Source, Backlog> backlogBySource = new LinkedHashMap<>();

  /** The client sends each request through two api nodes, and only one copy is decided. */
  private final Map<String, CountedCopy> countedCopyById = new LinkedHashMap<>();

  private int floodCount;
  private long version;
  private long pauseNanos;

  /** The start of the first decision that {@link #pauseNanos} includes. */
  private long workStartNanos;

  private boolean isPaused;

  /** {@code scheduler} takes a task and its delay in nanoseconds. */
  FloodControl(
      ObjLongConsumer<Runnable> scheduler,
      IntSupplier batteryCountSource,
      Runnable resumeListener) {
    this.scheduler = scheduler;
    this.batteryCountSource = batteryCountSource;
    this.resumeListener = resumeListener;
  }

  void addItem(QueuedSubmission item) {
    Backlog backlog = backlogBySource.computeIfAbsent(Source.of(item), _ -> new Backlog());
    backlog.itemCount++;
    long maxSetpointCount = MAX_BACKLOG_FLEET_COUNT * getWeightedBatteryCount();
    long weight =
        Math.max(REQUEST_WEIGHT, MAX_BACKLOG_WEIGHT * item.getSetpointCount() / maxSetpointCount);
    if (countedCopyById.putIfAbsent(item.getId(), new CountedCopy(item, weight)) == null) {
      backlog.weight += weight;
    }
  }

  /** A backlog becomes a flood only here, so nothing passes its first cease. */
  void removeItem(QueuedSubmission item) {
    Source source = Source.of(item);
    Backlog backlog = Objects.requireNonNull(backlogBySource.get(source));
    CountedCopy counted = countedCopyById.get(item.getId());
    if (counted != null && counted.item().equals(item)) {
      countedCopyById.remove(item.getId());
      backlog.weight -= counted.weight();
    }
    backlog.itemCount--;
    backlog.wasLarge |= backlog.weight > MAX_BACKLOG_WEIGHT / 4;
    if (!backlog.isFlood && backlog.weight > MAX_BACKLOG_WEIGHT) {
      backlog.isFlood = true;
      floodCount++;
      version++;
      checkFlood(source, backlog);
    } else if (!backlog.isFlood && backlog.itemCount == 0) {
      backlogBySource.remove(source);
    }
  }

  private void checkFlood(Source source, Backlog backlog) {
    if (backlog.wasLarge || backlog.weight > MAX_BACKLOG_WEIGHT / 4) {
      backlog.wasLarge = false;
      scheduler.accept(() -> checkFlood(source, backlog), CHECK_INTERVAL_NANOS);
      return;
    }
    backlog.isFlood = false;
    floodCount--;
    version++;
    if (backlog.itemCount == 0) {
      backlogBySource.remove(source);
    }
    resumeListener.run();
  }

  /** Returns a number that changes whenever a flood begins or ends. */
  long getVersion() {
    return version;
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

  /** Records the decision of an item that was in a flood, with its monotonic start and end. */
  void recordDecision(long setpointCount, boolean isBooking, long startNanos, long endNanos) {
    workStartNanos = pauseNanos == 0 ? startNanos : workStartNanos;
    long nanosPerSetpoint =
        Math.min(
            isBooking ? PAUSE_NANOS_PER_BOOKED_SETPOINT : PAUSE_NANOS_PER_SETPOINT,
            MAX_PAUSE_NANOS_PER_FLEET / getWeightedBatteryCount());
    pauseNanos += PAUSE_NANOS_PER_DECISION + setpointCount * nanosPerSetpoint;
    if (!isPaused && pauseNanos >= MIN_PAUSE_NANOS) {
      isPaused = true;
      scheduler.accept(
          this::endPause, Math.clamp(2 * pauseNanos - (endNanos - workStartNanos), 0, pauseNanos));
      pauseNanos = 0;
    }
  }

  private long getWeightedBatteryCount() {
    return Math.max(MIN_BATTERY_COUNT, batteryCountSource.getAsInt());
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
