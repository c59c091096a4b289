package com.rubicell.gateway;

import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.mqtt.MqttProtocolException;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/**
 * The validated content of a CONNECT packet.
 *
 * @param maxPacketBytes the largest packet that the client accepts
 * @param acceptsReasonStrings whether a PUBACK may carry a reason string
 * @param checksReasonCodes whether the client declared that it reads the reason code of a PUBACK
 */
record ConnectRequest(
    Identity identity,
    String clientId,
    int keepAliveSeconds,
    int maxPacketBytes,
    boolean acceptsReasonStrings,
    boolean checksReasonCodes) {
  private static final int MAX_KEEP_ALIVE_SECONDS = 60;

  /** Without a certificate, on a plaintext loopback cluster, the user name gives the identity. */
  static ConnectRequest parsePacket(
      MqttConnectMessage message, @Nullable X509Certificate certificate) {
    Identity identity;
    try {
      identity =
          certificate != null
              ? Identity.fromCertificate(certificate)
              : parseUserName(message.payload().userName());
    } catch (IllegalArgumentException e) {
      throw new MqttProtocolException(Disconnect.NOT_AUTHORIZED, String.valueOf(e.getMessage()));
    }
    if (identity.role() != AccessRole.BATTERY && identity.role() != AccessRole.HUB) {
      throw new MqttProtocolException(
          Disconnect.NOT_AUTHORIZED,
          "the identity must be a battery or a hub, but was " + identity);
    }
    if (message.variableHeader().willQos() > 1) {
      throw new MqttProtocolException(
          Disconnect.QOS_NOT_SUPPORTED,
          "Will QoS must be 0 or 1, but was " + message.variableHeader().willQos());
    }
    if (message.variableHeader().isWillRetain()) {
      throw new MqttProtocolException(
          Disconnect.RETAIN_NOT_SUPPORTED, "Will Retain must be 0, but was 1");
    }
    MqttProperties properties = message.variableHeader().properties();
    if (properties.getProperty(MqttProperties.AUTHENTICATION_METHOD)
        instanceof MqttProperties.StringProperty method) {
      throw new MqttProtocolException(
          Disconnect.NOT_AUTHORIZED,
          "Authentication Method must be absent, but was " + method.value());
    }
    long maxPacketBytes =
        Integer.toUnsignedLong(
            getInteger(properties, MqttProperties.MAXIMUM_PACKET_SIZE, Integer.MAX_VALUE));
    if (maxPacketBytes < ProtocolLimits.MAX_RECORD_BYTES) {
      throw new MqttProtocolException(
          Disconnect.PROTOCOL_ERROR,
          "Maximum Packet Size must be at least "
              + ProtocolLimits.MAX_RECORD_BYTES
              + ", but was "
              + maxPacketBytes);
    }
    int keepAliveSeconds = message.variableHeader().keepAliveTimeSeconds();
    return new ConnectRequest(
        identity,
        message.payload().clientIdentifier(),
        keepAliveSeconds == 0
            ? MAX_KEEP_ALIVE_SECONDS
            : Math.min(keepAliveSeconds, MAX_KEEP_ALIVE_SECONDS),
        (int) Math.min(maxPacketBytes, ProtocolLimits.MAX_PACKET_BYTES),
        getInteger(properties, MqttProperties.REQUEST_PROBLEM_INFORMATION, 1) != 0,
        getInteger(properties, MqttProperties.REQUEST_PROBLEM_INFORMATION, 0) != 0);
  }

  private static Identity parseUserName(@Nullable String userName) {
    String[] parts = String.valueOf(userName).split(":", 2);
    if (parts.length != 2) {
      throw new IllegalArgumentException(
          "without TLS the user name must be battery:ID or hub:ID, but was " + userName);
    }
    return new Identity(AccessRole.parse(parts[0]), parts[1]);
  }

  private static int getInteger(MqttProperties properties, int propertyId, int defaultValue) {
    return properties.getProperty(propertyId) instanceof MqttProperties.IntegerProperty property
        ? property.value()
        : defaultValue;
  }
}
