package com.rubicell.node.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aPeerOnAnEmptyDiskDoesNotCountTowardARecoveryQuorum(boolean hasEmptyDisk) {
    var recovering = JsonNodeFactory.instance.objectNode().put("role", "recovering");
    NodeId node = NodeId.parse("dispatch-0");
    var status =
        new ClusterStatus(
            Map.of(
                node,
                recovering,
                NodeId.parse("dispatch-1"),
                recovering,
                NodeId.parse("dispatch-2"),
                recovering.deepCopy().put("empty_disk", hasEmptyDisk)));
    assertEquals(hasEmptyDisk, status.lacksRecoveryQuorum(node));
  }

  @ParameterizedTest
  @CsvSource({"3, false", "5, true"})
  void onlyVotersMakeAReplicaSafeToStop(int voterCount, boolean isSafe) {
    var report = JsonNodeFactory.instance.objectNode().put("ready", true);
    Map<NodeId, JsonNode> reports = new TreeMap<>();
    for (int index = 0; index < 5; index++) {
      reports.put(NodeId.parse("dispatch-" + index), report);
      if (index < voterCount) {
        report.withArrayProperty("voters").add("dispatch-" + index);
      }
    }
    reports.put(NodeId.parse("dispatch-1"), JsonNodeFactory.instance.missingNode());

    assertEquals(
        isSafe, new ClusterStatus(reports).findStopRisk(NodeId.parse("dispatch-0")).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"8, false, true", "7, false, false", "9, true, false"})
  void aSettlerIsSafeToStopOnlyIfItsPeersCanPublish(
      long peerSeal, boolean arePeersCutOff, boolean isSafe) {
    Map<NodeId, JsonNode> reports = new TreeMap<>();
    for (int index = 0; index < 3; index++) {
      var report = JsonNodeFactory.instance.objectNode().put("ready", true);
      report.put("complete_seal", index == 2 ? peerSeal : 9);
      if (arePeersCutOff && index > 0) {
        report.putArray("unreachable_settlers").add("settler-" + (3 - index));
      }
      reports.put(NodeId.parse("settler-" + index), report);
    }
    assertEquals(
        isSafe, new ClusterStatus(reports).findStopRisk(NodeId.parse("settler-0")).isEmpty());
  }

  @Test
  void aPeerWithALowDiskDoesNotReplaceAReplicaWithSpace() {
    var ready = JsonNodeFactory.instance.objectNode().put("ready", true);
    NodeId node = NodeId.parse("dispatch-0");
    NodeId lowNode = NodeId.parse("dispatch-2");
    var status =
        new ClusterStatus(
            Map.of(
                node,
                ready,
                NodeId.parse("dispatch-1"),
                ready,
                lowNode,
                ready.deepCopy().put("disk_low", true)));
    assertEquals(
        Optional.of("too few of its peers have disk space for new work"),
        status.findStopRisk(node));
    assertEquals(Optional.empty(), status.findStopRisk(lowNode));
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          api     | "operators":["a"] | "operators":[],"uptime_s":5              | false
          api     | "operators":["a"] | "operators":["a"],"uptime_s":5           | true
          api     | "operators":["a"] | "operators":[],"uptime_s":30             | true
          gateway | "connections":5   | "connections":6,"max_connections":10     | false
          gateway | "connections":5   | "connections":5,"max_connections":10     | true
          gateway | "connections":8,"uptime_s":900 | "max_connections":10,"uptime_s":9   | false
          gateway | "connections":8,"uptime_s":900 | "max_connections":10,"uptime_s":150 | true
          """)
  void aNodeIsSafeToStopOnlyIfAPeerCanServeItsClients(
      String role, String details, String peerDetails, boolean isSafe) throws IOException {
    var mapper = new ObjectMapper();
    NodeId node = NodeId.parse(role + "-0");
    var status =
        new ClusterStatus(
            Map.of(
                node,
                mapper.readTree("{\"ready\":true," + details + "}"),
                NodeId.parse(role + "-1"),
                mapper.readTree("{\"ready\":true," + peerDetails + "}")));
    assertEquals(isSafe, status.findStopRisk(node).isEmpty());
  }

  @Test
  void aSiteIsSafeToLoseOnlyIfEveryJournalKeepsAMajorityWithoutAllItsNodes() {
    var status =
        createStatus(List.of("dispatch-0", "dispatch-1", "dispatch-2", "dispatch-3"), "dispatch-4");
    assertEquals(
        Optional.of("dispatch: 2 of the 3 required peers are ready"),
        status.findLossRisk(List.of(NodeId.parse("dispatch-0"), NodeId.parse("dispatch-3"))));
    assertEquals(
        Optional.empty(),
        status.findLossRisk(List.of(NodeId.parse("dispatch-1"), NodeId.parse("dispatch-4"))));
  }

  @Test
  void aSiteIsSafeToLoseOnlyIfTheOtherGatewaysCanAcceptAllItsConnections() {
    Map<NodeId, JsonNode> reports = new TreeMap<>();
    for (int index = 0; index < 4; index++) {
      reports.put(
          NodeId.parse("gateway-" + index),
          JsonNodeFactory.instance
              .objectNode()
              .put("ready", true)
              .put("connections", 6)
              .put("max_connections", 10));
    }
    List<NodeId> gateways = List.copyOf(reports.keySet());
    var status = new ClusterStatus(reports);
    assertEquals(Optional.empty(), status.findLossRisk(gateways.subList(0, 1)));
    assertEquals(
        Optional.of("gateway: its peers can accept only 8 of its 12 connections"),
        status.findLossRisk(gateways.subList(0, 2)));
  }

  @Test
  void theLastReadyGatewayIsNotSafeToStop() {
    assertTrue(
        createStatus(List.of("gateway-0"), "gateway-1")
            .findStopRisk(NodeId.parse("gateway-0"))
            .isPresent());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "slow":false | "slow":false | "slow":false | true
          "slow":false | "slow":true  | "slow":false | false
          "slow":true  | "slow":true  | "slow":true  | true
          "slow":false | "unreachable_replicas":["dispatch-1","dispatch-2"] | "slow":false | false
          "slow":false | "slow":false | "unreachable_replicas":["dispatch-1"] | true
          "slow":false | "slow":false | "unreachable_replicas":["dispatch-1","dispatch-2"] | false
          "slow":false | "slow":false | "unreachable_replicas":["dispatch-0","dispatch-1","dispatch-2"] | true
          """)
  void aReplicaIsSafeToStopOnlyIfAPeerCanLeadAsWell(
      String details, String peerDetails, String gatewayDetails, boolean isSafe)
      throws IOException {
    Map<NodeId, JsonNode> reports = new TreeMap<>();
    for (var entry :
        Map.of(
                "dispatch-0",
                details,
                "dispatch-1",
                peerDetails,
                "dispatch-2",
                peerDetails,
                "gateway-0",
                gatewayDetails)
            .entrySet()) {
      reports.put(
          NodeId.parse(entry.getKey()),
          new ObjectMapper().readTree("{\"ready\":true," + entry.getValue() + "}"));
    }
    assertEquals(
        isSafe, new ClusterStatus(reports).findStopRisk(NodeId.parse("dispatch-0")).isEmpty());
  }
}
