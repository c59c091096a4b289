package com.rubicell.dispatch.delivery.message;

import com.rubicell.metering.ShardMap;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/**
 * What changed for one gateway in the committed entries after {@code previousIndex}, up to {@code
 * index}. Only each region's latest setpoints are included, so catching up takes one message.
 *
 * @param feedId increases whenever a leader starts to serve the gateway without its earlier reports
 * @param sequence orders the updates of one {@code feedId}
 * @param rosterSequence the last report whose rosters the leader has applied
 */
@MessageId(532)
public record GatewayUpdate(
    long incarnation,
    long feedId,
    long sequence,
    long previousIndex,
    long index,
    long rosterSequence,
    List<RegionFeed> regions,
    Optional<EnrolmentChanges> enrolmentChanges,
    Optional<Grant> grant,
    Optional<ReportReceipt> receipt)
    implements Message {
  /**
   * Permission to send the setpoints that are current at the update's index, with deadlines up to
   * one delivery window after {@code requestMillis}.
   *
   * @param term the term of the leader, which has committed an entry in it
   * @param journalTimeMillis the journal time when the leader sent the grant
   * @param isStraggler asks the gateway to be {@linkplain BarrierReport#isPassive passive}
   */
  public record Grant(long term, long requestMillis, long journalTimeMillis, boolean isStraggler) {}

  /**
   * Batteries whose enrolment changed.
   *
   * @param batteryIndexes empty if the leader no longer knows which, so that any may have changed
   * @param departedIndexes those known to have left their region or their hub
   * @param enrolments the enrolments at the update's index of the changed batteries whose sessions
   *     may continue
   * @param shardMap the map at the update's index. A rebalance is a change of no battery.
   */
  public record EnrolmentChanges(
      long lastChangeIndex,
      Optional<int[]> batteryIndexes,
      int[] departedIndexes,
      @Since(3) List<BatteryEnrolment> enrolments,
      @Since(6) ShardMap shardMap) {}

  /**
   * Acknowledges a {@link GatewayReport}.
   *
   * @param closedBelowByRegion the final outcomes of entries below this index are committed. Most
   *     receipts leave it empty.
   */
  public record ReportReceipt(long reportSequence, long[] closedBelowByRegion) {}

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
