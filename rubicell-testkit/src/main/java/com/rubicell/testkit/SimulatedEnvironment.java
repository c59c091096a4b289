package com.rubicell.testkit;

import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageHandler;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One process of one node in a {@link Simulation}, from its start to its crash. Each process has
 * its own monotonic origin and random sequence.
 */
public final class SimulatedEnvironment implements Environment {
  private static final long MILLION = 1_000_000;
  private static final long MAX_WORKER_LAG_NANOS = 5_000_000;
  private static final long MAX_BACKGROUND_LAG_NANOS = 1_000_000;

  private final Simulation simulation;
  private final NodeId nodeId;
  private final RandomGenerator random;
  private final Map<Class<?>, MessageHandler<Message>> handlers = new HashMap<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredMessages = new ArrayDeque<>();
  private Consumer<RuntimeException> exceptionHandler =
      exception -> {
        throw exception;
      };
  private long monotonicBaseNanos;
  private long driftStartNanos;
  private long workerStartNanos;
  private long backgroundDelayNanos;
  private long workerIdleNanos;
  private LongSupplier computationClock = () -> 0;

  /** {@link #computationClock} less this is how far the running task is ahead of the simulation. */
  private long taskOriginNanos;

  private long busyNanos;
  private boolean isInTask;
  private boolean isBusy;
  private int driftPpm;
  private long wallClockOffsetMillis;
  private boolean paused;
  private boolean crashed;

  SimulatedEnvironment(Simulation simulation, NodeId nodeId, RandomGenerator random) {
    this.simulation = simulation;
    this.nodeId = nodeId;
    this.random = random;
    // System.nanoTime may be negative, so code must not treat 0 as a time in the past.
    this.monotonicBaseNanos = random.nextLong(-(1L << 50), 1L << 50);
  }

  /** Stops the process as SIGSTOP does: clocks advance, and inputs wait until {@link #resume}. */
  public void pause() {
    paused = true;
  }

  /** Continues the process. Overdue tasks and waiting messages interleave at random. */
  public void resume() {
    paused = false;
    simulation.schedule(0, this::runDeferredInputs);
  }

  /** Ends the process at once: it sends nothing more, even from the current input. */
  public void crash() {
    crashed = true;
    deferredTasks.clear();
    deferredMessages.clear();
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isCrashed() {
    return crashed;
  }

  /**
   * Makes tasks take simulated time: as much as {@code clock}, in nanoseconds, advances during
   * each. A task's effects are delayed by the time that it has taken, and further inputs wait.
   */
  public void setComputationClock(LongSupplier clock) {
    computationClock = clock;
  }

  /** Returns the simulated time that the node thread's tasks have taken. */
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Sets the error of the wall clock. */
  public void setWallClockOffsetMillis(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
  }

  /** Makes the monotonic clock fast (positive) or slow by {@code partsPerMillion} from now on. */
  public void setClockDriftPpm(int partsPerMillion) {
    monotonicBaseNanos = getMonotonicNanos();
    driftStartNanos = simulation.getElapsedNanos();
    driftPpm = partsPerMillion;
  }

  /**
   * Sets the receiver of an uncaught exception, which has already crashed the process. By default
   * the exception propagates to the caller of the simulation.
   */
  public void setExceptionHandler(Consumer<RuntimeException> handler) {
    exceptionHandler = handler;
  }

  @Override
  public NodeId getNodeId() {
    return nodeId;
  }

  @Override
  public long getMonotonicNanos() {
    long trueNanos = simulation.getElapsedNanos() + getTaskNanos() - driftStartNanos;
    return monotonicBaseNanos + trueNanos + Math.floorDiv(trueNanos * driftPpm, MILLION);
  }

  @Override
  public long getWallClockMillis() {
    return Simulation.START_TIME_MILLIS
        + (simulation.getElapsedNanos() + getTaskNanos()) / MILLION
        + wallClockOffsetMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void send(NodeId destination, Message message) {
    if (!crashed) {
      simulation.getNetwork().sendMessage(nodeId, destination, message, getTaskNanos());
    }
  }

  /** In production, a link thread builds the message, so that takes no time of the node thread. */
  @Override
  public void sendDeferred(NodeId destination, Supplier<Message> builder) {
    long startNanos = computationClock.getAsLong();
    Message message = builder.get();
    taskOriginNanos += computationClock.getAsLong() - startNanos;
    send(destination, message);
  }

  @Override
  public <M extends Message> void registerHandler(
      Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler) {
    MessageHandler<Message> filteredHandler =
        (source, message) -> {
          if (allowedSources.contains(source.role())) {
            handler.handleMessage(source, type.cast(message));
          }
        };
    if (handlers.putIfAbsent(type, filteredHandler) != null) {
      throw new IllegalStateException(
          nodeId + " already has a handler for " + type.getSimpleName());
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = new Timer(task, 0);
    timer.start(delayNanos);
    return timer;
  }

  @Override
  public Cancellable scheduleRepeating(long intervalNanos, Runnable task) {
    if (intervalNanos <= 0) {
      throw new IllegalArgumentException(
          "intervalNanos must be positive, but was " + intervalNanos);
    }
    var timer = new Timer(task, intervalNanos);
    timer.start(intervalNanos);
    return timer;
  }

  @Override
  public void execute(Runnable task) {
    simulation.schedule(getTaskNanos(), () -> handleInput(task, deferredTasks));
  }

  /** The worker lags behind the node thread by a random time, and keeps the order of its tasks. */
  @Override
  public void executeOnWorker(Runnable task) {
    long nowNanos = simulation.getElapsedNanos();
    long lagNanos = getTaskNanos() + random.nextLong(MAX_WORKER_LAG_NANOS);
    workerStartNanos = Math.max(workerStartNanos, nowNanos + lagNanos);
    simulation.schedule(
        workerStartNanos - nowNanos, () -> handleInput(() -> runWorkerTask(task), deferredTasks));
  }

  /** Makes each later background task take that much longer. */
  public void setBackgroundDelayNanos(long delayNanos) {
    backgroundDelayNanos = delayNanos;
  }

  @Override
  public void executeInBackground(Runnable task) {
    schedule(
        backgroundDelayNanos + random.nextLong(MAX_BACKGROUND_LAG_NANOS),
        () -> {
          long startNanos = computationClock.getAsLong();
          task.run();
          taskOriginNanos += computationClock.getAsLong() - startNanos;
        });
  }

  /** Only its results show when the task ran, so it runs now, and they wait for earlier tasks. */
  private void runWorkerTask(Runnable task) {
    taskOriginNanos -= Math.max(0, workerIdleNanos - simulation.getElapsedNanos());
    task.run();
    workerIdleNanos = simulation.getElapsedNanos() + getTaskNanos();
    taskOriginNanos = computationClock.getAsLong();
  }

  private long getTaskNanos() {
    return isInTask ? computationClock.getAsLong() - taskOriginNanos : 0;
  }

  void receiveMessage(NodeId source, Message message) {
    MessageHandler<Message> handler = handlers.get(message.getClass());
    if (handler != null) {
      handleInput(() -> handler.handleMessage(source, message), deferredMessages);
    }
  }

  private void handleInput(Runnable input, Queue<Runnable> deferredInputs) {
    if (crashed) {
      return;
    }
    if (paused || isBusy || !deferredInputs.isEmpty()) {
      deferredInputs.add(input);
    } else {
      runInput(input);
    }
  }

  private void runDeferredInputs() {
    double taskProbability = random.nextDouble();
    while (!paused && !isBusy && !(deferredTasks.isEmpty() && deferredMessages.isEmpty())) {
      boolean takesTask =
          deferredMessages.isEmpty()
              || (!deferredTasks.isEmpty() && random.nextDouble() < taskProbability);
      runInput(takesTask ? deferredTasks.remove() : deferredMessages.remove());
    }
  }

  private void runInput(Runnable input) {
    isInTask = true;
    taskOriginNanos = computationClock.getAsLong();
    try {
      input.run();
    } catch (RuntimeException e) {
      crash();
      exceptionHandler.accept(e);
    }
    long taskNanos = getTaskNanos();
    isInTask = false;
    if (taskNanos > 0) {
      busyNanos += taskNanos;
      isBusy = true;
      simulation.schedule(
          taskNanos,
          () -> {
            isBusy = false;
            runDeferredInputs();
          });
    }
  }

  private final class Timer implements Cancellable {
    private final Runnable task;
    private final long intervalNanos;
    private boolean cancelled;

    Timer(Runnable task, long intervalNanos) {
      this.task = task;
      this.intervalNanos = intervalNanos;
    }

    /** Converts the delay to true time, rounding up so that the timer is never early. */
    void start(long delayNanos) {
      long trueNanos = delayNanos - Math.floorDiv(delayNanos * driftPpm, MILLION + driftPpm);
      simulation.schedule(
          getTaskNanos() + trueNanos, () -> handleInput(this::runTask, deferredTasks));
    }

    private void runTask() {
      if (!cancelled) {
        task.run();
        if (intervalNanos > 0) {
          start(intervalNanos);
        }
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
