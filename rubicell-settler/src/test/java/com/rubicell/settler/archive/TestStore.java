package com.rubicell.settler.archive;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** One settler's catalog, cache and archiver. Each seal has one file, and one seal is retained. */
public final class TestStore {
  public static final FileSource NO_PEERS = _ -> Optional.empty();
  private static final SigningKey KEY = SigningKey.generate(new SecureRandom());
  static final ArchiveMarker.Owner OWNER = new ArchiveMarker.Owner("test", "authority");
  static final TrustFile TRUST_FILE =
      new TrustFile(
          "test",
          1,
          List.of(TrustedKey.createUnbounded(NodeId.parse("settler-0"), KEY.getVerificationKey())));

  final Path directory;
  final Catalog catalog;
  final FileCache cache;
  final Archiver archiver;
  public final Storage storage;
  final Set<String> requiredPaths = new HashSet<>();
  public long usableBytes = Long.MAX_VALUE;

  /** Varies the bytes of a manifest, as another set of signers does. */
  int signatureCount = 1;

  private long nowNanos;

  public TestStore(Path directory, Archive archive, FileSource peers) throws IOException {
    this.directory = directory;
    catalog = new Catalog(directory);
    cache = new FileCache(directory, archive, peers, (_, _) -> {}, () -> nowNanos);
    storage =
        Storage.createStorage(
            new Storage.Sources(directory, archive, peers, () -> TRUST_FILE),
            new DiskReserve(catalog, () -> usableBytes),
            cache,
            (_, _) -> requiredPaths,
            1);
    archiver = storage.archiver();
    catalog.loadLocalManifests();
  }

  public StoredFile completeNextSeal(int sizeBytes, Long... correctedPeriods) throws IOException {
    StoredFile file = writeFile("file", sizeBytes);
    completeSeal(List.of(file), correctedPeriods);
    return file;
  }

  /** Writes a file of the next seal. */
  StoredFile writeFile(String name, int sizeBytes) throws IOException {
    long sealNumber = catalog.getLastCompleteSeal() + 1;
    byte[] content = new byte[sizeBytes];
    new Random(sealNumber).nextBytes(content);
    var file =
        new StoredFile(
            SealFiles.getPath(sealNumber, name), sizeBytes, Digest.compute(content).toHex());
    Files.createDirectories(directory.resolve(file.path()).getParent());
    Files.write(directory.resolve(file.path()), content);
    return file;
  }

  void completeSeal(List<StoredFile> files, Long... correctedPeriods) throws IOException {
    long sealNumber = catalog.getLastCompleteSeal() + 1;
    var checkpoint = new Checkpoint("test", 0, MerkleFrontier.EMPTY.computeRootHash(), sealNumber);
    var signature =
        SignedCheckpoint.NoteSignature.create(
            TRUST_FILE.keys().getFirst(), KEY.signMessage(checkpoint.encodeSignedMessage()));
    String frontier = MerkleFrontier.EMPTY.format();
    String checkpointText =
        new SignedCheckpoint(checkpoint, Collections.nCopies(signatureCount, signature)).format();
    catalog.openSeal(
        new SealManifest(
            sealNumber,
            List.of(0L),
            frontier,
            frontier,
            checkpointText,
            files,
            List.of(),
            List.of(correctedPeriods)));
    catalog.completeSeal(sealNumber);
  }

  public void archiveAllSeals() throws IOException {
    storage.archiveAndEvict();
  }

  void evictAfterIdleTimeout() throws IOException {
    evictAfterDelay(Evictor.IDLE_TIMEOUT_NANOS);
  }

  void evictAfterDelay(long delayNanos) throws IOException {
    nowNanos += delayNanos;
    storage.evictor().evictFiles();
  }

  void catchUp() throws IOException {
    storage.fetcher().fetchAllManifests();
    storage.prefetcher().copyFiles(storage.reserve());
  }

  void checkWholeArchive() throws IOException {
    storage.scrubber().checkArchive(Integer.MAX_VALUE);
  }

  boolean hasIntactCopy(StoredFile file) throws IOException {
    return new DirectoryArchive(directory).hasIntactFile(file);
  }
}
