package com.rubicell.protocol;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * All that protocol logic may observe or affect. Handlers and tasks run one at a time on the node
 * thread, and an exception from one stops the node. Production and simulation supply different
 * implementations to the same classes.
 */
public interface Environment {
  /** The largest encoded message. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  NodeId getNodeId();

  /**
   * Returns a clock with an arbitrary origin that never decreases. Only differences have meaning.
   */
  long getMonotonicNanos();

  /** Returns Unix time, which may be wrong and may jump. */
  long getWallClockMillis();

  RandomGenerator getRandom();

  /**
   * Returns the nodes that the topology lists now with the role and shard of {@code
   * settingsReplicas}, by ascending index. Any thread may call it. The default is a topology that
   * never changes.
   */
  default List<NodeId> listReplicas(List<NodeId> settingsReplicas) {
    return settingsReplicas;
  }

  /** Sends without blocking. The message may be lost, duplicated, delayed or reordered. */
  void send(NodeId destination, Message message);

  /**
   * As {@link #send}, for a {@link Lane#BULK} message that is expensive to build. {@code builder}
   * may run later on another thread, or never, so it must read only immutable data.
   */
  default void sendDeferred(NodeId destination, Supplier<Message> builder) {
    send(destination, builder.get());
  }

  /**
   * Lets peers tell a busy node thread from a stopped process. Call it every {@code intervalNanos}.
   * When the calls stop, another thread sends {@code message}, which must use {@link
   * Lane#KEEPALIVE}, at that interval, until the node thread has used no CPU for {@code
   * durationNanos} or has been busy for eight times as long. It may also send it occasionally
   * before. The default does nothing, which suits an environment whose tasks take no time.
   */
  default void renewKeepalive(
      List<NodeId> destinations, Message message, long intervalNanos, long durationNanos) {}

  /**
   * Registers the only handler for {@code type}. Messages from other roles than {@code
   * allowedSources} are dropped.
   */
  <M extends Message> void registerHandler(
      Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler);

  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} with a fixed delay between runs, first after one interval. Missed runs are
   * not made up.
   */
  Cancellable scheduleRepeating(long intervalNanos, Runnable task);

  /** Runs {@code task} on the node thread after the current input. Other threads may call it. */
  void execute(Runnable task);

  /**
   * Runs {@code task} on the node's worker thread, after the tasks of earlier calls. It may use
   * only immutable data and state that belongs to the worker, and returns results with {@link
   * #execute}. An exception stops the node. The default uses the node thread.
   */
  default void executeOnWorker(Runnable task) {
    execute(task);
  }

  /**
   * Runs {@code task} on a thread of its own, so that it delays no other task. It must own all the
   * mutable data that it uses, and returns results with {@link #execute}. The caller bounds the
   * number of running tasks. An exception stops the node. The default uses the node thread.
   */
  default void executeInBackground(Runnable task) {
    execute(task);
  }

  /**
   * Has the effect of an exception in a task. It is for code that runs on the node thread but
   * outside a handler or task, such as the input of a client's socket.
   */
  default void stopNode(Throwable cause) {
    throw new IllegalStateException("stopping " + getNodeId(), cause);
  }
}
