package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.attestation.Receipt;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.Directories;
import com.rubicell.testkit.ExternalPrograms;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.BundleReplay;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
  @Test
  void worksFromTheArchiveThenRebuildsALostCluster(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("mosquitto_pub"), "mosquitto_pub is not on PATH");
    try (var fixture = new SettlingCluster(directory)) {
      LocalCluster cluster = fixture.cluster;
      fixture.enrolLateBattery();
      fixture.startFleet();
      StatementSummary oldStatement =
          fixture.waitForArchivedDelivery(cluster.getDirectory().root().resolve("archive"));
      Path oldBundle =
          fixture.exportBundles(
              "--period", oldStatement.period(), "--revision", oldStatement.revision());
      assertEvictedPeriodIsExportedAndCorrected(fixture, oldStatement);
      assertFailure("is running", TestCluster.runCommand(cluster, "restore"));

      assertSurvivingDisksLoseNothing(fixture);

      fixture.startGbBalancing("north", "south");
      Receipt archivedReceipt = submitLongInstructions(fixture, "archived");
      waitUntilArchived(fixture);
      excludeBatteryAfterLastArchivedSeal(cluster);
      cluster.killNode(cluster.getSettings().getSettlers().getFirst());
      Receipt lostReceipt = fixture.dispatchInstruction();
      JsonNode lostPosition = fixture.apiClient.getJson("/v1/events").get("next_after");
      killNodesExceptSettlers(cluster);
      for (NodeId node : cluster.getNodes()) {
        Directories.deleteRecursively(cluster.getDirectory().getDataDirectory(node));
      }
      String enrolments =
          TestCluster.runCommand(cluster, "journal", "history", "--type=enrolment")
              .requireSuccess();
      assertEquals(2, enrolments.lines().count(), enrolments);
      assertTrue(enrolments.contains("\"caller\":\"administrator:administrator\""), enrolments);
      assertDamagedArchiveNeedsAcceptance(fixture, oldStatement);
      JsonNode report = runRestore(fixture);

      assertEquals(
          2,
          report.findValues("snapshot_index").stream().filter(index -> index.asLong() > 0).count(),
          report.toString());
      assertEquals(3, report.path("epoch").asInt());
      assertEquals(
          List.of(lostReceipt.instructionId()),
          report.path("lost_instruction_ids").valueStream().map(JsonNode::asText).toList());

      startAndAssertIdle(fixture, report, archivedReceipt);
      assertTrue(fixture.apiClient.getJson("/v1/batteries/second").get("excluded").asBoolean());
      JsonNode position = fixture.apiClient.getJson("/v1/events").get("next_after");
      // The ceased instruction of an hour has fixed its periods, so no earlier import carries over.
      for (long second : List.of(0L, 1800L)) {
        long period = (Instant.now().getEpochSecond() + second) / SettlingCluster.PERIOD_SECONDS;
        fixture.importPrices(period, "9000", "north", "south");
      }
      fixture.dispatchAndWaitForDelivery();
      assertEquals(410, fixture.apiClient.get("/v1/events?after=" + lostPosition).status());
      assertFailure(
          "the restore to epoch",
          TestCluster.runCommand(cluster, "dispatch", "events", "--after=" + lostPosition));
      assertTrue(fixture.apiClient.getJson("/v1/events?after=" + position).get("events").has(0));
      Path bundles = fixture.exportBundles("--all");
      fixture
          .verifyBundles(bundles, oldBundle, "--checkpoint", oldBundle.resolve("checkpoint.txt"))
          .requireSuccess();
      Path restoredStatement =
          bundles.resolve(oldStatement.formatBundleName()).resolve("statement.json");
      assertEquals(-1, Files.mismatch(oldBundle.resolve("statement.json"), restoredStatement));
      List<Long> restoredSeals =
          LongStream.rangeClosed(1, report.path("last_seal").asLong()).boxed().toList();
      assertTrue(listSealsWithJournaledDigests(bundles).containsAll(restoredSeals));
    }
  }

  /** Loses a majority of each journal while the archive is behind. */
  private static void assertSurvivingDisksLoseNothing(SettlingCluster fixture) throws Exception {
    LocalCluster cluster = fixture.cluster;
    cluster.getSettings().getSettlers().forEach(cluster::killNode);
    TestCluster.runCommand(cluster, "fleet", "exclude", "late").requireSuccess();
    Receipt receipt = submitLongInstructions(fixture, "unarchived");
    List<NodeId> survivors = List.of(cluster.findLeader(0), cluster.findLeader(1));
    long readingsIndex =
        fixture.waitForStatus(survivors.getLast(), "commit_index", JsonNode::isNumber).asLong();
    killNodesExceptSettlers(cluster);
    for (NodeId node : cluster.getNodes()) {
      if (!survivors.contains(node) && node.role() != NodeRole.SETTLER) {
        Directories.deleteRecursively(cluster.getDirectory().getDataDirectory(node));
      }
    }

    JsonNode report = runRestore(fixture);

    assertTrue(report.path("lost_instruction_ids").isEmpty(), report.toString());
    assertTrue(report.at("/journals/1/last_index").asLong() >= readingsIndex, report.toString());
    startAndAssertIdle(fixture, report, receipt);
    assertTrue(fixture.apiClient.getJson("/v1/batteries/late").get("excluded").asBoolean());
  }

  /** Submits an instruction of an hour and a booking, and returns the receipt of the former. */
  private static Receipt submitLongInstructions(SettlingCluster fixture, String instructionId)
      throws Exception {
    fixture.dispatchInstruction();
    OperatorInstruction instruction =
        OperatorInstruction.createConstant(
            instructionId, Instant.now(), List.of("north"), BigDecimal.valueOf(4000), 3000, 3600);
    Receipt receipt =
        TestCluster.submitUntilFinal(new OperatorClient(fixture.apiClient), instruction)
            .findReceipt()
            .orElseThrow();
    TestCluster.runCommand(
            fixture.cluster,
            "dispatch",
            "send",
            "--regions=north",
            "--power-w=2000",
            "--duration-s=600",
            "--price-per-mwh=4000",
            "--start-at=" + Instant.now().plusSeconds(20).truncatedTo(ChronoUnit.SECONDS))
        .requireSuccess();
    return receipt;
  }

  /** One settler still follows the journals, but completes no seal. */
  private static void excludeBatteryAfterLastArchivedSeal(LocalCluster cluster) throws Exception {
    cluster.getSettings().getSettlers().stream().skip(1).forEach(cluster::killNode);
    Path restrictions = cluster.getDirectory().root().resolve("archive/restrictions");
    Directories.deleteRecursively(restrictions);
    TestCluster.runCommand(cluster, "fleet", "exclude", "second").requireSuccess();
    waitUntil(
        "the exclusion is archived",
        () ->
            Files.exists(restrictions)
                && Stream.of(restrictions.toFile().list())
                    .anyMatch(name -> name.endsWith(".entry")));
  }

  private static void waitUntilArchived(SettlingCluster fixture) throws Exception {
    long period = Instant.now().getEpochSecond() / SettlingCluster.PERIOD_SECONDS;
    long sealNumber = waitForStatement(fixture, period).seal();
    fixture.waitForStatus(
        fixture.cluster.getSettings().getSettlers().getFirst(),
        "archived_seal",
        seal -> seal.asLong() >= sealNumber);
  }

  private static StatementSummary waitForStatement(SettlingCluster fixture, long period)
      throws Exception {
    return SettlingCluster.waitForValue(
        "a statement of period " + period,
        () -> fixture.statements.listStatements(period, period).stream().findFirst());
  }

  private static void killNodesExceptSettlers(LocalCluster cluster) {
    cluster.getNodes().stream()
        .filter(node -> node.role() != NodeRole.SETTLER)
        .forEach(cluster::killNode);
  }

  private static JsonNode runRestore(SettlingCluster fixture, Object... options) throws Exception {
    Object[] arguments =
        Stream.concat(
                Stream.of("restore", "--json", "--receipts", fixture.receiptsFile),
                Stream.of(options))
            .toArray();
    return new ObjectMapper()
        .readTree(TestCluster.runCommand(fixture.cluster, arguments).requireSuccess());
  }

  /** Asserts that the instruction of {@code receipt} is kept, and nothing is sent or billed. */
  private static void startAndAssertIdle(SettlingCluster fixture, JsonNode report, Receipt receipt)
      throws Exception {
    fixture.cluster.reloadConfiguration();
    fixture.cluster.start();
    fixture.cluster.waitUntilReady(Duration.ofMinutes(2));
    long lastPeriod = Instant.now().getEpochSecond() / SettlingCluster.PERIOD_SECONDS;
    waitForStatement(fixture, lastPeriod);

    assertEquals(
        receipt.entryHash().toHex(),
        fixture
            .apiClient
            .getJson("/v1/instructions/" + receipt.instructionId())
            .get("entry_hash")
            .asText());
    assertEquals(
        List.of("0", "0"),
        fixture.apiClient.getJson("/v1/regions").path("regions").findValuesAsText("instructed_w"));
    long idlePeriod =
        Instant.parse(report.path("idle_from").asText()).getEpochSecond()
            / SettlingCluster.PERIOD_SECONDS;
    assertTrue(idlePeriod < lastPeriod);
    for (long period = idlePeriod + 1; period <= lastPeriod; period++) {
      JsonNode statement = new ObjectMapper().readTree(fixture.statements.getStatement(period, 0));
      assertTrue(
          statement.findValuesAsText("instructed_j").stream().allMatch("0"::equals),
          statement.toString());
      // Under gb-balancing, the offer that the booking displaced is unwound with an equal bid.
      for (JsonNode result : statement.findParents("offer_j")) {
        assertEquals(
            result.get("offer_j").asLong(), -result.get("bid_j").asLong(), statement.toString());
      }
    }
  }

  private static void assertEvictedPeriodIsExportedAndCorrected(
      SettlingCluster fixture, StatementSummary statement) throws Exception {
    LocalCluster cluster = fixture.cluster;
    for (NodeId replica : List.of(NodeId.parse("dispatch-0"), NodeId.parse("metering-0-0"))) {
      for (NodeId peer :
          JournalIds.getReplicas(cluster.getSettings(), JournalIds.forReplica(replica))) {
        Path firstSegment =
            cluster
                .getDirectory()
                .getDataDirectory(peer)
                .resolve("journal/segment-000000000000000001");
        waitUntil(firstSegment + " is deleted", () -> Files.notExists(firstSegment));
        fixture.waitForStatus(peer, "first_index", index -> index.asLong() > 1);
      }
      cluster.killNode(replica);
      cluster.wipeDisk(replica);
    }
    // A restart ends the protection of recently used files from eviction.
    List<NodeId> settlers = cluster.getSettings().getSettlers();
    settlers.forEach(cluster::killNode);
    cluster.wipeDisk(settlers.getFirst());
    cluster.start();
    cluster.waitUntilReady(Duration.ofMinutes(2));
    String readingsPath = SealFiles.getPayloadsPath(statement.seal(), 1, statement.period());
    assertTrue(
        Files.exists(cluster.getDirectory().root().resolve("archive").resolve(readingsPath)));
    for (NodeId settler : settlers) {
      Path file = cluster.getDirectory().getDataDirectory(settler).resolve(readingsPath);
      waitUntil(file + " is evicted", () -> Files.notExists(file));
    }

    // The correction needs the signature of the settler that started on an empty disk.
    cluster.killNode(settlers.getLast());
    fixture.uploadLateReading(statement.period());
    fixture.waitForLateReading(statement.period());
    fixture.verifyBundles(fixture.exportBundles("--to", statement.period())).requireSuccess();
    cluster.startNode(settlers.getLast());
  }

  private static void assertDamagedArchiveNeedsAcceptance(
      SettlingCluster fixture, StatementSummary statement) throws Exception {
    LocalCluster cluster = fixture.cluster;
    Path root = cluster.getDirectory().root();
    Path file =
        root.resolve("archive")
            .resolve(SealFiles.getPayloadsPath(statement.seal(), 1, statement.period()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[0] ^= 1;
    Files.write(file, bytes);
    Files.move(root.resolve("archive/snapshots"), root.resolve("snapshots"));
    assertFailure(
        "journal 1 of seal " + statement.seal(), TestCluster.runCommand(cluster, "restore"));
    assertEquals(
        1, runRestore(fixture, "--accept-gaps", "--dry-run").at("/journals/1/gaps").size());
    assertEquals(2, ClusterDirectory.open(root).configuration().getSettings().epoch());
    Files.move(root.resolve("snapshots"), root.resolve("archive/snapshots"));
    bytes[0] ^= 1;
    Files.write(file, bytes);
  }

  private static List<Long> listSealsWithJournaledDigests(Path bundles) throws IOException {
    try (Stream<Path> directories = Files.list(bundles)) {
      return directories
          .flatMap(
              bundle -> new BundleReplay(bundle, 1).replayStatement().journaledDigests().stream())
          .map(StatementDigest::sealNumber)
          .toList();
    }
  }

  private static void assertFailure(String expectedMessage, CommandResult result) {
    assertEquals(1, result.exitStatus(), result.toString());
    assertTrue(result.standardError().contains(expectedMessage), result.toString());
  }
}
