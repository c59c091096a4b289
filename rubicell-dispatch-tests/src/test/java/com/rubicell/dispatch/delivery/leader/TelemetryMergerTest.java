package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.delivery.message.RecentBatteries;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.OwnUseTable;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TelemetryMergerTest {

  private final TelemetryMerger merger = new TelemetryMerger();

  /** Battery 0 has a journaled own use of 700 W and readings of 1,000 W. Battery 1 is offline. */
  @Test
  void countsEachHomeOnce() {
    var table = new OwnUseTable();
    table.setValue(0, 700);
    table.setValue(1, 30);
    merger.replaceOwnUse(0, table);
    assertEquals(730, sumUninstructedWatts());

    var former = new ReportedGateway(new GatewayKey(0, 1), 1);
    var states = new OffsetValues(new int[] {0}, new byte[] {OwnUseState.MEASURED});
    merger.applySteadyOffsets(former, new OffsetValues.Delta(0, new int[0], states));
    merger.replaceSummary(former, createSummary(List.of()));
    assertEquals(1_030, sumUninstructedWatts());

    var next = new ReportedGateway(new GatewayKey(1, 1), 1);
    var arrival = new RecentBatteries.Battery(0, 1_000, 0, 1_000, 0, OwnUseState.UNSETTLED, false);
    merger.replaceSummary(next, createSummary(List.of(arrival)));
    assertEquals(1_030, sumUninstructedWatts());

    merger.removeGateway(former);
    assertEquals(1_030, sumUninstructedWatts());

    merger.removeGateway(next);
    assertEquals(730, sumUninstructedWatts());
  }

  private long sumUninstructedWatts() {
    return merger.publishChangedRegions(2).getFirst().telemetry().sumUninstructedWatts();
  }

  private static RegionSummary createSummary(List<RecentBatteries.Battery> recent) {
    return new RegionSummary(
        0,
        1_000,
        1,
        RegionOutput.ofPowers(0, 1_000, 0),
        0,
        0,
        RecentBatteries.create(recent),
        0,
        0);
  }
}
