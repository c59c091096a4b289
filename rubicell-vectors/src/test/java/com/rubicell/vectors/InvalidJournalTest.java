package com.rubicell.vectors;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.verifier.bundle.VerificationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Journals whose hashes are all correct, but whose entries break a rule. No settler signs them. */
class InvalidJournalTest {
  private static final int[] ONE_MINUTE = {0, 60_000};

  private SyntheticSettler settler;
  private SyntheticJournals journals;

  @BeforeEach
  void startJournals(@TempDir Path directory) throws IOException {
    settler = new SyntheticSettler(directory, 1);
    journals = WorkedExamples.startJournals(Ruleset.createDefault(60), settler::appendEntry);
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
    assertRejected("journal 0 entry 5: the setpoints of a region sum to [3000, 3000] W");
  }

  @Test
  void rejectsAnInstructionThatStartsBeforeItsEntry() {
    journals.appendInstruction(
        "backdated",
        0,
        journals.getTimeMillis() - 1,
        ONE_MINUTE,
        List.of(SyntheticJournals.splitLevels(0, 1, 1)));
    assertRejected("journal 0 entry 5: startMillis must be");
  }

  @Test
  void rejectsAnInstructionForAnUnknownRegion() {
    journals.appendConstantInstruction("elsewhere", 1, 3000, 60, 0);
    assertRejected("regionIndex must be");
  }

  @Test
  void rejectsARulesetForAPeriodThatHasBegun() {
    journals.appendRuleset(PERIOD, Ruleset.createDefault(1800));
    assertRejected("journal 0 entry 5: effectivePeriod must be after");
  }

  @Test
  void rejectsAnUnknownAlgorithmByName() {
    String json = "{\"algorithm\":\"pay-as-instructed/2\",\"parameters\":{}}";
    journals.appendEntry(
        new RulesetEntry(CALLER, PERIOD + 1, json.getBytes(StandardCharsets.UTF_8)));
    assertRejected("but was \"pay-as-instructed/2\"");
  }

  @Test
  void rejectsAMoveInAPeriodThatHasBegun() {
    journals.appendEntry(
        new BatteryMove(CALLER, PERIOD, List.of("south"), new int[] {0}, new int[] {1}));
    assertRejected("journal 0 entry 5: effectivePeriod must be after");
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
        "journal 2 entry 1: reading 0 names battery index 0, which is not enrolled in shard 1");
  }

  @Test
  void rejectsAMalformedReadingBatch() {
    journals.appendReadings(0, PERIOD, new byte[0]);
    assertRejected("journal-1-period-911698.payloads: journal 1 entry 1");
  }

  @Test
  void rejectsAnAmountThatOverflows() {
    journals.appendConstantInstruction("overflow", 0, 10_000_000_000L, 1800, Long.MAX_VALUE);
    assertRejected("period 911698 cannot be settled");
  }

  private void assertRejected(String expectedMessagePart) {
    journals.sealPeriods(PERIOD);
    String message =
        assertThrows(VerificationException.class, settler::settleNewSeals).getMessage();
    assertTrue(message.contains(expectedMessagePart), message);
  }
}
