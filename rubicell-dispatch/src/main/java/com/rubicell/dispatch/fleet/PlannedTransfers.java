package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.UsableEnergy;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The leader's index, by region, of the moves and retirements that are journaled but not yet in
 * effect. All of them take effect at the start of the next period.
 */
public final class PlannedTransfers {
  /**
   * The sums of the transfers' energy are this old at most. Summing reads every battery that will
   * move, and a battery with an hour of storage needs 225 s to pass one charge level.
   */
  private static final long MAX_SUM_AGE_MILLIS = 10_000;

  private final DispatchState state;
  private final Map<Integer, Map<Integer, Transfer>> transfersBySource = new TreeMap<>();
  private final Map<Integer, List<Transfer>> transfersByTarget = new TreeMap<>();
  private List<Fleet.PlannedChange> indexedChanges = List.of();
  private long timeMillis;

  /** The batteries that will leave one region for one other, or for retirement. */
  public final class Transfer {
    private final int sourceIndex;
    private final BitSet offsets = new BitSet();
    private UsableEnergy storage = UsableEnergy.ZERO;
    private long sumExpiryMillis;

    private Transfer(int sourceIndex) {
      this.sourceIndex = sourceIndex;
    }

    public int getSourceIndex() {
      return sourceIndex;
    }

    /** Returns the offsets in the source region, without copying. */
    public BitSet getOffsets() {
      return offsets;
    }

    public UsableEnergy getStorage() {
      if (timeMillis >= sumExpiryMillis) {
        Region source = state.getFleet().getRegion(sourceIndex);
        storage =
            offsets.stream()
                .mapToObj(source::getStorage)
                .reduce(UsableEnergy.ZERO, UsableEnergy::add);
        sumExpiryMillis = timeMillis + MAX_SUM_AGE_MILLIS;
      }
      return storage;
    }
  }

  public PlannedTransfers(DispatchState state) {
    this.state = state;
  }

  /** Indexes the changes that were journaled since the last call. */
  public void updateIndex(long nowMillis) {
    timeMillis = nowMillis;
    List<Fleet.PlannedChange> changes = state.getFleet().listPlannedChanges();
    int indexedCount = indexedChanges.size();
    if (indexedCount > changes.size() || !changes.subList(0, indexedCount).equals(indexedChanges)) {
      transfersBySource.clear();
      transfersByTarget.clear();
      indexedCount = 0;
    }
    changes.subList(indexedCount, changes.size()).forEach(this::indexChange);
    indexedChanges = changes;
  }

  /** Returns when the transfers take effect, or {@link Span#INFINITE_MILLIS} if there are none. */
  public long getEffectiveMillis() {
    return indexedChanges.isEmpty()
        ? Span.INFINITE_MILLIS
        : state.getPeriodStartMillis(indexedChanges.getLast().effectivePeriod());
  }

  public Collection<Transfer> listDepartures(int regionIndex) {
    return transfersBySource.getOrDefault(regionIndex, Map.of()).values();
  }

  public List<Transfer> listArrivals(int regionIndex) {
    return transfersByTarget.getOrDefault(regionIndex, List.of());
  }

  private void indexChange(Fleet.PlannedChange change) {
    for (int batteryIndex : change.batteryIndexes()) {
      Battery battery = state.getFleet().getBattery(batteryIndex);
      for (Transfer earlier : listDepartures(battery.regionIndex())) {
        earlier.offsets.clear(battery.regionOffset());
        earlier.sumExpiryMillis = 0;
      }
      if (battery.plannedRegionIndex() != battery.regionIndex()) {
        getOrCreateTransfer(battery.regionIndex(), battery.plannedRegionIndex())
            .offsets
            .set(battery.regionOffset());
      }
    }
  }

  private Transfer getOrCreateTransfer(int sourceIndex, int targetIndex) {
    return transfersBySource
        .computeIfAbsent(sourceIndex, _ -> new TreeMap<>())
        .computeIfAbsent(
            targetIndex,
            _ -> {
              var transfer = new Transfer(sourceIndex);
              transfersByTarget.computeIfAbsent(targetIndex, _ -> new ArrayList<>()).add(transfer);
              return transfer;
            });
  }
}
