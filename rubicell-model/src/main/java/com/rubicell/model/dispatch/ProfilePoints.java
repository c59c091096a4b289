package com.rubicell.model.dispatch;

import java.math.BigInteger;
import java.util.Arrays;

/** The points of a profile, with offsets that satisfy {@link Instruction#requireValidOffsets}. */
public record ProfilePoints(int[] offsetsMillis, long[] watts) {
  /** Creates constant power. 0 W for one second repeats its last point, so that it is no cease. */
  public static ProfilePoints createConstant(long watts, int durationMillis) {
    var points = new ProfilePoints(new int[] {0, durationMillis}, new long[] {watts, watts});
    return points.isCease()
        ? new ProfilePoints(new int[] {0, durationMillis, durationMillis}, new long[3])
        : points;
  }

  public int getDurationMillis() {
    return offsetsMillis[offsetsMillis.length - 1];
  }

  /** Returns whether a request with these points is a cease. */
  public boolean isCease() {
    return offsetsMillis.length == 2
        && offsetsMillis[1] == InstructionRequest.CEASE_DURATION_MILLIS
        && watts[0] == 0
        && watts[1] == 0;
  }

  /**
   * Returns the profile from {@code elapsedMillis} on, which must be less than the duration. The
   * new first point is interpolated, and rounded towards the point before it.
   */
  public ProfilePoints dropBefore(int elapsedMillis) {
    Fields.requireRange("elapsedMillis", elapsedMillis, 0, getDurationMillis() - 1L);
    int first = 0;
    while (offsetsMillis[first + 1] <= elapsedMillis) {
      first++;
    }
    long[] remainingWatts = Arrays.copyOfRange(watts, first, watts.length);
    BigInteger firstWatts = BigInteger.valueOf(watts[first]);
    remainingWatts[0] =
        BigInteger.valueOf(watts[first + 1])
            .subtract(firstWatts)
            .multiply(BigInteger.valueOf((long) elapsedMillis - offsetsMillis[first]))
            .divide(BigInteger.valueOf((long) offsetsMillis[first + 1] - offsetsMillis[first]))
            .add(firstWatts)
            .longValueExact();
    return new ProfilePoints(
        Arrays.stream(offsetsMillis, first, offsetsMillis.length)
            .map(offset -> Math.max(0, offset - elapsedMillis))
            .toArray(),
        remainingWatts);
  }
}
