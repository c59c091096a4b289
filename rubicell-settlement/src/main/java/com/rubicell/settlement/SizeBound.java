package com.rubicell.settlement;

import com.rubicell.settlement.span.CarriedSpan;

/** Bounds on the bytes that carried inputs add to statements, and to the state. */
record SizeBound(long statementBytes, long stateBytes) {
  static final SizeBound ZERO = new SizeBound(0, 0);

  /** Bounds what instruction levels take in either file, for each region and point. */
  static final long BYTES_PER_LEVEL = 130;

  /** A displaced span counts for at least this, because a verifier holds it ungrouped in memory. */
  private static final long MIN_DISPLACED_SPAN_BYTES = 80;

  static SizeBound computeFor(CarriedInput input) {
    return switch (input.content()) {
      case CarriedInput.EarlyRange _ -> ZERO;
      case CarriedInput.InstructionLevels levels -> {
        long byteCount =
            BYTES_PER_LEVEL * levels.regions().size() * levels.pointOffsetsMillis().length;
        yield new SizeBound(byteCount, byteCount);
      }
      case CarriedInput.SpanChanges changes -> {
        long statementBytes = 0;
        for (CarriedSpan span : changes.endedSpans()) {
          statementBytes += span.computeSizeBound();
        }
        yield new SizeBound(
            statementBytes,
            Math.max(
                GroupedLayout.computeSize(input),
                MIN_DISPLACED_SPAN_BYTES * changes.displacedSpans().size()));
      }
    };
  }

  SizeBound add(SizeBound other) {
    return new SizeBound(statementBytes + other.statementBytes, stateBytes + other.stateBytes);
  }

  long getMaxBytes() {
    return Math.max(statementBytes, stateBytes);
  }
}
