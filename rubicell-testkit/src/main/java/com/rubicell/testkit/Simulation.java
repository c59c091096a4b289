package com.rubicell.testkit;

import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.NodeId;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * A seeded discrete-event scheduler that runs any number of nodes on the calling thread. The same
 * seed and the same calls give the same sequence of events. Tasks take no simulated time without
 * {@link SimulatedEnvironment#setComputationClock}, and tasks that are due at the same time run in
 * the order in which they were scheduled.
 */
public final class Simulation {
  /** The true Unix time at which every simulation starts: 2027-01-01T00:00:00Z. */
  public static final long START_TIME_MILLIS = 1_798_761_600_000L;

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long elapsedNanos;
  private long nextSequence;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  /** Starts a process for {@code nodeId}. An earlier process of that node crashes. */
  public SimulatedEnvironment startNode(NodeId nodeId) {
    var environment = new SimulatedEnvironment(this, nodeId, random.split());
    network.attachNode(environment);
    return environment;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns the true time since the start, which no node can observe. */
  public long getElapsedNanos() {
    return elapsedNanos;
  }

  /** Returns the true Unix time. */
  public long getTimeMillis() {
    return START_TIME_MILLIS + elapsedNanos / 1_000_000;
  }

  /** Returns a hash of the time of every event and the bytes of every message so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Schedules a task that belongs to no node, so no pause or crash affects it. */
  public Cancellable schedule(long delayNanos, Runnable task) {
    var event =
        new Event(Math.addExact(elapsedNanos, Math.max(0, delayNanos)), nextSequence++, task);
    events.add(event);
    return event;
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, and throws {@link AssertionError} after {@code timeout}.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "condition is still false after timeout=" + timeout + " (seed=" + seed + ")");
    }
  }

  /** Runs until {@code condition}, tested after each event, holds; returns false on timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = elapsedNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.dueNanos > deadlineNanos) {
        elapsedNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      events.remove();
      if (!event.cancelled) {
        elapsedNanos = event.dueNanos;
        addToTrace(elapsedNanos);
        event.task.run();
      }
    }
    return true;
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9e37_79b9_7f4a_7c15L;
  }

  private static final class Event implements Cancellable, Comparable<Event> {
    private final long dueNanos;
    private final long sequence;
    private final Runnable task;
    private boolean cancelled;

    Event(long dueNanos, long sequence, Runnable task) {
      this.dueNanos = dueNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
