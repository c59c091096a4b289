package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply.CommandResult;
import com.rubicell.dispatch.request.DispatchReply.Committed;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import com.rubicell.protocol.Digest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeterCorrectionApprovalTest {
  private static final int PERIOD_SECONDS = DispatchFixture.PERIOD_SECONDS;
  private static final long START_SECOND = DispatchFixture.SETTINGS.settlementStartSecond();

  private final DispatchFixture fixture = new DispatchFixture(1);

  MeterCorrectionApprovalTest() {
    fixture.importRows(DispatchFixture.createRows("north", 2), false);
    fixture.runForMillis(4_000L * PERIOD_SECONDS);
  }

  @Test
  void journalsEachPeriodOnceAfterTheApprovalThroughAChangeOfLeader() {
    var proposal =
        new MeterCorrectionProposal(
            "administrator:test",
            "c1",
            "faulty meter",
            List.of(
                createRow("north-1", 2 * PERIOD_SECONDS + 1, 3 * PERIOD_SECONDS + 1),
                createRow("north-0", 0, PERIOD_SECONDS)));
    assertInstanceOf(Committed.class, fixture.appendEntry(proposal));
    fixture.runForMillis(1_000);
    assertEquals(List.of(), listCorrectedPeriods());

    assertInstanceOf(Committed.class, decideCorrection(Optional.of(proposal.computeDigest())));
    fixture.restartReplica(fixture.awaitLeader());
    fixture.runForMillis(5_000);
    assertInstanceOf(Committed.class, fixture.appendEntry(proposal));
    assertInstanceOf(Committed.class, decideCorrection(Optional.of(proposal.computeDigest())));
    fixture.runForMillis(1_000);

    assertEquals(List.of(0L, 2L, 3L), listCorrectedPeriods());
    assertRejected("already approved by operator:test", decideCorrection(Optional.empty()));
  }

  @Test
  void journalsNothingForAnotherDigestOrAfterARejection() {
    MeterCorrectionProposal proposal = createProposal(createRow("north-0", 0, 1));
    assertRejected(
        "there is no correction c1", decideCorrection(Optional.of(proposal.computeDigest())));
    fixture.appendEntry(proposal);

    assertRejected(
        "already names another", fixture.appendEntry(createProposal(createRow("north-0", 0, 2))));
    assertRejected("is not that of correction c1", decideCorrection(Optional.of(Digest.ZERO)));
    assertRejected(
        "may not send",
        fixture.appendEntry(
            new MeterCorrection("operator:test", START_SECOND / PERIOD_SECONDS, proposal)));
    assertInstanceOf(Committed.class, decideCorrection(Optional.empty()));
    assertRejected("already rejected", decideCorrection(Optional.of(proposal.computeDigest())));
    assertEquals(List.of(), listCorrectedPeriods());
  }

  @Test
  void keepsARejectionAfterAHundredLaterCorrections() {
    MeterCorrectionProposal first = createProposal(createRow("north-0", 0, 1));
    for (int number = 1; number <= 101; number++) {
      String correctionId = "c" + number;
      fixture.appendEntry(
          new MeterCorrectionProposal(first.caller(), correctionId, first.reason(), first.rows()));
      fixture.appendEntry(
          new MeterCorrectionDecision("operator:test", correctionId, Optional.empty()));
    }
    fixture.restartReplica(fixture.awaitLeader());
    fixture.runForMillis(2_000L * PERIOD_SECONDS);

    assertRejected("c1 was already rejected by operator:test", fixture.appendEntry(first));
  }

  @ParameterizedTest
  @CsvSource({
    "absent, 0, 1, is not enrolled",
    "north-0, -1, 1, must be from",
    "north-0, 0, 9999, must be from"
  })
  void refusesAnInvalidRow(String batteryId, int startOffset, int endOffset, String expectedText) {
    assertRejected(
        expectedText,
        fixture.appendEntry(createProposal(createRow(batteryId, startOffset, endOffset))));
  }

  @Test
  void refusesAPeriodOfAnOlderAlgorithm() {
    DispatchFixture released = DispatchFixture.createWithFleet(1, 3);

    assertRejected(
        "takes no meter correction",
        released.appendEntry(createProposal(createRow("north-0", 0, 1))));
  }

  private CommandResult decideCorrection(Optional<Digest> approvedDigest) {
    return fixture.appendEntry(new MeterCorrectionDecision("operator:test", "c1", approvedDigest));
  }

  private List<Long> listCorrectedPeriods() {
    return fixture.readEntries().stream()
        .map(Entry::header)
        .filter(header -> header.type() == DispatchEntryType.METER_CORRECTION.getNumber())
        .map(header -> header.period() - START_SECOND / PERIOD_SECONDS)
        .toList();
  }

  private static MeterCorrectionProposal createProposal(Row row) {
    return new MeterCorrectionProposal("administrator:test", "c1", "faulty meter", List.of(row));
  }

  private static Row createRow(String batteryId, int startOffset, int endOffset) {
    return new Row(batteryId, START_SECOND + startOffset, START_SECOND + endOffset, 500_000, 0);
  }

  private static void assertRejected(String expectedText, CommandResult result) {
    String detail = assertInstanceOf(Rejected.class, result).detail();
    assertTrue(detail.contains(expectedText), detail);
  }
}
