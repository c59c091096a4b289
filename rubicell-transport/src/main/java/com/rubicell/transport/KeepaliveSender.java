package com.rubicell.transport;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Ticker;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link Environment#renewKeepalive} with its own thread and connections. */
final class KeepaliveSender {
  /**
   * A renewed message is still sent this often, so that its connections are open before a stall.
   */
  private static final long IDLE_INTERVAL_NANOS = 250_000_000;

  private static final long COUNTER_INTERVAL_NANOS = 1_000_000_000;

  /** Bounds the outage that an endless loop on the node thread causes. */
  private static final int BUSY_DURATION_FACTOR = 8;

  /** A longer gap between two runs, in intervals, is logged as a possible cause of an election. */
  private static final int LOGGED_GAP_FACTOR = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(KeepaliveSender.class);

  private record Renewal(
      List<NodeId> destinations, Message message, long timeNanos, long durationNanos) {}

  private final EventLoop eventLoop;
  private final Ticker ticker;
  private final LongUnaryOperator threadCpuClock;
  private final BiConsumer<NodeId, Message> sender;
  private volatile @Nullable Renewal renewal;
  private long lastSendNanos;
  private long lastRunNanos;
  private long nodeThreadCpuNanos;
  private long lastProgressNanos;
  private @Nullable CpuCounters cpuCounters;

  /** Creates a sender that calls {@code sender} only on {@code eventLoop}. */
  KeepaliveSender(EventLoop eventLoop, BiConsumer<NodeId, Message> sender) {
    this(eventLoop, sender, ManagementFactory.getThreadMXBean()::getThreadCpuTime);
  }

  /** {@code threadCpuClock} maps a thread id to the CPU nanoseconds that the thread has used. */
  KeepaliveSender(
      EventLoop eventLoop, BiConsumer<NodeId, Message> sender, LongUnaryOperator threadCpuClock) {
    this.eventLoop = eventLoop;
    this.ticker = eventLoop.ticker();
    this.threadCpuClock = threadCpuClock;
    this.sender = sender;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its event loop.
  void renewKeepalive(
      List<NodeId> destinations, Message message, long intervalNanos, long durationNanos) {
    boolean isFirstRenewal = renewal == null;
    renewal = new Renewal(destinations, message, ticker.nanoTime(), durationNanos);
    if (isFirstRenewal) {

      long nodeThreadId = Thread.currentThread().threadId();
      lastRunNanos = ticker.nanoTime();
      lastProgressNanos = lastRunNanos;
      lastSendNanos = lastRunNanos;
      eventLoop.scheduleWithFixedDelay(
          () -> sendIfDue(intervalNanos, threadCpuClock.applyAsLong(nodeThreadId)),
          intervalNanos,
          intervalNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private void sendIfDue(long intervalNanos, long cpuNanos) {
    Renewal current = Objects.requireNonNull(renewal);
    long nowNanos = ticker.nanoTime();
    long ageNanos = nowNanos - current.timeNanos();
    boolean isStalled = ageNanos > intervalNanos * 3 / 2;
    if (!isStalled || cpuNanos != nodeThreadCpuNanos) {
      nodeThreadCpuNanos = cpuNanos;
      lastProgressNanos = nowNanos;
    }
    if (nowNanos - lastProgressNanos < current.durationNanos()
        && ageNanos / BUSY_DURATION_FACTOR < current.durationNanos()
        && (isStalled || nowNanos - lastSendNanos > IDLE_INTERVAL_NANOS)) {
      lastSendNanos = nowNanos;
      current.destinations().forEach(destination -> sender.accept(destination, current.message()));
    }
    if (cpuCounters != null && nowNanos - lastRunNanos > LOGGED_GAP_FACTOR * intervalNanos) {
      LOGGER.info(
          "The keepalive thread did not run for {} ms; {}",
          (nowNanos - lastRunNanos) / 1_000_000,
          CpuCounters.readCounters(nowNanos).describeChangeSince(cpuCounters));
    }
    if (cpuCounters == null || nowNanos - cpuCounters.timeNanos() > COUNTER_INTERVAL_NANOS) {
      cpuCounters = CpuCounters.readCounters(nowNanos);
    }
    lastRunNanos = nowNanos;
  }
}
