package com.rubicell.mqtt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Moves handshakes or backlog credit into the times when an event loop is not busy.
 *
 * <p>A low thread priority does not do this: the collector, the compiler, the node thread and
 * metering also work for each returning battery. See {@code journal/reconnect-storm.md}.
 */
public final class RecoveryGate {
  static final int MAX_CLOSED_MILLIS = 1000;

  /** Under continuous load, the gate is therefore open for a quarter of the time. */
  private static final int CLOSED_MILLIS_PER_OPEN_MILLI = 3;

  /** Once its budget is used up, the gate stays open until it has regained this much. */
  private static final int MIN_BUDGET_MILLIS = 60;

  /** A burst may exceed the budget by this much. */
  private static final int BURST_RESERVE_MILLIS = 300;

  private static final int BURST_HOLD_MILLIS = 50;

  /** What the protected event loop is doing. */
  public enum Activity {
    IDLE,
    FAN_OUT,
    /** Instructions are arriving in quick succession, so that a barrier waits for this loop. */
    BURST
  }

  private final int holdMillis;
  private final int maxLagMillis;
  private volatile CountDownLatch opening = new CountDownLatch(0);
  private long budgetMillis = MAX_CLOSED_MILLIS;
  private long busyUntilMillis;
  private long burstUntilMillis;
  private long updateMillis;

  /** Creates a gate that stays closed for {@code holdMillis} after its event loop was last busy. */
  public RecoveryGate(int holdMillis, int maxLagMillis) {
    this.maxLagMillis = maxLagMillis;
    this.holdMillis = holdMillis;
  }

  /**
   * Call it at short intervals on the event loop that the gate protects. That loop is also busy
   * while its input has waited for {@code maxLagMillis}.
   */
  public void updateState(Activity activity, long nowMillis) {
    long elapsedMillis = nowMillis - updateMillis;
    updateMillis = nowMillis;
    budgetMillis =
        Math.clamp(
            budgetMillis + (isOpen() ? CLOSED_MILLIS_PER_OPEN_MILLI : -1) * elapsedMillis,
            -BURST_RESERVE_MILLIS,
            MAX_CLOSED_MILLIS);
    if (activity != Activity.IDLE || ByteStream.getInputLagMillis() >= maxLagMillis) {
      busyUntilMillis = nowMillis + holdMillis;
    }
    if (activity == Activity.BURST) {
      burstUntilMillis = nowMillis + BURST_HOLD_MILLIS;
    }
    long availableMillis = budgetMillis + (nowMillis < burstUntilMillis ? BURST_RESERVE_MILLIS : 0);
    if (nowMillis >= busyUntilMillis || availableMillis <= 0) {
      opening.countDown();
    } else if (isOpen() && availableMillis >= MIN_BUDGET_MILLIS) {
      opening = new CountDownLatch(1);
    }
  }

  public boolean isOpen() {
    return opening.getCount() == 0;
  }

  /** Blocks a handshake thread, for at most {@link #MAX_CLOSED_MILLIS}. */
  public void waitUntilOpen() {
    try {
      var _ = opening.await(MAX_CLOSED_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Makes the handshake thread of {@code channel} wait for the gate before each flight. Call it
   * before {@link StreamHandoff#startHandoff}.
   */
  public void addChannel(Channel channel) {
    EventLoop handshakeLoop = channel.eventLoop();
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object input) {
                // Without epoll, the channel and its pipeline later move to the protected loop.
                if (handshakeLoop.inEventLoop()) {
                  waitUntilOpen();
                }
                context.fireChannelRead(input);
              }
            });
  }
}
