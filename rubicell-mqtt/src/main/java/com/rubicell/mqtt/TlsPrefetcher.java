package com.rubicell.mqtt;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.internal.tcnative.SSL;
import java.lang.foreign.MemorySegment;

/**
 * Loads the structures of a BoringSSL session into the CPU's cache. It only reads them, and no
 * result depends on their values.
 *
 * <p>Their layout is private, and no getter can serve, because each JNI call waits for the loads
 * before it. So this class does nothing with any other build of the library than the one whose
 * offsets it has. journal/gateway-cost.md says how to find them after an upgrade.
 */
final class TlsPrefetcher {
  static final boolean IS_LAYOUT_KNOWN =
      "2.0.85.Final".equals(SSL.class.getPackage().getImplementationVersion())
          && "BoringSSL".equals(SSL.versionString())
          && "amd64".equals(System.getProperty("os.arch"));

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

  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private TlsPrefetcher() {}

  /** Returns the sum of the words that it has read. The session must not have been freed. */
  static long prefetchSession(long sslAddress, long bioAddress, boolean isOutput) {
    if (!IS_LAYOUT_KNOWN) {
      return 0;
    }
    // No address is kept, because a key update replaces the cipher.
    long stateAddress = readWord(sslAddress + STATE_OFFSET);
    long cipherAddress =
        readWord(stateAddress + (isOutput ? WRITE_CIPHER_OFFSET : READ_CIPHER_OFFSET));
    return readBlock(sslAddress, SSL_BYTES)
        + readBlock(stateAddress, USED_STATE_BYTES)
        + readBlock(cipherAddress, CIPHER_BYTES)
        + readWord(bioAddress)
        + readBlock(readWord(bioAddress + BUFFER_OFFSET), USED_BUFFER_BYTES);
  }

  private static long readBlock(long address, int byteCount) {
    long sum = readWord(address + byteCount - Long.BYTES);
    for (int offset = 0; offset < byteCount - Long.BYTES; offset += CACHE_LINE_BYTES) {
      sum += readWord(address + offset);
    }
    return sum;
  }

  private static long readWord(long address) {
    return MEMORY.get(JAVA_LONG, address);
  }
}
