package com.rubicell.metering;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.longs.LongList;
import org.junit.jupiter.api.Test;

final class IntervalFileFormatTest {
  /** The release of format version 2 computed the expected digest. */
  @Test
  void reproducesTheFileOfFormatVersion2() {
    assertEquals(
        "2e942f26928605d2b9009270481a8dd726ab2cd38525417a32e2d72493fc778f",
        IntervalFile.encodeIntervals(LongList.of(10, 20, 30, 40), 7).file().digest().toHex());
  }
}
