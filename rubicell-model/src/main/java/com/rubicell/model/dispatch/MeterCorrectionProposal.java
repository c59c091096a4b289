package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.OptionalLong;

/** Proposes to change the values of readings. It has no effect until an operator approves it. */
@Since(6)
public record MeterCorrectionProposal(
    String caller, String correctionId, String reason, List<Row> rows) implements DispatchEntry {
  public static final int MAX_ROW_COUNT = 1000;
  public static final int MAX_REASON_LENGTH = 500;
  public static final int UNIT_SCALE_PPM = 1_000_000;
  public static final int MAX_SCALE_PPM = 1000 * UNIT_SCALE_PPM;

  public MeterCorrectionProposal {
    Fields.requireIdentifier("correction_id", correctionId);
    Fields.requireRange("the number of rows", rows.size(), 1, MAX_ROW_COUNT);
  }

  /**
   * Each reading of a battery in the Unix seconds {@code [startSecond, endSecond)} becomes its
   * value times {@code scalePpm} millionths, plus {@code offsetJoules}.
   */
  public record Row(
      String batteryId, long startSecond, long endSecond, int scalePpm, int offsetJoules) {
    public Row {
      Fields.requireIdentifier("battery_id", batteryId);
      Fields.requireRange("start_s", startSecond, 0, Instruction.MAX_TIME_MILLIS / 1000);
      Fields.requireRange("end_s", endSecond, startSecond + 1, Instruction.MAX_TIME_MILLIS / 1000);
    }
  }

  /** Returns the SHA-256 that an approval names. */
  public Digest computeDigest() {
    return Digest.compute(encode());
  }

  /** Returns the first period from {@code fromPeriod} on that a row overlaps. */
  public OptionalLong findNextPeriod(long fromPeriod, int periodSeconds) {
    return rows.stream()
        .filter(row -> row.endSecond() > fromPeriod * periodSeconds)
        .mapToLong(row -> Math.max(fromPeriod, row.startSecond() / periodSeconds))
        .min();
  }
}
