package com.rubicell.dispatch.fleet;

/**
 * A part of a level that has one direction. A split scales the setpoints of its peak, so a battery
 * can give it at most its power limit for {@code durationMillis}.
 *
 * @param levelIndex the level's position in its region's schedule
 * @param excessJoules the part of {@code joules} above the sum of the power limits
 * @param reservesExcess whether later flows must leave the energy of {@code excessJoules}
 * @param durationMillis how long the peak takes to move the rest
 * @param rows the rows of the {@link UsableEnergy} that may follow it
 */
public record Flow(
    int levelIndex,
    Direction direction,
    long joules,
    long excessJoules,
    boolean reservesExcess,
    long durationMillis,
    Rows rows) {
  /** The indexes from {@code first} until before {@code end}. */
  public record Rows(int first, int end) {}
}
