package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JournalClockTest {
  private static final long THIRTY_DAYS_MILLIS = 30 * 86_400_000L;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final SimulatedReplica leader = cluster.waitForLeader();

  @Test
  void briefStepOfAMajorityIsCountedAndNotFollowed() {
    setOffset(cluster.replicas.subList(0, 3), 30_000);
    cluster.runForMillis(1000);
    assertEquals(50, measureLeadMillis(), 50);

    setOffset(cluster.replicas, 0);
    cluster.runForMillis(3000);

    assertEquals(0, measureLeadMillis(), 3);
    assertEquals(1, cluster.replicas.getFirst().getJournal().getClockStepCount());
  }

  @ParameterizedTest
  @ValueSource(longs = {-10_000, 10_000})
  void lastingStepOfEveryClockIsFollowedAtFivePercent(long offsetMillis) {
    setOffset(cluster.replicas, offsetMillis);
    cluster.runForMillis(100_000);
    assertEquals(offsetMillis / 2.0, measureLeadMillis(), 50);

    cluster.runForMillis(102_000);

    assertEquals((double) offsetMillis, measureLeadMillis(), 3);
  }

  @Test
  void pauseEarnsNoSlewBeyondTheAgeOfASample() {
    JournalClock clock = new JournalClock(leader.getEnvironment(), 5);
    setOffset(List.of(leader), 30_000);
    cluster.runForMillis(7_000);

    long leadMillis = clock.getLocalTimeMillis() - cluster.simulation.getTimeMillis();

    assertEquals(100, leadMillis);
  }

  @Test
  void stepOfThirtyDaysIsFollowedOnlyByARestartedReplica() {
    setOffset(cluster.replicas, THIRTY_DAYS_MILLIS);
    cluster.runForMillis(60_000);
    assertEquals(0, measureLeadMillis(), 3);
    assertEquals(
        (double) THIRTY_DAYS_MILLIS, (double) leader.getJournal().getClockOffsetMillis(), 3);

    JournalClock restarted = new JournalClock(leader.getEnvironment(), 5);
    assertEquals(leader.getEnvironment().getWallClockMillis(), restarted.getLocalTimeMillis());
  }

  @Test
  void clockThatStartedWrongStepsToItsPeersOnceCorrected() {
    setOffset(List.of(leader), -THIRTY_DAYS_MILLIS);
    JournalClock clock = new JournalClock(leader.getEnvironment(), 5);
    clock.recordSample(1, cluster.simulation.getTimeMillis(), /* isPeerConfirmed= */ true);
    clock.recordSample(2, cluster.simulation.getTimeMillis(), /* isPeerConfirmed= */ true);

    setOffset(List.of(leader), 0);

    assertEquals(cluster.simulation.getTimeMillis(), clock.getLocalTimeMillis());
  }

  @ParameterizedTest
  @CsvSource({"30000, 0", "30000, 2", "2592000000, 0", "2592000000, 2"})
  void majorityThatRestartsAheadTakesTheTimeOfTheOthers(long offsetMillis, int firstIndex) {
    restartReplicas(cluster.replicas.subList(firstIndex, firstIndex + 3), offsetMillis);
    assertEquals(0, measureLeadMillis(), 400);

    for (SimulatedReplica replica : cluster.replicas) {
      restartReplicas(List.of(replica), offsetMillis);
    }
    assertEquals(0, measureLeadMillis(), 1500);
  }

  @Test
  void restartOfEveryReplicaAcceptsAStep() {
    restartReplicas(cluster.replicas, THIRTY_DAYS_MILLIS);
    assertEquals((double) THIRTY_DAYS_MILLIS, measureLeadMillis(), 3);
  }

  @Test
  void replicaThatStartedBehindImposesNoTimeOnThoseThatRestart() {
    restartReplicas(cluster.replicas.subList(0, 1), -20_000);
    cluster.runForMillis(60_000);
    restartReplicas(cluster.replicas.subList(1, 5), 0);
    assertEquals(0, measureLeadMillis(), 3);
  }

  @Test
  void replicaWhoseClockSteppedBackImposesNoTimeOnThoseThatRestart() {
    setOffset(cluster.replicas.subList(0, 1), -600_000);
    cluster.runForMillis(140_000);
    measureLeadMillis();
    cluster.replicas.subList(1, 5).forEach(SimulatedReplica::losePower);
    cluster.runForMillis(10_000);
    restartReplicas(cluster.replicas.subList(1, 5), 0);
    assertEquals(0, measureLeadMillis(), 3);
  }

  @Test
  void replicaWithASlowWallClockImposesNoTimeOnThoseThatRestart() {
    cluster.runForMillis(1_000);
    for (int second = 1; second <= 300; second++) {
      setOffset(List.of(cluster.replicas.getLast()), -40L * second);
      cluster.runForMillis(1_000);
    }
    cluster.replicas.subList(0, 4).forEach(SimulatedReplica::losePower);
    cluster.runForMillis(10_000);
    restartReplicas(cluster.replicas.subList(0, 4), 0);
    assertEquals(0, measureLeadMillis(), 3);
  }

  @Test
  void leaderWithAFastMonotonicClockIsNotTheMedianOfABareMajority() {
    cluster.runForMillis(1_000);
    cluster.getPeer(leader, 1).losePower();
    cluster.getPeer(leader, 2).losePower();
    leader.getEnvironment().setClockDriftPpm(80_000);
    cluster.runForMillis(60_000);
    assertEquals(0, measureLeadMillis(), 100);
  }

  @ParameterizedTest(name = "driftMillisPerSecond={0}, stoppedCount={1}")
  @CsvSource({"-40, 1", "-40, 2", "40, 2"})
  void driftingHostWithTwoReplicasIsNotTheMedianAfterOthersStop(
      long driftMillisPerSecond, int stoppedCount) {
    cluster.replicas.forEach(
        replica -> replica.getJournal().setHostResolver(node -> "host-" + node.index() / 2));
    driftTwoReplicasAndStopOthers(driftMillisPerSecond, stoppedCount);
    assertEquals(0, measureLeadMillis(), 100);
  }

  @Test
  void twoDriftingHostsAreNotTheMedianAfterTwoOthersStop() {
    driftTwoReplicasAndStopOthers(-40, 2);
    assertEquals(0, measureLeadMillis(), 100);
  }

  @ParameterizedTest(name = "driftPpm={0}, millisBeforeStop={1}")
  @CsvSource({"-40000, 0", "40000, 0", "-40000, 50000", "40000, 50000"})
  void otherHostsOutvoteTwoDriftingMonotonicClocksOfABareMajority(
      int driftPpm, long millisBeforeStop) {
    for (int index = 0; index < 2; index++) {
      new LeaderTracker(
              cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, index)), cluster.settings)
          .track(JournalIds.DISPATCH, _ -> {});
    }
    cluster.runForMillis(1_000);
    cluster
        .replicas
        .subList(0, 2)
        .forEach(replica -> replica.getEnvironment().setClockDriftPpm(driftPpm));
    for (long elapsedMillis = 0; elapsedMillis < 110_000; elapsedMillis += 100) {
      if (elapsedMillis == millisBeforeStop) {
        cluster.replicas.subList(2, 4).forEach(SimulatedReplica::losePower);
      }
      setOffset(cluster.replicas.subList(0, 2), elapsedMillis * driftPpm / 1_000_000);
      cluster.runForMillis(100);
    }
    assertEquals(0, measureLeadMillis(), 100);
  }

  @ParameterizedTest(name = "driftPpm={0}, hasThirdHost={1}")
  @CsvSource({"0, false", "-40000, true"})
  void driftingHostIsNotTheMedianOfReplicasThatNeverHeardTheFifth(
      int driftPpm, boolean hasThirdHost) {
    if (hasThirdHost) {
      new LeaderTracker(
              cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, 6)), cluster.settings)
          .track(JournalIds.DISPATCH, _ -> {});
    }
    restartFourReplicasAndDriftOneHost(driftPpm);
    assertEquals(0, measureLeadMillis(), 100);
  }

  @Test
  void eitherClockOfOnlyTwoHostsMayBeRight() {
    restartFourReplicasAndDriftOneHost(-40_000);
    long[] timesMillis = cluster.waitForLeader().getJournal().listAlternativeTimesMillis();
    assertEquals(1, timesMillis.length);
    assertEquals(0, (double) (timesMillis[0] - cluster.simulation.getTimeMillis()), 100);
  }

  /** The wall clock of the first host loses 2 s, and its monotonic clock has {@code driftPpm}. */
  private void restartFourReplicasAndDriftOneHost(int driftPpm) {
    cluster.runForMillis(1_000);
    cluster.replicas.getLast().losePower();
    for (SimulatedReplica replica : cluster.replicas.subList(0, 4)) {
      restartReplicas(List.of(replica), 0);
      replica.getJournal().setHostResolver(node -> "host-" + node.index() / 2);
    }
    List<SimulatedReplica> drifting = cluster.replicas.subList(0, 2);
    drifting.forEach(replica -> replica.getEnvironment().setClockDriftPpm(driftPpm));
    for (int step = 1; step <= 500; step++) {
      setOffset(drifting, -4L * step);
      cluster.runForMillis(100);
    }
  }

  @Test
  void stoppedHostsDoNotOutvoteACorrectionOfAllRunningOnes() {
    for (int index = 0; index < 6; index++) {
      var gateway = cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, index));
      new LeaderTracker(gateway, cluster.settings).track(JournalIds.DISPATCH, _ -> {});
      cluster.runForMillis(1_000);
      gateway.crash();
    }
    setOffset(cluster.replicas, 2_000);
    cluster.runForMillis(50_000);
    assertEquals(2_000, measureLeadMillis(), 3);
  }

  private void driftTwoReplicasAndStopOthers(long driftMillisPerSecond, int stoppedCount) {
    cluster.runForMillis(1_000);
    for (int second = 1; second <= 50; second++) {
      setOffset(cluster.replicas.subList(0, 2), driftMillisPerSecond * second);
      cluster.runForMillis(1_000);
    }
    cluster.replicas.subList(2, 2 + stoppedCount).forEach(SimulatedReplica::losePower);
    cluster.runForMillis(10_000);
  }

  private void restartReplicas(List<SimulatedReplica> replicas, long offsetMillis) {
    cluster.runForMillis(1000);
    for (SimulatedReplica replica : replicas) {
      replica.wallClockOffsetMillis = offsetMillis;
      replica.restart();
    }
    cluster.runForMillis(3000);
  }

  private double measureLeadMillis() {
    return (double)
        (cluster.appendEntry(cluster.waitForLeader()).timeMillis()
            - cluster.simulation.getTimeMillis());
  }

  private static void setOffset(List<SimulatedReplica> replicas, long offsetMillis) {
    replicas.forEach(replica -> replica.getEnvironment().setWallClockOffsetMillis(offsetMillis));
  }
}
