package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.MarketImportRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** The records of recent market imports, oldest first. */
final class ImportHistory {
  /** As long as a command waits for an import. */
  static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(6);

  /** Bounds the snapshot. It is twelve days of prices for 330 regions. */
  static final int MAX_CHANGE_COUNT = 200_000;

  private record Key(long importId, long period) {}

  private final SequencedMap<Key, MarketImportRecord> records = new LinkedHashMap<>();
  private int changeCount;

  List<MarketImportRecord> captureSnapshot() {
    return List.copyOf(records.values());
  }

  /** Replaces any record of the same import and period. */
  void addRecord(MarketImportRecord record) {
    MarketImportRecord replaced =
        records.putLast(new Key(record.importId(), record.period()), record);
    changeCount += record.changes().size() - (replaced == null ? 0 : replaced.changes().size());
    while (changeCount > MAX_CHANGE_COUNT) {
      removeOldestRecord();
    }
  }

  Optional<MarketImportRecord> findRecord(long importId, long period) {
    return Optional.ofNullable(records.get(new Key(importId, period)));
  }

  void removeExpiredRecords(long currentPeriod) {
    while (!records.isEmpty()
        && records.firstEntry().getValue().lastRetainedPeriod() < currentPeriod) {
      removeOldestRecord();
    }
  }

  private void removeOldestRecord() {
    changeCount -= records.pollFirstEntry().getValue().changes().size();
  }
}
