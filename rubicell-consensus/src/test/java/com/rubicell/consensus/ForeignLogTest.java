package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ReplicaMessage.VoteRequest;
import com.rubicell.protocol.Digest;
import com.rubicell.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One replica gets the disk of a rehearsal cluster that has the same id and a higher term. */
class ForeignLogTest {
  private final SimulatedCluster production = new SimulatedCluster(1, 5);

  @Test
  void stopsTheReplicaAlthoughNoDiskIsMarked() {
    production.commitEntries(42);
    Digest lastHash = production.history.getHeader(43).computeHash();
    SimulatedReplica foreign = production.replicas.getLast();
    foreign.disk = createRehearsalDisk(300, foreign.nodeId.index());
    production.replicas.forEach(replica -> replica.origin = Optional.of(LogOrigin.UNKNOWN));
    production.replicas.forEach(SimulatedReplica::restart);
    List<String> failures = new ArrayList<>();
    foreign.getEnvironment().setExceptionHandler(failure -> failures.add(failure.getMessage()));

    production.commitEntries(1);

    assertEquals(1, failures.size());
    assertTrue(failures.getFirst().contains("shares no entry"), failures::toString);
    assertEquals(Optional.of(LogOrigin.UNKNOWN), foreign.origin);
    assertEquals(lastHash, production.history.getHeader(44).previousHash());
  }

  @ParameterizedTest(name = "origin={0}, restartsAll={1}")
  @CsvSource({"PRESUMED, false", "PRESUMED, true", "MARKED, false", "MARKED, true"})
  void stopsTheReplicaAlthoughItsDiskHasThisClustersMarker(LogOrigin origin, boolean restartsAll) {
    production.runForMillis(60_000); // The rehearsal ran first.
    production.commitEntries(42);
    production.runForMillis(1_000);
    if (restartsAll) {
      production.replicas.forEach(SimulatedReplica::restart);
    }
    SimulatedReplica foreign = production.replicas.getFirst();
    foreign.origin = Optional.of(origin);
    foreign.restartWith(createRehearsalDisk(300, 0));
    List<String> failures = new ArrayList<>();
    foreign.getEnvironment().setExceptionHandler(failure -> failures.add(failure.getMessage()));

    production.runForMillis(10_000);

    assertEquals(1, production.replicas.getLast().getStatus().firstIndex());
    assertEquals(1, failures.size());
    production.commitEntries(1);
  }

  @Test
  void followersKeepTheirCommittedEntriesAlthoughTheForeignReplicaLeads() {
    production.runForMillis(60_000);
    production.commitEntries(42);
    SimulatedReplica foreign = production.replicas.getFirst();
    production.network.addFilter(
        (source, _, message) -> !(message instanceof VoteRequest) || source.equals(foreign.nodeId));
    foreign.origin = Optional.empty();
    foreign.restartWith(createRehearsalDisk(300, 0));

    production.runForMillis(10_000);

    assertTrue(foreign.getStatus().electionCount() > 0);
    assertEquals(1, production.replicas.getLast().getStatus().firstIndex());
  }

  @Test
  void stopsAnUnmarkedLogThatCouldContinueTheJournal() {
    production.commitEntries(5);
    SimulatedReplica foreign = production.replicas.getFirst();
    foreign.origin = Optional.of(LogOrigin.PRESUMED);
    foreign.restartWith(createRehearsalDisk(300, 0));
    List<String> failures = new ArrayList<>();
    foreign.getEnvironment().setExceptionHandler(failure -> failures.add(failure.getMessage()));
    production.runForMillis(10_000);
    assertEquals(1, failures.size());
  }

  @Test
  void emptyPeersDoNotVerifyAnUnmarkedLogThatRecoveredPeersLack() {
    production.commitEntries(5);
    production.runForMillis(1_000);
    production
        .replicas
        .subList(1, 3)
        .forEach(replica -> replica.restartWith(new SimulatedDisk(production.simulation)));
    SimulatedReplica foreign = production.replicas.getFirst();
    foreign.origin = Optional.of(LogOrigin.PRESUMED);
    foreign.restartWith(createRehearsalDisk(300, 0));
    foreign
        .getEnvironment()
        .setExceptionHandler(failure -> assertTrue(failure.toString().contains("shares no entry")));
    production.runForMillis(10_000);
    assertEquals(Optional.of(LogOrigin.PRESUMED), foreign.origin);
    assertEquals(1, production.replicas.getLast().getStatus().firstIndex());
  }

  @ParameterizedTest
  @EnumSource(names = {"PRESUMED", "MARKED"})
  void oldDiskCatchesUpAlthoughItsPeersHaveDeletedAllItsEntries(LogOrigin origin) {
    production.commitEntries(10);
    production.runForMillis(1_500);
    SimulatedReplica replica = production.replicas.getLast();
    SimulatedDisk oldDisk = replica.disk.copyImage();
    production.commitEntries(300);
    production.replicas.forEach(peer -> peer.getJournal().setArchivedIndex(200));
    production.runForMillis(1_500);
    replica.origin = Optional.of(origin);
    replica.restartWith(oldDisk);
    production.runUntil(production::isConverged);
  }

  @Test
  void verifiesLogsOfDifferentLengthsWhileAMinorityIsDown() {
    production.commitEntries(10);
    production.replicas.get(0).losePower();
    production.commitEntries(100);
    production.replicas.forEach(SimulatedReplica::losePower);
    production.replicas.forEach(replica -> replica.origin = Optional.of(LogOrigin.UNKNOWN));
    production.replicas.subList(0, 4).forEach(SimulatedReplica::restart);
    production.commitEntries(1);
    production.replicas.getLast().restart();
    production.runUntil(production::isConverged);
    production.replicas.forEach(
        replica -> assertEquals(Optional.of(LogOrigin.MARKED), replica.origin));
  }

  /** Returns a disk whose log has lost its prefix, so that no entry of it can be compared. */
  private SimulatedDisk createRehearsalDisk(int entryCount, int replicaIndex) {
    var rehearsal = new SimulatedCluster(2, 5);
    for (int term = 0; term < 3; term++) {
      rehearsal.waitForLeader().restart();
      rehearsal.commitEntries(entryCount / 3);
    }
    SimulatedReplica source = rehearsal.replicas.get(replicaIndex);
    source.getJournal().setArchivedIndex(entryCount);
    rehearsal.runForMillis(2_000);
    assertTrue(source.getStatus().firstIndex() > 100);
    var disk = new SimulatedDisk(production.simulation);
    for (String name : source.disk.listFiles()) {
      if (!name.startsWith("snapshot")) { // The state machine knows only its own cluster's history.
        disk.write(name, 0, List.of(source.disk.read(name, 0, (int) source.disk.getSize(name))));
      }
    }
    return disk;
  }
}
