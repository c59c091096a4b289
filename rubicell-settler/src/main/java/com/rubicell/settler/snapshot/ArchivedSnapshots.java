package com.rubicell.settler.snapshot;

import com.rubicell.attestation.TrustFile;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.protocol.Digest;
import com.rubicell.settler.archive.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The snapshots that {@code archives} hold up to the seal {@code lastSealNumber}. */
public record ArchivedSnapshots(
    List<? extends FileSource> archives, TrustFile trustFile, long lastSealNumber) {
  /**
   * Returns the newest intact snapshot of a journal that passes {@code filter}, and whose index is
   * from {@code minIndex} to {@code maxIndex}.
   */
  public Optional<Snapshot> findSnapshot(
      int journalId, long minIndex, long maxIndex, Predicate<Snapshot> filter) throws IOException {
    for (long sealNumber = lastSealNumber; sealNumber > 0; sealNumber--) {
      for (FileSource archive : archives) {
        SnapshotDescriptor descriptor =
            SnapshotDescriptor.readDescriptor(archive, sealNumber, journalId, trustFile)
                .orElse(null);
        if (descriptor == null || descriptor.index() > maxIndex) {
          continue;
        }
        if (descriptor.index() < minIndex) {
          return Optional.empty();
        }
        Optional<Snapshot> snapshot =
            archive
                .readFile(descriptor.file().path())
                .filter(
                    content -> Digest.compute(content).toHex().equals(descriptor.file().sha256()))
                .flatMap(SnapshotFiles::decodeSnapshot)
                .filter(filter);
        if (snapshot.isPresent()) {
          return snapshot;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the unchecked copies of a file that a metering snapshot lists. */
  public List<byte[]> readIntervalFiles(String name) throws IOException {
    var copies = new ArrayList<byte[]>();
    for (FileSource archive : archives) {
      archive.readFile(SnapshotDescriptor.DIRECTORY + name).ifPresent(copies::add);
    }
    return copies;
  }
}
