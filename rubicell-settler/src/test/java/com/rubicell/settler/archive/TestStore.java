package com.rubicell.settler.archive;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** One settler's catalog, cache and archiver. Each seal has one file, and one seal is retained. */
final class TestStore {
  static final FileSource NO_PEERS = _ -> Optional.empty();
  private static final SigningKey KEY = SigningKey.generate(new SecureRandom());
  static final TrustFile TRUST_FILE =
      new TrustFile(
          "test",
          1,
          List.of(TrustedKey.createUnbounded(NodeId.parse("settler-0"), KEY.getVerificationKey())));

  final Path directory;
  final Catalog catalog;
  final FileCache cache;
  final Archiver archiver;
  private long nowNanos;

  TestStore(Path directory, Archive archive, FileSource peers) {
    this.directory = directory;
    catalog = new Catalog(directory);
    cache = new FileCache(directory, archive, peers, () -> nowNanos);
    archiver =
        new Archiver(
            catalog, cache, archive, 1, path -> Long.parseLong(path.substring("files/".length())));
    catalog.loadLocalManifests();
  }

  StoredFile completeNextSeal(int sizeBytes) throws IOException {
    long sealNumber = catalog.getLastCompleteSeal() + 1;
    byte[] content = new byte[sizeBytes];
    new Random(sealNumber).nextBytes(content);
    var file = new StoredFile("files/" + sealNumber, sizeBytes, Digest.compute(content).toHex());
    Files.createDirectories(directory.resolve("files"));
    Files.write(directory.resolve(file.path()), content);
    var checkpoint = new Checkpoint("test", 0, MerkleFrontier.EMPTY.computeRootHash(), sealNumber);
    var signature =
        SignedCheckpoint.NoteSignature.create(
            TRUST_FILE.keys().getFirst(), KEY.signMessage(checkpoint.encodeSignedMessage()));
    String frontier = MerkleFrontier.EMPTY.format();
    String checkpointText = new SignedCheckpoint(checkpoint, List.of(signature)).format();
    catalog.openSeal(
        new SealManifest(
            sealNumber, List.of(0L), frontier, frontier, checkpointText, List.of(file), List.of()));
    catalog.completeSeal(sealNumber);
    return file;
  }

  void archiveAllSeals() throws IOException {
    while (archiver.archiveNextSeal()) {
      archiver.evictFiles();
    }
  }

  void evictAfterIdleTimeout() throws IOException {
    nowNanos += FileCache.IDLE_TIMEOUT_NANOS;
    archiver.evictFiles();
  }

  boolean hasIntactCopy(StoredFile file) throws IOException {
    return FileCache.isIntact(new DirectoryArchive(directory), file);
  }
}
