package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.DeliveryCluster;
import com.rubicell.dispatch.delivery.message.BatteryLookupRequest;
import com.rubicell.dispatch.delivery.message.BatteryLookupResponse;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BatteryLookupServerTest {
  @Test
  void aBusyLeaderAnswersARepeatedRequestOnce() {
    var cluster = new DeliveryCluster(1, 1, 5);
    Environment gateway = cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, 2));
    List<Long> requestIds = new ArrayList<>();
    gateway.registerHandler(
        BatteryLookupResponse.class,
        Set.of(NodeRole.DISPATCH),
        (_, response) -> requestIds.add(response.requestId()));
    SimulatedEnvironment leader = cluster.awaitLeader().environment;
    leader.pause();
    for (int i = 0; i < 3; i++) {
      gateway.send(leader.getNodeId(), new BatteryLookupRequest(7, List.of()));
    }
    cluster.runForMillis(10);
    leader.resume();
    cluster.runForMillis(100);
    assertEquals(List.of(7L), requestIds);
  }
}
