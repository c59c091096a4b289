package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.rubicell.attestation.LogCheckpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SignedCheckpoint.NoteSignature;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.testkit.ExternalPrograms;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementPublicationTest {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  @TempDir private static Path directory;
  private static SettlingCluster fixture;
  private static LocalCluster cluster;
  private static List<NodeId> settlers;
  private static StatementSummary firstStatement;
  private static long entryIndex;

  @BeforeAll
  static void publishFirstStatement() throws Exception {
    fixture = new SettlingCluster(directory);
    cluster = fixture.cluster;
    settlers = cluster.getSettings().getSettlers();
    fixture.startFleet();
    // One late seal can hold an instruction's entry and also close its periods.
    TestCluster.waitUntil(
        "a statement bills an instruction of an earlier seal",
        () -> {
          firstStatement = fixture.dispatchAndWaitForDelivery();
          entryIndex = TrustInputs.readReceipts(fixture.receiptsFile).getLast().index();
          long holderSeal =
              SettlingCluster.waitForValue(
                      "the statement of entry " + entryIndex,
                      () -> Optional.of(fixture.statements.getStatementOfEntry(entryIndex)))
                  .seal();
          if (firstStatement.revision() == 0 && firstStatement.seal() > holderSeal) {
            return true;
          }
          // The next instruction must share no period with this one.
          fixture.waitForSeal(fixture.waitForSeal(1).seal() + 4);
          return false;
        });
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @Test
  void provesConsistencyWithAnOlderOrNewerCheckpoint() throws Exception {
    Path oldCheckpoint =
        fixture.exportBundles("--period", firstStatement.periodStart()).resolve("checkpoint.txt");
    List<Receipt> receipts = TrustInputs.readReceipts(fixture.receiptsFile);
    waitForClosingPeriod(receipts.getLast());
    StatementSummary later = fixture.waitForSeal(firstStatement.seal() + 4);
    Path newBundle =
        fixture.exportBundles("--period", later.period(), "--checkpoint", oldCheckpoint);
    fixture.verifyBundles(newBundle, "--checkpoint", oldCheckpoint).requireSuccess();

    Path newCheckpoint = newBundle.resolve("checkpoint.txt");
    Path allBundles = fixture.exportBundles("--all", "--checkpoint", newCheckpoint);
    String output =
        fixture
            .verifyBundles(
                allBundles, "--checkpoint", newCheckpoint, "--receipts", fixture.receiptsFile)
            .requireSuccess();
    assertTrue(output.contains("Receipts: " + receipts.size() + " found"), output);
  }

  @Test
  void accountsForEveryPeriodAndInstruction(@TempDir Path output) throws Exception {
    StatementSummary holder = fixture.statements.getStatementOfEntry(entryIndex);
    StatementSummary later = fixture.waitForSeal(holder.seal() + 2);
    Path nextBundle = fixture.exportBundles("--period", firstStatement.period(), "--revision", 0);
    String text =
        fixture.verifyBundles(nextBundle, "--receipts", fixture.receiptsFile).requireSuccess();
    assertTrue(text.contains("rubicell export --entry " + entryIndex), text);

    Path bundles = fixture.exportBundles("--entry", entryIndex);
    text = fixture.verifyBundles(bundles, "--receipts", fixture.receiptsFile).requireSuccess();
    assertTrue(text.contains("Receipts: 1 found"), text);
    CommandResult result =
        fixture.verifyBundles(
            bundles, "--receipts", Files.createFile(output.resolve("empty.jsonl")));
    assertEquals(1, result.exitStatus());
    assertTrue(result.standardOutput().contains("was sent by operator:"), result.toString());

    Path laterBundle = fixture.exportBundles("--period", later.period(), "--revision", 0);
    result = fixture.verifyBundles(bundles, laterBundle);
    assertTrue(
        result.standardError().contains("no bundle of period " + (holder.period() + 1)),
        result.toString());
    Path checkpoint = laterBundle.resolve("checkpoint.txt");
    text =
        fixture
            .verifyBundles(
                fixture.exportBundles("--entry", entryIndex, "--checkpoint", checkpoint),
                "--checkpoint",
                checkpoint)
            .requireSuccess();
    assertTrue(text.contains("Later seals exist"), text);
  }

  @Test
  void auditsNewStatementsAndAlarmsForAnInstructionWithoutAReceipt(@TempDir Path output)
      throws Exception {
    Path receipts = Files.createFile(output.resolve("receipts.jsonl"));
    Path state = output.resolve("state");
    Path log = output.resolve("audit.log");
    Object[] arguments = listAuditArguments(state, "--follow", "--receipts", receipts);
    Process audit =
        CommandResult.createRubicellProcess(arguments)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      waitForText(log, "ALARM receipt: instruction instruction-");
      waitForText(log, "was sent by operator:");
      assertTrue(
          CommandResult.runRubicell(arguments).standardError().contains("another audit is using"));
      Path metricsFile = state.resolve("metrics.prom");
      TestCluster.waitUntil(
          "the metrics count the alarm",
          () ->
              Files.exists(metricsFile)
                  && !Files.readString(metricsFile).contains("{kind=\"receipt\"} 0"));

      Files.write(receipts, Files.readAllBytes(fixture.receiptsFile));
      waitForText(metricsFile, "{kind=\"receipt\"} 0");
      waitForText(log, "RESOLVED receipt");
      waitForText(log, "OK period " + (fixture.waitForSeal(1).period() + 1));
    } finally {
      audit.destroyForcibly().waitFor();
    }

    StatementSummary later = fixture.waitForSeal(fixture.waitForSeal(1).seal() + 1);
    String text =
        CommandResult.runRubicell(listAuditArguments(state, "--receipts", receipts))
            .requireSuccess();
    assertTrue(text.contains("OK period " + later.period()), text);
    assertFalse(text.contains(firstStatement.sha256()), text);

    // Another history: each seal that the audit has seen had a different hash.
    Path stateFile = state.resolve("state.json");
    JsonNode document = new ObjectMapper().readTree(stateFile.toFile());
    document
        .get("seal_hashes")
        .properties()
        .forEach(entry -> entry.setValue(new TextNode(Digest.ZERO.toHex())));
    Files.writeString(stateFile, document.toString());
    fixture.waitForSeal(fixture.waitForSeal(1).seal() + 1);
    assertAuditAlarm("ALARM fork: " + state.resolve("failed-bundles"), state, "--follow");
    assertAuditAlarm(
        "ALARM difference: ", output.resolve("other"), "--ruleset", Digest.ZERO.toHex());
  }

  @Test
  void comparesALateReceiptAfterTheVerifiedOnesWereRemoved(@TempDir Path output) throws Exception {
    Receipt lateReceipt =
        SettlingCluster.waitForValue(
            "two instructions in the range of one seal",
            () -> {
              Receipt first = fixture.dispatchInstruction();
              Receipt second = fixture.dispatchInstruction();
              return waitForClosingPeriod(first) == waitForClosingPeriod(second)
                  ? Optional.of(second)
                  : Optional.empty();
            });
    fixture.waitForSeal(fixture.waitForSeal(1).seal() + 4);
    String lateLine = lateReceipt.toJson() + "\n";
    Path receipts =
        Files.writeString(
            output.resolve("receipts.jsonl"),
            Files.readString(fixture.receiptsFile).replace(lateLine, ""));
    Path state = output.resolve("state");
    String expectedAlarm = "ALARM receipt: instruction " + lateReceipt.instructionId();
    assertAuditAlarm(
        expectedAlarm, state, "--receipts", receipts, "--from", waitForClosingPeriod(lateReceipt));

    Files.writeString(receipts, lateLine.substring(0, 20));
    assertAuditAlarm(expectedAlarm, state, "--receipts", receipts);

    for (String content : List.of(lateLine, "")) {
      Files.writeString(receipts, content);
      CommandResult.runRubicell(listAuditArguments(state, "--receipts", receipts)).requireSuccess();
    }
  }

  @Test
  void comparesPeriodsThatWereAuditedWithoutReceipts(@TempDir Path output) throws Exception {
    Receipt receipt = fixture.dispatchInstruction();
    Path state = output.resolve("state");
    CommandResult.runRubicell(listAuditArguments(state, "--from", waitForClosingPeriod(receipt)))
        .requireSuccess();

    assertAuditAlarm(
        "was sent by operator:",
        state,
        "--receipts",
        Files.createFile(output.resolve("receipts.jsonl")));
  }

  private static long waitForClosingPeriod(Receipt receipt) throws Exception {
    return SettlingCluster.waitForValue(
            "the statement of entry " + receipt.index(),
            () -> Optional.of(fixture.statements.getStatementOfEntry(receipt.index())))
        .period();
  }

  @Test
  void totalsTheReadingsOfABatteryOverSeveralPeriods() throws Exception {
    fixture.waitForSeal(firstStatement.seal() + 4);
    assertReadingsAddUpToEnergy("first", firstStatement.period(), firstStatement.period() + 2);
  }

  @Test
  void listsTheFleetByPageAndFilter() throws Exception {
    assertEquals(
        List.of("second"),
        fixture.apiClient.getJson("/v1/batteries?offset=1&limit=1").findValuesAsText("battery_id"));
    assertEquals(
        "{\"batteries\":[]}", fixture.apiClient.getJson("/v1/batteries?offset=99").toString());
    String csv =
        TestCluster.runCommand(
                cluster, "fleet", "list", "--where=region_id=north", "--where=battery_id=second")
            .requireSuccess();
    assertTrue(csv.matches("battery_id,.*\nsecond,north,5000,5000,13500,.*,false,,false,,\n"), csv);
    assertEquals(
        2, TestCluster.runCommand(cluster, "fleet", "list", "--where=region=north").exitStatus());
  }

  @Test
  void signsAttestationsThatCosignVerifies() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("cosign"), "cosign is not on PATH");
    Path bundle =
        fixture.exportBundles(
            "--period", firstStatement.period(), "--revision", firstStatement.revision());
    assertTrue(countKeysThatCosignAccepts(bundle) >= 2);
    Files.writeString(bundle.resolve("statement.json"), " ", StandardOpenOption.APPEND);
    assertEquals(0, countKeysThatCosignAccepts(bundle));
  }

  @Test
  void servesAZipArchiveThatVerifies(@TempDir Path output) throws Exception {
    byte[] archive =
        fixture
            .apiClient
            .get("/v1/statements/" + firstStatement.period() + "/latest/bundle.zip")
            .requireSuccess()
            .body();
    try (var zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Files.createDirectories(output.resolve(entry.getName()).getParent());
        Files.copy(zip, output.resolve(entry.getName()));
      }
    }
    fixture.verifyBundles(output).requireSuccess();
  }

  @Test
  void correctsAStatementWithTheBacklogOfARetiredBattery(@TempDir Path battery) throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("mosquitto_pub"), "mosquitto_pub is not on PATH");
    Path fleetFile =
        Files.writeString(
            battery.resolve("fleet.csv"),
            "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\nold,south,900,900,900\n");
    TestCluster.runCommand(cluster, "fleet", "import", fleetFile).requireSuccess();
    long period = Instant.now().getEpochSecond() / SettlingCluster.PERIOD_SECONDS + 1;
    TestCluster.runCommand(
            cluster, "certificate", "issue", "--role=battery", "--name=old", "--output", battery)
        .requireSuccess();
    SettlingCluster.waitForValue(
        "a statement of period " + period,
        () -> fixture.statements.listStatements(period, period).stream().findAny());
    Object[] auditArguments = listAuditArguments(battery.resolve("audit"), "--from", period);
    CommandResult.runRubicell(auditArguments).requireSuccess();
    TestCluster.runCommand(cluster, "fleet", "retire", "old").requireSuccess();
    SettlingCluster.waitForValue(
        "the retirement",
        () ->
            Optional.of(fixture.apiClient.getJson("/v1/batteries/old").get("retired"))
                .filter(JsonNode::asBoolean));
    TestCluster.waitForGateways(cluster);

    String backlog =
        """
        [{"type": "reading", "second": %d, "energy_j": 250, "instruction_index": 0},
         {"type": "reading", "second": %d, "energy_j": 7, "instruction_index": 0}]
        """
            .formatted(period * SettlingCluster.PERIOD_SECONDS, Instant.now().getEpochSecond() + 1);
    String command =
        "mosquitto_pub -V 5 -h 127.0.0.1 --cafile ca.pem --cert certificate.pem --key key.pem"
            + " -q 1 -t v1/json/backlog -m \"$0\" -p "
            + cluster.getDirectory().getGatewayAddresses().getFirst().getPort();
    CommandResult.runProcess(
        new ProcessBuilder("sh", "-c", command, backlog).directory(battery.toFile()));

    StatementSummary correction =
        SettlingCluster.waitForValue(
            "a correction with the retired battery's reading",
            () -> {
              StatementSummary latest = fixture.statements.listStatements(period, period).getLast();
              return Statement.parse(fixture.statements.getStatement(period, latest.revision()))
                  .regions()
                  .stream()
                  .filter(
                      region ->
                          region.regionId().equals("south") && region.energy().meteredJ() == 250)
                  .findAny()
                  .map(_ -> latest);
            });
    assertTrue(correction.revision() > 0);
    String auditOutput = CommandResult.runRubicell(auditArguments).requireSuccess();
    assertTrue(
        auditOutput
            .lines()
            .anyMatch(line -> line.matches("OK period " + period + " .* revision [1-9].*")),
        auditOutput);
    assertOnlyChangesAreStored(correction, "old,south,1,2,250,250,0,0");
    assertEarlierRevisionsAreSuperseded(period);
    assertVerifiersReproduceTheInvoice(period);
    String energy =
        TestCluster.runCommand(cluster, "energy", "--from", period, "--to", period, "--battery=old")
            .requireSuccess();
    assertEquals(List.of("old,south,1,2,250,250,0"), energy.lines().skip(1).toList());
    assertReadingsAddUpToEnergy("old", period - 1, period);
    fixture.verifyBundles(fixture.exportBundles("--period", period)).requireSuccess();
    fixture.waitForStatus(
        NodeId.parse("gateway-0"),
        "readings_refused_after_retirement",
        count -> count.asInt() == 1);
  }

  @Test
  void publishesWithARotatedKeyOnAnEmptyDisk() throws Exception {
    byte[] expectedBytes =
        fixture.statements.getStatement(firstStatement.period(), firstStatement.revision());
    Path oldTrustFile =
        Files.copy(cluster.getDirectory().getTrustFile(), directory.resolve("old-keys.pem"));
    CommandResult withPeriodIndex =
        TestCluster.runCommand(
            cluster,
            "statement",
            "rotate-key",
            settlers.get(0),
            "--first-seal",
            firstStatement.period());
    assertTrue(
        withPeriodIndex.standardError().contains("not a period index"), withPeriodIndex.toString());
    assertEquals(-1, Files.mismatch(oldTrustFile, cluster.getDirectory().getTrustFile()));
    TestCluster.runCommand(
            cluster, "statement", "rotate-key", settlers.get(0), "--first-seal", 100_000)
        .requireSuccess();
    TestCluster.runCommand(cluster, "statement", "rotate-key", settlers.get(0)).requireSuccess();
    long firstSeal =
        TrustInputs.readTrustFile(cluster.getDirectory().getTrustFile())
            .keys()
            .getLast()
            .firstSeal();
    cluster.killNode(settlers.get(0));
    cluster.killNode(settlers.get(1));
    assertEquals(503, fixture.singleAttemptClient.get("/v1/statements").status());

    cluster.wipeDisk(settlers.get(0));
    cluster.startNode(settlers.get(0));
    StatementSummary statement =
        fixture.waitForSeal(Math.max(firstSeal, fixture.waitForSeal(1).seal() + 2));

    assertEquals(List.of("settler-0", "settler-2"), statement.signers());
    assertArrayEquals(
        expectedBytes,
        new StatementClient(fixture.singleAttemptClient)
            .getStatement(firstStatement.period(), firstStatement.revision()));
    Path bundles = fixture.exportBundles("--all");
    fixture.verifyBundles(bundles).requireSuccess();
    CommandResult withOldKeys =
        CommandResult.runRubicell(
            "verify", bundles.resolve(statement.formatBundleName()), "--trust", oldTrustFile);
    assertTrue(
        withOldKeys.standardError().contains("but found 1 [settler-2]"), withOldKeys.toString());
    cluster.startNode(settlers.get(1));
    cluster.waitUntilReady(START_TIMEOUT);
  }

  @Test
  void raisesAnAlarmAndPublishesWithoutADivergedSettler() throws Exception {
    Path auditState = directory.resolve("outage-audit");
    CommandResult.runRubicell(
            listAuditArguments(auditState, "--from", fixture.waitForSeal(1).period()))
        .requireSuccess();
    TestCluster.waitUntil(
        "the settlers have stopped between two seals",
        () -> {
          cluster.start();
          cluster.waitUntilReady(START_TIMEOUT);
          TestCluster.waitUntil("a seal is complete", StatementPublicationTest::isBetweenSeals);
          settlers.forEach(cluster::killNode);
          return isBetweenSeals();
        });
    SettlingCluster.waitForValue(
        "an overdue statement",
        () ->
            Optional.of(CommandResult.runRubicell(listAuditArguments(auditState, "--overdue-s", 1)))
                .filter(
                    result ->
                        result.exitStatus() == 1
                            && result.standardOutput().contains("ALARM overdue: period")));
    falsifyLastFrontier(settlers.get(2));
    cluster.startNode(settlers.get(1));
    cluster.startNode(settlers.get(2));
    assertEquals(
        "[\"settler-2\"]",
        fixture.waitForStatus(settlers.get(1), "disagreeing_peers", JsonNode::isArray).toString());
    long lastSeal = fixture.waitForSeal(1).seal();
    assertEquals(findLastSeal(settlers.get(2)), lastSeal);

    cluster.startNode(settlers.get(0));
    long period = fixture.waitForSeal(lastSeal + 1).period();
    fixture
        .verifyBundles(fixture.exportBundles("--period", period, "--revision", 0))
        .requireSuccess();
    String path = "/v1/statements/" + period + "/0/bundle/checkpoint.txt";
    var checkpoint =
        SignedCheckpoint.parse(
            new String(fixture.apiClient.get(path).body(), StandardCharsets.UTF_8));
    assertEquals(
        List.of("settler-0", "settler-1"),
        checkpoint.signatures().stream().map(NoteSignature::keyName).toList());
    for (TrustedKey key : TrustInputs.readTrustFile(cluster.getDirectory().getTrustFile()).keys()) {
      if (key.isTrustedForSeal(checkpoint.checkpoint().sealNumber())) {
        Optional<String> note =
            new StatementClient(fixture.apiClient)
                .findLogCheckpoint(
                    checkpoint.checkpoint().sealNumber(),
                    LogCheckpoint.createLogKey(key.key()).name());
        assertEquals(key.signer().equals(settlers.get(2)), note.isEmpty(), key.toString());
        note.ifPresent(new LogCheckpoint(checkpoint.checkpoint(), key.key())::verifyNote);
      }
    }
    fixture.waitForStatus(settlers.get(2), "disagreeing_peers", peers -> peers.size() == 2);
    assertFalse(cluster.fetchStatus(settlers).isReady(settlers.get(2)));

    cluster.killNode(settlers.get(2));
    cluster.wipeDisk(settlers.get(2));
    cluster.startNode(settlers.get(2));
    cluster.waitUntilReady(START_TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/statements?from=yesterday, 400, from must be a period index",
    "/v1/statements?from=2027-02-01&to=2027-01-31, 400, is after to",
    "/v1/statements/1/first, 400, revision must be an integer",
    "/v1/statements/1/latest, 404, revision 0 of period 1 is not published",
    "/v1/statement-files?source=../signing-key.pem, 400, path must be",
    "/v1/statement-files?source=spool/0.headers, 404, is not a published file",
    "/v1/log-checkpoints/1, 400, origin is required",
    "/v1/consistency-proof?old_size=9&new_size=8, 400, old_size must be",
    "/v1/consistency-proof?old_size=1&new_size=999999999, 404, no published checkpoint"
  })
  void explainsABadRequest(String path, int expectedStatus, String expectedDetail)
      throws IOException {
    ApiResponse response = fixture.apiClient.get(path);
    String detail = response.parseJson().path("detail").asText();
    assertEquals(expectedStatus, response.status(), detail);
    assertTrue(detail.contains(expectedDetail), detail);
  }

  private static void assertReadingsAddUpToEnergy(String batteryId, long from, long to)
      throws Exception {
    Path bundles = fixture.exportBundles("--from", from, "--to", to);
    LongSummaryStatistics readings =
        CommandResult.runRubicell("explain", bundles, "--battery", batteryId, "--csv")
            .requireSuccess()
            .lines()
            .skip(1)
            .filter(line -> !line.contains("duplicate"))
            .mapToLong(line -> Long.parseLong(line.split(",", -1)[1]))
            .summaryStatistics();
    String energy =
        TestCluster.runCommand(
                cluster, "energy", "--from", from, "--to", to, "--battery", batteryId)
            .requireSuccess();
    String[] totals = energy.lines().toList().getLast().split(",", -1);
    assertTrue(readings.getCount() > 0);
    assertEquals(readings.getCount(), Long.parseLong(totals[2]), energy);
    assertEquals(readings.getSum(), Long.parseLong(totals[4]), energy);
  }

  private static Object[] listAuditArguments(Path state, Object... options) {
    return Stream.concat(
            Stream.of(
                "audit",
                "--state",
                state,
                "--cluster",
                cluster.getDirectory().root(),
                "--trust",
                cluster.getDirectory().getTrustFile()),
            Stream.of(options))
        .toArray();
  }

  private static void assertAuditAlarm(String expectedText, Path state, Object... options)
      throws Exception {
    CommandResult result = CommandResult.runRubicell(listAuditArguments(state, options));
    assertEquals(1, result.exitStatus(), result.toString());
    assertTrue(result.standardOutput().contains(expectedText), result.toString());
  }

  private static void waitForText(Path file, String expectedText) throws Exception {
    SettlingCluster.waitForValue(
        expectedText,
        () -> {
          String text = Files.readString(file);
          if (!text.contains(expectedText)) {
            throw new IOException(file + " has " + text);
          }
          return Optional.of(text);
        });
  }

  private static void assertOnlyChangesAreStored(StatementSummary correction, String expectedRow)
      throws IOException {
    String path =
        "/v1/statements/" + correction.period() + "/" + correction.revision() + "/bundle/";
    for (String name : List.of("batteries.csv", "changed-batteries.csv")) {
      String csv =
          new String(
              fixture.apiClient.get(path + name).requireSuccess().body(), StandardCharsets.UTF_8);
      assertTrue(csv.lines().anyMatch(expectedRow::equals), csv);
    }
    for (NodeId settler : settlers) {
      assertFalse(
          Files.exists(
              cluster
                  .getDirectory()
                  .getDataDirectory(settler)
                  .resolve(
                      SealFiles.getRevisionPath(
                          correction.seal(), correction.period(), "batteries.csv"))));
    }
  }

  private static void assertEarlierRevisionsAreSuperseded(long period) throws Exception {
    List<String> marks =
        fixture
            .apiClient
            .getJson("/v1/statements?from=" + period + "&to=" + period)
            .findValuesAsText("superseded");
    assertEquals(List.of("true", "false"), List.of(marks.getFirst(), marks.getLast()));
    String table =
        TestCluster.runCommand(cluster, "statement", "--from", period, "--to", period)
            .requireSuccess();
    assertTrue(table.matches(".*STATUS\n(.* superseded\n)+.* latest\n"), table);
  }

  private static void assertVerifiersReproduceTheInvoice(long lastPeriod) throws Exception {
    Path checkpoint =
        fixture.exportBundles("--period", lastPeriod, "--revision", 0).resolve("checkpoint.txt");
    List<Object> span = List.of("--from", 0, "--to", lastPeriod, "--checkpoint", checkpoint);
    Path bundles =
        fixture.exportBundles(
            Stream.concat(span.stream(), Stream.of("--skip-intermediate")).toArray());
    Path invoiceFile = directory.resolve("invoice.csv");
    String periodsOption = "--invoiced-periods=0-" + lastPeriod;
    fixture
        .verifyBundles(bundles, "--checkpoint", checkpoint, periodsOption, "--invoice", invoiceFile)
        .requireSuccess();

    String csv =
        TestCluster.runCommand(
                cluster,
                Stream.concat(Stream.of("invoice", "--csv", periodsOption), span.stream())
                    .toArray())
            .requireSuccess();

    assertEquals(Files.readString(invoiceFile), csv);
    assertTrue(csv.contains(",north,") && csv.contains(",south,"), csv);
  }

  private static int countKeysThatCosignAccepts(Path bundle) throws Exception {
    int keyCount = 0;
    for (TrustedKey key : TrustInputs.readTrustFile(cluster.getDirectory().getTrustFile()).keys()) {
      Files.writeString(bundle.resolve("key.pem"), key.key().toPem());
      var command =
          new ProcessBuilder(
              "cosign",
              "verify-blob-attestation",
              "--offline",
              "--private-infrastructure",
              "--key=key.pem",
              "--signature=attestation.json",
              "--type=" + StatementClaim.PREDICATE_TYPE,
              "statement.json");
      if (CommandResult.runProcess(command.directory(bundle.toFile())).exitStatus() == 0) {
        keyCount++;
      }
    }
    return keyCount;
  }

  /**
   * Gives {@code settler} every manifest, the last with a wrong frontier and a matching checksum.
   */
  private static void falsifyLastFrontier(NodeId settler) throws IOException {
    Path manifestDirectory = cluster.getDirectory().getDataDirectory(settler).resolve("manifests");
    for (NodeId source : settlers) {
      for (Path file : listManifests(source)) {
        Files.copy(
            file,
            manifestDirectory.resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    var mapper = new ObjectMapper();
    Path file = listManifests(settler).getLast();
    ObjectNode document = mapper.readValue(file.toFile(), ObjectNode.class);
    ObjectNode manifest = document.withObjectProperty("manifest");
    long treeSize = MerkleFrontier.parse(manifest.path("end_frontier").asText()).treeSize();
    manifest.put(
        "end_frontier",
        new MerkleFrontier(treeSize, Collections.nCopies(Long.bitCount(treeSize), Digest.ZERO))
            .format());
    // With another list of files, the settler cannot repair this manifest from the archive.
    manifest.withArrayProperty("files").add(manifest.path("files").get(0));
    mapper.writeValue(
        file.toFile(),
        document.put("sha256", Digest.compute(mapper.writeValueAsBytes(manifest)).toHex()));
  }

  /**
   * A settler that is a seal behind has no result of the next seal to disagree with. A statement
   * that is published but not durable makes listings fail until a majority computes it again.
   */
  private static boolean isBetweenSeals() throws IOException {
    long lastSeal = findLastSeal(settlers.get(1));
    return settlers.stream()
        .map(cluster.getDirectory()::getDataDirectory)
        .noneMatch(data -> Files.exists(data.resolve(SealFiles.getSealPath(lastSeal + 1))));
  }

  private static long findLastSeal(NodeId settler) throws IOException {
    return Long.parseLong(listManifests(settler).getLast().getFileName().toString(), 0, 10, 10);
  }

  private static List<Path> listManifests(NodeId settler) throws IOException {
    try (Stream<Path> files =
        Files.list(cluster.getDirectory().getDataDirectory(settler).resolve("manifests"))) {
      return files.filter(file -> file.toString().endsWith(".json")).sorted().toList();
    }
  }
}
