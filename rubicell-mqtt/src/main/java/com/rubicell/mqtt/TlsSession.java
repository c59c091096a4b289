package com.rubicell.mqtt;

import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import io.netty.util.internal.PlatformDependent;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import javax.net.ssl.SSLException;

/**
 * An established BoringSSL session, called without its {@code SSLEngine}. The engine's buffers,
 * locks and status queries cost more than encrypting a short record; see {@code
 * journal/gateway-io.md}. Addresses are those of native memory.
 */
final class TlsSession {
  /** The most plaintext in one record. */
  static final int MAX_RECORD_BYTES = 16 * 1024;

  static final boolean CAN_PREFETCH =
      PlatformDependent.hasUnsafe() && TlsPrefetcher.isLayoutKnown();

  private static final VarHandle NETWORK_BIO = findNetworkBioField();

  /** Owns the native session. */
  private final ReferenceCountedOpenSslEngine engine;

  final long sslAddress;
  final long bioAddress;
  private boolean isInputEnded;

  /** Takes ownership of {@code engine}, whose handshake must be complete. */
  TlsSession(ReferenceCountedOpenSslEngine engine) {
    this.engine = engine;
    sslAddress = engine.sslPointer();
    bioAddress = (long) NETWORK_BIO.get(engine);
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
  void releaseEngine() {
    engine.release();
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
