package com.rubicell.benchmarks.delivery;

/** A queue that the packets of all of a gateway's links share, in both directions. */
final class PacketQueue {
  private final long packetNanos;
  private long idleNanos;

  PacketQueue(long packetNanos) {
    this.packetNanos = packetNanos;
  }

  void stallUntil(long timeNanos) {
    idleNanos = Math.max(idleNanos, timeNanos);
  }

  /** Returns how long a packet that enters at {@code nowNanos} takes to pass. */
  long addPacket(long nowNanos) {
    idleNanos = Math.max(idleNanos, nowNanos) + packetNanos;
    return idleNanos - nowNanos;
  }
}
