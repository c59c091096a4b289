package com.rubicell.verifier.store;

import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Hashes bytes as they are appended, so that the SHA-256 of any prefix needs only its last few
 * megabytes. A seal decides the prefix, and a period's files take seconds to hash.
 */
final class PrefixHasher extends OutputStream {
  static final int STATE_INTERVAL_BYTES = 4 << 20;

  private final NavigableMap<Long, MessageDigest> stateByOffset =
      new TreeMap<>(Map.of(0L, Digest.createHasher()));
  private final MessageDigest hasher = Digest.createHasher();
  private long byteCount;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    hasher.update(bytes, offset, length);
    byteCount += length;
    if (byteCount - stateByOffset.lastKey() >= STATE_INTERVAL_BYTES) {
      stateByOffset.put(byteCount, copyState(hasher));
    }
  }

  /** Returns the digest of {@code prefixFile}, which holds a prefix of the appended bytes. */
  Digest computeDigest(Path prefixFile) throws IOException {
    Map.Entry<Long, MessageDigest> state = stateByOffset.floorEntry(Files.size(prefixFile));
    MessageDigest prefixHasher = copyState(state.getValue());
    try (InputStream input = Files.newInputStream(prefixFile)) {
      input.skipNBytes(state.getKey());
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), prefixHasher));
    }
    return Digest.fromBytes(prefixHasher.digest());
  }

  private static MessageDigest copyState(MessageDigest source) {
    try {
      return (MessageDigest) source.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("this runtime cannot copy the state of SHA-256", e);
    }
  }
}
