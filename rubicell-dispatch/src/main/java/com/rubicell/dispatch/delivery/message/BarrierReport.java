package com.rubicell.dispatch.delivery.message;

import com.rubicell.dispatch.delivery.leader.FeedState;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import java.util.BitSet;
import java.util.List;

/**
 * A gateway's statement that no superseded setpoint that it sent can still start, other than the
 * listed ones. The statement stays true, so a delayed or repeated report is harmless.
 *
 * @param appliedIndex the gateway sends no setpoint that was superseded at or before this index
 * @param announcementTerm the term of the {@link InstructionAnnouncement} that has {@code
 *     announcementIndex}
 * @param announcementIndex the report also covers the instructions of {@code announcementTerm} up
 *     to this index, should they commit
 * @param oldestInFlight for each region that has one, the oldest superseded entry with a setpoint
 *     that is neither confirmed nor past its deadline, or that the gateway may still send
 */
@MessageId(250)
public record BarrierReport(
    long incarnation,
    long sequence,
    long appliedIndex,
    long announcementTerm,
    long announcementIndex,
    List<DeliveryKey> oldestInFlight)
    implements Message {
  /**
   * Returns whether this gateway allows the acknowledgement of an entry that {@code state} holds.
   */
  public boolean clearsEntry(long entryIndex, BitSet regions, FeedState state) {
    // Another term may have other entries at the same indexes. An announcement is by region, so it
    // does not
    // cover a battery that has moved without the gateway's knowledge.
    boolean isAnnounced =
        announcementIndex >= entryIndex
            && announcementTerm == state.getAppliedTerm()
            && appliedIndex >= state.getFleetChangeIndex();
    if (appliedIndex < entryIndex && !isAnnounced) {
      return false;
    }
    for (DeliveryKey key : oldestInFlight) {
      if (key.setpointIndex() < entryIndex && regions.get(key.regionIndex())) {
        return false;
      }
    }
    return true;
  }
}
