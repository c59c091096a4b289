package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import org.jspecify.annotations.Nullable;

/**
 * The last setpoint or continuation that a session has sent, in journal time. It copies the times
 * of its batch, because the collector charges microseconds for each reference that is stored here.
 */
final class SentSetpoint {
  /** A battery's clock may drift by 0.1%, which is 240 ms in this time. */
  private static final int MAX_AGE_MILLIS = 240_000;

  private static final int RESEND_LEAD_MILLIS = 30_000;

  private long setpointIndex;
  private long instructionIndex;
  private long startMillis;
  private long endMillis;
  private long sentMillis;
  private int finalWatts;
  private boolean isHeld;

  /** The first of the consecutive setpoints that have had this power. */
  private long powerIndex;

  private boolean isConstant = true;

  /** The offset and the power of each point, or null for two points of the same power. */
  private int @Nullable [] profile;

  void setSetpoint(SetpointBatch batch, int row, long journalTimeMillis) {
    if (!hasSamePower(batch, row, journalTimeMillis)) {
      powerIndex = batch.times.setpointIndex();
    }
    SetpointTimes times = batch.times;
    setpointIndex = times.setpointIndex();
    instructionIndex = times.instructionIndex();
    startMillis = times.getPointMillis(0);
    endMillis = times.getEndMillis();
    sentMillis = journalTimeMillis;
    finalWatts = batch.getWatts(row, times.getPointCount() - 1);
    isHeld = batch.isHeld(row);
    isConstant = batch.isConstant(row);
    profile = null;
    if (!isConstant || times.getPointCount() > 2) {
      profile = new int[2 * times.getPointCount()];
      for (int point = 0; point < times.getPointCount(); point++) {
        profile[2 * point] = (int) (times.getPointMillis(point) - startMillis);
        profile[2 * point + 1] = batch.getWatts(row, point);
      }
    }
  }

  long getSetpointIndex() {
    return setpointIndex;
  }

  long getInstructionIndex() {
    return instructionIndex;
  }

  long getEndMillis() {
    return endMillis;
  }

  long getSentMillis() {
    return sentMillis;
  }

  /** Returns whether the row is what remains of this setpoint, under the same instruction. */
  boolean isRepeatedBy(SetpointBatch batch, int row) {
    int droppedCount = getPointCount() - batch.times.getPointCount();
    boolean isSame = droppedCount >= 0 && instructionIndex == batch.times.instructionIndex();
    for (int point = 0; isSame && point < batch.times.getPointCount(); point++) {
      isSame =
          getPointMillis(droppedCount + point) == batch.times.getPointMillis(point)
              && getWatts(droppedCount + point) == batch.getWatts(row, point);
    }
    return isSame;
  }

  /** Returns whether the row has the constant power that this setpoint has from now to its end. */
  boolean hasSamePower(SetpointBatch batch, int row, long journalTimeMillis) {
    boolean isSame = batch.getWatts(row, 0) == finalWatts && batch.isConstant(row);
    for (int point = 1; isSame && point < getPointCount(); point++) {
      isSame = getPointMillis(point) <= journalTimeMillis || getWatts(point - 1) == finalWatts;
    }
    return isSame;
  }

  /** Returns whether the power changes its slope or ends in the interval. */
  private boolean hasPointBetween(long fromMillis, long toMillis) {
    for (int point = 1; point < getPointCount(); point++) {
      if (getPointMillis(point) > fromMillis) {
        return getPointMillis(point) < toMillis;
      }
    }
    return false;
  }

  /**
   * Returns whether a point is near whose time the drift of the battery's clock may have shifted.
   */
  boolean needsNewTimes(long journalTimeMillis) {
    return isHeld
        && journalTimeMillis - sentMillis > MAX_AGE_MILLIS
        && hasPointBetween(journalTimeMillis, journalTimeMillis + RESEND_LEAD_MILLIS);
  }

  boolean exceedsRating(BatteryEnrolment enrolment, long journalTimeMillis) {
    int watts = computeWatts(journalTimeMillis);
    return watts > enrolment.maxDischargeWatts() || -watts > enrolment.maxChargeWatts();
  }

  boolean hasKeptPowerOf(long setpointIndex) {
    return setpointIndex >= powerIndex;
  }

  /** Returns false for a release, which is a setpoint of 0 W whose lease ends at its deadline. */
  boolean isHeld() {
    return isHeld;
  }

  int getSteadyWatts() {
    return isHeld && isConstant ? finalWatts : SessionTable.NO_STEADY_WATTS;
  }

  boolean hasPower() {
    return finalWatts != 0 || !isConstant;
  }

  /**
   * Returns the power at a journal time: that of the first point before it, and 0 after the end.
   */
  int computeWatts(long timeMillis) {
    for (int point = 1; point < getPointCount(); point++) {
      if (timeMillis < getPointMillis(point)) {
        long elapsedMillis = timeMillis - getPointMillis(point - 1);
        long changeWatts = (long) getWatts(point) - getWatts(point - 1);
        return changeWatts == 0 || elapsedMillis <= 0
            ? getWatts(point - 1)
            : (int)
                (getWatts(point - 1)
                    + changeWatts
                        * elapsedMillis
                        / (getPointMillis(point) - getPointMillis(point - 1)));
      }
    }
    return 0;
  }

  /** Returns the power at a journal time, or {@link ResponseMonitor#RELEASED}. */
  int computeCommand(long timeMillis) {
    return isHeld && timeMillis < getEndMillis()
        ? computeWatts(timeMillis)
        : ResponseMonitor.RELEASED;
  }

  private int getWatts(int point) {
    return profile == null ? finalWatts : profile[2 * point + 1];
  }

  private int getPointCount() {
    return profile == null ? 2 : profile.length / 2;
  }

  private long getPointMillis(int point) {
    if (profile == null) {
      return point == 0 ? startMillis : endMillis;
    }
    return startMillis + profile[2 * point];
  }
}
