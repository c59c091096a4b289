package com.rubicell.model.dispatch;

/**
 * The journal times {@code [startMillis, endMillis)} at which an instruction is in force in one
 * region. A span only shrinks. The dispatch replicas and settlement both cut spans with this class.
 */
public record Span(long startMillis, long endMillis) {
  /** The end of a cut that displaces everything from its start. */
  public static final long INFINITE_MILLIS = Long.MAX_VALUE;

  public Span {
    Fields.requireRange("endMillis", endMillis, startMillis, INFINITE_MILLIS);
  }

  public boolean isEmpty() {
    return startMillis == endMillis;
  }

  public boolean contains(long timeMillis) {
    return startMillis <= timeMillis && timeMillis < endMillis;
  }

  /**
   * Returns what remains after a newer instruction over {@code [cutStartMillis, cutEndMillis)} is
   * accepted at {@code timeMillis}. A span that has started, or starts before the cut, never
   * resumes after it.
   */
  public Span cut(long cutStartMillis, long cutEndMillis, long timeMillis) {
    if (startMillis <= timeMillis || startMillis < cutStartMillis || endMillis <= cutEndMillis) {
      return endAt(cutStartMillis);
    }
    return startMillis < cutEndMillis ? new Span(cutEndMillis, endMillis) : this;
  }

  /** Returns the part before {@code timeMillis}. If that is empty, it keeps this span's start. */
  public Span endAt(long timeMillis) {
    return timeMillis < endMillis ? new Span(startMillis, Math.max(startMillis, timeMillis)) : this;
  }

  /** Returns the part that a cut displaced, given the {@code remainder} that it left. */
  public Span subtract(Span remainder) {
    return remainder.startMillis == startMillis
        ? new Span(remainder.endMillis, endMillis)
        : new Span(startMillis, remainder.startMillis);
  }
}
