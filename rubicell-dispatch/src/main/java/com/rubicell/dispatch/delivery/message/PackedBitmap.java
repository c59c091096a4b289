package com.rubicell.dispatch.delivery.message;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Encodes a bitmap without its zero bytes. It is compact both for the adjacent batteries of a hub,
 * and for a few scattered ones.
 *
 * <p>Each group of 64 words starts with a mask of its non-zero words. Each of those is a mask of
 * its non-zero bytes, and then these bytes. An empty bitmap has no bytes.
 */
public final class PackedBitmap {
  public static final byte[] EMPTY = {};

  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101_0101_0101_0101L;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedBitmap() {}

  /** Encodes offsets that arrive in ascending order, in time proportional to their number. */
  public static final class Writer {
    private byte[] output = new byte[256];
    private int length;
    private int groupCount;
    private int maskPosition;
    private int wordIndex;
    private long word;

    public void addOffset(int offset) {
      if (offset / Long.SIZE != wordIndex) {
        writeWord();
        wordIndex = offset / Long.SIZE;
      }
      word |= 1L << offset;
    }

    /** Returns the encoding of the added offsets, and starts an empty bitmap. */
    public byte[] finishBitmap() {
      writeWord();
      // The padding lets the last word be read with one load.
      byte[] bytes = groupCount == 0 ? EMPTY : Arrays.copyOf(output, length + Long.BYTES - 1);
      length = 0;
      groupCount = 0;
      return bytes;
    }

    private void writeWord() {
      if (word == 0) {
        return;
      }
      int newGroupCount = wordIndex / Long.SIZE + 1 - groupCount;
      int maxLength = length + Long.BYTES * (newGroupCount + 3);
      if (maxLength > output.length) {
        output = Arrays.copyOf(output, 2 * maxLength);
      }
      for (int i = 0; i < newGroupCount; i++, groupCount++) {
        maskPosition = length;
        LONG.set(output, length, 0L);
        length += Long.BYTES;
      }
      LONG.set(output, maskPosition, (long) LONG.get(output, maskPosition) | 1L << wordIndex);
      long folded = word | (word >>> 4);
      folded |= folded >>> 2;
      folded |= folded >>> 1;
      long byteFlags = folded & LOW_BIT_OF_EACH_BYTE;
      output[length++] = (byte) Long.compress(byteFlags, LOW_BIT_OF_EACH_BYTE);
      LONG.set(output, length, Long.compress(word, byteFlags * 0xFF));
      length += Long.bitCount(byteFlags);
      // Clears what an earlier bitmap left in the padding, so that equal sets have equal bytes.
      LONG.set(output, length, 0L);
      word = 0;
    }
  }

  public static byte[] encode(BitSet bitmap) {
    if (bitmap.isEmpty()) {
      return EMPTY;
    }
    long[] words = bitmap.toLongArray();
    var writer = new Writer();
    for (int index = 0; index < words.length; index++) {
      writer.writeWord();
      writer.wordIndex = index;
      writer.word = words[index];
    }
    return writer.finishBitmap();
  }

  /** Sets the bits in {@code words}, except those beyond its length. */
  public static void addToBitmap(byte[] packedBitmap, long[] words) {
    ByteBuffer input = ByteBuffer.wrap(packedBitmap).order(ByteOrder.LITTLE_ENDIAN);
    for (int firstIndex = 0; input.remaining() >= Long.BYTES; firstIndex += Long.SIZE) {
      for (long wordMask = input.getLong(); wordMask != 0; wordMask &= wordMask - 1) {
        int index = firstIndex + Long.numberOfTrailingZeros(wordMask);
        if (index >= words.length) {
          return;
        }
        long byteFlags = Long.expand(input.get(), LOW_BIT_OF_EACH_BYTE);
        words[index] |= Long.expand(input.getLong(input.position()), byteFlags * 0xFF);
        input.position(input.position() + Long.bitCount(byteFlags));
      }
    }
  }
}
