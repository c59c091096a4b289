package com.rubicell.gateway.delivery;

import java.util.Arrays;

/**
 * The sent setpoints of a gateway that are not yet answered, as one linked list for each session.
 * An attempt is an index, which is reused. Few sessions have one at a time, so these arrays stay in
 * the CPU's cache, and a setpoint stores no reference.
 */
final class Attempts {
  /** The end of a list. */
  static final int NONE = 0;

  private static final int SETPOINT_INDEX = 0;
  private static final int APPLY_BY_UPTIME = 1;
  private static final int SENT_TIME = 2;

  /** The time from sending to the deadline in the high half, and the next attempt in the low. */
  private static final int WINDOW_AND_NEXT = 3;

  /** The number of setpoints in flight on the connection, when this one had been sent. */
  private static final int POSITION = 4;

  private static final int FIELD_COUNT = 5;

  private long[] fields = new long[16 * FIELD_COUNT];
  private int usedLength = FIELD_COUNT;
  private int firstFree = NONE;

  /** Adds an attempt before {@code first}, and returns it. */
  int addAttempt(
      int first,
      long setpointIndex,
      long applyByUptimeMillis,
      long sentMillis,
      long deadlineMillis,
      int position) {
    int attempt = firstFree;
    if (attempt != NONE) {
      firstFree = getNext(attempt);
    } else {
      if (usedLength == fields.length) {
        fields = Arrays.copyOf(fields, 2 * usedLength);
      }
      attempt = usedLength;
      usedLength += FIELD_COUNT;
    }
    fields[attempt + SETPOINT_INDEX] = setpointIndex;
    fields[attempt + APPLY_BY_UPTIME] = applyByUptimeMillis;
    fields[attempt + SENT_TIME] = sentMillis;
    fields[attempt + WINDOW_AND_NEXT] = (deadlineMillis - sentMillis) << Integer.SIZE | first;
    fields[attempt + POSITION] = position;
    return attempt;
  }

  /** Removes {@code attempt} from the list that starts at {@code first}, and returns its start. */
  int removeAttempt(int first, int attempt) {
    int next = getNext(attempt);
    setNext(attempt, firstFree);
    firstFree = attempt;
    if (attempt == first) {
      return next;
    }
    int previous = first;
    while (getNext(previous) != attempt) {
      previous = getNext(previous);
    }
    setNext(previous, next);
    return first;
  }

  /** Returns the oldest attempt of the list that a confirmation answers, or {@link #NONE}. */
  int findAttempt(int first, long setpointIndex, long applyByUptimeMillis) {
    int oldest = NONE;
    for (int attempt = first; attempt != NONE; attempt = getNext(attempt)) {
      if (getSetpointIndex(attempt) == setpointIndex
          && fields[attempt + APPLY_BY_UPTIME] == applyByUptimeMillis) {
        oldest = attempt;
      }
    }
    return oldest;
  }

  /** Returns the next older attempt of the same session. */
  int getNext(int attempt) {
    return (int) fields[attempt + WINDOW_AND_NEXT];
  }

  long getSetpointIndex(int attempt) {
    return fields[attempt + SETPOINT_INDEX];
  }

  long getSentMillis(int attempt) {
    return fields[attempt + SENT_TIME];
  }

  int getPosition(int attempt) {
    return (int) fields[attempt + POSITION];
  }

  long getDeadlineMillis(int attempt) {
    return getSentMillis(attempt) + (fields[attempt + WINDOW_AND_NEXT] >> Integer.SIZE);
  }

  private void setNext(int attempt, int next) {
    fields[attempt + WINDOW_AND_NEXT] += next - getNext(attempt);
  }
}
