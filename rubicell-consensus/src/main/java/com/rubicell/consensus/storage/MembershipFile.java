package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;
import java.util.List;
import java.util.function.Consumer;

/**
 * The file {@code membership}, which exists once the journal's voters have changed. Its two slots
 * are written alternately, so a torn write leaves the previous value.
 */
final class MembershipFile {
  private static final String FILE_NAME = "membership";
  private static final int SLOT_BYTES = 4096;
  private static final ChecksummedCodec<Membership> CODEC =
      new ChecksummedCodec<>(Membership.class);

  private final Disk disk;
  private Membership membership;
  private int nextSlot;

  /** Reads the file with blocking calls. */
  MembershipFile(Disk disk, int replicaCount) {
    this.disk = disk;
    membership = Membership.createInitial(replicaCount);
    for (int slot = 0; slot < 2; slot++) {
      Membership stored =
          CODEC
              .decode(disk.read(FILE_NAME, (long) slot * SLOT_BYTES, SLOT_BYTES), FILE_NAME)
              .orElse(membership);
      if (stored.isNewerThan(membership)) {
        membership = stored;
        nextSlot = 1 - slot;
      }
    }
  }

  /** Returns the last value, which may not be durable yet. */
  Membership getMembership() {
    return membership;
  }

  /** Takes {@code next}, and returns the operation for the write queue that makes it durable. */
  Consumer<SegmentWriter> prepareWrite(Membership next) {
    long offset = (long) nextSlot * SLOT_BYTES;
    membership = next;
    nextSlot = 1 - nextSlot;
    return _ -> {
      disk.write(FILE_NAME, offset, List.of(CODEC.encode(next)));
      disk.sync(FILE_NAME);
      disk.syncDirectory();
    };
  }
}
