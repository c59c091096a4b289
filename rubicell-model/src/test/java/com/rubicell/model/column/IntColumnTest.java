package com.rubicell.model.column;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.FormatException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntColumnTest {
  @Test
  void decodesWhatItEncodesAtEveryWidthAndLength() {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 5000; iteration++) {
      int[] values = generateValues(random);
      for (byte[] column :
          List.of(IntColumn.encode(values), IntColumn.encodeDeltas(values, values.length))) {
        assertArrayEquals(values, IntColumn.decode(column), "iteration=" + iteration);
        assertEquals(Arrays.stream(values).asLongStream().sum(), IntColumn.sumValues(column));
      }
    }
  }

  @Test
  void findsTheOnlyNonZeroValueInAnyBlock() {
    for (int index = 0; index < 300; index++) {
      int[] values = new int[300];
      values[index] = -7;
      byte[] column = DictionaryEncoder.encodeValues(values);
      var indexes = new BitSet();
      indexes.set(0, 400);
      assertTrue(IntColumn.hasNonZeroValue(column, indexes), "index=" + index);
      indexes.clear(index);
      assertFalse(IntColumn.hasNonZeroValue(column, indexes), "index=" + index);
    }
  }

  @Test
  void sumsWholeBlocksOfDictionaryCodesAndRejectsAnyCodeOutsideTheDictionary() {
    var random = new SplittableRandom(4);
    for (int size = 1; size < 600; size++) {
      int[] dictionary = random.ints(size).toArray();
      int[] codes = random.ints(500, random.nextInt(size), size).toArray();
      assertEquals(
          Arrays.stream(codes).mapToLong(code -> dictionary[code]).sum(),
          sumCodes(dictionary, codes));
      codes[random.nextInt(codes.length)] = random.nextBoolean() ? size : -1;
      assertThrows(FormatException.class, () -> sumCodes(dictionary, codes));
    }
  }

  @Test
  void acceptsAUnaryPartOf512BytesAndNoMore() {
    assertArrayEquals(
        new int[] {4095}, IntColumn.decode(parseHex("0100 8000" + "00".repeat(511) + "80")));
    byte[] longerColumn = parseHex("0100 8000" + "00".repeat(512) + "01");
    assertThrows(FormatException.class, () -> IntColumn.decode(longerColumn));
  }

  /** The examples in docs/spec/readings.md. */
  @ParameterizedTest
  @CsvSource({
    "0000, ''",
    "0300 0305 2800, -3 2 -3",
    "0401 0206 16, 5 9 13 16",
    "0502 02 0c00 0080bb 0100 16, 0 3000 3000 0 3000",
    "0400 8114 06 0b02, 10 11 13 20",
    "0200 01feffffff0f 02, 2147483647 -2147483648"
  })
  void decodesSpecificationExamples(String hex, String expectedValues) {
    assertEquals(
        "[" + expectedValues.replace(" ", ", ") + "]",
        Arrays.toString(IntColumn.decode(parseHex(hex))));
  }

  @ParameterizedTest
  @CsvSource({
    "ffffff1f 00 0000, column value count must be at most",
    "0103 0000, column transform must be at most 2",
    "0100 2100, block mode",
    "0100 a000, block mode",
    "0102 01 0000 0002, dictionary code",
    "0100 0000 00, 1 unexpected bytes",
    "0200 8000 01, unary part",
    "0100 008080808010, block base must be at most"
  })
  void namesTheCauseOfMalformedColumn(String hex, String expectedMessage) {
    var exception = assertThrows(FormatException.class, () -> IntColumn.decode(parseHex(hex)));
    assertTrue(exception.getMessage().contains(expectedMessage), exception.getMessage());
  }

  @Test
  void rejectsEveryTruncation() {
    var random = new SplittableRandom(2);
    for (int iteration = 0; iteration < 30; iteration++) {
      byte[] column = IntColumn.encode(generateValues(random));
      for (int length = 0; length < column.length; length++) {
        byte[] prefix = Arrays.copyOf(column, length);
        assertThrows(FormatException.class, () -> IntColumn.decode(prefix));
      }
    }
  }

  @Test
  void storesEightDistinctValuesInAboutThreeBitsEach() {
    int[] values = new SplittableRandom(3).ints(10_000, 0, 8).map(code -> code * 1234).toArray();
    assertTrue(IntColumn.encode(values).length * 8 < 3.2 * values.length);
  }

  private static long sumCodes(int[] dictionary, int[] codes) {
    var writer = new ColumnWriter(codes.length);
    Arrays.stream(codes).forEach(writer::addValue);
    return IntColumn.sumValues(writer.finishColumn(dictionary));
  }

  private static int[] generateValues(SplittableRandom random) {
    int base = random.nextBoolean() ? random.nextInt() : 0;
    int width = random.nextInt(33);
    boolean skewed = random.nextBoolean();
    int[] values = new int[random.nextInt(400)];
    for (int i = 0; i < values.length; i++) {
      values[i] = base + (int) random.nextLong(1L << (skewed ? random.nextInt(width + 1) : width));
    }
    return values;
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
