package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.Overtake;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The decided ids and the schedule as of the last entry that one leadership has appended. A
 * decision must allow for those before it, which may not have committed yet.
 */
final class AppendedDecisions {
  private final LeaderLog log;
  private final DispatchState state;
  private final Schedule schedule;
  private final Map<String, Long> unappliedIndexById = new TreeMap<>();
  private final Map<Long, Unapplied> unappliedByIndex = new TreeMap<>();
  private final Map<Integer, AcceptanceTime> acceptanceTimeByRegion = new TreeMap<>();
  private final AcceptanceTime leadershipTime;

  /** One instant, as journal time and on the monotonic clock. */
  record AcceptanceTime(long timeMillis, long monotonicNanos) {}

  private record Unapplied(String instructionId, int[] regionIndexes) {}

  /** Every entry of earlier leaderships must be applied. */
  AppendedDecisions(LeaderLog log, DispatchState state) {
    this.log = log;
    this.state = state;
    schedule = state.getSchedule().copyWithoutAssignments();
    leadershipTime = new AcceptanceTime(log.getTimeMillis(), log.getMonotonicNanos());
  }

  Schedule getSchedule() {
    return schedule;
  }

  /** Returns the time of the region's last instruction, or of this leadership's start if later. */
  AcceptanceTime getAcceptanceTime(int regionIndex) {
    return acceptanceTimeByRegion.getOrDefault(regionIndex, leadershipTime);
  }

  /** Appends the entry that decides an id, and returns its index. */
  long appendDecision(String instructionId, DispatchEntry entry, long timeMillis) {
    long index = log.appendEntry(entry, timeMillis);
    schedule.applyEntry(index, timeMillis, entry);
    int[] regionIndexes =
        entry.findInstruction().map(Instruction::getRegionIndexes).orElse(new int[0]);
    var acceptanceTime = new AcceptanceTime(timeMillis, log.getMonotonicNanos());
    for (int regionIndex : regionIndexes) {
      acceptanceTimeByRegion.put(regionIndex, acceptanceTime);
    }
    unappliedIndexById.put(instructionId, index);
    unappliedByIndex.put(index, new Unapplied(instructionId, regionIndexes));
    log.awaitApplied(
        index,
        () -> {
          unappliedIndexById.remove(instructionId);
          unappliedByIndex.remove(index);
        });
    return index;
  }

  void appendOvertake(Overtake overtake, long timeMillis) {
    schedule.applyEntry(log.appendEntry(overtake, timeMillis), timeMillis, overtake);
  }

  /** Returns the index of the entry that decides the id, or 0. */
  long findIndex(String instructionId) {
    Long index = unappliedIndexById.get(instructionId);
    return index != null
        ? index
        : state.getEvents().findDecision(instructionId).map(EventStatus::index).orElse(0L);
  }

  Optional<String> findId(long index) {
    return Optional.ofNullable(unappliedByIndex.get(index))
        .map(Unapplied::instructionId)
        .or(() -> state.getEvents().findInstructionId(index));
  }

  /** Returns the regions of the instruction that entry {@code index} accepts, if it accepts one. */
  int[] listRegionIndexes(long index) {
    Unapplied unapplied = unappliedByIndex.get(index);
    return unapplied != null
        ? unapplied.regionIndexes()
        : state.getEvents().listRegionIndexes(index);
  }
}
