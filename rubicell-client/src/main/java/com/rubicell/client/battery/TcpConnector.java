package com.rubicell.client.battery;

import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.StreamHandoff;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** The connector of {@link GatewayConnector#createConnector}. */
record TcpConnector(
    EventLoopGroup handshakeGroup,
    BiFunction<InetSocketAddress, Channel, Optional<SslHandler>> tlsFactory)
    implements GatewayConnector {
  @Override
  public Future<?> openStream(
      InetSocketAddress gateway,
      EventLoop eventLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory) {
    Promise<Object> result = eventLoop.newPromise();
    ChannelFuture connection =
        new Bootstrap()
            .group(handshakeGroup)
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
            .handler(NettyTransport.createInitializer(NettyTransport::allowAllLocalPorts))
            .connect(gateway);
    connection.addListener(
        _ -> {
          if (!connection.isSuccess()) {
            result.tryFailure(connection.cause());
            return;
          }
          Optional<SslHandler> tls;
          try {
            tls = Objects.requireNonNull(tlsFactory.apply(gateway, connection.channel()));
          } catch (RuntimeException e) {
            var _ = connection.channel().close();
            result.tryFailure(e);
            return;
          }
          tls.ifPresent(handler -> handler.setHandshakeTimeoutMillis(TIMEOUT_MILLIS));
          tls.ifPresent(
              handler ->
                  closeOnCancellation(result, connection.channel(), handler.handshakeFuture()));
          StreamHandoff.startHandoff(
                  connection.channel(), tls.orElse(null), eventLoop, receiverFactory)
              .addListener(new PromiseNotifier<Object, Future<Object>>(false, result));
        });
    closeOnCancellation(result, connection.channel(), connection);
    return result;
  }

  @Override
  public Future<List<InetSocketAddress>> resolveGateways(
      List<InetSocketAddress> gateways, EventLoop eventLoop) {
    Promise<List<InetSocketAddress>> result = eventLoop.newPromise();
    var _ =
        PromiseNotifier.cascade(
            handshakeGroup.submit(
                () -> gateways.stream().flatMap(TcpConnector::resolveGateway).distinct().toList()),
            result);
    return result;
  }

  /** Keeps an address that the caller has resolved, and a name that has no address now. Blocks. */
  private static Stream<InetSocketAddress> resolveGateway(InetSocketAddress gateway) {
    try {
      return Stream.concat(
          Stream.of(gateway).filter(each -> !each.isUnresolved()),
          Arrays.stream(InetAddress.getAllByName(gateway.getHostString()))
              .map(address -> new InetSocketAddress(address, gateway.getPort())));
    } catch (UnknownHostException _) {
      return Stream.of(gateway);
    }
  }

  /** Closes {@code channel} only during {@code step}, because a stream later takes its socket. */
  private static void closeOnCancellation(Future<?> result, Channel channel, Future<?> step) {
    result.addListener(
        _ -> {
          if (result.isCancelled() && !step.isDone()) {
            channel
                .eventLoop()
                .execute(
                    () -> {
                      if (!step.isDone()) {
                        var _ = channel.close();
                      }
                    });
          }
        });
  }
}
