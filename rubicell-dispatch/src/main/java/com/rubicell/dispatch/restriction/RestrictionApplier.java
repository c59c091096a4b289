package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.request.DispatchEvent.RestrictionsChanged;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/** Applies the entries about restrictions that the operator's feed reports. */
public final class RestrictionApplier {
  /** Bounds an event to 60 KB, apart from its bookings at risk. */
  private static final int MAX_LISTED_COUNT = 100;

  private RestrictionApplier() {}

  public static void applyGuarantee(
      DispatchState state, EntryHeader header, RestrictionGuarantee guarantee) {
    List<StoredRestriction> guaranteed = state.getRestrictions().applyGuarantee(header, guarantee);
    var firstById = new TreeMap<String, StoredRestriction>();
    for (StoredRestriction stored : guaranteed) {
      if (firstById.size() < MAX_LISTED_COUNT) {
        firstById.put(stored.getId(), stored);
      } else if (stored.getId().compareTo(firstById.lastKey()) < 0) {
        firstById.pollLastEntry();
        firstById.put(stored.getId(), stored);
      }
    }
    addEvent(
        state,
        header,
        /* isEnd= */ false,
        guaranteed.size(),
        firstById.values(),
        guarantee.atRisk());
  }

  public static void applyEnd(DispatchState state, EntryHeader header, RestrictionEnd end) {
    List<StoredRestriction> ended = state.getRestrictions().applyEnd(header, end);
    addEvent(state, header, /* isEnd= */ true, ended.size(), ended, List.of());
  }

  private static void addEvent(
      DispatchState state,
      EntryHeader header,
      boolean isEnd,
      int restrictionCount,
      Collection<StoredRestriction> restrictions,
      List<EnergyDeficit> deficits) {
    if (restrictions.isEmpty()) {
      return;
    }
    state
        .getEvents()
        .addEvent(
            header.index(),
            header.timeMillis(),
            new RestrictionsChanged(
                isEnd,
                restrictionCount,
                restrictions.stream()
                    .limit(MAX_LISTED_COUNT)
                    .map(StoredRestriction::summarize)
                    .toList(),
                new ScheduleChange(List.of(), deficits, new int[0])));
  }
}
