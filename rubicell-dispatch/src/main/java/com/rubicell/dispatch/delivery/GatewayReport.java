package com.rubicell.dispatch.delivery;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import java.util.List;

/**
 * A gateway's batteries and delivery results. An item is repeated, in full, until the leader has
 * acknowledged a report that holds its latest state.
 *
 * @param regions one element for each region that the gateway knows, by region index
 * @param appliedIndex in later regions, the gateway sent no setpoint of an entry up to this one
 */
@MessageId(253)
public record GatewayReport(
    long incarnation,
    long feedId,
    long sequence,
    long appliedIndex,
    List<RegionSummary> regions,
    List<Roster> rosters,
    List<Result> results)
    implements Message {
  /**
   * The gateway's results for the region's entries below {@code finalBelowIndex} will not change.
   */
  public record RegionSummary(long finalBelowIndex, long meteredWatts, int reportingBatteryCount) {}

  /**
   * The batteries of one region that are attached to the gateway.
   *
   * @param states availability states in the order of the packed {@code offsets}
   * @param needsSetpoints whether a battery is new, so that the leader must resend the current
   *     setpoints
   */
  public record Roster(int regionIndex, byte[] offsets, byte[] states, boolean needsSetpoints) {}

  /**
   * The packed offsets of the batteries that applied a setpoint, and of those that did not answer.
   */
  public record Result(DeliveryKey key, byte[] appliedOffsets, byte[] unconfirmedOffsets) {}

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
