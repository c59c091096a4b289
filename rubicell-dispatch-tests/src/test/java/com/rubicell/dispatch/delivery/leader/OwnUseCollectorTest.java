package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.OwnUseEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OwnUseCollectorTest {

  private static final int REGION_SIZE = 7_000;

  private final OwnUseCollector collector = new OwnUseCollector();
  private final List<OwnUseTable> tables = List.of(new OwnUseTable(), new OwnUseTable());

  @Test
  void givesEveryBatteryItsTurnWhileAllKeepChanging() {
    for (int round = 0; round < 3; round++) {
      reportAll(100 + round);
      long timeMillis = (long) round * OwnUseCollector.ENTRY_INTERVAL_MILLIS;

      assertEquals(
          OwnUseEntry.MAX_BATTERY_COUNT,
          applyEntry(collector.createEntry(tables::get, timeMillis).orElseThrow()));
      assertTrue(collector.createEntry(tables::get, timeMillis + 1).isEmpty());
    }

    tables.forEach(table -> assertEquals(REGION_SIZE, table.countKnown()));
  }

  @Test
  void takesAllValuesAtOnceInBoundedEntries() {
    reportAll(100);

    assertEquals(
        List.of(5_000, 5_000, 4_000),
        collector.createAllEntries(tables::get).stream().map(this::applyEntry).toList());
  }

  @Test
  void omitsUnchangedValues() {
    tables.forEach(table -> IntStream.range(0, REGION_SIZE).forEach(i -> table.setValue(i, 0)));

    reportAll(0);

    assertTrue(collector.createEntry(tables::get, 0).isEmpty());
  }

  private void reportAll(int watts) {
    for (int regionIndex = 0; regionIndex < tables.size(); regionIndex++) {
      for (int offset = 0; offset < REGION_SIZE; offset++) {
        collector.addValue(regionIndex, offset, watts);
      }
    }
  }

  /** Returns the number of values. */
  private int applyEntry(OwnUseEntry entry) {
    int valueCount = 0;
    for (OwnUseEntry.Region region : entry.regions()) {
      int[] offsets = IntColumn.decode(region.offsets());
      int[] watts = IntColumn.decode(region.watts());
      for (int row = 0; row < offsets.length; row++) {
        tables.get(region.regionIndex()).setValue(offsets[row], watts[row]);
      }
      valueCount += offsets.length;
    }
    return valueCount;
  }
}
