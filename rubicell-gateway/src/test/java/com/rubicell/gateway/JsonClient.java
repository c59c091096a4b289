package com.rubicell.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.mqtt.ChannelStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A client on Netty's own MQTT codec, which so checks the gateway's framing. Received records, and
 * CONNACK, PUBACK and DISCONNECT packets, become JSON events with a {@code type}.
 */
final class JsonClient {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final GatewayFixture fixture;
  private final EmbeddedChannel gatewayChannel = new EmbeddedChannel();
  private final EmbeddedChannel codec =
      new EmbeddedChannel(new MqttDecoder(1 << 20), MqttEncoder.INSTANCE);
  private final List<JsonNode> events = new ArrayList<>();
  private int pingResponseCount;
  private int lastPacketId;
  private int gatewayWriteCount;
  private int largestWriteBytes;

  JsonClient(GatewayFixture fixture, Optional<X509Certificate> certificate) {
    this(fixture, fixture.gateway, certificate);
  }

  JsonClient(GatewayFixture fixture, Gateway gateway, Optional<X509Certificate> certificate) {
    this.fixture = fixture;
    var stream = new ChannelStream(gatewayChannel);
    stream.startReceiving(gateway.acceptStream(stream, certificate));
  }

  static JsonClient connectPublisher(GatewayFixture fixture, String identity) {
    var client = new JsonClient(fixture, Optional.empty());
    client.sendConnect(identity);
    client.expectPacket("CONNACK", 0, "");
    return client;
  }

  static JsonClient connectSubscriber(GatewayFixture fixture, String identity) {
    JsonClient client = connectPublisher(fixture, identity);
    client.sendSubscribe();
    client.awaitEvent("time");
    return client;
  }

  /** Connects a subscriber that declares that it reads reason codes. */
  static JsonClient connectReasonCodeReader(GatewayFixture fixture, String identity) {
    var client = new JsonClient(fixture, Optional.empty());
    client.sendConnect(identity, /* readsReasonCodes= */ true);
    client.expectPacket("CONNACK", 0, "");
    client.sendSubscribe();
    client.awaitEvent("time");
    return client;
  }

  /** Only a hub declares that it reads reason codes. */
  void sendConnect(String userName) {
    sendConnect(userName, userName.startsWith("hub:"));
  }

  void sendConnect(String userName, boolean readsReasonCodes) {
    var properties = new MqttProperties();
    if (readsReasonCodes) {
      properties.add(
          new MqttProperties.IntegerProperty(MqttProperties.REQUEST_PROBLEM_INFORMATION, 1));
    }
    sendPacket(createConnect(userName).properties(properties).build());
  }

  static MqttMessageBuilders.ConnectBuilder createConnect(String userName) {
    return MqttMessageBuilders.connect()
        .protocolVersion(MqttVersion.MQTT_5)
        .clientId("")
        .keepAlive(10)
        .username(userName);
  }

  static String formatReading(int slot, long second, int joules) {
    return "{'type':'reading','slot':%d,'second':%d,'energy_j':%d,'instruction_index':0}"
        .formatted(slot, second, joules);
  }

  static String formatReading(String batteryId, long second, int joules) {
    return formatReading(0, second, joules).replace("'slot':0", "'battery_id':'" + batteryId + "'");
  }

  void sendSubscribe() {
    sendPacket(
        MqttMessageBuilders.subscribe()
            .messageId(++lastPacketId)
            .addSubscription(MqttQoS.AT_LEAST_ONCE, "#")
            .build());
  }

  /** Publishes to the report topic at QoS 1. Single quotes stand for double quotes. */
  void sendReport(String json) {
    sendBytes(encodePublish("v1/json/report", json));
  }

  /** Publishes with the DUP flag, as a library does with a message of an earlier connection. */
  void resendMessage(String topicKind, String json) {
    byte[] packet = encodePublish("v1/json/" + topicKind, json);
    packet[0] |= 0x08;
    sendBytes(packet);
  }

  void reusePacketId() {
    lastPacketId--;
  }

  /** Requests, at QoS 0, the attachment of each battery at its index in {@code batteryIds}. */
  void sendAttachments(String... batteryIds) {
    for (int slot = 0; slot < batteryIds.length; slot++) {
      String json =
          "{'type':'attach','slot':%d,'battery_id':'%s'}".formatted(slot, batteryIds[slot]);
      sendPacket(
          MqttMessageBuilders.publish()
              .topicName("v1/json/report")
              .qos(MqttQoS.AT_MOST_ONCE)
              .payload(Unpooled.copiedBuffer(json.replace('\'', '"'), UTF_8))
              .build());
    }
  }

  /** Runs the simulation, with a PINGREQ each second. */
  void runSeconds(int secondCount) {
    for (int count = 0; count < secondCount; count++) {
      sendPacket(MqttMessage.PINGREQ);
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  int countPingResponses() {
    receiveEvents();
    return pingResponseCount;
  }

  void closeStream() {
    var _ = gatewayChannel.close();
    gatewayChannel.runPendingTasks();
  }

  void disconnect() {
    sendPacket(MqttMessageBuilders.disconnect().build());
    gatewayChannel.runPendingTasks();
  }

  /** Removes the PUBACKs that have arrived, and returns their reason codes. */
  List<Integer> takeReasonCodes() {
    List<Integer> codes = new ArrayList<>();
    while (findEvent("PUBACK").isPresent()) {
      codes.add(awaitEvent("PUBACK").get("code").asInt());
    }
    return codes;
  }

  static String formatReadings(String batteryId, long endSecond, int readingCount) {
    return LongStream.range(endSecond - readingCount, endSecond)
        .mapToObj(second -> formatReading(batteryId, second, 1))
        .toList()
        .toString();
  }

  byte[] encodePublish(String topic, String json) {
    var properties = new MqttProperties();
    properties.add(new MqttProperties.UserProperty("padding", "p".repeat(130)));
    return encodePacket(
        MqttMessageBuilders.publish()
            .topicName(topic)
            .qos(MqttQoS.AT_LEAST_ONCE)
            .messageId(++lastPacketId)
            .properties(properties)
            .payload(Unpooled.copiedBuffer(json.replace('\'', '"'), UTF_8))
            .build());
  }

  void sendPacket(MqttMessage message) {
    sendBytes(encodePacket(message));
  }

  void sendBytes(byte... bytes) {
    if (isOpen()) {
      gatewayChannel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }
  }

  /** From now on the gateway's writes stay pending, as with a full socket buffer. */
  void stopReading() {
    gatewayChannel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
  }

  boolean isOpen() {
    gatewayChannel.runPendingTasks();
    return gatewayChannel.isOpen();
  }

  int getGatewayWriteCount() {
    receiveEvents();
    return gatewayWriteCount;
  }

  int getLargestWriteBytes() {
    return largestWriteBytes;
  }

  Optional<JsonNode> findEvent(String type) {
    receiveEvents();
    return events.stream().filter(event -> event.get("type").asText().equals(type)).findFirst();
  }

  /** Runs the simulation until an event of the type has arrived, and removes it. */
  JsonNode awaitEvent(String type) {
    assertTrue(
        fixture.simulation.tryRunUntil(() -> findEvent(type).isPresent(), GatewayFixture.TIMEOUT),
        () -> "expected " + type + ", but received " + events);
    JsonNode event = findEvent(type).orElseThrow();
    events.remove(event);
    return event;
  }

  void expectPacket(String type, int expectedCode, String expectedReason) {
    JsonNode packet = awaitEvent(type);
    assertEquals(expectedCode, packet.get("code").asInt(), packet::toString);
    assertTrue(packet.get("reason").asText().contains(expectedReason), packet::toString);
  }

  private byte[] encodePacket(MqttMessage message) {
    codec.writeOutbound(message);
    ByteBuf packet = codec.readOutbound();
    byte[] bytes = ByteBufUtil.getBytes(packet);
    packet.release();
    return bytes;
  }

  private void receiveEvents() {
    gatewayChannel.runPendingTasks();
    while (gatewayChannel.readOutbound() instanceof ByteBuf bytes) {
      gatewayWriteCount++;
      largestWriteBytes = Math.max(largestWriteBytes, bytes.readableBytes());
      codec.writeInbound(bytes);
    }
    while (codec.readInbound() instanceof MqttMessage message) {
      assertTrue(message.decoderResult().isSuccess(), message.decoderResult()::toString);
      assertNotEquals(MqttMessageType.PINGREQ, message.fixedHeader().messageType());
      if (message instanceof MqttPublishMessage publish) {
        addRecords(publish);
      } else if (message.fixedHeader().messageType() == MqttMessageType.PINGRESP) {
        pingResponseCount++;
      } else if (message.variableHeader() instanceof MqttConnAckVariableHeader header) {
        addPacket("CONNACK", header.connectReturnCode().byteValue(), header.properties());
      } else if (message.variableHeader() instanceof MqttPubReplyMessageVariableHeader header) {
        addPacket("PUBACK", header.reasonCode(), header.properties());
      } else if (message.variableHeader()
          instanceof MqttReasonCodeAndPropertiesVariableHeader header) {
        addPacket("DISCONNECT", header.reasonCode(), header.properties());
      }
    }
  }

  private void addRecords(MqttPublishMessage publish) {
    try {
      MAPPER.readTree(publish.payload().toString(UTF_8)).forEach(events::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    publish.release();
  }

  private void addPacket(String type, byte code, MqttProperties properties) {
    String reason =
        properties.getProperty(MqttProperties.REASON_STRING)
                instanceof MqttProperties.StringProperty text
            ? text.value()
            : "";
    events.add(
        MAPPER
            .createObjectNode()
            .put("type", type)
            .put("code", Byte.toUnsignedInt(code))
            .put("reason", reason));
  }
}
