package com.rubicell.metering;

import com.rubicell.consensus.storage.RangeReader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.model.column.Varints;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.VersionedCodec;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Describes an immutable file of ascending half-open intervals of {@link ReadingKeys}. The file is
 * a sequence of blocks, in which each bound is a varint difference from the previous one, and then
 * a {@link Directory}.
 *
 * @param digest of the whole content, which it names
 * @param entryIndex the entry after which the intervals were paged out
 * @param endSecond above every second in the file
 */
public record IntervalFile(
    Digest digest,
    int byteCount,
    int directoryOffset,
    int directoryChecksum,
    long entryIndex,
    long firstKey,
    long endKey,
    long endSecond) {
  static final String NAME_PREFIX = "readings-";

  /** A block then has about the size of a disk page. */
  private static final int BLOCK_BOUND_COUNT = 2048;

  /**
   * A replica that replays a page-out after an upgrade must compute the digest that its peers list.
   */
  private static final int DIRECTORY_VERSION = 2;

  /** Each array has one element for each block. */
  public record Directory(long[] firstKeys, long[] minSeconds, int[] endOffsets, int[] checksums) {}

  record Encoded(IntervalFile file, byte[] content) {
    byte[] readBytes(int offset, int length) {
      return Arrays.copyOfRange(content, offset, offset + length);
    }
  }

  /** The file's bytes, on disk or in memory. A read of absent bytes is short. */
  interface Source {
    byte[] readBytes(int offset, int length);
  }

  Source createDiskSource(Disk disk) {
    return (offset, length) ->
        RangeReader.createForRepair(disk).readRange(getName(), offset, length);
  }

  /** Encodes {@code start, end, start, end, ...}, which must not be empty. */
  static Encoded encodeIntervals(LongList bounds, long entryIndex) {
    int blockCount = Math.ceilDiv(bounds.size(), BLOCK_BOUND_COUNT);
    var directory =
        new Directory(
            new long[blockCount], new long[blockCount], new int[blockCount], new int[blockCount]);
    byte[] blocks = new byte[bounds.size() * Varints.MAX_BYTES];
    ByteBuffer output = ByteBuffer.wrap(blocks);
    long endSecond = 0;
    for (int block = 0; block < blockCount; block++) {
      int startOffset = output.position();
      int firstPosition = block * BLOCK_BOUND_COUNT;
      int endPosition = Math.min(bounds.size(), firstPosition + BLOCK_BOUND_COUNT);
      long previousKey = bounds.getLong(firstPosition);
      long minSecond = Long.MAX_VALUE;
      directory.firstKeys()[block] = previousKey;
      for (int position = firstPosition; position < endPosition; position++) {
        long key = bounds.getLong(position);
        Varints.writeVarint(output, key - previousKey);
        previousKey = key;
        minSecond = Math.min(minSecond, ReadingKeys.getSecond(key));
        endSecond = Math.max(endSecond, ReadingKeys.getSecond(key));
      }
      directory.minSeconds()[block] = minSecond;
      directory.endOffsets()[block] = output.position();
      directory.checksums()[block] = computeChecksum(blocks, startOffset, output.position());
    }
    byte[] directoryBytes = VersionedCodec.of(Directory.class, DIRECTORY_VERSION).encode(directory);
    int directoryOffset = output.position();
    byte[] content = Arrays.copyOf(blocks, directoryOffset + directoryBytes.length);
    System.arraycopy(directoryBytes, 0, content, directoryOffset, directoryBytes.length);
    var file =
        new IntervalFile(
            Digest.compute(content),
            content.length,
            directoryOffset,
            computeChecksum(content, directoryOffset, content.length),
            entryIndex,
            bounds.getLong(0),
            bounds.getLong(bounds.size() - 1),
            endSecond);
    return new Encoded(file, content);
  }

  String getName() {
    return NAME_PREFIX + digest.toHex();
  }

  /** Makes {@code content} durable with blocking calls. A torn write fails its checksums. */
  void writeContent(Disk disk, byte[] content) {
    disk.write(getName(), 0, List.of(content));
    disk.sync(getName());
    disk.syncDirectory();
  }

  /** Reads the whole file with a blocking call; returns nothing if it is absent or corrupt. */
  Optional<byte[]> readContent(Disk disk) {
    return Optional.of(createDiskSource(disk).readBytes(0, byteCount))
        .filter(content -> Digest.compute(content).equals(digest));
  }

  /**
   * Sets {@code foundPositions} for those of the ascending {@code keys} that the file holds, with
   * blocking calls.
   *
   * @return false if a part that the search needs is absent or corrupt
   */
  boolean searchKeys(Source source, long[] keys, BitSet foundPositions) {
    Directory directory = null;
    int decodedBlock = -1;
    long[] bounds = {};
    for (int position = countBelow(keys, firstKey);
        position < keys.length && keys[position] < endKey;
        position++) {
      long key = keys[position];
      long second = ReadingKeys.getSecond(key);
      if (second >= endSecond || foundPositions.get(position)) {
        continue;
      }
      if (directory == null) {
        Optional<byte[]> bytes = readRange(source, directoryOffset, byteCount, directoryChecksum);
        if (bytes.isEmpty()) {
          return false;
        }
        directory = VersionedCodec.of(Directory.class).decode(bytes.get());
      }
      int block = countUpTo(directory.firstKeys(), key) - 1;
      if (second < directory.minSeconds()[block]) {
        continue;
      }
      if (block != decodedBlock) {
        Optional<long[]> blockBounds = readBlock(source, directory, block);
        if (blockBounds.isEmpty()) {
          return false;
        }
        bounds = blockBounds.get();
        decodedBlock = block;
      }
      foundPositions.set(position, countUpTo(bounds, key) % 2 == 1);
    }
    return true;
  }

  private static Optional<long[]> readBlock(Source source, Directory directory, int block) {
    int startOffset = block == 0 ? 0 : directory.endOffsets()[block - 1];
    return readRange(
            source, startOffset, directory.endOffsets()[block], directory.checksums()[block])
        .map(bytes -> decodeBounds(ByteBuffer.wrap(bytes), directory.firstKeys()[block]));
  }

  private static long[] decodeBounds(ByteBuffer input, long baseKey) {
    long[] bounds = new long[BLOCK_BOUND_COUNT];
    int boundCount = 0;
    long key = baseKey;
    while (input.hasRemaining()) {
      key += Varints.readVarint(input, "interval bound", Long.MAX_VALUE);
      bounds[boundCount++] = key;
    }
    return Arrays.copyOf(bounds, boundCount);
  }

  private static Optional<byte[]> readRange(
      Source source, int startOffset, int endOffset, int checksum) {
    int length = endOffset - startOffset;
    return Optional.of(source.readBytes(startOffset, length))
        .filter(bytes -> bytes.length == length && computeChecksum(bytes, 0, length) == checksum);
  }

  /** Returns the first position of ascending {@code keys} whose key is at least {@code minKey}. */
  private static int countBelow(long[] keys, long minKey) {
    int position = countUpTo(keys, minKey - 1);
    while (position < keys.length && keys[position] < minKey) {
      position++;
    }
    return position;
  }

  /** Counts the elements of strictly ascending {@code values} that are at most {@code key}. */
  private static int countUpTo(long[] values, long key) {
    return Math.abs(Arrays.binarySearch(values, key) + 1);
  }

  private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
    var checksum = new CRC32C();
    checksum.update(bytes, startOffset, endOffset - startOffset);
    return (int) checksum.getValue();
  }
}
