package com.rubicell.transport.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Either end of an MQTT 5 connection. Use it only on its channel's event loop.
 *
 * <p>PUBLISH and PUBACK are nearly all of the traffic, and are read and written here without
 * allocation. Netty's codec handles the other packets. Written packets collect in one buffer until
 * {@link #flushPackets}, so that they share a TLS record, a system call and a TCP segment.
 */
public abstract class MqttConnection extends ByteToMessageDecoder {
  /** The packet id of a QoS 0 message. */
  public static final int NO_PACKET_ID = 0;

  private static final int CONNECT_HEADER = 0x10;
  private static final int PUBLISH_HEADER = 0x30;
  private static final int PUBACK_HEADER = 0x40;
  private static final int TYPE_MASK = 0xF0;
  private static final int RETAIN_FLAG = 0x01;
  private static final int QOS_1_FLAG = 0x02;
  private static final int QOS_2_FLAG = 0x04;
  private static final int NO_PROPERTIES = 0;
  private static final int MAX_HEADER_BYTES = 5;
  private static final int VERSION_OFFSET = 6;
  private static final int VERSION = 5;

  /** The CONNACK of MQTT 3.1 and 3.1.1 that means "unacceptable protocol version". */
  private static final int VERSION_REFUSAL = 0x20_02_00_01;

  private static final FastThreadLocal<byte[]> PACKET_BUFFERS = new FastThreadLocal<>();

  private final Channel channel;
  private final TopicTable topics;
  private final int maxPacketBytes;
  private @Nullable ByteBuf output;
  private boolean isInputPaused;
  private boolean isClosed;

  protected MqttConnection(Channel channel, TopicTable topics, int maxPacketBytes) {
    this.channel = channel;
    this.topics = topics;
    this.maxPacketBytes = maxPacketBytes;
  }

  /** Called before each packet is handled. */
  protected abstract void recordPacket(int byteCount);

  /** {@code bytes} is valid only during the call. */
  protected abstract void handlePublish(
      int topicIndex, int packetId, byte[] bytes, int offset, int length);

  protected abstract void handleUnknownTopic(String topic, int packetId);

  protected abstract void handleAcknowledgement(int packetId, byte reasonCode);

  /** Handles any packet other than PUBLISH and PUBACK. */
  protected abstract void handleControlPacket(MqttMessage message);

  /** Called once, as a separate task after either end has closed the connection. */
  protected abstract void handleClosed();

  public final boolean isClosed() {
    return isClosed;
  }

  /** Sends the buffered packets and closes the connection. Later input and output are dropped. */
  public final void closeConnection() {
    flushPackets();
    isClosed = true;
    var _ = channel.close();
  }

  protected final Channel getChannel() {
    return channel;
  }

  protected final void writePublish(int topicIndex, int packetId, byte[] payload, int length) {
    if (isClosed) {
      return;
    }
    byte[] topic = topics.getEncodedName(topicIndex);
    boolean hasPacketId = packetId != NO_PACKET_ID;
    int remainingLength =
        Short.BYTES + topic.length + (hasPacketId ? Short.BYTES : 0) + Byte.BYTES + length;
    ByteBuf buffer = reserveOutput(MAX_HEADER_BYTES + remainingLength);
    buffer.writeByte(hasPacketId ? PUBLISH_HEADER | QOS_1_FLAG : PUBLISH_HEADER);
    for (; remainingLength >= 0x80; remainingLength >>>= 7) {
      buffer.writeByte(remainingLength | 0x80);
    }
    buffer.writeByte(remainingLength).writeShort(topic.length).writeBytes(topic);
    if (hasPacketId) {
      buffer.writeShort(packetId);
    }
    buffer.writeByte(NO_PROPERTIES).writeBytes(payload, 0, length);
  }

  /** Writes a PUBACK that reports success. */
  protected final void writeAcknowledgement(int packetId) {
    if (!isClosed) {
      reserveOutput(Integer.BYTES).writeInt((PUBACK_HEADER << 24) | (Short.BYTES << 16) | packetId);
    }
  }

  protected final void writeControlPacket(MqttMessage message) {
    if (!isClosed) {
      ByteBuf packet = ControlPacketCodec.encodePacket(message);
      reserveOutput(packet.readableBytes()).writeBytes(packet);
      packet.release();
    }
  }

  protected final void flushPackets() {
    ByteBuf packets = output;
    if (packets != null) {
      output = null;
      var _ = channel.writeAndFlush(packets, channel.voidPromise());
    }
  }

  /** Buffers input, up to the size of the largest packet, until {@link #resumeInput}. */
  protected final void pauseInput() {
    isInputPaused = true;
  }

  /** Must not be called while a packet of any connection is being handled. */
  protected final void resumeInput() {
    isInputPaused = false;
    ChannelHandlerContext context = channel.pipeline().context(this);
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) throws Exception {
    isClosed = true;
    if (output != null) {
      output.release();
      output = null;
    }
    super.channelInactive(context);
    handleClosed();
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    boolean hasPacket = true;
    while (hasPacket && !isClosed && !isInputPaused) {
      hasPacket = decodePacket(input);
    }
    if (isClosed) {
      input.skipBytes(input.readableBytes());
    } else if (input.readableBytes() > maxPacketBytes) {
      throw new MqttProtocolException(
          Disconnect.QUOTA_EXCEEDED,
          "more than " + maxPacketBytes + " bytes were sent before CONNACK");
    }
  }

  /** Returns false if {@code input} does not hold a whole packet. */
  private boolean decodePacket(ByteBuf input) {
    int headerLength = 1;
    int remainingLength = 0;
    byte lengthByte;
    do {
      if (headerLength == MAX_HEADER_BYTES) {
        throw new MqttProtocolException(
            Disconnect.MALFORMED_PACKET, "the remaining length has more than 4 bytes");
      }
      if (headerLength >= input.readableBytes()) {
        return false;
      }
      lengthByte = input.getByte(input.readerIndex() + headerLength);
      remainingLength |= (lengthByte & 0x7F) << (7 * (headerLength - 1));
      headerLength++;
    } while (lengthByte < 0);
    int length = headerLength + remainingLength;
    if (length > maxPacketBytes) {
      throw new MqttProtocolException(
          Disconnect.PACKET_TOO_LARGE,
          "a packet may have at most " + maxPacketBytes + " bytes, but had " + length);
    }
    if (length > input.readableBytes()) {
      return false;
    }
    byte[] bytes = PACKET_BUFFERS.get();
    if (bytes == null || bytes.length < length) {
      bytes = new byte[maxPacketBytes];
      PACKET_BUFFERS.set(bytes);
    }
    input.readBytes(bytes, 0, length);
    recordPacket(length);
    routePacket(bytes, headerLength, length);
    return true;
  }

  private void routePacket(byte[] bytes, int offset, int limit) {
    if ((bytes[0] & TYPE_MASK) == PUBLISH_HEADER) {
      decodePublish(bytes, offset, limit);
    } else if (bytes[0] == PUBACK_HEADER) {
      int reasonOffset = offset + Short.BYTES;
      handleAcknowledgement(
          readUnsignedShort(bytes, offset, limit), reasonOffset < limit ? bytes[reasonOffset] : 0);
    } else if (bytes[0] == CONNECT_HEADER
        && (offset + VERSION_OFFSET >= limit || bytes[offset + VERSION_OFFSET] != VERSION)) {
      reserveOutput(Integer.BYTES).writeInt(VERSION_REFUSAL);
      closeConnection();
    } else {
      handleControlPacket(ControlPacketCodec.decodePacket(bytes, limit));
    }
  }

  private void decodePublish(byte[] bytes, int offset, int limit) {
    if ((bytes[0] & QOS_2_FLAG) != 0) {
      throw new MqttProtocolException(Disconnect.QOS_NOT_SUPPORTED, "QoS must be 0 or 1");
    }
    if ((bytes[0] & RETAIN_FLAG) != 0) {
      throw new MqttProtocolException(Disconnect.RETAIN_NOT_SUPPORTED, "the retain flag must be 0");
    }
    int topicOffset = offset + Short.BYTES;
    int topicLength = readUnsignedShort(bytes, offset, limit);
    int payloadOffset = topicOffset + topicLength;
    checkLength(payloadOffset, limit);
    int packetId = NO_PACKET_ID;
    if ((bytes[0] & QOS_1_FLAG) != 0) {
      packetId = readUnsignedShort(bytes, payloadOffset, limit);
      payloadOffset += Short.BYTES;
      if (packetId == NO_PACKET_ID) {
        throw new MqttProtocolException(
            Disconnect.PROTOCOL_ERROR, "the packet id must not be 0 at QoS 1");
      }
    }
    payloadOffset = skipProperties(bytes, payloadOffset, limit);
    int topicIndex = topics.findIndex(bytes, topicOffset, topicLength);
    if (topicIndex < 0) {
      handleUnknownTopic(
          new String(bytes, topicOffset, topicLength, StandardCharsets.UTF_8), packetId);
    } else {
      handlePublish(topicIndex, packetId, bytes, payloadOffset, limit - payloadOffset);
    }
  }

  /** Returns the offset after a PUBLISH's properties, none of which has a meaning here. */
  private static int skipProperties(byte[] bytes, int offset, int limit) {
    int propertyLength = 0;
    for (int count = 0; count < Integer.BYTES; count++) {
      int nextOffset = offset + count + 1;
      checkLength(nextOffset, limit);
      propertyLength |= (bytes[offset + count] & 0x7F) << (7 * count);
      if (bytes[offset + count] >= 0) {
        checkLength(nextOffset + propertyLength, limit);
        return nextOffset + propertyLength;
      }
    }
    throw new MqttProtocolException(
        Disconnect.MALFORMED_PACKET, "the property length has more than 4 bytes");
  }

  private ByteBuf reserveOutput(int byteCount) {
    if (output == null) {
      // The extra bytes hold a PUBACK beside a setpoint without a reallocation.
      output = channel.alloc().ioBuffer(byteCount + 124);
    }
    return output.ensureWritable(byteCount);
  }

  private static int readUnsignedShort(byte[] bytes, int offset, int limit) {
    checkLength(offset + Short.BYTES, limit);
    return ((bytes[offset] & 0xFF) << 8) | (bytes[offset + 1] & 0xFF);
  }

  private static void checkLength(int requiredLength, int actualLength) {
    if (requiredLength > actualLength) {
      throw new MqttProtocolException(
          Disconnect.MALFORMED_PACKET,
          "the packet needs " + requiredLength + " bytes, but has " + actualLength);
    }
  }
}
