package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    assertFalse(leader.getJournal().changeVoter(site.getFirst().nodeId, true));
    cluster.runForMillis(1_000);

    assertFalse(leader.getJournal().getMembership().hasVoter(site.getFirst().nodeId.index()));
  }

  @Test
  void refusesFewerThanThreeVoters() {
    site.forEach(replica -> changeVoter(replica, false));

    assertEquals(
        "a journal needs 3 voters, but would have 2 without " + leader.nodeId,
        assertThrows(
                IllegalArgumentException.class,
                () -> leader.getJournal().changeVoter(leader.nodeId, false))
            .getMessage());
  }

  private void changeVoter(SimulatedReplica replica, boolean isVoter) {
    cluster.runUntil(
        () ->
            cluster.getLeaders().stream()
                .anyMatch(current -> current.getJournal().changeVoter(replica.nodeId, isVoter)));
  }
}
