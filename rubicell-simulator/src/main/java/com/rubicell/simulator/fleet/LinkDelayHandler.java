package com.rubicell.simulator.fleet;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * Delays a connection's MQTT bytes by half the round trip in each direction. Bytes in transit are
 * lost when the connection closes, as on a real link.
 */
final class LinkDelayHandler extends ChannelDuplexHandler {
  private final DelayWheel wheel;
  private final long delayNanos;

  LinkDelayHandler(DelayWheel wheel, int roundTripMillis) {
    this.wheel = wheel;
    this.delayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    wheel.scheduleTask(
        delayNanos,
        () -> {
          if (context.channel().isActive()) {
            context.fireChannelRead(message).fireChannelReadComplete();
          } else {
            ReferenceCountUtil.release(message);
          }
        });
  }

  /** Each delayed read completes itself. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    wheel.scheduleTask(
        delayNanos,
        () -> {
          if (context.channel().isActive()) {
            var _ = context.writeAndFlush(message, promise);
          } else {
            ReferenceCountUtil.release(message);
            promise.trySuccess();
          }
        });
  }

  /** Each delayed write flushes itself. */
  @Override
  public void flush(ChannelHandlerContext context) {}
}
