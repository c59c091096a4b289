package com.rubicell.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.MqttProtocolException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.function.Consumer;

/**
 * The state of the exchange that distinguishes MQTT.js, which needs a PUBACK 0x87 before it can
 * attach, from Paho for Python, which would delete the readings. Both send the same bytes until
 * then.
 *
 * <p>The gateway publishes a reply without records at QoS 2, which a client must acknowledge even
 * without a subscription (MQTT 5.0, section 4.5). MQTT.js writes a reason code in its PUBREC. Paho,
 * which ignores the reason codes of acknowledgements, writes none.
 */
enum LibraryProbe {
  NOT_SENT,
  SENT,
  REASON_CODE_OMITTED,
  REASON_CODE_WRITTEN;

  private static final int PACKET_ID = 1;

  static MqttMessage createPublish(PayloadFormat format) {
    return MqttMessageBuilders.publish()
        .topicName(Topic.ALL.get(Topic.computeIndex(format, Topic.Kind.REPLY)).getName())
        .qos(MqttQoS.EXACTLY_ONCE)
        .messageId(PACKET_ID)
        .payload(Unpooled.copiedBuffer(format == PayloadFormat.JSON ? "[]" : "", UTF_8))
        .build();
  }

  /** Returns the state after a PUBREC or a PUBCOMP, and passes a due PUBREL to {@code sender}. */
  LibraryProbe applyResponse(MqttMessage response, Consumer<MqttMessage> sender) {
    MqttMessageType type = response.fixedHeader().messageType();
    if (this == NOT_SENT || (this == SENT) != (type == MqttMessageType.PUBREC)) {
      throw new MqttProtocolException(Disconnect.PROTOCOL_ERROR, "unexpected " + type);
    }
    if (this != SENT) {
      return this;
    }
    // A reason code from 0x80 ends the exchange.
    if (response.variableHeader() instanceof MqttPubReplyMessageVariableHeader header
        && header.reasonCode() >= 0) {
      sender.accept(
          new MqttMessage(
              new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 0),
              MqttMessageIdVariableHeader.from(PACKET_ID)));
    }
    return response.fixedHeader().remainingLength() > Short.BYTES
        ? REASON_CODE_WRITTEN
        : REASON_CODE_OMITTED;
  }
}
