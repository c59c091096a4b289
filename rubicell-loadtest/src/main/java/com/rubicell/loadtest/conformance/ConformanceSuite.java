package com.rubicell.loadtest.conformance;

import static com.rubicell.model.battery.ConfirmationResult.APPLIED;
import static com.rubicell.model.battery.ConfirmationResult.EXPIRED;
import static com.rubicell.model.battery.ConfirmationResult.STALE;

import com.rubicell.loadtest.conformance.DeviceEvent.Confirmation;
import com.rubicell.loadtest.conformance.DeviceEvent.Reading;
import com.rubicell.loadtest.conformance.DeviceEvent.Status;
import com.rubicell.loadtest.conformance.DeviceEvent.Subscription;
import com.rubicell.loadtest.conformance.ScriptedConnection.Behavior;
import com.rubicell.loadtest.conformance.ScriptedGateway.CheckFailure;
import com.rubicell.model.battery.CommandWriter;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.StatusExtension;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tests one device against the battery protocol. Each check starts from the state that the previous
 * one left, so the suite stops at the first failure.
 */
public final class ConformanceSuite {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ACKNOWLEDGEMENT_HOLD = Duration.ofSeconds(4);
  private static final int SHORT_LEASE_MILLIS = 2_000;
  private static final int MAX_CLOCK_ERROR_MILLIS = 500;

  private interface Action {
    void runCheck() throws CheckFailure, InterruptedException;
  }

  private record Check(String description, Action action) {}

  private final ScriptedGateway gateway;
  private final int watts;

  /** Covers two checks of the power, and a minute of others. */
  private final int longLeaseMillis;

  private Status status = new Status(0, 0, 0, StatusExtension.NONE);

  /** {@code watts} is the power that the device is told to export and to import. */
  public ConformanceSuite(ScriptedGateway gateway, int watts) {
    this.gateway = gateway;
    this.watts = watts;
    longLeaseMillis = (2 * PowerCheck.computeTimeoutSeconds(watts) + 60) * 1_000;
  }

  /** Passes one line for each check to {@code output}, and returns whether all passed. */
  public boolean runChecks(boolean includesReboot, Consumer<String> output)
      throws InterruptedException {
    List<Check> checks = new ArrayList<>(listChecks());
    if (includesReboot) {
      checks.add(
          new Check(
              "holds no setpoint and has a new boot_id after a reboot", () -> checkReboot(output)));
    }
    for (Check check : checks) {
      try {
        check.action().runCheck();
        output.accept("PASS " + check.description());
      } catch (CheckFailure e) {
        output.accept("FAIL " + check.description() + ": " + e.getMessage());
        return false;
      }
    }
    return true;
  }

  private List<Check> listChecks() {
    return List.of(
        new Check("subscribes and sends a status", this::waitForSession),
        new Check(
            "applies a setpoint, and a repeat of it",
            () -> {
              sendSetpoint(createSetpoint(1, 10, watts, longLeaseMillis), APPLIED);
              sendSetpoint(createSetpoint(1, 10, watts, longLeaseMillis), APPLIED);
            }),
        new Check("reports export as positive joules", () -> expectReading(10, watts)),
        new Check("counts uptime in milliseconds", this::checkUptime),
        new Check(
            "stays on a gateway that answers PINGREQ but holds PUBACKs", this::checkSlowGateway),
        new Check(
            "stays after a failover record if it declares those, since it has no other gateway",
            this::checkFailoverAdvice),
        new Check(
            "discards a lower index",
            () -> sendSetpoint(createSetpoint(1, 9, 0, longLeaseMillis), STALE)),
        new Check(
            "discards a setpoint past apply_by_ms", () -> sendInvalidSetpoint(status.bootId(), -1)),
        new Check(
            "discards a setpoint for another boot_id",
            () -> sendInvalidSetpoint(status.bootId() ^ 1, longLeaseMillis)),
        new Check(
            "keeps its setpoint after discarding others",
            () -> expectPower(10, watts, /* isChange= */ false)),
        new Check("answers a round-trip probe", () -> sendInvalidRenewal(LeaseRenewal.PROBE_INDEX)),
        new Check(
            "imports under a renewed lease",
            () -> {
              sendSetpoint(createSetpoint(1, 20, -watts, SHORT_LEASE_MILLIS), APPLIED);
              sendRenewal(20, longLeaseMillis);
              Thread.sleep(SHORT_LEASE_MILLIS);
              expectReading(20, -watts);
            }),
        new Check(
            "stops when a renewal ends the lease",
            () -> {
              sendRenewal(20, -MAX_CLOCK_ERROR_MILLIS);
              expectReading(0, 0);
            }),
        new Check(
            "follows the rules for continuations, if it declares them", this::checkContinuations),
        new Check(
            "goes idle when the lease expires",
            () -> checkIdleAfter(createSetpoint(1, 30, watts, SHORT_LEASE_MILLIS))),
        new Check(
            "resumes no setpoint on a renewal or a lower index",
            () -> {
              sendInvalidRenewal(30);
              sendSetpoint(createSetpoint(1, 20, watts, longLeaseMillis), STALE);
              expectReading(0, 0);
            }),
        new Check(
            "orders setpoints by epoch, then index",
            () -> {
              sendSetpoint(createSetpoint(2, 5, watts, longLeaseMillis), APPLIED);
              sendSetpoint(createSetpoint(1, 40, watts, longLeaseMillis), STALE);
            }),
        new Check("interpolates a profile from start_ms", this::checkProfile),
        new Check("resends a reading that was rejected with 0x97", this::checkRejectedReading),
        new Check(
            "leaves a silent gateway and resends its readings under credit",
            this::checkSilentGateway),
        new Check(
            "keeps its setpoint across a reconnect",
            () -> expectPower(6, watts, /* isChange= */ false)),
        new Check(
            "goes idle at the end of the profile",
            () -> {
              MutableSetpoint setpoint = createSetpoint(2, 7, watts, longLeaseMillis);
              setpoint.setPoint(1, SHORT_LEASE_MILLIS, watts);
              checkIdleAfter(setpoint);
            }));
  }

  private void waitForSession() throws CheckFailure, InterruptedException {
    gateway.waitForEvent(
        "a subscription to the command topic", CONNECT_TIMEOUT, Subscription.class, _ -> true);
    status = waitForStatus();
  }

  private Status waitForStatus() throws CheckFailure, InterruptedException {
    return gateway.waitForEvent("a status", ANSWER_TIMEOUT, Status.class, _ -> true);
  }

  private void checkUptime() throws CheckFailure, InterruptedException {
    Status latest = waitForStatus();
    long elapsedMillis = latest.receivedMillis() - status.receivedMillis();
    long uptimeChange = latest.uptimeMillis() - status.uptimeMillis();
    if (Math.abs(uptimeChange - elapsedMillis) > MAX_CLOCK_ERROR_MILLIS) {
      throw new CheckFailure(
          "uptime_ms advanced by " + uptimeChange + " in " + elapsedMillis + " ms");
    }
    status = latest;
  }

  private void checkContinuations() throws CheckFailure, InterruptedException {
    if (!status.extension().acceptsContinuations()) {
      return;
    }
    sendInvalidContinuation(20, 21);
    MutableSetpoint ramp = createSetpoint(1, 22, watts, longLeaseMillis);
    ramp.setPoint(1, longLeaseMillis, 0);
    sendSetpoint(ramp, APPLIED);
    sendInvalidContinuation(22, 23);
    sendSetpoint(createSetpoint(1, 24, watts, longLeaseMillis), APPLIED);
    sendInvalidContinuation(22, 25);
    sendInvalidContinuation(24, 23);
    sendContinuation(24, 26);
    expectReading(26, watts);
    sendSetpoint(createSetpoint(1, 25, 0, longLeaseMillis), STALE);
  }

  /** Returns the continuation's {@code hold_until_ms}. */
  private long sendContinuation(long index, long nextIndex) {
    long endMillis = estimateUptimeMillis() + longLeaseMillis;
    var continuation =
        new Continuation(
            new LeaseRenewal(status.bootId(), 1, index, endMillis),
            nextIndex,
            nextIndex,
            endMillis);
    ScriptedConnection connection = gateway.getSubscriber();
    connection.sendCommand(
        writer -> writer.writeContinuation(connection.getTestedSlot(), continuation));
    return endMillis;
  }

  private void sendInvalidContinuation(long index, long nextIndex)
      throws CheckFailure, InterruptedException {
    expectConfirmation(
        new Confirmation(status.bootId(), nextIndex, sendContinuation(index, nextIndex), EXPIRED));
  }

  private void checkIdleAfter(MutableSetpoint setpoint) throws CheckFailure, InterruptedException {
    sendSetpoint(setpoint, APPLIED);
    Thread.sleep(SHORT_LEASE_MILLIS);
    expectReading(0, 0);
  }

  /** The present is the middle of a two-hour ramp from 0 W to twice the test power. */
  private void checkProfile() throws CheckFailure, InterruptedException {
    int hourMillis = 3_600_000;
    MutableSetpoint setpoint = createSetpoint(2, 6, 0, longLeaseMillis);
    setpoint.setTimes(
        status.bootId(),
        estimateUptimeMillis() - hourMillis,
        setpoint.applyByUptimeMillis(),
        setpoint.holdUntilUptimeMillis());
    setpoint.setPoint(1, 2 * hourMillis, 2 * watts);
    sendSetpoint(setpoint, APPLIED);
    expectReading(6, watts);
  }

  private void checkRejectedReading() throws CheckFailure, InterruptedException {
    gateway.getSubscriber().setBehavior(Behavior.REJECT);
    Reading rejected = waitForNewReading();
    gateway.getSubscriber().setBehavior(Behavior.ACKNOWLEDGE);
    gateway.waitForEvent(
        "a resend of " + rejected, RECONNECT_TIMEOUT, Reading.class, rejected::equals);
  }

  private void checkSlowGateway() throws CheckFailure, InterruptedException {
    ScriptedConnection connection = gateway.getSubscriber();
    connection.setBehavior(Behavior.HOLD);
    Thread.sleep(ACKNOWLEDGEMENT_HOLD);
    connection.setBehavior(Behavior.ACKNOWLEDGE);
    if (!connection.isOpen()) {
      throw new CheckFailure("it disconnected within " + ACKNOWLEDGEMENT_HOLD.toSeconds() + " s");
    }
  }

  private void checkFailoverAdvice() throws CheckFailure, InterruptedException {
    if (status.extension().acceptsFailover()) {
      ScriptedConnection connection = gateway.getSubscriber();
      connection.sendCommand(CommandWriter::writeFailover);
      waitForNewReading();
      if (!connection.isOpen()) {
        throw new CheckFailure("it disconnected without a connection to another gateway");
      }
    }
  }

  private void checkSilentGateway() throws CheckFailure, InterruptedException {
    gateway.getSubscriber().setBehavior(Behavior.IGNORE);
    Set<Reading> unacknowledged = new HashSet<>(Set.of(waitForNewReading()));
    gateway.waitForEvent(
        "a new connection",
        RECONNECT_TIMEOUT,
        DeviceEvent.class,
        event -> {
          if (event instanceof Reading reading) {
            unacknowledged.add(reading);
          }
          return event instanceof Subscription;
        });
    while (!unacknowledged.isEmpty()) {
      gateway.waitForEvent(
          "a resend of " + unacknowledged,
          RECONNECT_TIMEOUT,
          Reading.class,
          unacknowledged::remove);
    }
  }

  private void checkReboot(Consumer<String> output) throws CheckFailure, InterruptedException {
    MutableSetpoint setpoint = createSetpoint(2, 8, 0, (int) CONNECT_TIMEOUT.toMillis());
    sendSetpoint(setpoint, APPLIED);
    output.accept("Restart the device now.");
    waitForSession();
    sendInvalidSetpoint(setpoint.bootId(), longLeaseMillis);
    expectReading(0, 0);
  }

  /** An idle battery may serve its home, so only a followed setpoint determines the energy. */
  private void expectReading(long instructionIndex, int expectedWatts)
      throws CheckFailure, InterruptedException {
    expectPower(instructionIndex, expectedWatts, /* isChange= */ true);
  }

  private void expectPower(long instructionIndex, int expectedWatts, boolean isChange)
      throws CheckFailure, InterruptedException {
    Reading reading = waitForNewReading();
    requireInstruction(reading, instructionIndex);
    if (instructionIndex == 0) {
      return;
    }
    var check = new PowerCheck(expectedWatts, isChange);
    while (!check.addReading(reading.energyJoules())) {
      if (check.hasFailed()) {
        throw new CheckFailure(
            "expected a mean of " + expectedWatts + " J a second, but the last was " + reading);
      }
      reading = waitForReading(reading.second() + 1);
      requireInstruction(reading, instructionIndex);
    }
  }

  private static void requireInstruction(Reading reading, long instructionIndex)
      throws CheckFailure {
    if (reading.instructionIndex() != instructionIndex) {
      throw new CheckFailure(
          "expected instruction_index " + instructionIndex + ", but got " + reading);
    }
  }

  /** Waits for the reading of a second that starts after this call. */
  private Reading waitForNewReading() throws CheckFailure, InterruptedException {
    return waitForReading((System.currentTimeMillis() + MAX_CLOCK_ERROR_MILLIS) / 1_000 + 1);
  }

  private Reading waitForReading(long second) throws CheckFailure, InterruptedException {
    return gateway.waitForEvent(
        "a reading for second " + second,
        ANSWER_TIMEOUT,
        Reading.class,
        reading -> reading.second() == second);
  }

  private MutableSetpoint createSetpoint(int epoch, long index, int powerWatts, int leaseMillis) {
    long uptimeMillis = estimateUptimeMillis();
    MutableSetpoint setpoint = new MutableSetpoint();
    setpoint.setSource(epoch, index, index);
    setpoint.setTimes(
        status.bootId(),
        uptimeMillis,
        uptimeMillis + SHORT_LEASE_MILLIS,
        uptimeMillis + leaseMillis);
    setpoint.setPoint(0, 0, powerWatts);
    setpoint.setPoint(1, Math.max(leaseMillis, longLeaseMillis), powerWatts);
    return setpoint;
  }

  private void sendInvalidSetpoint(long bootId, int applyWithinMillis)
      throws CheckFailure, InterruptedException {
    MutableSetpoint setpoint = createSetpoint(9, 99, 0, longLeaseMillis);
    long uptimeMillis = setpoint.startUptimeMillis();
    setpoint.setTimes(
        bootId,
        uptimeMillis,
        uptimeMillis - MAX_CLOCK_ERROR_MILLIS + applyWithinMillis,
        setpoint.holdUntilUptimeMillis());
    sendSetpoint(setpoint, EXPIRED);
  }

  private void sendSetpoint(MutableSetpoint setpoint, ConfirmationResult expected)
      throws CheckFailure, InterruptedException {
    ScriptedConnection connection = gateway.getSubscriber();
    connection.sendCommand(writer -> writer.writeSetpoint(connection.getTestedSlot(), setpoint));
    expectConfirmation(
        new Confirmation(
            setpoint.bootId(), setpoint.setpointIndex(), setpoint.applyByUptimeMillis(), expected));
  }

  private LeaseRenewal sendRenewal(long index, int leaseMillis) {
    var renewal = new LeaseRenewal(status.bootId(), 1, index, estimateUptimeMillis() + leaseMillis);
    ScriptedConnection connection = gateway.getSubscriber();
    connection.sendCommand(writer -> writer.writeRenewal(connection.getTestedSlot(), renewal));
    return renewal;
  }

  private void sendInvalidRenewal(long index) throws CheckFailure, InterruptedException {
    expectConfirmation(
        new Confirmation(
            status.bootId(),
            index,
            sendRenewal(index, longLeaseMillis).holdUntilUptimeMillis(),
            EXPIRED));
  }

  private void expectConfirmation(Confirmation expected) throws CheckFailure, InterruptedException {
    Confirmation actual =
        gateway.waitForEvent("a confirmation", ANSWER_TIMEOUT, Confirmation.class, _ -> true);
    if (!actual.equals(expected)) {
      throw new CheckFailure("expected " + expected + ", but got " + actual);
    }
  }

  private long estimateUptimeMillis() {
    return status.uptimeMillis() + ScriptedGateway.getMonotonicMillis() - status.receivedMillis();
  }
}
