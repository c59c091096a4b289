package com.rubicell.gateway;

import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;

/** An answer to a message other than success. */
record Rejection(PubAck code, String reason) {}
