package com.rubicell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.ByteArrayOutputStream;
import java.nio.channels.ClosedChannelException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a new channel's TLS handshake on the channel's own event loop, then turns it into a {@link
 * ByteStream} of another. A handshake costs as much as 50 setpoints, so it must not run on a thread
 * that delivers them.
 */
public final class StreamHandoff extends SimpleChannelInboundHandler<ByteBuf> {
  private final Channel channel;
  private final @Nullable ChannelHandler tls;
  private final EventLoop targetLoop;
  private final Function<ByteStream, ByteStream.Receiver> receiverFactory;
  private final Promise<Boolean> completion;

  /** The plaintext that arrived before the stream existed. */
  private final ByteArrayOutputStream earlyInput = new ByteArrayOutputStream(0);

  private StreamHandoff(
      Channel channel,
      @Nullable ChannelHandler tls,
      EventLoop targetLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory) {
    this.channel = channel;
    this.tls = tls;
    this.targetLoop = targetLoop;
    this.receiverFactory = receiverFactory;
    this.completion = channel.eventLoop().newPromise();
  }

  /**
   * Starts the handoff. The result fails, with the channel closed, if no receiver was created.
   *
   * @param tls a {@link TlsServerHandler}, a handler from {@code SslContext.newHandler}, or null
   *     for plaintext
   * @param receiverFactory called on {@code targetLoop}; it must not use the stream yet
   */
  public static Future<?> startHandoff(
      Channel channel,
      @Nullable ChannelHandler tls,
      EventLoop targetLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory) {
    // A handler that is added to a closed channel neither fails nor times out its handshake.
    if (tls != null && !channel.isActive()) {
      if (tls instanceof SslHandler handler) {
        ReferenceCountUtil.release(handler.engine());
      }
      return channel.eventLoop().newFailedFuture(new ClosedChannelException());
    }
    var handoff = new StreamHandoff(channel, tls, targetLoop, receiverFactory);
    Runnable deregistration =
        () -> handoff.continueAfter(channel.deregister(), handoff::moveChannel);
    channel.pipeline().addLast(handoff);
    if (tls == null) {
      channel.eventLoop().execute(deregistration);
    } else {
      channel.pipeline().addBefore(channel.pipeline().context(handoff).name(), null, tls);
      handoff.continueAfter(
          tls instanceof TlsServerHandler server
              ? server.getHandshakeFuture()
              : ((SslHandler) tls).handshakeFuture(),
          deregistration);
    }
    return handoff.completion;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    earlyInput.writeBytes(ByteBufUtil.getBytes(input));
    channel.config().setAutoRead(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private void continueAfter(Future<?> step, Runnable nextStep) {
    step.addListener(
        _ -> {
          if (step.isSuccess() && channel.isActive()) {
            nextStep.run();
          } else {
            var _ = channel.close();
            completion.setFailure(step.isSuccess() ? new ClosedChannelException() : step.cause());
          }
        });
  }

  private void moveChannel() {
    TlsSession session = channel instanceof EpollSocketChannel ? takeSession() : null;
    if (channel instanceof EpollSocketChannel epoll && (tls == null || session != null)) {
      if (tls != null) {
        channel.pipeline().remove(tls);
      }
      targetLoop.execute(
          () ->
              startStream(new EpollStream((IoEventLoop) targetLoop, (Socket) epoll.fd(), session)));
    } else {
      continueAfter(
          targetLoop.register(channel),
          () -> {
            channel.pipeline().remove(this);
            startStream(new ChannelStream(channel));
            channel.config().setAutoRead(true);
          });
    }
  }

  private @Nullable TlsSession takeSession() {
    if (tls instanceof TlsServerHandler server) {
      return server.takeSession();
    }
    // A closing SslHandler has scheduled the channel's close, so that channel must keep its socket.
    if (tls instanceof SslHandler handler
        && handler.engine() instanceof ReferenceCountedOpenSslEngine engine
        && !engine.isOutboundDone()) {
      engine.retain();
      return new TlsSession(engine);
    }
    return null;
  }

  private void startStream(ByteStream stream) {
    ByteStream.Receiver receiver = receiverFactory.apply(stream);
    stream.startReceiving(receiver);
    try {
      receiver.receiveBytes(earlyInput.toByteArray(), earlyInput.size());
    } catch (RuntimeException e) {
      receiver.handleFailure(e);
    }
    completion.setSuccess(true);
  }
}
