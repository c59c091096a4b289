package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.FormatException;
import java.util.List;

/**
 * Creates the files of a member of a new or restored cluster, with blocking calls. The metadata is
 * written last, so an interrupted seeder leaves a disk that counts as empty.
 */
public final class ReplicaSeeder {
  private final Disk disk;
  private final String owner;
  private final int voters;
  private final int segmentBytes;
  private final SegmentWriter writer;
  private LogAnchor anchor = LogAnchor.EMPTY;

  /** {@code voters} is a bitmap by replica index. */
  public ReplicaSeeder(Disk disk, String owner, int voters, int segmentBytes) {
    if (MetadataFiles.readMetadata(disk).isPresent()
        || !SegmentFormat.FILE_NAME.listIndexes(disk).isEmpty()) {
      throw new IllegalStateException(
          "cannot create " + owner + ": its directory already holds a journal");
    }
    this.disk = disk;
    this.owner = owner;
    this.voters = voters;
    this.segmentBytes = segmentBytes;
    writer = new SegmentWriter(disk);
  }

  /** Adds the state after an entry of the log. */
  public void addSnapshot(Snapshot snapshot) {
    if (!SnapshotFiles.saveSnapshot(disk, snapshot, 0)) {
      throw new IllegalStateException(
          "cannot create "
              + owner
              + ": no disk space for a snapshot of "
              + snapshot.state().length
              + " bytes");
    }
  }

  /** Adds a file that the state machine keeps beside its snapshot. */
  public void addFile(String name, byte[] content) {
    disk.write(name, 0, List.of(content));
    disk.sync(name);
  }

  /** Starts the log at {@code header}, which must be added next. Earlier entries are dropped. */
  public void startLogAt(EntryHeader header) {
    anchor = new LogAnchor(header.index(), EntryBoundary.createBefore(header));
  }

  /** Adds the next committed entry. */
  public void addEntry(Entry entry) {
    EntryBoundary last = anchor.committed();
    if (!last.isFollowedBy(entry.header()) || !entry.isPayloadIntact()) {
      throw new FormatException(
          "cannot create "
              + owner
              + ": entry "
              + entry.header().index()
              + " is altered or does not follow entry "
              + last.index());
    }
    anchor =
        new LogAnchor(
            anchor.firstIndex(),
            last.computeNext(entry.header(), last.endOffset() >= segmentBytes));
    writer.writeFrame(anchor.committed(), entry);
  }

  /** Makes the replica durable and startable. */
  public void finish() {
    writer.flush();
    disk.syncDirectory();
    VoterState voterState =
        VoterState.createFirst(
            anchor.committed().term(), /* blank= */ false, Membership.createInitial(voters));
    MetadataFiles.writeMetadata(disk, new ReplicaMetadata(owner, 0, voterState, anchor));
    disk.syncDirectory();
  }
}
