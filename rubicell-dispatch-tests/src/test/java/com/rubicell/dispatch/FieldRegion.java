package com.rubicell.dispatch;

import com.rubicell.loadtest.field.BatteryModel;
import com.rubicell.loadtest.field.Household;
import com.rubicell.loadtest.field.Inverter;
import com.rubicell.model.csv.FleetRow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The region "north" of the benchmark's field batteries and homes, behind three gateways. Its
 * batteries keep running when their gateway is lost.
 */
final class FieldRegion {
  static final int GATEWAY_COUNT = 3;

  private static final int STEP_MILLIS = 250;

  /** A meter's error is up to this fraction of a reading. */
  private static final int METER_ERROR_DIVISOR = 200;

  final DispatchFixture fixture;

  private final SplittableRandom random;
  private final List<DispatchFixture.Gateway> gateways = new ArrayList<>();
  private final List<FieldBattery> batteries = new ArrayList<>();

  /** The region's true output in each second so far. */
  private final LongArrayList outputsWatts = new LongArrayList();

  private int stepCount;

  private final class FieldBattery extends TestInverter {
    private final Inverter inverter;
    private final @Nullable Household household;
    private long millijoules;
    private int readingJoules;

    FieldBattery(BatteryModel model, boolean hasHome) {
      var rating = DispatchFixture.RATING;
      inverter =
          new Inverter(
              model,
              new FleetRow(
                  "battery",
                  "north",
                  rating.maxChargeWatts(),
                  rating.maxDischargeWatts(),
                  rating.capacityWattHours(),
                  chargeWattHours,
                  0,
                  Optional.empty()),
              random.split());
      household = hasHome ? new Household(random.split()) : null;
      inverter.settleAt(household == null ? 0 : household.advanceTime(0));
    }

    @Override
    int advanceSecond(long uptimeMillis) {
      return readingJoules;
    }

    void advanceStep(long uptimeMillis) {
      int loadWatts = household == null ? 0 : household.advanceTime(STEP_MILLIS);
      long watts = state.isActive(uptimeMillis) ? state.getPowerWatts(uptimeMillis) : loadWatts;
      millijoules += inverter.advanceTime(STEP_MILLIS, STEP_MILLIS * watts);
    }

    /** Returns the true energy of the second. */
    int closeSecond() {
      int joules = (int) (millijoules / 1000);
      int errorJoules = Math.abs(joules) / METER_ERROR_DIVISOR;
      millijoules = 0;
      readingJoules = inverter.countEnergy(joules + random.nextInt(-errorJoules, errorJoules + 1));
      return joules;
    }
  }

  /** Connects the batteries, and lets the gateways observe their homes. */
  FieldRegion(long seed, int batteryCount, BatteryModel model, boolean hasHomes) {
    fixture = new DispatchFixture(seed);
    fixture.batchesAcknowledgements = true;
    random = new SplittableRandom(seed);
    gateways.add(fixture.gateway);
    while (gateways.size() < GATEWAY_COUNT) {
      gateways.add(fixture.startGateway(gateways.size()));
    }
    fixture.importRegion("north", batteryCount, DispatchFixture.RATING);
    for (int index = 0; index < batteryCount; index++) {
      batteries.add(new FieldBattery(model, hasHomes));
    }
    fixture.runForMillis(1000 - fixture.simulation.getTimeMillis() % 1000);
    advanceStep();
    for (int index = 0; index < batteryCount; index++) {
      scheduleConnection(index, index % GATEWAY_COUNT, random.nextInt(1000));
    }
    fixture.runForMillis(20_000);
  }

  /**
   * Crashes a gateway, whose batteries connect to the others at random times from {@code minMillis}
   * to {@code maxMillis}.
   */
  void loseSite(boolean hasLeader, int minMillis, int maxMillis) {
    if (hasLeader) {
      fixture.awaitLeader().environment().crash();
    }
    gateways.getFirst().environment().crash();
    for (int index = 0; index < batteries.size(); index += GATEWAY_COUNT) {
      fixture.silenceBattery("north-" + index);
      scheduleConnection(
          index, random.nextInt(1, GATEWAY_COUNT), random.nextInt(minMillis, maxMillis));
    }
  }

  /**
   * Restarts the lost gateway, and moves as many batteries to it within {@code durationMillis}.
   * Each leaves its former session open, as a client does that follows a {@code failover} record.
   */
  void restoreSite(int durationMillis) {
    gateways.set(0, fixture.startGateway(0));
    for (int index = 0; index < batteries.size(); index++) {
      int movedIndex = index;
      if (random.nextInt(GATEWAY_COUNT) == 0) {
        fixture.simulation.schedule(
            (1_000L + random.nextInt(durationMillis)) * 1_000_000,
            () -> {
              fixture.silenceBattery("north-" + movedIndex);
              scheduleConnection(movedIndex, 0, 0);
            });
      }
    }
  }

  /** Makes the first gateway's batteries send only statuses for {@code durationMillis}. */
  void delayReadings(int durationMillis) {
    for (int index = 0; index < batteries.size(); index += GATEWAY_COUNT) {
      FieldBattery battery = batteries.get(index);
      battery.sendsReadings = false;
      fixture.simulation.schedule(durationMillis * 1_000_000L, () -> battery.sendsReadings = true);
    }
  }

  /** Runs for {@code seconds}, and returns the mean output in them. */
  double measureOutputWatts(int seconds) {
    fixture.runForMillis(1000L * seconds);
    return outputsWatts.longStream().skip(outputsWatts.size() - seconds).average().orElseThrow();
  }

  private void scheduleConnection(int index, int gatewayIndex, long delayMillis) {
    fixture.simulation.schedule(
        delayMillis * 1_000_000,
        () -> {
          fixture.gateway = gateways.get(gatewayIndex);
          fixture.connectInverter("north-" + index, batteries.get(index));
        });
  }

  private void advanceStep() {
    fixture.simulation.schedule(STEP_MILLIS * 1_000_000L, this::advanceStep);
    batteries.forEach(battery -> battery.advanceStep(fixture.getUptimeMillis()));
    if (stepCount++ % (1000 / STEP_MILLIS) == 0) {
      outputsWatts.add(batteries.stream().mapToLong(FieldBattery::closeSecond).sum());
    }
  }
}
