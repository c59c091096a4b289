package com.rubicell.simulation;

import com.rubicell.client.battery.BatteryDevice;
import com.rubicell.client.battery.ReadingQueue;
import com.rubicell.loadtest.field.Household;
import com.rubicell.loadtest.field.Inverter;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.csv.FleetRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A battery that follows the production {@link BatteryState}, meters every second, and keeps each
 * reading, also across reboots, until it is acknowledged or refused.
 */
final class SimulatedBattery implements BatteryDevice {
  static final int CAPACITY_WATT_HOURS = 10_000;
  static final int RATED_WATTS = 5000;

  private static final int INVALID_JOULES = 100 * RATED_WATTS;

  final String batteryId;
  final String hubId;
  final SimulatedDevice device;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final int slot;
  private final int driftPpm;
  private final int skewSeconds;
  private final Inverter inverter;
  private final Household household;
  private final NavigableMap<Long, Reading> bufferedReadings = new TreeMap<>();
  private final List<Reading> acknowledgedReadings = new ArrayList<>();
  private BatteryState state;

  /** The last entry that was started by a setpoint, and not by a continuation. */
  private long startedIndex;

  private long deadlineUptimeMillis;
  private long bootNanos;
  private long nextSecond;
  private boolean deliversPower = true;
  private boolean metersRatedPower;
  private boolean withholdsReadings;

  SimulatedBattery(
      RunContext context,
      SimulatedCluster cluster,
      SimulatedDevice device,
      int slot,
      String batteryId,
      String hubId) {
    this.context = context;
    this.cluster = cluster;
    this.device = device;
    this.slot = slot;
    this.batteryId = batteryId;
    this.hubId = hubId;
    this.driftPpm = context.drawDriftPpm();
    this.skewSeconds = context.drawBoolean(0.1) ? context.getRandom().nextInt(-2, 4) : 0;
    this.inverter =
        new Inverter(
            cluster.batteryModel,
            new FleetRow(
                batteryId,
                "any",
                RATED_WATTS,
                RATED_WATTS,
                CAPACITY_WATT_HOURS,
                CAPACITY_WATT_HOURS / 2,
                0,
                Optional.empty()),
            context.getRandom());
    this.state = new BatteryState(context.getRandom().nextLong());
    this.household = new Household(new SplittableRandom(state.getBootId()));
    this.bootNanos = -context.drawDurationNanos(100_000);
    this.nextSecond = context.settings().settlementStartSecond();
  }

  /** Restores a working, half-full battery. */
  void clearFaults() {
    inverter.setChargeWattHours(CAPACITY_WATT_HOURS / 2);
    deliversPower = true;
    metersRatedPower = false;
    if (withholdsReadings) {
      withholdsReadings = false;
      replayReadings();
    }
  }

  void setStateOfCharge(int wattHours) {
    inverter.setChargeWattHours(wattHours);
  }

  /** Makes the battery confirm setpoints without delivering them. */
  void stopDelivering() {
    deliversPower = false;
  }

  /** Makes each reading as large as the journaled rating at its second allows. */
  void meterRatedPower() {
    metersRatedPower = true;
  }

  /** Keeps new readings from the client until they are replayed. */
  void withholdReadings() {
    withholdsReadings = true;
  }

  void reboot() {
    state = new BatteryState(context.getRandom().nextLong());
    bootNanos = context.getNowNanos();
    // With a hub or a separate modem, the connection outlives the boot.
    if (hubId.isEmpty() && context.drawBoolean(0.7)) {
      device.disconnectFor(0);
    }
  }

  /** Sends the buffered readings again, shuffled with altered copies of acknowledged ones. */
  void replayReadings() {
    List<Reading> readings = new ArrayList<>(bufferedReadings.values());
    for (Reading reading : acknowledgedReadings) {
      if (context.drawBoolean(0.3)) {
        var copy = new Reading(batteryId, reading.second(), reading.energyJoules() + 1, 0);
        cluster.readingChecker.recordAlteredCopy(copy);
        readings.add(copy);
      }
    }
    Collections.shuffle(readings, context.getRandom());
    var backlog = new ReadingQueue();
    readings.forEach(
        reading ->
            backlog.addReading(
                slot, reading.second(), reading.energyJoules(), reading.instructionIndex()));
    device.client.addBacklog(slot, backlog);
  }

  /** A battery meters only once it has connected, which a retired one may never do. */
  boolean hasBufferedReadingBefore(long second) {
    return (nextSecond < second && !cluster.fleet.hasRetirement(batteryId))
        || bufferedReadings.lowerKey(second) != null;
  }

  boolean hasUncommittedReadingBefore(long second) {
    return bufferedReadings.headMap(second).values().stream()
        .anyMatch(cluster.readingChecker::isAwaitingCommit);
  }

  /** Returns the commanded power. */
  int getPowerWatts() {
    return state.getPowerWatts(getUptimeMillis());
  }

  /** Returns false for a release, which is 0 W with a lease that ends at its deadline. */
  boolean isHeld() {
    return getPowerWatts() != 0
        || (state.isActive(getUptimeMillis())
            && state.getStopUptimeMillis() > deadlineUptimeMillis + 1);
  }

  /** Returns the instruction that the battery follows; 0 when idle. */
  long getInstructionIndex() {
    return state.getInstructionIndex(getUptimeMillis());
  }

  @Override
  public String getBatteryId() {
    return batteryId;
  }

  @Override
  public long getBootId() {
    return state.getBootId();
  }

  @Override
  public long getUptimeMillis() {
    long trueNanos = context.getNowNanos() - bootNanos;
    return TimeUnit.NANOSECONDS.toMillis(trueNanos + trueNanos * driftPpm / 1_000_000);
  }

  @Override
  public int getStateOfChargeWattHours() {
    return inverter.getChargeWattHours();
  }

  @Override
  public ConfirmationResult applySetpoint(SetpointView setpoint) {
    cluster.setpointChecker.checkReceivedSetpoint(batteryId, setpoint);
    long uptimeMillis = getUptimeMillis();
    boolean isRunning =
        state.isActive(uptimeMillis)
            && state.getSetpointIndex() == setpoint.setpointIndex()
            && startedIndex == setpoint.setpointIndex();
    ConfirmationResult result = state.applySetpoint(setpoint, uptimeMillis);
    context.statistics().incrementCount("setpoints: " + result.name().toLowerCase(Locale.ROOT));
    context.traceEvent(
        () ->
            "battery "
                + batteryId
                + " "
                + result
                + " setpoint "
                + setpoint.setpointIndex()
                + " of "
                + setpoint.pointWatts(0)
                + " W");
    if (result == ConfirmationResult.APPLIED) {
      deadlineUptimeMillis = setpoint.applyByUptimeMillis();
    }
    if (result == ConfirmationResult.APPLIED && !isRunning) {
      startedIndex = setpoint.setpointIndex();
      cluster.setpointChecker.checkStartedSetpoint(batteryId, setpoint);
      cluster.restrictionChecker.checkSetpoints();
    }
    return result;
  }

  @Override
  public boolean renewLease(LeaseRenewal renewal) {
    return state.renewLease(renewal, getUptimeMillis());
  }

  /** Each boot runs either the released firmware or one with continuations. */
  @Override
  public StatusExtension getStatusExtension() {
    return state.getBootId() % 4 == 0 ? StatusExtension.NONE : StatusExtension.ALL_FEATURES;
  }

  @Override
  public boolean continueSetpoint(Continuation continuation) {
    long previousIndex = state.getSetpointIndex();
    int previousWatts = getPowerWatts();
    boolean isContinued = state.continueSetpoint(continuation, getUptimeMillis());
    if (isContinued) {
      cluster.setpointChecker.checkContinuation(
          batteryId, previousIndex, previousWatts, continuation, getPowerWatts());
    }
    return isContinued;
  }

  @Override
  public void collectReadings() {
    if (isHeld()) {
      cluster.setpointChecker.checkHeldSetpoint(batteryId, state.getSetpointIndex());
    }
    long endSecond = device.client.toJournalTimeMillis(context.getNowNanos()) / 1000 + skewSeconds;
    boolean isBacklog = endSecond - nextSecond > 2;
    for (; nextSecond < endSecond; nextSecond++) {
      Reading reading = createReading();
      bufferedReadings.put(nextSecond, reading);
      if (!withholdsReadings && !isBacklog) {
        device.client.addReading(
            slot, nextSecond, reading.energyJoules(), reading.instructionIndex());
      }
    }
    if (isBacklog && !withholdsReadings) {
      replayReadings();
    }
  }

  @Override
  public void handleAttached() {
    context
        .statistics()
        .incrementCount(hubId.isEmpty() ? "attachments: direct" : "attachments: through a hub");
  }

  @Override
  public void handleDetached() {
    context.traceEvent(() -> "battery " + batteryId + " is detached");
  }

  @Override
  public void handleReadingAcknowledged(long second, int energyJoules) {
    cluster.readingChecker.checkAcknowledgement(batteryId, second);
    Reading original = bufferedReadings.remove(second);
    if (original != null) {
      acknowledgedReadings.add(original);
    }
  }

  @Override
  public void handleReadingRefused(long second, int energyJoules, String reason) {
    context.statistics().incrementCount("readings refused: " + reason);
    Reading reading = bufferedReadings.remove(second);
    if (reading != null
        && !(reason.equals(ReadingRefusal.IN_FUTURE.getLabel()) && skewSeconds > 0)) {
      cluster.readingChecker.checkRefusal(reading, reason);
    }
  }

  private Reading createReading() {
    long instructionIndex =
        context.drawBoolean(0.02)
            ? ProtocolLimits.MAX_SAFE_INTEGER >> context.getRandom().nextInt(53)
            : getInstructionIndex();
    int homeWatts = context.hasHomes() ? household.advanceTime(1000) : 0;
    int watts = state.isActive(getUptimeMillis()) ? getPowerWatts() : homeWatts;
    if (watts == 0 && homeWatts != 0 && isHeld()) {
      context.statistics().incrementCount("seconds of homes held at 0 W");
    }
    int joules = (int) (inverter.advanceTime(1000, deliversPower ? watts * 1000L : 0) / 1000);
    if (metersRatedPower) {
      joules =
          cluster.fleet.findRatedWatts(batteryId, nextSecond).orElse(0)
              + ProtocolLimits.METER_STEP_JOULES;
    }
    if (context.drawBoolean(0.01)) {
      return new Reading(batteryId, nextSecond, INVALID_JOULES, instructionIndex);
    }
    var reading =
        new Reading(
            batteryId, nextSecond, joules + context.getRandom().nextInt(-5, 6), instructionIndex);
    cluster.readingChecker.recordValidReading(reading);
    return reading;
  }
}
