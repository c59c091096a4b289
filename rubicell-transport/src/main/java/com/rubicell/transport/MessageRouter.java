package com.rubicell.transport;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageHandler;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RecordCodec;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames messages by type, and delivers received frames to the handlers that allow their source.
 */
final class MessageRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageRouter.class);
  private static final ClassValue<Short> MESSAGE_IDS =
      new ClassValue<>() {
        @Override
        protected Short computeValue(Class<?> type) {
          MessageId id = type.getAnnotation(MessageId.class);
          if (id == null) {
            throw new IllegalArgumentException(type.getName() + " has no @MessageId");
          }
          return id.value();
        }
      };

  /** A message exceeds {@link Environment#MAX_MESSAGE_BYTES}. */
  static final class OversizedMessageException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    OversizedMessageException(String message) {
      super(message);
    }
  }

  private record Route<M extends Message>(
      Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler) {

    Runnable decodeDelivery(NodeId source, int version, ByteBuffer body) {
      if (!allowedSources.contains(source.role())) {
        throw new FormatException(source + " may not send " + type.getSimpleName());
      }
      M message = RecordCodec.of(type, version).decode(body);
      return () -> handler.handleMessage(source, message);
    }
  }

  private final Map<Short, Route<?>> routes = new ConcurrentHashMap<>();
  private final Set<Short> loggedUnknownIds = ConcurrentHashMap.newKeySet();

  private final Counter unknownMessages;

  MessageRouter(Counter unknownMessages) {
    this.unknownMessages = unknownMessages;
  }

  static short getMessageId(Class<? extends Message> type) {
    return MESSAGE_IDS.get(type);
  }

  <M extends Message> void registerHandler(
      Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler) {
    var _ = RecordCodec.of(type); // Generates the codec before the first message waits for it.
    Route<?> previous =
        routes.putIfAbsent(getMessageId(type), new Route<>(type, allowedSources, handler));
    if (previous != null) {
      throw new IllegalStateException(
          type.getName() + " has the message id of the registered " + previous.type().getName());
    }
  }

  /** Returns a frame that every peer can decode. */
  static ByteBuf encodeFrame(Message message) {
    return encodeFrame(message, FormatVersion.COMMON);
  }

  /** Returns a frame: its length, the message id, {@code version} and the record. */
  @SuppressWarnings("unchecked")
  static ByteBuf encodeFrame(Message message, int version) {
    var codec = (RecordCodec<Message>) RecordCodec.of(message.getClass(), version);
    int bodyBytes = codec.computeSize(message);
    if (bodyBytes > Environment.MAX_MESSAGE_BYTES) {
      throw new OversizedMessageException(
          message.getClass().getSimpleName()
              + " has "
              + bodyBytes
              + " bytes, above the limit of "
              + Environment.MAX_MESSAGE_BYTES);
    }
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(2 * Integer.BYTES + bodyBytes);
    frame
        .writeInt(Integer.BYTES + bodyBytes)
        .writeShort(getMessageId(message.getClass()))
        .writeShort(version);
    codec.encode(message, frame.nioBuffer(frame.writerIndex(), bodyBytes));
    return frame.writerIndex(frame.writerIndex() + bodyBytes);
  }

  /**
   * Decodes a frame without its length, and returns the call of its handler. A message id without a
   * handler is logged once, and its messages are counted and dropped.
   */
  Runnable decodeDelivery(NodeId source, ByteBuf frame) {
    short messageId = frame.readShort();
    int version = frame.readShort();
    Route<?> route = routes.get(messageId);
    if (route != null) {
      return route.decodeDelivery(source, version, frame.nioBuffer());
    }
    unknownMessages.increment();
    if (loggedUnknownIds.add(messageId)) {
      LOGGER.warn(
          "dropping messages with the unknown id {}, first received from {}", messageId, source);
    }
    return () -> {};
  }
}
