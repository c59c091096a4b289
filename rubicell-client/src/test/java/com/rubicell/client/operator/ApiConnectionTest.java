package com.rubicell.client.operator;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.transport.ApiHeaders;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ApiConnectionTest {
  /** The server echoes every other request. */
  private static final byte UNANSWERED_BYTE = -1;

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 2);
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
  private final List<Integer> receivedBytes = new CopyOnWriteArrayList<>();
  private volatile int serverEpoch = 2;
  private final AtomicInteger silentConnectionCount = new AtomicInteger();
  private Channel listener;
  private ApiConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    listener =
        NettyTransport.listen(
            new ServerBootstrap().group(group),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel -> {
              if (silentConnectionCount.getAndDecrement() > 0) {
                return;
              }
              channel
                  .pipeline()
                  .addLast(Http2FrameCodecBuilder.forServer().build(), new EchoHandler());
              acceptedChannels.add(channel);
            });
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    connection =
        new ApiConnection(
            group.next(),
            URI.create("http://localhost:" + port + "/echo"),
            Optional.empty(),
            new EpochTracker());
  }

  @AfterEach
  void stopServer() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void sendsConcurrentRequestsInOrderOverOneConnection() throws Exception {
    List<Integer> values = IntStream.range(0, 50).boxed().toList();
    List<CompletableFuture<ApiResponse>> responses = values.stream().map(this::postByte).toList();

    for (int value : values) {
      assertEquals(202, responses.get(value).get().status());
      assertArrayEquals(new byte[] {(byte) value}, responses.get(value).get().body());
    }
    assertEquals(values, receivedBytes);
    assertEquals(1, acceptedChannels.size());
  }

  @Test
  void lostConnectionIsNoConnectFailureAndReopensWithoutRequest() throws Exception {
    CompletableFuture<ApiResponse> unanswered = postByte(UNANSWERED_BYTE);
    postByte(1).get();

    acceptedChannels.take().close().sync();

    assertEquals(IOException.class, getFailure(unanswered).getClass());
    acceptedChannels.take();
    assertEquals(202, postByte(2).get().status());
  }

  @Test
  void replacesAConnectionThatStopsAnswering() throws Exception {
    postByte(1).get();
    Channel channel = acceptedChannels.take();
    // A handler that another thread adds is skipped until the event loop has activated it.
    channel.eventLoop().submit(() -> channel.pipeline().addFirst(new InputDiscarder())).sync();

    assertEquals(IOException.class, getFailure(postByte(2)).getClass());
    assertEquals(202, postByte(3).get().status());
  }

  @Test
  void opensASecondConnectionWhileTheFirstIsSilent() throws Exception {
    silentConnectionCount.set(1);

    assertEquals(202, postByte(1).get().status());
  }

  @Test
  void unreachableServerIsConnectFailure() throws Exception {
    listener.close().sync();

    assertInstanceOf(ConnectException.class, getFailure(postByte(1)));
  }

  @Test
  void invalidAddressIsConnectFailure() {
    connection =
        new ApiConnection(
            group.next(),
            URI.create("http://localhost:70005/echo"),
            Optional.empty(),
            new EpochTracker());

    assertInstanceOf(
        ConnectException.class, getFailure(postByte(1).orTimeout(20, TimeUnit.SECONDS)));
  }

  @Test
  void clientConnectsWithoutWaitingForASilentNode() throws Exception {
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    try (var silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client =
            new ApiClient(
                List.of(
                    URI.create("http://localhost:" + silentNode.getLocalPort()),
                    URI.create("http://localhost:" + port)),
                Optional.empty())) {
      new OperatorClient(client).connect();

      // The end of the stream would show that the client had waited for its handshake's timeout.
      try (Socket socket = silentNode.accept()) {
        socket.setSoTimeout(200);
        assertThrows(SocketTimeoutException.class, socket.getInputStream()::readAllBytes);
      }
    }
  }

  @Test
  void clientReportsNoRefusalWhileAnEarlierSubmissionIsUnresolved() throws Exception {
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    try (var apiClient =
        new ApiClient(List.of(URI.create("http://localhost:" + port)), Optional.empty())) {
      var client = new OperatorClient(apiClient);
      var cease =
          OperatorInstruction.createCease("repeated", Instant.now().plusSeconds(60), List.of("*"));
      var _ = client.submit(cease);
      while (receivedBytes.isEmpty()) {
        Thread.sleep(10);
      }
      listener.close().sync();
      acceptedChannels.take().close().sync();
      while (apiClient
          .getConnection(apiClient.getEndpoints().getFirst().resolve("/v1/instructions"))
          .connect()
          .handle((_, failure) -> failure == null)
          .get()) {
        Thread.sleep(10);
      }

      assertEquals(InstructionResult.Status.UNRESOLVED, client.submit(cease).get().status());
    }
  }

  @Test
  void answerFromBeforeARestoreIsAFailureThatMayHaveHadAnEffect() throws Exception {
    postByte(1).get();

    serverEpoch = 1;
    assertInstanceOf(UncheckedIOException.class, getFailure(postByte(2)));

    serverEpoch = 3;
    assertEquals(202, postByte(3).get().status());
  }

  @Test
  void timeoutKeepsTheConnection() throws Exception {
    assertInstanceOf(
        TimeoutException.class,
        getFailure(connection.postJson(new byte[] {UNANSWERED_BYTE}, Duration.ofMillis(1))));

    assertEquals(202, postByte(1).get().status());
    assertEquals(1, acceptedChannels.size());
  }

  private CompletableFuture<ApiResponse> postByte(int value) {
    return connection.postJson(new byte[] {(byte) value}, Duration.ofMinutes(1));
  }

  private static Throwable getFailure(CompletableFuture<ApiResponse> response) {
    assertThrows(ExecutionException.class, response::get);
    return response.exceptionNow();
  }

  private static final class InputDiscarder extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object bytes) {}
  }

  private final class EchoHandler extends SimpleChannelInboundHandler<Http2DataFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2DataFrame frame) {
      int value = frame.content().getByte(frame.content().readerIndex());
      receivedBytes.add(value);
      if (value != UNANSWERED_BYTE) {
        var _ =
            context.write(
                new DefaultHttp2HeadersFrame(
                        new DefaultHttp2Headers()
                            .status("202")
                            .setInt(ApiHeaders.EPOCH, serverEpoch))
                    .stream(frame.stream()));
        var _ =
            context.writeAndFlush(
                new DefaultHttp2DataFrame(frame.content().retain(), true).stream(frame.stream()));
      }
    }
  }
}
