package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.dispatch.split.SplitWarmUp;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.BatterySink;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.node.memory.MemoryCluster;
import com.rubicell.node.memory.MemoryDisk;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Runs a small cluster in memory and in simulated time, so that the JVM links and compiles the code
 * of elections and of the leader. A follower would otherwise first run that code during a failover.
 * The cluster shares no state with the real replica. journal/failover.md has the measured gain.
 */
final class DispatchWarmUp implements BatterySink {
  static final int INSTRUCTION_COUNT = 600;
  private static final int BURST_SIZE = 40;
  private static final Duration INSTRUCTION_INTERVAL = Duration.ofMillis(2);

  /** Long enough for the leader to close the deliveries and to check for re-splits. */
  private static final Duration BURST_GAP = Duration.ofMillis(600);

  private static final int REGION_COUNT = 5;
  private static final int BATTERIES_PER_REGION = 400;
  private static final long BOOT_ID = 1;
  private static final String CALLER = "warm-up";
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          CALLER, 1, 3, 1, 3, 5, 1, 5, MemoryCluster.START_TIME_MILLIS / 1000, 250, 15, 60);

  /** Leaves entries uncommitted at a failover. */
  private static final long MESSAGE_DELAY_NANOS = 1_250_000;

  /** Repeats calls, as a resending client does. */
  private static final double DUPLICATE_PROBABILITY = 0.05;

  private final MemoryCluster cluster = new MemoryCluster(this::sendMessage);
  private final Environment gatewayEnvironment =
      cluster.getEnvironment(NodeId.of(NodeRole.GATEWAY, 0));
  private final GatewayDelivery gateway;
  private final LeaderTracker leaderTracker;
  private final DispatchClient client;
  private final ByteBuffer directBuffer = ByteBuffer.allocateDirect(1 << 20);
  private List<NodeId> isolatedNodes = List.of();
  private final SplitWarmUp splits;
  private int acceptedCount;

  DispatchWarmUp(ParallelLoop parallelLoop) {
    for (NodeId nodeId : SETTINGS.getDispatchReplicas()) {
      Environment environment = cluster.getEnvironment(nodeId);
      var disk = new MemoryDisk(environment);
      JournalReplica.format(disk, SETTINGS, nodeId);

      var journal =
          new JournalReplica(
              environment,
              SETTINGS,
              ReplicaOptions.createSmall(SETTINGS, JournalIds.DISPATCH),
              disk);
      journal.start(new DispatchReplica(environment, SETTINGS, journal, parallelLoop, _ -> {}));
    }
    Environment apiEnvironment = cluster.getEnvironment(NodeId.of(NodeRole.API, 0));
    leaderTracker = new LeaderTracker(apiEnvironment, SETTINGS);
    client = new DispatchClient(apiEnvironment, SETTINGS, leaderTracker);
    gateway =
        new GatewayDelivery(
            gatewayEnvironment,
            SETTINGS,
            new LeaderTracker(gatewayEnvironment, SETTINGS),
            this,
            List::of);
    splits = new SplitWarmUp(SETTINGS, parallelLoop, gatewayEnvironment.getRandom());
    // These fleets are too small for a split to use the loop.
    parallelLoop.runIterations(REGION_COUNT, _ -> {});
  }

  /** Dispatches bursts with a failover in each, and returns the number of accepted instructions. */
  int runWorkload() {
    splits.runSplits();
    cluster.runFor(SETTLING_TIME);
    enrolFleet();
    for (int number = 0; number < INSTRUCTION_COUNT; number += BURST_SIZE) {
      runBurst(number);
    }
    return acceptedCount;
  }

  /**
   * Real links use direct buffers, which would invalidate codecs compiled only for heap buffers.
   */
  private <M extends Message> M copyThroughDirectBuffer(Class<M> type, Message message) {
    RecordCodec<M> codec = RecordCodec.of(type);
    int byteCount = codec.computeSize(type.cast(message));
    codec.encode(type.cast(message), directBuffer.slice(0, byteCount));
    return codec.decode(directBuffer.slice(0, byteCount));
  }

  private void sendMessage(NodeId source, NodeId destination, Message message) {
    if (!isolatedNodes.contains(source) && !isolatedNodes.contains(destination)) {
      do {
        cluster.deliverMessage(
            source,
            destination,
            copyThroughDirectBuffer(message.getClass(), message),
            MESSAGE_DELAY_NANOS);
      } while (gatewayEnvironment.getRandom().nextDouble() < DUPLICATE_PROBABILITY);
    }
  }

  private void runBurst(int firstNumber) {
    for (int i = 0; i < BURST_SIZE; i++) {
      submitInstruction(firstNumber + i);
      if (i == BURST_SIZE / 2) {
        isolatedNodes = leaderTracker.findLeader(JournalIds.DISPATCH).stream().toList();
      }
      cluster.runFor(INSTRUCTION_INTERVAL);
    }
    cluster.runFor(BURST_GAP.dividedBy(2));
    isolatedNodes = List.of();
    cluster.runFor(BURST_GAP.dividedBy(2));
  }

  private void enrolFleet() {
    BatteryRating rating = new BatteryRating(5_000, 5_000, 16_000, "");
    List<FleetImportPart.Row> rows =
        IntStream.range(0, REGION_COUNT * BATTERIES_PER_REGION)
            .mapToObj(
                index ->
                    new FleetImportPart.Row(
                        "battery-" + index, "region-" + index / BATTERIES_PER_REGION, rating))
            .toList();
    client.sendCommand(
        new DispatchRequest.Append(
            new FleetImportPart(CALLER, 1, 0, 1, Optional.empty(), false, rows)),
        _ -> rows.forEach(row -> connectBattery(row.batteryId())));
    // The gateway first awaits readings, which these batteries never send.
    cluster.runFor(SETTLING_TIME.multipliedBy(3));
  }

  private void connectBattery(String batteryId) {
    gateway.lookUpBattery(
        batteryId,
        enrolment -> {
          BatterySession session = gateway.attach(enrolment.orElseThrow(), 0);
          int chargeWattHours = gatewayEnvironment.getRandom().nextInt(2_000, 14_000);
          gatewayEnvironment.scheduleRepeating(
              500_000_000,
              () ->
                  gateway.recordStatus(
                      session,
                      BOOT_ID,
                      gatewayEnvironment.getMonotonicNanos() / 1_000_000,
                      chargeWattHours,
                      StatusExtension.NONE));
        });
  }

  private void submitInstruction(int number) {
    List<String> regionIds =
        IntStream.range(0, REGION_COUNT)
            .filter(region -> number % 17 == 0 || region == number % REGION_COUNT)
            .mapToObj(region -> "region-" + region)
            .toList();
    InstructionRequest request =
        InstructionRequest.createConstant(
            "instruction-" + number,
            gatewayEnvironment.getWallClockMillis(),
            regionIds,
            100_000,
            gatewayEnvironment.getRandom().nextLong(-200_000, 200_000),
            60);
    // With bookings open, every instruction also projects its regions' energy.
    if (number % 13 == 5) {
      request =
          new InstructionRequest(
              request.instructionId(),
              request.issuedAtMillis(),
              regionIds,
              request.price(),
              Optional.of(request.issuedAtMillis() + 600_000),
              request.pointOffsetsMillis(),
              request.totalWatts());
    }
    Optional<String> previousId =
        number == 0 ? Optional.empty() : Optional.of("instruction-" + (number - 1));
    client.submitInstruction(
        new DispatchRequest.Submit(CALLER, request, previousId)
            .withSequence(Optional.of(new ClientSequence("warm-up", number))),
        outcome -> acceptedCount += outcome instanceof DispatchReply.Accepted ? 1 : 0);
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView setpoint) {
    long setpointIndex = setpoint.setpointIndex();
    long applyByMillis = setpoint.applyByUptimeMillis();
    gatewayEnvironment.execute(
        () ->
            gateway.recordConfirmation(
                session, BOOT_ID, setpointIndex, applyByMillis, ConfirmationResult.APPLIED));
    return true;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    // An unanswered probe would make the link slow.
    if (renewal.setpointIndex() == 0) {
      long deadlineMillis = renewal.holdUntilUptimeMillis();
      gatewayEnvironment.execute(
          () ->
              gateway.recordConfirmation(
                  session, BOOT_ID, 0, deadlineMillis, ConfirmationResult.EXPIRED));
    }
  }

  @Override
  public void flush() {}

  @Override
  public void closeSession(BatterySession session, String reason) {}
}
