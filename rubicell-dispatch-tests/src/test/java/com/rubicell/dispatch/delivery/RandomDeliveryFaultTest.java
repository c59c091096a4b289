package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.testkit.NetworkConditions;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks P2 under random faults, then that delivery and accounting converge. Set {@code
 * -Ddelivery.seeds} for more.
 */
final class RandomDeliveryFaultTest {
  private static final int REGION_SIZE = 6;

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("delivery.seeds", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void noBatteryStartsSupersededSetpoint(int seed) {
    DeliveryCluster cluster = new DeliveryCluster(seed, REGION_SIZE, 10);
    SplittableRandom random = cluster.simulation.getRandom();
    cluster.simulation.getNetwork().setConditions(NetworkConditions.FAULTY);
    cluster.replicas.forEach(
        replica -> replica.environment.setClockDriftPpm(random.nextInt(-900, 900)));
    List<Long> indexes = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      var instruction =
          new TestReplica.Instruct(random.nextInt(2), 1000, random.nextInt(100, 5000));
      cluster.findLeader().ifPresent(leader -> indexes.add(leader.appendCommand(instruction)));
      injectFault(cluster, random);
      cluster.runForMillis(random.nextInt(100));
    }
    cluster.runForMillis(1000);
    cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    cluster.runForMillis(1000);
    for (TestBattery battery : cluster.batteries) {
      battery.delayMillis = 10;
      battery.connectTo(cluster.gateways.get(random.nextInt(2)));
    }
    cluster.submitInstruction(0, 2000);
    cluster.submitInstruction(1, 3000);
    cluster.runForMillis(4000);

    cluster.assertRegionFollows(0, 2000);
    cluster.assertRegionFollows(1, 3000);
    for (long index : indexes) {
      DeliveryCounts counts = cluster.awaitLeader().getDelivery(index);
      int startedCount = cluster.countStartedBatteries(index);
      assertTrue(
          counts.pending() == 0
              && counts.applied() <= startedCount
              && startedCount <= counts.applied() + counts.unconfirmed(),
          startedCount + " batteries started " + index + ", but the journal has " + counts);
    }
  }

  private static void injectFault(DeliveryCluster cluster, SplittableRandom random) {
    TestBattery battery = cluster.batteries.get(random.nextInt(cluster.batteries.size()));
    int gatewayIndex = random.nextInt(2);
    SimulatedEnvironment gateway = cluster.gateways.get(gatewayIndex).environment;
    SimulatedEnvironment replica = cluster.findLeader().orElse(cluster.replicas.get(0)).environment;
    switch (random.nextInt(40)) {
      case 0, 1 -> {
        SimulatedEnvironment node = random.nextBoolean() ? gateway : replica;
        node.pause();
        cluster.scheduleTask(random.nextInt(1000), node::resume);
      }
      case 2 -> {
        cluster
            .simulation
            .getNetwork()
            .isolateNodes(List.of(gateway.getNodeId(), replica.getNodeId()));
        cluster.scheduleTask(
            random.nextInt(1000), cluster.simulation.getNetwork()::unblockAllLinks);
      }
      case 3 -> cluster.gateways.set(gatewayIndex, new TestGateway(cluster, gatewayIndex));
      case 4 -> gateway.setClockDriftPpm(random.nextInt(-900, 900));
      case 5, 6, 7, 8 -> {
        battery.driftPpm = random.nextInt(-900, 900);
        battery.reboot();
      }
      default -> {
        battery.delayMillis = random.nextInt(random.nextBoolean() ? 30 : 300);
        if (random.nextBoolean()) {
          battery.connectTo(cluster.gateways.get(gatewayIndex));
        }
      }
    }
  }
}
