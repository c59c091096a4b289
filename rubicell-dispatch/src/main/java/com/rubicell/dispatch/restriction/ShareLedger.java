package com.rubicell.dispatch.restriction;

import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The committed shares of each zone, and the parts of shares that are not complete yet. */
public final class ShareLedger {
  private final Map<String, ZoneShares> sharesByZoneId = new TreeMap<>();
  private final List<ZoneSharesBatch> stagedParts = new ArrayList<>();
  private final Consumer<String> changeListener;

  /** {@code changeListener} takes the id of each zone that gets new shares. */
  ShareLedger(Consumer<String> changeListener) {
    this.changeListener = changeListener;
  }

  public void applyShares(ZoneShares shares) {
    sharesByZoneId.put(shares.zoneId(), shares);
    changeListener.accept(shares.zoneId());
  }

  /** Discards parts whose sequence a change of leader or a restore's gap has broken. */
  public void applyBatch(ZoneSharesBatch batch) {
    if (stagedParts.isEmpty() || !batch.isSuccessorOf(stagedParts.getLast())) {
      stagedParts.clear();
    }
    if (batch.partCount() == 1) {
      batch.zones().forEach(this::applyShares);
    } else if (batch.partIndex() == stagedParts.size()) {
      stagedParts.add(batch);
      if (stagedParts.size() == batch.partCount()) {
        applyShares(ZoneSharesBatch.joinParts(stagedParts));
        stagedParts.clear();
      }
    }
  }

  Optional<ZoneShares> findShares(String zoneId) {
    return Optional.ofNullable(sharesByZoneId.get(zoneId));
  }

  void removeShares(String zoneId) {
    sharesByZoneId.remove(zoneId);
  }

  /** Returns the shares in order of zone id. */
  List<ZoneShares> listShares() {
    return List.copyOf(sharesByZoneId.values());
  }

  List<ZoneSharesBatch> listStagedParts() {
    return List.copyOf(stagedParts);
  }
}
