package com.rubicell.verifier.replay;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The latest revision of each closed period, as of the seal {@code sealNumber}.
 *
 * @param seals those that yielded them, by period from {@code firstPeriod} on
 */
public record LatestRevisions(long sealNumber, long firstPeriod, int[] seals) {
  boolean hasPeriod(long period) {
    return period >= firstPeriod && period < firstPeriod + seals.length;
  }

  long getSeal(long period) {
    return seals[Math.toIntExact(period - firstPeriod)];
  }

  /** Lists the periods with a revision that a seal after {@code earlierSeal} yielded. */
  NavigableSet<Long> listPeriodsAfter(long earlierSeal) {
    return LongStream.range(firstPeriod, firstPeriod + seals.length)
        .filter(period -> getSeal(period) > earlierSeal)
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
