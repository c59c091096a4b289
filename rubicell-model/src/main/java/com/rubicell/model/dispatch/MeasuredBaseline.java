package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;
import java.util.List;

/**
 * The output that the leader measured before regions' instructions began. It is the baseline of the
 * period's seconds that no {@link Baseline} covers. Once an instruction covers the region and
 * period, it no longer replaces an earlier one.
 */
@Since(6)
public record MeasuredBaseline(String caller, long period, List<Measurement> regions)
    implements DispatchEntry {
  public static final int MAX_DURATION_SECONDS = 1800;

  public MeasuredBaseline {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  /**
   * A region's mean output during the Unix seconds {@code [startSecond, endSecond)}, which an
   * auditor compares with the readings of those seconds.
   */
  public record Measurement(int regionIndex, long watts, long startSecond, long endSecond) {
    public Measurement {
      Fields.requireRange(
          "watts", watts, -InstructionRequest.MAX_WATTS, InstructionRequest.MAX_WATTS);
      Fields.requireRange("startSecond", startSecond, 0, Instruction.MAX_TIME_MILLIS / 1000);
      Fields.requireRange(
          "endSecond", endSecond, startSecond + 1, startSecond + MAX_DURATION_SECONDS);
    }
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
