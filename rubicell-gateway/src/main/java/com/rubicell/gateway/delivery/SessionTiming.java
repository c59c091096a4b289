package com.rubicell.gateway.delivery;

/** The timeouts of a session, which follow from how often a battery reports. */
final class SessionTiming {
  static final long NO_TIME = -1;

  static final int STATUS_INTERVAL_MILLIS = 1000;

  /** A status is overdue once it is later than one TCP retransmission on the longest link. */
  static final int STATUS_DELAY_MILLIS = 400;

  /** By then, a reading or an answer shows what a battery does. */
  static final int ANSWER_TIMEOUT_MILLIS = 2 * STATUS_INTERVAL_MILLIS;

  /** A battery that has sent no status for this long is offline. */
  static final int SILENCE_TIMEOUT_MILLIS = 5 * STATUS_INTERVAL_MILLIS;

  private SessionTiming() {}
}
