package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeliveryCollectorTest {
  @Test
  void returnsTheWholeBacklogOfASilentGatewayAtOnceInBoundedEntries() {
    var collector = new DeliveryCollector();
    int deliveryCount = 400;
    byte[] empty = {};
    for (int index = 1; index <= deliveryCount; index++) {
      collector.updateDelivery(
          new OpenDelivery(
              new DeliveryKey(0, index),
              1,
              1_000_000,
              1_000,
              false,
              empty,
              empty,
              empty,
              empty,
              empty,
              /* isReserveHold= */ false));
    }
    // These indexes precede the feed, so the gateway may have sent every setpoint: 50 MB of
    // bitmaps.
    var gateway = new ReportedGateway(new GatewayKey(0, 1), deliveryCount);

    Set<Long> journaledIndexes = new HashSet<>();
    for (SparseDeliveryEntry entry :
        collector.createEntries(List.of(), List.of(gateway), List.of(new BitSet()), 0)) {
      assertTrue(entry.encode().length < DeliveryCollector.MAX_ENTRY_BYTES + 200_000);
      for (SparseDeliveryEntry.Region region : entry.regions()) {
        assertEquals(1_000_000, BitSet.valueOf(region.delivery().unconfirmed()).cardinality());
        assertTrue(journaledIndexes.add(region.delivery().setpointIndex()));
      }
    }

    assertEquals(deliveryCount, journaledIndexes.size());
  }
}
