package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.HouseholdChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The household of each battery once every journaled change has taken effect. The ids are joined
 * into pages, so that the garbage collector has few objects to trace.
 */
public final class HouseholdTable {
  private static final int PAGE_SIZE = 32;
  private static final String SEPARATOR = ",";
  private static final String EMPTY_PAGE = SEPARATOR.repeat(PAGE_SIZE - 1);

  /** Precedes the period from which a battery has no household. No id has this character. */
  private static final String REMOVAL_PREFIX = "@";

  private final List<String> pages;

  HouseholdTable(List<String> snapshot) {
    pages = new ArrayList<>(snapshot);
  }

  List<String> captureSnapshot() {
    return List.copyOf(pages);
  }

  long computeSnapshotBytes() {
    return pages.stream().mapToLong(page -> Integer.BYTES + (long) page.length()).sum();
  }

  /** Returns the battery's household, or an empty string. */
  public String getHouseholdId(int batteryIndex) {
    String value = getValue(batteryIndex);
    return value.startsWith(REMOVAL_PREFIX) ? "" : value;
  }

  /** Returns whether the battery has no household in {@code period}, and none is pending. */
  boolean isUnownedFrom(int batteryIndex, long period) {
    String value = getValue(batteryIndex);
    return value.isEmpty()
        || (value.startsWith(REMOVAL_PREFIX)
            && Long.parseLong(value.substring(REMOVAL_PREFIX.length())) <= period);
  }

  private String getValue(int batteryIndex) {
    return batteryIndex / PAGE_SIZE < pages.size()
        ? splitPage(batteryIndex / PAGE_SIZE)[batteryIndex % PAGE_SIZE]
        : "";
  }

  public void applyChange(HouseholdChange change) {
    Map<Integer, String[]> idsByPage = new TreeMap<>();
    for (int i = 0; i < change.batteryIndexes().length; i++) {
      int index = change.batteryIndexes()[i];
      while (pages.size() <= index / PAGE_SIZE) {
        pages.add(EMPTY_PAGE);
      }
      String id = change.householdIds().get(i);
      idsByPage.computeIfAbsent(index / PAGE_SIZE, this::splitPage)[index % PAGE_SIZE] =
          id.isEmpty() ? REMOVAL_PREFIX + change.effectivePeriod() : id;
    }
    idsByPage.forEach((pageIndex, ids) -> pages.set(pageIndex, String.join(SEPARATOR, ids)));
  }

  private String[] splitPage(int pageIndex) {
    return pages.get(pageIndex).split(SEPARATOR, -1);
  }
}
