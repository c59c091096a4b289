package com.rubicell.gateway;

import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.List;

/**
 * The state of the exchange that distinguishes MQTT.js, which needs a PUBACK 0x87 before it can
 * attach, from Paho for Python, which would delete the readings. Both send the same bytes until
 * then.
 *
 * <p>The gateway sends a PINGREQ, which MQTT does not define for a server, and a PUBREL. Both
 * libraries answer the PUBREL, but only Paho first answers the PINGREQ. A client that stays silent
 * or disconnects gets no PUBACK.
 */
enum LibraryProbe {
  NOT_SENT,
  SENT,
  PING_ANSWERED,
  PING_IGNORED;

  static List<MqttMessage> createPackets() {
    return List.of(
        MqttMessage.PINGREQ,
        new MqttMessage(
            new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 0),
            MqttMessageIdVariableHeader.from(1)));
  }

  /** Returns the state after a PINGRESP or a PUBCOMP. */
  LibraryProbe applyResponse(MqttMessageType type) {
    return switch (this) {
      case NOT_SENT, PING_IGNORED ->
          throw new MqttProtocolException(Disconnect.PROTOCOL_ERROR, "unexpected " + type);
      case SENT -> type == MqttMessageType.PINGRESP ? PING_ANSWERED : PING_IGNORED;
      case PING_ANSWERED -> this;
    };
  }
}
