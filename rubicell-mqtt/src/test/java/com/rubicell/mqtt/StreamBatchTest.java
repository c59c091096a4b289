package com.rubicell.mqtt;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.DeviceContext;
import com.rubicell.security.Identity;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The streams of one {@link InputBatch} or {@link OutputBatch} share its buffer. */
class StreamBatchTest {
  private static final int STREAM_COUNT = InputBatch.MAX_STREAM_COUNT + 6;

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("batch", 1);
  private final EventLoop loop = group.next();
  private final List<SSLSocket> sockets = new ArrayList<>();
  private final List<ByteStream> streams = new ArrayList<>();
  private boolean closesAllStreams;
  private int inputCount;

  @BeforeEach
  void connectSockets() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var authority = CertificateAuthority.createInMemory("test");
    var serverContext =
        new DeviceContext(
            authority.issueCredentials(
                new Identity(AccessRole.NODE, "gateway-0"), List.of("localhost")),
            authority.getCertificates());
    var socketFactory =
        authority
            .issueCredentials(new Identity(AccessRole.BATTERY, "b1"), List.of())
            .createJdkContext()
            .getSocketFactory();
    var startedStreams = new Semaphore(0);
    var server =
        NettyTransport.listen(
            new ServerBootstrap().group(group),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel ->
                StreamHandoff.startHandoff(
                        channel,
                        new TlsServerHandler(serverContext, channel.eventLoop().newPromise()),
                        loop,
                        EchoReceiver::new)
                    .addListener(_ -> startedStreams.release()));
    for (int count = 0; count < STREAM_COUNT; count++) {
      var socket = (SSLSocket) socketFactory.createSocket();
      sockets.add(socket);
      socket.setSoTimeout(20_000);
      socket.setTcpNoDelay(true);
      socket.connect(server.localAddress());
      socket.startHandshake();
      assertTrue(startedStreams.tryAcquire(20, TimeUnit.SECONDS));
    }
  }

  @AfterEach
  void closeSockets() throws Exception {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    for (SSLSocket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void deliversEachStreamsOwnInputAlsoAfterAKeyUpdate() throws Exception {
    sendFromAllSockets();
    expectAllMessages();
    for (SSLSocket socket : sockets) {
      socket.startHandshake(); // In TLS 1.3, this updates the keys of both directions.
    }
    sendFromAllSockets();
    expectAllMessages();
  }

  @Test
  void dropsTheInputOfAStreamThatAnEarlierReceiverHasClosed() throws Exception {
    loop.submit(() -> closesAllStreams = true).sync();
    sendFromAllSockets();
    assertEquals(-1, sockets.getFirst().getInputStream().read());
    assertEquals(1, loop.submit(() -> inputCount).get());
  }

  @Test
  void sendsCorkedOutputInOrderAndBeforeAClose() throws Exception {
    loop.submit(
            () -> {
              ByteStream.setOutputCorked(true);
              for (int index = 0; index < STREAM_COUNT; index++) {
                byte[] message = createMessage(index);
                streams.get(index).sendBytes(message, 1);
                streams
                    .get(index)
                    .sendBytes(Arrays.copyOfRange(message, 1, message.length), message.length - 1);
              }
              streams.getLast().close();
              ByteStream.setOutputCorked(false);
            })
        .sync();
    expectAllMessages();
    assertEquals(-1, sockets.getLast().getInputStream().read());
  }

  /** Writes on the loop, so that its next poll finds every socket ready. */
  private void sendFromAllSockets() throws InterruptedException {
    loop.submit(
            () -> {
              for (int index = 0; index < STREAM_COUNT; index++) {
                sockets.get(index).getOutputStream().write(createMessage(index));
              }
              return null;
            })
        .sync();
  }

  private void expectAllMessages() throws IOException {
    for (int index = 0; index < STREAM_COUNT; index++) {
      byte[] expected = createMessage(index);
      assertArrayEquals(expected, sockets.get(index).getInputStream().readNBytes(expected.length));
    }
  }

  /** Every tenth message has two records, and fills a batch. */
  private static byte[] createMessage(int index) {
    byte[] message = new byte[index % 10 == 9 ? 20_000 : 2 + index];
    new SplittableRandom(index).nextBytes(message);
    return message;
  }

  private final class EchoReceiver implements ByteStream.Receiver {
    private final ByteStream stream;

    EchoReceiver(ByteStream stream) {
      this.stream = stream;
      streams.add(stream);
    }

    @Override
    public void receiveBytes(byte[] bytes, int length) {
      if (length > 0) {
        inputCount++;
        if (closesAllStreams) {
          streams.forEach(ByteStream::close);
        }
        stream.sendBytes(bytes, length);
      }
    }

    @Override
    public void handleFailure(Throwable cause) {
      stream.close();
    }

    @Override
    public void handleStreamClosed() {}
  }
}
