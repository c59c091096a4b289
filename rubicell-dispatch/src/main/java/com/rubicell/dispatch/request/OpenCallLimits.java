package com.rubicell.dispatch.request;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds one node's unanswered calls, other than ceases and cancellations. One identity's
 * instructions exclude neither another's nor any query or command, such as its own revocation.
 */
final class OpenCallLimits {
  private static final int MAX_INSTRUCTION_COUNT = 4096;

  /** An identity may have one whole batch unanswered, whatever the others have. */
  private static final int RESERVED_INSTRUCTION_COUNT = 200;

  private static final int MAX_OTHER_CALL_COUNT = 1024;

  private final Map<String, Integer> instructionCountsByCaller = new LinkedHashMap<>();
  private int instructionCount;
  private int otherCallCount;

  /** Counts {@code request} if it is within the limits, and returns whether it is. */
  boolean addCall(DispatchRequest request) {
    boolean isAdmitted =
        request instanceof DispatchRequest.Submit submission
            ? instructionCount < MAX_INSTRUCTION_COUNT
                || instructionCountsByCaller.getOrDefault(submission.caller(), 0)
                    < RESERVED_INSTRUCTION_COUNT
            : otherCallCount < MAX_OTHER_CALL_COUNT;
    if (isAdmitted) {
      changeCount(request, 1);
    }
    return isAdmitted;
  }

  void removeCall(DispatchRequest request) {
    changeCount(request, -1);
  }

  private void changeCount(DispatchRequest request, int change) {
    if (request instanceof DispatchRequest.Submit submission) {
      instructionCount += change;
      instructionCountsByCaller.merge(submission.caller(), change, Integer::sum);
      instructionCountsByCaller.remove(submission.caller(), 0);
    } else {
      otherCallCount += change;
    }
  }
}
