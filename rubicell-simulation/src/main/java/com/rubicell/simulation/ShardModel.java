package com.rubicell.simulation;

import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.ShardRebalance;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The shards that may get a reading, computed independently of the gateways' shard map. */
final class ShardModel {
  private final RunContext context;
  private final FleetModel fleet;
  private final List<GatewayNode> gateways;
  private final NavigableMap<Long, ShardRebalance> rebalanceByIndex = new TreeMap<>();

  ShardModel(
      RunContext context,
      CommittedJournals journals,
      FleetModel fleet,
      List<GatewayNode> gateways) {
    this.context = context;
    this.fleet = fleet;
    this.gateways = gateways;
    journals.addDispatchListener(
        (header, payload) -> {
          if (payload instanceof ShardRebalance rebalance) {
            context.statistics().incrementCount("rebalances");
            Check.P3_READING.require(
                rebalance.effectivePeriod() * context.settings().periodSeconds() * 1000
                    > header.timeMillis(),
                () ->
                    "the rebalance at entry "
                        + header.index()
                        + " changes a period that has begun");
            rebalanceByIndex.put(header.index(), rebalance);
          }
        });
  }

  /**
   * Returns an index up to which every gateway that takes a reading from now on knows the
   * rebalances.
   */
  long computeKnownIndex() {
    long lastIndex = rebalanceByIndex.isEmpty() ? 0 : rebalanceByIndex.lastKey();
    return gateways.stream()
        .flatMapToLong(gateway -> gateway.findAppliedIndex().stream())
        .reduce(lastIndex, Math::min);
  }

  /** Returns the journals that a gateway may choose if it knows at least {@code knownIndex}. */
  Set<Integer> listJournalIds(String batteryId, long second, long knownIndex) {
    int batteryIndex = fleet.getBatteryIndex(batteryId);
    int enrolledJournalId = JournalIds.forShard(fleet.getShard(batteryId));
    var journalIds = new HashSet<>(Set.of(enrolledJournalId));
    rebalanceByIndex.forEach(
        (index, rebalance) -> {
          if (second / context.settings().periodSeconds() >= rebalance.effectivePeriod()) {
            if (index <= knownIndex) {
              journalIds.clear();
            }
            int[] endIndexes = rebalance.endIndexByShard();
            int shard = (int) Arrays.stream(endIndexes).filter(end -> end <= batteryIndex).count();
            journalIds.add(
                shard < endIndexes.length ? JournalIds.forShard(shard) : enrolledJournalId);
          }
        });
    return journalIds;
  }
}
