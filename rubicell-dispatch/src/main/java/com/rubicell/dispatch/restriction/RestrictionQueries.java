package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions;
import com.rubicell.dispatch.request.RestrictionPage;
import com.rubicell.dispatch.request.RestrictionSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Answers queries about restrictions, each with a bounded amount of work. */
public final class RestrictionQueries {
  private static final int MAX_EXAMINED_COUNT = 20_000;

  /** A page ends with the restriction that brings it to this many battery ids. */
  private static final int MAX_BATTERY_COUNT = 20_000;

  private RestrictionQueries() {}

  public static RestrictionPage listRestrictions(
      DispatchState state, ListRestrictions query, long timeMillis) {
    List<RestrictionSummary> page = new ArrayList<>();
    Iterator<StoredRestriction> candidates = streamCandidates(state, query).iterator();
    String lastId = query.afterId();
    for (int examinedCount = 0, batteryCount = 0;
        candidates.hasNext()
            && page.size() < query.limit()
            && examinedCount < MAX_EXAMINED_COUNT
            && batteryCount < MAX_BATTERY_COUNT;
        examinedCount++) {
      StoredRestriction stored = candidates.next();
      lastId = stored.getId();
      if (query.includesEnded() || stored.endMillis() > timeMillis) {
        page.add(stored.describe(Integer.MAX_VALUE));
        batteryCount += stored.restriction().batteryIds().size();
      }
    }
    return new RestrictionPage(
        timeMillis, page, candidates.hasNext() ? Optional.of(lastId) : Optional.empty());
  }

  private static Stream<StoredRestriction> streamCandidates(
      DispatchState state, ListRestrictions query) {
    RestrictionLedger ledger = state.getRestrictions();
    Fleet fleet = state.getFleet();
    String value = query.filterValue();
    Stream<StoredRestriction> matches =
        switch (query.filter()) {
          case NONE -> Stream.empty();
          case RESTRICTION_ID -> ledger.findRestriction(value).stream();
          case ZONE_ID -> ledger.getZoneNodes(value).stream().map(node -> node.stored);
          case BATTERY_ID -> {
            int index = fleet.findBatteryIndex(value);
            yield index < 0
                ? Stream.empty()
                : Stream.concat(
                        ledger.getBatteryNodes(index).stream(),
                        ledger.getZoneNodes(fleet.getZones().getZoneId(index)).stream())
                    .distinct()
                    .map(node -> node.stored);
          }
          case REGION_ID -> {
            int index = fleet.findRegionIndex(value);
            yield index < 0 ? Stream.empty() : ledger.getRegion(index).streamRestrictions();
          }
        };
    return query.filter() == ListRestrictions.Filter.NONE
        ? ledger.streamRestrictions(query.afterId())
        : matches
            .filter(stored -> stored.getId().compareTo(query.afterId()) > 0)
            .sorted(Comparator.comparing(StoredRestriction::getId));
  }
}
