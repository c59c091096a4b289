package com.rubicell.benchmarks.delivery;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.BatterySink;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The production delivery logic, which writes to {@link SimulatedHub}s. */
final class SimulatedGateway implements BatterySink {
  /** A session's handle is its hub's index times this, plus its slot. */
  static final int MAX_SLOT_COUNT = 1024;

  private static final int SLICE_CONNECTION_COUNT = 24;

  /** As in the production event loop, which reads this many sockets between two slices. */
  private static final int BATCH_PACKET_COUNT = 48;

  /** A record costs this fraction of a packet. */
  private static final int RECORDS_PER_PACKET = 16;

  private static final long MAX_STALL_NANOS = 100_000_000;

  private record Packet(long arrivalNanos, int recordCount, Runnable handler) {}

  final PacketQueue sharedQueue;
  final TimedEnvironment environment;
  final GatewayDelivery delivery;
  final List<SimulatedHub> hubs = new ArrayList<>();
  long writeCount;
  long probeCount;

  private final List<SimulatedHub> slice = new ArrayList<>();

  private final ArrayDeque<Packet> input = new ArrayDeque<>();
  private final Simulation simulation;
  private final SimulatedEnvironment thread;
  private final long packetNanos;
  private long busyNanos;
  private int unflushedRecordCount;

  /** Each read and write of a socket takes {@code packetNanos} of the gateway's simulated time. */
  SimulatedGateway(
      Simulation simulation,
      NodeId node,
      ClusterSettings settings,
      long packetNanos,
      PacketQueue sharedQueue) {
    this.simulation = simulation;
    this.packetNanos = packetNanos;
    this.sharedQueue = sharedQueue;
    thread = simulation.startNode(node);
    thread.setComputationClock(() -> busyNanos);
    environment = new TimedEnvironment(thread);
    delivery =
        new GatewayDelivery(
            environment, settings, new LeaderTracker(environment, settings), this, List::of);
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView setpoint) {
    addToSlice(session).writeSetpoint(getSlot(session), setpoint);
    return slice.size() < SLICE_CONNECTION_COUNT;
  }

  @Override
  public boolean sendContinuation(BatterySession session, Continuation continuation) {
    SimulatedHub hub = getHub(session);
    if (hub.sessions.length == 1) {
      addToSlice(session);
    } else if (!hub.hasDeferredWrite) {
      hub.hasDeferredWrite = true;
      environment.schedule(
          HUB_CONTINUATION_DELAY_MILLIS * 1_000_000L,
          () -> {
            if (hub.hasDeferredWrite) {
              writeDeferred(hub);
            }
          });
    }
    hub.writeContinuation(getSlot(session), continuation);
    return slice.size() < SLICE_CONNECTION_COUNT;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    probeCount += renewal.setpointIndex() == LeaseRenewal.PROBE_INDEX ? 1 : 0;
    (isUrgent ? addToSlice(session) : getHub(session)).writeRenewal(getSlot(session), renewal);
  }

  @Override
  public int getWriteGroup(int handle) {
    int hubIndex = handle / MAX_SLOT_COUNT;
    return hubs.get(hubIndex).sessions.length == 1 ? NO_WRITE_GROUP : hubIndex;
  }

  @Override
  public void flush() {
    long startNanos = busyNanos;
    busyNanos += unflushedRecordCount * packetNanos / RECORDS_PER_PACKET;
    unflushedRecordCount = 0;
    for (SimulatedHub hub : slice) {
      hub.isInSlice = false;
      busyNanos += packetNanos;
      hub.flushCommands(busyNanos - startNanos);
    }
    writeCount += slice.size();
    slice.clear();
  }

  @Override
  public boolean isWriteImminent(BatterySession session) {
    return getHub(session).isAcknowledgementImminent();
  }

  @Override
  public long getInputLagMillis() {
    return input.isEmpty()
        ? 0
        : (simulation.getElapsedNanos() - input.getFirst().arrivalNanos()) / 1_000_000;
  }

  @Override
  public void closeSession(BatterySession session, String reason) {
    throw new IllegalStateException("the gateway closed a session: " + reason);
  }

  /** Stops the gateway and its links for a third of the time, as a host without enough CPU does. */
  void startStalls() {
    long stallNanos = thread.getRandom().nextLong(MAX_STALL_NANOS);
    thread.pause();
    sharedQueue.stallUntil(simulation.getElapsedNanos() + stallNanos);
    simulation.schedule(stallNanos, thread::resume);
    simulation.schedule(
        stallNanos + thread.getRandom().nextLong(2 * MAX_STALL_NANOS), this::startStalls);
  }

  void receivePacket(int recordCount, Runnable handler) {
    if (input.isEmpty()) {
      environment.execute(this::readPackets);
    }
    input.addLast(new Packet(simulation.getElapsedNanos(), recordCount, handler));
  }

  /** Writes PUBACKs, renewals and continuations that have waited. */
  void writeDeferred(SimulatedHub hub) {
    busyNanos += packetNanos;
    writeCount++;
    hub.flushCommands(0);
  }

  private void readPackets() {
    long endNanos = busyNanos + BATCH_PACKET_COUNT * packetNanos;
    do {
      Packet packet = input.removeFirst();
      busyNanos += packetNanos + packet.recordCount() * packetNanos / RECORDS_PER_PACKET;
      delivery.beginInput();
      packet.handler().run();
      delivery.endInput();
    } while (!input.isEmpty() && busyNanos < endNanos);
    if (!input.isEmpty()) {
      environment.execute(this::readPackets);
    }
  }

  private SimulatedHub addToSlice(BatterySession session) {
    unflushedRecordCount++;
    SimulatedHub hub = getHub(session);
    if (!hub.isInSlice) {
      hub.isInSlice = true;
      slice.add(hub);
    }
    return hub;
  }

  private SimulatedHub getHub(BatterySession session) {
    return hubs.get(session.getHandle() / MAX_SLOT_COUNT);
  }

  private static int getSlot(BatterySession session) {
    return session.getHandle() % MAX_SLOT_COUNT;
  }
}
