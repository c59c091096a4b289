package com.rubicell.transport;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link Environment#renewKeepalive} with its own thread and connections. */
final class KeepaliveSender {
  /**
   * A renewed message is still sent this often, so that its connections are open before a stall.
   */
  private static final long IDLE_INTERVAL_NANOS = 250_000_000;

  private record Renewal(
      List<NodeId> destinations, Message message, long timeNanos, long durationNanos) {}

  private final EventLoop eventLoop;
  private final BiConsumer<NodeId, Message> sender;
  private volatile @Nullable Renewal renewal;
  private long lastSendNanos = System.nanoTime();

  /** Creates a sender that calls {@code sender} only on {@code eventLoop}. */
  KeepaliveSender(EventLoop eventLoop, BiConsumer<NodeId, Message> sender) {
    this.eventLoop = eventLoop;
    this.sender = sender;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its event loop.
  void renewKeepalive(
      List<NodeId> destinations, Message message, long intervalNanos, long durationNanos) {
    boolean isFirstRenewal = renewal == null;
    renewal = new Renewal(destinations, message, System.nanoTime(), durationNanos);
    if (isFirstRenewal) {
      eventLoop.scheduleWithFixedDelay(
          () -> sendIfDue(intervalNanos), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void sendIfDue(long intervalNanos) {
    Renewal current = Objects.requireNonNull(renewal);
    long nowNanos = System.nanoTime();
    long ageNanos = nowNanos - current.timeNanos();
    boolean isStalled = ageNanos > intervalNanos * 3 / 2;
    if (ageNanos < current.durationNanos()
        && (isStalled || nowNanos - lastSendNanos > IDLE_INTERVAL_NANOS)) {
      lastSendNanos = nowNanos;
      current.destinations().forEach(destination -> sender.accept(destination, current.message()));
    }
  }
}
