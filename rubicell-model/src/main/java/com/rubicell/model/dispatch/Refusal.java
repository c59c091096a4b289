package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import java.util.List;

/**
 * The final refusal of an instruction id.
 *
 * @param availableWatts for {@link RefusalReason#INSUFFICIENT_CAPACITY}, the greatest feasible
 *     power, with the sign of the requested direction; otherwise 0
 */
public record Refusal(
    String instructionId,
    String caller,
    Digest requestDigest,
    RefusalReason reason,
    long availableWatts,
    String detail)
    implements DispatchEntry {
  private static final String REGIONS_PREFIX = "; requested regions: ";

  /** Bounds each list of regions in a refusal, which is retained for a day, at about 4 KiB. */
  public static final int MAX_LISTED_REGION_COUNT = 64;

  /**
   * Returns the end of the {@code detail} for a request of {@code regionIds}, which is empty for
   * the whole fleet. The entry's layout is fixed, and has no field for them.
   */
  public static String formatRegionSuffix(List<String> regionIds) {
    return regionIds.size() > MAX_LISTED_REGION_COUNT
        ? ""
        : REGIONS_PREFIX + (regionIds.isEmpty() ? "*" : String.join(", ", regionIds));
  }

  /** Returns the region ids in {@code detail}, or only {@code *} for the whole fleet. */
  public static List<String> parseRegionIds(String detail) {
    int index = detail.lastIndexOf(REGIONS_PREFIX);
    return index < 0
        ? List.of()
        : List.of(detail.substring(index + REGIONS_PREFIX.length()).split(", ", -1));
  }
}
