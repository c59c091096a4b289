package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.market.OutputSource;
import com.rubicell.dispatch.restriction.ReserveHolder;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/** Reads the gateways' telemetry and the applied schedule. */
final class ReleasedOutput implements OutputSource {
  private final DispatchState state;
  private final DeliveryCoordinator delivery;

  /** By region index, the instruction of the last assignment without power that was seen. */
  private final Int2LongMap stoppedIndexByRegion = new Int2LongOpenHashMap();

  ReleasedOutput(DispatchState state, DeliveryCoordinator delivery) {
    this.state = state;
    this.delivery = delivery;
  }

  @Override
  public OptionalLong findReleasedWatts(int regionIndex) {
    Region region = state.getFleet().getRegion(regionIndex);
    return delivery.countReportingBatteries(regionIndex) == 0
            && (region.getOwnUse().countKnown() == 0 || !region.copyConnectedOffsets().isEmpty())
        ? OptionalLong.empty()
        : delivery.findReleasedWatts(regionIndex);
  }

  @Override
  public BitSet findReserveHeldOffsets(int regionIndex, long timeMillis) {
    return ReserveHolder.findHeldOffsets(state, regionIndex, timeMillis);
  }

  @Override
  public boolean hasLevel(int regionIndex, Span span) {
    List<Schedule.Level> levels = state.getSchedule().getLevels(regionIndex);
    int position = Schedule.findPosition(levels, span.startMillis());
    return position < levels.size() && levels.get(position).span().startMillis() < span.endMillis();
  }

  /**
   * A reserve hold has no power and repeats the index of the last instruction, so only the first
   * assignment without power that has an index counts.
   */
  @Override
  public long getLastInstructedMillis(int regionIndex, long timeMillis) {
    Schedule.Assignment assignment = state.getSchedule().findAssignment(regionIndex).orElse(null);
    if (state.getSchedule().findLevelInForce(regionIndex, timeMillis).isPresent()) {
      return timeMillis;
    }
    if (assignment == null) {
      return 0;
    }
    long endMillis = assignment.profile().getEndMillis();
    if (assignment.profile().hasPowerAfter(assignment.profile().startMillis())) {
      return Math.min(endMillis, timeMillis);
    }
    long index = assignment.instructionIndex();
    if (stoppedIndexByRegion.put(regionIndex, index) == index) {
      return 0;
    }
    return endMillis <= timeMillis ? endMillis : assignment.timeMillis();
  }
}
