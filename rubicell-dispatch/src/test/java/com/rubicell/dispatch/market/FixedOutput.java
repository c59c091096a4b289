package com.rubicell.dispatch.market;

import java.util.OptionalLong;

/** The telemetry of one region, as a test sets it. */
final class FixedOutput implements BaselineMeter.Source {
  long releasedWatts;
  int reportingCount;
  long lastSetpointMillis = -100_000;

  @Override
  public int getRegionCount() {
    return 1;
  }

  @Override
  public OptionalLong findReleasedWatts(int regionIndex) {
    return reportingCount == 0 ? OptionalLong.empty() : OptionalLong.of(releasedWatts);
  }

  @Override
  public int countReportingBatteries(int regionIndex) {
    return reportingCount;
  }

  @Override
  public long getLastSetpointMillis(int regionIndex) {
    return lastSetpointMillis;
  }
}
