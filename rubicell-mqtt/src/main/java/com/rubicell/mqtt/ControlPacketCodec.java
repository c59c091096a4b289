package com.rubicell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;

/**
 * Applies Netty's MQTT 5 codec to single packets. Each thread has one codec, so that a connection
 * pays neither memory nor pipeline stages for packets that it sees once.
 */
final class ControlPacketCodec {
  private static final ThreadLocal<EmbeddedChannel> CHANNELS =
      ThreadLocal.withInitial(ControlPacketCodec::createChannel);

  private ControlPacketCodec() {}

  static byte[] encodePacket(MqttMessage message) {
    EmbeddedChannel channel = CHANNELS.get();
    channel.writeOutbound(message);
    ByteBuf packet = channel.readOutbound();
    byte[] bytes = ByteBufUtil.getBytes(packet);
    packet.release();
    return bytes;
  }

  static MqttMessage decodePacket(byte[] bytes) {
    EmbeddedChannel channel = CHANNELS.get();
    ByteBuf packet = Unpooled.wrappedBuffer(bytes);
    channel.writeInbound(packet);
    MqttMessage message = channel.readInbound();
    if (message != null
        && message.decoderResult().isSuccess()
        && packet.refCnt() == 0
        && channel.inboundMessages().isEmpty()) {
      return message;
    }
    // The decoder holds state of the malformed packet, which must not reach another connection.
    CHANNELS.remove();
    channel.finishAndReleaseAll();
    throw new MqttProtocolException(
        Disconnect.MALFORMED_PACKET,
        message != null && message.decoderResult().isFailure()
            ? "malformed packet: " + message.decoderResult().cause().getMessage()
            : "the packet's fields do not match its length of " + bytes.length + " bytes");
  }

  private static EmbeddedChannel createChannel() {
    // MqttConnection has already checked the packet's size.
    var channel = new EmbeddedChannel(new MqttDecoder(Integer.MAX_VALUE), MqttEncoder.INSTANCE);
    // The codec takes its protocol version from the first CONNECT that passes through it.
    channel.writeOutbound(
        MqttMessageBuilders.connect().protocolVersion(MqttVersion.MQTT_5).clientId("").build());
    channel.releaseOutbound();
    return channel;
  }
}
