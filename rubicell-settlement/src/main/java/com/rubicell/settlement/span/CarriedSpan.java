package com.rubicell.settlement.span;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.Span;

/**
 * A part of one instruction in one region.
 *
 * @param profileStartMillis the instruction's start, from which {@code pointOffsetsMillis} count
 */
public record CarriedSpan(
    long instructionIndex,
    String instructionId,
    long price,
    boolean isCease,
    long profileStartMillis,
    int[] pointOffsetsMillis,
    int regionIndex,
    long[] levelWatts,
    Span span) {
  public static final int MAX_REGION_INDEX = (1 << 20) - 1;

  /** The encoding without id and points, and that of an input that holds only this span. */
  private static final int FIXED_STATE_BYTES = 57 + 29;

  /**
   * The member names and punctuation of a statement's line, and its {@code delivered_j}. Over
   * millions of lines, that cannot average more than 15 characters.
   */
  private static final int FIXED_LINE_BYTES = 103 + 15;

  public CarriedSpan {
    Fields.requireIdentifier("instruction_id", instructionId);
    Fields.requireRange("profileStartMillis", profileStartMillis, 0, Instruction.MAX_TIME_MILLIS);
    Instruction.requireValidOffsets(pointOffsetsMillis);
    Fields.requireRange("regionIndex", regionIndex, 0, MAX_REGION_INDEX);
    Fields.requireEqual("levelWatts.length", levelWatts.length, pointOffsetsMillis.length);
    long endMillis = profileStartMillis + pointOffsetsMillis[pointOffsetsMillis.length - 1];
    Fields.requireRange("span.startMillis", span.startMillis(), profileStartMillis, endMillis);
    Fields.requireRange("span.endMillis", span.endMillis(), span.startMillis() + 1, endMillis);
  }

  public CarriedSpan withSpan(Span part) {
    return new CarriedSpan(
        instructionIndex,
        instructionId,
        price,
        isCease,
        profileStartMillis,
        pointOffsetsMillis,
        regionIndex,
        levelWatts,
        part);
  }

  /** Returns a bound on what this span adds to a state file, and to a statement. */
  public int computeSizeBound() {
    long magnitudeBits = 0;
    for (long watts : levelWatts) {
      magnitudeBits |= Math.abs(watts);
    }
    // Bounds instructed_j, and amount_pence, which is smaller at any valid price.
    int energyBytes =
        countCharacters(magnitudeBits)
            + countCharacters((span.endMillis() - span.startMillis()) / 1000);
    return Math.max(
            FIXED_STATE_BYTES + (Integer.BYTES + Long.BYTES) * levelWatts.length,
            FIXED_LINE_BYTES
                + countCharacters(instructionIndex)
                + countCharacters(price)
                + 2 * energyBytes)
        + instructionId.length();
  }

  private static int countCharacters(long value) {
    int count = value < 0 ? 2 : 1;
    // Divisions would be a large part of a verifier's serial work. 10^19 wraps to a negative value.
    for (long power = 10; power > 0 && (value >= power || value <= -power); power *= 10) {
      count++;
    }
    return count;
  }
}
