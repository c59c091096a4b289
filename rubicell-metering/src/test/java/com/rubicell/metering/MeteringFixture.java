package com.rubicell.metering;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Two real shards and one uploader. A battery's shard is its index modulo 2. */
final class MeteringFixture implements EnrolmentView, UploadListener {
  ShardMap shardMap = ShardMap.EMPTY;

  static final int PERIOD_SECONDS = 1800;
  static final long START_SECOND = Simulation.START_TIME_MILLIS / 1000;
  static final int RETIRED_BATTERY_INDEX = 100_000;
  static final long ENROLLED_SECOND = START_SECOND - Duration.ofDays(1000).toSeconds();

  static final Duration TIMEOUT = Duration.ofSeconds(60);

  static final ClusterSettings SETTINGS =
      new ClusterSettings("test", 1, 3, 2, 3, PERIOD_SECONDS, 60, 60, 0, 250, 15, 60);

  record Reading(int batteryIndex, long second, int energyJoules) {}

  private record Enrolment(int batteryIndex) implements ReadingEnrolment {
    @Override
    public int shard() {
      return batteryIndex % 2;
    }

    @Override
    public long enrolmentSecond() {
      return ENROLLED_SECOND;
    }

    @Override
    public long retirementSecond() {
      return batteryIndex == RETIRED_BATTERY_INDEX ? START_SECOND : Long.MAX_VALUE;
    }

    @Override
    public int getRatedWatts(long second, boolean isImport) {
      return isImport ? 3000 : 5000;
    }
  }

  final Simulation simulation = new Simulation(1);
  final List<Long> committedTokens = new ArrayList<>();
  final List<ReadingRefusal> refusals = new ArrayList<>();
  final ReadingUploader uploader;

  private final Map<NodeId, JournalReplica> replicas = new TreeMap<>();
  private final Map<NodeId, SimulatedDisk> disks = new TreeMap<>();
  private long nextToken;
  int deferredCount;
  long lastDueSecond = Long.MAX_VALUE;

  MeteringFixture() {
    for (int shard = 0; shard < SETTINGS.meteringShardCount(); shard++) {
      for (NodeId nodeId : SETTINGS.getMeteringReplicas(shard)) {
        disks.put(nodeId, new SimulatedDisk(simulation));
        JournalReplica.format(disks.get(nodeId), SETTINGS, nodeId);
      }
    }
    restartAllReplicas();
    SimulatedEnvironment gateway = simulation.startNode(NodeId.of(NodeRole.GATEWAY, 0));
    uploader =
        new ReadingUploader(gateway, SETTINGS, new LeaderTracker(gateway, SETTINGS), this, this);
  }

  void restartAllReplicas() {
    disks.keySet().forEach(this::restartReplica);
  }

  void losePower() {
    disks.forEach(
        (nodeId, disk) -> {
          simulation.startNode(nodeId).crash();
          disk.losePower();
        });
    restartAllReplicas();
  }

  void restartWithEmptyDisk(NodeId nodeId) {
    disks.put(nodeId, new SimulatedDisk(simulation));
    restartReplica(nodeId);
  }

  private void restartReplica(NodeId nodeId) {
    SimulatedEnvironment environment = simulation.startNode(nodeId);
    SimulatedDisk disk = getDisk(nodeId);
    disk.attach(environment);
    var options = ReplicaOptions.createSmall(SETTINGS, JournalIds.forReplica(nodeId));
    var replica = new JournalReplica(environment, SETTINGS, options, disk);
    replica.start(
        new MeteringStateMachine(environment, SETTINGS, replica, disk, /* maxGapCount= */ 64));
    replicas.put(nodeId, replica);
  }

  SimulatedDisk getDisk(NodeId nodeId) {
    return disks.get(nodeId);
  }

  JournalReplica getReplica(NodeId nodeId) {
    return replicas.get(nodeId);
  }

  NodeId waitForLeader(int shard) {
    simulation.runUntil(() -> listLeaders(shard).size() == 1, TIMEOUT);
    return listLeaders(shard).getFirst();
  }

  long submitReadings(boolean backlog, List<Reading> readings) {
    uploader.beginSubmission(++nextToken, backlog, /* defersOnStall= */ false, lastDueSecond);
    for (Reading reading : readings) {
      ReadingOutcome outcome =
          uploader.addReading(
              new Enrolment(reading.batteryIndex()), reading.second(), reading.energyJoules(), 0);
      if (outcome == ReadingOutcome.UNDECIDED || outcome == ReadingOutcome.SHARD_UNAVAILABLE) {
        deferredCount++;
      }
    }
    uploader.endSubmission();
    return nextToken;
  }

  void commitReadings(List<Reading> readings) {
    waitForCommit(submitReadings(false, readings));
  }

  void waitForCommit(long token) {
    simulation.runUntil(() -> committedTokens.contains(token), TIMEOUT);
  }

  List<Entry> readEntries(int shard) {
    JournalReplica leader = replicas.get(waitForLeader(shard));
    List<Entry> entries = new ArrayList<>();
    while (entries.size() < leader.getStatus().commitIndex()) {
      int entryCount = entries.size();
      leader.readEntries(entryCount + 1L, 1 << 20, entries::addAll);
      simulation.runUntil(() -> entries.size() > entryCount, TIMEOUT);
    }
    return entries;
  }

  List<Reading> readJournal(int shard) {
    return readBatches(shard, _ -> true);
  }

  List<Reading> readBatches(int shard, Predicate<ReadingBatch> filter) {
    List<Reading> readings = new ArrayList<>();
    var batch = new ReadingBatch();
    for (Entry entry : readEntries(shard)) {
      if (entry.header().type() == ReadingBatch.ENTRY_TYPE) {
        batch.decode(entry.payload(), PERIOD_SECONDS);
        for (int row = 0; filter.test(batch) && row < batch.getReadingCount(); row++) {
          long second = entry.header().period() * PERIOD_SECONDS + batch.getSecondOffsets()[row];
          readings.add(
              new Reading(batch.getBatteryIndexes()[row], second, batch.getEnergyJoules()[row]));
        }
      }
    }
    return readings;
  }

  List<NodeId> listLeaders(int shard) {
    return SETTINGS.getMeteringReplicas(shard).stream()
        .filter(nodeId -> replicas.get(nodeId).isLeader())
        .toList();
  }

  @Override
  public long getJournalTimeMillis() {
    return simulation.getTimeMillis();
  }

  @Override
  public ShardMap getShardMap() {
    return shardMap;
  }

  @Override
  public long getConfirmedTimeMillis() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isJournalTimeAdvancing() {
    return true;
  }

  @Override
  public boolean deferStalledReading(long token, boolean backlog) {
    return false;
  }

  @Override
  public boolean isFirstTransmission(long token) {
    return true;
  }

  @Override
  public void handleReadingConflict(int batteryIndex) {}

  @Override
  public void handleReadingRefused(
      long token, int batteryIndex, long second, ReadingRefusal reason) {
    refusals.add(reason);
  }

  @Override
  public void handleReadingsCommitted(long token) {
    committedTokens.add(token);
  }
}
