package com.rubicell.dispatch.delivery;

import com.rubicell.protocol.Message;
import java.util.BitSet;
import java.util.List;

/**
 * A gateway's statement that no superseded setpoint that it sent can still start, other than the
 * listed ones. The statement stays true, so a delayed or repeated report is harmless.
 *
 * @param appliedIndex the gateway sends no setpoint that was superseded at or before this index
 * @param oldestInFlight for each region that has one, the oldest superseded entry with a setpoint
 *     that is neither confirmed nor past its deadline
 */
public record BarrierReport(
    long incarnation, long sequence, long appliedIndex, List<DeliveryKey> oldestInFlight)
    implements Message {
  /** Returns whether this gateway allows the acknowledgement of {@code entryIndex}. */
  boolean clearsEntry(long entryIndex, BitSet regions) {
    if (appliedIndex < entryIndex) {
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
