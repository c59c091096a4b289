package com.rubicell.benchmarks.fanout;

import com.rubicell.model.battery.CommandHandler;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ReportWriter;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.mqtt.ByteStream;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** A battery that reports each second at QoS 1 and confirms each setpoint, with either server. */
final class FanOutBattery extends ClientConnection implements CommandHandler {
  static final int RATED_WATTS = 5_000;
  static final int CHARGE_WATT_HOURS = 10_000;
  private static final long BOOT_ID = 1;
  private static final int REPORT_TOPIC_INDEX = 0;
  private static final int MAX_PACKET_ID = 65_535;

  private final ReportWriter reports = new ReportWriter(PayloadFormat.BINARY);
  private final MutableSetpoint lastSetpoint = new MutableSetpoint();
  private final long bootNanos = System.nanoTime();
  private final String topicPrefix;
  private final StatusExtension extension;
  private final EventLoop loop;
  private final IntConsumer powerListener;
  private long nextSecond = Instant.now().getEpochSecond() - 1;
  private int watts;

  /** {@code powerListener} receives the watts of each setpoint that changes the power. */
  FanOutBattery(
      ByteStream stream,
      String topicPrefix,
      StatusExtension extension,
      EventLoop loop,
      IntConsumer powerListener) {
    super(stream, List.of(topicPrefix + "/report", topicPrefix + "/command"));
    this.topicPrefix = topicPrefix;
    this.extension = extension;
    this.loop = loop;
    this.powerListener = powerListener;
  }

  static String formatId(int index) {
    return "b" + index;
  }

  @Override
  void startSession(String clientId) {
    super.startSession(clientId);
    writeControlPacket(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.AT_MOST_ONCE, topicPrefix + "/command")
            .build());
    flushPackets();
    var _ =
        loop.scheduleAtFixedRate(
            this::sendReport,
            ThreadLocalRandom.current().nextInt(1000),
            1000,
            TimeUnit.MILLISECONDS);
  }

  private void sendReport() {
    reports.writeStatus(
        0, BOOT_ID, (System.nanoTime() - bootNanos) / 1_000_000, CHARGE_WATT_HOURS, extension);
    reports.writeReading(0, nextSecond++, watts, lastSetpoint.instructionIndex());
    publishReports((int) (nextSecond % MAX_PACKET_ID) + 1);
  }

  private void publishReports(int packetId) {
    writePublish(REPORT_TOPIC_INDEX, packetId, reports.getBytes(), reports.getLength());
    reports.clear();
    flushPackets();
  }

  @Override
  protected void handlePublish(int topicIndex, int packetId, byte[] bytes, int offset, int length) {
    PayloadDecoder.decodeCommands(PayloadFormat.BINARY, bytes, offset, length, lastSetpoint, this);
  }

  @Override
  public void handleSetpoint(int slot, SetpointView setpoint) {
    if (watts != setpoint.pointWatts(0)) {
      watts = setpoint.pointWatts(0);
      powerListener.accept(watts);
    }
    reports.writeConfirmation(
        slot,
        BOOT_ID,
        setpoint.setpointIndex(),
        setpoint.applyByUptimeMillis(),
        ConfirmationResult.APPLIED);
    publishReports(NO_PACKET_ID);
  }

  /** Answers the renewals of index 0, with which a gateway measures the round trip. */
  @Override
  public void handleRenewal(int slot, LeaseRenewal renewal) {
    if (renewal.setpointIndex() == 0) {
      reports.writeConfirmation(
          slot, BOOT_ID, 0, renewal.holdUntilUptimeMillis(), ConfirmationResult.EXPIRED);
      publishReports(NO_PACKET_ID);
    }
  }

  @Override
  public void handleContinuation(int slot, Continuation continuation) {}

  @Override
  public void handleTime(long unixMillis) {}

  @Override
  public void handleCredit(int readingCount) {}

  @Override
  public void handleAttached(int slot) {}

  @Override
  public void handleFailover() {
    handleError("the gateway advised a failover");
  }

  @Override
  public void handleDetached(int slot, String reason) {
    handleError(reason);
  }

  @Override
  public void handleNamedReadingRefused(String batteryId, long second, String reason) {
    handleReadingRefused(0, second, reason);
  }

  @Override
  public void handleReadingRefused(int slot, long second, String reason) {
    handleError(reason);
  }

  @Override
  public void handleError(String message) {
    throw new IllegalStateException(message);
  }
}
