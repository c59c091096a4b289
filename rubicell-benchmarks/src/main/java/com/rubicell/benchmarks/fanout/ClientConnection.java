package com.rubicell.benchmarks.fanout;

import com.rubicell.client.battery.GatewayConnector;
import com.rubicell.loadtest.fleet.FleetCredentials;
import com.rubicell.model.battery.PayloadWriter;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.MqttConnection;
import com.rubicell.mqtt.TopicTable;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** An MQTT client that prints its failures. A lost connection makes the next round time out. */
class ClientConnection extends MqttConnection {
  private final int topicCount;

  ClientConnection(ByteStream stream, List<String> topics) {
    super(stream, new TopicTable(topics), ProtocolLimits.MAX_PACKET_BYTES);
    topicCount = topics.size();
  }

  /** Waits for the TCP connection, and then starts the session. */
  static void openConnection(
      InetSocketAddress address,
      Optional<FleetCredentials> credentials,
      EventLoop loop,
      String clientId,
      Function<ByteStream, ClientConnection> factory) {
    GatewayConnector.createConnector(
            loop,
            (_, _) ->
                credentials.map(
                    fleet ->
                        fleet.createHandler(new Identity(AccessRole.BATTERY, clientId), address)))
        .openStream(
            address,
            loop,
            stream -> {
              ClientConnection connection = factory.apply(stream);
              loop.execute(() -> connection.startSession(clientId));
              return connection;
            })
        .syncUninterruptibly();
  }

  void startSession(String clientId) {
    writeControlPacket(
        MqttMessageBuilders.connect()
            .protocolVersion(MqttVersion.MQTT_5)
            .clientId(clientId)
            .username("battery:" + clientId)
            .cleanSession(true)
            .build());
    flushPackets();
  }

  void publishToAllTopics(PayloadWriter payload) {
    for (int index = 0; index < topicCount; index++) {
      writePublish(index, NO_PACKET_ID, payload.getBytes(), payload.getLength());
    }
    flushPackets();
  }

  @Override
  protected void handlePublish(
      int topicIndex, int packetId, byte[] bytes, int offset, int length) {}

  @Override
  protected void handleUnknownTopic(String topic, int packetId, ByteBuffer payload) {
    throw new IllegalStateException("unexpected topic " + topic);
  }

  @Override
  protected void handleAcknowledgement(int packetId, byte reasonCode) {
    if (reasonCode < 0) {
      throw new IllegalStateException("PUBACK has reason code " + Byte.toUnsignedInt(reasonCode));
    }
  }

  @Override
  protected void handleControlPacket(MqttMessage message) {}

  @Override
  protected void handleClosed() {}

  @Override
  public void handleFailure(Throwable cause) {
    if (!(cause instanceof IOException)) {
      System.err.println(cause);
    }
    closeConnection();
  }
}
