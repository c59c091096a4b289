package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  /** Entry 4 is the first approval, 6 the second, and 7 to 9 are the first correction's periods. */
  @ParameterizedTest(name = "entries 4 and {0} of {1} are lost")
  @CsvSource({"3, 12", "3, 8", "7, 12"})
  void keepsTheOrderOfALostApprovalAndOneBeforeItsPeriods(int otherLostIndex, int entryCount)
      throws IOException {
    var expected = new ArrayList<>(appendCorrection("first"));
    expected.addAll(appendCorrection("second"));
    List<Entry> original = List.copyOf(dispatchLog);
    dispatchLog.subList(2, dispatchLog.size()).clear();
    IntStream.of(3, 4, 8, 9, 5, 6, 7, 10, 11, 12)
        .limit(entryCount - 2)
        .forEach(
            index ->
                appendEntry(
                    dispatchLog, 1, DispatchEntry.decode(original.get(index - 1)).orElseThrow()));
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    damagePayload("dispatch-0", dispatchLog, 4);
    damagePayload("dispatch-0", dispatchLog, otherLostIndex);

    createRestorer(true).restoreCluster();

    assertEquals(expected, listCorrectionsAfterFirstLeader(readLog("dispatch-4")));
  }
}
