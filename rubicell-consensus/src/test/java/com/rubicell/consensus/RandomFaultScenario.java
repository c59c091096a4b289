package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ReplicaMessage.FollowerProgress;
import com.rubicell.consensus.ReplicaMessage.VoteGrant;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.NetworkConditions;
import com.rubicell.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed: random faults under load while {@link JournalHistory} checks safety, then a phase
 * without faults that must converge. Each seed enables its own subset of the faults.
 *
 * <p>The scenario stays within the fault model: while one replica has lost state and has not yet
 * regained it, no other replica loses any, and only one replica has a wrong clock.
 */
final class RandomFaultScenario {
  private static final int FAULT_PHASE_MILLIS = 5_000;
  private static final long MAX_CLOCK_ERROR_MILLIS = 100;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<Consumer<SimulatedReplica>> faults = new ArrayList<>();
  private final SimulatedDisk[] diskImages;
  private final boolean changesVoters;
  private final double targetedRollbackProbability;
  private @Nullable SimulatedReplica damagedReplica;
  private boolean faultsEnabled = true;
  private long subscribedIndex;

  RandomFaultScenario(long seed) {
    this(seed, /* changesVoters= */ false);
  }

  RandomFaultScenario(long seed, boolean changesVoters) {
    this.changesVoters = changesVoters;
    int voterCount = seed % 3 == 0 ? 3 : 5;
    cluster =
        new SimulatedCluster(
            seed, changesVoters ? 5 + (int) (seed % 4 / 3) * 2 : voterCount, voterCount);
    random = cluster.simulation.getRandom().split();
    diskImages =
        cluster.replicas.stream()
            .map(replica -> replica.disk.copyImage())
            .toArray(SimulatedDisk[]::new);
    targetedRollbackProbability = random.nextBoolean() ? 0 : random.nextDouble();
    List<Consumer<SimulatedReplica>> allFaults =
        List.of(
            this::pauseReplica,
            SimulatedReplica::restart,
            SimulatedReplica::losePower,
            _ -> cluster.replicas.forEach(SimulatedReplica::losePower),
            this::rollBackDisk,
            this::wipeDisk,
            this::corruptDisk,
            replica -> replica.disk.failNextSync(),
            this::fillDisk,
            replica ->
                replica.disk.setLatency(Duration.ZERO, Duration.ofMillis(1L << random.nextInt(8))),
            _ -> partitionNetwork(),
            _ -> blockRandomLinks(),
            replica -> isolateReplicas(List.of(replica)),
            _ -> isolateReplicas(cluster.getLeaders()),
            _ -> cluster.network.unblockAllLinks(),
            _ -> changeNetworkConditions(),
            _ -> changeWallClock(cluster.replicas.getFirst()),
            replica -> replica.getJournal().setArchivedIndex(cluster.history.getLastIndex()),
            this::retireReplica);
    while (faults.isEmpty()) {
      allFaults.stream().filter(_ -> random.nextInt(3) == 0).forEach(faults::add);
    }
  }

  /**
   * Runs the seeds from {@code arguments[0]} up to {@code arguments[1]} and prints the failures.
   * With a third argument, the voters change.
   */
  public static void main(String[] arguments) {
    long failureCount =
        LongStream.range(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]))
            .parallel()
            .filter(
                seed -> {
                  try {
                    new RandomFaultScenario(seed, arguments.length > 2).runScenario();
                    return false;
                  } catch (RuntimeException | AssertionError e) {
                    System.out.println("seed=" + seed + ": " + e);
                    return true;
                  }
                })
            .count();
    System.out.println("failing seeds: " + failureCount);
    System.exit(failureCount == 0 ? 0 : 1);
  }

  /** Returns the hash of the trace. */
  long runScenario() {
    subscribe(
        new JournalSubscriber(
            cluster.simulation.startNode(NodeId.of(NodeRole.SETTLER, 0)), cluster.settings));
    cluster.network.addFilter(this::observeMessage);
    int meanFaultIntervalMillis = 30 << random.nextInt(5);
    for (int millis = 0; millis < FAULT_PHASE_MILLIS; millis++) {
      SimulatedReplica replica = cluster.replicas.get(random.nextInt(cluster.replicas.size()));
      if (random.nextInt(meanFaultIntervalMillis) == 0) {
        faults.get(random.nextInt(faults.size())).accept(replica);
      } else if (replica.getEnvironment().isCrashed()) {
        if (random.nextInt(10) == 0) {
          replica.restart();
        }
      } else if (random.nextInt(100) == 0) {
        diskImages[replica.nodeId.index()] = replica.disk.copyImage();
      } else if (replica.isRunning() && replica.getJournal().getAdmission() == Admission.OPEN) {
        submitWork(replica);
      }
      cluster.runForMillis(1);
    }
    checkProgressWithoutFaults();
    return cluster.simulation.getTraceHash();
  }

  private void submitWork(SimulatedReplica leader) {
    for (int i = random.nextInt(3); i > 0; i--) {
      assertTrue(
          cluster.appendEntry(leader).timeMillis()
              <= cluster.simulation.getTimeMillis() + MAX_CLOCK_ERROR_MILLIS,
          "one wrong clock moved journal time");
    }
    if (changesVoters && random.nextInt(10) == 0) {
      int voters = leader.getJournal().getMembership().newVoters();
      int index = random.nextInt(cluster.replicas.size());
      leader
          .getJournal()
          .changeVoter(
              cluster.replicas.get(index).nodeId,
              (voters >> index & 1) == 0,
              "administrator:test",
              "a random change");
    }
    long committedIndex = cluster.history.getLastIndex();
    leader
        .getJournal()
        .confirmCommitIndex(
            index -> assertTrue(index >= committedIndex, "a confirmed commit index was stale"));
  }

  private void subscribe(JournalSubscriber subscriber) {
    subscriber.subscribe(
        JournalIds.DISPATCH,
        subscribedIndex + 1,
        new EntryListener() {
          @Override
          public void handleEntry(Entry entry) {
            assertEquals(++subscribedIndex, entry.header().index());
            cluster.history.recordEntry(entry);
          }

          @Override
          public void handleDeletedPrefix(long firstAvailableIndex) {
            subscribedIndex = firstAvailableIndex - 1;
            subscribe(subscriber);
          }
        });
  }

  private void checkProgressWithoutFaults() {
    faultsEnabled = false;
    cluster.network.unblockAllLinks();
    cluster.network.setConditions(NetworkConditions.RELIABLE);
    cluster.replicas.forEach(
        replica -> replica.disk.setLatency(Duration.ZERO, Duration.ofMillis(1)));
    long targetIndex = cluster.history.getLastIndex() + 5;
    for (int step = 0; step < 3_000; step++) {
      // An injected fsync failure can still be pending.
      cluster.replicas.stream()
          .filter(replica -> replica.getEnvironment().isCrashed())
          .forEach(SimulatedReplica::restart);
      if (cluster.history.getLastIndex() < targetIndex) {
        cluster.getLeaders().forEach(cluster::appendEntry);
      } else if (cluster.isConverged() && subscribedIndex == cluster.history.getLastIndex()) {
        return;
      }
      cluster.runForMillis(10);
    }
    throw new AssertionError(
        "no convergence without faults: subscribedIndex="
            + subscribedIndex
            + ", "
            + cluster.replicas.stream().map(SimulatedReplica::getStatus).toList());
  }

  /** Rolls a disk back directly after a vote or an acknowledgement, when that loses the most. */
  private boolean observeMessage(NodeId source, NodeId destination, Message message) {
    boolean promise =
        message instanceof VoteGrant
            || (message instanceof FollowerProgress progress
                && progress.round() == 0
                && random.nextInt(20) == 0);
    if (faultsEnabled && promise && random.nextDouble() < targetedRollbackProbability) {
      cluster.simulation.schedule(
          0,
          () -> {
            rollBackDisk(cluster.replicas.get(source.index()));
            if (random.nextBoolean()) {
              // The receiver of the promise then learns of the restart only through a third
              // replica.
              blockRandomLinks();
              cluster.network.blockLink(source, destination);
            }
          });
    }
    return true;
  }

  private boolean tryMarkDamaged(SimulatedReplica replica) {
    if (damagedReplica != null && !damagedReplica.equals(replica)) {
      ReplicaStatus status = damagedReplica.getStatus();
      if (!damagedReplica.hasRecovered()
          || status.snapshotIndex() + 1 < status.firstIndex()
          || !damagedReplica.isLogIntact()) {
        return false;
      }
    }
    damagedReplica = replica;
    return true;
  }

  private void rollBackDisk(SimulatedReplica replica) {
    if (tryMarkDamaged(replica)) {
      replica.restartWith(diskImages[replica.nodeId.index()].copyImage());
    }
  }

  private void wipeDisk(SimulatedReplica replica) {
    if (tryMarkDamaged(replica)) {
      replica.restartWith(new SimulatedDisk(cluster.simulation));
    }
  }

  private void corruptDisk(SimulatedReplica replica) {
    if (tryMarkDamaged(replica)) {
      replica.losePower();
      for (int i = random.nextInt(1, 5); i > 0; i--) {
        replica.disk.corruptRandomBit(
            List.of("segment", "segment", "snapshot", "metadata", "anchor").get(random.nextInt(5)));
      }
      replica.restart();
    }
  }

  private void fillDisk(SimulatedReplica replica) {
    SimulatedDisk disk = replica.disk;
    disk.setFreeBytes(random.nextInt(3) * 200_000L);
    scheduleFaultEnd(() -> disk.setFreeBytes(1L << 40));
  }

  private void pauseReplica(SimulatedReplica replica) {
    replica.getEnvironment().pause();
    scheduleFaultEnd(replica.getEnvironment()::resume);
  }

  private void retireReplica(SimulatedReplica replica) {
    if (replica.isRunning()) {
      replica.getJournal().retire(replica.getEnvironment()::crash);
    }
  }

  private void scheduleFaultEnd(Runnable task) {
    cluster.simulation.schedule(random.nextLong(Duration.ofMillis(800).toNanos()), task);
  }

  private void isolateReplicas(List<SimulatedReplica> side) {
    cluster.network.unblockAllLinks();
    cluster.network.isolateNodes(side.stream().map(replica -> replica.nodeId).toList());
  }

  private void partitionNetwork() {
    isolateReplicas(cluster.replicas.stream().filter(_ -> random.nextBoolean()).toList());
  }

  private void blockRandomLinks() {
    cluster.network.unblockAllLinks();
    for (SimulatedReplica source : cluster.replicas) {
      for (SimulatedReplica destination : cluster.replicas) {
        if (random.nextInt(5) == 0) {
          cluster.network.blockLink(source.nodeId, destination.nodeId);
        }
      }
    }
    scheduleFaultEnd(cluster.network::unblockAllLinks);
  }

  private void changeNetworkConditions() {
    cluster.network.setConditions(
        new NetworkConditions(
            Duration.ZERO,
            Duration.ofMillis(1L << random.nextInt(5)),
            random.nextDouble(0.2),
            random.nextDouble(0.1),
            random.nextDouble(0.4),
            Duration.ofMillis(25L << random.nextInt(5))));
  }

  private void changeWallClock(SimulatedReplica replica) {
    replica.wallClockOffsetMillis = random.nextLong(-86_400_000, 86_400_000);
    replica.getEnvironment().setWallClockOffsetMillis(replica.wallClockOffsetMillis);
    replica.getEnvironment().setClockDriftPpm(random.nextInt(-1_000, 1_000));
  }
}
