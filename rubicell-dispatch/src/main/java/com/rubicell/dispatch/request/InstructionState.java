package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.Span;
import java.util.List;
import java.util.Locale;

/** The state of an accepted instruction, over all its regions. */
public enum InstructionState {
  /** It is in force nowhere now, and will be somewhere. */
  SCHEDULED,
  ACTIVE,
  /** It has ended, and was in force at its own end in at least one region. */
  COMPLETED,
  SUPERSEDED,
  CANCELLED;

  /**
   * Returns the state at {@code timeMillis} of an instruction whose own end is {@code endMillis}.
   */
  public static InstructionState computeState(
      List<SpanInForce> spans, long endMillis, long timeMillis) {
    List<Span> remaining =
        spans.stream().map(SpanInForce::span).filter(span -> !span.isEmpty()).toList();
    if (remaining.stream().anyMatch(span -> span.contains(timeMillis))) {
      return ACTIVE;
    }
    if (remaining.stream().anyMatch(span -> span.startMillis() > timeMillis)) {
      return SCHEDULED;
    }
    if (remaining.stream().anyMatch(span -> span.endMillis() == endMillis)) {
      return COMPLETED;
    }
    return spans.stream().anyMatch(SpanInForce::isCancelled) ? CANCELLED : SUPERSEDED;
  }

  /** Returns the name used in JSON. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
