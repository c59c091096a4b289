package com.rubicell.loadtest.field;

import com.rubicell.loadtest.workload.ParameterMap;
import com.rubicell.loadtest.workload.Range;
import java.util.List;

/**
 * The distributions from which each {@link Inverter} draws its properties.
 *
 * @param slowPercent the share of batteries whose dead time is {@code slowDeadTimeSeconds}
 * @param rampSeconds the time from idle to full power
 * @param outputPercent the output relative to the setpoint
 * @param minOutputWatts a smaller setpoint gives no output
 * @param efficiencyPercent of a charge and a discharge together
 * @param reserveSharePercent the share of batteries that keep {@code reservePercent} of their
 *     capacity
 * @param deratedPercent the share of batteries that are limited to {@code deratingPercent} of their
 *     rating; each draws this again after {@code deratingSeconds}
 * @param failedPercent the share of batteries that confirm setpoints and deliver nothing
 * @param stuckPercent the share that confirm setpoints and keep one output within their ratings
 * @param meterStepPercent the share of meters that count in steps of {@code meterStepJoules}
 */
public record BatteryModel(
    Range deadTimeSeconds,
    double slowPercent,
    Range slowDeadTimeSeconds,
    Range rampSeconds,
    Range outputPercent,
    double minOutputWatts,
    double efficiencyPercent,
    double reserveSharePercent,
    Range reservePercent,
    double deratedPercent,
    Range deratingPercent,
    Range deratingSeconds,
    double failedPercent,
    double stuckPercent,
    double meterStepJoules,
    double meterStepPercent) {
  public static final BatteryModel FIELD =
      new BatteryModel(
          new Range(0.2, 3),
          2,
          new Range(3, 20),
          new Range(0.5, 10),
          new Range(92, 101),
          100,
          90,
          20,
          new Range(10, 30),
          5,
          new Range(40, 80),
          new Range(120, 480),
          0.5,
          0,
          0,
          100);
  public static final BatteryModel IDEAL =
      FIELD.withParameters(
          "dead_time_s=0;slow_percent=0;ramp_s=0;output_percent=100;min_output_w=0;"
              + "efficiency_percent=100;reserve_share_percent=0;derated_percent=0;failed_percent=0");

  private static final int MAX_SECONDS = 86_400;

  public BatteryModel {
    if (efficiencyPercent < 1) {
      throw new IllegalArgumentException(
          "efficiency_percent must be at least 1, but was " + efficiencyPercent);
    }
  }

  /**
   * Returns a copy in which the {@code key=value} pairs of {@code text} replace this model's
   * values.
   */
  public BatteryModel withParameters(String text) {
    ParameterMap parameters =
        ParameterMap.parse(
            text,
            List.of(
                "dead_time_s",
                "slow_percent",
                "slow_dead_time_s",
                "ramp_s",
                "output_percent",
                "min_output_w",
                "efficiency_percent",
                "reserve_share_percent",
                "reserve_percent",
                "derated_percent",
                "derating_percent",
                "derating_s",
                "failed_percent",
                "stuck_percent",
                "meter_step_j",
                "meter_step_percent"));
    return new BatteryModel(
        parameters.getRange("dead_time_s", deadTimeSeconds, MAX_SECONDS),
        parameters.getDouble("slow_percent", slowPercent, 100),
        parameters.getRange("slow_dead_time_s", slowDeadTimeSeconds, MAX_SECONDS),
        parameters.getRange("ramp_s", rampSeconds, MAX_SECONDS),
        parameters.getRange("output_percent", outputPercent, 200),
        parameters.getDouble("min_output_w", minOutputWatts, 1_000_000),
        parameters.getDouble("efficiency_percent", efficiencyPercent, 100),
        parameters.getDouble("reserve_share_percent", reserveSharePercent, 100),
        parameters.getRange("reserve_percent", reservePercent, 100),
        parameters.getDouble("derated_percent", deratedPercent, 100),
        parameters.getRange("derating_percent", deratingPercent, 100),
        parameters.getRange("derating_s", deratingSeconds, MAX_SECONDS),
        parameters.getDouble("failed_percent", failedPercent, 100),
        parameters.getDouble("stuck_percent", stuckPercent, 100),
        parameters.getDouble("meter_step_j", meterStepJoules, 1_000_000),
        parameters.getDouble("meter_step_percent", meterStepPercent, 100));
  }
}
