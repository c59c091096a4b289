package com.rubicell.settler.snapshot;

import com.rubicell.attestation.SigningKey;
import com.rubicell.consensus.SnapshotServer.Response;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.Storage;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.settler.signing.KeyRing;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Copies replicas' snapshots to the archive, so that the work of a restore depends on the size of
 * the state and not on the cluster's age. Used by one thread. See journal/restore.md.
 */
public final class SnapshotArchiver {
  /**
   * A journal grows by this many times the size of its snapshot before the next is archived.
   * Snapshots then add a sixteenth to the archive.
   */
  private static final int JOURNAL_BYTES_PER_SNAPSHOT_BYTE = 16;

  /** A day of half-hour periods, after which a lost or damaged snapshot has a successor. */
  private static final int MAX_SEAL_INTERVAL = 48;

  private final ClusterSettings settings;
  private final SnapshotClient client;
  private final Storage.Sources sources;
  private final Catalog catalog;
  private final Supplier<KeyRing> keyRing;
  private long lastHandledSeal;

  public SnapshotArchiver(
      ClusterSettings settings,
      SnapshotClient client,
      Storage.Sources sources,
      Catalog catalog,
      Supplier<KeyRing> keyRing) {
    this.settings = settings;
    this.client = client;
    this.sources = sources;
    this.catalog = catalog;
    this.keyRing = keyRing;
  }

  /**
   * Archives each snapshot that is due at {@code lastArchivedSeal}. Settlers take turns by seal.
   */
  public void archiveSnapshots(long lastArchivedSeal) throws IOException, InterruptedException {
    if (lastArchivedSeal <= lastHandledSeal
        || lastArchivedSeal % settings.settlerCount() != keyRing.get().settler().index()) {
      return;
    }
    Path file = sources.storeDirectory().resolve("snapshot.tmp");
    try {
      for (int journalId = 0;
          journalId < catalog.getManifest(lastArchivedSeal).cutIndexes().size();
          journalId++) {
        archiveSnapshotIfDue(lastArchivedSeal, journalId, file);
      }
    } finally {
      Files.deleteIfExists(file);
    }
    lastHandledSeal = lastArchivedSeal;
  }

  private void archiveSnapshotIfDue(long sealNumber, int journalId, Path file)
      throws IOException, InterruptedException {
    for (NodeId replica : client.listReplicas(JournalIds.getReplicas(settings, journalId))) {
      Optional<Response> firstChunk =
          client.fetchChunk(replica, 0).filter(chunk -> chunk.snapshotIndex() > 0);
      if (firstChunk.isEmpty()) {
        continue;
      }
      if (!isDue(sealNumber, journalId, firstChunk.get().fileBytes())) {
        return;
      }
      Optional<Snapshot> snapshot = downloadSnapshot(replica, firstChunk.get(), file);
      if (snapshot.isPresent()) {
        StoredFile stored = uploadFile("state-", file);
        if (journalId != JournalIds.DISPATCH) {
          archiveIntervalFiles(replica, snapshot.get(), file);
        }
        SigningKey key =
            keyRing
                .get()
                .findSigningKey(sealNumber)
                .orElseThrow(
                    () -> new IOException("no signing key is trusted for seal " + sealNumber));
        var descriptor =
            new SnapshotDescriptor(
                    sealNumber, journalId, firstChunk.get().snapshotIndex(), stored, "")
                .addSignature(settings.clusterId(), key);
        sources
            .archive()
            .ensureContent(
                SnapshotDescriptor.formatPath(sealNumber, journalId),
                StatementJson.encodeValue(descriptor),
                file);
        return;
      }
    }
  }

  private boolean isDue(long sealNumber, int journalId, long snapshotBytes) throws IOException {
    long journalBytes = 0;
    for (long number = sealNumber;
        number > Math.max(0, sealNumber - MAX_SEAL_INTERVAL)
            && journalBytes < JOURNAL_BYTES_PER_SNAPSHOT_BYTE * snapshotBytes;
        number--) {
      Optional<SnapshotDescriptor> descriptor =
          SnapshotDescriptor.readDescriptor(
              sources.archive(), number, journalId, keyRing.get().trustFile());
      if (descriptor.isPresent() && sources.archive().hasIntactFile(descriptor.get().file())) {
        return false;
      }
      journalBytes +=
          catalog.listManifests(number).stream()
              .flatMap(manifest -> manifest.listAllFiles().stream())
              .filter(file -> file.isOfJournal(journalId))
              .mapToLong(StoredFile::sizeBytes)
              .sum();
    }
    return true;
  }

  /** Returns empty if the replica's file is corrupt. */
  private Optional<Snapshot> downloadSnapshot(NodeId replica, Response firstChunk, Path file)
      throws IOException, InterruptedException {
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(firstChunk.bytes());
      long offset = firstChunk.bytes().length;
      while (offset < firstChunk.fileBytes()) {
        byte[] bytes =
            client
                .fetchChunk(replica, offset)
                .filter(
                    chunk ->
                        chunk.snapshotIndex() == firstChunk.snapshotIndex()
                            && chunk.bytes().length > 0)
                .orElseThrow(
                    () ->
                        new IOException(
                            replica + " stopped sending snapshot " + firstChunk.snapshotIndex()))
                .bytes();
        output.write(bytes);
        offset += bytes.length;
      }
    }
    return SnapshotFiles.decodeSnapshot(Files.readAllBytes(file));
  }

  private void archiveIntervalFiles(NodeId replica, Snapshot snapshot, Path file)
      throws IOException, InterruptedException {
    for (String name : MeteringStateMachine.listSnapshotFiles(snapshot.state())) {
      boolean isArchived =
          sources
              .archive()
              .readFile(SnapshotDescriptor.DIRECTORY + name)
              .filter(copy -> name.endsWith(Digest.compute(copy).toHex()))
              .isPresent();
      Optional<byte[]> content =
          isArchived ? Optional.empty() : client.fetchIntervalFile(replica, name);
      if (content.isPresent()) {
        uploadFile(name.substring(0, name.lastIndexOf('-') + 1), Files.write(file, content.get()));
      }
    }
  }

  /** Stores {@code file} under {@code namePrefix} and its digest, unless it is already there. */
  private StoredFile uploadFile(String namePrefix, Path file) throws IOException {
    StoredFile content = StoredFile.describeStream(namePrefix, Files.newInputStream(file));
    var stored =
        new StoredFile(
            SnapshotDescriptor.DIRECTORY + namePrefix + content.sha256(),
            content.sizeBytes(),
            content.sha256());
    if (!sources.archive().hasIntactFile(stored)) {
      sources.archive().uploadAndVerify(stored, file);
    }
    return stored;
  }
}
