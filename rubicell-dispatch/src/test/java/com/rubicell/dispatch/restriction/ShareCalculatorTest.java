package com.rubicell.dispatch.restriction;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.ZoneShares;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ShareCalculatorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keepsEveryMixtureOfTwoStepsWithinAnyLimitAndConvergesInTwoSteps() {
    for (int zone = 0; zone < 300; zone++) {
      long[] ratedWatts =
          LongStream.generate(this::drawWatts).limit(random.nextInt(1, 40)).toArray();
      long[] shares = new long[ratedWatts.length];
      for (int change = 0; change < 5; change++) {
        long[] powerWatts =
            Arrays.stream(ratedWatts).map(watts -> random.nextInt(3) == 0 ? 0 : watts).toArray();
        long[] joules =
            Arrays.stream(powerWatts).map(watts -> watts * random.nextInt(10_000)).toArray();
        var calculator = new ShareCalculator(drawWatts(), powerWatts, joules, ratedWatts);
        shares = takeStep(calculator, takeStep(calculator, shares));
        long usableWatts = 0;
        for (int i = 0; i < shares.length; i++) {
          usableWatts +=
              Math.min(powerWatts[i], ZoneShares.computeWatts(shares[i], calculator.limitWatts()));
        }
        long possibleWatts = Math.min(calculator.limitWatts(), Arrays.stream(powerWatts).sum());
        assertTrue(
            100 * usableWatts >= 99 * possibleWatts,
            "zone " + zone + " can use " + usableWatts + " of " + possibleWatts + " W");
      }
    }
  }

  private long[] takeStep(ShareCalculator calculator, long[] shares) {
    long[] nextShares =
        calculator.computeNextShares(
            shares, ZoneShares.WHOLE - Arrays.stream(shares).sum(), () -> new long[shares.length]);
    for (int limitWatts : new int[] {calculator.limitWatts(), drawWatts(), 1_000_000_000}) {
      long mixedWatts =
          IntStream.range(0, shares.length)
              .mapToLong(
                  i -> ZoneShares.computeWatts(Math.max(shares[i], nextShares[i]), limitWatts))
              .sum();
      assertTrue(mixedWatts <= limitWatts, mixedWatts + " W exceed " + limitWatts + " W");
    }
    return nextShares;
  }

  private int drawWatts() {
    return 100 + (random.nextInt(999_999_900) >> random.nextInt(30));
  }
}
