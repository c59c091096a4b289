package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.split.BookingDivision;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One unanswered copy of a submission. Two copies of one request are not equal. */
final class QueuedSubmission {
  private final Submit submission;
  private final BooleanSupplier precondition;
  private final Consumer<DispatchReply> responder;
  private final long arrivalNanos;
  private final long setpointCount;
  private boolean isProcessed;
  private Optional<BookingDivision> division = Optional.empty();

  /** If {@code precondition} is false, it has answered the submission. */
  QueuedSubmission(
      Submit submission,
      BooleanSupplier precondition,
      Consumer<DispatchReply> responder,
      long arrivalNanos,
      long setpointCount) {
    this.setpointCount = setpointCount;
    this.arrivalNanos = arrivalNanos;
    this.submission = submission;
    this.precondition = precondition;
    this.responder = responder;
  }

  Submit getSubmission() {
    return submission;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  /** See {@link SetpointBudget#estimateSetpointCount}. */
  long getSetpointCount() {
    return setpointCount;
  }

  String getId() {
    return submission.instruction().instructionId();
  }

  long getIssuedAtMillis() {
    return submission.instruction().issuedAtMillis();
  }

  boolean isBooking(long timeMillis) {
    return submission.instruction() instanceof InstructionRequest request
        && !request.isCease()
        && request.startAtMillis().orElse(0L) > timeMillis;
  }

  /** Returns the result of the last division in the background. */
  Optional<BookingDivision> getDivision() {
    return division;
  }

  void setDivision(BookingDivision newDivision) {
    division = Optional.of(newDivision);
  }

  boolean checkPrecondition() {
    return precondition.getAsBoolean();
  }

  Consumer<DispatchReply> getResponder() {
    return responder;
  }

  boolean isProcessed() {
    return isProcessed;
  }

  void markProcessed() {
    isProcessed = true;
  }
}
