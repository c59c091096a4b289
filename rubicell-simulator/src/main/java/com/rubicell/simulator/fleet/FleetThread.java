package com.rubicell.simulator.fleet;

import com.rubicell.simulator.history.BatteryRecorder;
import io.netty.channel.EventLoop;
import java.util.SplittableRandom;

/** What the batteries of one event loop share. Only that thread uses the mutable fields. */
final class FleetThread {
  final EventLoop eventLoop;
  final BatteryRecorder recorder;
  final SplittableRandom random;
  final ConnectQueue connectQueue;
  int connectedBatteryCount;
  long unacknowledgedReadingCount;
  boolean isMetering = true;

  FleetThread(EventLoop eventLoop, BatteryRecorder recorder, SplittableRandom random) {
    this.eventLoop = eventLoop;
    this.recorder = recorder;
    this.random = random;
    this.connectQueue = new ConnectQueue(eventLoop);
  }

  FleetStatus getStatus() {
    return new FleetStatus(connectedBatteryCount, unacknowledgedReadingCount);
  }
}
