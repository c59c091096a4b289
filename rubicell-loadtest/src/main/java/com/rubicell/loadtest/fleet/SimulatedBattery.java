package com.rubicell.loadtest.fleet;

import com.rubicell.client.battery.BatteryDevice;
import com.rubicell.client.battery.ReadingQueue;
import com.rubicell.loadtest.field.Firmware;
import com.rubicell.loadtest.field.Household;
import com.rubicell.loadtest.field.Inverter;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.csv.FleetRow;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A battery that follows its setpoints through an {@link Inverter}, and meters each second with an
 * error of up to 0.5%.
 */
final class SimulatedBattery implements BatteryDevice {

  private static final int METER_ERROR_DIVISOR = 200;
  private static final long NO_SECOND = 0;

  private final SimulatedConnection connection;
  private final FleetThread thread;
  private final FleetRow enrolment;
  private final int row;
  private final int slot;
  private final BatteryState state;
  private final long bootMillis;
  private final Inverter inverter;
  private final @Nullable Household household;
  private boolean isFollowing;

  /** Unlike the index in {@link BatteryState}, a continuation does not change it. */
  private long lastAppliedIndex;

  // The second that is being metered.
  private long openSecond = NO_SECOND;
  private long meteredUptimeMillis;
  private long energyMillijoules;
  private long instructionIndex;

  /** That second is partial, and an earlier run of the simulator may have reported it. */
  private boolean isFirstSecond = true;

  private long earliestSecond;
  private @Nullable Outage outage;
  private @Nullable ReadingQueue outageReadings;

  /** The number of unanswered copies of each reading that was sent twice. */
  private @Nullable Long2IntOpenHashMap copyCountsBySecond;

  SimulatedBattery(
      SimulatedConnection connection, FleetThread thread, FleetRow enrolment, int row, int slot) {
    this.connection = connection;
    this.thread = thread;
    this.enrolment = enrolment;
    this.row = row;
    this.slot = slot;
    // Not from the seed: a restarted simulator must not repeat its boot ids.
    state = new BatteryState(ThreadLocalRandom.current().nextLong());
    bootMillis =
        Math.floorDiv(System.nanoTime(), 1_000_000) - thread.random.nextInt(Integer.MAX_VALUE);
    RandomGenerator random = thread.createBatteryRandom(row);
    inverter = new Inverter(thread.conditions.batteryModel(), enrolment, random);
    household = thread.conditions.hasHouseholds() ? new Household(random) : null;
    if (household != null) {
      // A battery has served its home since before it connects.
      inverter.settleAt(household.advanceTime(0));
    }
  }

  /** Holds back readings from now until the battery is next attached. */
  void startOutage(Outage started) {
    if (outage == null) {
      // Stands for the backlog until it is created, so that the fleet never looks drained.
      thread.unacknowledgedReadingCount++;
      outageReadings = new ReadingQueue();
    }
    outage = started;
  }

  @Override
  public String getBatteryId() {
    return enrolment.batteryId();
  }

  @Override
  public long getBootId() {
    return state.getBootId();
  }

  @Override
  public long getUptimeMillis() {
    return toUptimeMillis(System.nanoTime());
  }

  @Override
  public int getStateOfChargeWattHours() {
    return inverter.getChargeWattHours();
  }

  @Override
  public ConfirmationResult applySetpoint(SetpointView setpoint) {
    long nowNanos = System.nanoTime();
    advanceMeter(nowNanos);
    boolean isRepeat = isFollowing && setpoint.setpointIndex() == lastAppliedIndex;
    ConfirmationResult result = state.applySetpoint(setpoint, meteredUptimeMillis);
    boolean isApplied = result == ConfirmationResult.APPLIED;
    if (isApplied) {
      isFollowing = true;
      lastAppliedIndex = setpoint.setpointIndex();
    }
    thread.recorder.recordSetpoint(
        row, nowNanos, setpoint.setpointIndex(), setpoint.pointWatts(0), isApplied && !isRepeat);
    if (isApplied && !isRepeat) {
      recordProfile(setpoint);
    }
    return result;
  }

  private void recordProfile(SetpointView setpoint) {
    boolean isConstant = true;
    for (int point = 1; point < setpoint.pointCount(); point++) {
      isConstant &= setpoint.pointWatts(point) == setpoint.pointWatts(0);
    }
    for (int point = 0; point < setpoint.pointCount() && !isConstant; point++) {
      thread.recorder.recordProfilePoint(
          row,
          toTimeNanos(setpoint.startUptimeMillis() + setpoint.pointOffsetMillis(point)),
          setpoint.pointWatts(point));
    }
  }

  @Override
  public boolean renewLease(LeaseRenewal renewal) {
    return state.renewLease(renewal, getUptimeMillis());
  }

  @Override
  public StatusExtension getStatusExtension() {
    return thread.conditions.firmware() == Firmware.CURRENT
        ? StatusExtension.ALL_FEATURES
        : StatusExtension.NONE;
  }

  @Override
  public boolean continueSetpoint(Continuation continuation) {
    long nowNanos = System.nanoTime();
    advanceMeter(nowNanos);
    int previousWatts = state.getPowerWatts(meteredUptimeMillis);
    boolean isContinued = state.continueSetpoint(continuation, meteredUptimeMillis);
    if (isContinued) {
      thread.recorder.recordContinuation(
          row,
          nowNanos,
          continuation.nextSetpointIndex(),
          previousWatts,
          state.getPowerWatts(meteredUptimeMillis));
    }
    return isContinued;
  }

  @Override
  public void collectReadings() {
    if (openSecond != NO_SECOND) {
      advanceMeter(System.nanoTime());
    }
  }

  @Override
  public void handleAttached() {
    long nowNanos = System.nanoTime();
    if (openSecond == NO_SECOND) {

      openSecond = connection.getClient().toJournalTimeMillis(nowNanos) / 1000;
      earliestSecond = openSecond + 1;
      meteredUptimeMillis = toUptimeMillis(nowNanos);
    }
    thread.connectedBatteryCount++;
    thread.recorder.recordConnected(row, nowNanos);
    if (outage != null && outageReadings != null) {
      Outage ended = outage;
      ReadingQueue readings = outageReadings;
      thread.deferTask(() -> replayBacklog(ended, readings, System.nanoTime()));
      outage = null;
      outageReadings = null;
    }
  }

  @Override
  public void handleDetached() {
    thread.connectedBatteryCount--;
    thread.recorder.recordDisconnected(row, System.nanoTime());
  }

  @Override
  public void handleReadingAcknowledged(long second, int energyJoules) {
    if (resolveReading(second)) {
      thread.recorder.recordReadingAcknowledged(row, System.nanoTime(), second, energyJoules);
    }
  }

  @Override
  public void handleReadingRefused(long second, int energyJoules, String reason) {
    if (resolveReading(second)) {
      thread.recorder.recordReadingRefused(row, System.nanoTime(), second, energyJoules);
    }
  }

  /** Returns whether this is the first answer for {@code second}. */
  private boolean resolveReading(long second) {
    if (copyCountsBySecond != null && copyCountsBySecond.replace(second, 1) == 1) {
      copyCountsBySecond.remove(second);
      if (copyCountsBySecond.isEmpty()) {
        copyCountsBySecond = null;
      }
      return false;
    }
    thread.unacknowledgedReadingCount--;
    return true;
  }

  /** Meters up to now. Events are recorded with the times at which they would have happened. */
  private void advanceMeter(long nowNanos) {
    long uptimeMillis = toUptimeMillis(nowNanos);
    long journalTimeMillis = connection.getClient().toJournalTimeMillis(nowNanos);
    for (; (openSecond + 1) * 1000 <= journalTimeMillis; openSecond++) {
      integratePower(uptimeMillis - (journalTimeMillis - (openSecond + 1) * 1000));
      if (thread.isMetering && !isFirstSecond) {
        storeReading(inverter.countEnergy(addMeterError((int) (energyMillijoules / 1000))));
      }
      isFirstSecond = false;
      energyMillijoules = 0;
      instructionIndex = 0;
    }
    integratePower(uptimeMillis);
  }

  private void integratePower(long uptimeMillis) {
    if (uptimeMillis <= meteredUptimeMillis) {
      return;
    }
    long durationMillis = uptimeMillis - meteredUptimeMillis;
    long commandedMillijoules =
        isFollowing ? state.computeEnergyMillijoules(meteredUptimeMillis, uptimeMillis) : 0;
    if (household != null) {
      long releaseMillis =
          isFollowing
              ? Math.clamp(state.getStopUptimeMillis(), meteredUptimeMillis, uptimeMillis)
              : meteredUptimeMillis;
      commandedMillijoules +=
          household.advanceTime(durationMillis) * (uptimeMillis - releaseMillis);
    }
    energyMillijoules += inverter.advanceTime(durationMillis, commandedMillijoules);
    if (isFollowing) {
      instructionIndex = state.getInstructionIndex(meteredUptimeMillis);
      isFollowing = state.isActive(uptimeMillis);
      if (!isFollowing) {
        thread.recorder.recordIdle(row, toTimeNanos(state.getStopUptimeMillis()));
      }
    }
    meteredUptimeMillis = uptimeMillis;
  }

  private void storeReading(int energyJoules) {
    if (outageReadings != null) {
      outageReadings.addReading(slot, openSecond, energyJoules, instructionIndex);
    } else if (!connection
        .getClient()
        .addReading(slot, openSecond, energyJoules, instructionIndex)) {
      return;
    }
    recordCreation(toTimeNanos(meteredUptimeMillis), openSecond, energyJoules);
  }

  private void replayBacklog(Outage ended, ReadingQueue readings, long nowNanos) {
    // Seconds before the simulation began: the battery served its household, without instruction.
    int watts =
        thread.random.nextInt(
            -enrolment.maxChargeWatts() / 4, enrolment.maxDischargeWatts() / 4 + 1);
    readings.reserveCapacity(
        (int) (ended.backlogSeconds() * (103L + ended.duplicatePercent()) / 100));
    while (readings.getReadingCount() < ended.backlogSeconds()) {
      int energyJoules = addMeterError(watts);
      readings.addReading(slot, --earliestSecond, energyJoules, 0);
      recordCreation(nowNanos, earliestSecond, energyJoules);
    }
    for (int index = 0, count = readings.getReadingCount(); index < count; index++) {
      if (thread.random.nextInt(100) < ended.duplicatePercent()) {
        long second = readings.getSecond(index);
        readings.addReading(
            slot, second, readings.getEnergyJoules(index), readings.getInstructionIndex(index));
        if (copyCountsBySecond == null) {
          copyCountsBySecond = new Long2IntOpenHashMap(count / 100 * ended.duplicatePercent());
        }
        copyCountsBySecond.put(second, 2);
      }
    }
    for (int count = readings.getReadingCount(); ended.isShuffled() && count > 1; count--) {
      readings.swapRows(count - 1, thread.random.nextInt(count));
    }
    if (!connection.getClient().addBacklog(slot, readings)) {
      throw new IllegalStateException(
          "the backlog of "
              + getBatteryId()
              + " cannot hold "
              + readings.getReadingCount()
              + " readings");
    }
    thread.unacknowledgedReadingCount--;
  }

  private void recordCreation(long timeNanos, long second, int energyJoules) {
    thread.unacknowledgedReadingCount++;
    thread.recorder.recordReadingCreated(row, timeNanos, second, energyJoules);
  }

  private int addMeterError(int energyJoules) {
    int maxError = Math.abs(energyJoules) / METER_ERROR_DIVISOR;
    return energyJoules + thread.random.nextInt(-maxError, maxError + 1);
  }

  private long toUptimeMillis(long timeNanos) {
    return Math.floorDiv(timeNanos, 1_000_000) - bootMillis;
  }

  private long toTimeNanos(long uptimeMillis) {
    return (bootMillis + uptimeMillis) * 1_000_000;
  }
}
