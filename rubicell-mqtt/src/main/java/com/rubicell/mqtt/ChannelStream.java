package com.rubicell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/** A stream over a Netty channel and its pipeline, for platforms that lack {@link EpollStream}. */
public final class ChannelStream implements ByteStream {
  private final Channel channel;
  private long unsentByteCount;

  public ChannelStream(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void startReceiving(Receiver receiver) {
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                receiver.receiveBytes(ByteBufUtil.getBytes(input), input.readableBytes());
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                receiver.handleFailure(cause);
              }

              @Override
              public void channelInactive(ChannelHandlerContext context) {
                receiver.handleStreamClosed();
              }
            });
  }

  @Override
  public void sendBytes(byte[] bytes, int length) {
    unsentByteCount += length;
    channel
        .writeAndFlush(channel.alloc().ioBuffer(length).writeBytes(bytes, 0, length))
        .addListener(_ -> unsentByteCount -= length);
  }

  @Override
  public long getUnsentByteCount() {
    return unsentByteCount;
  }

  @Override
  public void close() {
    var _ = channel.close();
  }
}
