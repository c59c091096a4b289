package com.rubicell.loadtest.field;

import com.rubicell.loadtest.workload.ParameterMap;
import com.rubicell.loadtest.workload.Range;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The delay of each packet on a battery's link.
 *
 * @param jitterPercent the mean of the exponential jitter, relative to half of the round trip
 * @param spikePercent the share of packets that take {@code spikeMillis} longer
 * @param lossPercent the share of packets that take {@code retransmissionMillis} and a round trip
 *     longer
 */
public record LinkModel(
    double jitterPercent,
    double spikePercent,
    Range spikeMillis,
    double lossPercent,
    double retransmissionMillis) {
  public static final LinkModel FIELD = new LinkModel(25, 1, new Range(20, 200), 0.3, 200);
  public static final LinkModel CONSTANT =
      new LinkModel(0, 0, FIELD.spikeMillis, 0, FIELD.retransmissionMillis);

  private static final int MAX_DELAY_MILLIS = 60_000;

  /**
   * Returns a copy in which the {@code key=value} pairs of {@code text} replace this model's
   * values.
   */
  public LinkModel withParameters(String text) {
    ParameterMap parameters =
        ParameterMap.parse(
            text,
            List.of(
                "jitter_percent",
                "spike_percent",
                "spike_ms",
                "loss_percent",
                "retransmission_ms"));
    return new LinkModel(
        parameters.getDouble("jitter_percent", jitterPercent, 10_000),
        parameters.getDouble("spike_percent", spikePercent, 100),
        parameters.getRange("spike_ms", spikeMillis, MAX_DELAY_MILLIS),
        parameters.getDouble("loss_percent", lossPercent, 100),
        parameters.getDouble("retransmission_ms", retransmissionMillis, MAX_DELAY_MILLIS));
  }

  /**
   * Returns the one-way delay of a packet. The caller keeps the packets of a direction in order.
   */
  public long drawDelayNanos(double roundTripMillis, RandomGenerator random) {
    double delayMillis = roundTripMillis / 2 * (1 + random.nextExponential() * jitterPercent / 100);
    double percentile = random.nextDouble(100);
    if (percentile < lossPercent) {
      delayMillis += retransmissionMillis + roundTripMillis;
    } else if (percentile < lossPercent + spikePercent) {
      delayMillis += spikeMillis.drawValue(random);
    }
    return (long) (delayMillis * 1e6);
  }
}
