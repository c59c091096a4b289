package com.rubicell.consensus.storage;

import com.rubicell.protocol.Since;

/**
 * The consensus state that a replica persists besides its log.
 *
 * @param votedFor the replica index that received the vote in {@code term}, or {@link #NO_VOTE}
 * @param incarnations the crash vector: the highest known incarnation of each replica, which is 0
 *     beyond its end
 * @param blank whether the replica started on an empty disk and has not finished a recovery since
 */
public record VoterState(
    long term, int votedFor, long[] incarnations, boolean blank, @Since(6) Membership membership) {
  public static final int NO_VOTE = -1;

  public VoterState {
    if (membership.newVoters() == 0) {
      // Before format 6, the crash vector had one element for each voter.
      membership = Membership.createInitial((1 << incarnations.length) - 1);
    }
  }

  /** Returns the state of a replica that has not run yet. */
  static VoterState createFirst(long term, boolean blank, Membership membership) {
    long[] incarnations = new long[Membership.countIndexes(membership.getAllVoters())];
    return new VoterState(term, NO_VOTE, incarnations, blank, membership);
  }
}
