package com.rubicell.model.dispatch;

import java.util.Optional;

/**
 * The form of a {@link Resplit} with a trim up to format version 5. No leader writes it.
 *
 * @param resplit has the sums of its setpoints as its level
 * @param trimWatts by point, those sums plus the shortfall, minus the accepted level
 */
public record TrimmedResplit(Resplit resplit, long[] trimWatts) implements DispatchEntry {
  public TrimmedResplit {
    Fields.requireEqual("trimWatts.length", trimWatts.length, resplit.shortfallWatts().length);
  }

  @Override
  public Optional<Resplit> findResplit() {
    return Optional.of(
        new Resplit(
            resplit.instructionIndex(),
            resplit.startMillis(),
            resplit.pointOffsetsMillis(),
            resplit.shortfallWatts(),
            resplit.split().withTerms(new long[0], trimWatts)));
  }
}
