package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.request.DispatchEvent.RestrictionsChanged;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import java.util.List;

/** Applies the entries about restrictions that the operator's feed reports. */
public final class RestrictionApplier {
  /** Bounds an event to 60 KB, apart from its bookings at risk. */
  private static final int MAX_LISTED_COUNT = 100;

  private RestrictionApplier() {}

  public static void applyGuarantee(
      DispatchState state, EntryHeader header, RestrictionGuarantee guarantee) {
    addEvent(
        state,
        header,
        /* isEnd= */ false,
        state.getRestrictions().applyGuarantee(header, guarantee),
        guarantee.atRisk());
  }

  public static void applyEnd(DispatchState state, EntryHeader header, RestrictionEnd end) {
    addEvent(
        state, header, /* isEnd= */ true, state.getRestrictions().applyEnd(header, end), List.of());
  }

  private static void addEvent(
      DispatchState state,
      EntryHeader header,
      boolean isEnd,
      List<StoredRestriction> restrictions,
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
                restrictions.size(),
                restrictions.stream()
                    .limit(MAX_LISTED_COUNT)
                    .map(StoredRestriction::summarize)
                    .toList(),
                new ScheduleChange(List.of(), deficits, new int[0])));
  }
}
