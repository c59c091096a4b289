package com.rubicell.dispatch.request;

import com.rubicell.protocol.Since;
import java.util.List;

/**
 * What regions can sustain in each half hour from {@code startMillis}.
 *
 * @param pendingCount the requested regions that the leader has not computed yet
 * @param unknownRegionIds the requested ids that name no region
 */
@Since(6)
public record Declarations(
    long startMillis, List<Region> regions, int pendingCount, List<String> unknownRegionIds)
    implements DispatchReply {
  public static final long INTERVAL_MILLIS = 1_800_000;
  public static final int INTERVAL_COUNT = 96;

  /** The arrays are by half hour. The limits are magnitudes. */
  public record Region(
      String regionId,
      long computedMillis,
      long[] baselineWatts,
      long[] exportLimitWatts,
      long[] importLimitWatts,
      long[] requiredWatts) {}
}
