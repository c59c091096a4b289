package com.rubicell.settlement.statement;

import java.util.Arrays;

/** A growing array of ASCII text, for the rows and lines that are most of a statement's files. */
public final class AsciiBuffer {
  private static final int MAX_DIGIT_COUNT = 19;

  private byte[] bytes;
  private int length;

  public AsciiBuffer(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public AsciiBuffer appendCharacter(char character) {
    reserveBytes(1);
    bytes[length++] = (byte) character;
    return this;
  }

  public AsciiBuffer appendBytes(byte[] text) {
    reserveBytes(text.length);
    System.arraycopy(text, 0, bytes, length, text.length);
    length += text.length;
    return this;
  }

  @SuppressWarnings("deprecation") // The text is ASCII, so the low byte of each character suffices.
  public AsciiBuffer appendText(String text) {
    reserveBytes(text.length());
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  /** Appends {@code value} as {@link Long#toString(long)} writes it. */
  public AsciiBuffer appendNumber(long value) {
    reserveBytes(1 + MAX_DIGIT_COUNT);
    byte[] output = bytes;
    // Long.MIN_VALUE has no positive magnitude.
    long negativeMagnitude = value < 0 ? value : -value;
    int digitCount = 1;
    for (long power = -10;
        digitCount < MAX_DIGIT_COUNT && negativeMagnitude <= power;
        power *= 10) {
      digitCount++;
    }
    output[length] = '-';
    length += digitCount + (value < 0 ? 1 : 0);
    int offset = length;
    do {
      long quotient = negativeMagnitude / 10;
      output[--offset] = (byte) ('0' + 10 * quotient - negativeMagnitude);
      negativeMagnitude = quotient;
    } while (negativeMagnitude < 0);
    return this;
  }

  public int getLength() {
    return length;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.addExact(length, length / 4 + byteCount));
    }
  }
}
