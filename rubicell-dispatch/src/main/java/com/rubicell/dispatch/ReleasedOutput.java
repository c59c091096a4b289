package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.market.BaselineMeter;
import java.util.OptionalLong;

/** Gives a {@link BaselineMeter} the gateways' telemetry and the applied setpoints. */
record ReleasedOutput(DispatchState state, DeliveryCoordinator delivery)
    implements BaselineMeter.Source {
  @Override
  public int getRegionCount() {
    return state.getRegionCount();
  }

  @Override
  public OptionalLong findReleasedWatts(int regionIndex) {
    return delivery.findReleasedWatts(regionIndex);
  }

  @Override
  public int countReportingBatteries(int regionIndex) {
    return delivery.countReportingBatteries(regionIndex);
  }

  @Override
  public long getLastSetpointMillis(int regionIndex) {
    return state
        .getSchedule()
        .findAssignment(regionIndex)
        .map(assignment -> assignment.profile().getSpan().endMillis())
        .orElse(0L);
  }
}
