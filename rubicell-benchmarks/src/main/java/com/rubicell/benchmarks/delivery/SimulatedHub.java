package com.rubicell.benchmarks.delivery;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.loadtest.field.LinkModel;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.testkit.Simulation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** One connection with a field link, and its ideal batteries. A packet is a list of numbers. */
final class SimulatedHub {
  private static final long BOOT_ID = 1;
  private static final int EPOCH = 1;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = 3 * SECOND_NANOS;
  private static final int SETPOINT = 0;
  private static final int CONTINUATION = 1;
  private static final int RENEWAL = 2;

  final BatterySession[] sessions;
  boolean isInSlice;
  boolean hasDeferredWrite;

  private final Simulation simulation;
  private final SimulatedGateway gateway;
  private final StatusExtension extension;
  private final DeliveryTimes deliveryTimes;
  private final AcknowledgementTimes ackTimes;
  private final SplittableRandom random;
  private final List<FleetRow> rows;
  private final int roundTripMillis;
  private final BatteryState[] batteries;
  private final int[] chargeWattHours;
  private final LongArrayList commands = new LongArrayList();
  private int unflushedCount;
  private int attachedCount;
  private long writeNanos;
  private long downlinkNanos;
  private long uplinkNanos;

  SimulatedHub(
      Simulation simulation,
      SimulatedGateway gateway,
      List<FleetRow> rows,
      StatusExtension extension,
      DeliveryTimes deliveryTimes,
      AcknowledgementTimes ackTimes) {
    this.ackTimes = ackTimes;
    this.simulation = simulation;
    this.gateway = gateway;
    this.extension = extension;
    this.deliveryTimes = deliveryTimes;
    this.rows = rows;
    random = new SplittableRandom(rows.getFirst().batteryId().hashCode());
    roundTripMillis = rows.getFirst().linkRoundTripMillis();
    sessions = new BatterySession[rows.size()];
    batteries = new BatteryState[rows.size()];
    Arrays.setAll(batteries, _ -> new BatteryState(BOOT_ID));
    chargeWattHours = rows.stream().mapToInt(FleetRow::initialChargeWattHours).toArray();
    int firstHandle = gateway.hubs.size() * SimulatedGateway.MAX_SLOT_COUNT;
    gateway.hubs.add(this);
    for (int index = 0; index < rows.size(); index++) {
      int slot = index;
      gateway.delivery.lookUpBattery(
          rows.get(slot).batteryId(),
          enrolment -> {
            sessions[slot] = gateway.delivery.attach(enrolment.orElseThrow(), firstHandle + slot);
            if (++attachedCount == sessions.length) {
              simulation.schedule(random.nextLong(SECOND_NANOS), this::sendReports);
            }
          });
    }
  }

  boolean isAttached() {
    return attachedCount == sessions.length;
  }

  void writeSetpoint(int slot, SetpointView setpoint) {
    writeHeader(SETPOINT, slot, setpoint.setpointIndex(), setpoint.holdUntilUptimeMillis());
    commands.add(setpoint.instructionIndex());
    commands.add(setpoint.startUptimeMillis());
    commands.add(setpoint.applyByUptimeMillis());
    commands.add(setpoint.pointCount());
    for (int point = 0; point < setpoint.pointCount(); point++) {
      commands.add(setpoint.pointOffsetMillis(point));
      commands.add(setpoint.pointWatts(point));
    }
  }

  void writeContinuation(int slot, Continuation continuation) {
    LeaseRenewal renewal = continuation.renewal();
    writeHeader(CONTINUATION, slot, renewal.setpointIndex(), renewal.holdUntilUptimeMillis());
    commands.add(continuation.nextSetpointIndex());
    commands.add(continuation.instructionIndex());
    commands.add(continuation.endUptimeMillis());
  }

  void writeRenewal(int slot, LeaseRenewal renewal) {
    writeHeader(RENEWAL, slot, renewal.setpointIndex(), renewal.holdUntilUptimeMillis());
  }

  /** The packet is copied in another task, so that the gateway's figures leave that out. */
  void flushCommands(long delayNanos) {
    writeNanos = simulation.getElapsedNanos();
    hasDeferredWrite = false;
    if (unflushedCount == 0) {
      simulation.schedule(delayNanos, this::transmitCommands);
    }
    unflushedCount = commands.size();
  }

  /** A single battery's PUBACKs are batched. A hub gets one for each report. */
  boolean isAcknowledgementImminent() {
    return sessions.length == 1
        && simulation.getElapsedNanos() - writeNanos
            > ACKNOWLEDGEMENT_INTERVAL_NANOS - SECOND_NANOS;
  }

  private void writeHeader(int type, int slot, long setpointIndex, long holdUntilMillis) {
    commands.add(type);
    commands.add(slot);
    commands.add(setpointIndex);
    commands.add(holdUntilMillis);
  }

  private void transmitCommands() {
    var packet = new LongArrayList(commands.subList(0, unflushedCount));
    commands.removeElements(0, unflushedCount);
    unflushedCount = 0;
    long sentMillis = getUptimeMillis();
    downlinkNanos = drawArrivalNanos(downlinkNanos);
    if (packet.isEmpty()) {
      return;
    }
    for (int field = 0; field < packet.size(); field += countFields(packet, field)) {
      if (packet.getLong(field) == SETPOINT) {
        ackTimes.recordSetpoint(
            rows.get((int) packet.getLong(field + 1)).regionId(), sentMillis + roundTripMillis);
      }
    }
    simulation.schedule(
        downlinkNanos - simulation.getElapsedNanos(), () -> applyCommands(packet.iterator()));
  }

  private static int countFields(LongArrayList packet, int firstField) {
    return switch ((int) packet.getLong(firstField)) {
      case SETPOINT -> 8 + 2 * (int) packet.getLong(firstField + 7);
      case CONTINUATION -> 7;
      default -> 4;
    };
  }

  private void applyCommands(LongIterator fields) {
    var answers = new LongArrayList();
    var setpoint = new MutableSetpoint();
    long uptimeMillis = getUptimeMillis();
    while (fields.hasNext()) {
      long type = fields.nextLong();
      int slot = (int) fields.nextLong();
      long index = fields.nextLong();
      long deadlineMillis = fields.nextLong();
      long previousIndex =
          batteries[slot].isActive(uptimeMillis) ? batteries[slot].getSetpointIndex() : 0;
      var renewal = new LeaseRenewal(BOOT_ID, EPOCH, index, deadlineMillis);
      ConfirmationResult result = ConfirmationResult.EXPIRED;
      if (type == SETPOINT) {
        setpoint.setSource(EPOCH, index, fields.nextLong());
        setpoint.setTimes(BOOT_ID, fields.nextLong(), fields.nextLong(), deadlineMillis);
        for (int point = 0, count = (int) fields.nextLong(); point < count; point++) {
          setpoint.setPoint(point, (int) fields.nextLong(), (int) fields.nextLong());
        }
        deadlineMillis = setpoint.applyByUptimeMillis();
        result = batteries[slot].applySetpoint(setpoint, uptimeMillis);
        if (result == ConfirmationResult.APPLIED) {
          deliveryTimes.addStart(rows.get(slot).regionId(), previousIndex, index, uptimeMillis);
        }
      } else if (type == CONTINUATION) {
        index = fields.nextLong();
        var continuation = new Continuation(renewal, index, fields.nextLong(), fields.nextLong());
        if (batteries[slot].continueSetpoint(continuation, uptimeMillis)) {
          deliveryTimes.addStart(rows.get(slot).regionId(), previousIndex, index, uptimeMillis);
          continue;
        }
      } else if (batteries[slot].renewLease(renewal, uptimeMillis)) {
        continue;
      }
      answers.addAll(LongArrayList.of(slot, index, deadlineMillis, result.ordinal()));
    }
    if (!answers.isEmpty()) {
      transmitUplink(answers.size() / 4, () -> recordAnswers(answers));
    }
  }

  private void recordAnswers(LongArrayList answers) {
    ConfirmationResult[] results = ConfirmationResult.values();
    for (int field = 0; field < answers.size(); field += 4) {
      gateway.delivery.recordConfirmation(
          sessions[(int) answers.getLong(field)],
          BOOT_ID,
          answers.getLong(field + 1),
          answers.getLong(field + 2),
          results[(int) answers.getLong(field + 3)]);
    }
  }

  private void sendReports() {
    simulation.schedule(SECOND_NANOS, this::sendReports);
    long uptimeMillis = getUptimeMillis();
    long second = simulation.getTimeMillis() / 1000 - 1;
    int[] joules = new int[batteries.length];
    long[] instructionIndexes = new long[batteries.length];
    for (int slot = 0; slot < batteries.length; slot++) {
      joules[slot] = batteries[slot].getPowerWatts(uptimeMillis);
      instructionIndexes[slot] = batteries[slot].getInstructionIndex(uptimeMillis);
      chargeWattHours[slot] -= joules[slot] / 3600;
    }
    GatewayDelivery delivery = gateway.delivery;
    transmitUplink(
        sessions.length,
        () -> {
          if (sessions.length > 1
              || simulation.getElapsedNanos() - writeNanos
                  > ACKNOWLEDGEMENT_INTERVAL_NANOS - SECOND_NANOS / 10) {
            gateway.writeDeferred(this);
          }
          for (int slot = 0; slot < sessions.length; slot++) {
            delivery.recordStatus(
                sessions[slot], BOOT_ID, uptimeMillis, chargeWattHours[slot], extension);
          }
          for (int slot = 0; slot < sessions.length; slot++) {
            delivery.recordReading(sessions[slot], second, joules[slot], instructionIndexes[slot]);
          }
        });
  }

  private void transmitUplink(int recordCount, Runnable handler) {
    uplinkNanos = drawArrivalNanos(uplinkNanos);
    simulation.schedule(
        uplinkNanos - simulation.getElapsedNanos(),
        () -> gateway.receivePacket(recordCount, handler));
  }

  private long drawArrivalNanos(long previousNanos) {
    long nowNanos = simulation.getElapsedNanos();
    return Math.max(
        previousNanos,
        nowNanos
            + gateway.sharedQueue.addPacket(nowNanos)
            + LinkModel.FIELD.drawDelayNanos(roundTripMillis, random));
  }

  private long getUptimeMillis() {
    return simulation.getElapsedNanos() / 1_000_000;
  }
}
