package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.Digest;
import com.rubicell.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One replica gets the disk of a rehearsal cluster that has the same id and a higher term. */
class ForeignLogTest {
  private final SimulatedCluster production = new SimulatedCluster(1, 5);

  @Test
  void stopsTheReplicaAlthoughNoDiskIsMarked() {
    production.commitEntries(42);
    Digest lastHash = production.history.getHeader(43).computeHash();
    SimulatedReplica foreign = production.replicas.getLast();
    foreign.disk = createRehearsalDisk(300);
    production.replicas.forEach(replica -> replica.isChainVerified = false);
    production.replicas.forEach(SimulatedReplica::restart);
    List<String> failures = new ArrayList<>();
    foreign.getEnvironment().setExceptionHandler(failure -> failures.add(failure.getMessage()));

    production.commitEntries(1);

    assertEquals(1, failures.size());
    assertTrue(failures.getFirst().contains("shares no entry"), failures::toString);
    assertFalse(foreign.isChainVerified);
    assertEquals(lastHash, production.history.getHeader(44).previousHash());
  }

  @Test
  void verifiesLogsOfDifferentLengthsWhileAMinorityIsDown() {
    production.commitEntries(10);
    production.replicas.get(0).losePower();
    production.commitEntries(100);
    production.replicas.forEach(SimulatedReplica::losePower);
    production.replicas.forEach(replica -> replica.isChainVerified = false);
    production.replicas.subList(0, 4).forEach(SimulatedReplica::restart);
    production.commitEntries(1);
    production.replicas.getLast().restart();
    production.runUntil(production::isConverged);
    assertTrue(production.replicas.stream().allMatch(replica -> replica.isChainVerified));
  }

  /** Returns a disk whose log has lost its prefix, so that no entry of it can be compared. */
  private SimulatedDisk createRehearsalDisk(int entryCount) {
    var rehearsal = new SimulatedCluster(2, 5);
    for (int term = 0; term < 3; term++) {
      rehearsal.waitForLeader().restart();
      rehearsal.commitEntries(entryCount / 3);
    }
    SimulatedReplica source = rehearsal.replicas.getLast();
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
