package com.rubicell.simulation;

import java.util.function.Supplier;

/** The properties that a simulation checks. docs/testing.md defines each. */
enum Check {
  P1_OUTCOME,
  P1_ORDER,
  P1_DURABILITY,
  P1_SCHEDULE,
  P2_DISPLACED_START,
  P2_STALE_START,
  P2_LEASE,
  P2_GRANT,
  F1_SETPOINT,
  F1_ACCOUNTING,
  P3_READING,
  P4_SEAL,
  P4_STATEMENT,
  P5_AGREEMENT,
  R1_RESTRICTION,
  JOURNAL_TIME,
  LATENCY,
  LIVENESS,
  PROGRESS;

  /** A failed check. It is an error, so that no handler in production code can catch it. */
  static final class Violation extends AssertionError {
    Violation(String message) {
      super(message);
    }
  }

  /** Throws a {@link Violation} unless {@code condition} holds. */
  void require(boolean condition, Supplier<String> detail) {
    if (!condition) {
      throw createViolation(detail.get());
    }
  }

  Violation createViolation(String detail) {
    return new Violation(name() + ": " + detail);
  }
}
