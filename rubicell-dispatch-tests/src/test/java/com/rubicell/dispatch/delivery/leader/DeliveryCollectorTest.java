package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.DeliveryCluster;
import com.rubicell.dispatch.delivery.TestReplica;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeliveryCollectorTest {
  @Test
  void returnsTheWholeBacklogOfASilentGatewayAtOnceInBoundedEntries() {
    TestReplica host = new DeliveryCluster(1, 1, 1).awaitLeader();
    var ledger = new DeliveryLedger(host);
    int deliveryCount = 400;
    for (int index = 1; index <= deliveryCount; index++) {
      ledger.openDelivery(
          new RegionSetpoints(
              0,
              index,
              1,
              0,
              new int[] {0, 1_000},
              false,
              1_000_000,
              new byte[2],
              new byte[0],
              List::of),
          0);
    }
    var collector = new DeliveryCollector(host, ledger);
    var feedState = new FeedState();
    feedState.setAppliedEntry(1, deliveryCount);
    // These indexes precede the feed, so the gateway may have sent every setpoint: 50 MB of
    // bitmaps.
    var feed =
        new GatewayFeed(
            new GatewayKey(0, 1), feedState, host, host.environment, DeliveryCluster.SETTINGS);

    Set<Long> journaledIndexes = new HashSet<>();
    for (SparseDeliveryEntry entry : collector.abandonGateways(List.of(feed))) {
      assertTrue(entry.encode().length < DeliveryCollector.MAX_ENTRY_BYTES + 200_000);
      for (SparseDeliveryEntry.Region region : entry.regions()) {
        assertEquals(1_000_000, BitSet.valueOf(region.delivery().unconfirmed()).cardinality());
        assertTrue(journaledIndexes.add(region.delivery().setpointIndex()));
      }
    }

    assertEquals(deliveryCount, journaledIndexes.size());
  }
}
