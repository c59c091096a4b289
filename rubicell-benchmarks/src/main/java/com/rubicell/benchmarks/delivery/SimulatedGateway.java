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
import com.rubicell.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;

/** The production delivery logic, which writes to {@link SimulatedHub}s. */
final class SimulatedGateway implements BatterySink {
  /** A session's handle is its hub's index times this, plus its slot. */
  static final int MAX_SLOT_COUNT = 1024;

  private static final int SLICE_CONNECTION_COUNT = 24;

  final TimedEnvironment environment;
  final GatewayDelivery delivery;
  final List<SimulatedHub> hubs = new ArrayList<>();
  long writeCount;

  private final List<SimulatedHub> slice = new ArrayList<>();

  SimulatedGateway(Simulation simulation, NodeId node, ClusterSettings settings) {
    environment = new TimedEnvironment(simulation.startNode(node));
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
    addToSlice(session).writeContinuation(getSlot(session), continuation);
    return slice.size() < SLICE_CONNECTION_COUNT;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    (isUrgent ? addToSlice(session) : getHub(session)).writeRenewal(getSlot(session), renewal);
  }

  @Override
  public int getWriteGroup(int handle) {
    int hubIndex = handle / MAX_SLOT_COUNT;
    return hubs.get(hubIndex).sessions.length == 1 ? NO_WRITE_GROUP : hubIndex;
  }

  @Override
  public void flush() {
    for (SimulatedHub hub : slice) {
      hub.isInSlice = false;
      hub.flushCommands();
    }
    writeCount += slice.size();
    slice.clear();
  }

  @Override
  public void closeSession(BatterySession session, String reason) {
    throw new IllegalStateException("the gateway closed a session: " + reason);
  }

  private SimulatedHub addToSlice(BatterySession session) {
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
