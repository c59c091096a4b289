package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.metering.EnrolmentView;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** The enrolments of the gateway's sessions, and of one submission's batteries that have none. */
final class SubmissionEnrolments implements EnrolmentView {
  private final EnrolmentView sessions;
  private final Int2ObjectMap<BatteryEnrolment> enrolmentByBattery = new Int2ObjectOpenHashMap<>();

  SubmissionEnrolments(EnrolmentView sessions) {
    this.sessions = sessions;
  }

  void addEnrolment(BatteryEnrolment enrolment) {
    enrolmentByBattery.put(enrolment.batteryIndex(), enrolment);
  }

  void clearEnrolments() {
    enrolmentByBattery.clear();
  }

  @Override
  public long getJournalTimeMillis() {
    return sessions.getJournalTimeMillis();
  }

  @Override
  public long getConfirmedTimeMillis() {
    return sessions.getConfirmedTimeMillis();
  }

  @Override
  public boolean isJournalTimeAdvancing() {
    return sessions.isJournalTimeAdvancing();
  }

  @Override
  public int getShard(int batteryIndex) {
    BatteryEnrolment enrolment = enrolmentByBattery.get(batteryIndex);
    return enrolment == null ? sessions.getShard(batteryIndex) : enrolment.shard();
  }

  @Override
  public long getEnrolledSecond(int batteryIndex) {
    BatteryEnrolment enrolment = enrolmentByBattery.get(batteryIndex);
    return enrolment == null
        ? sessions.getEnrolledSecond(batteryIndex)
        : enrolment.enrolmentSecond();
  }

  @Override
  public long getRetirementSecond(int batteryIndex) {
    BatteryEnrolment enrolment = enrolmentByBattery.get(batteryIndex);
    return enrolment == null
        ? sessions.getRetirementSecond(batteryIndex)
        : enrolment.retirementSecond();
  }

  @Override
  public int getRatedWatts(int batteryIndex, long second, boolean isImport) {
    BatteryEnrolment enrolment = enrolmentByBattery.get(batteryIndex);
    return enrolment == null
        ? sessions.getRatedWatts(batteryIndex, second, isImport)
        : enrolment.getRatedWatts(second, isImport);
  }
}
