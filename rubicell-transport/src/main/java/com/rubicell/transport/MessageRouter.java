package com.rubicell.transport;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageHandler;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RecordCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames messages by type, and delivers received frames to the handlers that allow their source.
 */
final class MessageRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageRouter.class);
  private static final ClassValue<Integer> TYPE_IDS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          var checksum = new CRC32C();
          checksum.update(type.getSimpleName().getBytes(StandardCharsets.UTF_8));
          return (int) checksum.getValue();
        }
      };

  private record Route<M extends Message>(
      Class<M> type,
      RecordCodec<M> codec,
      Set<NodeRole> allowedSources,
      MessageHandler<M> handler) {
    Runnable decodeDelivery(NodeId source, ByteBuffer body) {
      if (!allowedSources.contains(source.role())) {
        throw new FormatException(source + " may not send " + type.getSimpleName());
      }
      M message = codec.decode(body);
      return () -> handler.handleMessage(source, message);
    }
  }

  private final Map<Integer, Route<?>> routes = new ConcurrentHashMap<>();

  <M extends Message> void registerHandler(
      Class<M> type, Set<NodeRole> allowedSources, MessageHandler<M> handler) {
    Route<?> previous =
        routes.putIfAbsent(
            TYPE_IDS.get(type), new Route<>(type, RecordCodec.of(type), allowedSources, handler));
    if (previous != null) {
      throw new IllegalStateException(
          type.getName() + " has the type id of the registered " + previous.type().getName());
    }
  }

  /** Returns a frame: its length, the CRC-32C of the type's simple name, and the record. */
  @SuppressWarnings("unchecked")
  static ByteBuf encodeFrame(Message message) {
    var codec = (RecordCodec<Message>) RecordCodec.of(message.getClass());
    int bodyBytes = codec.computeSize(message);
    if (bodyBytes > Environment.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          message.getClass().getSimpleName()
              + " has "
              + bodyBytes
              + " bytes, above the limit of "
              + Environment.MAX_MESSAGE_BYTES);
    }
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(2 * Integer.BYTES + bodyBytes);
    frame.writeInt(Integer.BYTES + bodyBytes).writeInt(TYPE_IDS.get(message.getClass()));
    codec.encode(message, frame.nioBuffer(frame.writerIndex(), bodyBytes));
    return frame.writerIndex(frame.writerIndex() + bodyBytes);
  }

  /**
   * Decodes a frame without its length, and returns the call of its handler. A type without a
   * handler is ignored.
   */
  Runnable decodeDelivery(NodeId source, ByteBuf frame) {
    int typeId = frame.readInt();
    Route<?> route = routes.get(typeId);
    return route == null
        ? () -> LOGGER.debug("ignoring message type {} from {}", typeId, source)
        : route.decodeDelivery(source, frame.nioBuffer());
  }
}
