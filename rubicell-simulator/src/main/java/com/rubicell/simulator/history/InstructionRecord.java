package com.rubicell.simulator.history;

import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.simulator.workload.ScheduledInstruction;

/** One instruction as the operator sent it and the answer it received, in epoch nanoseconds. */
public record InstructionRecord(
    ScheduledInstruction instruction,
    long scheduledNanos,
    long submittedNanos,
    long answeredNanos,
    Answer answer) {

  /** An answer. Fields that do not apply to its status are empty or 0. */
  public record Answer(
      Status status, String reason, long index, String entryHash, long barrierWaitMicros) {
    public static final Answer UNRESOLVED = new Answer(Status.UNRESOLVED, "", 0, "", 0);
  }

  public boolean isAccepted() {
    return answer.status() == Status.ACCEPTED;
  }

  /** Warm-up instructions precede offset 0. They are checked, but excluded from the figures. */
  public boolean isMeasured() {
    return instruction.offsetMillis() >= 0;
  }
}
