package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.DeliveryCluster;
import com.rubicell.dispatch.delivery.message.BatteryLookupRequest;
import com.rubicell.dispatch.delivery.message.BatteryLookupResponse;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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

  @Test
  void followersAnswerABurstOnceTheyHaveTheLeadersState() {
    var cluster = new DeliveryCluster(1, 1, 5);
    NodeId leader = cluster.awaitLeader().environment.getNodeId();
    cluster.moveFirstBattery();
    // A follower learns of a commit from these messages.
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                cluster.simulation.getElapsedNanos() > 2_030_000_000L
                    || !message.getClass().getSimpleName().equals("LeaderHeartbeat"));
    cluster.simulation.runUntil(
        () -> cluster.awaitLeader().getEnrolment(0).regionIndex() == 1, Duration.ofMillis(10));
    List<NodeId> sources = new ArrayList<>();
    for (int index = 2; index < 6; index++) {
      Environment gateway = cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, index));
      gateway.registerHandler(
          BatteryLookupResponse.class,
          Set.of(NodeRole.DISPATCH),
          (source, response) -> {
            assertEquals(1, response.enrolments().getLast().orElseThrow().regionIndex());
            sources.add(source);
          });
      gateway.send(leader, new BatteryLookupRequest(7, Collections.nCopies(100, "0")));
    }

    cluster.runForMillis(100);

    assertEquals(4, sources.size());
    assertEquals(1, Collections.frequency(sources, leader));
  }
}
