package com.rubicell.dispatch.delivery.message;

import com.rubicell.dispatch.delivery.leader.FeedState;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A gateway's statement that no superseded setpoint that it sent can still start, other than the
 * listed ones. That statement stays true, so a delayed or repeated report is harmless.
 *
 * @param appliedIndex the gateway sends no setpoint that was superseded at or before this index
 * @param announcementTerm the term of the {@link InstructionAnnouncement} that has {@code
 *     announcementIndex}
 * @param announcementIndex the report also covers the instructions of {@code announcementTerm} up
 *     to this index, should they commit
 * @param oldestInFlight for each region that has one, the oldest superseded entry with a setpoint
 *     that is neither confirmed nor past its deadline, or that the gateway may still send
 * @param linkClasses for each of those, the {@link BarrierWait.OlderSetpoint#linkClass}
 * @param activeRegions a bitmap by region index. Any other region is quiet: none of its setpoints
 *     is in flight, and the gateway sends none up to {@code appliedIndex} before it has the grant
 *     for a request that lists the region again
 * @param isPassive whether a quiet region needs that grant for the setpoints of later entries too
 */
@MessageId(250)
public record BarrierReport(
    long incarnation,
    long sequence,
    long appliedIndex,
    long announcementTerm,
    long announcementIndex,
    List<DeliveryKey> oldestInFlight,
    @Since(6) byte[] linkClasses,
    @Since(6) long[] activeRegions,
    @Since(6) boolean isPassive)
    implements Message {
  /**
   * Returns whether this gateway allows the acknowledgement of an entry that {@code state} holds.
   */
  public boolean clearsEntry(long entryIndex, BitSet regions, FeedState state) {
    return coversEntry(entryIndex, state) && findOlderRow(entryIndex, regions) < 0;
  }

  /**
   * Returns whether the gateway needs a new grant to send any setpoint of {@code regions} up to
   * {@code setpointIndex}. Only the leader may use this, and only with the latest report that it
   * has received, because it then knows of each such grant. See models/quiet.pml.
   */
  public boolean areRegionsQuiet(long setpointIndex, BitSet regions, FeedState state) {
    return announcementTerm == state.getAppliedTerm()
        && appliedIndex >= state.getFleetChangeIndex()
        && (isPassive || appliedIndex >= setpointIndex)
        && !regions.intersects(BitSet.valueOf(activeRegions));
  }

  /** Returns why the report does not clear the entry, unless that is because it predates it. */
  public Optional<BarrierWait.OlderSetpoint> findOlderSetpoint(
      long entryIndex, BitSet regions, FeedState state) {
    int row = findOlderRow(entryIndex, regions);
    return row < 0 || !coversEntry(entryIndex, state)
        ? Optional.empty()
        : Optional.of(
            new BarrierWait.OlderSetpoint(
                oldestInFlight.get(row).regionIndex(),
                row < linkClasses.length ? linkClasses[row] : 0));
  }

  private boolean coversEntry(long entryIndex, FeedState state) {
    // Another term may have other entries at the same indexes. An announcement is by region, so it
    // does not cover a battery that has moved without the gateway's knowledge.
    boolean isAnnounced =
        announcementIndex >= entryIndex
            && announcementTerm == state.getAppliedTerm()
            && appliedIndex >= state.getFleetChangeIndex();
    return appliedIndex >= entryIndex || isAnnounced;
  }

  private int findOlderRow(long entryIndex, BitSet regions) {
    for (int row = 0; row < oldestInFlight.size(); row++) {
      DeliveryKey key = oldestInFlight.get(row);
      if (key.setpointIndex() < entryIndex && regions.get(key.regionIndex())) {
        return row;
      }
    }
    return -1;
  }
}
