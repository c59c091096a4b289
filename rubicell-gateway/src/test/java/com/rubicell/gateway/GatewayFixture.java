package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.fail;

import com.rubicell.consensus.EntryListener;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.metering.quarantine.QuarantineRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.Revocations;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A gateway with real dispatch and metering replicas, in simulated time. Battery b1 connects
 * itself, b2 and b3 belong to hub h1, and b4 to hub h2. All are in one region. Instructions address
 * the whole fleet.
 */
final class GatewayFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(20);
  static final NodeId GATEWAY = NodeId.parse("gateway-0");
  static final NodeId SECOND_GATEWAY = NodeId.parse("gateway-1");

  final Simulation simulation = new Simulation(1);
  final ClusterSettings settings;
  final Gateway gateway;

  private final Map<NodeId, SimulatedEnvironment> environments = new HashMap<>();
  private final Map<NodeId, SimulatedDisk> disks = new HashMap<>();
  private final Map<NodeId, JournalReplica> replicas = new HashMap<>();
  private final Map<NodeId, MeteringStateMachine> shardStates = new HashMap<>();
  private final DispatchClient client;
  private int subscriberCount;

  GatewayFixture() {
    this(/* shardCount= */ 1, /* periodSeconds= */ 1800);
  }

  GatewayFixture(int shardCount, int periodSeconds) {
    long startSecond = Simulation.START_TIME_MILLIS / 1000 - 2L * periodSeconds;
    settings =
        new ClusterSettings(
            "test", 1, 3, shardCount, 3, periodSeconds, 60, 60, startSecond, 250, 15, 60);
    for (int journalId = 0; journalId <= shardCount; journalId++) {
      JournalIds.getReplicas(settings, journalId).forEach(this::startReplica);
    }
    gateway = startGateway(GATEWAY);
    Environment api = simulation.startNode(NodeId.parse("api-0"));
    client = new DispatchClient(api, settings, new LeaderTracker(api, settings));
    simulation.runUntil(() -> gateway.getDelivery().isReady() && client.hasQuorum(), TIMEOUT);
    importRows(
        createRow("b1", ""), createRow("b2", "h1"), createRow("b3", "h1"), createRow("b4", "h2"));
    journalOwnUse(0, 0, 4);
    simulation.runFor(Duration.ofSeconds(1));
  }

  static FleetImportPart.Row createRow(String batteryId, String hubId) {
    return new FleetImportPart.Row(
        batteryId, "north", new BatteryRating(5000, 5000, 13_500, hubId));
  }

  /** Starts or restarts a gateway other than {@link #gateway}. */
  Gateway startSecondGateway() {
    Gateway second = startGateway(SECOND_GATEWAY);
    simulation.runUntil(second::hasStarted, TIMEOUT);
    return second;
  }

  private Gateway startGateway(NodeId nodeId) {
    environments.put(nodeId, simulation.startNode(nodeId));
    return new Gateway(
        getEnvironment(nodeId),
        settings,
        new Revocations(),
        () -> List.of(GATEWAY, SECOND_GATEWAY));
  }

  long getSecond() {
    return simulation.getTimeMillis() / 1000;
  }

  void importRows(FleetImportPart.Row... rows) {
    appendEntry(
        new FleetImportPart(
            "administrator:test",
            simulation.getRandom().nextLong(),
            0,
            1,
            Optional.of(settings.settlementStartSecond()),
            true,
            List.of(rows)));
  }

  /** Lets the batteries become available with their first status, as after an earlier session. */
  void journalOwnUse(int regionIndex, int startOffset, int endOffset) {
    int[] offsets = IntStream.range(startOffset, endOffset).toArray();
    var values =
        OwnUseEntry.Region.encodeRows(
            regionIndex, offsets, new int[offsets.length], offsets.length);
    var entry = new OwnUseEntry(List.of(values));
    replicas
        .get(waitForDispatchLeader())
        .append(entry.getType(), entry.getHeaderPeriod(), entry.encode());
  }

  void appendEntry(DispatchEntry entry) {
    runCommand(new DispatchRequest.Append(entry));
  }

  void runCommand(DispatchRequest.Command command) {
    Optional<DispatchReply.CommandResult> result =
        awaitResult(callback -> client.sendCommand(command, callback));
    assertFalse(result.orElseThrow() instanceof DispatchReply.Rejected, result::toString);
  }

  DispatchReply.Outcome dispatchPower(long watts) {
    var instruction =
        new InstructionRequest(
            "i" + simulation.getElapsedNanos(),
            simulation.getTimeMillis(),
            List.of(),
            0,
            Optional.empty(),
            new int[] {0, 60_000},
            new long[] {watts, watts});
    return awaitResult(
        callback ->
            client.submitInstruction(
                new DispatchRequest.Submit("operator:test", instruction, Optional.empty()),
                callback));
  }

  <R extends DispatchReply> R sendQuery(DispatchRequest.Query query, Class<R> replyType) {
    return this.<Optional<R>>awaitResult(callback -> client.sendQuery(query, replyType, callback))
        .orElseThrow();
  }

  SimulatedEnvironment getEnvironment(NodeId nodeId) {
    return environments.get(nodeId);
  }

  /** Leaves foreign readings held in the gateway, as when the quarantine is full. */
  void cutOffQuarantine() {
    simulation.getNetwork().addFilter((_, _, message) -> !(message instanceof QuarantineRequest));
  }

  /** Returns the number of readings in the quarantine of a replica of shard 0. */
  int countQuarantinedReadings(NodeId replica) {
    return shardStates.get(replica).getQuarantine().getReadingCount();
  }

  void pauseNodes(List<NodeId> nodeIds) {
    nodeIds.forEach(nodeId -> getEnvironment(nodeId).pause());
  }

  void resumeNodes(List<NodeId> nodeIds) {
    nodeIds.forEach(nodeId -> getEnvironment(nodeId).resume());
  }

  NodeId waitForDispatchLeader() {
    Supplier<Optional<NodeId>> leader =
        () ->
            settings.getDispatchReplicas().stream()
                .filter(node -> replicas.get(node).isLeader())
                .findFirst();
    simulation.runUntil(() -> leader.get().isPresent(), TIMEOUT);
    return leader.get().orElseThrow();
  }

  <E extends DispatchEvent> List<E> listEvents(Class<E> type) {
    return sendQuery(
            new DispatchRequest.ListEvents(Optional.empty(), 100), DispatchReply.Events.class)
        .events()
        .stream()
        .map(DispatchReply.EventStatus::event)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /** Returns a list to which each later dispatch entry of {@code type} is added. */
  <E extends DispatchEntry> List<E> collectEntries(Class<E> type) {
    List<E> payloads = new ArrayList<>();
    subscribeToJournal(
        JournalIds.DISPATCH,
        replicas.get(waitForDispatchLeader()).getNextIndex(),
        entry ->
            DispatchEntry.decode(entry)
                .filter(type::isInstance)
                .map(type::cast)
                .ifPresent(payloads::add));
    return payloads;
  }

  /** Returns a list to which the energy of each reading in any shard's batches is added. */
  List<Integer> collectBatchedEnergies() {
    List<Integer> energies = new ArrayList<>();
    var batch = new ReadingBatch();
    for (int shard = 0; shard < settings.meteringShardCount(); shard++) {
      subscribeToJournal(
          JournalIds.forShard(shard),
          1,
          entry -> {
            if (entry.header().type() == ReadingBatch.ENTRY_TYPE) {
              batch.decode(entry.payload(), settings.periodSeconds());
              Arrays.stream(batch.getEnergyJoules(), 0, batch.getReadingCount())
                  .forEach(energies::add);
            }
          });
    }
    return energies;
  }

  private void subscribeToJournal(int journalId, long firstIndex, Consumer<Entry> consumer) {
    var listener =
        new EntryListener() {
          @Override
          public void handleEntry(Entry entry) {
            consumer.accept(entry);
          }

          @Override
          public void handleDeletedPrefix(long firstAvailableIndex) {
            fail("the journal starts at index " + firstAvailableIndex);
          }
        };
    new JournalSubscriber(
            simulation.startNode(NodeId.parse("settler-" + subscriberCount++)), settings)
        .subscribe(journalId, firstIndex, listener);
  }

  private <T> T awaitResult(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  private void startReplica(NodeId nodeId) {
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, settings, nodeId);
    disks.put(nodeId, disk);
    restartReplica(nodeId, /* wallClockOffsetMillis= */ 0);
  }

  void restartReplica(NodeId nodeId, long wallClockOffsetMillis) {
    SimulatedEnvironment environment = simulation.startNode(nodeId);
    environment.setWallClockOffsetMillis(wallClockOffsetMillis);
    environments.put(nodeId, environment);
    int journalId = JournalIds.forReplica(nodeId);
    SimulatedDisk disk = disks.get(nodeId);
    disk.attach(environment);
    var replica =
        new JournalReplica(
            environment, settings, ReplicaOptions.createSmall(settings, journalId), disk);
    replicas.put(nodeId, replica);
    if (journalId == JournalIds.DISPATCH) {
      replica.start(new DispatchReplica(environment, settings, replica));
    } else {
      shardStates.put(nodeId, new MeteringStateMachine(environment, settings, replica));
      replica.start(shardStates.get(nodeId));
    }
  }
}
