package com.rubicell.dispatch.request;

import com.rubicell.protocol.Since;
import java.util.List;

/** The regions at journal time {@code timeMillis}. Both lists are by region index. */
@Since(6)
public record TelemetrySample(long timeMillis, List<String> regionIds, List<RegionSample> regions)
    implements DispatchReply {
  /**
   * See {@link DispatchReply.RegionStatus}.
   *
   * @param storedWattHours of the reporting batteries, with their reserves
   * @param ageMillis the mean time since their readings reached the gateways
   */
  public record RegionSample(
      long instructionIndex,
      long instructedWatts,
      long shortfallWatts,
      long excessWatts,
      long meteredWatts,
      long releasedWatts,
      @Since(7) long unresponsiveWatts,
      long storedWattHours,
      int reportingCount,
      int batteryCount,
      int ageMillis) {}

  /** Returns its id, which is the Unix second of its time. */
  public long getSecond() {
    return Math.floorDiv(timeMillis, 1000);
  }
}
