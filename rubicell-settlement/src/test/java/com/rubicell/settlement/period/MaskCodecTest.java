package com.rubicell.settlement.period;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaskCodecTest {
  private static final int MASK_COUNT = 10_000;

  @ParameterizedTest(name = "missingShare={0}, unusedBits={1}")
  @CsvSource({
    "0, 0, 16",
    "0, -256, 16",
    "1, 0, 16",
    "0.005, 0, 5000",
    "0.005, -256, 1500",
    "0.5, 0, 40016",
    "0.5, -2, 20016"
  })
  void restoresMasksFromBytesThatFollowTheGaps(double missingShare, int unusedBits, int maxLength) {
    var random = new SplittableRandom(1);
    int[] masks = new int[MASK_COUNT];
    for (int bit = 0; bit < MASK_COUNT * Integer.SIZE; bit++) {
      masks[bit / Integer.SIZE] |=
          random.nextDouble() < missingShare ? 0 : (1 << bit) & ~unusedBits;
    }

    byte[] bytes = MaskCodec.encodeMasks(masks, unusedBits);

    assertArrayEquals(masks, MaskCodec.decodeMasks(bytes, unusedBits));
    assertTrue(bytes.length <= maxLength, bytes.length + " bytes");
  }
}
