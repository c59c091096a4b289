package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.KnownIssue;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three replicas have been down for a minute, while four gateways kept running. */
class HostClocksTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
  private final List<SimulatedEnvironment> gateways =
      IntStream.range(0, 4)
          .mapToObj(index -> cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, index)))
          .toList();

  @BeforeEach
  void stopReplicas() {
    gateways.forEach(
        gateway ->
            new LeaderTracker(gateway, cluster.settings).track(JournalIds.DISPATCH, _ -> {}));
    cluster.commitEntries(1);
    cluster.replicas.forEach(SimulatedReplica::losePower);
    cluster.runForMillis(60_000);
  }

  @ParameterizedTest(name = "offsetsMillis={0}, {1}, {2}")
  @CsvSource({
    "0, 120000, 120000",
    "120000, 120000, 0",
    "120000, 2592000000, 120000",
    "0, -600000, -600000"
  })
  void replicasThatRestartWithWrongClocksTakeTheTimeOfMostHosts(
      long firstMillis, long secondMillis, long thirdMillis) {
    // The gateways reconnect only after the replicas have answered each other.
    cluster.network.isolateNodes(gateways.stream().map(SimulatedEnvironment::getNodeId).toList());
    startReplicas(firstMillis, secondMillis, thirdMillis);
    cluster.runForMillis(1_000);
    cluster.network.unblockAllLinks();
    assertLastingOffset(0);
  }

  @ParameterizedTest(name = "offsetMillis={0}")
  @ValueSource(longs = {-600_000, -30_000, -3_000, 600_000})
  void oneWrongClockOfTwoResumedReplicasDoesNotMoveJournalTime(long offsetMillis) {
    startReplicas(offsetMillis, 0);
    resumeTwoReplicas();
    assertLastingOffset(0);
  }

  @Test
  void clockBehindTheLastEntryIsIgnoredWithoutAnyOtherHost() {
    gateways.forEach(SimulatedEnvironment::crash);
    startReplicas(-600_000, 0);
    resumeTwoReplicas();
    assertLastingOffset(0);
  }

  @ParameterizedTest(name = "offsetMillis={0}")
  @ValueSource(longs = {-600_000, 600_000})
  void gatewaysAheadOrBehindTheLastEntryDoNotMoveJournalTime(long offsetMillis) {
    gateways.forEach(gateway -> gateway.setWallClockOffsetMillis(offsetMillis));
    startReplicas(0, 0, 0);
    assertLastingOffset(0);
  }

  @Test
  void oneReplicaAndMostHostsAheadDoNotMoveJournalTime() {
    gateways.forEach(gateway -> gateway.setWallClockOffsetMillis(30_000));
    startReplicas(30_000, 0, 0);
    assertLastingOffset(0);
  }

  @Test
  void nodesOfOneHostCountAsOneClock() {
    gateways.forEach(gateway -> gateway.setWallClockOffsetMillis(-30_000));
    startReplicas(0, 0, 0);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.getJournal().setHostResolver(node -> node.role().getLabel());
    }
    assertLastingOffset(0);
  }

  @Test
  void stepOfEveryHostIsAccepted() {
    gateways.forEach(gateway -> gateway.setWallClockOffsetMillis(120_000));
    startReplicas(120_000, 120_000, 120_000);
    assertLastingOffset(120_000);
  }

  @ParameterizedTest(name = "offsetMillis={0}")
  @ValueSource(longs = {-30_000, 120_000})
  void restartWhileMostHostsAreWrongDoesNotMoveJournalTime(long offsetMillis) {
    gateways.subList(0, 3).forEach(gateway -> gateway.setWallClockOffsetMillis(offsetMillis));
    startReplicas(offsetMillis, offsetMillis, 0);
    long leadMillis =
        cluster.appendEntry(cluster.waitForLeader()).timeMillis()
            - cluster.simulation.getTimeMillis();
    KnownIssue.expectFailure(
        "journal time takes the wrong clocks of most hosts when all replicas restart",
        () -> assertEquals(0, (double) leadMillis, 200));
  }

  @ParameterizedTest(name = "offsetMillis={0}")
  @ValueSource(longs = {-1_100_000, -30_000, 120_000, 1_100_000})
  void wrongStartEndsOnceAllClocksAreRight(long offsetMillis) {
    cluster.runForMillis(Math.max(0, -offsetMillis));
    gateways.subList(0, 3).forEach(gateway -> gateway.setWallClockOffsetMillis(offsetMillis));
    startReplicas(offsetMillis, offsetMillis, 0);
    cluster.commitEntries(1);
    assertRightTimeIsAnAlternative();

    setAllClocks(0);
    cluster.runForMillis(3_000);
    if (offsetMillis > 0) {
      assertRightTimeIsAnAlternative();
      cluster.runForMillis(offsetMillis); // Journal time never decreases.
    }

    assertLastingOffset(0);
    assertEquals(0, cluster.waitForLeader().getJournal().listAlternativeTimesMillis().length);
  }

  @Test
  void stepOfAllClocksAfterAnUndisputedStartIsOnlyAnAlternative() {
    startReplicas(0, 0, 0);
    cluster.commitEntries(1);
    cluster.runForMillis(1_000);
    gateways.getFirst().setWallClockOffsetMillis(2_000_000);
    cluster.runForMillis(3_000);
    assertEquals(0, cluster.waitForLeader().getJournal().listAlternativeTimesMillis().length);

    setAllClocks(2_000_000);

    assertLastingOffset(0);
    assertEquals(1, cluster.waitForLeader().getJournal().listAlternativeTimesMillis().length);
  }

  @Test
  void nodeThatJoinsAfterAStepOfAllClocksDoesNotDisputeJournalTime() {
    startReplicas(0, 0, 0);
    cluster.commitEntries(1);
    cluster.runForMillis(1_000);
    setAllClocks(2_000_000);
    cluster.runForMillis(3_000);

    var gateway = cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, 4));
    gateway.setWallClockOffsetMillis(2_000_000);
    new LeaderTracker(gateway, cluster.settings).track(JournalIds.DISPATCH, _ -> {});

    assertLastingOffset(0);
  }

  private void setAllClocks(long offsetMillis) {
    gateways.forEach(gateway -> gateway.setWallClockOffsetMillis(offsetMillis));
    cluster.replicas.forEach(
        replica -> replica.getEnvironment().setWallClockOffsetMillis(offsetMillis));
  }

  private void assertRightTimeIsAnAlternative() {
    long[] timesMillis = cluster.waitForLeader().getJournal().listAlternativeTimesMillis();
    assertEquals(0, (double) (timesMillis[0] - cluster.simulation.getTimeMillis()), 200);
  }

  private void startReplicas(long... offsetsMillis) {
    for (int index = 0; index < offsetsMillis.length; index++) {
      cluster.replicas.get(index).wallClockOffsetMillis = offsetsMillis[index];
      cluster.replicas.get(index).restart();
    }
  }

  private void resumeTwoReplicas() {
    cluster.runForMillis(5_000);
    for (SimulatedReplica replica : cluster.replicas.subList(0, 2)) {
      assertEquals(
          Optional.empty(), replica.getJournal().resumeFromDisk("admin", "test").refusal());
    }
  }

  /** Checks the first entry, and another after any slewing has had time to show. */
  private void assertLastingOffset(long expectedMillis) {
    for (int round = 0; round < 2; round++) {
      long timeMillis = cluster.appendEntry(cluster.waitForLeader()).timeMillis();
      assertEquals(
          (double) expectedMillis, (double) (timeMillis - cluster.simulation.getTimeMillis()), 200);
      cluster.runForMillis(60_000);
    }
  }
}
