package com.rubicell.settler.query;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RemoteFileStreamTest {
  private static final int CHUNK_BYTES = SettlerQuery.MAX_CHUNK_BYTES;

  private final byte[] content = new byte[5 * CHUNK_BYTES + 7];
  private int requestCount;

  @ParameterizedTest
  @CsvSource({
    "0, 9223372036854775807, 6",
    "7, 9223372036854775807, 5",
    "3, 1048576, 2",
    "3, 1048577, 3",
    "5, 0, 1",
    "9223372036854775807, 9, 1"
  })
  void readsTheRangeAndRequestsNoChunkBeyondIt(
      long offset, long maxLength, int expectedRequestCount) throws IOException {
    new SplittableRandom(1).nextBytes(content);
    RemoteFileStream input =
        RemoteFileStream.openStream("file", offset, maxLength, this::requestChunk).orElseThrow();
    assertEquals(
        Math.min(expectedRequestCount, 1 + RemoteFileStream.READ_AHEAD_CHUNK_COUNT), requestCount);
    assertArrayEquals(copyRange(offset, maxLength), input.readAllBytes());
    assertEquals(expectedRequestCount, requestCount);
  }

  /** The dispatch payloads of one period of 2,000,000 batteries take 2.7 GB. */
  @ParameterizedTest
  @ValueSource(longs = {1L << 31, 1L << 32})
  void readsAcrossAnOffsetThatOverflowsAnInt(long boundary) throws IOException {
    new SplittableRandom(1).nextBytes(content);
    long startOffset = boundary - 2L * CHUNK_BYTES - 3;
    RemoteFileStream input =
        RemoteFileStream.openStream(
                "file",
                startOffset,
                Long.MAX_VALUE,
                offset ->
                    () ->
                        Optional.of(
                            new SettlerAnswer.Chunk(
                                startOffset + content.length,
                                copyRange(offset - startOffset, CHUNK_BYTES))))
            .orElseThrow();
    assertArrayEquals(content, input.readAllBytes());
  }

  @Test
  void failsIfALaterChunkIsUnavailable() throws IOException {
    RemoteFileStream input =
        RemoteFileStream.openStream(
                "file",
                0,
                Long.MAX_VALUE,
                offset -> offset == 0 ? requestChunk(0) : Optional::empty)
            .orElseThrow();
    assertEquals(
        "file became unavailable at offset " + CHUNK_BYTES,
        assertThrows(IOException.class, input::readAllBytes).getMessage());
  }

  private RemoteFileStream.PendingChunk requestChunk(long offset) {
    requestCount++;
    return () ->
        Optional.of(new SettlerAnswer.Chunk(content.length, copyRange(offset, CHUNK_BYTES)));
  }

  private byte[] copyRange(long offset, long maxLength) {
    int start = Math.clamp(offset, 0, content.length);
    return Arrays.copyOfRange(
        content, start, start + Math.clamp(maxLength, 0, content.length - start));
  }
}
