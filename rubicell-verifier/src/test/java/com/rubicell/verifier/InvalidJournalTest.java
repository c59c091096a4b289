package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.UnsettledBundle;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.bundle.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Journals whose hashes are all correct, but whose entries break a rule. Settlers and both
 * verifiers reject them.
 */
class InvalidJournalTest {
  private static final int[] ONE_MINUTE = {0, 60_000};

  private final List<Entry> entries = new ArrayList<>();
  @TempDir private Path directory;
  private SyntheticJournals journals;

  @BeforeEach
  void startJournals() {
    journals = WorkedExamples.startJournals(Ruleset.createDefault(1, 60), entries::add);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
  }

  @Test
  void rejectsSetpointsThatDoNotSumToTheLevel() {
    RegionSplit split = SyntheticJournals.splitLevels(0, 3000, 3000);
    journals.appendInstruction(
        "inflated",
        0,
        journals.getTimeMillis(),
        ONE_MINUTE,
        List.of(
            new RegionSplit(0, new long[] {3000, 3001}, split.columnIndexes(), split.columns())));
    assertRejected(
        "journal 0 entry 5: the setpoints of a region sum to [3000, 3000] W",
        "entry 5: level_w of region 0 is");
  }

  static List<Arguments> listInvalidTerms() {
    long[] none = {};
    return List.of(
        Arguments.of(3000, new long[] {0, 1}, none, 0, "sum to [3000, 3000] W", "level_w of"),
        Arguments.of(3000, none, new long[] {1, 0}, 0, "sum to [3000, 3000] W", "level_w of"),
        Arguments.of(
            -8_000,
            new long[] {4000, 4000},
            new long[] {15_000, 15_000},
            2,
            "held must",
            "of held"),
        Arguments.of(-40_000, none, new long[] {43_000, 43_000}, 1, "trim_w must", "trim_w is"));
  }

  /** The setpoint is 3,000 W. {@code held} is checked last, so its error shows valid sums. */
  @ParameterizedTest
  @MethodSource("listInvalidTerms")
  void rejectsInvalidTerms(
      long levelWatts,
      long[] releasedWatts,
      long[] trimWatts,
      int heldBitmap,
      String javaMessage,
      String pythonMessage) {
    entries.clear();
    journals = WorkedExamples.startJournals(Ruleset.createDefault(2, 60), entries::add);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    journals.useCurrentEntryTypes();
    RegionSplit split = SyntheticJournals.splitLevels(0, 3000, 3000);
    journals.appendInstruction(
        "trimmed",
        0,
        journals.getTimeMillis(),
        ONE_MINUTE,
        List.of(
            new RegionSplit(
                0,
                new long[] {levelWatts, levelWatts},
                split.columnIndexes(),
                split.columns(),
                releasedWatts,
                trimWatts,
                new byte[] {(byte) heldBitmap})));
    assertRejected(javaMessage, pythonMessage);
  }

  @Test
  void rejectsAnInstructionThatStartsBeforeItsEntry() {
    journals.appendInstruction(
        "backdated",
        0,
        journals.getTimeMillis() - 1,
        ONE_MINUTE,
        List.of(SyntheticJournals.splitLevels(0, 1, 1)));
    assertRejected("journal 0 entry 5: startMillis must be", "entry 5: start_ms is");
  }

  @Test
  void rejectsAnInstructionForAnUnknownRegion() {
    journals.appendConstantInstruction("elsewhere", 1, 3000, 60, 0);
    assertRejected("regionIndex must be", "count of last_instruction is 2");
  }

  @Test
  void rejectsARulesetForAPeriodThatHasBegun() {
    journals.appendRuleset(PERIOD, Ruleset.createDefault(1, 1800));
    assertRejected(
        "journal 0 entry 5: effectivePeriod must be after", "entry 5: effective_period is");
  }

  @Test
  void rejectsAnUnknownAlgorithmByName() {
    String json = "{\"algorithm\":\"pay-as-instructed/6\",\"parameters\":{}}";
    journals.appendEntry(
        new RulesetEntry(CALLER, PERIOD + 1, json.getBytes(StandardCharsets.UTF_8)));
    assertRejected("but was \"pay-as-instructed/6\"", "'pay-as-instructed/6' is unknown");
  }

  @Test
  void rejectsAMoveInAPeriodThatHasBegun() {
    journals.appendEntry(
        new BatteryMove(CALLER, PERIOD, List.of("south"), new int[] {0}, new int[] {1}));
    assertRejected(
        "journal 0 entry 5: effectivePeriod must be after", "entry 5: effective_period is");
  }

  @Test
  void rejectsAReadingRepeatedInAnotherShard() {
    var batch = new ReadingBatchBuilder();
    batch.addReading(0, 0, 3000, 0);
    byte[] payload = batch.encode();
    journals.addShard();
    journals.appendReadings(0, PERIOD, payload);
    journals.appendReadings(1, PERIOD, payload);
    assertRejected(
        "journal 2 entry 1: reading 0 names battery index 0, which is not enrolled in shard 1",
        "shard of battery battery-0 is 0, expected 1");
  }

  @Test
  void rejectsAMalformedReadingBatch() {
    journals.appendReadings(0, PERIOD, new byte[0]);
    assertRejected(
        "journal-1-period-911698.payloads: journal 1 entry 1", "payloads: entry 1: truncated");
  }

  @Test
  void rejectsAnAmountThatOverflows() {
    journals.appendConstantInstruction("overflow", 0, 10_000_000_000L, 1800, Long.MAX_VALUE);
    assertRejected("period 911698 cannot be settled", "amount_pence is");
  }

  @Test
  void rejectsAHouseholdOfAnUnknownBattery() {
    journals.appendEntry(new HouseholdChange(CALLER, PERIOD, new int[] {0}, List.of("h1")));
    journals.appendEntry(new HouseholdChange(CALLER, PERIOD, new int[] {7}, List.of("")));
    assertRejected("batteryIndex must be from 0 to 0, but was 7", "battery index is 7");
  }

  static List<DispatchEntry> listChanges() {
    return List.of(
        new RulesetEntry(CALLER, PERIOD, Ruleset.createDefault(1, 1800).toCanonicalJson()),
        new BatteryMove(CALLER, PERIOD, List.of("south"), new int[] {0}, new int[] {1}),
        new HouseholdChange(CALLER, PERIOD, new int[] {0}, List.of("h1")),
        new BatteryRetirement(CALLER, PERIOD, new int[] {0}));
  }

  /** A range's first time is compared with no earlier one, so the change seems to be in time. */
  @ParameterizedTest
  @MethodSource("listChanges")
  void rejectsABackdatedChangeToAClosedPeriod(DispatchEntry change) {
    Seal seal = journals.cutJournals(PERIOD, false);
    journals.appendBackdatedEntry(change, journals.getPeriodStartMillis(PERIOD - 1));
    journals.appendEntry(seal);
    journals.appendEntry(new SystemPrice(CALLER, PERIOD, 0));
    assertRejected("period 911698 is already closed", "period 911698 is already closed");
  }

  static List<Arguments> listInvalidVersion2Entries() {
    String noReturn = "cannot return to a /1 algorithm";
    String noRuleset = "no ruleset after the first";
    String noRestatement = "restatement cannot follow a /2 ruleset";
    byte[] firstVersion = Ruleset.createDefault(1, 60).toCanonicalJson();
    return List.of(
        Arguments.of(new RulesetEntry(CALLER, PERIOD + 1, firstVersion), noReturn),
        Arguments.of(new RulesetEntry(CALLER, PERIOD + 9, firstVersion), noReturn),
        Arguments.of(new RulesetWithdrawal(CALLER, PERIOD + 1), noReturn),
        Arguments.of(new RulesetWithdrawal(CALLER, PERIOD + 2), noRuleset),
        Arguments.of(
            new RatingRestatement(CALLER, 0, new int[] {9000}, new int[] {9000}), noRestatement),
        Arguments.of(
            new Cancellation(
                "a", CALLER, Digest.ZERO, 0, "b", 1, List.of(), List.of(), Optional.empty()),
            "type 44 needs a /2 ruleset"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidVersion2Entries")
  void rejectsAnEntryAfterTheUpgradeIsJournaled(DispatchEntry entry, String expectedMessage) {
    journals.appendRuleset(PERIOD + 1, Ruleset.createDefault(2, 60));
    journals.appendRuleset(PERIOD + 5, Ruleset.createDefault(2, 30));
    journals.appendEntry(entry);
    assertRejected(expectedMessage, expectedMessage);
  }

  static List<DispatchEntry> listEligibilityChanges() {
    var rating = new BatteryRating(9000, 9000, 1, "");
    return List.of(
        new RatingChange(CALLER, new int[] {0}, List.of(rating)),
        new Enrolment(
            CALLER, 0, List.of(), 1, List.of(new Enrolment.Battery("late", 0, 0, rating))));
  }

  @ParameterizedTest
  @MethodSource("listEligibilityChanges")
  void rejectsABackdatedEnrolmentOrRatingUnderVersion2(DispatchEntry change) {
    entries.clear();
    journals = WorkedExamples.startJournals(Ruleset.createDefault(2, 60), entries::add);
    Seal seal = journals.cutJournals(PERIOD, false);
    journals.appendBackdatedEntry(change, journals.getPeriodStartMillis(PERIOD - 1));
    journals.appendEntry(seal);
    journals.appendEntry(new SystemPrice(CALLER, PERIOD, 0));
    assertRejected("entry 5: time_ms must be from", "entry 5: time_ms is");
  }

  @Test
  void rejectsAMeterCorrectionThatNoOperatorApproved() {
    var proposal =
        new MeterCorrectionProposal(
            CALLER, "c1", "", List.of(new MeterCorrectionProposal.Row("battery-0", 0, 1, 0, 0)));
    byte[] payload = new MeterCorrection("operator:a", PERIOD, proposal).encode();
    journals.appendPayload(
        0,
        DispatchEntryType.METER_CORRECTION.getNumber(),
        PERIOD,
        new String(payload, StandardCharsets.ISO_8859_1)
            .replace("operator:a", "auditor:ab")
            .getBytes(StandardCharsets.ISO_8859_1));
    assertRejected("must be approved by an operator", "must be approved by an operator");
  }

  private void assertRejected(String expectedJavaMessage, String expectedPythonMessage) {
    journals.sealPeriods(journals.getNextOpenPeriod());
    try {
      var settler = new SyntheticSettler(directory.resolve("store"), 1);
      entries.forEach(settler::appendEntry);
      String message =
          assertThrows(VerificationException.class, settler::settleNewSeals).getMessage();
      assertTrue(message.contains(expectedJavaMessage), message);

      Path bundle = directory.resolve("bundle");
      UnsettledBundle.writeBundle(entries, PERIOD, bundle);
      Object[] arguments = {bundle, "--trust", BundleSigner.writeTrustFile(directory)};
      Verifier.JAVA.verifyBundles(arguments).assertResult(1, expectedJavaMessage);
      Verifier.PYTHON.verifyBundles(arguments).assertResult(1, expectedPythonMessage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
