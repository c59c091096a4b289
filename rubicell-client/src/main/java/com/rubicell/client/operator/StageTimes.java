package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;

/**
 * Where an accepted request spent its time at the dispatch leader, and what its barrier last waited
 * for. See docs/slow-hosts.md.
 *
 * @param holderGateway empty if the barrier did not wait
 * @param holderRegionId the region of an older setpoint, or empty if the gateway had not reported
 * @param holderLinkClass that setpoint's link class, or 0 if the gateway had not sent it
 */
public record StageTimes(
    long queueMicros,
    long splitMicros,
    long commitMicros,
    long barrierMicros,
    String holderGateway,
    String holderRegionId,
    int holderLinkClass) {
  public static final StageTimes NONE = new StageTimes(0, 0, 0, 0, "", "", 0);

  /** Parses the {@code timing} of an acceptance or a status. A missing one gives {@link #NONE}. */
  public static StageTimes fromJson(JsonNode timing) {
    JsonNode holder = timing.path("barrier_holder");
    return new StageTimes(
        timing.path("queue_us").asLong(),
        timing.path("split_us").asLong(),
        timing.path("commit_us").asLong(),
        timing.path("barrier_us").asLong(),
        holder.path("gateway").asText(),
        holder.path("region_id").asText(),
        holder.path("link_class").asInt());
  }

  public long sumMicros() {
    return queueMicros + splitMicros + commitMicros + barrierMicros;
  }

  public String describeStages() {
    return String.format(
            Locale.ROOT,
            "took %.1f ms at the leader: queue %.1f, split %.1f, commit %.1f, barrier %.1f",
            sumMicros() / 1e3,
            queueMicros / 1e3,
            splitMicros / 1e3,
            commitMicros / 1e3,
            barrierMicros / 1e3)
        + (holderGateway.isEmpty() ? "" : ", held by " + holderGateway)
        + (holderRegionId.isEmpty() ? "" : " for an older setpoint in " + holderRegionId)
        + (holderLinkClass == 0 ? "" : " on link class " + holderLinkClass);
  }
}
