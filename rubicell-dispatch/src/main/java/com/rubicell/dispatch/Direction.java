package com.rubicell.dispatch;

/** A direction of power flow. */
enum Direction {
  EXPORT(1),
  IMPORT(-1);

  private final int sign;

  Direction(int sign) {
    this.sign = sign;
  }

  int getSign() {
    return sign;
  }

  /** Returns the magnitude of {@code watts} if it flows in this direction, and otherwise 0. */
  long getMagnitude(long watts) {
    return Math.max(0, sign * watts);
  }
}
