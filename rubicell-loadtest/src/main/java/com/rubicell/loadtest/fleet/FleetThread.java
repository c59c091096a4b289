package com.rubicell.loadtest.fleet;

import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.mqtt.RecoveryGate;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** What the batteries of one event loop share. Only that thread uses the mutable fields. */
final class FleetThread {
  private static final int GATE_TICK_MILLIS = 5;
  private static final int GATE_LAG_MILLIS = 50;
  private static final int GATE_HOLD_MILLIS = 20;

  final EventLoop eventLoop;
  final EventLoop handshakeLoop;
  final BatteryRecorder recorder;
  final SplittableRandom random;
  final ConnectQueue connectQueue;
  final FieldConditions conditions;

  /** A real battery's handshake takes no CPU time from other batteries, or from the servers. */
  final RecoveryGate handshakeGate = new RecoveryGate(GATE_HOLD_MILLIS, GATE_LAG_MILLIS);

  int connectedBatteryCount;
  long unacknowledgedReadingCount;
  boolean isMetering = true;

  private final long fleetSeed;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();

  FleetThread(
      EventLoop eventLoop,
      EventLoop handshakeLoop,
      BatteryRecorder recorder,
      SplittableRandom random,
      FleetOptions options) {
    this.eventLoop = eventLoop;
    this.handshakeLoop = handshakeLoop;
    this.recorder = recorder;
    this.random = random;
    this.conditions = options.conditions();
    this.fleetSeed = options.seed();
    this.connectQueue = new ConnectQueue(eventLoop);
    long originNanos = System.nanoTime();
    var _ =
        eventLoop.scheduleWithFixedDelay(
            () ->
                handshakeGate.updateState(
                    RecoveryGate.Activity.IDLE,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos)),
            0,
            GATE_TICK_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Runs {@code task} after the earlier ones, each behind the timers that are due. Real batteries
   * do not share a thread, so one hub's work must not hold up other connections.
   */
  void deferTask(Runnable task) {
    deferredTasks.addLast(task);
    if (deferredTasks.size() == 1) {
      scheduleDeferredTask();
    }
  }

  private void scheduleDeferredTask() {
    // The inner call makes the event loop log a task's exception.
    var _ =
        eventLoop.schedule(() -> eventLoop.execute(this::runDeferredTask), 0, TimeUnit.NANOSECONDS);
  }

  private void runDeferredTask() {
    Runnable task = deferredTasks.removeFirst();
    if (!deferredTasks.isEmpty()) {
      scheduleDeferredTask();
    }
    task.run();
  }

  /**
   * Returns a generator that does not depend on how the fleet is divided into processes and
   * threads.
   */
  RandomGenerator createBatteryRandom(int row) {
    return new SplittableRandom((fleetSeed << 32) + row);
  }

  FleetStatus getStatus() {
    return new FleetStatus(connectedBatteryCount, unacknowledgedReadingCount);
  }
}
