package com.rubicell.fuzz;

import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.MqttConnection;
import com.rubicell.mqtt.MqttProtocolException;
import com.rubicell.mqtt.TopicTable;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * MQTT framing on a stream in memory. The packets must not depend on how the bytes are fragmented,
 * and no input may affect the next connection, which shares its thread's codec.
 */
final class MqttTarget implements FuzzTarget {
  private static final TopicTable TOPICS = new TopicTable(Topic.NAMES);
  private static final List<Integer> FRAGMENT_SIZES = List.of(1, 2, 3, 7, 50);
  private static final int MAX_PACKET_BYTES = 1024;
  private static final List<String> VALID_PACKETS =
      List.of(
          "101800044d5154540582003c0727000100001701000161000162", // CONNECT
          "820a000100000476312f2301", // SUBSCRIBE v1/#
          "3217000e76312f6a736f6e2f7265706f727400020201017b7d", // PUBLISH v1/json/report
          "4003000100", // PUBACK
          "2006000003210010", // CONNACK
          "900400010001", // SUBACK
          "a206000300000123", // UNSUBSCRIBE #
          "c000", // PINGREQ
          "e0020000"); // DISCONNECT
  private static final byte[] VALID_STREAM =
      HexFormat.of().parseHex(String.join("", VALID_PACKETS));

  private final List<String> expectedEvents = receiveStream(VALID_STREAM, 1).events;

  @Override
  public List<byte[]> createSeeds() {
    return Stream.concat(
            Stream.of(VALID_STREAM), VALID_PACKETS.stream().map(HexFormat.of()::parseHex))
        .map(packets -> Inputs.prependSelector(0, packets))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    byte[] content = Inputs.getContent(input);
    RecordingConnection connection = receiveStream(content, content.length);
    RecordingConnection nextConnection = receiveStream(VALID_STREAM, VALID_STREAM.length);
    Inputs.assertEqual("events of the next connection", expectedEvents, nextConnection.events);
    Inputs.assertEqual("isClosed of the next connection", false, nextConnection.isClosed());
    Inputs.assertEqual(
        "events of a fragmented stream",
        connection.events,
        receiveStream(content, Inputs.selectElement(input, FRAGMENT_SIZES)).events);
    return !connection.isClosed();
  }

  private static RecordingConnection receiveStream(byte[] content, int fragmentSize) {
    var connection = new RecordingConnection(new ArrayList<>());
    try {
      for (int offset = 0;
          offset < content.length && !connection.isClosed();
          offset += fragmentSize) {
        byte[] fragment =
            Arrays.copyOfRange(content, offset, Math.min(content.length, offset + fragmentSize));
        connection.receiveBytes(fragment, fragment.length);
      }
    } catch (MqttProtocolException e) {
      connection.events.add(e.getReason().name());
      connection.closeConnection();
    }
    return connection;
  }

  private record RecordingStream(List<String> events) implements ByteStream {
    @Override
    public void startReceiving(Receiver receiver) {}

    @Override
    public void sendBytes(byte[] bytes, int length) {
      events.add("sent " + HexFormat.of().formatHex(bytes, 0, length));
    }

    @Override
    public long getUnsentByteCount() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static final class RecordingConnection extends MqttConnection {
    final List<String> events;

    RecordingConnection(List<String> events) {
      super(new RecordingStream(events), TOPICS, MAX_PACKET_BYTES);
      this.events = events;
    }

    @Override
    protected void recordPacket(int byteCount) {
      events.add(byteCount + " bytes");
    }

    @Override
    protected void handlePublish(
        int topicIndex, int packetId, byte[] bytes, int offset, int length) {
      events.add(
          "PUBLISH "
              + topicIndex
              + " "
              + packetId
              + " "
              + HexFormat.of().formatHex(bytes, offset, offset + length));
    }

    @Override
    protected void handleUnknownTopic(String topic, int packetId, ByteBuffer payload) {
      events.add("unknown topic " + topic + " " + packetId);
    }

    @Override
    protected void handleAcknowledgement(int packetId, byte reasonCode) {
      events.add("PUBACK " + packetId + " " + reasonCode);
    }

    @Override
    protected void handleControlPacket(MqttMessage message) {
      events.add(message.fixedHeader().toString());
      if (message instanceof MqttSubscribeMessage subscribe) {
        subscribe
            .payload()
            .topicSubscriptions()
            .forEach(topic -> events.add("mask " + TOPICS.matchFilter(topic.topicFilter())));
        // The bytes of a SUBACK depend on the codec's protocol version.
        writeControlPacket(MqttMessageBuilders.subAck().packetId(1).build());
        flushPackets();
      }
    }

    @Override
    protected void handleClosed() {}

    @Override
    public void handleFailure(Throwable cause) {
      throw new AssertionError(cause);
    }
  }
}
