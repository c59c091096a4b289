package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.InstructionAnnouncement;
import com.rubicell.protocol.Environment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Sends the {@link InstructionAnnouncement}s of one leadership. */
final class AnnouncementSender {
  /**
   * Rounds are this far apart for each gateway, which bounds the leader's rate of socket writes.
   */
  private static final long INTERVAL_NANOS_PER_GATEWAY = 50_000;

  private final Environment environment;
  private final AcknowledgementBarrier barrier;
  private final long term;
  private final BitSet unsentRegions = new BitSet();
  private int unsentCount;
  private long sentIndex;
  private long appendedIndex;
  private long nextRoundNanos;

  /** {@code state} must hold every entry of earlier terms, and one of the leader's own. */
  AnnouncementSender(Environment environment, AcknowledgementBarrier barrier, FeedState state) {
    this.environment = environment;
    this.barrier = barrier;
    term = state.getAppliedTerm();
    sentIndex = state.getAppliedIndex();
    appendedIndex = sentIndex;
    nextRoundNanos = environment.getMonotonicNanos();
  }

  /** Announces an appended instruction in the next round. */
  void addInstruction(long entryIndex, int[] regionIndexes) {
    if (appendedIndex == sentIndex) {
      environment.schedule(
          Math.max(0, nextRoundNanos - environment.getMonotonicNanos()), this::sendAnnouncement);
    }
    appendedIndex = entryIndex;
    unsentCount++;
    Arrays.stream(regionIndexes).forEach(unsentRegions::set);
  }

  private void sendAnnouncement() {
    List<GatewayKey> gateways = barrier.getRegisteredGateways();
    long intervalNanos = INTERVAL_NANOS_PER_GATEWAY * gateways.size();
    var announcement =
        new InstructionAnnouncement(
            term,
            sentIndex,
            appendedIndex,
            unsentCount,
            unsentRegions.stream().toArray(),
            (int) TimeUnit.NANOSECONDS.toMillis(intervalNanos));
    sentIndex = appendedIndex;
    unsentRegions.clear();
    unsentCount = 0;
    nextRoundNanos = environment.getMonotonicNanos() + intervalNanos;
    for (GatewayKey gateway : gateways) {
      environment.send(gateway.getNodeId(), announcement);
    }
  }
}
