package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks what a run over several bundles must notice. Both verifiers must give the same result and
 * the same JSON.
 */
class SpanAuditTest {
  private static final int PERIOD_SECONDS = 60;
  private static final long PERIOD = 30_000_000;
  private static final SigningKey API_KEY = SigningKey.generate(new SecureRandom());

  @TempDir private Path directory;
  private final Map<String, String> receiptById = new HashMap<>();
  private Path bundles;
  private Path trustFile;
  private SyntheticSettler settler;
  private SyntheticJournals journals;
  private EntryHeader lastHeader;

  /**
   * Five periods. The first books the third, in which another caller also instructs, and seals 4
   * and 5 correct the third.
   */
  @BeforeEach
  void publishHistory() throws IOException {
    bundles = directory.resolve("bundles");
    trustFile =
        Files.writeString(
            BundleSigner.writeTrustFile(directory),
            "signer: api-0\n" + API_KEY.getVerificationKey().toPem(),
            StandardOpenOption.APPEND);
    settler = new SyntheticSettler(directory.resolve("store"), 1);
    journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, PERIOD * PERIOD_SECONDS, 1),
            Ruleset.createDefault(2, PERIOD_SECONDS),
            entry -> {
              settler.appendEntry(entry);
              lastHeader = entry.header();
            });
    journals.enrolBatteries("north", 0, 1, 0);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    long bookingIndex = appendInstruction("booking", "operator:grid", 500, 120);
    long unusedIndex = appendInstruction("unused", "operator:grid", 500, 600);
    journals.sealPeriods(PERIOD);
    var request = new CancellationRequest("cancel", journals.getTimeMillis(), "unused");
    journals.appendEntry(
        new Cancellation(
            "cancel",
            "operator:grid",
            request.computeDigest(),
            journals.getTimeMillis(),
            "unused",
            unusedIndex,
            List.of(),
            List.of(),
            Optional.empty()));
    signReceipt("cancel", lastHeader.index(), request.computeDigest());
    journals.sealPeriods(PERIOD + 1);
    appendInstruction("inserted", "operator:aggregator", 9000, 150);
    journals.sealPeriods(PERIOD + 2);
    for (int second = 0; second < 2; second++) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, second, 4800, bookingIndex);
      journals.appendReadings(0, PERIOD + 2, batch.encode());
      journals.sealPeriods(PERIOD + 3 + second);
    }
    for (SettledStatement statement : settler.settleNewSeals()) {
      settler.writeBundle(statement, bundles);
    }
  }

  @Test
  void rejectsASpanWithoutAPeriodUnlessItIsASample() {
    assertResult(1, "no bundle of period 30000001 to 30000002", getBundle(0, 0), getBundle(3, 0));
    assertResult(
        0, "no bundle: 30000001 to 30000002.", getBundle(0, 0), getBundle(3, 0), "--sample");
    assertResult(0, "no bundle: 30000003.", getBundle(2, 2), getBundle(4, 0));
  }

  @Test
  void findsABundleInADirectoryOfTheSameName() throws IOException {
    Path bundle = getBundle(0, 0);
    Path movedBundle = Files.move(bundle, directory.resolve("moved"));
    Files.move(movedBundle, Files.createDirectory(bundle).resolve(bundle.getFileName()));

    assertResult(0, "OK", bundle);
    assertResult(0, "7 statements of 5 periods", bundles);
    VerifierRun.runCommand("explain", bundle).assertResult(0, "north");
    VerifierRun.runCommand("explain", bundles).assertResult(2, "holds 7 bundles; name one");
  }

  @Test
  void listsEachReadingOfASpanOnce() {
    VerifierRun run = VerifierRun.runCommand("explain", bundles, "--battery", "battery-0", "--csv");
    assertEquals(
        2, run.output().lines().filter(line -> line.contains(",4800,")).count(), run.output());
  }

  @Test
  void listsInstructionsAndCancellationsWithoutAReceipt() throws IOException {
    Path receipts = writeReceipts("booking", "unused");
    String expectedText =
        """
        No receipt: instruction cancel (entry 8) is billed 0 pence, and was sent by operator:grid.
        No receipt: instruction inserted (entry 10) is billed 36 pence, and was sent by operator:aggregator.
        """;

    assertResult(1, expectedText, bundles, "--receipts", receipts);
    assertResult(0, expectedText, bundles, "--receipts", receipts, "--partial-receipts");
    assertResult(1, "instructions without a receipt: 4", bundles, "--receipts", writeReceipts());
  }

  @Test
  void readsTheSavedAnswerToABatch() throws IOException {
    Path answer =
        Files.writeString(
            directory.resolve("answer.json"),
            """
        {"outcomes": [{"outcome": "accepted", "receipt": %s}, {"outcome": "refused"},
                      {"outcome": "accepted", "receipt": %s}]}
        """
                .formatted(receiptById.get("booking"), receiptById.get("unused")));

    assertResult(
        0,
        "Receipts: 4 found",
        bundles,
        "--receipts",
        answer,
        "--receipts",
        writeReceipts("cancel", "inserted"));
  }

  @Test
  void readsReceiptsInUtf16() throws IOException {
    Path receipts = writeReceipts("booking", "unused", "cancel", "inserted");
    Files.writeString(receipts, "\uFEFF" + Files.readString(receipts), StandardCharsets.UTF_16LE);

    assertResult(0, "Receipts: 4 found", bundles, "--receipts", receipts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
  0|{"outcome":null}
  0|{"type":"about:blank","title":"Forbidden","status":403,"reason":"forbidden","detail":""}
  1|{"outcome":"accepted","outcome":"refused"}
  1|{"outcome":"refused","value":NaN}
  1|{"outcomes":{"outcome":"refused"}}
  1|{"status":200}
  1|null
  """)
  void agreesOnAValueAmongTheReceipts(int expectedStatus, String json) throws IOException {
    Path receipts =
        Files.writeString(writeReceipts("booking", "unused"), json, StandardOpenOption.APPEND);

    assertExitStatus(expectedStatus, "--receipts", receipts);
  }

  @ParameterizedTest
  @CsvSource({
    "0,\\n,\\r",
    "0,signer: api-0,\uFEFFsigner: api-0",
    "1,signer: api-0,signer: api-0\\nfirst-seal: 2\\nlast-seal: 1",
    "0,\\n,\u00A0\\n",
    "0,signer: api-0,signer\u202F:\u2007api-0\u0085",
    "1,api-0,api-10000"
  })
  void agreesOnAnEditedTrustFile(int expectedStatus, String original, String replacement)
      throws IOException {
    Files.writeString(
        trustFile,
        Files.readString(trustFile)
            .replace(original.translateEscapes(), replacement.translateEscapes()));

    assertExitStatus(expectedStatus);
  }

  @Test
  void agreesOnAFrontierWithoutItsFinalLineFeed() throws IOException {
    Path file = getBundle(0, 0).resolve(MerkleFrontier.FILE_NAME);
    Files.writeString(file, Files.readString(file).strip());

    assertExitStatus(1);
  }

  @Test
  void agreesOnTheOptions() {
    assertExitStatus(0, "--threads", 1);
    assertExitStatus(2, "--threads", 0);
    assertExitStatus(2, "--sampl");
  }

  private void assertExitStatus(int expectedStatus, Object... options) {
    Object[] arguments =
        Stream.concat(Stream.of(getBundle(0, 0), "--trust", trustFile), Stream.of(options))
            .toArray();
    for (Verifier verifier : Verifier.values()) {
      verifier.verifyBundles(arguments).assertResult(expectedStatus, "");
    }
  }

  @Test
  void namesTheBundleThatABookingsReceiptNeeds() throws IOException {
    String description =
        ": instruction booking (entry 5) is billed 2 pence, and its entry is in the bundle of `rubicell export --entry 5`.";

    assertResult(
        0,
        "Receipt not checked" + description,
        getBundle(2, 2),
        "--receipts",
        writeReceipts("booking", "inserted"));
    assertResult(
        1, "No receipt" + description, getBundle(2, 2), "--receipts", writeReceipts("inserted"));
  }

  @Test
  void listsEveryLostInstruction() throws IOException {
    signReceipt("lost-1", 4, Digest.ZERO);
    signReceipt("lost-2", 11, Digest.ZERO);

    String report =
        assertResult(
            1,
            "Receipts: 4 found",
            bundles,
            "--receipts",
            writeReceipts(receiptById.keySet().toArray(String[]::new)));

    assertTrue(
        report.contains("lost-1 is omitted") && report.contains("lost-2 is omitted"), report);
  }

  @Test
  void reportsTheSealsUpToANewerCheckpoint() throws IOException {
    Path checkpoint = getBundle(4, 0).resolve(SignedCheckpoint.FILE_NAME);
    Files.writeString(
        getBundle(2, 0).resolve(ConsistencyProof.FILE_NAME), createProof(10, 12).format());

    assertResult(
        0,
        "Later seals exist, were not examined, and may have revised these periods: 4 to 5.",
        getBundle(2, 0),
        "--checkpoint",
        checkpoint);
  }

  @Test
  void rejectsBundlesAfterTheLastOneThatHasAProof() throws IOException {
    Path checkpoint = getBundle(4, 0).resolve(SignedCheckpoint.FILE_NAME);
    Object[] arguments = {
      getBundle(0, 0), getBundle(1, 0), getBundle(2, 0), "--checkpoint", checkpoint
    };
    Files.writeString(
        getBundle(0, 0).resolve(ConsistencyProof.FILE_NAME), createProof(6, 12).format());
    assertResult(1, "with the bundle of seal 3;", arguments);

    Files.writeString(
        getBundle(2, 0).resolve(ConsistencyProof.FILE_NAME), createProof(10, 12).format());
    assertResult(0, "checkpoint is consistent", arguments);
  }

  @Test
  void rejectsASampledBundleThatNothingConnectsWithAnOlderCheckpoint() throws IOException {
    Path checkpoint = getBundle(0, 0).resolve(SignedCheckpoint.FILE_NAME);
    Object[] arguments = {getBundle(0, 0), getBundle(4, 0), "--sample", "--checkpoint", checkpoint};
    assertResult(1, "with the bundle of seal 5;", arguments);

    Files.writeString(
        getBundle(4, 0).resolve(ConsistencyProof.FILE_NAME), createProof(6, 12).format());
    assertResult(0, "checkpoint is consistent", arguments);
  }

  @Test
  void ignoresAProofForAnotherCheckpoint() throws IOException {
    Files.writeString(
        getBundle(4, 0).resolve(ConsistencyProof.FILE_NAME), createProof(6, 12).format());

    assertResult(
        0,
        "checkpoint is consistent",
        bundles,
        "--checkpoint",
        getBundle(1, 0).resolve(SignedCheckpoint.FILE_NAME));
  }

  @Test
  void totalsTheLatestRevisionsAndTheAdjustmentsSinceACheckpoint() throws IOException {
    for (Verifier verifier : Verifier.values()) {
      Path invoice = directory.resolve(verifier + ".csv");
      verifier
          .verifyBundles(
              bundles,
              "--trust",
              trustFile,
              "--invoice",
              invoice,
              "--invoiced-periods=" + PERIOD + "-" + (PERIOD + 5),
              "--checkpoint",
              getBundle(2, 0).resolve(SignedCheckpoint.FILE_NAME))
          .assertResult(0, "as of seal 5");

      // 38p is instructed, and the charge at 9,000 GBP/MWh falls from 72p to 70p.
      assertEquals(
          """
          settlement_date,region_id,period_count,net_pence,previous_pence,adjustment_pence
          2027-01-15,north,5,-32,-34,2
          """,
          Files.readString(invoice));
    }
  }

  @Test
  void countsOnlyThePeriodsOfTheEarlierInvoiceAsInvoiced() throws IOException {
    long laterIndex = appendInstruction("later", "operator:grid", 9000, 5 * PERIOD_SECONDS + 20);
    for (int periodOffset : List.of(2, 5)) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, 25, 4800, periodOffset == 5 ? laterIndex : 0);
      journals.appendReadings(0, PERIOD + periodOffset, batch.encode());
    }
    journals.sealPeriods(PERIOD + 5);
    for (SettledStatement statement : settler.settleNewSeals()) {
      settler.writeBundle(statement, bundles);
    }
    Path checkpoint = getBundle(2, 3).resolve(SignedCheckpoint.FILE_NAME);

    for (Verifier verifier : Verifier.values()) {
      String invoicedPence =
          readInvoiceField(verifier, "net_pence", getBundle(1, 0), getBundle(2, 3));

      Object[] arguments = {
        bundles, "--checkpoint", checkpoint, "--invoiced-periods", (PERIOD + 1) + "-" + (PERIOD + 2)
      };
      assertEquals(invoicedPence, readInvoiceField(verifier, "previous_pence", arguments));
      arguments[4] = (PERIOD + 6) + "-" + (PERIOD + 9);
      assertEquals("0", readInvoiceField(verifier, "previous_pence", arguments));
      arguments[4] = PERIOD + "-" + (PERIOD + 5);
      assertNotEquals(invoicedPence, readInvoiceField(verifier, "previous_pence", arguments));
      String report =
          verifier
              .verifyBundles(bundles, "--trust", trustFile, "--checkpoint", checkpoint, "--json")
              .output();
      assertFalse(report.matches("(?s).*\"previous_pence\": ?\"-?[1-9].*"), report);
      assertTrue(report.contains("previous_pence"), report);
    }
  }

  @Test
  void refusesInvoicedPeriodsThatAreMalformedOrHaveNoCheckpoint() throws IOException {
    Path checkpoint = getBundle(2, 0).resolve(SignedCheckpoint.FILE_NAME);
    for (Verifier verifier : Verifier.values()) {
      for (String value : List.of("2-1", "2027-01-31")) {
        verifier
            .verifyBundles(
                bundles,
                "--trust",
                trustFile,
                "--checkpoint",
                checkpoint,
                "--invoiced-periods",
                value)
            .assertResult(2, value);
      }
      verifier
          .verifyBundles(bundles, "--trust", trustFile, "--invoiced-periods", "1-2")
          .assertResult(2, "requires --checkpoint");
      Path invoice = directory.resolve("invoice.csv");
      verifier
          .verifyBundles(
              bundles, "--trust", trustFile, "--checkpoint", checkpoint, "--invoice", invoice)
          .assertResult(2, "requires --invoiced-periods");
    }
  }

  @Test
  void checksEachCopyOfAFileThatRevisionsShare() throws IOException {
    for (String path :
        List.of(
            SealFiles.getPayloadsPath(4, 1, PERIOD + 2),
            SealFiles.getPayloadsPath(3, 0, EntryHeader.NO_PERIOD),
            SealFiles.getHeadersPath(3, 0),
            SealFiles.getCarriedStatePath(2))) {
      Path file = getBundle(2, 2).resolve(path);
      byte[] original = Files.readAllBytes(file);
      Files.write(file, new byte[original.length]);
      for (Verifier verifier : Verifier.values()) {
        verifier.verifyBundles(bundles, "--trust", trustFile).assertResult(1, "-r2: " + path);
      }
      Files.write(file, original);
    }
  }

  /** Instructs 4,800 W for 30 s, from {@code startOffsetSeconds} after the first period's start. */
  private long appendInstruction(
      String instructionId, String caller, long poundsPerMwh, int startOffsetSeconds) {
    long startMillis = journals.getPeriodStartMillis(PERIOD) + startOffsetSeconds * 1000L;
    var request =
        new InstructionRequest(
            instructionId,
            journals.getTimeMillis(),
            List.of("north"),
            poundsPerMwh * 100_000,
            Optional.of(startMillis),
            new int[] {0, 30_000},
            new long[] {4800, 4800});
    var instruction =
        new Instruction(
            instructionId,
            caller,
            request.computeDigest(),
            request.issuedAtMillis(),
            request.price(),
            false,
            request.startAtMillis(),
            startMillis,
            request.pointOffsetsMillis(),
            request.totalWatts(),
            List.of(SyntheticJournals.splitLevels(0, request.totalWatts())));
    long index = journals.appendEntry(SpanInstruction.of(instruction));
    signReceipt(instructionId, index, request.computeDigest());
    return index;
  }

  private void signReceipt(String instructionId, long index, Digest requestDigest) {
    receiptById.put(
        instructionId,
        Receipt.sign(
                BundleSigner.CLUSTER_ID,
                instructionId,
                index,
                lastHeader.computeHash(),
                requestDigest,
                API_KEY)
            .toJson()
            .toString());
  }

  private Path writeReceipts(String... instructionIds) throws IOException {
    return Files.write(
        Files.createTempFile(directory, "receipts", ".jsonl"),
        Stream.of(instructionIds).map(receiptById::get).toList());
  }

  private ConsistencyProof createProof(long oldSize, long newSize) throws IOException {
    var entryHashes = new ArrayList<Digest>();
    for (int sealNumber = 1; entryHashes.size() < newSize; sealNumber++) {
      byte[] headers =
          Files.readAllBytes(
              directory.resolve("store").resolve(SealFiles.getHeadersPath(sealNumber, 0)));
      for (int offset = 0; offset < headers.length; offset += EntryHeader.BYTES) {
        entryHashes.add(Digest.compute(headers, offset, EntryHeader.BYTES));
      }
    }
    return new ConsistencyProof(
        oldSize,
        ConsistencyProof.listNodes(oldSize, newSize).stream()
            .map(
                node ->
                    MerkleFrontier.EMPTY
                        .appendLeaves(entryHashes.subList((int) node.start(), (int) node.end()))
                        .computeRootHash())
            .toList());
  }

  /** Returns a field of the first row of the invoice. */
  private String readInvoiceField(Verifier verifier, String column, Object... options)
      throws IOException {
    Path invoice = directory.resolve(verifier + "-" + column + ".csv");
    var arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--trust", trustFile, "--invoice", invoice));
    verifier.verifyBundles(arguments.toArray()).assertResult(0, "OK");
    List<String> lines = Files.readAllLines(invoice);
    return lines.get(1).split(",", -1)[List.of(lines.getFirst().split(",", -1)).indexOf(column)];
  }

  private Path getBundle(int periodOffset, int revision) {
    return bundles.resolve(PERIOD + periodOffset + "-r" + revision);
  }

  /** Returns the JSON report. */
  private String assertResult(int expectedStatus, String expectedText, Object... options) {
    var reports = new ArrayList<String>();
    for (Verifier verifier : Verifier.values()) {
      var arguments = new ArrayList<>(List.of(options));
      arguments.addAll(List.of("--trust", trustFile));
      verifier.verifyBundles(arguments.toArray()).assertResult(expectedStatus, expectedText);
      arguments.add("--json");
      VerifierRun run = verifier.verifyBundles(arguments.toArray());
      run.assertResult(expectedStatus, "{\"failures\":[");
      reports.add(run.output().lines().findFirst().orElseThrow());
    }
    assertEquals(reports.getFirst(), reports.getLast());
    return reports.getFirst();
  }
}
