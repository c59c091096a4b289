package com.rubicell.journal;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The fixed-size, little-endian header of a journal entry. Its SHA-256 is the entry hash. */
public record EntryHeader(
    int journalId,
    long index,
    long term,
    long timeMillis,
    int type,
    long period,
    int payloadLength,
    Digest payloadHash,
    Digest previousHash) {
  public static final int BYTES = 112;
  public static final int FORMAT_VERSION = 1;
  public static final long NO_PERIOD = -1;

  public byte[] encode() {
    byte[] bytes = new byte[BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    buffer
        .putInt(FORMAT_VERSION)
        .putInt(journalId)
        .putLong(index)
        .putLong(term)
        .putLong(timeMillis)
        .putLong(period)
        .putInt(type)
        .putInt(payloadLength);
    payloadHash.writeTo(buffer);
    previousHash.writeTo(buffer);
    return bytes;
  }

  public static EntryHeader decode(byte[] bytes, int offset) {
    if (bytes.length - offset < BYTES) {
      throw new FormatException(
          "an entry header has "
              + BYTES
              + " bytes, but only "
              + (bytes.length - offset)
              + " remain");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int version = buffer.getInt();
    if (version != FORMAT_VERSION) {
      throw new FormatException(
          "entry format version must be " + FORMAT_VERSION + ", but was " + version);
    }
    int journalId = buffer.getInt();
    long index = buffer.getLong();
    long term = buffer.getLong();
    long timeMillis = buffer.getLong();
    long period = buffer.getLong();
    int type = buffer.getInt();
    int payloadLength = buffer.getInt();
    if (payloadLength < 0) {
      throw new FormatException(
          "entry " + index + " has the negative payload length " + payloadLength);
    }
    return new EntryHeader(
        journalId,
        index,
        term,
        timeMillis,
        type,
        period,
        payloadLength,
        Digest.readFrom(buffer),
        Digest.readFrom(buffer));
  }

  public Digest computeHash() {
    return Digest.compute(encode());
  }
}
