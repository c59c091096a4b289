package com.rubicell.dispatch.fleet;

/**
 * Divides energy among batteries so that their times to go, which are usable energy over power
 * limit, become as equal as possible. In one direction, no other division leaves more for any later
 * schedule (Evans, Tindemans and Angeli, IEEE Transactions on Smart Grid 11(1), 2020).
 */
public final class WaterFilling {
  /** Longer times to go outlast every schedule, and count as equal. */
  private static final long MAX_SECONDS = 1L << 19;

  /** The common time to go of the last division, from which the next search starts. */
  private long lastSeconds;

  /**
   * Reduces {@code shares} from their upper bounds until they sum to {@code requiredJoules}, and
   * returns what the bounds lack of that. The shares come out of {@code joules}.
   */
  public long reduceShares(long[] shares, long requiredJoules, long[] joules, long[] watts) {
    long lowerSum = Proportions.sumValues(shares);
    if (lowerSum <= requiredJoules) {
      return requiredJoules - lowerSum;
    }
    long lower = -MAX_SECONDS;
    long upper = MAX_SECONDS;
    long upperSum = 0;
    // Newton's method within a bracket, which it bisects where the sum has no useful slope.
    for (long seconds = lastSeconds; upper - lower > 1; ) {
      long sum = 0;
      long slopeWatts = 0;
      for (int i = 0; i < shares.length; i++) {
        long share = computeShare(joules[i], watts[i], shares[i], seconds);
        sum += share;
        slopeWatts += watts[i] & ((-share & (share - shares[i])) >> 63);
      }
      if (sum > requiredJoules) {
        lower = seconds;
      } else {
        upper = seconds;
        upperSum = sum;
      }
      seconds +=
          slopeWatts == 0
              ? 0
              : (sum - requiredJoules) / slopeWatts + (sum > requiredJoules ? 1 : -1);
      if (seconds <= lower || seconds >= upper) {
        seconds = (lower + upper) >> 1;
      }
    }
    lastSeconds = Math.min(upper, MAX_SECONDS - 1);
    long remainingJoules = requiredJoules - upperSum;
    for (int i = 0; i < shares.length; i++) {
      long minShare =
          upper == MAX_SECONDS ? 0 : computeShare(joules[i], watts[i], shares[i], upper);
      long maxShare =
          lower == -MAX_SECONDS ? shares[i] : computeShare(joules[i], watts[i], shares[i], lower);
      shares[i] = Math.min(maxShare, minShare + remainingJoules);
      remainingJoules -= shares[i] - minShare;
    }
    return 0;
  }

  private static long computeShare(long joules, long watts, long maxShare, long seconds) {
    return Math.max(0, Math.min(maxShare, joules - watts * seconds));
  }
}
