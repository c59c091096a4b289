package com.rubicell.dispatch.request;

import java.util.Optional;

/**
 * Where an accepted request spent its time at the leader that answered it.
 *
 * @param queueMicros the wait for its predecessors and for earlier requests
 * @param splitMicros the decision and the split
 * @param commitMicros from the append until the entry was committed and applied
 * @param barrierMicros from then until the answer
 */
public record InstructionTiming(
    long queueMicros,
    long splitMicros,
    long commitMicros,
    long barrierMicros,
    Optional<BarrierHolder> barrierHolder) {
  /**
   * What the barrier last waited for.
   *
   * @param regionId the region of an older setpoint, or empty if the gateway had not reported
   * @param linkClass that setpoint's link class, or 0 if none had been sent
   */
  public record BarrierHolder(String gateway, String regionId, int linkClass) {
    private String describeWait() {
      if (regionId.isEmpty()) {
        return "a report from " + gateway;
      }
      return gateway
          + "'s older setpoint in "
          + regionId
          + (linkClass == 0 ? "" : ", on link class " + linkClass);
    }
  }

  public String describeStages() {
    return "took "
        + sumMicros() / 1000
        + " ms at the leader: queue_ms="
        + queueMicros / 1000
        + " split_ms="
        + splitMicros / 1000
        + " commit_ms="
        + commitMicros / 1000
        + " barrier_ms="
        + barrierMicros / 1000
        + barrierHolder.map(holder -> ", waiting for " + holder.describeWait()).orElse("");
  }

  public long sumMicros() {
    return queueMicros + splitMicros + commitMicros + barrierMicros;
  }
}
