package com.rubicell.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FormatEvolutionTest {
  record OldRow(int count, String label) {}

  record OldTable(List<OldRow> rows, long total) {}

  enum Color {
    RED,
    @Since(2)
    GREEN
  }

  sealed interface Shape permits Point, Circle {}

  record Point() implements Shape {}

  @Since(2)
  record Circle(int radius) implements Shape {}

  record Style(Color color, Shape shape, Optional<String> name, List<Long> sizes) {}

  record Row(
      int count, @Since(2) long weight, @RemovedIn(2) String label, @Since(2) boolean flag) {}

  record Table(List<Row> rows, long total, @Since(2) Style style) {}

  private static final Style STYLE =
      new Style(Color.GREEN, new Circle(1), Optional.of("a"), List.of(2L));
  private static final Table TABLE = new Table(List.of(new Row(1, 2, "x", true)), 3, STYLE);
  private static final byte[] OLD_BYTES =
      RecordCodec.of(OldTable.class).encode(new OldTable(List.of(new OldRow(1, "x")), 3));

  @Test
  void encodesTheOldLayoutForAnOldPeer() {
    assertArrayEquals(OLD_BYTES, RecordCodec.of(Table.class, 1).encode(TABLE));
  }

  @Test
  void decodesUnprefixedBytesWithZeroValuesForAddedComponents() {
    assertEquals(
        new Table(
            List.of(new Row(1, 0, "x", false)),
            3,
            new Style(Color.RED, new Point(), Optional.empty(), List.of())),
        VersionedCodec.of(Table.class).decode(OLD_BYTES));
  }

  @Test
  void storesAddedComponentsAndOmitsRemovedOnes() {
    var codec = VersionedCodec.of(Table.class);
    assertEquals(
        new Table(List.of(new Row(1, 2, "", true)), 3, STYLE), codec.decode(codec.encode(TABLE)));
  }

  @Test
  void refusesAlternativesThatTheVersionLacks() {
    assertEquals(
        "Circle requires format version 2, but the version is 1",
        assertThrows(
                UnsupportedVersionException.class,
                () -> RecordCodec.of(Shape.class, 1).encode(new Circle(1)))
            .getMessage());
    assertThrows(
        UnsupportedVersionException.class,
        () -> RecordCodec.of(Color.class, 1).encode(Color.GREEN));
    assertThrows(
        FormatException.class, () -> RecordCodec.of(Color.class, 1).decode(new byte[] {1}));
  }

  @Test
  void namesAnUnknownStoredVersion() {
    var codec = VersionedCodec.of(Table.class);
    byte[] bytes = codec.encode(TABLE);
    bytes[8] = 100;
    assertEquals(
        "the format version of Table must be from 1 to " + FormatVersion.LATEST + ", but was 100",
        assertThrows(FormatException.class, () -> codec.decode(bytes)).getMessage());
  }
}
