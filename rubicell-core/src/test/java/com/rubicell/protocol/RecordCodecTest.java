package com.rubicell.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  sealed interface Shape permits Point, Line {}

  record Point() implements Shape {}

  record Line(short length) implements Shape {
    Line {
      if (length < 0) {
        throw new IllegalArgumentException("length was " + length);
      }
    }
  }

  record Sample(
      boolean flag,
      NodeRole role,
      String text,
      int[] values,
      Optional<Long> option,
      List<Shape> shapes,
      Digest digest) {}

  record Recursive(List<Recursive> children) {}

  private static final RecordCodec<Sample> CODEC = RecordCodec.of(Sample.class);
  private static final Sample SAMPLE =
      new Sample(
          true,
          NodeRole.METERING,
          "é",
          new int[] {1, -2},
          Optional.of(3L),
          List.of(new Line((short) 4), new Point()),
          Digest.compute(new byte[0]));

  @Test
  void encodesTheDocumentedLayout() {
    assertEquals(
        "0102"
            + "02000000c3a9"
            + "0200000001000000feffffff"
            + "010300000000000000"
            + "0200000001040000"
            + "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
        HexFormat.of().formatHex(CODEC.encode(SAMPLE)));
    assertArrayEquals(SAMPLE.values(), CODEC.decode(CODEC.encode(SAMPLE)).values());
  }

  @Test
  void refusesEveryTruncationAndTrailingBytes() {
    byte[] bytes = CODEC.encode(SAMPLE);
    IntStream.rangeClosed(0, bytes.length + 1)
        .filter(length -> length != bytes.length)
        .forEach(
            length ->
                assertThrows(
                    FormatException.class, () -> CODEC.decode(Arrays.copyOf(bytes, length))));
  }

  @Test
  void reportsTheMessageOfARejectingConstructor() {
    assertEquals(
        "invalid Line: length was -1",
        assertThrows(
                FormatException.class, () -> RecordCodec.of(Line.class).decode(new byte[] {-1, -1}))
            .getMessage());
  }

  @Test
  void refusesRecursiveTypes() {
    assertThrows(IllegalArgumentException.class, () -> RecordCodec.of(Recursive.class));
  }

  @Property(seed = "1", tries = 5000)
  void acceptsOnlyCanonicalEncodings(@ForAll @IntRange(max = 68) int index, @ForAll byte value) {
    byte[] bytes = CODEC.encode(SAMPLE);
    bytes[index] = value;
    try {
      assertArrayEquals(bytes, CODEC.encode(CODEC.decode(bytes)));
    } catch (FormatException e) {
      assertFalse(Arrays.equals(bytes, CODEC.encode(SAMPLE)));
    }
  }

  private record Page(int number, Optional<String> name, long[] values, byte[] bytes) {}

  private record Book(boolean isComplete, List<Page> pages) {}

  @Test
  void encodesInPartsThatShareLargeArrays() {
    byte[] largeArray = "content".repeat(2_000).getBytes(StandardCharsets.UTF_8);
    var book =
        new Book(
            true,
            List.of(
                new Page(1, Optional.of("first"), new long[] {1, -2}, largeArray),
                new Page(2, Optional.empty(), new long[0], new byte[] {3})));
    VersionedCodec<Book> codec = VersionedCodec.of(Book.class);
    List<byte[]> parts = codec.encodeLater(book).getParts();

    var concatenation = new ByteArrayOutputStream();
    parts.forEach(concatenation::writeBytes);
    assertArrayEquals(codec.encode(book), concatenation.toByteArray());
    assertTrue(parts.contains(largeArray));
  }
}
