package com.rubicell.dispatch.delivery.message;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Encodes a bitmap without its zero bytes. Unlike {@link PackedOffsets}, it takes no longer for a
 * fragmented set, such as the batteries that a sparse split changes.
 *
 * <p>Each group of 64 words starts with a mask of its non-zero words. Each of those is a mask of
 * its non-zero bytes, and then these bytes.
 */
public final class PackedBitmap {
  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101_0101_0101_0101L;

  private PackedBitmap() {}

  @SuppressWarnings("ByteBufferBackingArray") // An allocated buffer has an arrayOffset of 0.
  public static byte[] encode(BitSet bitmap) {
    long[] words = bitmap.toLongArray();
    ByteBuffer output =
        ByteBuffer.allocate((Long.BYTES + 2) * words.length + 2 * Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int firstIndex = 0; firstIndex < words.length; firstIndex += Long.SIZE) {
      long wordMask = 0;
      for (int bit = 0; bit < Math.min(Long.SIZE, words.length - firstIndex); bit++) {
        wordMask |= (words[firstIndex + bit] == 0 ? 0L : 1L) << bit;
      }
      for (output.putLong(wordMask); wordMask != 0; wordMask &= wordMask - 1) {
        writeWord(output, words[firstIndex + Long.numberOfTrailingZeros(wordMask)]);
      }
    }
    // The padding lets the last word be read with one load.
    return Arrays.copyOf(output.array(), output.position() + Long.BYTES - 1);
  }

  /** Sets the bits below {@code limit} in {@code bitmap}. */
  public static void addToBitmap(byte[] packedBitmap, int limit, BitSet bitmap) {
    ByteBuffer input = ByteBuffer.wrap(packedBitmap).order(ByteOrder.LITTLE_ENDIAN);
    for (int groupOffset = 0;
        groupOffset < limit && input.remaining() >= Long.BYTES;
        groupOffset += Long.SIZE * Long.SIZE) {
      for (long wordMask = input.getLong(); wordMask != 0; wordMask &= wordMask - 1) {
        addWord(
            readWord(input),
            groupOffset + Long.SIZE * Long.numberOfTrailingZeros(wordMask),
            limit,
            bitmap);
      }
    }
  }

  /** Sets a run at a time: a hub's batteries are adjacent, and other gateways' are sparse. */
  private static void addWord(long word, int wordOffset, int limit, BitSet bitmap) {
    for (long rest = word; rest != 0; ) {
      long restAfterRun = rest + Long.lowestOneBit(rest);
      int start = wordOffset + Long.numberOfTrailingZeros(rest);
      int end = wordOffset + Long.numberOfTrailingZeros(restAfterRun);
      bitmap.set(Math.min(start, limit), Math.min(end, limit));
      rest &= restAfterRun;
    }
  }

  private static void writeWord(ByteBuffer output, long word) {
    long folded = word | (word >>> 4);
    folded |= folded >>> 2;
    folded |= folded >>> 1;
    long byteFlags = folded & LOW_BIT_OF_EACH_BYTE;
    output.put((byte) Long.compress(byteFlags, LOW_BIT_OF_EACH_BYTE));
    output.putLong(output.position(), Long.compress(word, byteFlags * 0xFF));
    output.position(output.position() + Long.bitCount(byteFlags));
  }

  private static long readWord(ByteBuffer input) {
    long byteFlags = Long.expand(input.get(), LOW_BIT_OF_EACH_BYTE);
    long word = Long.expand(input.getLong(input.position()), byteFlags * 0xFF);
    input.position(input.position() + Long.bitCount(byteFlags));
    return word;
  }
}
