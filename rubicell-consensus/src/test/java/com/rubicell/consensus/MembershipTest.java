package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final SimulatedReplica leader = cluster.waitForLeader();
  private final List<SimulatedReplica> site =
      List.of(cluster.getPeer(leader, 3), cluster.getPeer(leader, 4));

  @Test
  void journalThatHasLostASiteShrinksAndThenSurvivesARestartAndAFailure() {
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    site.forEach(SimulatedReplica::losePower);
    site.forEach(replica -> changeVoter(replica, false));

    follower.restart();
    cluster.runUntil(follower::hasRecovered);
    leader.losePower();

    cluster.commitEntries(3);
  }

  @Test
  void replicaWithADiskFromBeforeTheChangeLearnsOfIt() {
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    SimulatedDisk oldDisk = follower.disk.copyImage();
    site.forEach(SimulatedReplica::losePower);
    site.forEach(replica -> changeVoter(replica, false));

    follower.restartWith(oldDisk);
    cluster.runUntil(follower::hasRecovered);

    assertEquals(leader.getJournal().getMembership(), follower.getJournal().getMembership());
  }

  @Test
  void addedVotersOutlastTwoOfTheFormerThree() {
    site.forEach(replica -> changeVoter(replica, false));
    cluster.commitEntries(3);
    site.forEach(replica -> changeVoter(replica, true));

    leader.losePower();
    cluster.getPeer(leader, 1).losePower();

    cluster.commitEntries(3);
  }

  @Test
  void removedLeaderHandsOver() {
    changeVoter(leader, false);
    cluster.runForMillis(50);

    assertEquals(1, cluster.getLeaders().size());
    assertNotEquals(leader, cluster.waitForLeader());
  }

  @Test
  void replicaThatIsDownIsNotAdded() {
    site.forEach(replica -> changeVoter(replica, false));
    site.getFirst().losePower();
    cluster.commitEntries(1);

    for (int i = 0; i < 10; i++) {
      cluster.runForMillis(100);
      assertEquals(
          new VoterChange.Pending(
              site.getFirst().nodeId
                  + " does not answer the leader, has not caught up, or lacks disk space"),
          requestChange(leader, site.getFirst(), true));
    }

    assertFalse(leader.getJournal().getMembership().hasVoter(site.getFirst().nodeId.index()));
  }

  @Test
  void twoVotersRecoverFromEachOtherAndAreTheMinimum() {
    SimulatedReplica follower = shrinkToTwoVoters();
    assertInstanceOf(VoterChange.Refused.class, requestChange(leader, follower, false));

    follower.restartWith(new SimulatedDisk(cluster.simulation));
    cluster.runUntil(follower::hasRecovered);
    leader.restart();

    cluster.commitEntries(3);
  }

  @Test
  void liveVoterIsNotRemovedFromABareMajority() {
    site.forEach(SimulatedReplica::losePower);
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    cluster.runForMillis(500);

    for (int i = 0; i < 10; i++) {
      assertInstanceOf(VoterChange.Pending.class, requestChange(leader, follower, false));
      cluster.commitEntries(1);
      cluster.runForMillis(100);
    }

    assertEquals(5, leader.getStatus().voters().size());
  }

  @Test
  void replicasOnEmptyDisksCopyTheLogButCountOnlyOnceAdded() {
    var grown = new SimulatedCluster(2, 5, 3);
    grown.commitEntries(20);
    grown.runUntil(grown::isConverged);
    List<SimulatedReplica> firstVoters = grown.replicas.subList(0, 3);
    firstVoters.subList(0, 2).forEach(SimulatedReplica::losePower);
    grown.runForMillis(2_000);
    assertEquals(List.of(), grown.getLeaders());
    firstVoters.subList(0, 2).forEach(SimulatedReplica::restart);

    grown.replicas.subList(3, 5).forEach(replica -> changeVoter(grown, replica, true));
    firstVoters.subList(0, 2).forEach(SimulatedReplica::losePower);

    grown.commitEntries(3);
  }

  @Test
  void diskFromBeforeTheGrowthDoesNotRecoverFromTheFormerPeersAlone() {
    var grown = new SimulatedCluster(2, 5, 3);
    SimulatedReplica first = grown.waitForLeader();
    SimulatedDisk oldDisk = first.disk.copyImage();
    List<SimulatedReplica> added = grown.replicas.subList(3, 5);
    List<SimulatedReplica> formerPeers =
        grown.replicas.subList(0, 3).stream().filter(replica -> !replica.equals(first)).toList();
    added.forEach(replica -> changeVoter(grown, replica, true));
    grown.network.isolateNodes(formerPeers.stream().map(replica -> replica.nodeId).toList());
    grown.commitEntries(3);

    grown.network.unblockAllLinks();
    grown.network.isolateNodes(added.stream().map(replica -> replica.nodeId).toList());
    first.restartWith(oldDisk);
    grown.runForMillis(3_000);
    assertFalse(first.hasRecovered());

    grown.network.unblockAllLinks();
    grown.commitEntries(1);
    grown.runUntil(grown::isConverged);
  }

  @Test
  void emptyDiskFindsVotersThatHaveAllBeenReplaced() {
    var moved = new SimulatedCluster(2, 6, 3);
    moved.replicas.subList(3, 6).forEach(replica -> changeVoter(moved, replica, true));
    moved.replicas.subList(0, 3).forEach(replica -> changeVoter(moved, replica, false));
    moved.replicas.subList(0, 3).forEach(SimulatedReplica::losePower);
    SimulatedReplica replaced = moved.replicas.getLast();

    replaced.restartWith(new SimulatedDisk(moved.simulation));
    moved.runUntil(replaced::hasRecovered);

    assertEquals(moved.settings.getDispatchReplicas().subList(3, 6), replaced.getStatus().voters());
  }

  @Test
  void changeIsJournaledOnceWithItsCaller() {
    long firstIndex = leader.getStatus().lastIndex() + 1;
    changeVoter(site.getFirst(), false);
    changeVoter(site.getFirst(), false);

    List<Entry> entries = new ArrayList<>();
    leader.getJournal().readEntries(firstIndex, 1 << 20, entries::addAll);
    cluster.runForMillis(10);
    assertEquals(
        List.of(new VoterChange(site.getFirst().nodeId.index(), false, "administrator:a", "test")),
        entries.stream().map(entry -> VoterChange.decodePayload(entry.payload())).toList());
  }

  @Test
  void clocksOfReplicasThatDoNotVoteAreIgnored() {
    var grown = new SimulatedCluster(2, 7, 3);
    for (SimulatedReplica replica : grown.replicas.subList(3, 7)) {
      replica.wallClockOffsetMillis = 3_000;
      replica.restart();
    }
    grown.runUntil(grown::isConverged);

    assertEquals(
        (double) grown.simulation.getTimeMillis(),
        (double) grown.appendEntry(grown.waitForLeader()).timeMillis(),
        100);
  }

  @Test
  void clientReachesAMajorityOfTheVotersThatRemain() {
    var tracker =
        new LeaderTracker(
            cluster.simulation.startNode(NodeId.of(NodeRole.API, 0)), cluster.settings);
    tracker.track(JournalIds.DISPATCH, _ -> {});
    site.forEach(SimulatedReplica::losePower);
    site.forEach(replica -> changeVoter(replica, false));

    cluster.getPeer(leader, 1).losePower();
    cluster.runForMillis(1_000);

    assertTrue(tracker.listLinkHealth().getFirst().roundTripMillis().isPresent());
  }

  @Test
  void voterIsNotRemovedWhileTheRestLackDiskSpace() {
    site.forEach(replica -> changeVoter(replica, false));
    cluster.getPeer(leader, 1).disk.setFreeBytes(500_000);
    cluster.runForMillis(2_000);

    for (int i = 0; i < 10; i++) {
      assertInstanceOf(
          VoterChange.Pending.class, requestChange(leader, cluster.getPeer(leader, 2), false));
      cluster.runForMillis(100);
    }

    assertEquals(Admission.OPEN, leader.getJournal().getAdmission());
  }

  @Test
  void oneOfTwoVotersCannotResumeAlone() {
    SimulatedReplica follower = shrinkToTwoVoters();
    leader.losePower();
    follower.restart();
    cluster.runForMillis(5_000);

    assertTrue(follower.getJournal().resumeFromDisk("admin", "test").refusal().isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherHostsOutvoteTheSlowClockOfOneOfTwoVoters(boolean areHostsLate) {
    List<NodeId> gateways =
        IntStream.range(0, 4).mapToObj(index -> NodeId.of(NodeRole.GATEWAY, index)).toList();
    gateways.forEach(
        gateway ->
            new LeaderTracker(cluster.simulation.startNode(gateway), cluster.settings)
                .track(JournalIds.DISPATCH, _ -> {}));
    SimulatedReplica follower = shrinkToTwoVoters();
    cluster.runForMillis(5_000);

    cluster.network.isolateNodes(areHostsLate ? gateways : List.of());
    follower.wallClockOffsetMillis = -4_000;
    follower.restart();
    cluster.runForMillis(500);
    cluster.network.unblockAllLinks();

    for (int round = 0; round < 2; round++) {
      cluster.runForMillis(round == 0 ? 3_000 : 120_000);
      long timeMillis = cluster.appendEntry(cluster.waitForLeader()).timeMillis();
      assertEquals(0, (double) (timeMillis - cluster.simulation.getTimeMillis()), 200);
    }
  }

  @Test
  void emptyVoterRecoversFromItsOnlyPeerPastACorruptArchivedEntry() {
    SimulatedReplica follower = shrinkToTwoVoters();
    cluster.commitEntries(300);
    cluster.runForMillis(1_500);
    String segment =
        leader.disk.listFiles().stream()
            .filter(name -> name.startsWith("segment"))
            .sorted()
            .toList()
            .reversed()
            .get(1);
    leader.disk.corruptByte(segment, 20);
    follower.restartWith(new SimulatedDisk(cluster.simulation));
    leader.getJournal().setArchivedIndex(leader.getStatus().commitIndex() - 1);

    cluster.runUntil(follower::hasRecovered);
    cluster.commitEntries(3);
  }

  private SimulatedReplica shrinkToTwoVoters() {
    for (int offset = 2; offset < 5; offset++) {
      cluster.getPeer(leader, offset).losePower();
      changeVoter(cluster.getPeer(leader, offset), false);
    }
    return cluster.getPeer(leader, 1);
  }

  private void changeVoter(SimulatedReplica replica, boolean isVoter) {
    changeVoter(cluster, replica, isVoter);
  }

  private static void changeVoter(
      SimulatedCluster cluster, SimulatedReplica replica, boolean isVoter) {
    cluster.runUntil(
        () ->
            cluster.getLeaders().stream()
                .anyMatch(
                    current ->
                        requestChange(current, replica, isVoter) instanceof VoterChange.Completed));
  }

  private static VoterChange.Result requestChange(
      SimulatedReplica leader, SimulatedReplica replica, boolean isVoter) {
    return leader.getJournal().changeVoter(replica.nodeId, isVoter, "administrator:a", "test");
  }
}
