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
  private long futureCeaseMillis;

  private record Unapplied(String instructionId, int[] regionIndexes) {}

  /** Every entry of earlier leaderships must be applied. */
  AppendedDecisions(LeaderLog log, DispatchState state) {
    this.log = log;
    this.state = state;
    schedule = state.getSchedule().copyWithoutAssignments();
    futureCeaseMillis = log.getTimeMillis();
  }

  Schedule getSchedule() {
    return schedule;
  }

  /**
   * Returns a journal time since which no cease was accepted whose issue time was beyond the limit
   * of journal time.
   */
  long getFutureCeaseMillis() {
    return futureCeaseMillis;
  }

  /** Appends the entry that decides an id, and returns its index. */
  long appendDecision(String instructionId, DispatchEntry entry, long timeMillis) {
    long index = log.appendEntry(entry, timeMillis);
    schedule.applyEntry(index, timeMillis, entry);
    if (entry.findInstruction().map(Instruction::issuedAtMillis).orElse(0L)
        > timeMillis + InstructionProcessor.MAX_CLOCK_LEAD_MILLIS) {
      futureCeaseMillis = timeMillis;
    }
    unappliedIndexById.put(instructionId, index);
    unappliedByIndex.put(
        index,
        new Unapplied(
            instructionId,
            entry.findInstruction().map(Instruction::getRegionIndexes).orElse(new int[0])));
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
