package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * What has changed at a gateway since its previous report of the same {@code feedId}. The leader
 * applies each report once, in order. See {@link ReportSender}.
 *
 * @param sequence counts from 1 in each feed
 * @param appliedIndex the gateway has sent no setpoint of a later entry
 * @param rosters the attached batteries, with their availability states
 * @param requestedRegionIndexes the regions with a new battery, whose setpoints the leader resends
 * @param limits the {@link com.rubicell.model.dispatch.PowerLimits} of the batteries that have any
 * @param steadyOffsets the batteries in a summary that no other gateway is likely to count, each
 *     with its {@link OwnUseState}
 */
@Since(7)
@MessageId(600)
public record GatewayReport(
    long incarnation,
    long feedId,
    long sequence,
    long appliedIndex,
    List<OffsetValues.Delta> rosters,
    int[] requestedRegionIndexes,
    List<OffsetValues.Delta> limits,
    List<OffsetValues.Delta> steadyOffsets,
    List<RegionSummary> summaries,
    List<OwnUse> ownUse,
    List<Result> results,
    List<RegionProgress> progress)
    implements Message {
  /**
   * The sums over the gateway's reporting batteries in one region.
   *
   * @param belowReserveWattHours with the next component, the gateway's {@link ChargeOverrun}
   * @param readingTimeMillis the mean journal time at which the readings arrived
   */
  public record RegionSummary(
      int regionIndex,
      long meteredWatts,
      int reportingBatteryCount,
      RegionOutput output,
      long belowReserveWattHours,
      long aboveCapacityWattHours,
      RecentBatteries recentBatteries,
      long storedWattHours,
      long readingTimeMillis) {}

  /** The own use that was last measured of some batteries of one region, in any order. */
  public record OwnUse(int regionIndex, int[] offsets, int[] watts) {}

  /**
   * How far the gateway has come in one region.
   *
   * @param openIndex the oldest entry whose results may still change, or {@link #NO_OPEN_INDEX}
   * @param missedIndex an entry that has ended, although a battery may still follow an older one
   */
  public record RegionProgress(int regionIndex, long openIndex, long missedIndex) {
    public static final long NO_OPEN_INDEX = Long.MAX_VALUE;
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
