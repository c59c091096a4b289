package com.rubicell.client.operator;

import com.rubicell.transport.ApiHeaders;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The client's end of one HTTP/2 connection. Used only on its channel's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its stream.
final class Http2Session extends Http2EventAdapter {
  /** The answer to a cease names up to 65,536 spans, each in at most 300 bytes. */
  private static final int MAX_RESPONSE_BYTES = 32 << 20;

  private static final int TICK_MILLIS = 100;

  /** Silence is counted in ticks, so that a pause of this process closes no connection. */
  private static final int PING_TICK_COUNT = 5;

  private static final int CLOSE_TICK_COUNT = PING_TICK_COUNT + 10;

  private static final class Exchange {
    private final CompletableFuture<ApiResponse> response;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private int status;
    private @Nullable CharSequence epochHeader;

    private Exchange(CompletableFuture<ApiResponse> response) {
      this.response = response;
    }
  }

  private final CompletableFuture<Http2Session> opening;
  private final EpochTracker epochs;
  private final Map<Integer, Exchange> exchangesByStream = new HashMap<>();
  private final Http2ConnectionHandler handler =
      new Http2ConnectionHandlerBuilder()
          .server(false)
          .gracefulShutdownTimeoutMillis(0)
          .frameListener(this)
          .build();
  private @Nullable ChannelHandlerContext context;
  private int silentTickCount;
  private boolean isReplaced;

  /** {@code opening} completes when the server's settings arrive. */
  Http2Session(CompletableFuture<Http2Session> opening, EpochTracker epochs) {
    this.opening = opening;
    this.epochs = epochs;
    handler.connection().addListener(this);
  }

  void attachChannel(Channel channel) {
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext source, Object bytes) {
                silentTickCount = 0;
                source.fireChannelRead(bytes);
              }
            },
            handler,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext source, Throwable cause) {
                failOpening(cause.toString());
                source.close();
              }
            });
    context = channel.pipeline().context(handler);
    opening.thenRun(
        () -> {
          var ticks =
              channel
                  .eventLoop()
                  .scheduleWithFixedDelay(
                      this::checkSilence, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
          channel.closeFuture().addListener(_ -> ticks.cancel(false));
        });
  }

  /**
   * TCP detects no hung node, because its kernel or a load balancer still acknowledges segments.
   */
  private void checkSilence() {
    ChannelHandlerContext output = Objects.requireNonNull(context);
    silentTickCount++;
    if (silentTickCount == PING_TICK_COUNT) {
      handler.encoder().writePing(output, false, 0, output.newPromise());
      output.channel().flush();
    } else if (silentTickCount == CLOSE_TICK_COUNT || (isReplaced && exchangesByStream.isEmpty())) {
      output
          .pipeline()
          .firstContext()
          .close(); // Waits for no GOAWAY or close_notify to be written.
    }
  }

  /** Closes the connection once every request has its response. */
  void closeWhenIdle() {
    isReplaced = true;
  }

  /** Fails the opening, unless it has completed. */
  void failOpening(String reason) {
    opening.completeExceptionally(new ConnectException(reason));
  }

  /** Returns whether the server takes further requests on this connection. */
  boolean isOpen() {
    Http2Connection connection = handler.connection();
    return context != null
        && context.channel().isActive()
        && !connection.goAwayReceived()
        && !connection.goAwaySent();
  }

  void sendRequest(Http2Headers headers, byte[] body, CompletableFuture<ApiResponse> response) {
    ChannelHandlerContext output = Objects.requireNonNull(context);
    int streamId = handler.connection().local().incrementAndGetNextStreamId();
    Throwable failure =
        handler
            .encoder()
            .writeHeaders(output, streamId, headers, 0, false, output.newPromise())
            .cause();
    if (failure != null) {
      response.completeExceptionally(failure);
      return;
    }
    exchangesByStream.put(streamId, new Exchange(response));
    handler
        .encoder()
        .writeData(output, streamId, Unpooled.wrappedBuffer(body), 0, true, output.newPromise());
    output.channel().flush();
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext source, Http2Settings settings) {
    opening.complete(this);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext source,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean isExclusive,
      int padding,
      boolean endsStream) {
    Exchange exchange = exchangesByStream.get(streamId);
    if (exchange != null && headers.status() != null) {
      exchange.status = Integer.parseInt(headers.status().toString());
      exchange.epochHeader = headers.get(ApiHeaders.EPOCH);
    }
    onDataRead(source, streamId, Unpooled.EMPTY_BUFFER, 0, endsStream);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext source, int streamId, ByteBuf data, int padding, boolean endsStream) {
    Exchange exchange = exchangesByStream.get(streamId);
    if (exchange != null) {
      if (exchange.body.size() + data.readableBytes() > MAX_RESPONSE_BYTES) {
        throw new IllegalStateException("a response exceeds " + MAX_RESPONSE_BYTES + " bytes");
      }
      exchange.body.writeBytes(ByteBufUtil.getBytes(data));
      if (endsStream) {
        exchangesByStream.remove(streamId);
        var response = new ApiResponse(exchange.status, exchange.body.toByteArray());
        exchange.response.completeAsync(
            () -> epochs.checkEpoch(response, exchange.epochHeader), Runnable::run);
      }
    }
    return data.readableBytes() + padding;
  }

  @Override
  public void onStreamClosed(Http2Stream stream) {
    Exchange exchange = exchangesByStream.remove(stream.id());
    if (exchange != null) {
      exchange.response.completeExceptionally(
          new IOException("stream " + stream.id() + " closed without a response"));
    }
  }
}
