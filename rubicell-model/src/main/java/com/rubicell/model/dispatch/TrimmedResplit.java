package com.rubicell.model.dispatch;

import java.util.Optional;

/**
 * A re-split that asks for more or less than the accepted level, so that the batteries deliver it.
 *
 * @param trimWatts by point, the level of the split plus its shortfall, minus the accepted level
 */
public record TrimmedResplit(Resplit resplit, long[] trimWatts) implements DispatchEntry {
  /** The bounds of a trim, in thousandths of the accepted level. */
  public static final int MIN_TRIM_THOUSANDTHS = -50;

  public static final int MAX_TRIM_THOUSANDTHS = 700;

  public TrimmedResplit {
    Fields.requireEqual("trimWatts.length", trimWatts.length, resplit.shortfallWatts().length);
  }

  @Override
  public Optional<Resplit> findResplit() {
    return Optional.of(resplit);
  }
}
