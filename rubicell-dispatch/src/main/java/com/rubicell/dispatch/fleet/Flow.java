package com.rubicell.dispatch.fleet;

/**
 * A part of a level that has one direction. A split scales the setpoints of its peak, so a battery
 * can give it at most its power limit for {@code durationMillis}.
 *
 * @param levelIndex the level's position in its region's schedule, or the next one's for a baseline
 * @param excessJoules the part of {@code joules} above the sum of the power limits
 * @param durationMillis how long the peak takes to move the rest
 * @param rows the rows of the {@link UsableEnergy} that may follow it
 */
public record Flow(
    Kind kind,
    int levelIndex,
    Direction direction,
    long joules,
    long excessJoules,
    long durationMillis,
    Rows rows) {
  /** What moves the energy. */
  public enum Kind {
    /** Later flows must leave the energy of its excess. */
    SCHEDULED_LEVEL,
    CANDIDATE_LEVEL,

    /** The homes take it, pro rata to the power limits. It is never missing. */
    IMPORTED_BASELINE,

    /**
     * Each row's own homes take it for {@code durationMillis}. It is not sure to last, so the other
     * direction gains nothing.
     */
    MEASURED_BASELINE
  }

  public boolean isBaseline() {
    return kind == Kind.IMPORTED_BASELINE || kind == Kind.MEASURED_BASELINE;
  }

  /**
   * The indexes from {@code first} until before {@code end}, under one of the {@link LimitTiers}.
   */
  public record Rows(int first, int end, int tier) {
    public Rows(int first, int end) {
      this(first, end, 0);
    }

    /** Returns the position of the rows' power limits among those of all tiers. */
    int getColumn(Direction direction) {
      return 2 * tier + direction.ordinal();
    }
  }
}
