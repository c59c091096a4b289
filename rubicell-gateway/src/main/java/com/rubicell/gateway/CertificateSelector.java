package com.rubicell.gateway;

import com.rubicell.security.DeviceContext;
import com.rubicell.security.DeviceContexts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.Set;
import java.util.function.Consumer;

/** Selects a context by the cipher suites of a ClientHello. BoringSSL has one key a context. */
final class CertificateSelector extends SslClientHelloHandler<DeviceContext> {
  private static final int MAX_CLIENT_HELLO_BYTES = 16_384;

  /** The session id follows the version and the random bytes. */
  private static final int SESSION_ID_OFFSET = 34;

  /** The enabled suites of TLS 1.3 and of ECDHE_ECDSA. */
  private static final Set<Integer> ECDSA_SUITES = Set.of(0x1301, 0x1302, 0x1303, 0xC02B, 0xC02C);

  private final DeviceContexts contexts;
  private final HandshakeQueue queue;
  private final Consumer<DeviceContext> handshakeStarter;

  /**
   * {@code handshakeStarter} adds the handlers that then receive the ClientHello, when {@code
   * queue} starts the handshake.
   */
  CertificateSelector(
      DeviceContexts contexts, HandshakeQueue queue, Consumer<DeviceContext> handshakeStarter) {
    super(MAX_CLIENT_HELLO_BYTES);
    this.contexts = contexts;
    this.queue = queue;
    this.handshakeStarter = handshakeStarter;
  }

  @Override
  protected Future<DeviceContext> lookup(ChannelHandlerContext context, ByteBuf clientHello) {
    DeviceContext selected =
        clientHello == null || offersEcdsa(clientHello.duplicate())
            ? contexts.ecdsa()
            : contexts.rsa();
    Promise<DeviceContext> result = context.executor().newPromise();
    // The superclass keeps the ClientHello's buffer until the result completes.
    ChannelFutureListener closeListener = _ -> result.cancel(false);
    context.channel().closeFuture().addListener(closeListener);
    queue.addHandshake(
        context.channel(),
        () -> {
          context.channel().closeFuture().removeListener(closeListener);
          result.trySuccess(selected);
        });
    return result;
  }

  /** The handshake reports a malformed ClientHello. */
  @Override
  protected void onLookupComplete(ChannelHandlerContext context, Future<DeviceContext> result) {
    if (!context.isRemoved()) {
      handshakeStarter.accept(result.isSuccess() ? result.getNow() : contexts.ecdsa());
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private static boolean offersEcdsa(ByteBuf clientHello) {
    try {
      clientHello.skipBytes(SESSION_ID_OFFSET);
      clientHello.skipBytes(clientHello.readUnsignedByte());
      for (int count = clientHello.readUnsignedShort() / Short.BYTES; count > 0; count--) {
        if (ECDSA_SUITES.contains(clientHello.readUnsignedShort())) {
          return true;
        }
      }
      return false;
    } catch (IndexOutOfBoundsException _) {
      return true;
    }
  }
}
