package com.rubicell.simulation;

import com.rubicell.metering.ReadingRefusal;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.simulation.GatewayProcess.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A battery that follows the production {@link BatteryState}, meters every second, and keeps each
 * reading, also across reboots, until it is acknowledged or refused.
 */
final class SimulatedBattery {
  static final int CAPACITY_WATT_HOURS = 10_000;
  static final int RATED_WATTS = 5000;

  private static final int INVALID_JOULES = 100 * RATED_WATTS;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  final String batteryId;
  private final RunContext context;
  private final List<GatewayNode> gateways;
  private final SetpointChecker setpointChecker;
  private final ReadingChecker readingChecker;
  private final int driftPpm;
  private final int skewSeconds;
  private final NavigableMap<Long, Reading> bufferedReadings = new TreeMap<>();
  private final List<Reading> acknowledgedReadings = new ArrayList<>();
  private BatteryState state;
  private long bootNanos;
  private long nextSecond;
  private long nextConnectNanos;
  private long linkDelayNanos;
  private int stateOfChargeWattHours;
  private boolean deliversPower;
  private @Nullable Connection connection;
  private boolean connected;

  SimulatedBattery(
      RunContext context,
      String batteryId,
      List<GatewayNode> gateways,
      SetpointChecker setpointChecker,
      ReadingChecker readingChecker) {
    this.context = context;
    this.batteryId = batteryId;
    this.gateways = gateways;
    this.setpointChecker = setpointChecker;
    this.readingChecker = readingChecker;
    this.driftPpm = context.drawDriftPpm();
    this.skewSeconds = context.drawBoolean(0.1) ? context.getRandom().nextInt(-2, 4) : 0;
    this.state = new BatteryState(context.getRandom().nextLong());
    this.bootNanos = -context.drawDurationNanos(100_000);
    this.nextSecond = context.settings().settlementStartSecond();
    clearFaults();
    context.simulation().schedule(context.getRandom().nextLong(SECOND_NANOS), this::handleTick);
  }

  /** Restores a fast link and a working, half-full battery. */
  void clearFaults() {
    stateOfChargeWattHours = CAPACITY_WATT_HOURS / 2;
    deliversPower = true;
    long maxDelayMillis = context.settings().deliveryWindowMillis() / 8;
    if (!connected || linkDelayNanos > TimeUnit.MILLISECONDS.toNanos(maxDelayMillis)) {
      setLinkDelay(context.drawDurationNanos(maxDelayMillis));
    }
  }

  void setLinkDelay(long delayNanos) {
    linkDelayNanos = delayNanos;
    reconnect();
  }

  void setStateOfCharge(int wattHours) {
    stateOfChargeWattHours = wattHours;
  }

  /** Makes the battery confirm setpoints without delivering them. */
  void stopDelivering() {
    deliversPower = false;
  }

  void stallLink(long durationNanos) {
    if (connection != null) {
      (context.drawBoolean(0.7) ? connection.downlink : connection.uplink).stallFor(durationNanos);
    }
  }

  void reboot() {
    state = new BatteryState(context.getRandom().nextLong());
    bootNanos = context.getNowNanos();
    // Behind a hub, the connection outlives the boot.
    if (context.drawBoolean(0.5)) {
      reconnect();
    }
  }

  /** Connects to a random gateway. */
  void reconnect() {
    disconnectFor(SECOND_NANOS);
    connection = context.drawElement(gateways).getProcess().openConnection(this, linkDelayNanos);
  }

  void disconnectFor(long durationNanos) {
    if (connection != null) {
      connection.closeConnection(context.drawBoolean(0.5));
    }
    connection = null;
    connected = false;
    nextConnectNanos = context.getNowNanos() + durationNanos;
  }

  /** Sends the buffered readings again, shuffled with altered copies of acknowledged ones. */
  void replayReadings() {
    List<Reading> readings = new ArrayList<>(bufferedReadings.values());
    for (Reading reading : acknowledgedReadings) {
      if (context.drawBoolean(0.3)) {
        readings.add(new Reading(batteryId, reading.second(), reading.energyJoules() + 1, 0));
      }
    }
    Collections.shuffle(readings, context.getRandom());
    sendIfConnected(current -> current.sendReadings(readings, /* backlog= */ true));
  }

  boolean hasBufferedReadingBefore(long second) {
    return bufferedReadings.lowerKey(second) != null;
  }

  int getPowerWatts() {
    return state.getPowerWatts(getUptimeMillis());
  }

  void handleConnected() {
    connected = true;
    sendStatus();
    replayReadings();
  }

  void handleSetpoint(SetpointView setpoint) {
    setpointChecker.checkReceivedSetpoint(batteryId, setpoint);
    long uptimeMillis = getUptimeMillis();
    boolean isRunning =
        state.isActive(uptimeMillis) && state.getSetpointIndex() == setpoint.setpointIndex();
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
                + " from "
                + connection);
    if (result == ConfirmationResult.APPLIED && !isRunning) {
      setpointChecker.checkStartedSetpoint(batteryId, setpoint);
    }
    sendIfConnected(
        current ->
            current.sendConfirmation(
                setpoint.bootId(),
                setpoint.setpointIndex(),
                setpoint.applyByUptimeMillis(),
                result));
  }

  void handleRenewal(LeaseRenewal renewal) {
    if (!state.renewLease(renewal, getUptimeMillis())) {
      sendIfConnected(
          current ->
              current.sendConfirmation(
                  renewal.bootId(),
                  renewal.setpointIndex(),
                  renewal.holdUntilUptimeMillis(),
                  ConfirmationResult.EXPIRED));
    }
  }

  void handleAcknowledgement(List<Reading> readings) {
    for (Reading reading : readings) {
      readingChecker.checkAcknowledgement(reading);
      Reading original = bufferedReadings.remove(reading.second());
      if (original != null) {
        acknowledgedReadings.add(original);
      }
    }
  }

  void handleRefusal(long second, ReadingRefusal reason) {
    context.statistics().incrementCount("readings refused: " + reason.getLabel());
    Reading reading = bufferedReadings.remove(second);
    Check.P3_READING.require(
        reading == null
            || reading.energyJoules() == INVALID_JOULES
            || (reason == ReadingRefusal.AFTER_RETIREMENT
                && readingChecker.isAfterRetirement(reading))
            || (reason == ReadingRefusal.IN_FUTURE && skewSeconds > 0),
        () -> "the valid " + reading + " was refused as " + reason);
  }

  private void handleTick() {
    context.simulation().schedule(SECOND_NANOS, this::handleTick);
    long instructionIndex =
        context.drawBoolean(0.02)
            ? Long.MAX_VALUE >> context.getRandom().nextInt(63)
            : state.getInstructionIndex(getUptimeMillis());
    if (getPowerWatts() != 0) {
      setpointChecker.checkHeldSetpoint(batteryId, state.getSetpointIndex());
    }
    sendStatus();
    for (; nextSecond < context.simulation().getTimeMillis() / 1000 + skewSeconds; nextSecond++) {
      int joules = (deliversPower ? getPowerWatts() : 0) + context.getRandom().nextInt(-5, 6);
      boolean isValid = context.drawBoolean(0.99);
      var reading =
          new Reading(batteryId, nextSecond, isValid ? joules : INVALID_JOULES, instructionIndex);
      if (isValid) {
        readingChecker.recordValidReading(reading);
      }
      bufferedReadings.put(nextSecond, reading);
      sendIfConnected(current -> current.sendReadings(List.of(reading), /* backlog= */ false));
    }
    if ((connection != null && connection.isGatewayCrashed())
        || (!connected && context.getNowNanos() >= nextConnectNanos)) {
      reconnect();
    }
  }

  private void sendStatus() {
    sendIfConnected(
        current ->
            current.sendStatus(state.getBootId(), getUptimeMillis(), stateOfChargeWattHours));
  }

  private void sendIfConnected(Consumer<Connection> sender) {
    if (connected && connection != null) {
      sender.accept(connection);
    }
  }

  private long getUptimeMillis() {
    long trueNanos = context.getNowNanos() - bootNanos;
    return TimeUnit.NANOSECONDS.toMillis(trueNanos + trueNanos * driftPpm / 1_000_000);
  }
}
