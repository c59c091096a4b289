package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ReplicaMessage.EntryBatch;
import com.rubicell.consensus.ReplicaMessage.RecoveryRequest;
import com.rubicell.consensus.ReplicaMessage.RecoveryResponse;
import com.rubicell.consensus.ReplicaMessage.VoteGrant;
import com.rubicell.consensus.ReplicaMessage.VoteRequest;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.KnownIssue;
import com.rubicell.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  @ParameterizedTest(name = "emptyDisk={0}")
  @ValueSource(booleans = {false, true})
  void replicaThatLostACommittedEntryDoesNotElectAReplicaWithoutIt(boolean emptyDisk) {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedReplica leader = cluster.waitForLeader();
    cluster.runUntil(cluster::isConverged);
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    SimulatedDisk oldDisk =
        emptyDisk ? new SimulatedDisk(cluster.simulation) : follower.disk.copyImage();
    cluster.network.isolateNodes(List.of(cluster.getPeer(leader, 2).nodeId));
    cluster.commitEntries(5);

    leader.losePower();
    cluster.network.unblockAllLinks();
    follower.restartWith(oldDisk);
    cluster.runForMillis(30_000);
    assertEquals(ReplicaRole.RECOVERING, follower.getStatus().role());
    assertEquals(List.of(), cluster.getLeaders());

    leader.restart();
    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void leaderDiscardsAnAcknowledgementOfASupersededIncarnation() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    SimulatedReplica leader = cluster.waitForLeader();
    cluster.runUntil(cluster::isConverged);
    SimulatedReplica rolledBack = cluster.getPeer(leader, 1);
    SimulatedDisk oldDisk = rolledBack.disk.copyImage();
    Set<NodeId> batchReceivers = new HashSet<>(Set.of(rolledBack.nodeId));
    cluster.network.addFilter(
        (_, destination, message) ->
            !(message instanceof EntryBatch) || batchReceivers.contains(destination));
    EntryHeader header = cluster.appendEntry(leader);
    cluster.runForMillis(10);

    // Only the other followers can tell the leader of the restart.
    cluster.network.blockLink(rolledBack.nodeId, leader.nodeId);
    batchReceivers.clear();
    rolledBack.restartWith(oldDisk);
    cluster.runUntil(rolledBack::hasRecovered);
    batchReceivers.add(cluster.getPeer(leader, 2).nodeId);
    cluster.runForMillis(1_000);

    assertEquals(
        2,
        cluster.replicas.stream()
            .filter(replica -> replica.getStatus().lastIndex() == header.index())
            .count());
    assertEquals(header.index() - 1, leader.getStatus().commitIndex());
  }

  @ParameterizedTest(name = "firstCandidateWins={0}")
  @ValueSource(booleans = {false, true})
  void forgottenVoteDoesNotCountForTwoCandidates(boolean firstCandidateWins) {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    SimulatedReplica voter = cluster.replicas.get(4);
    // Replicas 0 and 1 both campaign in term 1; the routes say whose vote requests arrive where.
    Set<List<Integer>> voteRoutes = new HashSet<>(Set.of(List.of(0, 4)));
    cluster.network.addFilter(
        (source, destination, message) ->
            switch (message) {
              case VoteRequest request when request.preVote() ->
                  source.index() < 2 && request.sender().term() == 0 && destination.index() >= 2;
              case VoteRequest _ ->
                  cluster.replicas.stream()
                          .limit(2)
                          .allMatch(replica -> replica.getStatus().term() == 1)
                      && voteRoutes.contains(List.of(source.index(), destination.index()));
              case VoteGrant _, RecoveryRequest _, RecoveryResponse _ -> true;
              default -> false;
            });
    cluster.runUntil(() -> cluster.replicas.stream().allMatch(SimulatedReplica::hasRecovered));
    SimulatedDisk oldDisk = voter.disk.copyImage();
    if (firstCandidateWins) {
      voteRoutes.add(List.of(0, 2));
    }
    cluster.runUntil(() -> voter.getStatus().term() == 1);
    cluster.runForMillis(3);

    voteRoutes.clear();
    voter.restartWith(oldDisk);
    cluster.runUntil(voter::hasRecovered);
    voteRoutes.addAll(Set.of(List.of(0, 2), List.of(1, 3), List.of(1, 4)));
    cluster.runForMillis(100);

    assertEquals(firstCandidateWins ? 1 : 0, cluster.replicas.get(0).getStatus().electionCount());
    assertEquals(0, cluster.replicas.get(1).getStatus().electionCount());
  }

  @Test
  void resumesWithFourOfFiveReplicasAfterATotalPowerLoss() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    cluster.commitEntries(200);
    SimulatedReplica leader = cluster.waitForLeader();
    long committedIndex = cluster.history.getLastIndex();
    cluster.replicas.forEach(SimulatedReplica::losePower);
    IntStream.range(1, 5).forEach(offset -> cluster.getPeer(leader, offset).restart());
    assertEquals(committedIndex + 1, cluster.waitForLeader().getStatus().appliedIndex());
  }

  @ParameterizedTest(name = "replicaCount={0}, restartCount={1}")
  @CsvSource({"3,1", "3,2", "5,1", "5,3"})
  void bareMajorityResumesOnlyUnderJournaledAssertions(int replicaCount, int restartCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, replicaCount);
    cluster.commitEntries(20);
    cluster.replicas.stream().skip(replicaCount / 2 + 1).forEach(SimulatedReplica::losePower);
    List<SimulatedReplica> restarted = cluster.replicas.subList(0, restartCount);
    // An assertion does not apply to the next start.
    for (int round = 0; round < 2; round++) {
      restarted.forEach(replica -> replica.restartWith(replica.disk));
      cluster.runForMillis(30_000);
      assertEquals(List.of(), cluster.getLeaders());

      long firstIndex = cluster.history.getLastIndex() + 1;
      restarted.forEach(
          replica -> assertEquals(Optional.empty(), resumeReplica(replica).refusal()));
      cluster.commitEntries(1);
      cluster.runForMillis(100);
      restarted.forEach(replica -> assertEquals(firstIndex, resumeReplica(replica).entryIndex()));
      assertEquals(
          IntStream.range(0, restartCount)
              .mapToObj(index -> index + " by admin: power cut")
              .toList(),
          readAssertions(cluster, firstIndex));
    }
  }

  @Test
  void runningLeaderJournalsAnAssertionOnce() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    cluster.runUntil(cluster::isConverged);
    cluster.network.blockLink(follower.nodeId, cluster.getPeer(leader, 2).nodeId);
    follower.restartWith(follower.disk);
    cluster.runForMillis(1_000);
    long term = leader.getStatus().term();

    assertEquals(Optional.empty(), resumeReplica(follower).refusal());
    cluster.runForMillis(10_000);
    assertEquals(term + 1, cluster.waitForLeader().getStatus().term());
    assertEquals(
        List.of(follower.nodeId.index() + " by admin: power cut"),
        readAssertions(cluster, resumeReplica(follower).entryIndex()));
  }

  @Test
  void wronglyAssertedDiskStillCopiesWhatItsPeersHold() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(1);
    SimulatedReplica replica = cluster.replicas.getFirst();
    SimulatedDisk oldDisk = replica.disk.copyImage();
    cluster.replicas.getLast().losePower();
    cluster.commitEntries(20);
    replica.restartWith(oldDisk);
    cluster.runForMillis(5_000);

    assertEquals(Optional.empty(), resumeReplica(replica).refusal());
    cluster.runUntil(replica::hasRecovered);
    assertEquals(cluster.history.getLastIndex(), replica.getStatus().lastIndex());
  }

  @Test
  void refusesAnAssertionThatIsNeedlessOrInsufficient() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(5);
    SimulatedReplica intact = cluster.replicas.get(0);
    SimulatedReplica empty = cluster.replicas.get(1);
    assertEquals(Optional.of("it is not waiting for its peers"), resumeReplica(intact).refusal());

    cluster.replicas.getLast().losePower();
    empty.restartWith(new SimulatedDisk(cluster.simulation));
    intact.restartWith(intact.disk);
    cluster.runForMillis(5_000);
    assertEquals(Optional.of("it started on an empty disk"), resumeReplica(empty).refusal());
    assertEquals(
        Optional.of("0 of the 1 required peers have answered it"), resumeReplica(intact).refusal());
  }

  @ParameterizedTest(name = "intervalMillis={0}")
  @ValueSource(ints = {1, 2, 3, 5, 8})
  void acceptsAnAssertionWhileAResumedPeerAnnouncesItsIncarnation(int intervalMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    cluster.commitEntries(5);
    cluster.replicas.forEach(SimulatedReplica::losePower);
    List<SimulatedReplica> survivors = cluster.replicas.subList(2, 5);
    survivors.forEach(SimulatedReplica::restart);
    cluster.runForMillis(5_000);
    for (SimulatedReplica survivor : survivors) {
      assertEquals(Optional.empty(), resumeReplica(survivor).refusal());
      cluster.runForMillis(intervalMillis);
    }
    cluster.commitEntries(1);
  }

  @Test
  void refusesAnAssertionOnceTheAnsweringPeerHasStopped() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedReplica replica = restartWithOnePeerDown(cluster);
    cluster.replicas.get(1).losePower();
    cluster.runForMillis(2_000);
    assertEquals(
        Optional.of("0 of the 1 required peers have answered it"),
        resumeReplica(replica).refusal());
  }

  @Test
  void reportsAnAssertionsEntryOnlyOnceAndOnlyForItsCallerAndReason() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedReplica replica = restartWithOnePeerDown(cluster);
    assertEquals(Optional.empty(), resumeReplica(replica).refusal());
    cluster.runForMillis(5_000);

    Optional<String> refusal = Optional.of("it is not waiting for its peers");
    assertEquals(refusal, replica.getJournal().resumeFromDisk("admin", "other").refusal());
    assertEquals(refusal, replica.getJournal().resumeFromDisk("other", "power cut").refusal());
    assertTrue(resumeReplica(replica).entryIndex() > 0);
    assertEquals(refusal, resumeReplica(replica).refusal());
  }

  @Test
  void recoveringReplicaOffersSettlersNoSnapshot() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(100);
    SimulatedReplica replica = restartWithOnePeerDown(cluster);
    var settler = cluster.simulation.startNode(NodeId.parse("settler-0"));
    List<Long> snapshotIndexes = new ArrayList<>();
    settler.registerHandler(
        SnapshotServer.Response.class,
        ClientMessages.REPLICA_ROLES,
        (_, response) -> snapshotIndexes.add(response.snapshotIndex()));
    settler.send(replica.nodeId, new SnapshotServer.Request(0));
    cluster.runForMillis(100);
    assertEquals(List.of(0L), snapshotIndexes);
  }

  @Test
  void bareMajorityResumesAfterARestartWithoutAnAdministrator() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    restartWithOnePeerDown(cluster);
    KnownIssue.expectFailure(
        "a restart in a bare majority stops the journal until cluster resume",
        () -> assertEquals(1, cluster.getLeaders().size()));
  }

  /** The second execution of journal/bugs/restart-in-bare-majority.md. */
  @Test
  void leaderThatKeptRunningCannotVouchForADiskThatMatchesItsOwn() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(5);
    cluster.runUntil(cluster::isConverged);
    cluster.runForMillis(100);
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica restarted = cluster.getPeer(leader, 1);
    SimulatedReplica stopped = cluster.getPeer(leader, 2);
    SimulatedDisk oldDisk = restarted.disk.copyImage();
    cluster.network.isolateNodes(List.of(leader.nodeId));
    cluster.runForMillis(1_000);
    cluster.commitEntries(1);
    stopped.losePower();
    restarted.restartWith(oldDisk);
    cluster.network.unblockAllLinks();
    cluster.runForMillis(30_000);

    assertEquals(leader.getStatus().term(), restarted.getStatus().term());
    assertEquals(leader.getStatus().lastIndex(), restarted.getStatus().lastIndex());
    assertTrue(leader.getStatus().lastIndex() < cluster.history.getLastIndex());
    assertEquals(List.of(), cluster.getLeaders());
    stopped.restart();
    cluster.runUntil(cluster::isConverged);
  }

  private static SimulatedReplica restartWithOnePeerDown(SimulatedCluster cluster) {
    cluster.commitEntries(5);
    cluster.replicas.getLast().losePower();
    cluster.replicas.getFirst().restart();
    cluster.runForMillis(5_000);
    return cluster.replicas.getFirst();
  }

  private static ResumeResult resumeReplica(SimulatedReplica replica) {
    return replica.getJournal().resumeFromDisk("admin", "power cut");
  }

  private static List<String> readAssertions(SimulatedCluster cluster, long index) {
    List<Entry> entries = new ArrayList<>();
    cluster.waitForLeader().getJournal().readEntries(index, 1, entries::addAll);
    cluster.runUntil(() -> !entries.isEmpty());
    assertEquals(DiskAssertion.ENTRY_TYPE, entries.getFirst().header().type());
    return DiskAssertion.decodePayload(entries.getFirst().payload()).stream()
        .map(
            assertion ->
                assertion.replica() + " by " + assertion.caller() + ": " + assertion.reason())
        .toList();
  }

  @Test
  void majorityOfEmptyDisksNeverFormsACluster() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(5);
    cluster.replicas.stream()
        .limit(2)
        .forEach(replica -> replica.restartWith(new SimulatedDisk(cluster.simulation)));
    cluster.runForMillis(30_000);
    assertEquals(List.of(), cluster.getLeaders());
  }

  @Test
  void replacementCopiesEveryEntryThatIsNotArchived() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(400);
    cluster.replicas.forEach(replica -> replica.getJournal().setArchivedIndex(100));
    cluster.runForMillis(1_000);
    SimulatedReplica replacement = cluster.getPeer(cluster.waitForLeader(), 1);
    replacement.restartWith(new SimulatedDisk(cluster.simulation));
    cluster.runUntil(cluster::isConverged);
    long firstIndex = replacement.getStatus().firstIndex();
    assertTrue(firstIndex > 1 && firstIndex <= 101, "firstIndex=" + firstIndex);
  }

  @Test
  void seededReplicasContinueTheHistory() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    Entry first = Entry.create(0, 1, 7, 1_000, 0, EntryHeader.NO_PERIOD, new byte[0], Digest.ZERO);
    Entry second = Entry.create(0, 2, 7, 1_001, 16, 0, new byte[50], first.header().computeHash());
    for (SimulatedReplica replica : cluster.replicas) {
      SimulatedDisk disk = new SimulatedDisk(cluster.simulation);
      ReplicaSeeder seeder = JournalReplica.createSeeder(disk, cluster.settings, replica.nodeId);
      assertThrows(FormatException.class, () -> seeder.addEntry(second));
      seeder.addEntry(first);
      seeder.addEntry(second);
      seeder.finish();
      replica.restartWith(disk);
    }
    assertEquals(8, cluster.waitForLeader().getStatus().term());
    assertEquals(second.header(), cluster.history.getHeader(2));
  }
}
