package com.rubicell.mqtt;

import io.netty.internal.tcnative.SSL;
import io.netty.util.internal.PlatformDependent;
import org.jspecify.annotations.Nullable;

/**
 * Loads the structures of a BoringSSL session into the CPU's cache. It only reads them, and no
 * result depends on their values.
 *
 * <p>Their layout is private, and no getter can serve, because each JNI call waits for the loads
 * before it. So this class does nothing with any other build of the library than the one whose
 * offsets it has. journal/gateway-cost.md says how to find them after an upgrade.
 */
final class TlsPrefetcher {
  // ssl_st
  private static final int SSL_BYTES = 0xA8;
  private static final int STATE_OFFSET = 0x30;

  // SSL3_STATE, of which a record uses only the start
  private static final int USED_STATE_BYTES = 0x140;
  private static final int READ_CIPHER_OFFSET = 0x108;
  private static final int WRITE_CIPHER_OFFSET = 0x110;

  // SSLAEADContext
  private static final int CIPHER_BYTES = 0x258;

  // bio_st, and the start of Netty's buffer state
  private static final int BUFFER_OFFSET = 0x28;
  private static final int USED_BUFFER_BYTES = 0x28;

  private static final int CACHE_LINE_BYTES = 64;

  private final int cipherOffset;

  // Each pass replaces an address by that of the next structure. None is kept for a later batch,
  // because a key update replaces the cipher.
  private final long[] sslChain = new long[InputBatch.MAX_STREAM_COUNT];
  private final long[] bioChain = new long[InputBatch.MAX_STREAM_COUNT];
  private int sessionCount;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the prefetches.
  private long prefetchSum;

  TlsPrefetcher(boolean isOutput) {
    cipherOffset = isOutput ? WRITE_CIPHER_OFFSET : READ_CIPHER_OFFSET;
  }

  /** The native library must be loaded. */
  static boolean isLayoutKnown() {
    return "2.0.85.Final".equals(SSL.class.getPackage().getImplementationVersion())
        && "BoringSSL".equals(SSL.versionString())
        && "amd64".equals(System.getProperty("os.arch"));
  }

  /** The session must not be freed before {@link #prefetchSessions}. */
  void addSession(@Nullable TlsSession session) {
    if (session != null && TlsSession.CAN_PREFETCH) {
      sslChain[sessionCount] = session.sslAddress;
      bioChain[sessionCount++] = session.bioAddress;
    }
  }

  /** No load of a pass depends on another, so they overlap as far as the CPU allows. */
  void prefetchSessions() {
    long sum = 0;
    for (int index = 0; index < sessionCount; index++) {
      sum += readBlock(sslChain[index], SSL_BYTES) + readWord(bioChain[index]);
      sslChain[index] = readWord(sslChain[index] + STATE_OFFSET);
      bioChain[index] = readWord(bioChain[index] + BUFFER_OFFSET);
    }
    for (int index = 0; index < sessionCount; index++) {
      sum +=
          readBlock(sslChain[index], USED_STATE_BYTES)
              + readBlock(bioChain[index], USED_BUFFER_BYTES);
      sslChain[index] = readWord(sslChain[index] + cipherOffset);
    }
    for (int index = 0; index < sessionCount; index++) {
      sum += readBlock(sslChain[index], CIPHER_BYTES);
    }
    prefetchSum = sum;
    sessionCount = 0;
  }

  private static long readBlock(long address, int byteCount) {
    long sum = readWord(address + byteCount - Long.BYTES);
    for (int offset = 0; offset < byteCount - Long.BYTES; offset += CACHE_LINE_BYTES) {
      sum += readWord(address + offset);
    }
    return sum;
  }

  /**
   * Under a gateway's inlining limits, a MemorySegment's checks are calls, and no loads overlap.
   */
  private static long readWord(long address) {
    return PlatformDependent.getLong(address);
  }
}
