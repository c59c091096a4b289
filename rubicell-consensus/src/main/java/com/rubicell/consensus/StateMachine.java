package com.rubicell.consensus;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.DeferredEncoding;

/**
 * The state that a journal replicates. Every method runs on the node thread, and never from inside
 * a call to {@link ReplicatedJournal}, so a method may call {@link ReplicatedJournal#append}.
 */
public interface StateMachine {
  /**
   * Applies a committed entry. Indexes are consecutive, starting at 1 or after the last restored
   * snapshot. Consensus entries (types 0 to 15) are included. The payload must not be modified.
   */
  void applyEntry(Entry entry);

  /**
   * Reports that this replica leads {@code term} and has applied the term's first entry. The log
   * holds no unapplied entry at this point, so every later entry until {@link
   * #handleLeadershipLost} is one that this state machine appended, or a {@link VoterChange}.
   */
  void handleLeadershipGained(long term);

  /**
   * Reports the end of the leadership. Each appended entry that is not yet applied may still be
   * committed by a later leader, or discarded.
   */
  void handleLeadershipLost();

  /**
   * Captures the state as of the last applied entry. This call must be short, because it delays
   * heartbeats. The supplier serializes the captured state on another thread, so it must read only
   * data that later entries do not modify. At most one supplier is outstanding.
   */
  DeferredEncoding captureSnapshot();

  /**
   * Replaces the whole state with a snapshot taken after {@code lastHeader}. Called at start, and
   * on a follower that is too far behind to catch up from entries.
   */
  void restoreSnapshot(EntryHeader lastHeader, byte[] snapshot);
}
