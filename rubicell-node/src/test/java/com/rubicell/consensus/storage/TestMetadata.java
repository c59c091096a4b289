package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;

/** Changes a seeded replica's metadata without running the replica. */
public final class TestMetadata {
  private TestMetadata() {}

  /** Writes the next version of the metadata, as a replica does before it accepts an entry. */
  public static void rewriteMetadata(Disk disk) {
    ReplicaMetadata metadata = MetadataFiles.readMetadata(disk).orElseThrow();
    MetadataFiles.writeMetadata(
        disk,
        new ReplicaMetadata(
            metadata.owner(), metadata.sequence() + 1, metadata.voterState(), metadata.anchor()));
  }
}
