package com.rubicell.mqtt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StreamPollerTest {
  private static final int SOCKET_COUNT = 200;
  private static final int STALL_MILLIS = 20;

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("poller", 1);
  private final EventLoop loop = group.next();
  private final CountDownLatch unreadSockets = new CountDownLatch(SOCKET_COUNT);
  private final CompletableFuture<Long> unreadCountAtTask = new CompletableFuture<>();
  private final CompletableFuture<Long> lagMillisAtTask = new CompletableFuture<>();

  /** Otherwise an overloaded gateway spends its thread on input, and sends no setpoints. */
  @Test
  void runsTasksBeforeItHasReadEveryReadySocket() throws Exception {
    assumeTrue(Epoll.isAvailable());
    List<Socket> sockets = new ArrayList<>();
    var startedStreams = new Semaphore(0);
    try {
      Channel server =
          NettyTransport.listen(
              new ServerBootstrap().group(group),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel ->
                  StreamHandoff.startHandoff(channel, null, loop, _ -> new CountingReceiver())
                      .addListener(_ -> startedStreams.release()));
      for (int count = 0; count < SOCKET_COUNT; count++) {
        sockets.add(new Socket());
        sockets.getLast().connect(server.localAddress());
        assertTrue(startedStreams.tryAcquire(20, TimeUnit.SECONDS));
      }

      loop.submit(
              () -> {
                for (Socket socket : sockets) {
                  socket.getOutputStream().write(1);
                }
                return null;
              })
          .sync();

      assertTrue(unreadCountAtTask.get(20, TimeUnit.SECONDS) >= SOCKET_COUNT / 2);
      assertTrue(lagMillisAtTask.get(20, TimeUnit.SECONDS) >= STALL_MILLIS);
      assertTrue(unreadSockets.await(20, TimeUnit.SECONDS));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void leavesTheInputOfASuspendedStreamInItsSocket() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var streams = new LinkedBlockingQueue<ByteStream>();
    try (var suspendedSocket = new Socket();
        var otherSocket = new Socket()) {
      Channel server =
          NettyTransport.listen(
              new ServerBootstrap().group(group),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel -> {
                var _ =
                    StreamHandoff.startHandoff(
                        channel,
                        null,
                        loop,
                        stream -> {
                          streams.add(stream);
                          return new CountingReceiver();
                        });
              });
      suspendedSocket.connect(server.localAddress());
      ByteStream stream = streams.take();
      otherSocket.connect(server.localAddress());
      loop.submit(() -> stream.setInputSuspended(true)).sync();

      suspendedSocket.getOutputStream().write(1);
      otherSocket.getOutputStream().write(1);
      unreadCountAtTask.get(20, TimeUnit.SECONDS);
      assertEquals(
          SOCKET_COUNT - 1,
          loop.schedule(unreadSockets::getCount, STALL_MILLIS, TimeUnit.MILLISECONDS).get());

      loop.submit(() -> stream.setInputSuspended(false)).sync();
      assertEquals(
          SOCKET_COUNT - 2,
          loop.schedule(unreadSockets::getCount, STALL_MILLIS, TimeUnit.MILLISECONDS).get());
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private final class CountingReceiver implements ByteStream.Receiver {
    @Override
    public void receiveBytes(byte[] bytes, int length) {
      if (length > 0) {
        if (unreadSockets.getCount() == SOCKET_COUNT) {
          // A preemption in the first read ends the turn, and must count as input lag.
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, STALL_MILLIS, TimeUnit.MILLISECONDS)
              .join();
          var _ =
              loop.schedule(
                  () -> lagMillisAtTask.complete(ByteStream.getInputLagMillis()),
                  0,
                  TimeUnit.SECONDS);
        }
        unreadSockets.countDown();
        var _ =
            loop.schedule(
                () -> unreadCountAtTask.complete(unreadSockets.getCount()), 0, TimeUnit.SECONDS);
      }
    }

    @Override
    public void handleFailure(Throwable cause) {
      unreadCountAtTask.completeExceptionally(cause);
    }

    @Override
    public void handleStreamClosed() {}
  }
}
