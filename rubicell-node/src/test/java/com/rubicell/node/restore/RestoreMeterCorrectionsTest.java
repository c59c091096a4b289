package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gap among the entries of two approved meter corrections of three periods each. */
class RestoreMeterCorrectionsTest extends RestoreFixture {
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

    assertEquals(expected, listCorrectionsAfterFirstLeader(readLog("dispatch-4")));
  }
}
