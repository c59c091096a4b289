package com.rubicell.model.dispatch;

import java.util.List;

/** Ends restrictions at the entry's time, whether or not they have started. */
public record RestrictionEnd(String caller, List<String> restrictionIds) implements DispatchEntry {
  public RestrictionEnd {
    Fields.requireRange(
        "the number of restriction_ids",
        restrictionIds.size(),
        1,
        RestrictionAddition.MAX_RESTRICTION_COUNT);
    restrictionIds.forEach(id -> Fields.requireIdentifier("restriction_id", id));
  }
}
