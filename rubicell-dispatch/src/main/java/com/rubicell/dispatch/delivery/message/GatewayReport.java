package com.rubicell.dispatch.delivery.message;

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
@MessageId(530)
public record GatewayReport(
    long incarnation,
    long feedId,
    long sequence,
    long appliedIndex,
    List<RegionSummary> regions,
    List<Roster> rosters,
    List<Result> results,
    List<Coverage> coverages)
    implements Message {
  /**
   * The gateway's results for the region's entries below {@code finalBelowIndex} will not change.
   *
   * @param missedIndex an entry that has ended, although a battery may still follow an older one
   * @param belowReserveWattHours with the next component, the gateway's {@link ChargeOverrun}
   */
  public record RegionSummary(
      long finalBelowIndex,
      long meteredWatts,
      int reportingBatteryCount,
      RegionOutput output,
      long missedIndex,
      long belowReserveWattHours,
      long aboveCapacityWattHours) {}

  /**
   * The batteries of one region that are attached to the gateway.
   *
   * @param states availability states in the order of the packed {@code offsets}
   * @param needsSetpoints whether a battery is new, so that the leader must resend the current
   *     setpoints
   */
  public record Roster(
      int regionIndex, byte[] offsets, byte[] states, Limits limits, boolean needsSetpoints) {}

  /**
   * The {@link com.rubicell.model.dispatch.PowerLimits} of the batteries that have any, by
   * ascending offset.
   */
  public record Limits(int[] offsets, byte[] limits) {
    public static final Limits NONE = new Limits(new int[0], new byte[0]);
  }

  /**
   * The batteries in a region's summary.
   *
   * @param steadyOffsets a {@link PackedBitmap} of those that no other gateway is likely to count
   * @param recentOffsets the others, whose parts of the sums follow in the same order
   * @param meteredWatts {@link #NO_READING} for a battery without a recent reading
   * @param overdueRows a bitmap of the rows whose status is overdue, which may have left
   */
  public record Coverage(
      int regionIndex,
      byte[] steadyOffsets,
      int[] recentOffsets,
      int[] meteredWatts,
      int[] deliveredWatts,
      byte[] overdueRows) {
    public static final int NO_READING = Integer.MIN_VALUE;
  }

  /** A {@link PackedBitmap} of the batteries with each outcome; see {@link DeliveryCounts}. */
  public record Result(
      DeliveryKey key,
      byte[] appliedOffsets,
      byte[] unconfirmedOffsets,
      byte[] idleOffsets,
      byte[] continuedOffsets) {}

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
