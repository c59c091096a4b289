package com.rubicell.model.dispatch;

import java.util.Optional;

/**
 * Divides an instruction's level in one region anew, when the instruction starts or the region's
 * availability changes. Settlement ignores it and uses the accepted level.
 *
 * @param startMillis the time of the first point. It is not after the entry's time.
 * @param shortfallWatts by point, the accepted level minus the level of {@code split}
 */
public record Resplit(
    long instructionIndex,
    long startMillis,
    int[] pointOffsetsMillis,
    long[] shortfallWatts,
    RegionSplit split)
    implements DispatchEntry {
  public Resplit {
    Instruction.requireValidOffsets(pointOffsetsMillis);
    Fields.requireEqual("shortfallWatts.length", shortfallWatts.length, pointOffsetsMillis.length);
    Fields.requireEqual("levelWatts.length", split.levelWatts().length, pointOffsetsMillis.length);
  }

  @Override
  public Optional<Resplit> findResplit() {
    return Optional.of(this);
  }
}
