package com.rubicell.dispatch;

import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * By region, the last setpoints with power that batteries may still follow, although later ones of
 * 0 W have replaced them.
 */
final class RunningSetpoints {
  /** {@code leaseEndMillis} is the time by which every lease of the setpoints has ended. */
  record Replaced(Schedule.Assignment assignment, long leaseEndMillis) {}

  private final Map<Integer, Replaced> replacedByRegion = new TreeMap<>();

  RunningSetpoints(List<Replaced> snapshot) {
    snapshot.forEach(each -> replacedByRegion.put(each.assignment().split().regionIndex(), each));
  }

  List<Replaced> captureSnapshot() {
    return List.copyOf(replacedByRegion.values());
  }

  void addAssignment(
      Schedule.Assignment assignment, Optional<Schedule.Assignment> previous, long leaseMillis) {
    int regionIndex = assignment.split().regionIndex();
    long timeMillis = assignment.timeMillis();
    if (assignment.profile().hasPowerAfter(timeMillis)) {
      replacedByRegion.remove(regionIndex);
    } else if (previous.isPresent() && previous.get().profile().hasPowerAfter(timeMillis)) {
      replacedByRegion.put(regionIndex, new Replaced(previous.get(), timeMillis + leaseMillis));
    } else {
      replacedByRegion.computeIfPresent(
          regionIndex,
          (_, replaced) ->
              timeMillis < replaced.leaseEndMillis()
                      && replaced.assignment().profile().hasPowerAfter(timeMillis)
                  ? replaced
                  : null);
    }
  }

  /** Call it after {@link #addAssignment}, for the same entry. */
  Optional<Schedule.Assignment> findAssignment(int regionIndex) {
    return Optional.ofNullable(replacedByRegion.get(regionIndex)).map(Replaced::assignment);
  }

  void applyDelivery(SparseDeliveryEntry.Region record) {
    Replaced replaced = replacedByRegion.get(record.delivery().regionIndex());
    if (replaced != null
        && record.delivery().setpointIndex() > replaced.assignment().setpointIndex()
        && InstructionProgress.confirmsStop(record, replaced.assignment())) {
      replacedByRegion.remove(record.delivery().regionIndex());
    }
  }
}
