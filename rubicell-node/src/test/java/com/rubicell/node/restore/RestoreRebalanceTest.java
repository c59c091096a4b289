package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreRebalanceTest extends RestoreFixture {
  @Override
  int countListedShards() {
    return 2;
  }

  /** Entry 3 adds shard 1, and entry 4 moves the battery there. */
  @ParameterizedTest
  @CsvSource({"2,2", "3,1", "4,0"})
  void journalsTheLostEntriesThatAReadingInAnotherShardNeeds(int survivingCount, int repeatedCount)
      throws IOException {
    long period = settings.settlementStartSecond() / settings.periodSeconds() + 1;
    appendEntry(dispatchLog, 1, new ShardAddition("test", 1));
    appendEntry(dispatchLog, 1, new ShardRebalance("test", period, new int[] {0, 1}));
    var readings = new ReadingBatchBuilder();
    readings.addReading(0, 0, 100, 0);
    var addedShardLog = new ArrayList<Entry>();
    appendEntry(
        addedShardLog,
        JournalIds.forShard(1),
        1,
        ReadingBatch.ENTRY_TYPE,
        period,
        readings.encode());
    for (String node : List.of("dispatch-0", "dispatch-1", "dispatch-2")) {
      writeReplica(node, dispatchLog.subList(0, survivingCount), survivingCount);
    }
    writeReplica("metering-1-0", addedShardLog, 1);

    RestoreReport report = createRestorer(false).restoreCluster();

    assertEquals(repeatedCount == 0, report.journals().getFirst().complete());

    assertLogStartsWith(addedShardLog, "metering-1-1");
    var callers = new ArrayList<String>();
    for (Entry entry : readLog("dispatch-1")) {
      DispatchEntry payload = DispatchEntry.decode(entry).orElse(null);
      if (payload instanceof ShardAddition addition) {
        callers.add(addition.caller());
      } else if (payload instanceof ShardRebalance rebalance) {
        callers.add(rebalance.caller());
        assertEquals(period, rebalance.effectivePeriod());
        assertArrayEquals(new int[] {0, 1}, rebalance.endIndexByShard());
      }
    }
    assertEquals(2, callers.size());
    assertEquals(repeatedCount, Collections.frequency(callers, ClusterRestorer.CALLER));
  }
}
