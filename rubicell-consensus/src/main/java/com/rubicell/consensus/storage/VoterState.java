package com.rubicell.consensus.storage;

/**
 * The consensus state that a replica persists besides its log.
 *
 * @param votedFor the replica index that received the vote in {@code term}, or {@link #NO_VOTE}
 * @param incarnations the crash vector: the highest known incarnation of each replica
 * @param blank whether the replica started on an empty disk and has not finished a recovery since
 */
public record VoterState(long term, int votedFor, long[] incarnations, boolean blank) {
  public static final int NO_VOTE = -1;
}
