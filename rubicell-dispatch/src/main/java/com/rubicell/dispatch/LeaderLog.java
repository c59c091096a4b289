package com.rubicell.dispatch;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The journal as one leadership sees it. Nothing that it schedules runs after that leadership ends.
 */
public final class LeaderLog {
  private final Environment environment;
  private final ReplicatedJournal journal;
  private final TreeMap<Long, List<Runnable>> tasksByIndex = new TreeMap<>();
  private final RegionTable<AppendedSetpoints> lastSetpointsByRegion = new RegionTable<>();
  private long fleetChangeIndex;
  private long fleetChangePeriod;
  private long appliedIndex;
  private long lastInstructionMillis;
  private boolean isStopped;

  private record AppendedSetpoints(long setpointIndex, long instructionIndex) {}

  LeaderLog(Environment environment, ReplicatedJournal journal) {
    this.environment = environment;
    this.journal = journal;
    appliedIndex = journal.getNextIndex() - 1;
  }

  public long getTimeMillis() {
    return journal.getNextEntryTimeMillis();
  }

  long getMonotonicNanos() {
    return environment.getMonotonicNanos();
  }

  /** See {@link ReplicatedJournal#listAlternativeTimesMillis}. */
  long[] listAlternativeTimesMillis() {
    return journal.listAlternativeTimesMillis();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the index of the last entry that was appended. */
  public long getLastIndex() {
    return journal.getNextIndex() - 1;
  }

  /** Returns the journal time of this leadership's last instruction, or 0. */
  long getLastInstructionMillis() {
    return lastInstructionMillis;
  }

  public boolean isOpen() {
    return journal.getAdmission() == Admission.OPEN;
  }

  /**
   * Returns whether there is room for work that was already admitted, if need be in the disk's
   * reserve.
   */
  public boolean canUseReserve() {
    return journal.getAdmission().allowsReserve();
  }

  /** See {@link ReplicatedJournal#admitsRecurringEntries}. */
  public boolean admitsRecurringEntries() {
    return journal.admitsRecurringEntries();
  }

  /** Returns false while the leadership is being handed over. */
  boolean canAppend() {
    return journal.getAdmission() != Admission.NOT_LEADER;
  }

  /**
   * Appends an entry that was decided at journal time {@code timeMillis}, and returns its index.
   */
  public long appendEntry(DispatchEntry entry, long timeMillis) {
    long index =
        journal
            .append(entry.getType(), entry.getHeaderPeriod(), timeMillis, entry.encode())
            .index();
    Instruction instruction = entry.findInstruction().orElse(null);
    if (instruction != null) {
      lastInstructionMillis = timeMillis;
      for (RegionSplit split : instruction.regions()) {
        if (instruction.startMillis() <= timeMillis) {
          recordAssignment(split, index, index);
        }
      }
    } else if (entry.findResplit().isPresent()) {
      Resplit resplit = entry.findResplit().get();
      recordAssignment(resplit.split(), index, resplit.instructionIndex());
    } else if (entry instanceof Cancellation cancellation) {
      cancellation.stops().forEach(stop -> recordAssignment(stop, index, 0));
    } else if (entry instanceof BatteryMove move) {
      fleetChangeIndex = index;
      fleetChangePeriod = move.effectivePeriod();
    } else if (entry instanceof BatteryRetirement retirement) {
      fleetChangeIndex = index;
      fleetChangePeriod = retirement.effectivePeriod();
    }
    return index;
  }

  /**
   * Returns whether a move or retirement that is due in {@code period} is appended but not applied.
   */
  boolean hasUnappliedFleetChange(long period) {
    return fleetChangeIndex > appliedIndex && fleetChangePeriod <= period;
  }

  /**
   * Returns the instruction of the region's newest setpoints, if they are not yet applied, or 0 if
   * those are a cancellation's stop.
   */
  public OptionalLong findUnappliedAssignment(int regionIndex) {
    AppendedSetpoints setpoints = lastSetpointsByRegion.get(regionIndex);
    return setpoints != null && setpoints.setpointIndex() > appliedIndex
        ? OptionalLong.of(setpoints.instructionIndex())
        : OptionalLong.empty();
  }

  /** Runs {@code task} once entry {@code index} is applied, which may be now. */
  public void awaitApplied(long index, Runnable task) {
    if (index <= appliedIndex) {
      runWhileLeading(task);
    } else {
      tasksByIndex.computeIfAbsent(index, _ -> new ArrayList<>()).add(task);
    }
  }

  long getCommitIndex() {
    return journal.getStatus().commitIndex();
  }

  /**
   * Runs {@code task} once the applied state holds every entry that any leader committed before
   * this call.
   */
  public void awaitCurrentState(Runnable task) {
    journal.confirmCommitIndex(index -> awaitApplied(index, task));
  }

  public Cancellable schedule(long delayNanos, Runnable task) {
    return environment.schedule(delayNanos, () -> runWhileLeading(task));
  }

  /** See {@link Environment#executeInBackground}. {@code resultHandler} runs on the node thread. */
  public <T> void computeInBackground(Supplier<T> task, Consumer<T> resultHandler) {
    environment.executeInBackground(
        () -> {
          T result = task.get();
          environment.execute(() -> runWhileLeading(() -> resultHandler.accept(result)));
        });
  }

  void handleApplied(long index) {
    appliedIndex = index;
    List<Runnable> tasks = tasksByIndex.remove(index);
    if (tasks != null) {
      tasks.forEach(this::runWhileLeading);
    }
  }

  void stop() {
    isStopped = true;
  }

  private void recordAssignment(RegionSplit split, long index, long instructionIndex) {
    lastSetpointsByRegion.put(split.regionIndex(), new AppendedSetpoints(index, instructionIndex));
  }

  private void runWhileLeading(Runnable task) {
    if (!isStopped && journal.isLeader()) {
      task.run();
    }
  }
}
