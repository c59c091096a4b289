package com.rubicell.verifier;

import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each test forges a bundle with the settlers' real keys, so only the named check can reject it.
 */
@ParameterizedClass
@EnumSource(Verifier.class)
class ForgeryTest {
  private static final int PERIOD_SECONDS = 60;
  private static final long PERIOD = 30_000_000;
  private static final long PRICE = 400_000_000;
  private static final Ruleset AGREED_RULESET = Ruleset.createDefault(1, PERIOD_SECONDS);
  private static final Ruleset LENIENT_RULESET =
      new Ruleset.PayAsInstructed(1, PERIOD_SECONDS, 10_000, 0, 30);
  private static final SigningKey API_KEY = SigningKey.generate(new SecureRandom());

  private static final long START_MILLIS = PERIOD * PERIOD_SECONDS * 1000;

  /** The second is for every region, and its {@code start_at} has passed when it is journaled. */
  private static final List<InstructionRequest> REQUESTS =
      List.of(
          InstructionRequest.createConstant(
              "delivered", START_MILLIS, List.of("north"), PRICE, 1_000_000, 10),
          new InstructionRequest(
              "undelivered",
              START_MILLIS + 30_000,
              List.of(),
              PRICE,
              Optional.of(START_MILLIS),
              new int[] {0, PERIOD_SECONDS * 1000},
              new long[] {1_000_000, 1_000_000}));

  /** How a history differs from the honest one. */
  enum Variation {
    NONE,
    LARGER_READING,
    DUPLICATE_IN_ANOTHER_SECOND,
    LENIENT_RULESET,
    OMITTED_INSTRUCTION,
    HIGHER_PRICE,
    HIGHER_POWER,
    LONGER_DURATION,
    LATER_START,
    OTHER_REGION,
    OMITTED_REGION
  }

  private record History(Path firstPeriod, Path secondPeriod, Path correction, Path receiptsFile) {
    Path getLastCheckpoint() {
      return secondPeriod.resolve(SignedCheckpoint.FILE_NAME);
    }
  }

  @Parameter private Verifier verifier;
  @TempDir private Path directory;
  private Path trustFile;
  private History honest;

  @BeforeEach
  void publishHonestHistory() throws IOException {
    trustFile = BundleSigner.writeTrustFile(directory);
    Files.writeString(
        trustFile,
        "signer: api-0\n" + API_KEY.getVerificationKey().toPem(),
        StandardOpenOption.APPEND);
    honest = publishHistory(Variation.NONE);
  }

  @Test
  void acceptsTheHonestHistoryAfterEditsThatChangeNothing() throws IOException {
    var bundle = new ForgedBundle(honest.secondPeriod());
    bundle.copyResults(honest.secondPeriod());
    bundle.replaceSeal(bundle.readSeal().periods(), bundle.readSeal().carriedStateDigest());
    assertResult(
        0,
        "checkpoint is consistent with the bundles.\nReceipts: 2 found",
        honest.firstPeriod().getParent(),
        "--ruleset",
        AGREED_RULESET.computeDigest(),
        "--checkpoint",
        honest.getLastCheckpoint(),
        "--receipts",
        honest.receiptsFile());
  }

  @Test
  void readsARegistryFileUnderALaterSeal() throws IOException {
    Path bundle = honest.firstPeriod();
    Path laterFile = bundle.resolve(SealFiles.getRegistryPath(9));
    Files.createDirectories(laterFile.getParent());
    Files.copy(bundle.resolve(SealFiles.getRegistryPath(1)), laterFile);
    assertResult(1, "registry.entries", bundle);
  }

  @Test
  void rejectsAnAlteredReading() throws IOException {
    Path source = publishHistory(Variation.LARGER_READING).firstPeriod();
    var bundle = new ForgedBundle(honest.firstPeriod());
    bundle.copyFile(source, SealFiles.getPayloadsPath(1, 1, PERIOD));
    bundle.copyResults(source);
    assertResult(1, "journal 1 entry 1 was altered", bundle.directory());
  }

  @Test
  void rejectsAHiddenLateReading() throws IOException {
    var bundle = new ForgedBundle(honest.secondPeriod());
    bundle.replaceSeal(new long[] {PERIOD + 1}, bundle.readSeal().carriedStateDigest());
    assertResult(1, "periods omits period " + PERIOD, honest.firstPeriod(), bundle.directory());
  }

  @Test
  void rejectsAReadingCountedTwice() throws IOException {
    new ForgedBundle(honest.firstPeriod())
        .copyResults(publishHistory(Variation.DUPLICATE_IN_ANOTHER_SECOND).firstPeriod());
    assertResult(1, "batteries.csv: line 2 is 'battery-0,north,2,", honest.firstPeriod());
  }

  @Test
  void rejectsAWithheldRevision() {
    assertResult(1, "withheld revision", honest.firstPeriod(), honest.secondPeriod());
  }

  @Test
  void rejectsARulesetThatWasNotJournaled() throws IOException {
    new ForgedBundle(honest.firstPeriod())
        .copyResults(publishHistory(Variation.LENIENT_RULESET).firstPeriod());
    assertResult(1, "statement.json: /net_pence", honest.firstPeriod());
  }

  @Test
  void rejectsAJournaledRulesetThatWasNotAgreed() throws IOException {
    Path bundle = publishHistory(Variation.LENIENT_RULESET).firstPeriod();
    assertResult(0, "OK", bundle);
    assertResult(1, "is not among the pinned", bundle, "--ruleset", AGREED_RULESET.computeDigest());
  }

  @Test
  void rejectsCarriedStateThatDropsAnInstruction() throws IOException {
    var source = new ForgedBundle(publishHistory(Variation.OMITTED_INSTRUCTION).firstPeriod());
    var bundle = new ForgedBundle(honest.firstPeriod());
    bundle.copyFile(source.directory(), SealFiles.getCarriedStatePath(1));
    bundle.replaceSeal(bundle.readSeal().periods(), source.readSeal().carriedStateDigest());
    assertResult(1, "false carried state", bundle.directory());
  }

  @Test
  void rejectsAForkedHistory() throws IOException {
    History fork = publishHistory(Variation.LARGER_READING);
    assertResult(0, "OK", fork.firstPeriod().getParent());
    assertResult(
        1, "forked history", fork.correction(), "--checkpoint", honest.getLastCheckpoint());
    assertResult(1, "forked history", honest.secondPeriod(), fork.correction());
    assertResult(
        1,
        "no bundle covers the stored checkpoint",
        fork.firstPeriod(),
        "--checkpoint",
        honest.getLastCheckpoint());
  }

  @Test
  void rejectsAnOmittedInstruction() throws IOException {
    Path bundles = publishHistory(Variation.OMITTED_INSTRUCTION).firstPeriod().getParent();
    assertResult(0, "OK", bundles);
    assertResult(
        1,
        "acknowledged instruction undelivered is omitted",
        bundles,
        "--receipts",
        honest.receiptsFile());
  }

  @ParameterizedTest
  @CsvSource({
    "HIGHER_PRICE,request digest",
    "HIGHER_POWER,request digest",
    "LONGER_DURATION,request digest",
    "OTHER_REGION,request digest",
    "LATER_START,start_ms",
    "OMITTED_REGION,omits east"
  })
  void rejectsAnInstructionThatDiffersFromItsRequest(Variation variation, String expectedText)
      throws IOException {
    History history = publishHistory(variation);
    assertResult(1, expectedText, history.firstPeriod(), "--receipts", history.receiptsFile());
  }

  @Test
  void rejectsAReceiptThatNamesAnotherEntry() throws IOException {
    Path bundle = publishHistory(Variation.OMITTED_INSTRUCTION).firstPeriod();
    byte[] headers = Files.readAllBytes(bundle.resolve(SealFiles.getHeadersPath(1, 0)));
    EntryHeader consensusEntry = EntryHeader.decode(headers, 0);
    EntryHeader instruction = EntryHeader.decode(headers, headers.length - EntryHeader.BYTES);
    assertResult(
        0,
        "Receipts: 1 found",
        bundle,
        "--receipts",
        writeReceipt("delivered", instruction, REQUESTS.getFirst().computeDigest()));
    for (Path receiptFile :
        List.of(
            writeReceipt("undelivered", consensusEntry, Digest.ZERO),
            writeReceipt("undelivered", instruction, Digest.ZERO),
            writeReceipt("delivered", instruction, Digest.compute(new byte[1])))) {
      assertResult(1, "delivered is omitted", bundle, "--receipts", receiptFile);
    }
  }

  @Test
  void rejectsTwoKeysOfOneSettler() throws IOException {
    Files.writeString(trustFile, Files.readString(trustFile).replace("settler-1", "settler-0"));
    assertResult(
        1,
        "attestation.json: expected valid signatures of 2 distinct settlers",
        honest.firstPeriod());
  }

  private History publishHistory(Variation variation) throws IOException {
    Path root = directory.resolve(variation.name());
    var settler = new SyntheticSettler(root.resolve("store"), 1);
    var receipts = new ArrayList<String>();

    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, PERIOD * PERIOD_SECONDS, 1),
            variation == Variation.LENIENT_RULESET ? LENIENT_RULESET : AGREED_RULESET,
            entry -> {
              settler.appendEntry(entry);
              if (entry.header().type() == DispatchEntryType.INSTRUCTION.getNumber()) {
                Receipt receipt =
                    Receipt.sign(
                        BundleSigner.CLUSTER_ID,
                        REQUESTS.get(receipts.size()).instructionId(),
                        entry.header().index(),
                        entry.header().computeHash(),
                        REQUESTS.get(receipts.size()).computeDigest(),
                        API_KEY);
                receipts.add(receipt.toJson().toString());
              }
            });
    journals.enrolBatteries("north", 0, 1, PERIOD * PERIOD_SECONDS);
    journals.enrolBatteries("east", 0, 1, PERIOD * PERIOD_SECONDS);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    long instructionIndex = journals.appendEntry(createInstruction(REQUESTS.get(0), variation));
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD) + 30_000);
    if (variation != Variation.OMITTED_INSTRUCTION) {
      journals.appendEntry(createInstruction(REQUESTS.get(1), variation));
    }
    int joules = variation == Variation.LARGER_READING ? 900_000 : 800_000;
    int repeatedSecond = variation == Variation.DUPLICATE_IN_ANOTHER_SECOND ? 1 : 0;
    journals.appendReadings(0, PERIOD, encodeReading(0, joules, instructionIndex));
    journals.appendReadings(0, PERIOD, encodeReading(repeatedSecond, joules, instructionIndex));
    journals.sealPeriods(PERIOD);
    journals.appendReadings(0, PERIOD, encodeReading(5, -joules, instructionIndex));
    journals.appendReadings(0, PERIOD + 1, encodeReading(0, 0, instructionIndex));
    journals.sealPeriods(PERIOD + 1);
    var bundles = new ArrayList<Path>();
    for (SettledStatement statement : settler.settleNewSeals()) {
      bundles.add(settler.writeBundle(statement, root.resolve("bundles")));
    }
    return new History(
        bundles.get(0),
        bundles.get(1),
        bundles.get(2),
        Files.write(root.resolve("receipts.jsonl"), receipts));
  }

  /** Returns an entry that has the true digest of {@code request}, whatever its other fields. */
  private static Instruction createInstruction(InstructionRequest request, Variation variation) {
    long watts = request.totalWatts()[0] + (variation == Variation.HIGHER_POWER ? 1 : 0);
    boolean requestsAllRegions = request.regionIds().isEmpty();
    var regions = new ArrayList<RegionSplit>();
    regions.add(
        SyntheticJournals.splitLevels(
            variation == Variation.OTHER_REGION && !requestsAllRegions ? 1 : 0, watts, watts));
    if (requestsAllRegions && variation != Variation.OMITTED_REGION) {
      regions.add(SyntheticJournals.splitLevels(1, 0, 0));
    }
    return new Instruction(
        request.instructionId(),
        "operator:example",
        request.computeDigest(),
        request.issuedAtMillis(),
        request.price() + (variation == Variation.HIGHER_PRICE ? 1 : 0),
        requestsAllRegions,
        request.startAtMillis(),
        request.issuedAtMillis() + (variation == Variation.LATER_START ? 1 : 0),
        new int[] {
          0, request.getDurationMillis() + (variation == Variation.LONGER_DURATION ? 1 : 0)
        },
        new long[] {watts, watts},
        regions);
  }

  private Path writeReceipt(String instructionId, EntryHeader header, Digest requestDigest)
      throws IOException {
    Receipt receipt =
        Receipt.sign(
            BundleSigner.CLUSTER_ID,
            instructionId,
            header.index(),
            header.computeHash(),
            requestDigest,
            API_KEY);
    return Files.writeString(
        Files.createTempFile(directory, "receipt", ".json"), receipt.toJson().toString());
  }

  private static byte[] encodeReading(int secondOffset, int joules, long instructionIndex) {
    var batch = new ReadingBatchBuilder();
    batch.addReading(0, secondOffset, joules, instructionIndex);
    return batch.encode();
  }

  private void assertResult(int expectedStatus, String expectedText, Object... arguments) {
    verifier
        .verifyBundles(
            Stream.concat(Stream.of(arguments), Stream.of("--trust", trustFile)).toArray())
        .assertResult(expectedStatus, expectedText);
  }
}
