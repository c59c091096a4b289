package com.rubicell.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 value, held as four big-endian words. */
public record Digest(long word0, long word1, long word2, long word3) {
  public static final int BYTES = 32;
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  /** Creating a hasher costs more than hashing an entry header. */
  private static final ThreadLocal<MessageDigest> HASHERS =
      ThreadLocal.withInitial(Digest::createHasher);

  public static MessageDigest createHasher() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java runtime lacks SHA-256", e);
    }
  }

  public static Digest compute(byte[] bytes) {
    return compute(bytes, 0, bytes.length);
  }

  public static Digest compute(byte[] bytes, int offset, int length) {
    MessageDigest hasher = HASHERS.get();
    hasher.update(bytes, offset, length);
    return fromBytes(hasher.digest());
  }

  public static Digest fromBytes(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new IllegalArgumentException("a SHA-256 digest has 32 bytes, but got " + bytes.length);
    }
    return readFrom(ByteBuffer.wrap(bytes));
  }

  public static Digest parseHex(String text) {
    if (text.length() != 2 * BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "a SHA-256 digest has 64 hexadecimal digits, but got '" + text + "'");
    }
    return fromBytes(HexFormat.of().parseHex(text));
  }

  /** Reads 32 raw bytes, whatever the byte order of {@code buffer}. */
  public static Digest readFrom(ByteBuffer buffer) {
    return new Digest(
        convertWord(buffer, buffer.getLong()),
        convertWord(buffer, buffer.getLong()),
        convertWord(buffer, buffer.getLong()),
        convertWord(buffer, buffer.getLong()));
  }

  /** Writes 32 raw bytes, whatever the byte order of {@code buffer}. */
  public void writeTo(ByteBuffer buffer) {
    buffer
        .putLong(convertWord(buffer, word0))
        .putLong(convertWord(buffer, word1))
        .putLong(convertWord(buffer, word2))
        .putLong(convertWord(buffer, word3));
  }

  public byte[] toBytes() {
    byte[] bytes = new byte[BYTES];
    writeTo(ByteBuffer.wrap(bytes));
    return bytes;
  }

  public String toHex() {
    return HexFormat.of().formatHex(toBytes());
  }

  /** The generated method would link method handles for 30 ms at its first call. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Digest digest
        && word0 == digest.word0
        && word1 == digest.word1
        && word2 == digest.word2
        && word3 == digest.word3;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(word0 ^ word1 ^ word2 ^ word3);
  }

  @Override
  public String toString() {
    return toHex();
  }

  private static long convertWord(ByteBuffer buffer, long word) {
    return buffer.order().equals(ByteOrder.BIG_ENDIAN) ? word : Long.reverseBytes(word);
  }
}
