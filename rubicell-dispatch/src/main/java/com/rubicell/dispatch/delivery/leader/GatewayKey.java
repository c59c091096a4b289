package com.rubicell.dispatch.delivery.leader;

import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;

/** One run of a gateway process. {@code incarnation} is drawn at random when the process starts. */
public record GatewayKey(int gatewayIndex, long incarnation) implements Comparable<GatewayKey> {
  NodeId getNodeId() {
    return NodeId.of(NodeRole.GATEWAY, gatewayIndex);
  }

  @Override
  public int compareTo(GatewayKey other) {
    return gatewayIndex != other.gatewayIndex
        ? Integer.compare(gatewayIndex, other.gatewayIndex)
        : Long.compare(incarnation, other.incarnation);
  }
}
