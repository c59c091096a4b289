package com.rubicell.dispatch.fleet;

/**
 * Which times to go a split equalizes. The first constant is optimal for a schedule in one
 * direction. No order is optimal for every schedule that has both.
 */
public enum SplitOrder {
  SAME_DIRECTION,
  EXPORT_ALWAYS,
  IMPORT_ALWAYS,
  OPPOSITE_DIRECTION;

  /** Returns the direction whose times to go decide a split in {@code direction}. */
  public Direction getPriority(Direction direction) {
    return switch (this) {
      case SAME_DIRECTION -> direction;
      case EXPORT_ALWAYS -> Direction.EXPORT;
      case IMPORT_ALWAYS -> Direction.IMPORT;
      case OPPOSITE_DIRECTION ->
          direction == Direction.EXPORT ? Direction.IMPORT : Direction.EXPORT;
    };
  }
}
