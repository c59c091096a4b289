package com.rubicell.dispatch;

import com.rubicell.model.dispatch.BatteryRating;

/**
 * A battery and its home, whose energy is stepped through time. It shares no code with the leader.
 */
final class ReferenceBattery {
  private static final double CHARGE_EFFICIENCY = 0.9;

  final String batteryId;
  final BatteryRating rating;
  final int reserveWattHours;
  final boolean isInZone;
  final TestInverter inverter = new TestInverter();

  /** The region that it is in once any planned move has taken effect. */
  String regionId;

  private boolean isOffline;

  /** The energy above the reserve. */
  private double joules;

  ReferenceBattery(
      String batteryId,
      String regionId,
      BatteryRating rating,
      int reserveWattHours,
      boolean isInZone,
      int homeWatts,
      double chargeFraction) {
    this.batteryId = batteryId;
    this.regionId = regionId;
    this.rating = rating;
    this.reserveWattHours = reserveWattHours;
    this.isInZone = isInZone;
    joules = chargeFraction * getCapacityJoules();
    inverter.delaySeconds = 0;
    inverter.homeWatts = homeWatts;
    inverter.response = this::limitWatts;
    inverter.chargeWattHours = reserveWattHours + (int) (joules / 3600);
  }

  /** Nobody can measure an offline home, so it keeps its last use, as in a statement. */
  void disconnect() {
    inverter.homeWatts = limitWatts(inverter.homeWatts);
    isOffline = true;
  }

  void changeHomeUse(int watts) {
    inverter.homeWatts = isOffline ? inverter.homeWatts : watts;
  }

  /** Returns its output during that second. */
  int advanceSecond(long uptimeMillis) {
    boolean isHeld = inverter.state.isActive(uptimeMillis);
    if (isOffline && !isHeld) {
      return inverter.homeWatts;
    }
    int watts =
        limitWatts(isHeld ? inverter.state.getPowerWatts(uptimeMillis) : inverter.homeWatts);
    joules -= watts > 0 ? watts : CHARGE_EFFICIENCY * watts;
    inverter.chargeWattHours = reserveWattHours + (int) (joules / 3600);
    return watts;
  }

  /**
   * Returns the power that it can hold for {@code seconds} after {@code idleSeconds} with its home.
   * As documented, that counts from the unfavourable end of the present charge level, leaves the
   * last level unused, and gains nothing from a home that moves energy the other way.
   */
  double computeBookableWatts(int sign, int idleSeconds, int seconds) {
    double levelJoules = getCapacityJoules() / 16;
    int level =
        16
            * (inverter.chargeWattHours - reserveWattHours)
            / (rating.capacityWattHours() - reserveWattHours);
    double usableJoules =
        (sign > 0 ? level - 1 : 14 - level) * levelJoules
            - (double) Math.max(0, sign * inverter.homeWatts) * idleSeconds;
    return Math.clamp(
        usableJoules / seconds, 0, sign > 0 ? rating.maxDischargeWatts() : rating.maxChargeWatts());
  }

  /** An inverter delivers nothing below 100 W, at its reserve or when it is full. */
  private int limitWatts(int watts) {
    boolean hasEnergy = watts > 0 ? joules >= watts : joules - watts <= getCapacityJoules();
    return Math.abs(watts) >= 100 && hasEnergy ? watts : 0;
  }

  private double getCapacityJoules() {
    return 3600.0 * (rating.capacityWattHours() - reserveWattHours);
  }
}
