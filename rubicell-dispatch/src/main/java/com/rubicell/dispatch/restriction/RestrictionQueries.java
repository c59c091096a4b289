package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions;
import com.rubicell.dispatch.request.RestrictionPage;
import com.rubicell.dispatch.request.RestrictionSummary;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Answers queries about restrictions, each with a bounded amount of work. */
public final class RestrictionQueries {
  private static final int MAX_EXAMINED_COUNT = 20_000;

  /** A page ends with the restriction that brings it to this many battery ids. */
  private static final int MAX_BATTERY_COUNT = 20_000;

  private RestrictionQueries() {}

  /** Returns a {@link RestrictionPage}, or a rejection if the filter names nothing in the fleet. */
  public static DispatchReply listRestrictions(
      DispatchState state, ListRestrictions query, long timeMillis) {
    if (!isKnown(state.getFleet(), query)) {
      return new DispatchReply.Rejected(
          "the fleet has no "
              + query.filter().name().toLowerCase(Locale.ROOT)
              + " '"
              + query.filterValue()
              + "'",
          List.of());
    }
    List<RestrictionSummary> page = new ArrayList<>();
    Iterator<StoredRestriction> candidates = streamCandidates(state, query, timeMillis).iterator();
    String lastId = query.afterId();
    for (int examinedCount = 0, batteryCount = 0;
        candidates.hasNext()
            && page.size() < query.limit()
            && examinedCount < MAX_EXAMINED_COUNT
            && batteryCount < MAX_BATTERY_COUNT;
        examinedCount++) {
      StoredRestriction stored = candidates.next();
      lastId = stored.getId();
      if (isListed(query, stored, timeMillis)) {
        page.add(stored.describe(Integer.MAX_VALUE));
        batteryCount += stored.restriction().batteryIds().size();
      }
    }
    return new RestrictionPage(
        timeMillis, page, candidates.hasNext() ? Optional.of(lastId) : Optional.empty());
  }

  private static boolean isKnown(Fleet fleet, ListRestrictions query) {
    String id = query.filterValue();
    return switch (query.filter()) {
      case NONE, RESTRICTION_ID -> true;
      case ZONE_ID -> fleet.getZones().findSpelling(id).equals(Optional.of(id));
      case BATTERY_ID -> fleet.findBatteryIndex(id) >= 0;
      case REGION_ID -> fleet.findRegionIndex(id) >= 0;
    };
  }

  /** Counts the restrictions among which a filtered page is selected. */
  public static long countMatches(DispatchState state, ListRestrictions query) {
    return streamMatches(state, query).count();
  }

  private static Stream<StoredRestriction> streamMatches(
      DispatchState state, ListRestrictions query) {
    RestrictionLedger ledger = state.getRestrictions();
    Fleet fleet = state.getFleet();
    String value = query.filterValue();
    return switch (query.filter()) {
      case NONE -> Stream.empty();
      case RESTRICTION_ID -> ledger.findRestriction(value).stream();
      case ZONE_ID -> ledger.getIndex().getZoneNodes(value).stream().map(node -> node.stored);
      case BATTERY_ID -> {
        int index = fleet.findBatteryIndex(value);
        yield index < 0
            ? Stream.empty()
            : Stream.concat(
                    ledger.getIndex().getBatteryNodes(index).stream(),
                    ledger.getIndex().getZoneNodes(fleet.getZones().getZoneId(index)).stream())
                .distinct()
                .map(node -> node.stored);
      }
      case REGION_ID -> {
        int index = fleet.findRegionIndex(value);
        yield index < 0
            ? Stream.empty()
            : ledger.getIndex().streamRegionNodes(index).map(node -> node.stored);
      }
    };
  }

  private static Stream<StoredRestriction> streamCandidates(
      DispatchState state, ListRestrictions query, long timeMillis) {
    if (query.filter() == ListRestrictions.Filter.NONE) {
      return state.getRestrictions().streamRestrictions(query.afterId());
    }
    // One more than a page shows whether another follows. Sorting all would cost far more.
    var firstById = new TreeMap<String, StoredRestriction>();
    streamMatches(state, query)
        .filter(stored -> isListed(query, stored, timeMillis))
        .filter(stored -> stored.getId().compareTo(query.afterId()) > 0)
        .forEach(
            stored -> {
              if (firstById.size() <= query.limit()
                  || stored.getId().compareTo(firstById.lastKey()) < 0) {
                firstById.put(stored.getId(), stored);
              }
              if (firstById.size() > query.limit() + 1) {
                firstById.pollLastEntry();
              }
            });
    return firstById.values().stream();
  }

  private static boolean isListed(
      ListRestrictions query, StoredRestriction stored, long timeMillis) {
    return query.includesEnded() || stored.endMillis() > timeMillis;
  }
}
