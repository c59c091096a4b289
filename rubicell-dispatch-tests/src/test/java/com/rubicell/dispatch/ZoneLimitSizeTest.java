package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionParts;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The entries that zone limits cause are few and small, whatever the size of the zones. */
final class ZoneLimitSizeTest {
  private static final int BATTERY_COUNT = 30_000;

  private final DispatchFixture fixture = new DispatchFixture(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void journalsSharesInBoundedEntries(int zoneCount) {
    importZones(zoneCount);
    // It has the last share of the last zone.
    fixture.connectBattery("b" + (BATTERY_COUNT - 1), 12_500);
    fixture.runForMillis(3_000);
    long endMillis = fixture.simulation.getTimeMillis() + 3_600_000;
    List<Restriction> limits =
        IntStream.range(0, zoneCount)
            .mapToObj(
                zone ->
                    new Restriction(
                        "limit-" + zone,
                        "z" + zone,
                        List.of(),
                        Optional.empty(),
                        endMillis,
                        Optional.of(3_000),
                        Optional.empty(),
                        Optional.empty()))
            .toList();

    assertInstanceOf(
        RestrictionsAdded.class,
        fixture.appendEntry(
            RestrictionParts.divideAddition(
                new RestrictionAddition("administrator:test", limits))));

    assertEquals(3_000, fixture.listRegions().getFirst().exportCapacityWatts());
    List<Entry> entries =
        fixture.readEntries().stream()
            .filter(entry -> DispatchEntryType.ZONE_SHARES.matchesHeaderType(entry.header().type()))
            .toList();
    assertTrue(entries.size() >= 2 && entries.size() <= 8, entries.size() + " entries");
    assertTrue(entries.stream().allMatch(entry -> entry.payload().length < 512 << 10));
  }

  private void importZones(int zoneCount) {
    for (int first = 0; first < BATTERY_COUNT; first += FleetImportPart.MAX_ROW_COUNT) {
      List<FleetImportPart.Row> rows =
          IntStream.range(first, Math.min(BATTERY_COUNT, first + FleetImportPart.MAX_ROW_COUNT))
              .mapToObj(
                  i ->
                      new FleetImportPart.Row(
                          "b" + i,
                          "north",
                          DispatchFixture.RATING,
                          Optional.empty(),
                          Optional.of("z" + i % zoneCount),
                          Optional.empty()))
              .toList();
      assertInstanceOf(DispatchReply.Imported.class, fixture.importRows(rows, false));
    }
  }
}
