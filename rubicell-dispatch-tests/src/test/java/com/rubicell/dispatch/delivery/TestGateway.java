package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.BatterySink;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.ArrayList;
import java.util.List;

/** One run of a gateway, whose connections are calls to {@link TestBattery}. */
final class TestGateway implements BatterySink {
  static final int SLICE_SIZE = 4;

  final SimulatedEnvironment environment;
  final GatewayDelivery delivery;

  /** The time that each setpoint takes at a bottleneck that all batteries share. */
  long bottleneckNanos;

  /** The time for which each message from a battery waits to be read. */
  int inputLagMillis;

  /** The part of that time which the gateway cannot measure, as in a hub's full socket. */
  int unmeasuredLagMillis;

  int probeCount;
  final List<Integer> recipientIndexes = new ArrayList<>();

  /** The index of each is its write group. */
  final List<TestHub> hubs = new ArrayList<>();

  private long queueEndNanos;
  private final DeliveryCluster cluster;
  private int unflushedCount;

  TestGateway(DeliveryCluster cluster, int gatewayIndex) {
    this.cluster = cluster;
    environment = cluster.simulation.startNode(NodeId.of(NodeRole.GATEWAY, gatewayIndex));
    delivery =
        new GatewayDelivery(
            environment,
            DeliveryCluster.SETTINGS,
            new LeaderTracker(environment, DeliveryCluster.SETTINGS),
            this,
            List::of);
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView setpoint) {
    assertTrue(unflushedCount < SLICE_SIZE, "the sender continued a full slice");
    MutableSetpoint copy = new MutableSetpoint();
    copy.copyFrom(setpoint);
    recipientIndexes.add(session.getHandle());
    TestBattery battery = cluster.batteries.get(session.getHandle());
    if (battery.hub != null) {
      battery.hub.addSetpoint(() -> battery.transmitSetpoint(this, session, copy));
      return true;
    }
    long nowNanos = cluster.simulation.getElapsedNanos();
    queueEndNanos = Math.max(queueEndNanos, nowNanos) + bottleneckNanos;
    cluster.simulation.schedule(
        queueEndNanos - nowNanos, () -> battery.transmitSetpoint(this, session, copy));
    return ++unflushedCount < SLICE_SIZE;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    probeCount += renewal.setpointIndex() == LeaseRenewal.PROBE_INDEX ? 1 : 0;
    TestBattery battery = cluster.batteries.get(session.getHandle());
    if (battery.hub != null) {
      battery.hub.addRenewal(() -> battery.transmitRenewal(this, session, renewal));
    } else {
      battery.transmitRenewal(this, session, renewal);
    }
  }

  @Override
  public boolean sendContinuation(BatterySession session, Continuation continuation) {
    cluster.batteries.get(session.getHandle()).transmitContinuation(this, session, continuation);
    return ++unflushedCount < SLICE_SIZE;
  }

  @Override
  public int getWriteGroup(int handle) {
    TestHub hub = cluster.batteries.get(handle).hub;
    return hub == null ? NO_WRITE_GROUP : hubs.indexOf(hub);
  }

  @Override
  public long getInputLagMillis() {
    return (long) inputLagMillis - unmeasuredLagMillis;
  }

  @Override
  public void flush() {
    unflushedCount = 0;
    hubs.forEach(TestHub::flushPacket);
  }

  @Override
  public void closeSession(BatterySession session, String reason) {
    cluster.batteries.get(session.getHandle()).handleClosed(this, session);
  }
}
