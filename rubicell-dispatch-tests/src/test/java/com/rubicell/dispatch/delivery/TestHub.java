package com.rubicell.dispatch.delivery;

import java.util.ArrayList;
import java.util.List;

/** A connection that several {@link TestBattery}s share, and that carries commands in order. */
final class TestHub {
  /** The time that each setpoint takes on the connection. */
  long setpointNanos;

  /** Whether it passes on each command of a packet in turn, instead of all at the packet's end. */
  boolean relaysSingly;

  private final DeliveryCluster cluster;
  private final List<Runnable> packet = new ArrayList<>();
  private long queueEndNanos;

  /** Connects the batteries again, through this hub. */
  TestHub(DeliveryCluster cluster, List<TestBattery> batteries, TestGateway gateway) {
    this.cluster = cluster;
    gateway.hubs.add(this);
    for (TestBattery battery : batteries) {
      battery.hub = this;
      battery.connectTo(gateway);
    }
  }

  void addSetpoint(Runnable transmission) {
    addCommand(setpointNanos, transmission);
  }

  void addRenewal(Runnable transmission) {
    addCommand(0, transmission);
    flushPacket();
  }

  void flushPacket() {
    long delayNanos = Math.max(0, queueEndNanos - cluster.simulation.getElapsedNanos());
    packet.forEach(transmission -> cluster.simulation.schedule(delayNanos, transmission));
    packet.clear();
  }

  private void addCommand(long durationNanos, Runnable transmission) {
    queueEndNanos = Math.max(queueEndNanos, cluster.simulation.getElapsedNanos()) + durationNanos;
    packet.add(transmission);
    if (relaysSingly) {
      flushPacket();
    }
  }
}
