package com.rubicell.benchmarks.delivery;

import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageHandler;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Sums the real CPU time and the allocation of a simulated node's tasks. */
final class TimedEnvironment implements Environment {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  long cpuNanos;
  long allocatedBytes;
  long maxTaskNanos;

  /** Makes a read of the simulated clock cost as much as one of a real clock. */
  long realClockNanos;

  private final Environment environment;

  TimedEnvironment(Environment environment) {
    this.environment = environment;
  }

  private void runTimed(Runnable task) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    task.run();
    long taskNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    cpuNanos += taskNanos;
    maxTaskNanos = Math.max(maxTaskNanos, taskNanos);
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  @Override
  public NodeId getNodeId() {
    return environment.getNodeId();
  }

  @Override
  public long getMonotonicNanos() {
    realClockNanos = System.nanoTime();
    return environment.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return environment.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return environment.getRandom();
  }

  @Override
  public void send(NodeId destination, Message message) {
    environment.send(destination, message);
  }

  @Override
  public <M extends Message> void registerHandler(
      Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler) {
    environment.registerHandler(
        type,
        allowedSources,
        (source, message) -> runTimed(() -> handler.handleMessage(source, message)));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return environment.schedule(delayNanos, () -> runTimed(task));
  }

  @Override
  public Cancellable scheduleRepeating(long intervalNanos, Runnable task) {
    return environment.scheduleRepeating(intervalNanos, () -> runTimed(task));
  }

  @Override
  public void execute(Runnable task) {
    environment.execute(() -> runTimed(task));
  }
}
