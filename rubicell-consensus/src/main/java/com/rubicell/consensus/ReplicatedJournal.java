package com.rubicell.consensus;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A {@link StateMachine}'s view of its replica. Call every method on the node thread. */
public interface ReplicatedJournal {
  /** Returns true between {@code handleLeadershipGained} and {@code handleLeadershipLost}. */
  boolean isLeader();

  /** Returns the leader that this replica has heard from within an election timeout. */
  Optional<NodeId> findLeader();

  /**
   * Returns whether to accept new work. Check it before appending on behalf of a client, and refuse
   * the client with the reason otherwise; this is what bounds memory and disk use.
   */
  Admission getAdmission();

  /**
   * Returns whether there is room for entries that accepted work causes without a bound. They may
   * use half of the disk's reserve.
   */
  boolean admitsRecurringEntries();

  /**
   * Returns the current journal time: the median of the replicas' wall clocks, but never less than
   * the last entry's time or an earlier result.
   */
  long getNextEntryTimeMillis();

  /**
   * Returns the wall clocks that are a second or more from journal time, and may be right: that of
   * most hosts if this one is among them, both in a tie, and those that were outvoted at a restart
   * of all replicas.
   */
  long[] listAlternativeTimesMillis();

  /** Returns the index that the next {@link #append} assigns. */
  long getNextIndex();

  /** Appends an entry at {@link #getNextEntryTimeMillis}. */
  default EntryHeader append(int type, long period, byte[] payload) {
    return append(type, period, getNextEntryTimeMillis(), payload);
  }

  /**
   * Appends an entry. It is committed when {@link StateMachine#applyEntry} receives it. The entries
   * appended while handling one input share one write and one message per follower.
   *
   * @param timeMillis a result of {@link #getNextEntryTimeMillis}, at least the last entry's time
   * @param payload at most 32 MiB; the journal keeps the array, which must not be modified
   * @throws IllegalStateException unless {@link #isLeader}
   */
  EntryHeader append(int type, long period, long timeMillis, byte[] payload);

  /**
   * Calls {@code callback} with the commit index once a majority has confirmed this leadership in
   * response to a message sent after this call. Concurrent calls share one round of messages. The
   * callback is dropped if this replica is not the leader, or stops being it first.
   */
  void confirmCommitIndex(LongConsumer callback);

  /**
   * Runs {@code task} just before the next round of heartbeats, which starts within {@code
   * maxDelayNanos}. The task's calls of {@link #confirmCommitIndex} then need no round of their
   * own. It is dropped if this replica is not the leader, or stops being it first.
   */
  void runBeforeNextRound(long maxDelayNanos, Runnable task);

  /**
   * Returns a monotonic time that follows every call of {@link #confirmCommitIndex} which succeeds
   * on the leader of an earlier term. One of this leader's voters took part in that confirmation,
   * and each vote states when its sender last did so.
   *
   * @throws IllegalStateException unless {@link #isLeader}
   */
  long getEarlierConfirmationNanos();

  /**
   * Reads consecutive committed entries from {@code firstIndex}: at least one, then more up to
   * {@code maxBytes}. The list is empty if the entry is uncommitted, deleted or awaiting repair.
   * The callback runs later, on the node thread.
   */
  void readEntries(long firstIndex, int maxBytes, Consumer<List<Entry>> callback);

  /** Allows deletion of entries up to {@code index}, which are verified in the archive. */
  void setArchivedIndex(long index);

  /** Returns the replica's current state. */
  ReplicaStatus getStatus();
}
