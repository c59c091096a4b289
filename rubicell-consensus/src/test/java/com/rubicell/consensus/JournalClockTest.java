package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
  void stepOfThirtyDaysIsFollowedOnlyByARestartedReplica() {
    setOffset(cluster.replicas, THIRTY_DAYS_MILLIS);
    cluster.runForMillis(60_000);
    assertEquals(0, measureLeadMillis(), 3);
    assertEquals(
        (double) THIRTY_DAYS_MILLIS, (double) leader.getJournal().getClockOffsetMillis(), 3);

    JournalClock restarted = new JournalClock(leader.getEnvironment());
    assertEquals(leader.getEnvironment().getWallClockMillis(), restarted.getLocalTimeMillis());
  }

  @Test
  void clockThatStartedWrongStepsToItsPeersOnceCorrected() {
    setOffset(List.of(leader), -THIRTY_DAYS_MILLIS);
    JournalClock clock = new JournalClock(leader.getEnvironment());
    clock.recordSample(1, cluster.simulation.getTimeMillis());
    clock.recordSample(2, cluster.simulation.getTimeMillis());

    setOffset(List.of(leader), 0);

    assertEquals(cluster.simulation.getTimeMillis(), clock.getLocalTimeMillis());
  }

  private double measureLeadMillis() {
    return (double) (cluster.appendEntry(leader).timeMillis() - cluster.simulation.getTimeMillis());
  }

  private static void setOffset(List<SimulatedReplica> replicas, long offsetMillis) {
    replicas.forEach(replica -> replica.getEnvironment().setWallClockOffsetMillis(offsetMillis));
  }
}
