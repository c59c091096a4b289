package com.rubicell.consensus.storage;

import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.FormatException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Blocking operations on snapshot files. Only the newest snapshot is kept. */
public final class SnapshotFiles {
  static final IndexedFileName FILE_NAME = new IndexedFileName("snapshot-");
  private static final String TEMPORARY_FILE = "snapshot.tmp";
  private static final ChecksummedCodec<Snapshot> CODEC = new ChecksummedCodec<>(Snapshot.class);

  /** Each chunk is synced, because one large fsync would delay the log's on the same device. */
  private static final int WRITE_CHUNK_BYTES = 1 << 20;

  /** A part of a snapshot file of {@code fileBytes} bytes; empty if the file does not exist. */
  public record FileChunk(long fileBytes, byte[] bytes) {}

  private SnapshotFiles() {}

  /** Returns the newest intact snapshot, which is durable when this method returns. */
  public static Optional<Snapshot> loadSnapshot(Disk disk) {
    disk.delete(TEMPORARY_FILE);
    disk.syncDirectory();
    return readSnapshot(disk, RangeReader.createForRepair(disk));
  }

  /** Returns the newest intact snapshot, and modifies nothing. */
  public static Optional<Snapshot> readSnapshot(Disk disk) {
    return readSnapshot(disk, disk::read);
  }

  private static Optional<Snapshot> readSnapshot(Disk disk, RangeReader reader) {
    return FILE_NAME.listIndexes(disk).descendingSet().stream()
        .map(FILE_NAME::formatName)
        .flatMap(
            name ->
                CODEC
                    .decode(reader.readRange(name, 0, Math.toIntExact(disk.getSize(name))), name)
                    .stream())
        .findFirst();
  }

  /** Decodes the content of a peer's snapshot file; returns nothing if it is corrupt. */
  public static Optional<Snapshot> decodeSnapshot(byte[] fileContent) {
    return CODEC.decode(fileContent, "the peer's snapshot");
  }

  /**
   * Writes {@code snapshot} atomically, then deletes the others. Returns false, having written
   * nothing, if it would leave less than {@code reserveBytes} free.
   */
  public static boolean saveSnapshot(Disk disk, Snapshot snapshot, long reserveBytes) {
    return saveSnapshot(disk, snapshot.lastHeader(), List.of(snapshot.state()), reserveBytes);
  }

  /** As {@link #saveSnapshot(Disk, Snapshot, long)}, for a state that is given in parts. */
  public static boolean saveSnapshot(
      Disk disk, EntryHeader lastHeader, List<byte[]> stateParts, long reserveBytes) {
    List<byte[]> parts = new ArrayList<>(stateParts);
    parts.addFirst(CODEC.encodeHead(new Snapshot(lastHeader, new byte[0]), stateParts));
    long fileBytes = parts.stream().mapToLong(part -> part.length).sum();
    if (disk.getFreeBytes() - fileBytes < reserveBytes) {
      return false;
    }
    writeParts(disk, parts, fileBytes);
    long snapshotIndex = lastHeader.index();
    disk.rename(TEMPORARY_FILE, FILE_NAME.formatName(snapshotIndex));
    disk.syncDirectory();
    for (long index : FILE_NAME.listIndexes(disk)) {
      if (index != snapshotIndex) {
        disk.delete(FILE_NAME.formatName(index));
      }
    }
    return true;
  }

  /**
   * Checks the newest snapshot's checksum. Modifies nothing, so the replica may be running.
   *
   * @throws FormatException if it is corrupt
   */
  public static void checkSnapshot(Disk disk) {
    var scan = new SnapshotScan(findNewestIndex(disk));
    while (!scan.isFinished()) {
      scan.readChunk(disk, WRITE_CHUNK_BYTES);
    }
    // A snapshot that was replaced during the scan is not corrupt.
    if (scan.isCorrupt() && scan.getIndex() == findNewestIndex(disk)) {
      throw new FormatException(FILE_NAME.formatName(scan.getIndex()) + " is corrupt");
    }
  }

  /** Returns the index of the newest snapshot file, or 0. */
  public static long findNewestIndex(Disk disk) {
    return Objects.requireNonNullElse(FILE_NAME.listIndexes(disk).pollLast(), 0L);
  }

  public static FileChunk readChunk(Disk disk, long snapshotIndex, long offset, int maxBytes) {
    String name = FILE_NAME.formatName(snapshotIndex);
    return new FileChunk(
        disk.getSize(name), RangeReader.createForRepair(disk).readRange(name, offset, maxBytes));
  }

  private static void writeParts(Disk disk, List<byte[]> parts, long fileBytes) {
    List<byte[]> chunk = new ArrayList<>();
    long chunkOffset = 0;
    int chunkBytes = 0;
    for (byte[] part : parts) {
      int position = 0;
      while (position < part.length) {
        int length = Math.min(WRITE_CHUNK_BYTES - chunkBytes, part.length - position);
        chunk.add(
            length == part.length ? part : Arrays.copyOfRange(part, position, position + length));
        position += length;
        chunkBytes += length;
        if (chunkBytes == WRITE_CHUNK_BYTES || chunkOffset + chunkBytes == fileBytes) {
          disk.write(TEMPORARY_FILE, chunkOffset, List.copyOf(chunk));
          disk.sync(TEMPORARY_FILE);
          chunk.clear();
          chunkOffset += chunkBytes;
          chunkBytes = 0;
        }
      }
    }
  }
}
