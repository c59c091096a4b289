package com.rubicell.settlement.period;

import com.rubicell.model.column.Varints;
import com.rubicell.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes a block of {@link CountedReadings} as the distances between the bits that differ from
 * their predecessors, so that its size follows the number of gaps. It never exceeds that of the
 * plain masks.
 */
final class MaskCodec {
  private MaskCodec() {}

  /** {@code bytes} holds a varint for each distance, or if {@code isPlain} the masks themselves. */
  private record Block(int maskCount, boolean isPlain, byte[] bytes) {}

  /** {@code unusedBits} are 0 in every mask, and are not treated as gaps. */
  static byte[] encodeMasks(int[] masks, int unusedBits) {
    int plainLength = masks.length * Integer.BYTES;
    ByteBuffer output = ByteBuffer.allocate(plainLength + Integer.SIZE * Varints.MAX_BYTES);
    long previousPosition = 0;
    int previousBit = 1;
    for (int index = 0; index < masks.length && output.position() < plainLength; index++) {
      int mask = masks[index] | unusedBits;
      for (int changes = mask ^ (mask << 1 | previousBit); changes != 0; changes &= changes - 1) {
        long position = (long) index * Integer.SIZE + Integer.numberOfTrailingZeros(changes);
        Varints.writeVarint(output, position - previousPosition);
        previousPosition = position;
      }
      previousBit = mask >>> (Integer.SIZE - 1);
    }
    boolean isPlain = output.position() >= plainLength;
    int length = Math.min(output.position(), plainLength);
    if (isPlain) {
      output.clear().asIntBuffer().put(masks);
    }
    return RecordCodec.of(Block.class)
        .encode(new Block(masks.length, isPlain, Arrays.copyOf(output.array(), length)));
  }

  static int[] decodeMasks(byte[] bytes, int unusedBits) {
    Block block = RecordCodec.of(Block.class).decode(bytes);
    ByteBuffer input = ByteBuffer.wrap(block.bytes());
    int[] masks = new int[block.maskCount()];
    if (block.isPlain()) {
      input.asIntBuffer().get(masks);
      return masks;
    }
    long lastPosition = (long) masks.length * Integer.SIZE - 1;
    for (long position = 0; input.hasRemaining(); ) {
      position += Varints.readVarint(input, "bit distance", lastPosition - position);
      masks[(int) (position / Integer.SIZE)] ^= -1 << (position % Integer.SIZE);
    }
    int previousBits = -1;
    for (int index = 0; index < masks.length; index++) {
      int mask = masks[index] ^ previousBits;
      previousBits = mask >> (Integer.SIZE - 1);
      masks[index] = mask & ~unusedBits;
    }
    return masks;
  }
}
