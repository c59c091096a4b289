package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.BarrierWait;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Three replicas with the production journal, two gateways and two regions of batteries, in
 * simulated time.
 */
public final class DeliveryCluster {
  static final int WINDOW_MILLIS = 250;
  public static final ClusterSettings SETTINGS =
      new ClusterSettings(
          "test",
          1,
          3,
          1,
          3,
          1800,
          60,
          60,
          Simulation.START_TIME_MILLIS / 1000,
          WINDOW_MILLIS,
          15,
          60);

  public final Simulation simulation;
  final int regionSize;
  final List<TestReplica> replicas = new ArrayList<>();
  final List<TestGateway> gateways = new ArrayList<>();
  final List<TestBattery> batteries = new ArrayList<>();
  private final long[] acknowledgedIndexByRegion = new long[TestReplica.REGION_COUNT];
  private final Map<Long, BarrierWait> waitByIndex = new TreeMap<>();
  private final Map<Long, BitSet> startedBatteriesByIndex = new TreeMap<>();
  private long moveIndex = Long.MAX_VALUE;

  /** Returns once battery {@code i} is connected to gateway {@code i % 2} and available. */
  public DeliveryCluster(long seed, int regionSize, int delayMillis) {
    this.simulation = new Simulation(seed);
    this.regionSize = regionSize;
    SETTINGS.getDispatchReplicas().forEach(nodeId -> replicas.add(new TestReplica(this, nodeId)));
    gateways.add(new TestGateway(this, 0));
    gateways.add(new TestGateway(this, 1));
    for (int index = 0; index < TestReplica.REGION_COUNT * regionSize; index++) {
      TestBattery battery = new TestBattery(this, index);
      battery.delayMillis = delayMillis;
      batteries.add(battery);
      battery.connectTo(gateways.get(index % 2));
    }
    runForMillis(2000);
  }

  Optional<TestReplica> findLeader() {
    return replicas.stream()
        .filter(replica -> replica.journal.isLeader() && !replica.environment.isPaused())
        .findFirst();
  }

  public TestReplica awaitLeader() {
    simulation.runUntil(() -> findLeader().isPresent(), Duration.ofSeconds(5));
    return findLeader().orElseThrow();
  }

  long submitInstruction(int regionIndex, int baseWatts) {
    return awaitLeader().appendCommand(new TestReplica.Instruct(regionIndex, baseWatts, 3_600_000));
  }

  public void moveFirstBattery() {
    moveIndex = awaitLeader().appendCommand(new TestReplica.Move(0));
  }

  /** Returns the milliseconds that the first replica to acknowledge waited at the barrier. */
  long awaitAcknowledgement(long index) {
    simulation.runUntil(() -> waitByIndex.containsKey(index), Duration.ofSeconds(1));
    return waitByIndex.get(index).micros() / 1000;
  }

  BarrierWait.Holder awaitBarrierHolder(long index) {
    awaitAcknowledgement(index);
    return waitByIndex.get(index).holder().orElseThrow();
  }

  /** Returns the journaled state without its link class. */
  byte getAvailability(int batteryIndex) {
    return RegionAvailability.markDeprioritized(
        awaitLeader().getAvailability(batteryIndex / regionSize)[batteryIndex % regionSize]);
  }

  byte getPowerLimits(int batteryIndex) {
    return awaitLeader().getPowerLimits(batteryIndex / regionSize)[batteryIndex % regionSize];
  }

  void assertRegionFollows(int regionIndex, int baseWatts) {
    for (int offset = 0; offset < regionSize; offset++) {
      assertEquals(
          baseWatts + offset,
          batteries.get(regionIndex * regionSize + offset).getPowerWatts(),
          "offset " + offset);
    }
  }

  public void runForMillis(long durationMillis) {
    simulation.runFor(Duration.ofMillis(durationMillis));
  }

  void scheduleTask(long delayMillis, Runnable task) {
    simulation.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
  }

  void recordAcknowledgement(int regionIndex, long index, BarrierWait wait) {
    acknowledgedIndexByRegion[regionIndex] =
        Math.max(acknowledgedIndexByRegion[regionIndex], index);
    waitByIndex.putIfAbsent(index, wait);
  }

  int countStartedBatteries(long instructionIndex) {
    return startedBatteriesByIndex.getOrDefault(instructionIndex, new BitSet()).cardinality();
  }

  void checkStart(int batteryIndex, long instructionIndex) {
    startedBatteriesByIndex.computeIfAbsent(instructionIndex, _ -> new BitSet()).set(batteryIndex);
    boolean isMoved =
        batteryIndex == 0
            && (acknowledgedIndexByRegion[1] > moveIndex || instructionIndex > moveIndex);
    long acknowledgedIndex = acknowledgedIndexByRegion[isMoved ? 1 : batteryIndex / regionSize];
    assertTrue(
        instructionIndex >= acknowledgedIndex,
        () ->
            "battery "
                + batteryIndex
                + " started "
                + instructionIndex
                + " after the acknowledgement of "
                + acknowledgedIndex);
  }
}
