package com.rubicell.model.dispatch;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * New values of a closed period's measurements, which a settler computed from the late or corrected
 * readings of their seconds.
 *
 * @param sealNumber the last seal whose readings were used. The greatest one wins, so that a slow
 *     settler cannot undo a newer value.
 */
@Since(7)
public record MeasurementRevision(String caller, long period, long sealNumber, List<Row> rows)
    implements DispatchEntry {
  public static final int MAX_ROW_COUNT = 1000;

  public MeasurementRevision {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
    Fields.requireRange("rows.size()", rows.size(), 1, MAX_ROW_COUNT);
  }

  /** {@code watts} replaces the power of {@code original}, as a {@link MeasuredBaseline} has it. */
  public record Row(Measurement original, long watts) {
    public Row {
      Fields.requireRange(
          "watts", watts, -InstructionRequest.MAX_WATTS, InstructionRequest.MAX_WATTS);
    }
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
