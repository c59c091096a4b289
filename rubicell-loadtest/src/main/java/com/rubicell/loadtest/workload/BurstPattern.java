package com.rubicell.loadtest.workload;

/**
 * How a named workload's instructions arrive.
 *
 * @param size the number of instructions in a burst
 * @param lengthMillis the time over which a burst's instructions are spread
 * @param isPoisson whether bursts start as a Poisson process, and not once in each interval
 */
public record BurstPattern(Range size, Range lengthMillis, boolean isPoisson) {
  /** Single instructions at independent times. */
  public static final BurstPattern POISSON = new BurstPattern(Range.of(1), Range.of(1), true);
}
