package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What both verifiers report about a booking that was accepted before the period of one bundle. */
class BookingAuditTest {
  private static final long BOOKED_PERIOD = PERIOD + 2;
  private static final Ruleset GB_BALANCING = new Ruleset.GbBalancing(2, 0, 30);

  @TempDir private Path directory;
  private SyntheticSettler settler;
  private SyntheticJournals journals;

  @Test
  void aCancelledBookingThatIsBilledNeedsAReceipt() throws IOException {
    startJournals(GB_BALANCING);
    journals.appendCancellation("booking", appendBooking());
    Path bundle = writeBundle();

    assertResult(
        1,
        "No receipt: instruction booking (entry 6) is billed 250 pence",
        bundle,
        "--receipts",
        createReceiptsFile());
  }

  /** The instruction is a bid of 10 MJ at 100 GBP/MWh. */
  @ParameterizedTest
  @CsvSource({"hold, -28", Instruction.RESTORE_ID_PREFIX + "2, 0"})
  void billsZeroWattsAgainstTheBaselineUnlessARestoreWroteThem(
      String instructionId, int expectedPence) throws IOException {
    startJournals(GB_BALANCING);
    journals.useCurrentEntryTypes();
    journals.appendEntry(
        new Baseline(
            CALLER,
            BOOKED_PERIOD,
            List.of(new Baseline.Segment(0, 0, 1800, 1_000_000, 1_000_000))));
    journals.appendBooking(instructionId, journals.getPeriodStartMillis(BOOKED_PERIOD), 0, 10, 0);

    assertResult(
        1,
        instructionId + " (entry 7) is billed " + expectedPence + " pence",
        writeBundle(),
        "--receipts",
        createReceiptsFile());
  }

  /** Restores up to format version 6 wrote type 24, which keeps its result. */
  @ParameterizedTest
  @CsvSource({
    "administrator:restore, true, 0, OK",
    "administrator:restore, false, 1, booking (entry 6) is billed 250 pence",
    "operator:example, true, 1, booking (entry 6) is billed 250 pence"
  })
  void doesNotBillABookingThatARestoreEnded(
      String caller, boolean isSpanInstruction, int expectedStatus, String expectedText)
      throws IOException {
    startJournals(GB_BALANCING);
    appendBooking();
    long timeMillis = journals.getPeriodStartMillis(BOOKED_PERIOD - 1);
    var cease =
        new Instruction(
            Instruction.RESTORE_ID_PREFIX + "2",
            caller,
            Digest.ZERO,
            timeMillis,
            0,
            true,
            Optional.empty(),
            timeMillis,
            new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
            new long[2],
            List.of(
                new RegionSplit(
                    0, new long[2], new byte[2], List.of(IntColumn.encode(new int[1])))));
    journals.appendEntry(isSpanInstruction ? SpanInstruction.of(cease) : cease);

    assertResult(expectedStatus, expectedText, writeBundle(), "--receipts", createReceiptsFile());
  }

  @Test
  void explainsACancelledBookingThatIsBilled() throws IOException {
    startJournals(GB_BALANCING);
    journals.appendCancellation("booking", appendBooking());
    Path bundle = writeBundle();

    VerifierRun.runCommand("explain", bundle, "--region", "north").assertResult(0, "booking");
    VerifierRun.runCommand("explain", bundle, "--instruction", "booking")
        .assertResult(0, "1000000 W at 10000 ms");
  }

  @Test
  void aReplacedBookingNeedsAReceiptUnderTheFirstVersion() throws IOException {
    startJournals(new Ruleset.GbBalancing(1, 0, 30));
    appendBooking();
    journals.appendConstantInstruction("cease", 0, 0, 1, 0);

    assertResult(
        1,
        "No receipt: instruction booking (entry 6) is billed 250 pence",
        writeBundle(),
        "--receipts",
        createReceiptsFile());
  }

  @Test
  void aBundleAloneExposesASwitchFromTheDefaultAlgorithm() throws IOException {
    startJournals(Ruleset.createDefault(3, 60));
    appendBooking();
    journals.appendRuleset(BOOKED_PERIOD, GB_BALANCING);

    assertResult(
        1,
        "is settled with gb-balancing/2, but instruction booking (entry 6) was accepted under pay-as-instructed/",
        writeBundle());
  }

  @Test
  void receiptsExposeASwitchBetweenSecondVersions() throws IOException {
    startJournals(Ruleset.createDefault(2, 60));
    appendBooking();
    journals.appendRuleset(BOOKED_PERIOD, GB_BALANCING);

    assertResult(
        1,
        "was accepted under pay-as-instructed/2",
        writeBundle(),
        "--receipts",
        createReceiptsFile());
  }

  @Test
  void exposesAWithdrawalThatErasesACancelledBooking() throws IOException {
    startJournals(Ruleset.createDefault(3, 60));
    journals.appendRuleset(BOOKED_PERIOD, GB_BALANCING);
    journals.appendCancellation("booking", appendBooking());
    journals.appendEntry(new RulesetWithdrawal(CALLER, BOOKED_PERIOD));

    assertResult(1, "was accepted under gb-balancing/2", writeBundle());
  }

  @Test
  void listsAChangeOfParameters() throws IOException {
    startJournals(Ruleset.createDefault(3, 60));
    appendBooking();
    journals.appendRuleset(BOOKED_PERIOD, Ruleset.createDefault(3, 30));

    assertResult(
        0, "ruleset changed after an instruction was accepted: " + BOOKED_PERIOD, writeBundle());
  }

  @Test
  void acceptsASwitchBeforeTheBooking() throws IOException {
    startJournals(Ruleset.createDefault(3, 60));
    journals.appendCancellation("booking", appendBooking());
    journals.appendRuleset(BOOKED_PERIOD, GB_BALANCING);
    appendBooking();

    assertResult(0, "OK", writeBundle());
  }

  private void startJournals(Ruleset ruleset) throws IOException {
    settler = new SyntheticSettler(directory.resolve("store"), 1);
    journals = WorkedExamples.startJournals(ruleset, settler::appendEntry);
    journals.appendEntry(
        new BidOfferPrices(
            CALLER,
            BOOKED_PERIOD,
            List.of(new BidOfferPrices.RegionPrices(0, 100_000_000, 10_000_000))));
  }

  private long appendBooking() {
    return journals.appendBooking(
        "booking", journals.getPeriodStartMillis(BOOKED_PERIOD), 1_000_000, 10, 10_000_000);
  }

  private Path writeBundle() throws IOException {
    journals.sealPeriods(BOOKED_PERIOD - 1);
    journals.sealPeriods(BOOKED_PERIOD);
    SettledStatement statement = settler.settleNewSeals().getLast();
    return settler.writeBundle(statement, directory);
  }

  private Path createReceiptsFile() throws IOException {
    return Files.createFile(directory.resolve("receipts.jsonl"));
  }

  private void assertResult(int expectedStatus, String expectedText, Object... options)
      throws IOException {
    var reports = new ArrayList<String>();
    for (Verifier verifier : Verifier.values()) {
      var arguments = new ArrayList<>(List.of(options));
      arguments.addAll(List.of("--trust", BundleSigner.writeTrustFile(directory)));
      verifier.verifyBundles(arguments.toArray()).assertResult(expectedStatus, expectedText);
      arguments.add("--json");
      reports.add(
          verifier.verifyBundles(arguments.toArray()).output().lines().findFirst().orElseThrow());
    }
    assertEquals(reports.getFirst(), reports.getLast());
  }
}
