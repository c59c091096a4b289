package com.rubicell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * A socket of a {@link StreamPoller}, without a channel, a pipeline or buffers of its own.
 *
 * <p>With thousands of connections, each of those objects is a cache miss on every packet; see
 * {@code journal/gateway-io.md}. A read is one level-triggered {@code recv}, and a write is one
 * {@code send}, through buffers that all streams of the thread share.
 */
final class EpollStream implements ByteStream {
  private static final int TLS_RECORD_BYTES = 16 * 1024;
  private static final int MAX_TRANSFER_BYTES = 64 * 1024;
  private static final int BUFFER_BYTES = MAX_TRANSFER_BYTES + 2 * TLS_RECORD_BYTES;
  private static final int EPOLLHUP = 0x10;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_QUICKACK = 12;
  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  /** Only {@code received} holds data while a receiver runs, so a receiver may send. */
  private static final class Buffers {
    final ByteBuffer wire = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final long wireAddress = MemorySegment.ofBuffer(wire).address();
    final ByteBuffer plaintext = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final long plaintextAddress = MemorySegment.ofBuffer(plaintext).address();
    final byte[] received = new byte[BUFFER_BYTES];
  }

  private final IoEventLoop eventLoop;
  private final StreamPoller poller;
  private final Socket socket;
  private final @Nullable TlsSession tls;
  private final Buffers buffers = BUFFERS.get();
  private @Nullable Receiver receiver;
  private @Nullable ByteBuf unsent;
  private boolean isSuspended;
  private boolean isClosed;

  /**
   * Takes ownership of {@code socket} and {@code engine}. Call it on {@code eventLoop}.
   *
   * @param engine a BoringSSL engine after its handshake; null for plaintext
   */
  EpollStream(IoEventLoop eventLoop, Socket socket, @Nullable SSLEngine engine) {
    this.eventLoop = eventLoop;
    this.poller = StreamPoller.getPoller(eventLoop);
    this.socket = socket;
    this.tls = engine == null ? null : new TlsSession((ReferenceCountedOpenSslEngine) engine);
  }

  @Override
  public void startReceiving(Receiver started) {
    receiver = started;
    try {
      poller.addStream(socket.intValue(), this);
    } catch (IOException e) {
      started.handleFailure(e);
    }
  }

  @Override
  public void sendBytes(byte[] bytes, int length) {
    poller.recordWrite();
    try {
      for (int offset = 0; offset < length && !isClosed; offset += MAX_TRANSFER_BYTES) {
        int byteCount = Math.min(length - offset, MAX_TRANSFER_BYTES);
        (tls == null ? buffers.wire : buffers.plaintext).put(0, bytes, offset, byteCount);
        writeWireBuffer(
            tls == null
                ? byteCount
                : tls.encryptBytes(
                    buffers.plaintextAddress, byteCount, buffers.wireAddress, BUFFER_BYTES));
      }
    } catch (IOException e) {
      releaseSocket();
    }
  }

  @Override
  public long prefetchOutputState() {
    return prefetchState(/* isOutput= */ true);
  }

  long prefetchInputState() {
    return prefetchState(/* isOutput= */ false)
        + (receiver == null ? 0 : receiver.prefetchInputState());
  }

  private long prefetchState(boolean isOutput) {
    return socket.intValue() + (tls == null || isClosed ? 0 : tls.prefetchState(isOutput));
  }

  @Override
  public void delayAcknowledgements() {
    try {
      if (!isClosed) {
        socket.setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
      }
    } catch (IOException e) {
      releaseSocket();
    }
  }

  @Override
  public void setInputSuspended(boolean isRequested) {
    if (!isClosed && isSuspended != isRequested) {
      isSuspended = isRequested;
      poller.addSuspendedCount(isSuspended ? 1 : -1);
      try {
        updateInterest();
      } catch (IOException e) {
        releaseSocket();
      }
    }
  }

  @Override
  public long getUnsentByteCount() {
    return unsent == null ? 0 : unsent.readableBytes();
  }

  @Override
  public void close() {
    try {
      if (!isClosed && tls != null && unsent == null) {
        socket.sendAddress(
            buffers.wireAddress, 0, tls.writeCloseAlert(buffers.wireAddress, BUFFER_BYTES));
      }
    } catch (IOException e) {
      // The peer is gone, so it needs no close_notify alert.
    }
    releaseSocket();
  }

  /** Returns whether the socket may have more input. */
  boolean handleEvent(int eventMask) {
    if (isSuspended && (eventMask & (Native.EPOLLERR | EPOLLHUP)) == 0) {
      return false; // The event precedes the suspension.
    }
    try {
      if (unsent != null && (eventMask & Native.EPOLLOUT) != 0) {
        writeUnsent(unsent);
      }
      return !isClosed && readSocket();
    } catch (IOException | RuntimeException | Error e) {
      Objects.requireNonNull(receiver).handleFailure(e);
      return false;
    }
  }

  private boolean readSocket() throws IOException {
    int length = socket.recvAddress(buffers.wireAddress, 0, MAX_TRANSFER_BYTES);
    boolean isFull = length == MAX_TRANSFER_BYTES;
    boolean hasEnded = length < 0;
    if (tls != null && length > 0) {
      length =
          tls.decryptBytes(buffers.wireAddress, length, buffers.plaintextAddress, BUFFER_BYTES);
      hasEnded = tls.isInputEnded();
    }
    if (length > 0) {
      (tls == null ? buffers.wire : buffers.plaintext).get(0, buffers.received, 0, length);
      Objects.requireNonNull(receiver).receiveBytes(buffers.received, length);
    }
    if (hasEnded) {
      releaseSocket();
    }
    return isFull;
  }

  private void writeWireBuffer(int length) throws IOException {
    int sentCount = unsent == null ? socket.sendAddress(buffers.wireAddress, 0, length) : 0;
    if (sentCount < length) {
      if (unsent == null) {
        unsent = ByteBufAllocator.DEFAULT.directBuffer();
        updateInterest();
      }
      unsent.writeBytes(buffers.wire.slice(sentCount, length - sentCount));
    }
  }

  private void writeUnsent(ByteBuf pending) throws IOException {
    ByteBuffer view = pending.nioBuffer();
    pending.skipBytes(socket.send(view, view.position(), view.limit())).discardSomeReadBytes();
    if (!pending.isReadable()) {
      pending.release();
      unsent = null;
      updateInterest();
    }
  }

  /** A suspended stream still has events after a reset, and is then read to its end. */
  private void updateInterest() throws IOException {
    poller.setInterest(
        socket.intValue(),
        isSuspended ? 0 : Native.EPOLLIN | (unsent == null ? 0 : Native.EPOLLOUT));
  }

  private void releaseSocket() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    poller.addSuspendedCount(isSuspended ? -1 : 0);
    if (tls != null) {
      tls.releaseEngine();
    }
    ReferenceCountUtil.release(unsent);
    unsent = null;
    try {
      poller.removeStream(socket.intValue());
      socket.close();
    } catch (IOException e) {
      // Removing an open descriptor cannot fail, and Linux frees it whatever close returns.
    }
    if (receiver != null && !eventLoop.isShutdown()) {
      eventLoop.execute(receiver::handleStreamClosed);
    }
  }
}
