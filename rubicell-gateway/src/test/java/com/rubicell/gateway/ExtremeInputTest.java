package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ReportWriter;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.ChannelStream;
import com.rubicell.mqtt.MqttProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An exception other than {@link MqttProtocolException} stops the gateway, so no client's input may
 * cause one. Clients here mix plausible records with extreme values and damaged bytes.
 */
class ExtremeInputTest {
  private static final long[] EXTREME_VALUES = {
    0,
    1,
    -1,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    (1L << 48) - 1,
    (1L << 53) - 1,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };

  static LongStream streamSeeds() {
    return LongStream.range(0, Long.getLong("extremeInput.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void keepsServingWhateverClientsSend(long seed) {
    var fixture = new GatewayFixture();
    var random = new SplittableRandom(seed);
    List<Client> clients =
        Stream.of("battery:b1", "hub:h1", seed % 2 == 0 ? "hub:h2" : "hub:h1")
            .map(identity -> new Client(fixture, random, identity))
            .toList();
    for (int step = 0; step < 1_500; step++) {
      clients.forEach(Client::sendNextPacket);
      fixture.simulation.runFor(Duration.ofMillis(random.nextInt(100)));
      if (step % 20 == 0) {
        fixture.dispatchPower(random.nextInt(-3_000, 3_000));
      }
    }
    assertTrue(fixture.gateway.getCounters().getCount(GatewayCounter.MESSAGES_REJECTED) > 0);
    assertTrue(JsonClient.connectSubscriber(fixture, "hub:other").isOpen());
  }

  private static final class Client {
    private final GatewayFixture fixture;
    private final SplittableRandom random;
    private final String identity;
    private final EmbeddedChannel encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
    private EmbeddedChannel channel;
    private ByteStream.Receiver receiver;

    Client(GatewayFixture fixture, SplittableRandom random, String identity) {
      this.fixture = fixture;
      this.random = random;
      this.identity = identity;
    }

    void sendNextPacket() {
      if (channel == null || !channel.isOpen()) {
        connectToGateway();
      } else if (random.nextInt(200) == 0) {
        sendPacket(MqttMessageBuilders.unsubscribe().messageId(1).addTopicFilter("#").build());
      } else if (random.nextInt(20) == 0) {
        sendSubscription();
      } else {
        sendReport();
      }
      channel.runPendingTasks();
      channel.releaseOutbound();
    }

    private void connectToGateway() {
      var properties = new MqttProperties();
      properties.add(
          new MqttProperties.IntegerProperty(MqttProperties.REQUEST_PROBLEM_INFORMATION, 1));
      channel = new EmbeddedChannel();
      var stream = new ChannelStream(channel);
      receiver = fixture.gateway.acceptStream(stream, Optional.empty());
      stream.startReceiving(receiver);
      sendPacket(
          MqttMessageBuilders.connect()
              .properties(properties)
              .protocolVersion(MqttVersion.MQTT_5)
              .clientId("")
              .keepAlive(10)
              .username(identity)
              .build());
      sendSubscription();
    }

    private void sendSubscription() {
      sendPacket(
          MqttMessageBuilders.subscribe()
              .messageId(1)
              .addSubscription(MqttQoS.AT_MOST_ONCE, "#")
              .build());
    }

    private void sendReport() {
      boolean isBinary = random.nextBoolean();
      var writer = new ReportWriter(isBinary ? PayloadFormat.BINARY : PayloadFormat.JSON);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        writeRecord(writer);
      }
      sendPacket(
          MqttMessageBuilders.publish()
              .topicName(
                  (isBinary ? "v1/binary/" : "v1/json/")
                      + (random.nextInt(100) == 0 ? "backlog" : "report"))
              .qos(MqttQoS.AT_LEAST_ONCE)
              .messageId(random.nextInt(1, 100))
              .payload(Unpooled.wrappedBuffer(writer.getBytes(), 0, writer.getLength()))
              .build());
    }

    private void writeRecord(ReportWriter writer) {
      boolean isHub = identity.startsWith("hub");
      int slot = (int) selectValue(isHub ? random.nextInt(3) : 0);
      long uptimeMillis = selectValue(fixture.simulation.getElapsedNanos() / 1_000_000);
      long index = selectValue(fixture.gateway.getDelivery().getAppliedIndex() - random.nextInt(3));
      switch (random.nextInt(isHub ? 40 : 37)) {
        case 0 -> writer.writeCreditRequest((int) selectValue(10));
        case 1, 2, 3, 4 -> {
          long second = selectValue(fixture.getSecond() - 1);
          int joules = (int) selectValue(1_000);
          if (isHub) {
            byte[] batteryId = {'b', (byte) random.nextInt('1', '6')};
            writer.writeNamedReading(batteryId, 0, batteryId.length, second, joules, index);
          } else {
            writer.writeReading(slot, second, joules, index);
          }
        }
        case 37, 38 -> writer.writeAttach(slot, "b" + random.nextInt(1, 6));
        case 39 -> writer.writeDetach(slot);
        default -> {
          if (random.nextBoolean()) {
            writer.writeStatus(
                slot,
                selectValue(7),
                uptimeMillis,
                (int) selectValue(7_000),
                new StatusExtension(
                    (int) selectValue(5_000), (int) selectValue(5_000), (int) selectValue(1)));
          } else {
            ConfirmationResult[] results = ConfirmationResult.values();
            writer.writeConfirmation(
                slot, selectValue(7), index, uptimeMillis, results[random.nextInt(results.length)]);
          }
        }
      }
    }

    private long selectValue(long plausibleValue) {
      return random.nextInt(40) == 0
          ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]
          : plausibleValue;
    }

    private void sendPacket(MqttMessage message) {
      encoder.writeOutbound(message);
      ByteBuf packet = encoder.readOutbound();
      byte[] bytes = ByteBufUtil.getBytes(packet);
      packet.release();
      if (random.nextInt(message.fixedHeader().messageType() == MqttMessageType.PUBLISH ? 40 : 8)
          == 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        receiver.receiveBytes(bytes, bytes.length);
      } catch (MqttProtocolException e) {
        receiver.handleFailure(e);
      }
    }
  }
}
