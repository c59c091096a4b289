package com.rubicell.gateway;

import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.MqttProtocolException;
import com.rubicell.mqtt.TopicTable;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.SubAck;
import io.netty.handler.codec.mqtt.MqttReasonCodes.UnsubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The topic filters of one connection. */
final class Subscriptions {
  static final TopicTable TOPICS = new TopicTable(Topic.NAMES);

  private static final int SUBSCRIBABLE_TOPICS =
      TOPICS.matchFilter("+/+/command") | TOPICS.matchFilter("+/+/reply");

  private Set<String> topicFilters = Set.of();
  private int subscribedTopics;

  /** Adds the valid filters of {@code message}, and returns its SUBACK. */
  MqttMessage addFilters(MqttSubscribeMessage message) {
    var subscriptions = message.payload().topicSubscriptions();
    requireFilters(subscriptions);
    int[] reasonCodes = new int[subscriptions.size()];
    Set<String> filters = new HashSet<>(topicFilters);
    for (int index = 0; index < reasonCodes.length; index++) {
      int topics = TOPICS.matchFilter(subscriptions.get(index).topicFilter()) & SUBSCRIBABLE_TOPICS;
      if (topics != 0) {
        // The few valid filters are shared between all connections.
        filters.add(subscriptions.get(index).topicFilter().intern());
      }
      reasonCodes[index] =
          Byte.toUnsignedInt(
              (topics == 0 ? SubAck.NOT_AUTHORIZED : SubAck.GRANTED_QOS_0).byteValue());
    }
    setFilters(filters);
    return ServerPackets.createSubscriptionResult(
        message.variableHeader().messageId(), reasonCodes);
  }

  /** Removes the filters of {@code message}, and returns its UNSUBACK. */
  MqttMessage removeFilters(MqttUnsubscribeMessage message) {
    requireFilters(message.payload().topics());
    var result = MqttMessageBuilders.unsubAck().packetId(message.variableHeader().messageId());
    Set<String> filters = new HashSet<>(topicFilters);
    for (String filter : message.payload().topics()) {
      result.addReasonCode(
          (filters.remove(filter) ? UnsubAck.SUCCESS : UnsubAck.NO_SUBSCRIPTION_EXISTED)
              .byteValue());
    }
    setFilters(filters);
    return result.build();
  }

  /** A client that subscribes to both formats, as with {@code #}, gets JSON. */
  @Nullable PayloadFormat findFormat(Topic.Kind kind) {
    PayloadFormat subscribed = null;
    for (PayloadFormat format : PayloadFormat.values()) {
      if ((subscribedTopics & (1 << Topic.computeIndex(format, kind))) != 0) {
        subscribed = format;
      }
    }
    return subscribed;
  }

  private void setFilters(Set<String> filters) {
    topicFilters = Set.copyOf(filters);
    subscribedTopics =
        filters.stream().mapToInt(TOPICS::matchFilter).reduce(0, (left, right) -> left | right)
            & SUBSCRIBABLE_TOPICS;
  }

  private static void requireFilters(List<?> filters) {
    if (filters.isEmpty()) {
      throw new MqttProtocolException(
          Disconnect.PROTOCOL_ERROR, "the packet must have at least one topic filter");
    }
  }
}
