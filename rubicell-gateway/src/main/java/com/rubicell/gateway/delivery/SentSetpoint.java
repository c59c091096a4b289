package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The last setpoint or continuation that a session has sent, in journal time. */
final class SentSetpoint {
  /** A battery's clock may drift by 0.1%, which is 240 ms in this time. */
  private static final int MAX_AGE_MILLIS = 240_000;

  private static final int RESEND_LEAD_MILLIS = 30_000;

  private SetpointTimes times = SetpointTimes.NONE;
  private long sentMillis;
  private int finalWatts;
  private boolean isHeld;

  /** The first of the consecutive setpoints that have had this power. */
  private long powerIndex;

  /** Null if the power is constant, which saves most sessions a cache miss. */
  private int @Nullable [] wattsByPoint;

  void setSetpoint(SetpointBatch batch, int row, long journalTimeMillis) {
    if (!hasSamePower(batch, row, journalTimeMillis)) {
      powerIndex = batch.times.setpointIndex();
    }
    times = batch.times;
    sentMillis = journalTimeMillis;
    finalWatts = batch.getWatts(row, times.getPointCount() - 1);
    isHeld = batch.isHeld(row);
    wattsByPoint = null;
    if (!batch.isConstant(row)) {
      wattsByPoint = new int[times.getPointCount()];
      Arrays.setAll(wattsByPoint, point -> batch.getWatts(row, point));
    }
  }

  SetpointTimes getTimes() {
    return times;
  }

  long getSetpointIndex() {
    return times.setpointIndex();
  }

  long getSentMillis() {
    return sentMillis;
  }

  /** Returns whether the row is what remains of this setpoint, under the same instruction. */
  boolean isRepeatedBy(SetpointBatch batch, int row) {
    int droppedCount = times.getPointCount() - batch.times.getPointCount();
    boolean isSame =
        droppedCount >= 0 && times.instructionIndex() == batch.times.instructionIndex();
    for (int point = 0; isSame && point < batch.times.getPointCount(); point++) {
      isSame =
          times.getPointMillis(droppedCount + point) == batch.times.getPointMillis(point)
              && getWatts(droppedCount + point) == batch.getWatts(row, point);
    }
    return isSame;
  }

  /** Returns whether the row has the constant power that this setpoint has from now to its end. */
  boolean hasSamePower(SetpointBatch batch, int row, long journalTimeMillis) {
    boolean isSame = batch.getWatts(row, 0) == finalWatts && batch.isConstant(row);
    for (int point = 1; isSame && point < times.getPointCount(); point++) {
      isSame =
          times.getPointMillis(point) <= journalTimeMillis || getWatts(point - 1) == finalWatts;
    }
    return isSame;
  }

  /** Returns whether the power changes its slope or ends in the interval. */
  private boolean hasPointBetween(long fromMillis, long toMillis) {
    for (int point = 1; point < times.getPointCount(); point++) {
      if (times.getPointMillis(point) > fromMillis) {
        return times.getPointMillis(point) < toMillis;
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
    return isHeld && wattsByPoint == null ? finalWatts : SessionTable.NO_STEADY_WATTS;
  }

  boolean hasPower() {
    return finalWatts != 0 || wattsByPoint != null;
  }

  /**
   * Returns the power at a journal time: that of the first point before it, and 0 after the end.
   */
  int computeWatts(long timeMillis) {
    for (int point = 1; point < times.getPointCount(); point++) {
      if (timeMillis < times.getPointMillis(point)) {
        long elapsedMillis = timeMillis - times.getPointMillis(point - 1);
        long changeWatts = (long) getWatts(point) - getWatts(point - 1);
        return changeWatts == 0 || elapsedMillis <= 0
            ? getWatts(point - 1)
            : (int)
                (getWatts(point - 1)
                    + changeWatts
                        * elapsedMillis
                        / (times.getPointMillis(point) - times.getPointMillis(point - 1)));
      }
    }
    return 0;
  }

  /** Returns the power at a journal time, or {@link ResponseMonitor#RELEASED}. */
  int computeCommand(long timeMillis) {
    return isHeld && timeMillis < times.getEndMillis()
        ? computeWatts(timeMillis)
        : ResponseMonitor.RELEASED;
  }

  private int getWatts(int point) {
    return wattsByPoint == null ? finalWatts : wattsByPoint[point];
  }
}
