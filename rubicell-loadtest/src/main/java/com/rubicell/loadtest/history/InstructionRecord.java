package com.rubicell.loadtest.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.client.operator.StageTimes;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.model.dispatch.Span;
import java.util.List;

/** One instruction as the operator sent it and the answer it received, in epoch nanoseconds. */
public record InstructionRecord(
    ScheduledInstruction instruction,
    long scheduledNanos,
    long submittedNanos,
    long answeredNanos,
    Answer answer) {

  /**
   * An answer. Fields that do not apply to its status are empty or 0. Only a lookup has {@code
   * inForce}.
   */
  public record Answer(
      Status status,
      String reason,
      long index,
      String entryHash,
      long barrierWaitMicros,
      StageTimes stageTimes,
      Span ownSpan,
      List<SpanPart> displaced,
      List<SpanPart> inForce) {
    public static final Answer UNRESOLVED = new Answer(Status.UNRESOLVED, "", 0, "", 0);

    public Answer(
        Status status, String reason, long index, String entryHash, long barrierWaitMicros) {
      this(
          status,
          reason,
          index,
          entryHash,
          barrierWaitMicros,
          StageTimes.NONE,
          new Span(0, 0),
          List.of(),
          List.of());
    }
  }

  /** A span of the instruction {@code instructionIndex} in one region. */
  public record SpanPart(long instructionIndex, String regionId, Span span) {}

  public boolean isAccepted() {
    return answer.status() == Status.ACCEPTED;
  }

  /** Returns the requested start. One that starts on acceptance really starts a commit later. */
  public long computeStartNanos() {
    return scheduledNanos + MILLISECONDS.toNanos(instruction.startDelayMillis());
  }

  public long computeEndNanos() {
    return computeStartNanos()
        + MILLISECONDS.toNanos(instruction.listPoints().getLast().offsetMillis());
  }

  /** Warm-up instructions precede offset 0. They are checked, but excluded from the figures. */
  public boolean isMeasured() {
    return instruction.offsetMillis() >= 0;
  }
}
