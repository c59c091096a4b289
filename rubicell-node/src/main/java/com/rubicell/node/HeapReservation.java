package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.dispatch.DispatchReplica;

/**
 * Gives every dispatch replica the heap that a leader of its fleet needs in a site's loss, so that
 * none has to grow during a failover. See journal/leader-thread.md.
 */
final class HeapReservation {
  private static final int BYTES_PER_BATTERY = 550;

  private final SoftHeapLimit heapLimit;
  private final JournalReplica journal;
  private final DispatchReplica replica;

  /** Stays true while an import makes the reservation grow. */
  private boolean wasResidentForFleet;

  HeapReservation(SoftHeapLimit heapLimit, JournalReplica journal, DispatchReplica replica) {
    this.heapLimit = heapLimit;
    this.journal = journal;
    this.replica = replica;
  }

  /** Returns whether the replica is prepared to lead. Call it on the node thread. */
  boolean updateReservation() {
    heapLimit.reserveHeap(BYTES_PER_BATTERY * (replica.getBatteryCount() + 1L));
    boolean isPrepared = wasResidentForFleet || heapLimit.isResident();
    // A replica that is still catching up does not know the size of its fleet.
    wasResidentForFleet |= isPrepared && journal.getStatus().isReady();
    journal.setPreparedToLead(isPrepared);
    return isPrepared;
  }
}
