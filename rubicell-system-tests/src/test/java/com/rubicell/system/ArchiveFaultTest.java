package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Directories;
import com.rubicell.testkit.ExternalPrograms;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Damages and disconnects the archive and the settlers' disks of one running cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ArchiveFaultTest {
  private static final int RETAINED_SEAL_COUNT = 8;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static SettlingCluster fixture;
  private static LocalCluster cluster;
  private static List<NodeId> settlers;
  private static Path archive;
  private static long futurePeriod;
  private static StatementSummary firstStatement;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("mosquitto_pub"), "mosquitto_pub is not on PATH");
    archive = Files.createDirectory(directory.resolve("archive"));
    mountArchive(archive);
    fixture =
        new SettlingCluster(
            directory,
            document -> {
              document.withObjectProperty("settler").put("retained_seals", RETAINED_SEAL_COUNT);
              document
                  .withObjectProperty("archive")
                  .put("directory", directory.resolve("mount").toString());
            });
    cluster = fixture.cluster;
    settlers = cluster.getSettings().getSettlers();
    fixture.enrolLateBattery();
    futurePeriod =
        Instant.now().plus(Duration.ofHours(1)).getEpochSecond() / SettlingCluster.PERIOD_SECONDS;
    // A gateway journals a reading of the future only if its own clock has reached that second.
    NodeId gateway = NodeId.parse("gateway-0");
    cluster.offsetWallClock(gateway, 3_700_000);
    fixture.uploadLateReading(futurePeriod);
    cluster.healNode(gateway);
    fixture.startFleet();
    firstStatement = fixture.waitForArchivedDelivery(archive);
  }

  @AfterEach
  void reconnectArchive() throws IOException {
    mountArchive(archive);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (fixture != null) {
      fixture.close();
    }
  }

  @Test
  @Order(1)
  void servesSignedBytesAfterEveryLocalCopyIsDamaged() throws Exception {
    StatementSummary statement = waitForArchivedSeals(0);
    byte[] expectedBytes = fixture.statements.getStatement(statement.period(), 0);
    for (NodeId settler : settlers) {
      flipBit(
          resolveLocalFile(
              settler,
              SealFiles.getRevisionPath(statement.seal(), statement.period(), "statement.json")));
    }
    assertArrayEquals(
        expectedBytes,
        new StatementClient(fixture.singleAttemptClient).getStatement(statement.period(), 0));
  }

  @Test
  @Order(2)
  void repairsTheArchiveWithItsOriginalBytes() throws Exception {
    StatementSummary statement = waitUntilArchived(waitForSealWithReadings());
    var expectedBytesByFile = new LinkedHashMap<Path, byte[]>();
    for (String path :
        List.of(
            formatManifestPath(statement.seal() - 1),
            formatManifestPath(statement.seal()),
            formatReadingsPath(statement))) {
      expectedBytesByFile.put(archive.resolve(path), Files.readAllBytes(archive.resolve(path)));
      flipBit(archive.resolve(path));
    }
    Files.delete(expectedBytesByFile.firstEntry().getKey());

    for (Map.Entry<Path, byte[]> file : expectedBytesByFile.entrySet()) {
      waitUntil(
          file.getKey() + " is repaired",
          () ->
              Files.exists(file.getKey())
                  && Arrays.equals(file.getValue(), Files.readAllBytes(file.getKey())));
    }
    waitUntil(
        "a settler reports a repair",
        () ->
            cluster.fetchStatus(settlers).reports().toString().contains("archive_repaired_files"));
  }

  @Test
  @Order(3)
  void publishesAndExportsWithoutTheArchiveAfterOldSealsAreEvicted() throws Exception {
    // No restart, which would use the registry's file and so protect it from eviction.
    waitUntilEvicted(waitForSealWithReadings());
    for (NodeId settler : settlers) {
      try (Stream<Path> seals = Files.list(resolveLocalFile(settler, SealFiles.DIRECTORY))) {
        assertTrue(
            seals.anyMatch(
                seal ->
                    Files.exists(seal.resolve("journal-1-period-" + futurePeriod + ".payloads"))));
      }
    }
    disconnectArchive();
    for (NodeId settler : settlers.subList(0, 2)) {
      cluster.killNode(settler);
      startAllNodes();
    }
    StatementSummary statement = fixture.waitForSeal(fixture.waitForSeal(1).seal() + 1);
    // Unlike exportBundles, this makes a single attempt.
    Path output = directory.resolve("without-archive");
    CommandResult.runRubicell(
            "export",
            "--output",
            output,
            "--period",
            statement.period(),
            "--cluster=" + cluster.getDirectory().root())
        .requireSuccess();
    fixture.verifyBundles(output).requireSuccess();
  }

  @Test
  @Order(4)
  void keepsUnarchivedBundlesWhileEverySettlerIsReplaced() throws Exception {
    disconnectArchive();
    StatementSummary statement = waitForSealWithReadings();
    fixture.waitForSeal(statement.seal() + 1);
    for (NodeId settler : settlers) {
      cluster.killNode(settler);
      cluster.wipeDisk(settler);
      startAllNodes();
      assertTrue(Files.exists(resolveLocalFile(settler, formatReadingsPath(statement))));
    }

    // Without any copy, the files are replayed from the journals.
    settlers.forEach(cluster::killNode);
    for (NodeId settler : settlers) {
      Directories.deleteRecursively(
          resolveLocalFile(settler, SealFiles.getPath(statement.seal(), "")));
    }
    mountArchive(archive);
    startAllNodes();
    waitForArchivedSeals(0);
    fixture.verifyBundles(fixture.exportBundles("--to", statement.period())).requireSuccess();
  }

  @Test
  @Order(5)
  void publishesAndArchivesNewPeriodsWhileACorrectionIsImpossible() throws Exception {
    evictFirstStatement();
    String readingsPath = formatReadingsPath(firstStatement);
    flipBit(archive.resolve(readingsPath));
    flipBit(
        archive.resolve(
            SealFiles.getRevisionPath(
                firstStatement.seal(), firstStatement.period(), "totals.state")));

    fixture.uploadLateReading(firstStatement.period());

    // More seals than a settler keeps open.
    waitForArchivedSeals(10);
    fixture.waitForStatus(settlers.getFirst(), "corrections_failure", JsonNode::isTextual);
    fixture.waitForStatus(
        settlers.getFirst(),
        "archive_lost_files",
        paths -> paths.toString().contains(readingsPath));
    flipBit(archive.resolve(readingsPath));
    fixture.waitForLateReading(firstStatement.period());
    fixture
        .verifyBundles(fixture.exportBundles("--period", firstStatement.period()))
        .requireSuccess();
    fixture.waitForStatus(settlers.getFirst(), "archive_lost_files", JsonNode::isMissingNode);
  }

  @Test
  @Order(6)
  void completesAnOldBackupOfTheArchiveAndNamesWhatIsLost() throws Exception {
    evictFirstStatement();
    Path backup = directory.resolve("backup");
    Files.createDirectories(backup.resolve("manifests"));
    Files.copy(archive.resolve(formatManifestPath(1)), backup.resolve(formatManifestPath(1)));
    StatementSummary retainedStatement = waitUntilArchived(waitForSealWithReadings());

    mountArchive(backup);

    waitForArchivedSeals(2);
    assertEquals(
        -1,
        Files.mismatch(
            archive.resolve(formatReadingsPath(retainedStatement)),
            backup.resolve(formatReadingsPath(retainedStatement))));
    fixture.waitForStatus(settlers.getFirst(), "archive_lost_files", JsonNode::isArray);
  }

  /** A restart ends the protection of recently used files from eviction. */
  private static void evictFirstStatement() throws Exception {
    if (hasLocalCopy(firstStatement)) {
      fixture.waitForSeal(firstStatement.seal() + RETAINED_SEAL_COUNT + 2);
      settlers.forEach(cluster::killNode);
      startAllNodes();
      waitUntilEvicted(firstStatement);
    }
  }

  private static void waitUntilEvicted(StatementSummary statement) throws Exception {
    waitUntil("seal " + statement.seal() + " is evicted", () -> !hasLocalCopy(statement));
  }

  private static boolean hasLocalCopy(StatementSummary statement) {
    return settlers.stream()
        .anyMatch(
            settler -> Files.exists(resolveLocalFile(settler, formatReadingsPath(statement))));
  }

  /** Returns a statement {@code sealCount} seals after the newest, once it is archived. */
  private static StatementSummary waitForArchivedSeals(int sealCount) throws Exception {
    return waitUntilArchived(fixture.waitForSeal(fixture.waitForSeal(1).seal() + sealCount));
  }

  /** Skips a seal that directly follows a late one, whose range of readings has no file. */
  private static StatementSummary waitForSealWithReadings() throws Exception {
    return SettlingCluster.waitForValue(
        "a new seal with readings",
        () ->
            Optional.of(fixture.waitForSeal(fixture.waitForSeal(1).seal() + 1))
                .filter(ArchiveFaultTest::hasLocalCopy));
  }

  private static StatementSummary waitUntilArchived(StatementSummary statement) throws Exception {
    for (NodeId settler : settlers) {
      fixture.waitForStatus(settler, "archived_seal", seal -> seal.asLong() >= statement.seal());
    }
    return statement;
  }

  private static void startAllNodes() throws IOException, InterruptedException {
    cluster.start();
    cluster.waitUntilReady(START_TIMEOUT);
  }

  /** Every access to a path below a regular file fails. */
  private static void disconnectArchive() throws IOException {
    mountArchive(cluster.getDirectory().getTrustFile());
  }

  private static void mountArchive(Path target) throws IOException {
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), target),
        directory.resolve("mount"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path resolveLocalFile(NodeId settler, String path) {
    return cluster.getDirectory().getDataDirectory(settler).resolve(path);
  }

  private static String formatManifestPath(long sealNumber) {
    return "manifests/%010d.json".formatted(sealNumber);
  }

  private static String formatReadingsPath(StatementSummary statement) {
    return SealFiles.getHeadersPath(statement.seal(), JournalIds.forShard(0));
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
