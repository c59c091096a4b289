package com.rubicell.mqtt;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Either end of an MQTT 5 connection. Use it only on its stream's event loop.
 *
 * <p>PUBLISH and PUBACK are nearly all of the traffic, and are read and written here without
 * allocation. Netty's codec handles the other packets. Written packets collect in one buffer until
 * {@link #flushPackets}, so that they share a TLS record, a system call and a TCP segment.
 */
public abstract class MqttConnection implements ByteStream.Receiver {
  /** The packet id of a QoS 0 message. */
  public static final int NO_PACKET_ID = 0;

  private static final int CONNECT_HEADER = 0x10;
  private static final int CONNACK_HEADER = 0x20;
  private static final int PUBLISH_HEADER = 0x30;
  private static final int PUBACK_HEADER = 0x40;
  private static final int TYPE_MASK = 0xF0;
  private static final int RETAIN_FLAG = 0x01;
  private static final int QOS_1_FLAG = 0x02;
  private static final int QOS_2_FLAG = 0x04;
  private static final int DUP_FLAG = 0x08;
  private static final int NO_PROPERTIES = 0;
  private static final int MAX_HEADER_BYTES = 5;
  private static final int VERSION_OFFSET = 6;
  private static final int VERSION = 5;

  /** The CONNACK code of MQTT 3.1 and 3.1.1 that means "unacceptable protocol version". */
  private static final int UNACCEPTABLE_VERSION = 1;

  private static final int MIN_OUTPUT_CAPACITY = 112;
  private static final byte[] NO_BYTES = {};

  private final ByteStream stream;
  private final TopicTable topics;
  private final int maxPacketBytes;
  private byte[] output = new byte[MIN_OUTPUT_CAPACITY];
  private int outputLength;
  private int maxWriteBytes = Integer.MAX_VALUE;

  /** Input that is not handled yet: a partial packet, or packets that arrived during a pause. */
  private byte[] input = NO_BYTES;

  private int inputLength;
  private boolean isInputPaused;
  private boolean isResend;
  private boolean isClosed;

  protected MqttConnection(ByteStream stream, TopicTable topics, int maxPacketBytes) {
    this.stream = stream;
    this.topics = topics;
    this.maxPacketBytes = maxPacketBytes;
  }

  /** Called before each packet is handled. */
  protected void recordPacket(int byteCount) {}

  /** {@code bytes} is valid only during the call. */
  protected abstract void handlePublish(
      int topicIndex, int packetId, byte[] bytes, int offset, int length);

  /** {@code payload} is valid only during the call. */
  protected abstract void handleUnknownTopic(String topic, int packetId, ByteBuffer payload);

  /** Returns whether the PUBLISH that is being handled has QoS 1 and the DUP flag. */
  public final boolean isResend() {
    return isResend;
  }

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
    stream.close();
  }

  @Override
  public void receiveBytes(byte[] bytes, int length) {
    byte[] source = bytes;
    int limit = length;
    if (inputLength > 0) {
      appendInput(bytes, 0, length);
      source = input;
      limit = inputLength;
    }
    int offset = 0;
    for (int packetLength = -1;
        packetLength != 0 && !isClosed && !isInputPaused;
        offset += packetLength) {
      packetLength = decodePacket(source, offset, limit);
    }
    if (isClosed) {
      return;
    }
    if (limit - offset > maxPacketBytes) {
      throw new MqttProtocolException(
          Disconnect.QUOTA_EXCEEDED,
          "more than " + maxPacketBytes + " bytes were sent before CONNACK");
    }
    if (offset > 0 || inputLength == 0) {
      inputLength = 0;
      appendInput(source, offset, limit - offset);
    }
  }

  @Override
  public final void handleStreamClosed() {
    isClosed = true;
    try {
      handleClosed();
    } catch (RuntimeException | Error e) {
      handleFailure(e);
    }
  }

  /** Prefetches what writing a packet needs; see {@link #prefetchInputState}. */
  protected final long prefetchOutputBuffer() {
    return output[Math.min(outputLength, output.length - 1)];
  }

  /** See {@link ByteStream#delayAcknowledgements}. */
  public final void delayAcknowledgements() {
    stream.delayAcknowledgements();
  }

  /** See {@link ByteStream#setInputSuspended}. */
  protected final void setInputSuspended(boolean isSuspended) {
    stream.setInputSuspended(isSuspended);
  }

  protected final long getUnsentByteCount() {
    return stream.getUnsentByteCount();
  }

  protected final void writePublish(int topicIndex, int packetId, byte[] payload, int length) {
    byte[] topic = topics.getEncodedName(topicIndex);
    boolean hasPacketId = packetId != NO_PACKET_ID;
    int remainingLength =
        Short.BYTES + topic.length + (hasPacketId ? Short.BYTES : 0) + Byte.BYTES + length;
    reserveOutput(MAX_HEADER_BYTES + remainingLength);
    appendByte(hasPacketId ? PUBLISH_HEADER | QOS_1_FLAG : PUBLISH_HEADER);
    for (; remainingLength >= 0x80; remainingLength >>>= 7) {
      appendByte(remainingLength | 0x80);
    }
    appendByte(remainingLength);
    appendShort(topic.length);
    appendBytes(topic, topic.length);
    if (hasPacketId) {
      appendShort(packetId);
    }
    appendByte(NO_PROPERTIES);
    appendBytes(payload, length);
  }

  /** Writes a PUBACK that reports success. */
  protected final void writeAcknowledgement(int packetId) {
    writeShortPacket(PUBACK_HEADER, packetId);
  }

  protected final void writeControlPacket(MqttMessage message) {
    byte[] packet = ControlPacketCodec.encodePacket(message);
    reserveOutput(packet.length);
    appendBytes(packet, packet.length);
  }

  /** Bounds each write, and so each TLS record, which the peer must buffer whole. */
  protected final void limitWriteSize(int byteCount) {
    maxWriteBytes = byteCount;
  }

  protected final void flushPackets() {
    for (int offset = 0; offset < outputLength && !isClosed; offset += maxWriteBytes) {
      int length = Math.min(maxWriteBytes, outputLength - offset);
      stream.sendBytes(
          offset == 0 ? output : Arrays.copyOfRange(output, offset, offset + length), length);
    }
    outputLength = 0;
  }

  /** Frees each buffer that earlier packets have made larger than {@code usualBytes} need. */
  protected final void trimBuffers(int usualBytes) {
    if (inputLength == 0 && input.length > 2 * usualBytes) {
      input = NO_BYTES;
    }
    if (output.length > 8 * MIN_OUTPUT_CAPACITY + 2 * usualBytes
        && outputLength <= MIN_OUTPUT_CAPACITY) {
      output = Arrays.copyOf(output, MIN_OUTPUT_CAPACITY);
    }
  }

  /** Buffers input, up to the size of the largest packet, until {@link #resumeInput}. */
  protected final void pauseInput() {
    isInputPaused = true;
  }

  protected final void resumeInput() {
    isInputPaused = false;
    try {
      receiveBytes(NO_BYTES, 0);
    } catch (RuntimeException e) {
      handleFailure(e);
    }
  }

  /** Handles the packet at {@code start} and returns its length, or 0 if it is incomplete. */
  private int decodePacket(byte[] bytes, int start, int limit) {
    int headerLength = 1;
    int remainingLength = 0;
    byte lengthByte;
    do {
      if (headerLength == MAX_HEADER_BYTES) {
        throw new MqttProtocolException(
            Disconnect.MALFORMED_PACKET, "the remaining length has more than 4 bytes");
      }
      if (start + headerLength >= limit) {
        return 0;
      }
      lengthByte = bytes[start + headerLength];
      remainingLength |= (lengthByte & 0x7F) << (7 * (headerLength - 1));
      headerLength++;
    } while (lengthByte < 0);
    int length = headerLength + remainingLength;
    if (length > maxPacketBytes) {
      throw new MqttProtocolException(
          Disconnect.PACKET_TOO_LARGE,
          "a packet may have at most " + maxPacketBytes + " bytes, but had " + length);
    }
    if (start + length > limit) {
      return 0;
    }
    recordPacket(length);
    routePacket(bytes, start, start + headerLength, start + length);
    return length;
  }

  private void routePacket(byte[] bytes, int start, int offset, int limit) {
    byte header = bytes[start];
    if ((header & TYPE_MASK) == PUBLISH_HEADER) {
      decodePublish(header, bytes, offset, limit);
    } else if (header == PUBACK_HEADER) {
      int reasonOffset = offset + Short.BYTES;
      handleAcknowledgement(
          readUnsignedShort(bytes, offset, limit), reasonOffset < limit ? bytes[reasonOffset] : 0);
    } else if (header == CONNECT_HEADER
        && (offset + VERSION_OFFSET >= limit || bytes[offset + VERSION_OFFSET] != VERSION)) {
      writeShortPacket(CONNACK_HEADER, UNACCEPTABLE_VERSION);
      closeConnection();
    } else {
      handleControlPacket(ControlPacketCodec.decodePacket(Arrays.copyOfRange(bytes, start, limit)));
    }
  }

  private void decodePublish(byte header, byte[] bytes, int offset, int limit) {
    if ((header & QOS_2_FLAG) != 0) {
      throw new MqttProtocolException(Disconnect.QOS_NOT_SUPPORTED, "QoS must be 0 or 1");
    }
    if ((header & RETAIN_FLAG) != 0) {
      throw new MqttProtocolException(Disconnect.RETAIN_NOT_SUPPORTED, "the retain flag must be 0");
    }
    int topicOffset = offset + Short.BYTES;
    int topicLength = readUnsignedShort(bytes, offset, limit);
    int payloadOffset = topicOffset + topicLength;
    checkLength(payloadOffset, limit);
    int packetId = NO_PACKET_ID;
    if ((header & QOS_1_FLAG) != 0) {
      packetId = readUnsignedShort(bytes, payloadOffset, limit);
      payloadOffset += Short.BYTES;
      if (packetId == NO_PACKET_ID) {
        throw new MqttProtocolException(
            Disconnect.PROTOCOL_ERROR, "the packet id must not be 0 at QoS 1");
      }
    }
    payloadOffset = skipProperties(bytes, payloadOffset, limit);
    isResend = packetId != NO_PACKET_ID && (header & DUP_FLAG) != 0;
    int topicIndex = topics.findIndex(bytes, topicOffset, topicLength);
    if (topicIndex < 0) {
      handleUnknownTopic(
          new String(bytes, topicOffset, topicLength, StandardCharsets.UTF_8),
          packetId,
          ByteBuffer.wrap(bytes, payloadOffset, limit - payloadOffset));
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

  private void appendInput(byte[] bytes, int offset, int length) {
    if (inputLength + length > input.length) {
      input = Arrays.copyOf(input, Math.max(inputLength + length, 2 * input.length));
    }
    System.arraycopy(bytes, offset, input, inputLength, length);
    inputLength += length;
  }

  private void writeShortPacket(int header, int content) {
    reserveOutput(Integer.BYTES);
    appendByte(header);
    appendByte(Short.BYTES);
    appendShort(content);
  }

  private void reserveOutput(int byteCount) {
    if (outputLength + byteCount > output.length) {
      output = Arrays.copyOf(output, Math.max(outputLength + byteCount, 2 * output.length));
    }
  }

  private void appendByte(int value) {
    output[outputLength++] = (byte) value;
  }

  private void appendShort(int value) {
    appendByte(value >>> Byte.SIZE);
    appendByte(value);
  }

  private void appendBytes(byte[] bytes, int length) {
    System.arraycopy(bytes, 0, output, outputLength, length);
    outputLength += length;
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
