package com.rubicell.node.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static ClusterStatus createStatus(List<String> readyNodes, String stoppedNode) {
    Map<NodeId, JsonNode> reports = new TreeMap<>();
    readyNodes.forEach(
        node ->
            reports.put(
                NodeId.parse(node), JsonNodeFactory.instance.objectNode().put("ready", true)));
    reports.put(NodeId.parse(stoppedNode), JsonNodeFactory.instance.missingNode());
    return new ClusterStatus(reports);
  }

  @Test
  void aReplicaIsSafeToStopOnlyIfItsOwnShardKeepsAMajority() {
    var status =
        createStatus(
            List.of("metering-0-0", "metering-0-1", "metering-1-0", "metering-1-1", "metering-1-2"),
            "metering-0-2");
    assertEquals(
        Optional.of("1 of the 2 required peers are ready"),
        status.findStopRisk(NodeId.parse("metering-0-0")));
    assertEquals(Optional.empty(), status.findStopRisk(NodeId.parse("metering-0-2")));
    assertEquals(Optional.empty(), status.findStopRisk(NodeId.parse("metering-1-0")));
  }

  @Test
  void theLastReadyGatewayIsNotSafeToStop() {
    assertTrue(
        createStatus(List.of("gateway-0"), "gateway-1")
            .findStopRisk(NodeId.parse("gateway-0"))
            .isPresent());
  }
}
