package com.rubicell.metering;

import static com.rubicell.metering.EnrolmentView.CORRECTION_HORIZON_SECONDS;
import static com.rubicell.model.battery.ProtocolLimits.METER_STEP_JOULES;

import com.rubicell.protocol.Environment;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks a reading against its battery's enrolment and against journal time. */
final class ReadingValidator {
  /**
   * An early reading waits in its shard until its second has passed. The bound covers clocks that
   * are set to local time, which is at most 14 hours from UTC.
   */
  static final long MAX_LEAD_SECONDS = TimeUnit.HOURS.toSeconds(15);

  /**
   * A battery at full power meters slightly more or less than its rating. Any reading may also hold
   * a whole step of its meter, whatever their order; settlement caps the sum of a window.
   */
  private static final long MAX_PERCENT_OF_RATING = 110;

  /**
   * A grant covers only committed entries, so it shows the rating of a second only if it is this
   * much later than the second's start. Commits take milliseconds.
   */
  private static final long RATING_CONFIRMATION_SECONDS = 2;

  private final Environment environment;
  private final EnrolmentView enrolment;
  private final long settlementStartSecond;

  ReadingValidator(Environment environment, EnrolmentView enrolment, long settlementStartSecond) {
    this.environment = environment;
    this.enrolment = enrolment;
    this.settlementStartSecond = settlementStartSecond;
  }

  /**
   * Returns whether a result of {@link #findRefusal} is certain enough for the battery to delete
   * the reading. A refusal by date needs this host's wall clock to agree with journal time.
   */
  boolean isFinal(ReadingRefusal refusal, long second) {
    long wallClockSecond = Math.floorDiv(environment.getWallClockMillis(), 1000);
    return switch (refusal) {
      case IN_FUTURE ->
          second > wallClockSecond + MAX_LEAD_SECONDS && enrolment.isJournalTimeAdvancing();
      case PAST_CORRECTION_HORIZON -> second < wallClockSecond - CORRECTION_HORIZON_SECONDS;
      case EXCEEDS_RATING ->
          enrolment.getConfirmedTimeMillis() / 1000 >= second + RATING_CONFIRMATION_SECONDS;
      case BEFORE_ENROLMENT, AFTER_RETIREMENT, INVALID_INSTRUCTION_INDEX -> true;
    };
  }

  /** Returns the reason to refuse a reading, or null if it is valid. */
  @Nullable ReadingRefusal findRefusal(
      ReadingEnrolment battery,
      long second,
      long energyJoules,
      long instructionIndex,
      long journalSecond) {
    if (second > journalSecond + MAX_LEAD_SECONDS) {
      return ReadingRefusal.IN_FUTURE;
    }
    if (second < settlementStartSecond || second < battery.enrolmentSecond()) {
      return ReadingRefusal.BEFORE_ENROLMENT;
    }

    if (second >= battery.retirementSecond()) {
      return ReadingRefusal.AFTER_RETIREMENT;
    }
    if (second < journalSecond - CORRECTION_HORIZON_SECONDS) {
      return ReadingRefusal.PAST_CORRECTION_HORIZON;
    }

    int ratedWatts = battery.getRatedWatts(second, energyJoules < 0);
    if ((Math.abs(energyJoules) - METER_STEP_JOULES) * 100 > ratedWatts * MAX_PERCENT_OF_RATING) {
      return ReadingRefusal.EXCEEDS_RATING;
    }
    return instructionIndex < 0 ? ReadingRefusal.INVALID_INSTRUCTION_INDEX : null;
  }
}
