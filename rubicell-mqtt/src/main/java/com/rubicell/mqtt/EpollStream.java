package com.rubicell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A socket of a {@link StreamPoller}, without a channel, a pipeline or buffers of its own.
 *
 * <p>With thousands of connections, each of those objects is a cache miss on every packet; see
 * {@code journal/gateway-io.md}. A read is one level-triggered {@code recv}, and a write is one
 * {@code send}, through buffers that all streams of the thread share.
 */
final class EpollStream implements ByteStream {
  private static final int EPOLLHUP = 0x10;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_QUICKACK = 12;

  private final IoEventLoop eventLoop;
  private final StreamPoller poller;
  private final Socket socket;
  private final @Nullable TlsSession tls;
  private @Nullable Receiver receiver;
  private @Nullable ByteBuf unsent;
  private boolean isSuspended;
  private boolean isClosed;

  /**
   * Takes ownership of {@code socket} and {@code tls}. Call it on {@code eventLoop}.
   *
   * @param tls a session after its handshake; null for plaintext
   */
  EpollStream(IoEventLoop eventLoop, Socket socket, @Nullable TlsSession tls) {
    this.eventLoop = eventLoop;
    this.poller = StreamPoller.getPoller(eventLoop);
    this.socket = socket;
    this.tls = tls;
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
    if (!isClosed) {
      poller.output.addWrite(this, bytes, length);
    }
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
    if (!isClosed) {
      poller.output.sendCloseAlert(this);
      releaseSocket();
    }
  }

  int getDescriptor() {
    return socket.intValue();
  }

  Receiver getReceiver() {
    return Objects.requireNonNull(receiver);
  }

  /** Returns null for plaintext, and once the stream is closed. */
  @Nullable TlsSession findTlsSession() {
    return isClosed ? null : tls;
  }

  /** Handles an event, and returns the number of bytes that it has read. */
  int readSocket(int eventMask, long targetAddress, int capacity) {
    if (isSuspended && (eventMask & (Native.EPOLLERR | EPOLLHUP)) == 0) {
      return 0; // The event precedes the suspension.
    }
    try {
      if (unsent != null && (eventMask & Native.EPOLLOUT) != 0) {
        writeUnsent(unsent);
      }
      int length = socket.recvAddress(targetAddress, 0, capacity);
      if (length >= 0) {
        return length;
      }
      releaseSocket();
    } catch (IOException | RuntimeException | Error e) {
      getReceiver().handleFailure(e);
    }
    return 0;
  }

  /** Returns the length of the plaintext, which may exceed {@code length} by one record. */
  int decryptInput(long sourceAddress, int length, long targetAddress) {
    try {
      return Objects.requireNonNull(tls)
          .decryptBytes(sourceAddress, length, targetAddress, length + TlsSession.MAX_RECORD_BYTES);
    } catch (IOException | RuntimeException | Error e) {
      getReceiver().handleFailure(e);
      return 0;
    }
  }

  /** Does nothing if the stream has been closed since the read, as another's receiver may do. */
  void deliverInput(byte[] bytes, int length) {
    try {
      if (!isClosed && length > 0) {
        getReceiver().receiveBytes(bytes, length);
      }
      if (tls != null && tls.isInputEnded()) {
        releaseSocket();
      }
    } catch (RuntimeException | Error e) {
      getReceiver().handleFailure(e);
    }
  }

  /** Returns the length of the records. */
  int encryptOutput(long sourceAddress, int length, long targetAddress, int capacity) {
    try {
      return Objects.requireNonNull(tls)
          .encryptBytes(sourceAddress, length, targetAddress, capacity);
    } catch (IOException e) {
      releaseSocket();
      return 0;
    }
  }

  /** Sends a range of {@code source}, a direct buffer that starts at {@code sourceAddress}. */
  void writeSocket(ByteBuffer source, long sourceAddress, int offset, int length) {
    if (isClosed) {
      return;
    }
    try {
      int sentCount =
          unsent == null ? socket.sendAddress(sourceAddress, offset, offset + length) : 0;
      if (sentCount < length) {
        if (unsent == null) {
          unsent = ByteBufAllocator.DEFAULT.directBuffer();
          updateInterest();
        }
        unsent.writeBytes(source.slice(offset + sentCount, length - sentCount));
      }
    } catch (IOException e) {
      releaseSocket();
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
      tls.releaseSession();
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
