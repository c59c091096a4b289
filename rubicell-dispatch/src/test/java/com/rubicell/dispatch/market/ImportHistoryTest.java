package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.MarketImportRecord;
import com.rubicell.model.dispatch.MarketImportRecord.Change;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImportHistoryTest {
  private final ImportHistory history = new ImportHistory();

  @Test
  void forgetsTheOldestRecordsBeyondItsLimitAndAfterTheirPeriod() {
    int halfCount = ImportHistory.MAX_CHANGE_COUNT / 2;
    addRecord(1, 10, halfCount);
    addRecord(2, 10, halfCount);
    addRecord(1, 11, halfCount);
    assertEquals(List.of(2L, 1L), listImportIds());

    addRecord(3, 12, 1);
    history.removeExpiredRecords(11);
    assertEquals(List.of(1L, 3L), listImportIds());

    history.removeExpiredRecords(12);
    assertEquals(List.of(3L), listImportIds());
  }

  private void addRecord(long importId, long lastRetainedPeriod, int changeCount) {
    var change = new Change(0, /* isAdded= */ true, List.of(), List.of());
    history.addRecord(
        new MarketImportRecord(
            importId, 0, lastRetainedPeriod, Collections.nCopies(changeCount, change)));
  }

  private List<Long> listImportIds() {
    return history.captureSnapshot().stream().map(MarketImportRecord::importId).toList();
  }
}
