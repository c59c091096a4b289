package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads and writes the files {@code metadata} and {@code anchor}.
 *
 * <p>The metadata has two slots that are written alternately, so a torn write leaves the previous
 * value. The anchor file is a more recent copy of the metadata's anchor. It is optional, so writing
 * it adds no fsync to the commit path.
 */
final class MetadataFiles {
  static final String ANCHOR_FILE = "anchor";
  private static final String METADATA_FILE = "metadata";
  private static final int SLOT_BYTES = 4096;
  private static final ChecksummedCodec<ReplicaMetadata> METADATA_CODEC =
      new ChecksummedCodec<>(ReplicaMetadata.class, /* formatVersion= */ 6);
  private static final ChecksummedCodec<LogAnchor> ANCHOR_CODEC =
      new ChecksummedCodec<>(LogAnchor.class);

  private MetadataFiles() {}

  static Optional<ReplicaMetadata> readMetadata(Disk disk) {
    return Stream.of(0, SLOT_BYTES)
        .map(offset -> disk.read(METADATA_FILE, offset, SLOT_BYTES))
        .flatMap(slot -> METADATA_CODEC.decode(slot, METADATA_FILE).stream())
        .max(Comparator.comparingLong(ReplicaMetadata::sequence));
  }

  static void writeMetadata(Disk disk, ReplicaMetadata metadata) {
    disk.write(
        METADATA_FILE,
        (metadata.sequence() % 2) * SLOT_BYTES,
        List.of(METADATA_CODEC.encode(metadata)));
    disk.sync(METADATA_FILE);
  }

  /** Returns the most recent anchor in either file. */
  static LogAnchor readAnchor(Disk disk) {
    return ANCHOR_CODEC
        .decode(disk.read(ANCHOR_FILE, 0, SLOT_BYTES), ANCHOR_FILE)
        .orElse(LogAnchor.EMPTY)
        .mergeWith(readMetadata(disk).map(ReplicaMetadata::anchor).orElse(LogAnchor.EMPTY));
  }

  static void writeAnchor(Disk disk, LogAnchor anchor) {
    disk.write(ANCHOR_FILE, 0, List.of(ANCHOR_CODEC.encode(anchor)));
  }
}
