package com.rubicell.transport.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A socket that is registered with Netty's epoll loop without a channel, a pipeline or buffers of
 * its own.
 *
 * <p>With thousands of connections, each of those objects is a cache miss on every packet; see
 * {@code journal/gateway-io.md}. A read is one level-triggered {@code recv}, and a write is one
 * {@code send}, through buffers that all streams of the thread share.
 */
final class EpollStream implements ByteStream, EpollIoHandle {
  private static final int TLS_RECORD_BYTES = 16 * 1024;
  private static final int MAX_TRANSFER_BYTES = 64 * 1024;
  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  /** Only {@code received} holds data while a receiver runs, so a receiver may send. */
  private static final class Buffers {
    private static final int CAPACITY = MAX_TRANSFER_BYTES + 2 * TLS_RECORD_BYTES;

    final ByteBuffer wire = ByteBuffer.allocateDirect(CAPACITY);
    final long wireAddress = MemorySegment.ofBuffer(wire).address();
    final ByteBuffer plaintext = ByteBuffer.allocateDirect(CAPACITY);
    final byte[] received = new byte[CAPACITY];
  }

  private final IoEventLoop eventLoop;
  private final Socket socket;
  private final @Nullable SSLEngine engine;
  private final Buffers buffers = BUFFERS.get();
  private @Nullable IoRegistration registration;
  private @Nullable Receiver receiver;
  private @Nullable ByteBuf unsent;
  private boolean isClosed;

  /**
   * Takes ownership of {@code socket} and {@code engine}. Call it on {@code eventLoop}.
   *
   * @param engine a BoringSSL engine of an {@code SslHandler}, which buffers partial records
   *     itself, after its handshake; null for plaintext
   */
  EpollStream(IoEventLoop eventLoop, Socket socket, @Nullable SSLEngine engine) {
    this.eventLoop = eventLoop;
    this.socket = socket;
    this.engine = engine;
  }

  @Override
  public void startReceiving(Receiver started) {
    receiver = started;
    // On the loop's own thread, registration completes before it returns.
    var result = eventLoop.register(this);
    if (result.isSuccess()) {
      registration = result.getNow();
      registration.submit(EpollIoOps.EPOLLIN);
    } else {
      started.handleFailure(result.cause());
    }
  }

  @Override
  public void sendBytes(byte[] bytes, int length) {
    try {
      for (int offset = 0; offset < length && !isClosed; offset += MAX_TRANSFER_BYTES) {
        int byteCount = Math.min(length - offset, MAX_TRANSFER_BYTES);
        if (engine == null) {
          buffers.wire.clear().put(bytes, offset, byteCount);
        } else {
          encryptBytes(engine, buffers.plaintext.clear().put(bytes, offset, byteCount).flip());
        }
        writeWireBuffer();
      }
    } catch (IOException e) {
      releaseSocket();
    }
  }

  @Override
  public long getUnsentByteCount() {
    return unsent == null ? 0 : unsent.readableBytes();
  }

  @Override
  public void close() {
    try {
      if (!isClosed && engine != null && unsent == null) {
        engine.closeOutbound();
        engine.wrap(buffers.plaintext.limit(0), buffers.wire.clear());
        socket.sendAddress(buffers.wireAddress, 0, buffers.wire.position());
      }
    } catch (IOException e) {
      // The peer is gone, so it needs no close_notify alert.
    }
    releaseSocket();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    Receiver target = Objects.requireNonNull(receiver);
    try {
      if (unsent != null && ((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLOUT)) {
        writeUnsent(unsent, source);
      }
      if (!isClosed) {
        readSocket(target);
      }
    } catch (IOException | RuntimeException e) {
      target.handleFailure(e);
    }
  }

  private void readSocket(Receiver target) throws IOException {
    int byteCount = socket.recvAddress(buffers.wireAddress, 0, MAX_TRANSFER_BYTES);
    boolean hasEnded = byteCount < 0;
    ByteBuffer input = buffers.wire.clear().limit(Math.max(0, byteCount));
    if (engine != null) {
      hasEnded |= !decryptBytes(engine, input);
      input = buffers.plaintext.flip();
    }
    int length = input.remaining();
    if (length > 0) {
      input.get(buffers.received, 0, length);
      target.receiveBytes(buffers.received, length);
    }
    if (hasEnded) {
      close();
    }
  }

  /** Returns false if the peer has ended the TLS session. */
  private boolean decryptBytes(SSLEngine tls, ByteBuffer input) throws SSLException {
    ByteBuffer output = buffers.plaintext.clear();
    while (input.hasRemaining()) {
      SSLEngineResult result = tls.unwrap(input, output);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        return false;
      }
      checkProgress(result);
    }
    return true;
  }

  private void encryptBytes(SSLEngine tls, ByteBuffer input) throws SSLException {
    ByteBuffer output = buffers.wire.clear();
    while (input.hasRemaining()) {
      checkProgress(tls.wrap(input, output));
    }
  }

  private void writeWireBuffer() throws IOException {
    int length = buffers.wire.position();
    int sentCount = unsent == null ? socket.sendAddress(buffers.wireAddress, 0, length) : 0;
    if (sentCount < length) {
      if (unsent == null) {
        unsent = ByteBufAllocator.DEFAULT.directBuffer();
        Objects.requireNonNull(registration).submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
      }
      unsent.writeBytes(buffers.wire.limit(length).position(sentCount));
    }
  }

  private void writeUnsent(ByteBuf pending, IoRegistration source) throws IOException {
    ByteBuffer view = pending.nioBuffer();
    pending.skipBytes(socket.send(view, view.position(), view.limit())).discardSomeReadBytes();
    if (!pending.isReadable()) {
      pending.release();
      unsent = null;
      source.submit(EpollIoOps.EPOLLIN);
    }
  }

  private void releaseSocket() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (registration != null) {
      registration.cancel();
    }
    ReferenceCountUtil.release(engine);
    ReferenceCountUtil.release(unsent);
    unsent = null;
    try {
      socket.close();
    } catch (IOException e) {
      // Linux frees the descriptor whatever close returns.
    }
    if (receiver != null && !eventLoop.isShutdown()) {
      eventLoop.execute(receiver::handleStreamClosed);
    }
  }

  private static void checkProgress(SSLEngineResult result) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the TLS engine made no progress: " + result);
    }
  }
}
