package com.rubicell.node.memory;

import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageHandler;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Runs nodes on the calling thread in virtual time, in which tasks take no time. */
public final class MemoryCluster {
  /** The Unix time at which the nodes' wall clocks start: 2027-01-01T00:00:00Z. */
  public static final long START_TIME_MILLIS = 1_798_761_600_000L;

  /** Receives each sent message, and may pass it to {@link #deliverMessage}. */
  public interface Network {
    void sendMessage(NodeId source, NodeId destination, Message message);
  }

  private record Event(long dueNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
  private final Map<NodeId, NodeEnvironment> nodes = new HashMap<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private final Network network;
  private long nowNanos;
  private long nextSequence;

  public MemoryCluster(Network network) {
    this.network = network;
  }

  public Environment getEnvironment(NodeId nodeId) {
    return nodes.computeIfAbsent(nodeId, NodeEnvironment::new);
  }

  /** Drops {@code message} if {@code destination} has no handler for it. */
  public void deliverMessage(NodeId source, NodeId destination, Message message, long delayNanos) {
    NodeEnvironment node = nodes.get(destination);
    MessageHandler<Message> handler = node == null ? null : node.handlers.get(message.getClass());
    if (handler != null) {
      addEvent(delayNanos, () -> handler.handleMessage(source, message));
    }
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!events.isEmpty() && events.element().dueNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.dueNanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }

  private void addEvent(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  private final class Timer implements Cancellable {
    private boolean isCancelled;

    /** An {@code intervalNanos} of 0 runs {@code task} once. */
    Timer scheduleTask(long delayNanos, long intervalNanos, Runnable task) {
      addEvent(
          delayNanos,
          () -> {
            if (!isCancelled) {
              task.run();
              if (intervalNanos > 0) {
                scheduleTask(intervalNanos, intervalNanos, task);
              }
            }
          });
      return this;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  private final class NodeEnvironment implements Environment {
    private final NodeId nodeId;
    private final Map<Class<?>, MessageHandler<Message>> handlers = new HashMap<>();

    NodeEnvironment(NodeId nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public NodeId getNodeId() {
      return nodeId;
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
      return START_TIME_MILLIS + nowNanos / 1_000_000;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public void send(NodeId destination, Message message) {
      network.sendMessage(nodeId, destination, message);
    }

    @Override
    public <M extends Message> void registerHandler(
        Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler) {
      handlers.put(
          type,
          (source, message) -> {
            if (allowedSources.contains(source.role())) {
              handler.handleMessage(source, type.cast(message));
            }
          });
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return new Timer().scheduleTask(delayNanos, 0, task);
    }

    @Override
    public Cancellable scheduleRepeating(long intervalNanos, Runnable task) {
      return new Timer().scheduleTask(intervalNanos, intervalNanos, task);
    }

    @Override
    public void execute(Runnable task) {
      addEvent(0, task);
    }
  }
}
