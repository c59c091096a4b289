package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.market.MeterCorrectionLedger;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gap among the entries of two approved meter corrections of three periods each. */
class RestoreMeterCorrectionsTest extends RestoreFixture {
  private static final int PERIOD_COUNT = 3;

  /** Entry 3 is the first proposal, 4 its approval, and 5 to 7 are its periods. */
  @ParameterizedTest(name = "entries {0} to {1} are lost")
  @CsvSource({"3, 3", "4, 4", "5, 5", "6, 6", "7, 7", "3, 5", "3, 6", "4, 6", "7, 9", "6, 10"})
  void appliesEachPeriodOnceInTheOrderOfApproval(int firstLostIndex, int lastLostIndex)
      throws IOException {
    var expected = new ArrayList<>(appendCorrection("first"));
    expected.addAll(appendCorrection("second"));
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    for (int index = firstLostIndex; index <= lastLostIndex; index++) {
      damagePayload("dispatch-0", dispatchLog, index);
    }

    createRestorer(true).restoreCluster();

    assertEquals(expected, listCorrectionsAfterFirstLeader());
  }

  private List<MeterCorrection> appendCorrection(String correctionId) {
    long startSecond = settings.settlementStartSecond();
    long endSecond = startSecond + (long) PERIOD_COUNT * settings.periodSeconds();
    var proposal =
        new MeterCorrectionProposal(
            "test",
            correctionId,
            "",
            List.of(new MeterCorrectionProposal.Row("battery-0", startSecond, endSecond, 2, 1)));
    appendEntry(dispatchLog, 1, proposal);
    appendEntry(
        dispatchLog,
        1,
        new MeterCorrectionDecision(
            "operator:test", correctionId, Optional.of(proposal.computeDigest())));
    List<MeterCorrection> entries =
        LongStream.range(0, PERIOD_COUNT)
            .map(offset -> startSecond / settings.periodSeconds() + offset)
            .mapToObj(period -> new MeterCorrection("operator:test", period, proposal))
            .toList();
    entries.forEach(entry -> appendEntry(dispatchLog, 1, entry));
    return entries;
  }

  /** Returns the restored entries, followed by those that a leader finds due. */
  private List<MeterCorrection> listCorrectionsAfterFirstLeader() {
    var ledger = new MeterCorrectionLedger(settings.periodSeconds(), List.of());
    var corrections = new ArrayList<MeterCorrection>();
    for (DispatchEntry entry :
        readLog("dispatch-4").stream()
            .flatMap(entry -> DispatchEntry.decode(entry).stream())
            .toList()) {
      ledger.applyEntry(entry);
      if (entry instanceof MeterCorrection correction) {
        corrections.add(correction);
      }
    }
    while (ledger.findDueEntry().isPresent()) {
      corrections.add(ledger.findDueEntry().orElseThrow());
      ledger.applyEntry(corrections.getLast());
    }
    return corrections;
  }
}
