package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.CommandResult;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.BatterySink;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three dispatch replicas, an api node and a gateway with directly attached batteries, in simulated
 * time.
 */
public final class DispatchFixture implements BatterySink {
  static final int PERIOD_SECONDS = 30;
  public static final ClusterSettings SETTINGS =
      new ClusterSettings(
          "test",
          1,
          3,
          2,
          3,
          PERIOD_SECONDS,
          5,
          5,
          Simulation.START_TIME_MILLIS / 1000,
          250,
          15,
          60);
  static final BatteryRating RATING = new BatteryRating(4_000, 5_000, 16_000, "");
  static final NodeId API = NodeId.of(NodeRole.API, 0);
  private static final List<NodeId> GATEWAYS =
      IntStream.range(0, 3).mapToObj(index -> NodeId.of(NodeRole.GATEWAY, index)).toList();

  final Simulation simulation;
  final DispatchClient client;
  int confirmationDelayMillis = 1;
  boolean dropsSetpoints;
  boolean dropsRenewals;

  /** The answer of each battery that refuses all setpoints. */
  final Map<BatteryState, ConfirmationResult> refusalByState = new HashMap<>();

  /**
   * Whether renewals follow each connection's phase in a 3 s cycle of PUBACKs, as on a real
   * gateway.
   */
  boolean batchesAcknowledgements;

  /** Applies to the replicas that start from now on. */
  int firstAlgorithmVersion;

  /** The gateway of later connections. */
  Gateway gateway;

  private final Map<NodeId, Replica> replicas = new TreeMap<>();
  private final List<AttachedBattery> batteries = new ArrayList<>();
  private final Map<String, AttachedBattery> batteryById = new TreeMap<>();

  record Replica(
      SimulatedEnvironment environment,
      JournalReplica journal,
      DispatchReplica stateMachine,
      SimulatedDisk disk) {}

  record Gateway(SimulatedEnvironment environment, GatewayDelivery delivery) {}

  private record AttachedBattery(
      BatteryState state, Gateway gateway, BatterySession session, Cancellable statusTask) {}

  private interface Reporter {
    void sendReport(GatewayDelivery delivery, BatterySession session, BatteryState state);
  }

  DispatchFixture(long seed) {
    this(seed, Ruleset.LATEST_ALGORITHM_VERSION);
  }

  DispatchFixture(long seed, int firstAlgorithmVersion) {
    this(
        new Simulation(seed),
        (nodeId, disk) -> JournalReplica.format(disk, SETTINGS, nodeId),
        firstAlgorithmVersion);
  }

  DispatchFixture(Simulation simulation, BiConsumer<NodeId, SimulatedDisk> diskInitializer) {
    this(simulation, diskInitializer, Ruleset.LATEST_ALGORITHM_VERSION);
  }

  private DispatchFixture(
      Simulation simulation,
      BiConsumer<NodeId, SimulatedDisk> diskInitializer,
      int firstAlgorithmVersion) {
    this.simulation = simulation;
    this.firstAlgorithmVersion = firstAlgorithmVersion;
    for (NodeId nodeId : SETTINGS.getDispatchReplicas()) {
      var disk = new SimulatedDisk(simulation);
      diskInitializer.accept(nodeId, disk);
      startReplica(nodeId, disk);
    }
    gateway = startGateway(0);
    client = startClient(API);
  }

  /** The new gateway has no sessions, and knows nothing of earlier ones. */
  void restartGateway() {
    gateway.environment().crash();
    gateway = startGateway(0);
  }

  /** Starts a second gateway, and returns a task that makes later connections use it. */
  Runnable startSecondGateway() {
    Gateway second = startGateway(1);
    return () -> gateway = second;
  }

  /** Ends the battery's reports without closing its session, as a lost link does. */
  void silenceBattery(String batteryId) {
    batteryById.remove(batteryId).statusTask().cancel();
  }

  Gateway startGateway(int index) {
    SimulatedEnvironment environment = simulation.startNode(GATEWAYS.get(index));
    return new Gateway(
        environment,
        new GatewayDelivery(
            environment, SETTINGS, new LeaderTracker(environment, SETTINGS), this, () -> GATEWAYS));
  }

  /**
   * Creates a fixture with the half-charged batteries north-0 to north-9 and south-0 to south-9.
   */
  static DispatchFixture createWithFleet(long seed) {
    return createWithFleet(seed, Ruleset.LATEST_ALGORITHM_VERSION);
  }

  static DispatchFixture createWithFleet(long seed, int firstAlgorithmVersion) {
    var fixture = new DispatchFixture(seed, firstAlgorithmVersion);
    List<FleetImportPart.Row> rows =
        Stream.concat(createRows("north", 10).stream(), createRows("south", 10).stream()).toList();
    assertInstanceOf(DispatchReply.Imported.class, fixture.importRows(rows, false));
    fixture.journalNoOutput(2, 10);
    rows.forEach(row -> fixture.connectBattery(row.batteryId(), 8_000));
    fixture.runForMillis(3_000);
    return fixture;
  }

  /** Journals what a gateway would report in place of {@link #assumeNoOutput}. */
  private void journalNoOutput(int regionCount, int regionSize) {
    int[] offsets = IntStream.range(0, regionSize).toArray();
    int[] values = IntStream.of(offsets).map(_ -> OwnUseTable.NO_OUTPUT).toArray();
    var entry =
        new OwnUseEntry(
            IntStream.range(0, regionCount)
                .mapToObj(
                    index -> OwnUseEntry.Region.encodeRows(index, offsets, values, regionSize))
                .toList());
    awaitLeader().journal().append(entry.getType(), entry.getHeaderPeriod(), entry.encode());
  }

  static List<FleetImportPart.Row> createRows(String regionId, int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(i -> new FleetImportPart.Row(regionId + "-" + i, regionId, RATING))
        .toList();
  }

  DispatchClient startClient(NodeId nodeId) {
    SimulatedEnvironment environment = simulation.startNode(nodeId);
    var started =
        new DispatchClient(environment, SETTINGS, new LeaderTracker(environment, SETTINGS));
    simulation.runUntil(started::hasQuorum, Duration.ofSeconds(5));
    return started;
  }

  void startReplica(NodeId nodeId, SimulatedDisk disk) {
    SimulatedEnvironment environment = simulation.startNode(nodeId);
    disk.attach(environment);
    var journal =
        new JournalReplica(
            environment, SETTINGS, ReplicaOptions.createSmall(SETTINGS, JournalIds.DISPATCH), disk);
    var stateMachine = new DispatchReplica(environment, SETTINGS, journal, firstAlgorithmVersion);
    journal.start(stateMachine);
    replicas.put(nodeId, new Replica(environment, journal, stateMachine, disk));
  }

  void restartReplica(Replica replica) {
    replica.environment().crash();
    startReplica(replica.environment().getNodeId(), replica.disk());
    runForMillis(1_000);
  }

  List<Replica> getReplicas() {
    return List.copyOf(replicas.values());
  }

  Replica awaitLeader() {
    Supplier<Optional<Replica>> leader =
        () ->
            replicas.values().stream()
                .filter(
                    replica ->
                        replica.journal().isLeader()
                            && !replica.environment().isPaused()
                            && !replica.environment().isCrashed())
                .findFirst();
    simulation.runUntil(() -> leader.get().isPresent(), Duration.ofSeconds(5));
    return leader.get().orElseThrow();
  }

  void runForMillis(long durationMillis) {
    simulation.runFor(Duration.ofMillis(durationMillis));
  }

  void runOverloaded(int durationMillis) {
    var journal = awaitLeader().journal();
    var filler = new BatteryExclusion("x".repeat(20_000), false, new int[0]);
    var _ =
        simulation.tryRunUntil(
            () -> {
              while (journal.getAdmission() == Admission.OPEN) {
                journal.append(filler.getType(), filler.getHeaderPeriod(), filler.encode());
              }
              return false;
            },
            Duration.ofMillis(durationMillis));
  }

  InstructionRequest createRequest(String instructionId, long watts, String... regionIds) {
    return InstructionRequest.createConstant(
        instructionId, simulation.getTimeMillis(), List.of(regionIds), 100_000, watts, 600);
  }

  CompletableFuture<Outcome> startSubmission(InstructionRequest request, Optional<String> afterId) {
    var outcome = new CompletableFuture<Outcome>();
    client.submitInstruction(
        new DispatchRequest.Submit("operator:test", request, afterId),
        value -> assertTrue(outcome.complete(value), "the callback ran twice"));
    return outcome;
  }

  Outcome submitRequest(InstructionRequest request) {
    return awaitResult(startSubmission(request, Optional.empty()));
  }

  DispatchReply.Accepted requireAccepted(InstructionRequest request) {
    Outcome outcome = submitRequest(request);
    return assertInstanceOf(DispatchReply.Accepted.class, outcome, outcome::toString);
  }

  CompletableFuture<Optional<CommandResult>> startCommand(
      DispatchClient sender, DispatchRequest.Command command) {
    var result = new CompletableFuture<Optional<CommandResult>>();
    sender.sendCommand(command, result::complete);
    return result;
  }

  CommandResult runCommand(DispatchRequest.Command command) {
    return awaitResult(startCommand(client, command)).orElseThrow();
  }

  CommandResult appendEntry(DispatchEntry entry) {
    return runCommand(new DispatchRequest.Append(entry));
  }

  CommandResult importRows(List<FleetImportPart.Row> rows, boolean allowChanges) {
    return appendEntry(
        new FleetImportPart(
            "administrator:test",
            simulation.getRandom().nextLong(),
            0,
            1,
            Optional.empty(),
            allowChanges,
            rows));
  }

  /** Enrols or changes {@code batteryCount} batteries, which may exceed one part of an import. */
  void importRegion(String regionId, int batteryCount, BatteryRating rating) {
    for (int first = 0; first < batteryCount; first += FleetImportPart.MAX_ROW_COUNT) {
      List<FleetImportPart.Row> rows =
          IntStream.range(first, Math.min(batteryCount, first + FleetImportPart.MAX_ROW_COUNT))
              .mapToObj(i -> new FleetImportPart.Row(regionId + "-" + i, regionId, rating))
              .toList();
      assertInstanceOf(DispatchReply.Imported.class, importRows(rows, true));
    }
  }

  <R extends DispatchReply> R runQuery(DispatchRequest.Query query, Class<R> replyType) {
    var reply = new CompletableFuture<Optional<R>>();
    client.sendQuery(query, replyType, reply::complete);
    return awaitResult(reply).orElseThrow();
  }

  /** Returns the leader's committed entries. */
  List<Entry> readEntries() {
    JournalReplica journal = awaitLeader().journal();
    List<Entry> entries = new ArrayList<>();
    long lastIndex = journal.getStatus().commitIndex();
    while (entries.size() < lastIndex) {
      var batch = new CompletableFuture<List<Entry>>();
      journal.readEntries(entries.size() + 1L, 1 << 20, batch::complete);
      entries.addAll(awaitResult(batch));
    }
    return entries;
  }

  /** Returns the last measured baseline in the journal for the first region and this period. */
  Optional<Long> findJournaledBaselineWatts() {
    long period = simulation.getTimeMillis() / 1000 / PERIOD_SECONDS;
    return readEntries().stream()
        .flatMap(entry -> DispatchEntry.decode(entry).stream())
        .flatMap(
            entry ->
                entry instanceof MeasuredBaseline baseline && baseline.period() == period
                    ? baseline.regions().stream()
                    : Stream.empty())
        .filter(measurement -> measurement.regionIndex() == 0)
        .map(MeasuredBaseline.Measurement::watts)
        .reduce((_, later) -> later);
  }

  List<DispatchReply.EventStatus> listEvents() {
    return runQuery(
            new DispatchRequest.ListEvents(Optional.of(0L), 1000), DispatchReply.Events.class)
        .events();
  }

  List<DispatchReply.RegionStatus> listRegions() {
    return runQuery(new DispatchRequest.GetFleet(600), DispatchReply.FleetStatus.class).regions();
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    simulation.runUntil(result::isDone, Duration.ofSeconds(60));
    return result.join();
  }

  /** Connects a battery that has just started, and sends no readings. */
  void connectBattery(String batteryId, int chargeWattHours) {
    connectBattery(
        batteryId,
        new BatteryState(simulation.getRandom().nextLong()),
        200,
        this::assumeNoOutput,
        (delivery, session, state) ->
            delivery.recordStatus(
                session,
                state.getBootId(),
                getUptimeMillis(),
                chargeWattHours,
                StatusExtension.NONE));
  }

  /** Connects a battery that reports its output each second. */
  void connectInverter(String batteryId, TestInverter inverter) {
    connectBattery(
        batteryId,
        inverter.state,
        1000,
        UnaryOperator.identity(),
        (delivery, session, state) -> {
          delivery.recordStatus(
              session,
              state.getBootId(),
              getUptimeMillis(),
              inverter.chargeWattHours,
              inverter.extension);
          int joules = inverter.advanceSecond(getUptimeMillis());
          if (inverter.sendsReadings) {
            long second = simulation.getTimeMillis() / 1000 - 1;
            long instructionIndex = state.getInstructionIndex(getUptimeMillis());
            inverter.unsentReadings.addLast(
                () -> delivery.recordReading(session, second, joules, instructionIndex));
          }
          while (inverter.unsentReadings.size() > inverter.readingDelaySeconds) {
            inverter.unsentReadings.removeFirst().run();
          }
        });
  }

  /** Skips the 7 s for which a gateway awaits the readings of a battery that is new. */
  private BatteryEnrolment assumeNoOutput(BatteryEnrolment enrolment) {
    return new BatteryEnrolment(
        enrolment.batteryIndex(),
        enrolment.regionIndex(),
        enrolment.regionOffset(),
        enrolment.shard(),
        enrolment.maxChargeWatts(),
        enrolment.maxDischargeWatts(),
        enrolment.capacityWattHours(),
        enrolment.reserveWattHours(),
        enrolment.enrolmentSecond(),
        enrolment.retirementSecond(),
        enrolment.isRetirementPending(),
        enrolment.hubId(),
        enrolment.formerRatings(),
        Math.max(enrolment.ownUse(), OwnUseTable.NO_OUTPUT));
  }

  private void connectBattery(
      String batteryId,
      BatteryState state,
      int reportIntervalMillis,
      UnaryOperator<BatteryEnrolment> enrolmentMapper,
      Reporter reporter) {
    disconnectBattery(batteryId);
    Gateway target = gateway;
    target
        .delivery()
        .lookUpBattery(
            batteryId,
            enrolment -> {
              BatterySession session =
                  target
                      .delivery()
                      .attach(enrolmentMapper.apply(enrolment.orElseThrow()), batteries.size());
              var battery =
                  new AttachedBattery(
                      state,
                      target,
                      session,
                      target
                          .environment()
                          .scheduleRepeating(
                              reportIntervalMillis * 1_000_000L,
                              () -> reporter.sendReport(target.delivery(), session, state)));
              batteries.add(battery);
              batteryById.put(batteryId, battery);
            });
  }

  void disconnectBattery(String batteryId) {
    AttachedBattery battery = batteryById.remove(batteryId);
    if (battery != null) {
      battery.statusTask().cancel();
      battery.gateway().delivery().detach(battery.session());
    }
  }

  /** Returns the power of the connected batteries whose ids start with {@code idPrefix}. */
  long sumPowerWatts(String idPrefix) {
    return batteryById.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(idPrefix))
        .mapToLong(entry -> entry.getValue().state().getPowerWatts(getUptimeMillis()))
        .sum();
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView view) {
    if (dropsSetpoints) {
      return true;
    }
    var setpoint = new MutableSetpoint();
    setpoint.copyFrom(view);
    BatteryState state = batteries.get(session.getHandle()).state();
    ConfirmationResult result =
        refusalByState.containsKey(state)
            ? refusalByState.get(state)
            : state.applySetpoint(setpoint, getUptimeMillis());
    getGateway(session)
        .environment()
        .schedule(
            confirmationDelayMillis * 1_000_000L,
            () ->
                getGateway(session)
                    .delivery()
                    .recordConfirmation(
                        session,
                        setpoint.bootId(),
                        setpoint.setpointIndex(),
                        setpoint.applyByUptimeMillis(),
                        result));
    return true;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    if (!dropsRenewals
        && !batteries.get(session.getHandle()).state().renewLease(renewal, getUptimeMillis())) {
      getGateway(session)
          .environment()
          .schedule(
              confirmationDelayMillis * 1_000_000L,
              () ->
                  getGateway(session)
                      .delivery()
                      .recordConfirmation(
                          session,
                          renewal.bootId(),
                          renewal.setpointIndex(),
                          renewal.holdUntilUptimeMillis(),
                          ConfirmationResult.EXPIRED));
    }
  }

  @Override
  public boolean isWriteImminent(BatterySession session) {
    return batchesAcknowledgements && (session.getHandle() + getUptimeMillis() / 1000) % 3 == 0;
  }

  @Override
  public void flush() {}

  @Override
  public void closeSession(BatterySession session, String reason) {
    batteryById.entrySet().stream()
        .filter(entry -> entry.getValue().session().equals(session))
        .map(Map.Entry::getKey)
        .findFirst()
        .ifPresent(
            batteryId ->
                getGateway(session).environment().execute(() -> disconnectBattery(batteryId)));
  }

  private Gateway getGateway(BatterySession session) {
    return batteries.get(session.getHandle()).gateway();
  }

  long getUptimeMillis() {
    return simulation.getElapsedNanos() / 1_000_000;
  }
}
