package com.rubicell.mqtt;

import com.rubicell.security.DeviceContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of TLS in a channel's pipeline, on a {@link TlsSession}. Netty's own handler
 * and engine cost half as much again as the cryptography; see {@code journal/handshake-cost.md}.
 *
 * <p>With epoll it runs only the handshake, and an {@link EpollStream} then takes its session.
 */
public final class TlsServerHandler extends ChannelDuplexHandler {
  /** Exceeds the header, content type and tag of one record, and the size of an alert. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 64;

  private final DeviceContext deviceContext;
  private final Promise<X509Certificate> handshake;
  private @Nullable TlsSession session;
  private @Nullable X509Certificate peerCertificate;

  /** {@code handshake} gets the client's validated certificate once it has proved its key. */
  public TlsServerHandler(DeviceContext deviceContext, Promise<X509Certificate> handshake) {
    this.deviceContext = deviceContext;
    this.handshake = handshake;
  }

  Future<?> getHandshakeFuture() {
    return handshake;
  }

  /** Passes the ownership of the session to the caller. Returns null once it has ended. */
  @Nullable TlsSession takeSession() {
    TlsSession taken = session;
    session = null;
    return taken;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    session = new TlsSession(deviceContext);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseSession();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseSession();
    context.fireChannelInactive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
    ByteBuf input = toDirectBuffer(context, (ByteBuf) message);
    try {
      if (session != null && !handshake.isDone()) {
        advanceHandshake(context, session, input);
      }
      if (session != null && handshake.isSuccess() && input.isReadable()) {
        decryptInput(context, session, input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws SSLException, ClosedChannelException {
    ByteBuf plaintext = toDirectBuffer(context, (ByteBuf) message);
    int length = plaintext.readableBytes();
    int capacity = length + (2 + length / TlsSession.MAX_RECORD_BYTES) * MAX_RECORD_OVERHEAD_BYTES;
    ByteBuf records = context.alloc().directBuffer(capacity);
    try {
      if (session == null) {
        throw new ClosedChannelException();
      }
      records.writerIndex(
          session.encryptBytes(getAddress(plaintext), length, getAddress(records), capacity));
      var _ = context.write(records.retain(), promise);
    } finally {
      plaintext.release();
      records.release();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (session != null && handshake.isSuccess()) {
      ByteBuf alert = context.alloc().directBuffer(2 * MAX_RECORD_OVERHEAD_BYTES);
      alert.writerIndex(session.writeCloseAlert(getAddress(alert), alert.capacity()));
      var _ = context.writeAndFlush(alert);
    }
    releaseSession();
    var _ = context.close(promise);
  }

  private void advanceHandshake(ChannelHandlerContext context, TlsSession tls, ByteBuf input) {
    boolean isComplete = false;
    SSLException failure = null;
    try {
      isComplete =
          tls.advanceHandshake(
              input,
              context.alloc(),
              flight -> {
                var _ = context.writeAndFlush(flight, context.voidPromise());
              });
    } catch (SSLException e) {
      failure = e;
    }
    try {
      peerCertificate = DeviceContext.takePeerCertificate().orElse(peerCertificate);
    } catch (CertPathValidatorException e) {
      failure = new SSLException(e.getMessage(), e);
    }
    if (failure != null) {
      handshake.tryFailure(failure);
    } else if (isComplete && peerCertificate == null) {
      handshake.tryFailure(new SSLException("the peer presented no certificate"));
    } else if (isComplete) {
      handshake.trySuccess(peerCertificate);
    }
  }

  private static void decryptInput(ChannelHandlerContext context, TlsSession tls, ByteBuf input)
      throws SSLException {
    int length = input.readableBytes();
    ByteBuf plaintext = context.alloc().directBuffer(length + TlsSession.MAX_RECORD_BYTES);
    try {
      plaintext.writerIndex(
          tls.decryptBytes(getAddress(input), length, getAddress(plaintext), plaintext.capacity()));
      context.fireChannelRead(plaintext.retain());
    } finally {
      plaintext.release();
    }
    if (tls.isInputEnded()) {
      var _ = context.channel().close();
    }
  }

  private void releaseSession() {
    if (session != null) {
      session.releaseSession();
      session = null;
    }
    if (!handshake.isDone()) {
      handshake.tryFailure(new ClosedChannelException());
    }
  }

  /** Releases {@code buffer} if it copies it. */
  private static ByteBuf toDirectBuffer(ChannelHandlerContext context, ByteBuf buffer) {
    if (buffer.isDirect() && buffer.nioBufferCount() == 1) {
      return buffer;
    }
    ByteBuf copy = context.alloc().directBuffer(buffer.readableBytes()).writeBytes(buffer);
    buffer.release();
    return copy;
  }

  private static long getAddress(ByteBuf buffer) {
    return TlsSession.getReaderAddress(buffer);
  }
}
