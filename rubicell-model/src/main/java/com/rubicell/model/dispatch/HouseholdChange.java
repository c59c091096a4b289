package com.rubicell.model.dispatch;

import java.util.List;

/**
 * Gives battery {@code batteryIndexes[i]} to the household {@code householdIds.get(i)}, or to none
 * if that is empty, from the start of {@code effectivePeriod}. That is the entry's own period or a
 * later one. It is a registry entry, but changes no statement's amounts.
 */
public record HouseholdChange(
    String caller, long effectivePeriod, int[] batteryIndexes, List<String> householdIds)
    implements DispatchEntry {
  public HouseholdChange {
    Fields.requireEqual("householdIds.size", householdIds.size(), batteryIndexes.length);
    householdIds.forEach(id -> Fields.requireIdentifierOrEmpty("household_id", id));
  }
}
