package com.rubicell.dispatch.restriction;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import com.rubicell.protocol.VersionedCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShareLedgerTest {
  private final Fleet fleet = new Fleet(Fleet.Snapshot.EMPTY);
  private RestrictionLedger ledger = new RestrictionLedger(fleet, RestrictionLedger.Snapshot.EMPTY);

  @Test
  void appliesSharesThatExceedOneEntryWithTheirLastPartAlsoAfterASnapshot() {
    ZoneShares expected = createShares(1_700_000);
    assertTrue(expected.encode().length > JournalReplica.MAX_PAYLOAD_BYTES);
    for (ZoneSharesBatch part : ZoneSharesBatch.divideShares(List.of(expected), 1)) {
      assertTrue(part.encode().length < 512 << 10);
      assertEquals(Optional.empty(), ledger.getShares().findShares("z"));
      ledger.getShares().applyBatch(part);
      if (part.partIndex() == 2) {
        var codec = VersionedCodec.of(RestrictionLedger.Snapshot.class);
        ledger = new RestrictionLedger(fleet, codec.decode(codec.encode(ledger.captureSnapshot())));
      }
    }
    assertArrayEquals(expected.encode(), ledger.getShares().findShares("z").orElseThrow().encode());
  }

  @Test
  void discardsThePartsOfABrokenSequence() {
    List<ZoneShares> zones = List.of(createShares(60_000));
    List<ZoneSharesBatch> first = ZoneSharesBatch.divideShares(zones, 1);
    List<ZoneSharesBatch> second = ZoneSharesBatch.divideShares(zones, 2);

    List.of(first.get(0), second.get(1), second.get(2), first.get(0), first.get(2), first.get(0))
        .forEach(ledger.getShares()::applyBatch);

    assertEquals(Optional.empty(), ledger.getShares().findShares("z"));
    second.forEach(ledger.getShares()::applyBatch);
    assertEquals(60_000, ledger.getShares().findShares("z").orElseThrow().batteryIndexes().length);
  }

  private static ZoneShares createShares(int batteryCount) {
    long[] exportShares = new long[batteryCount];
    long[] importShares = new long[batteryCount];
    Arrays.setAll(exportShares, i -> i);
    Arrays.fill(importShares, ZoneShares.WHOLE / batteryCount);
    return new ZoneShares(
        "z", 0, IntStream.range(0, batteryCount).toArray(), exportShares, importShares);
  }
}
