package com.rubicell.verifier.payout;

import java.util.Arrays;
import java.util.Optional;

/** The versions of docs/spec/payout.md. */
public enum PayoutRule {
  PRO_RATA_1("pro-rata/1"),

  /** Limits each battery's energy to its rating. */
  PRO_RATA_2("pro-rata/2");

  private final String id;

  PayoutRule(String id) {
    this.id = id;
  }

  static Optional<PayoutRule> findById(String id) {
    return Arrays.stream(values()).filter(rule -> rule.id.equals(id)).findFirst();
  }

  /** Returns the name in {@code payout.json} and on the command line. */
  @Override
  public String toString() {
    return id;
  }
}
