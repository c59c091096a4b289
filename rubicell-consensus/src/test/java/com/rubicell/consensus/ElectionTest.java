package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final SimulatedReplica leader = cluster.waitForLeader();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7})
  void commitsAndRestartsWithAnyReplicaCount(int replicaCount) {
    SimulatedCluster sizedCluster = new SimulatedCluster(2, replicaCount);
    sizedCluster.commitEntries(100);
    sizedCluster.replicas.forEach(SimulatedReplica::losePower);
    sizedCluster.replicas.forEach(SimulatedReplica::restart);
    sizedCluster.commitEntries(1);
    sizedCluster.runUntil(sizedCluster::isConverged);
    assertEquals(103, sizedCluster.history.getLastIndex());
  }

  @Test
  void electsTheNextRankWithinOneTimeoutOfAPause() {
    cluster.commitEntries(10);
    cluster.runUntil(cluster::isConverged);
    leader.getEnvironment().pause();
    cluster.runForMillis(SimulatedCluster.ELECTION_TIMEOUT_MILLIS + 10);
    assertEquals(List.of(cluster.getPeer(leader, 1)), cluster.getLeaders());
    assertEquals(leader.getStatus().term() + 1, cluster.waitForLeader().getStatus().term());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void unpreparedReplicaIsElectedOnlyIfNoOtherIsPrepared(int unpreparedCount) {
    for (int rank = 1; rank <= unpreparedCount; rank++) {
      cluster.getPeer(leader, rank).getJournal().setPreparedToLead(false);
    }
    cluster.commitEntries(10);
    cluster.runUntil(cluster::isConverged);
    leader.getEnvironment().pause();
    cluster.runForMillis(3 * SimulatedCluster.ELECTION_TIMEOUT_MILLIS);
    assertEquals(
        List.of(cluster.getPeer(leader, unpreparedCount == 1 ? 2 : 1)), cluster.getLeaders());
  }

  @Test
  void firstRankWinsAlthoughItMissedTheLastEntry() {
    cluster.runUntil(cluster::isConverged);
    SimulatedReplica successor = cluster.getPeer(leader, 1);
    cluster.network.blockLink(leader.nodeId, successor.nodeId);
    cluster.commitEntries(1);
    leader.getEnvironment().pause();
    cluster.runForMillis(SimulatedCluster.ELECTION_TIMEOUT_MILLIS + 10);
    assertEquals(List.of(successor), cluster.getLeaders());
  }

  @Test
  void followerPullsNoEntryAtTheFirstHeartbeatAfterAGap() {
    cluster.runUntil(cluster::isConverged);
    SimulatedReplica follower = cluster.getPeer(leader, 2);
    cluster.network.blockLink(leader.nodeId, follower.nodeId);
    cluster.appendEntry(leader);
    cluster.runForMillis(30);
    cluster.network.unblockAllLinks();
    List<Class<?>> sentTypes = new ArrayList<>();
    cluster.network.addFilter(
        (source, _, message) ->
            !source.equals(follower.nodeId) || sentTypes.add(message.getClass()));

    cluster.runUntil(() -> sentTypes.contains(ReplicaMessage.FollowerProgress.class));
    cluster.runForMillis(2);

    assertEquals(-1, sentTypes.indexOf(ReplicaMessage.EntryBatchRequest.class));
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void isolatedLeaderConfirmsNothingAndStepsDown() {
    cluster.network.isolateNodes(List.of(leader.nodeId, cluster.getPeer(leader, 1).nodeId));
    List<Long> confirmedIndexes = new ArrayList<>();
    leader.getJournal().confirmCommitIndex(confirmedIndexes::add);
    EntryHeader lostHeader = cluster.appendEntry(leader);
    cluster.runForMillis(4 * SimulatedCluster.ELECTION_TIMEOUT_MILLIS);
    assertEquals(Admission.NOT_LEADER, leader.getJournal().getAdmission());

    cluster.network.unblockAllLinks();
    cluster.runUntil(cluster::isConverged);
    assertEquals(List.of(), confirmedIndexes);
    assertNotEquals(lostHeader, cluster.history.getHeader(lostHeader.index()));
  }

  @Test
  void followerThatCannotHearTheLeaderCausesNoElection() {
    cluster.runUntil(cluster::isConverged);
    cluster.network.blockLink(leader.nodeId, cluster.getPeer(leader, 1).nodeId);
    assertTermIsStable();
  }

  @Test
  void pauseOfEveryReplicaCausesNoElection() {
    cluster.replicas.forEach(replica -> replica.getEnvironment().pause());
    cluster.runForMillis(2_000);
    cluster.replicas.stream()
        .filter(replica -> !replica.equals(leader))
        .forEach(replica -> replica.getEnvironment().resume());
    cluster.runForMillis(15);
    leader.getEnvironment().resume();
    assertTermIsStable();
  }

  @Test
  void leaderStaysWhileBusyFollowersSendKeepalives() {
    cluster.runUntil(cluster::isConverged);
    cluster.network.addFilter(
        (source, destination, message) -> {
          if (!(message instanceof ReplicaMessage.FollowerProgress progress)) {
            return true;
          }
          cluster
              .replicas
              .get(source.index())
              .getEnvironment()
              .send(
                  destination,
                  new ReplicaMessage.ReplicaKeepalive(progress.sender(), destination.index()));
          return false;
        });
    assertTermIsStable();
  }

  private void assertTermIsStable() {
    cluster.runForMillis(2_000);
    assertEquals(List.of(leader), cluster.getLeaders());
    cluster.replicas.forEach(replica -> assertEquals(1, replica.getStatus().term()));
  }

  @Test
  void electsALeaderWhileAnFsyncOutlastsTheTimeout() {
    cluster.replicas.forEach(
        replica -> replica.disk.setLatency(Duration.ofMillis(200), Duration.ofMillis(300)));
    leader.losePower();
    assertNotEquals(leader, cluster.waitForLeader());
  }

  @Test
  void stallOfEveryDiskCostsNoSecondTerm() {
    cluster.runUntil(cluster::isConverged);
    cluster.replicas.forEach(
        replica -> replica.disk.setLatency(Duration.ofMillis(120), Duration.ofMillis(120)));
    leader.losePower();
    assertEquals(2, cluster.waitForLeader().getStatus().term());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void failsOverInOneTermBetweenDistantHostsWithJitter(long seed) {
    SimulatedCluster distantCluster = new SimulatedCluster(seed, 5);
    distantCluster.network.setConditions(
        new NetworkConditions(Duration.ofMillis(1), Duration.ofMillis(5), 0, 0, 0, Duration.ZERO));
    long expectedTerm = distantCluster.waitForLeader().getStatus().term();
    for (int faultCount = 0; faultCount < 30; faultCount++) {
      distantCluster.runForMillis(1_000 + faultCount);
      distantCluster.commitEntries(3);
      SimulatedReplica oldLeader = distantCluster.waitForLeader();
      oldLeader.getEnvironment().pause();
      distantCluster.runForMillis(100);
      assertEquals(1, distantCluster.getLeaders().size());
      assertEquals(++expectedTerm, distantCluster.waitForLeader().getStatus().term());
      oldLeader.getEnvironment().resume();
    }
  }

  @Test
  void retiringLeaderHandsOverWithoutWaitingForATimeout() {
    EntryHeader header = cluster.appendEntry(leader);
    leader.getJournal().retire(leader.getEnvironment()::crash);
    assertEquals(Admission.NOT_LEADER, leader.getJournal().getAdmission());
    cluster.runForMillis(25);
    assertTrue(leader.getEnvironment().isCrashed());
    assertEquals(1, cluster.getLeaders().size());
    assertEquals(header, cluster.history.getHeader(header.index()));
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, 86_400_000})
  void wrongClockOfTheLeaderDoesNotMoveJournalTime(long offsetMillis) {
    leader.getEnvironment().setWallClockOffsetMillis(offsetMillis);
    cluster.getPeer(leader, 1).losePower();
    cluster.getPeer(leader, 2).losePower();
    cluster.runForMillis(5_000);
    assertTrue(
        Math.abs(cluster.appendEntry(leader).timeMillis() - cluster.simulation.getTimeMillis())
            <= 3);
  }

  @Test
  void trackerLearnsEachLeaderWithinOneMessageDelay() {
    LeaderTracker tracker =
        new LeaderTracker(
            cluster.simulation.startNode(NodeId.of(NodeRole.API, 0)), cluster.settings);
    List<NodeId> leaders = new ArrayList<>();
    tracker.track(JournalIds.DISPATCH, leaders::add);
    cluster.runForMillis(10);
    leader.losePower();
    SimulatedReplica successor = cluster.waitForLeader();
    cluster.runForMillis(1);
    assertEquals(List.of(leader.nodeId, successor.nodeId), leaders);

    cluster.replicas.forEach(SimulatedReplica::losePower);
    cluster.runForMillis(1_500);
    assertEquals(Optional.empty(), tracker.findLeader(JournalIds.DISPATCH));
  }

  @Test
  void samplesThatWaitedDuringAPauseDoNotHoldJournalTimeBack() {
    JournalClock clock = new JournalClock(leader.getEnvironment(), 3);
    long sampleMillis = cluster.simulation.getTimeMillis();
    IntStream.of(1, 2).forEach(peer -> clock.recordSample(peer, sampleMillis, true));
    cluster.runForMillis(12_000);
    IntStream.of(1, 2).forEach(peer -> clock.recordSample(peer, sampleMillis + 1, true));
    assertEquals(cluster.simulation.getTimeMillis(), clock.getTimeMillis(0));
  }
}
