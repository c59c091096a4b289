package com.rubicell.dispatch.fleet;

/** A direction of power flow. */
public enum Direction {
  EXPORT(1),
  IMPORT(-1);

  private final int sign;

  Direction(int sign) {
    this.sign = sign;
  }

  public int getSign() {
    return sign;
  }

  public Direction getOpposite() {
    return this == EXPORT ? IMPORT : EXPORT;
  }

  /** Returns the magnitude of {@code watts} if it flows in this direction, and otherwise 0. */
  public long getMagnitude(long watts) {
    return Math.max(0, sign * watts);
  }
}
