package com.rubicell.gateway;

import com.rubicell.model.battery.ProtocolLimits;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import java.util.Optional;

/** Builds the control packets that a gateway sends. */
final class ServerPackets {
  private static final int MAX_REASON_LENGTH = 300;

  private ServerPackets() {}

  static MqttMessage createAcceptance(int keepAliveSeconds, Optional<String> assignedClientId) {
    var properties = new MqttProperties();
    properties.add(new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 0));
    properties.add(new IntegerProperty(MqttProperties.SERVER_KEEP_ALIVE, keepAliveSeconds));
    properties.add(
        new IntegerProperty(
            MqttProperties.RECEIVE_MAXIMUM, ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT));
    properties.add(
        new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, ProtocolLimits.MAX_PACKET_BYTES));
    properties.add(new IntegerProperty(MqttProperties.MAXIMUM_QOS, 1));
    properties.add(new IntegerProperty(MqttProperties.RETAIN_AVAILABLE, 0));
    properties.add(new IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER_AVAILABLE, 0));
    properties.add(new IntegerProperty(MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE, 0));
    assignedClientId.ifPresent(
        id -> properties.add(new StringProperty(MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, id)));
    return MqttMessageBuilders.connAck()
        .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
        .properties(properties)
        .build();
  }

  /** Returns the CONNACK that takes the place of a DISCONNECT before a connection is accepted. */
  static MqttMessage createRefusal(Disconnect reason, String message) {
    MqttConnectReturnCode code =
        switch (reason) {
          case MALFORMED_PACKET,
              PROTOCOL_ERROR,
              NOT_AUTHORIZED,
              SERVER_BUSY,
              PACKET_TOO_LARGE,
              QOS_NOT_SUPPORTED,
              RETAIN_NOT_SUPPORTED,
              QUOTA_EXCEEDED ->
              MqttConnectReturnCode.valueOf(reason.byteValue());
          default -> MqttConnectReturnCode.CONNECTION_REFUSED_UNSPECIFIED_ERROR;
        };
    return MqttMessageBuilders.connAck().returnCode(code).properties(createReason(message)).build();
  }

  static MqttMessage createDisconnect(Disconnect reason, String message) {
    return MqttMessageBuilders.disconnect()
        .reasonCode(reason.byteValue())
        .properties(createReason(message))
        .build();
  }

  static MqttMessage createRejection(int packetId, PubAck reason, Optional<String> message) {
    return MqttMessageBuilders.pubAck()
        .packetId(packetId)
        .reasonCode(reason.byteValue())
        .properties(message.map(ServerPackets::createReason).orElse(MqttProperties.NO_PROPERTIES))
        .build();
  }

  static MqttMessage createSubscriptionResult(int packetId, int[] reasonCodes) {
    return new MqttSubAckMessage(
        new MqttFixedHeader(MqttMessageType.SUBACK, false, MqttQoS.AT_MOST_ONCE, false, 0),
        new MqttMessageIdAndPropertiesVariableHeader(packetId, MqttProperties.NO_PROPERTIES),
        new MqttSubAckPayload(reasonCodes));
  }

  /** Messages quote client input, and MQTT forbids control characters in strings. */
  static String sanitizeMessage(String message) {
    return message
        .substring(0, Math.min(message.length(), MAX_REASON_LENGTH))
        .replaceAll("[^ -~]", "?");
  }

  private static MqttProperties createReason(String message) {
    var properties = new MqttProperties();
    properties.add(new StringProperty(MqttProperties.REASON_STRING, sanitizeMessage(message)));
    return properties;
  }
}
