package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.VerificationKey;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.SigningKeyRetirement;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.signing.KeyDirectory;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a cluster with two signed seals from an archive that is unreliable or absent. */
class RestoreArchiveTest extends RestoreFixture {
  @BeforeEach
  void appendTwoSeals() {
    for (int sealNumber = 1; sealNumber <= 2; sealNumber++) {
      appendReadings(0);
      appendSeal(sealNumber);
    }
  }

  static List<String> listRequiredPaths() {
    return List.of(
        "seals/2/journal-0.headers",
        "seals/1/journal-1.headers",
        "seals/1/journal-0.payloads",
        "seals/2/seal.entries",
        "manifests/0000000002.json");
  }

  @ParameterizedTest
  @MethodSource("listRequiredPaths")
  void resumesADownloadThatFails(String path) throws IOException {
    publishSeals(getArchive().rootDirectory());
    RestoreReport expected = openRestorer(new FailingArchive(path, 0), true).checkRestore();

    assertEquals(2, expected.lastSeal());
    assertEquals(expected, openRestorer(new FailingArchive(path, 1), true).checkRestore());
  }

  @ParameterizedTest
  @MethodSource("listRequiredPaths")
  void reportsAPersistentReadErrorInsteadOfALoss(String path) throws IOException {
    publishSeals(getArchive().rootDirectory());

    assertFailure(
        "cannot read " + path,
        () -> openRestorer(new FailingArchive(path, Integer.MAX_VALUE), true).checkRestore());
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifests/", "restrictions/", "snapshots/"})
  void repeatsEveryRequestThatFailsOnce(String pathPrefix) throws IOException {
    publishSeals(getArchive().rootDirectory());
    var failedPaths = new HashSet<String>();
    FileSource archive =
        path -> {
          if (path.startsWith(pathPrefix) && failedPaths.add(path)) {
            throw new IOException("connection reset");
          }
          return getArchive().openFile(path);
        };

    assertEquals(2, openRestorer(addListing(archive), false).checkRestore().lastSeal());
    assertFalse(failedPaths.isEmpty());
  }

  @Test
  void closesADownloadThatItReadOnlyInPart() throws IOException {
    publishSeals(getArchive().rootDirectory());
    var receipt = new Receipt(settings.clusterId(), "first", 1, Digest.ZERO, Digest.ZERO, "");
    var openPaths = new ArrayList<String>();
    FileSource archive =
        path ->
            getArchive()
                .openFile(path)
                .map(
                    input -> {
                      openPaths.add(path);
                      return new FilterInputStream(input) {
                        @Override
                        public void close() throws IOException {
                          openPaths.remove(path);
                          super.close();
                        }
                      };
                    });

    assertEquals(
        2,
        new ClusterRestorer(
                cluster, settings.epoch() + 1, addListing(archive), List.of(receipt), true)
            .checkRestore()
            .lastSeal());

    assertEquals(List.of(), openPaths);
  }

  @Test
  void readsAnotherCopyOfATruncatedFile() throws IOException {
    publishSeals(getArchive().rootDirectory());
    publishSeals(cluster.getDataDirectory(NodeId.parse("settler-0")));
    for (String path : listRequiredPaths()) {
      Path file = getArchive().rootDirectory().resolve(path);
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 3));
    }

    RestoreReport report = openRestorer().checkRestore();

    assertEquals(2, report.lastSeal());
    assertEquals(dispatchLog.size(), report.journals().getFirst().lastIndex());
  }

  @Test
  void refusesToIgnoreTheSealsThatAnEarlierRestoreLacked() throws IOException {
    Path backup = directory.resolve("backup");
    publishSeals(backup, 1);
    Directories.deleteRecursively(backup.resolve("spool"));
    publishSeals(getArchive().rootDirectory());
    Directories.deleteRecursively(getArchive().rootDirectory().resolve("spool"));
    assertEquals(1, openRestorer(new DirectoryArchive(backup), false).restoreCluster().lastSeal());

    assertFailure("the archive has epoch 1 up to seal 2", () -> openRestorer().checkRestore());

    RestoreReport report =
        new ClusterRestorer(
                ClusterDirectory.open(cluster.root()),
                3,
                OptionalInt.of(2),
                getArchive(),
                List.of(),
                false)
            .checkRestore();
    assertEquals(1, report.lastSeal());
    assertTrue(report.ignoredDisks().getFirst().contains("epoch 1 up to seal 2"));
  }

  @Test
  void namesAnEarlierManifestOfWhichNoCopyIsIntact() throws IOException {
    publishSeals(getArchive().rootDirectory());
    flipBit(getArchive().rootDirectory().resolve("manifests/0000000001.json"), 200);
    assertEquals(List.of(1L), openRestorer().checkRestore().damagedManifests());

    publishSeals(cluster.getDataDirectory(NodeId.parse("settler-0")));

    assertEquals(List.of(), openRestorer().checkRestore().damagedManifests());
  }

  @Test
  void refusesATrustFileThatRejectsTheLastManifest() throws IOException {
    publishSeals(getArchive().rootDirectory());
    TrustFile trustFile = TrustInputs.readTrustFile(cluster.getTrustFile());
    for (NodeId settler : settings.getSettlers()) {
      trustFile =
          trustFile.rotateKey(
              settler, SigningKey.generate(new SecureRandom()).getVerificationKey(), 2);
    }
    Files.writeString(cluster.getTrustFile(), trustFile.format());

    assertRefused("manifests/0000000002.json");
  }

  @Test
  void refusesATrustFileThatLacksTheLastAnnouncedKey() throws IOException {
    publishSeals(getArchive().rootDirectory());
    TrustFile original = TrustInputs.readTrustFile(cluster.getTrustFile());
    NodeId settler = NodeId.parse("settler-0");
    TrustFile rotated = original;
    // The second rotation replaces a key that has not started.
    for (long firstSeal : List.of(9L, 2L)) {
      VerificationKey key = SigningKey.generate(new SecureRandom()).getVerificationKey();
      rotated = rotated.rotateKey(settler, key, firstSeal);
      appendEntry(
          dispatchLog, 1, new KeyAnnouncement(settler.toString(), key.toBytes(), firstSeal));
    }
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());

    assertRefused("lacks the newest key of settler-0");

    Files.writeString(cluster.getTrustFile(), rotated.format());
    assertEquals(2, openRestorer().checkRestore().lastSeal());
  }

  @Test
  void acceptsAKeyThatReplacedTheAnnouncedOneWhileItsSettlerWasDown() throws IOException {
    publishSeals(getArchive().rootDirectory());
    TrustFile original = TrustInputs.readTrustFile(cluster.getTrustFile());
    NodeId settler = NodeId.parse("settler-0");
    VerificationKey replacedKey = SigningKey.generate(new SecureRandom()).getVerificationKey();
    original.keys().stream()
        .filter(key -> key.signer().equals(settler))
        .forEach(key -> appendRetirement(key.key(), 2));
    appendEntry(dispatchLog, 1, new KeyAnnouncement(settler.toString(), replacedKey.toBytes(), 2));
    appendRetirement(replacedKey, 2);
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    TrustFile outdated = original.rotateKey(settler, replacedKey, 2);

    for (TrustFile trustFile : List.of(original, outdated)) {
      cluster.writeTrustFile(trustFile);
      assertRefused("Use a cluster directory from after that rotate-key");
    }

    cluster.writeTrustFile(
        new KeyDirectory(settler, cluster.getNodeDirectory(settler)).addKey(outdated, 2));
    assertEquals(2, openRestorer().checkRestore().lastSeal());
  }

  private void appendRetirement(VerificationKey key, long firstSeal) {
    appendEntry(
        dispatchLog,
        1,
        new SigningKeyRetirement("test", HexFormat.of().formatHex(key.toBytes()), firstSeal));
  }

  @Test
  void refusesWithoutTheHostArchiveThatHoldsAnEvictedSeal() throws IOException {
    NodeId settler = NodeId.parse("settler-0");
    Files.writeString(
        cluster.root().resolve(ClusterConfiguration.FILE_NAME),
        cluster.configuration().edit(document -> document.remove("archive")).format());
    publishSeals(cluster.getDataDirectory(settler));
    publishSeals(getArchive().rootDirectory());
    // This leaves replicas that have a snapshot, and no sealed entry.
    openRestorer().restoreCluster();
    Directories.deleteRecursively(cluster.getDataDirectory(settler).resolve("seals/1"));
    Path hostArchive = Files.move(getArchive().rootDirectory(), directory.resolve("host-archive"));

    assertFailure("the entries of seal 1", () -> openRestorer().restoreCluster());
    assertEquals(List.of(1L), openRestorer(getArchive(), true).checkRestore().missingSeals());

    Files.move(hostArchive, cluster.getHostDirectory(settler).resolve("archive"));
    assertEquals(List.of(), openRestorer().restoreCluster().missingSeals());
  }

  @Test
  void refusesAMissingSealAlthoughLaggingReplicasHoldEarlierEntries() throws IOException {
    Path store = cluster.getDataDirectory(NodeId.parse("settler-0"));
    publishSeals(store);
    publishSeals(getArchive().rootDirectory());
    // This leaves replicas that have a snapshot, and no sealed entry.
    openRestorer().restoreCluster();
    Directories.deleteRecursively(store.resolve("seals/1"));
    Directories.deleteRecursively(getArchive().rootDirectory());
    for (String node : List.of("dispatch-0", "metering-0-0")) {
      Directories.deleteRecursively(cluster.getDataDirectory(NodeId.parse(node)));
    }
    settings = ClusterDirectory.open(cluster.root()).configuration().getSettings();
    writeReplica("dispatch-0", dispatchLog.subList(0, 1), 1);
    writeReplica("metering-0-0", shardLog.subList(0, 1), 1);

    assertFailure("the entries of seal 1", () -> openRestorer().restoreCluster());
    assertEquals(List.of(1L), openRestorer(getArchive(), true).checkRestore().missingSeals());
  }

  @Test
  void refusesAnEmptyArchiveToWhichSettlersHaveWritten() throws IOException {
    appendEntry(dispatchLog, 1, new ArchiveProgress(0, 1, new long[] {2, 1}));
    publishSeals(cluster.getDataDirectory(NodeId.parse("settler-0")));

    assertRefused("settlers have archived seals");
    assertEquals(
        List.of(cluster.getDataDirectory(NodeId.parse("settler-0")).toString()),
        createRestorer(true).checkRestore().journals().getFirst().sources());
  }

  @Test
  void refusesAnEmptyArchiveToWhichSettlersWroteInAnEarlierEpoch() throws IOException {
    appendEntry(dispatchLog, 1, new ArchiveProgress(0, 1, new long[] {2, 1}));
    appendEntry(dispatchLog, 1, new EpochChange(2));
    publishSeals(cluster.getDataDirectory(NodeId.parse("settler-0")));

    assertFailure(
        "settlers have archived seals",
        () -> new ClusterRestorer(cluster, 3, getArchive(), List.of(), false).checkRestore());
  }

  @Test
  void acceptsAnEmptyArchiveToWhichNoSettlerWroteInAnyEpoch() throws IOException {
    appendEntry(dispatchLog, 1, new EpochChange(2));
    publishSeals(cluster.getDataDirectory(NodeId.parse("settler-0")));

    assertEquals(
        3, new ClusterRestorer(cluster, 3, getArchive(), List.of(), false).checkRestore().epoch());
  }

  @Test
  void createsALostLocalArchiveAgain() throws IOException {
    publishSeals(cluster.getDataDirectory(NodeId.parse("settler-0")));
    Directories.deleteRecursively(cluster.root().resolve("archive"));

    createRestorer(true).restoreCluster();

    assertTrue(Files.exists(cluster.root().resolve("archive/archive.json")));
  }

  @Test
  void refusesIfMostSettlersLackTheRetiredKeyOfAnUnsignedSeal() throws IOException {
    publishSeals(getArchive().rootDirectory());
    TrustFile trustFile = TrustInputs.readTrustFile(cluster.getTrustFile());
    for (NodeId settler : settings.getSettlers().subList(0, 2)) {
      assertEquals(2, openRestorer().checkRestore().lastSeal());
      trustFile = new KeyDirectory(settler, cluster.getNodeDirectory(settler)).addKey(trustFile, 9);
      cluster.writeTrustFile(trustFile);
      Files.delete(cluster.getNodeDirectory(settler).resolve(SigningKey.FILE_NAME));
    }

    appendEntry(
        dispatchLog,
        1,
        new KeyAnnouncement("settler-1", trustFile.keys().getLast().key().toBytes(), 9));
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());

    assertRefused("seal 3 must be signed");

    Files.writeString(
        cluster.getTrustFile(), trustFile.format().replace("first-seal: 9", "first-seal: 3"));
    assertEquals(2, openRestorer().checkRestore().lastSeal());
  }

  @Test
  void needsNoArchiveWhileReplicasHoldEveryEntry() throws IOException {
    Path store = cluster.getDataDirectory(NodeId.parse("settler-0"));
    publishSeals(store);
    Directories.deleteRecursively(store.resolve("seals/1"));
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    writeReplica("metering-0-0", shardLog, shardLog.size());

    openRestorer().restoreCluster();

    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @Test
  void findsTheSealsAfterALongRunOfMissingOnes() throws IOException {
    for (int sealNumber = 3; sealNumber <= 70; sealNumber++) {
      appendEntry(dispatchLog, 1, new AvailabilityEntry(List.of()));
      appendSeal(sealNumber);
    }
    Path archive = getArchive().rootDirectory();
    publishSeals(archive);
    for (int sealNumber = 2; sealNumber < 69; sealNumber++) {
      Files.delete(archive.resolve(String.format(Locale.ROOT, "manifests/%010d.json", sealNumber)));
      Directories.deleteRecursively(archive.resolve("seals/" + sealNumber));
    }

    assertRefused("move the manifests and files of seal 2");

    Files.delete(archive.resolve("manifests/0000000069.json"));
    Files.delete(archive.resolve("manifests/0000000070.json"));
    assertRefused("pass --accept-gaps");
    assertEquals(
        dispatchLog.size(), createRestorer(true).checkRestore().journals().getFirst().lastIndex());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"3/journal-1.headers", "3/journal-1-period-%s.payloads", "2/seal.entries"})
  void givesTheSettlersADamagedFileThatAnOpenPeriodNeeds(String name) throws IOException {
    String path = "seals/" + name.replace("%s", Long.toString(archiveEarlyReadings()));
    Path file = getArchive().rootDirectory().resolve(path);
    byte[] expected = Files.readAllBytes(file);
    flipBit(file, expected.length - 1);
    writeReplica("metering-0-0", shardLog, shardLog.size());

    openRestorer().restoreCluster();

    for (NodeId settler : settings.getSettlers()) {
      assertArrayEquals(
          expected, Files.readAllBytes(cluster.getDataDirectory(settler).resolve(path)));
    }
  }

  @Test
  void refusesToContinueASealWhoseReadingsOfAnOpenPeriodAreLost() throws IOException {
    Path archive = getArchive().rootDirectory();
    flipBit(archive.resolve(SealFiles.getPayloadsPath(3, SHARD, archiveEarlyReadings())), 0);

    assertFailure("move the manifests of seal 3", () -> createRestorer(true).checkRestore());

    Files.delete(archive.resolve("manifests/0000000003.json"));
    RestoreReport report = createRestorer(true).restoreCluster();
    assertEquals(List.of(3L), report.annulledSeals());
    assertEquals(shardLog.size(), report.journals().get(SHARD).lastIndex());
  }

  /** Archives three seals, and returns a later period of which the last has readings. */
  private long archiveEarlyReadings() throws IOException {
    long period = settings.settlementStartSecond() / settings.periodSeconds() + 9;
    appendReadings(0);
    appendEntry(shardLog, SHARD, 1, ReadingBatch.ENTRY_TYPE, period, shardLog.getLast().payload());
    appendReadings(0);
    appendSeal(3);
    publishSeals(getArchive().rootDirectory());
    return period;
  }

  /** A listing is a request for its directory, and can fail as one. */
  private ListableSource addListing(FileSource source) {
    return new ListableSource() {
      @Override
      public Optional<InputStream> openFile(String path) throws IOException {
        return source.openFile(path);
      }

      @Override
      public List<String> listNames(String directory, String afterName) throws IOException {
        source.hasFile(directory + "absent");
        return getArchive().listNames(directory, afterName);
      }
    };
  }

  /** An archive in which the first {@code failureCount} downloads of one file fail halfway. */
  private final class FailingArchive implements ListableSource {
    private final String failingPath;
    private int failureCount;

    FailingArchive(String failingPath, int failureCount) {
      this.failingPath = failingPath;
      this.failureCount = failureCount;
    }

    @Override
    public Optional<InputStream> openFile(String path) throws IOException {
      if (!path.equals(failingPath) || failureCount == 0) {
        return getArchive().openFile(path);
      }
      byte[] content = getArchive().readFile(path).orElseThrow();
      return Optional.of(
          new FilterInputStream(new ByteArrayInputStream(content, 0, content.length / 2)) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              if (available() == 0) {
                failureCount--;
                throw new EOFException("connection closed");
              }
              return super.read(buffer, offset, length);
            }
          });
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
      return getArchive().listNames(directory, afterName);
    }

    @Override
    public String toString() {
      return "archive";
    }
  }
}
