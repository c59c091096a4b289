package com.rubicell.transport.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs a TLS handshake on the channel's own event loop, then moves the channel to another. A
 * handshake costs as much as 100 setpoints, so it must not run on a thread that delivers them.
 */
public final class TlsHandoff extends ByteToMessageDecoder {
  private TlsHandoff() {}

  /**
   * Starts the handshake.
   *
   * @param initializer adds the application's handlers, on {@code targetLoop}; they then receive
   *     the bytes that arrived before the move
   */
  public static Future<Channel> startHandshake(
      Channel channel, SslHandler tls, EventLoop targetLoop, Consumer<Channel> initializer) {
    var handoff = new TlsHandoff();
    Promise<Channel> completion = channel.eventLoop().newPromise();
    channel.pipeline().addLast(tls, handoff);
    Runnable finishMove =
        () -> {
          if (channel.isActive()) {
            initializer.accept(channel);
            channel.pipeline().remove(handoff);
            completion.setSuccess(channel);
          } else {
            completion.setFailure(new ClosedChannelException());
          }
        };
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                channel
                    .deregister()
                    .addListener(
                        _ -> targetLoop.register(channel).addListener(_ -> finishMove.run()));
              } else {
                completion.setFailure(handshake.cause());
              }
            });
    return completion;
  }

  /** Consumes nothing, so that the superclass buffers the input and forwards it on removal. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {}

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
