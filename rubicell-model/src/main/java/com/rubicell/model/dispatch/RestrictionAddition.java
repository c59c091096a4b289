package com.rubicell.model.dispatch;

import java.util.List;

/**
 * Adds restrictions, each of which replaces an ended one with its id. They are guaranteed once a
 * {@link RestrictionGuarantee} covers this entry.
 */
public record RestrictionAddition(String caller, List<Restriction> restrictions)
    implements DispatchEntry {
  public static final int MAX_RESTRICTION_COUNT = 50_000;
  public static final int MAX_BATTERY_COUNT = 100_000;

  public RestrictionAddition {
    Fields.requireRange(
        "the number of restrictions", restrictions.size(), 1, MAX_RESTRICTION_COUNT);
    Fields.requireRange(
        "the number of battery_ids",
        restrictions.stream().mapToLong(restriction -> restriction.batteryIds().size()).sum(),
        0,
        MAX_BATTERY_COUNT);
  }
}
