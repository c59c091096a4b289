package com.rubicell.mqtt;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;

/** Reports input that ends an MQTT connection, with the reason code to tell the peer. */
public final class MqttProtocolException extends DecoderException {
  private final Disconnect reason;

  public MqttProtocolException(Disconnect reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Disconnect getReason() {
    return reason;
  }
}
