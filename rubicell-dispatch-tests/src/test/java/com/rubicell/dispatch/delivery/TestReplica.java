package com.rubicell.dispatch.delivery;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.consensus.StateMachine;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.leader.DeliveryHost;
import com.rubicell.dispatch.delivery.leader.OpenDelivery;
import com.rubicell.dispatch.delivery.leader.RegionSetpoints;
import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.ShardMap;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.GatewayRegistration;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A dispatch replica reduced to what delivery needs. An instruction gives each battery its base
 * power plus its offset.
 */
public final class TestReplica implements StateMachine, DeliveryHost {
  static final int REGION_COUNT = 2;
  static final int CAPACITY_WATT_HOURS = 16_000;
  private static final int COMMAND_TYPE = 63;

  sealed interface Command permits Instruct, Move, WideResplit {}

  /** With an {@code instructionIndex} other than 0, it is a re-split of that instruction. */
  record Instruct(
      int regionIndex, int baseWatts, int durationMillis, long instructionIndex, byte[] heldOffsets)
      implements Command {
    Instruct(int regionIndex, int baseWatts, int durationMillis, long instructionIndex) {
      this(regionIndex, baseWatts, durationMillis, instructionIndex, new byte[0]);
    }

    Instruct(int regionIndex, int baseWatts, int durationMillis) {
      this(regionIndex, baseWatts, durationMillis, 0);
    }
  }

  /** Setpoints for region 0 whose delivery records cover {@code offsetCount} offsets. */
  record WideResplit(int offsetCount) implements Command {}

  /** Moves one battery to the spare offset at the end of region 1. */
  record Move(int batteryIndex) implements Command {}

  public final SimulatedEnvironment environment;
  final SimulatedDisk disk;
  final JournalReplica journal;
  final DeliveryCoordinator coordinator;
  private final DeliveryCluster cluster;
  private final byte[][] availability;
  private final byte[][] powerLimits;
  final Map<Long, DeliveryCounts> closedCounts = new TreeMap<>();

  private int movedBatteryIndex = -1;

  TestReplica(DeliveryCluster cluster, NodeId nodeId) {
    this.cluster = cluster;
    availability = new byte[REGION_COUNT][cluster.regionSize + 1];
    powerLimits = new byte[REGION_COUNT][cluster.regionSize + 1];
    environment = cluster.simulation.startNode(nodeId);
    disk = new SimulatedDisk(cluster.simulation);
    JournalReplica.format(disk, DeliveryCluster.SETTINGS, nodeId);
    disk.attach(environment);
    ReplicaOptions defaults =
        ReplicaOptions.createDefault(DeliveryCluster.SETTINGS, JournalIds.DISPATCH);
    journal =
        new JournalReplica(
            environment,
            DeliveryCluster.SETTINGS,
            new ReplicaOptions(
                defaults.journalId(),
                defaults.electionTimeoutNanos(),
                defaults.batchBytes(),
                defaults.maxPendingBytes(),
                /* snapshotIntervalBytes= */ Integer.MAX_VALUE,
                defaults.storage()),
            disk);
    coordinator = new DeliveryCoordinator(environment, DeliveryCluster.SETTINGS, journal, this);
    journal.start(this);
  }

  long appendCommand(Command command) {
    long index =
        journal
            .append(
                COMMAND_TYPE, EntryHeader.NO_PERIOD, RecordCodec.of(Command.class).encode(command))
            .index();
    if (command instanceof Instruct instruct && instruct.instructionIndex() == 0) {
      coordinator.announceInstruction(index, new int[] {instruct.regionIndex()});
    }
    return index;
  }

  DeliveryCounts getDelivery(long instructionIndex) {
    return closedCounts
        .getOrDefault(instructionIndex, DeliveryCounts.ZERO)
        .add(coordinator.getOpenDelivery(instructionIndex));
  }

  @Override
  public void applyEntry(Entry entry) {
    EntryHeader header = entry.header();
    coordinator.beginEntry(header);
    if (header.type() == COMMAND_TYPE) {
      applyCommand(header, RecordCodec.of(Command.class).decode(entry.payload()));
    } else if (entry.payload().length > 0) {
      switch (DispatchEntry.decode(entry).orElseThrow()) {
        case GatewayRegistration registration -> coordinator.applyRegistration(registration);
        case PowerLimitEntry changes ->
            changes.regions().forEach(region -> applyChanges(region, powerLimits));
        case OwnUseEntry _ -> {}
        case SparseDeliveryEntry delivery -> coordinator.applyDelivery(delivery);
        case AvailabilityEntry changes ->
            changes.regions().forEach(region -> applyChanges(region, availability));
        default -> throw new AssertionError("unexpected entry type " + header.type());
      }
    }
    coordinator.endEntry();
  }

  private static void applyChanges(RegionAvailability region, byte[][] states) {
    for (int i = 0; i < region.offsets().length; i++) {
      states[region.regionIndex()][region.offsets()[i]] = region.states()[i];
    }
  }

  private void applyCommand(EntryHeader header, Command command) {
    long index = header.index();
    switch (command) {
      case Instruct(
              int regionIndex,
              int baseWatts,
              int durationMillis,
              long instructionIndex,
              byte[] heldOffsets) -> {
        int[] watts =
            IntStream.range(baseWatts, baseWatts + getBatteryCount(regionIndex)).toArray();
        coordinator.setCurrentSetpoints(
            new RegionSetpoints(
                regionIndex,
                index,
                instructionIndex == 0 ? index : instructionIndex,
                header.timeMillis(),
                new int[] {0, durationMillis},
                /* isStop= */ false,
                watts.length,
                new byte[2],
                heldOffsets,
                () -> List.of(IntColumn.createSelector(IntColumn.encode(watts)))));
        if (instructionIndex == 0) {
          coordinator.awaitBarrier(
              index,
              new int[] {regionIndex},
              wait -> cluster.recordAcknowledgement(regionIndex, index, wait));
        }
      }
      case WideResplit(int offsetCount) ->
          coordinator.setCurrentSetpoints(
              new RegionSetpoints(
                  0,
                  index,
                  index,
                  header.timeMillis(),
                  new int[] {0, 60_000},
                  /* isStop= */ false,
                  offsetCount,
                  new byte[2],
                  new byte[0],
                  () ->
                      List.of(
                          IntColumn.createSelector(
                              IntColumn.encode(new int[cluster.regionSize])))));
      case Move(int batteryIndex) -> {
        movedBatteryIndex = batteryIndex;
        coordinator.invalidateBatteries(new int[] {batteryIndex}, /* endsSession= */ true);
      }
    }
  }

  @Override
  public void handleLeadershipGained(long term) {
    coordinator.onLeadershipGained();
  }

  @Override
  public void handleLeadershipLost() {
    coordinator.onLeadershipLost();
  }

  @Override
  public DeferredEncoding captureSnapshot() {
    throw new AssertionError("the journal reached its snapshot threshold");
  }

  @Override
  public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshot) {
    throw new AssertionError("no snapshot was captured");
  }

  @Override
  public Optional<BatteryEnrolment> findBattery(String batteryId) {
    int index = Integer.parseInt(batteryId);
    if (index >= REGION_COUNT * cluster.regionSize) {
      return Optional.empty();
    }
    boolean isMoved = index == movedBatteryIndex;
    return Optional.of(
        new BatteryEnrolment(
            index,
            isMoved ? 1 : index / cluster.regionSize,
            isMoved ? cluster.regionSize : index % cluster.regionSize,
            0,
            5000,
            5000,
            CAPACITY_WATT_HOURS,
            0,
            0,
            BatteryEnrolment.NOT_RETIRED,
            false,
            "",
            List.of(),
            OwnUseTable.NO_OUTPUT));
  }

  @Override
  public BatteryEnrolment getEnrolment(int batteryIndex) {
    return findBattery(Integer.toString(batteryIndex)).orElseThrow();
  }

  @Override
  public ShardMap getShardMap() {
    return ShardMap.EMPTY;
  }

  @Override
  public int getRegionCount() {
    return REGION_COUNT;
  }

  @Override
  public int getBatteryCount(int regionIndex) {
    return cluster.regionSize + (regionIndex == 1 && movedBatteryIndex >= 0 ? 1 : 0);
  }

  @Override
  public byte[] getAvailability(int regionIndex) {
    return availability[regionIndex];
  }

  @Override
  public OwnUseTable getOwnUse(int regionIndex) {
    return new OwnUseTable();
  }

  @Override
  public byte[] getPowerLimits(int regionIndex) {
    return powerLimits[regionIndex];
  }

  @Override
  public BitSet getReachableOffsets(int regionIndex) {
    byte[] states = getAvailability(regionIndex);
    BitSet offsets = new BitSet();
    for (int offset = 0; offset < states.length; offset++) {
      offsets.set(
          offset, RegionAvailability.getCategory(states[offset]) > RegionAvailability.SLOW_LINK);
    }
    return offsets;
  }

  @Override
  public BitSet getVacatedOffsets(int regionIndex) {
    return new BitSet();
  }

  @Override
  public void handleDeliveryRecord(OpenDelivery delivery, SparseDeliveryEntry.Region record) {}

  @Override
  public boolean hasLevelInForce(int regionIndex, long timeMillis) {
    return true;
  }

  @Override
  public void addClosedDelivery(long instructionIndex, DeliveryCounts counts) {
    closedCounts.merge(instructionIndex, counts, DeliveryCounts::add);
  }
}
