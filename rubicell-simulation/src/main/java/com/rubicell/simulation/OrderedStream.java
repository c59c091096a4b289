package com.rubicell.simulation;

/** One direction of a battery's TCP connection: in order, with jitter and stalls. */
final class OrderedStream {
  private final RunContext context;
  private final long baseDelayNanos;
  private long earliestArrivalNanos;

  OrderedStream(RunContext context, long baseDelayNanos) {
    this.context = context;
    this.baseDelayNanos = baseDelayNanos;
  }

  void sendPacket(Runnable receiver) {
    stallFor(baseDelayNanos + context.getRandom().nextLong(baseDelayNanos / 2 + 1));
    context.simulation().schedule(earliestArrivalNanos - context.getNowNanos(), receiver);
  }

  /** Holds back later packets, as a retransmission does. */
  void stallFor(long durationNanos) {
    earliestArrivalNanos = Math.max(earliestArrivalNanos, context.getNowNanos() + durationNanos);
  }
}
