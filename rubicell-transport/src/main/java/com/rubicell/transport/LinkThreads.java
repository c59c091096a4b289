package com.rubicell.transport;

import com.rubicell.configuration.Topology;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.PeerLinks.LinkKey;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads that do the encoding, TLS and system calls of a dispatch node's links to gateways, which
 * would otherwise take most of the leader's node thread. The {@link Lane#CONTROL} links of a small
 * cluster stay on the node thread, so that its barrier never waits for a second thread. See
 * journal/leader-thread.md.
 */
final class LinkThreads {
  /** An odd count, so that the two lanes of consecutive gateways are spread over all threads. */
  static final int THREAD_COUNT = 3;

  static final int FIRST_GATEWAY_INDEX = 12;

  /** Further messages are dropped while this many wait for a thread in one direction. */
  static final int MAX_QUEUED_MESSAGE_COUNT = 16_384;

  /** After this long, a thread reads its sockets before it builds more bulk messages. */
  private static final long TIME_SLICE_NANOS = 300_000;

  private record Send(NodeId destination, Supplier<Message> builder) {}

  /** One thread. Its control messages pass its bulk messages, which can take 20 ms together. */
  private final class Worker {
    private final EventLoop eventLoop;
    private final PeerLinks links;
    private final Queue<Send> controlSends = new ConcurrentLinkedQueue<>();
    private final Queue<Send> bulkSends = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Runnable timeSlice = this::runTimeSlice;

    /** Used only on the node thread. */
    private boolean hasNewSends;

    Worker(EventLoop eventLoop, PeerLinks links) {
      this.eventLoop = eventLoop;
      this.links = links;
    }

    void addSend(Lane lane, Send send) {
      (lane == Lane.BULK ? bulkSends : controlSends).add(send);
      hasNewSends = true;
    }

    void wakeIfNeeded() {
      if (!hasNewSends) {
        return;
      }
      hasNewSends = false;
      if (isScheduled.compareAndSet(false, true)) {
        try {
          eventLoop.execute(timeSlice);
        } catch (RejectedExecutionException expected) {
          // The node is stopping.
        }
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // failureHandler gets a task's failure.
    private void runTimeSlice() {
      long endNanos = System.nanoTime() + TIME_SLICE_NANOS;
      while (!controlSends.isEmpty() || System.nanoTime() - endNanos < 0) {
        Send send = pollSend();
        if (send == null) {
          isScheduled.set(false);
          if ((controlSends.isEmpty() && bulkSends.isEmpty())
              || !isScheduled.compareAndSet(false, true)) {
            return;
          }
          continue;
        }
        sendPermits.release();
        try {
          links.send(send.destination(), send.builder().get());
        } catch (RuntimeException | Error e) {
          failureHandler.accept(e);
        }
      }
      if (!eventLoop.isShuttingDown()) {
        eventLoop.schedule(timeSlice, 0, TimeUnit.NANOSECONDS);
      }
    }

    private @Nullable Send pollSend() {
      Send send = controlSends.poll();
      return send == null ? bulkSends.poll() : send;
    }
  }

  private final List<Worker> workers = new ArrayList<>();
  private final Map<LinkKey, Worker> workerByLink = new ConcurrentHashMap<>();
  private final Semaphore sendPermits = new Semaphore(MAX_QUEUED_MESSAGE_COUNT);
  private final ReceiveQueue receiveQueue;
  private final Consumer<Throwable> failureHandler;

  /** {@code frameDecoder} runs on these threads, and returns a task for {@code receiveQueue}. */
  LinkThreads(
      EventLoopGroup group,
      BiFunction<EventLoop, BiConsumer<NodeId, ByteBuf>, PeerLinks> linksFactory,
      BiFunction<NodeId, ByteBuf, Runnable> frameDecoder,
      ReceiveQueue receiveQueue,
      Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    this.receiveQueue = receiveQueue;
    for (EventExecutor executor : group) {
      EventLoop eventLoop = (EventLoop) executor;
      var worker =
          new Worker(
              eventLoop,
              linksFactory.apply(
                  eventLoop, (source, frame) -> receiveMessage(frameDecoder.apply(source, frame))));
      worker.links.setAcceptListener(key -> workerByLink.put(key, worker));
      workers.add(worker);
    }
  }

  /** Returns whether {@code local} opens its link with {@code peer} to these threads. */
  static boolean selectsThreads(Topology topology, NodeId local, NodeId peer, Lane lane) {
    return servesLink(peer, local, lane)
        || (servesLink(peer, local, Lane.BULK)
            && topology.contains(NodeId.of(NodeRole.GATEWAY, FIRST_GATEWAY_INDEX)));
  }

  /** Returns whether the newest link of {@code key} was opened to these threads. */
  boolean hasAcceptedLink(LinkKey key) {
    return workerByLink.containsKey(key);
  }

  /** Call it when the node thread has accepted a newer link. */
  void discardAcceptedLink(LinkKey key) {
    workerByLink.remove(key);
  }

  /** Returns whether {@code owner} always serves its links with {@code peer} on these threads. */
  static boolean servesLink(NodeId owner, NodeId peer, Lane lane) {
    return owner.role() == NodeRole.DISPATCH
        && peer.role() == NodeRole.GATEWAY
        && (lane == Lane.BULK || peer.index() >= FIRST_GATEWAY_INDEX);
  }

  /** Takes a channel that is registered with one of these threads. */
  void acceptChannel(Channel channel) {
    for (Worker worker : workers) {
      if (worker.eventLoop.equals(channel.eventLoop())) {
        worker.links.acceptChannel(channel);
      }
    }
  }

  void send(NodeId destination, Lane lane, Supplier<Message> builder) {
    Worker worker =
        workerByLink.getOrDefault(
            new LinkKey(destination, lane), workers.get(destination.index() % workers.size()));
    if (!sendPermits.tryAcquire()) {
      worker.links.countDroppedMessage();
      return;
    }
    worker.addSend(lane, new Send(destination, builder));
  }

  /** Starts the messages of {@link #send}, with one wake-up of each thread. */
  void flushSends() {
    for (Worker worker : workers) {
      worker.wakeIfNeeded();
    }
  }

  private void receiveMessage(Runnable handlerCall) {
    if (!receiveQueue.offerTask(handlerCall)) {
      workers.getFirst().links.countDroppedMessage();
    }
  }
}
