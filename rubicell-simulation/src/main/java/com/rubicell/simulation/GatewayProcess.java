package com.rubicell.simulation;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.delivery.BatteryEnrolment;
import com.rubicell.dispatch.delivery.BatterySession;
import com.rubicell.dispatch.delivery.BatterySink;
import com.rubicell.dispatch.delivery.GatewayDelivery;
import com.rubicell.metering.ReadingColumns;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.metering.ReadingUploader;
import com.rubicell.metering.UploadListener;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The production delivery and metering ends of a gateway, with simulated streams in place of MQTT.
 */
final class GatewayProcess implements BatterySink, UploadListener {
  private record Submission(Connection connection, List<Reading> readings) {}

  private final RunContext context;
  private final SimulatedEnvironment environment;
  private final GatewayDelivery delivery;
  private final ReadingUploader uploader;
  private final List<Connection> connectionByHandle = new ArrayList<>();
  private final List<Submission> submissionByToken = new ArrayList<>();
  private int offeredHandle;

  GatewayProcess(RunContext context, SimulatedEnvironment environment) {
    this.context = context;
    this.environment = environment;
    var leaderTracker = new LeaderTracker(environment, context.settings());
    this.delivery = new GatewayDelivery(environment, context.settings(), leaderTracker, this);
    this.uploader =
        new ReadingUploader(environment, context.settings(), leaderTracker, delivery, this);
  }

  Connection openConnection(SimulatedBattery battery, long delayNanos) {
    var connection = new Connection(battery, delayNanos);
    connection.sendToGateway(
        () ->
            delivery.lookUpBattery(
                battery.batteryId, enrolment -> enrolment.ifPresent(connection::attachSession)));
    return connection;
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView setpoint) {
    var copy = new MutableSetpoint();
    copy.copyFrom(setpoint);
    connectionByHandle
        .get(session.getHandle())
        .sendToBattery(battery -> battery.handleSetpoint(copy));
    return context.drawBoolean(0.7);
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    Runnable write =
        () ->
            connectionByHandle
                .get(session.getHandle())
                .sendToBattery(battery -> battery.handleRenewal(renewal));
    if (isUrgent) {
      write.run();
    } else {
      environment.schedule(context.drawDurationNanos(1000), write);
    }
  }

  @Override
  public void flush() {
    // Streams are not buffered. A PUBACK's write may follow, and may carry a setpoint.
    if (!connectionByHandle.isEmpty()) {
      offeredHandle = (offeredHandle + 1) % connectionByHandle.size();
      BatterySession session = connectionByHandle.get(offeredHandle).session;
      if (session != null) {
        delivery.offerWrite(session);
      }
    }
  }

  @Override
  public void closeSession(BatterySession session, String reason) {
    Connection connection = connectionByHandle.get(session.getHandle());
    connection.session = null;
    connection.sendToBattery(SimulatedBattery::reconnect);
  }

  @Override
  public void setRevokedSerialNumbers(List<String> serialNumbers) {
    // Simulated connections have no certificates.
  }

  @Override
  public void handleReadingRefused(
      long token, int batteryIndex, long second, ReadingRefusal reason) {
    Submission submission = submissionByToken.get((int) token);
    submission.readings().removeIf(reading -> reading.second() == second);
    submission.connection().sendToBattery(battery -> battery.handleRefusal(second, reason));
  }

  @Override
  public void handleReadingsCommitted(long token) {
    Submission submission = submissionByToken.get((int) token);
    submission
        .connection()
        .sendToBattery(battery -> battery.handleAcknowledgement(submission.readings()));
  }

  /** One battery's connection. What the gateway has written still arrives after it crashes. */
  final class Connection {
    final OrderedStream uplink;
    final OrderedStream downlink;
    private final SimulatedBattery battery;
    private @Nullable BatterySession session;
    private boolean closedAtBattery;
    private boolean closedAtGateway;

    private Connection(SimulatedBattery battery, long delayNanos) {
      this.battery = battery;
      this.uplink = new OrderedStream(context, delayNanos);
      this.downlink = new OrderedStream(context, delayNanos);
    }

    boolean isGatewayCrashed() {
      return environment.isCrashed();
    }

    /** Closes the battery's end. Unless {@code notifiesGateway}, the gateway's end stays open. */
    void closeConnection(boolean notifiesGateway) {
      closedAtBattery = true;
      if (notifiesGateway) {
        sendToGateway(
            () -> {
              closedAtGateway = true;
              if (session != null) {
                delivery.detach(session);
              }
            });
      }
    }

    void sendStatus(long bootId, long uptimeMillis, int stateOfChargeWattHours) {
      sendToSession(
          current -> delivery.recordStatus(current, bootId, uptimeMillis, stateOfChargeWattHours));
    }

    void sendConfirmation(
        long bootId, long setpointIndex, long deadlineMillis, ConfirmationResult result) {
      sendToSession(
          current ->
              delivery.recordConfirmation(current, bootId, setpointIndex, deadlineMillis, result));
    }

    void sendReadings(List<Reading> readings, boolean backlog) {
      sendToSession(
          current -> {
            var columns = new ReadingColumns();
            for (Reading reading : readings) {
              columns.addReading(
                  current.getEnrolment().batteryIndex(),
                  reading.second(),
                  reading.energyJoules(),
                  reading.instructionIndex());
              if (!backlog) {
                delivery.recordReading(current, reading.second(), reading.energyJoules());
              }
            }
            submissionByToken.add(new Submission(this, new ArrayList<>(readings)));
            Check.PROGRESS.require(
                uploader.submitReadings(submissionByToken.size() - 1L, backlog, columns),
                () -> "the upload queue is full: " + uploader.getStatistics());
          });
    }

    @Override
    public String toString() {
      return environment.getNodeId().toString();
    }

    private void attachSession(BatteryEnrolment enrolment) {
      if (!closedAtGateway) {
        connectionByHandle.add(this);
        sendToBattery(SimulatedBattery::handleConnected);
        session = delivery.attach(enrolment, connectionByHandle.size() - 1);
      }
    }

    private void sendToSession(Consumer<BatterySession> receiver) {
      sendToGateway(
          () -> {
            if (session != null) {
              receiver.accept(session);
            }
          });
    }

    private void sendToGateway(Runnable receiver) {
      uplink.sendPacket(() -> environment.execute(receiver));
    }

    private void sendToBattery(Consumer<SimulatedBattery> receiver) {
      downlink.sendPacket(
          () -> {
            if (!closedAtBattery) {
              receiver.accept(battery);
            }
          });
    }
  }
}
