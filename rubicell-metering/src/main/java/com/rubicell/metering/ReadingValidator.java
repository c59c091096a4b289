package com.rubicell.metering;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks a reading against its battery's enrolment and against journal time. */
final class ReadingValidator {
  static final long MAX_SKEW_SECONDS = 5;

  /** No span of 28 calendar months is longer than 854 days. */
  static final long CORRECTION_HORIZON_SECONDS = TimeUnit.DAYS.toSeconds(854);

  /** A battery at full power meters slightly more or less than its rating. */
  private static final long MAX_PERCENT_OF_RATING = 110;

  private final EnrolmentView enrolment;
  private final long settlementStartSecond;

  ReadingValidator(EnrolmentView enrolment, long settlementStartSecond) {
    this.enrolment = enrolment;
    this.settlementStartSecond = settlementStartSecond;
  }

  /** Returns the reason to refuse the reading at {@code row}, or null if it is valid. */
  @Nullable ReadingRefusal findRefusal(ReadingColumns readings, int row, long journalSecond) {
    int batteryIndex = readings.getBatteryIndex(row);
    long second = readings.getSecond(row);
    if (second > journalSecond + MAX_SKEW_SECONDS) {
      return ReadingRefusal.IN_FUTURE;
    }
    if (second < settlementStartSecond || second < enrolment.getEnrolledSecond(batteryIndex)) {
      return ReadingRefusal.BEFORE_ENROLMENT;
    }

    if (second >= enrolment.getRetirementSecond(batteryIndex)) {
      return ReadingRefusal.AFTER_RETIREMENT;
    }
    if (second < journalSecond - CORRECTION_HORIZON_SECONDS) {
      return ReadingRefusal.PAST_CORRECTION_HORIZON;
    }
    long energyJoules = readings.getEnergyJoules(row);
    int ratedWatts =
        energyJoules < 0
            ? enrolment.getMaxChargeWatts(batteryIndex)
            : enrolment.getMaxDischargeWatts(batteryIndex);
    if (Math.abs(energyJoules) * 100 > ratedWatts * MAX_PERCENT_OF_RATING) {
      return ReadingRefusal.EXCEEDS_RATING;
    }
    return readings.getInstructionIndex(row) < 0 ? ReadingRefusal.INVALID_INSTRUCTION_INDEX : null;
  }
}
