package com.rubicell.mqtt;

import com.rubicell.security.DeviceContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/**
 * A BoringSSL session, called without an {@code SSLEngine}. The engine's buffers, locks and status
 * queries cost more than encrypting a short record; see {@code journal/gateway-io.md}. Addresses
 * are those of native memory.
 */
final class TlsSession {
  /** The most plaintext in one record. */
  static final int MAX_RECORD_BYTES = 16 * 1024;

  static final boolean CAN_PREFETCH =
      PlatformDependent.hasUnsafe() && TlsPrefetcher.isLayoutKnown();

  private static final VarHandle NETWORK_BIO = findNetworkBioField();

  /** Holds an alert, or a part of a handshake's flight. Netty's engine has 2 KiB. */
  private static final int BIO_BUFFER_BYTES = 256;

  private static final int FLIGHT_BYTES = 4096;

  /** The engine that owns the native session, or the context that must outlive it. */
  private final Object owner;

  final long sslAddress;
  final long bioAddress;
  private boolean isInputEnded;

  /** Takes ownership of {@code engine}, whose handshake must be complete. */
  TlsSession(ReferenceCountedOpenSslEngine engine) {
    owner = engine;
    sslAddress = engine.sslPointer();
    bioAddress = (long) NETWORK_BIO.get(engine);
  }

  /** Creates a server's session, before its handshake. */
  TlsSession(DeviceContext context) {
    owner = context;
    sslAddress = context.createSession();
    bioAddress = SSL.bioNewByteBuffer(sslAddress, BIO_BUFFER_BYTES);
  }

  /** Returns the address of the reader index of a direct buffer. */
  static long getReaderAddress(ByteBuf buffer) {
    return buffer.hasMemoryAddress()
        ? buffer.memoryAddress() + buffer.readerIndex()
        : MemorySegment.ofBuffer(buffer.nioBuffer(buffer.readerIndex(), 0)).address();
  }

  /**
   * Consumes the handshake's records from {@code input}, and returns whether it is complete.
   *
   * @param sender gets the answer or the alert, if there is one, and must release it
   */
  boolean advanceHandshake(ByteBuf input, ByteBufAllocator allocator, Consumer<ByteBuf> sender)
      throws SSLException {
    ByteBuf output = allocator.directBuffer(FLIGHT_BYTES);
    int error;
    do {
      SSL.bioSetByteBuffer(bioAddress, getReaderAddress(input), input.readableBytes(), false);
      error = SSL.getError(sslAddress, SSL.doHandshake(sslAddress));
      input.skipBytes(input.readableBytes() - SSL.bioLengthByteBuffer(bioAddress));
      output.ensureWritable(BIO_BUFFER_BYTES);
      long targetAddress = getReaderAddress(output) + output.writerIndex();
      SSL.bioSetByteBuffer(bioAddress, targetAddress, BIO_BUFFER_BYTES, true);
      output.writerIndex(output.writerIndex() + SSL.bioFlushByteBuffer(bioAddress));
    } while (error == SSL.SSL_ERROR_WANT_WRITE);
    SSL.bioClearByteBuffer(bioAddress);
    SSLException failure =
        error == SSL.SSL_ERROR_NONE || error == SSL.SSL_ERROR_WANT_READ
            ? null
            : createFailure("SSL_do_handshake", error);
    if (output.isReadable()) {
      sender.accept(output);
    } else {
      output.release();
    }
    if (failure != null) {
      throw failure;
    }
    return error == SSL.SSL_ERROR_NONE;
  }

  /** Returns the length of the records, which must fit in {@code capacity}. */
  int encryptBytes(long sourceAddress, int length, long targetAddress, int capacity)
      throws SSLException {
    SSL.bioSetByteBuffer(bioAddress, targetAddress, capacity, true);
    for (int offset = 0; offset < length; ) {
      int result = SSL.writeToSSL(sslAddress, sourceAddress + offset, length - offset);
      if (result <= 0) {
        throw createFailure("SSL_write", SSL.getError(sslAddress, result));
      }
      offset += result;
    }
    return capacity - SSL.bioLengthByteBuffer(bioAddress);
  }

  /**
   * Returns the length of the plaintext. The session keeps a partial record for the next call, so
   * {@code capacity} must exceed {@code length} by one record.
   */
  int decryptBytes(long sourceAddress, int length, long targetAddress, int capacity)
      throws SSLException {
    SSL.bioSetByteBuffer(bioAddress, sourceAddress, length, false);
    int byteCount = 0;
    do {
      int result = SSL.readFromSSL(sslAddress, targetAddress + byteCount, capacity - byteCount);
      if (result <= 0) {
        int error = SSL.getError(sslAddress, result);
        isInputEnded = error == SSL.SSL_ERROR_ZERO_RETURN;
        if (!isInputEnded && error != SSL.SSL_ERROR_WANT_READ) {
          throw createFailure("SSL_read", error);
        }
        break;
      }
      byteCount += result;
    } while (SSL.bioLengthByteBuffer(bioAddress) > 0);
    return byteCount;
  }

  /** Returns whether the peer's close_notify alert has been decrypted. */
  boolean isInputEnded() {
    return isInputEnded;
  }

  /** Writes a close_notify alert and returns its length, which is 0 for a failed session. */
  int writeCloseAlert(long targetAddress, int capacity) {
    SSL.bioSetByteBuffer(bioAddress, targetAddress, capacity, true);
    SSL.shutdownSSL(sslAddress);
    SSL.clearError();
    return capacity - SSL.bioLengthByteBuffer(bioAddress);
  }

  /** Frees the native session. No method may be called afterwards. */
  void releaseSession() {
    if (owner instanceof ReferenceCountedOpenSslEngine engine) {
      engine.release();
    } else {
      try {
        SSL.freeSSL(sslAddress);
      } finally {
        Reference.reachabilityFence(owner);
      }
    }
  }

  private static SSLException createFailure(String function, int error) {
    String reason = SSL.getLastError();
    SSL.clearError();
    return new SSLException(function + " failed with error " + error + ": " + reason);
  }

  private static VarHandle findNetworkBioField() {
    try {
      return MethodHandles.privateLookupIn(
              ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
          .findVarHandle(ReferenceCountedOpenSslEngine.class, "networkBIO", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Netty version's TLS engine has no networkBIO field", e);
    }
  }
}
