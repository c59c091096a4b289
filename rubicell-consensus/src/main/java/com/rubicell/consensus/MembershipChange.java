package com.rubicell.consensus;

import com.rubicell.consensus.storage.Membership;
import java.util.function.IntToLongFunction;

/**
 * Adds or removes one voter, during one leadership. It passes through a joint membership, so that a
 * replica that recovers from an old disk finds each change; see journal/membership.md.
 */
final class MembershipChange {
  private static final int MIN_VOTER_COUNT = 3;

  private final ReplicaState state;
  private final long termStartIndex;
  private final IntToLongFunction matchIndexByReplica;

  /** The membership that {@link #holders} and {@link #requiredIndex} describe. */
  private Membership observed;

  /** The replicas that have synced it in this term, as a bitmap. */
  private int holders;

  /** Covers the entries that were committed under earlier memberships. */
  private long requiredIndex;

  /** The voters that were requested, or 0. */
  private int targetVoters;

  MembershipChange(ReplicaState state, long termStartIndex, IntToLongFunction matchIndexByReplica) {
    this.state = state;
    this.termStartIndex = termStartIndex;
    this.matchIndexByReplica = matchIndexByReplica;
    observed = state.getMembership();
    requiredIndex = termStartIndex;
  }

  /** See {@link JournalReplica#changeVoter}. */
  boolean requestChange(int replica, boolean isVoter) {
    Membership membership = state.getMembership();
    int voters = membership.newVoters() & ~(1 << replica) | (isVoter ? 1 << replica : 0);
    if (Integer.bitCount(voters) < MIN_VOTER_COUNT) {
      throw new IllegalArgumentException(
          "a journal needs "
              + MIN_VOTER_COUNT
              + " voters, but would have "
              + Integer.bitCount(voters)
              + " without "
              + state.replicas.get(replica));
    }
    if (membership.isJoint()) {
      return false;
    }
    targetVoters = voters == membership.newVoters() ? 0 : voters;
    return targetVoters == 0;
  }

  void recordSynced(int replica, Membership membership) {
    observeMembership();
    holders |= membership.equals(observed) ? 1 << replica : 0;
  }

  /** Call it when {@code replica} has restarted, and may have forgotten the membership. */
  void discardSynced(int replica) {
    holders &= ~(1 << replica);
  }

  /** Takes the next step, if there is one and the last is on a quorum. */
  void advance() {
    observeMembership();
    if (!observed.isJoint() && targetVoters == 0) {
      return;
    }
    if (state.isMembershipDurable()) {
      recordSynced(state.self, observed);
    }
    int settled =
        holders
            & state.selectReplicas(each -> matchIndexByReplica.applyAsLong(each) >= requiredIndex);
    if (observed.term() < state.getTerm()) {
      // This outranks whatever an earlier leader wrote to a minority.
      saveStep(observed.oldVoters(), observed.newVoters());
    } else if (observed.isJoint() && observed.isQuorum(settled)) {
      saveStep(observed.newVoters(), observed.newVoters());
    } else if (!observed.isJoint() && observed.isQuorum(settled) && canServe(targetVoters)) {
      saveStep(observed.oldVoters(), targetVoters);
    }
  }

  /** A change waits until it can stop no commit: a new voter, and a majority, are up to date. */
  private boolean canServe(int voters) {
    long commitIndex = state.log.getCommitIndex();
    int current =
        holders
            & state.selectReplicas(each -> matchIndexByReplica.applyAsLong(each) >= commitIndex);
    return (voters & ~observed.newVoters() & ~current) == 0
        && new Membership(0, 0, voters, voters).isQuorum(current);
  }

  private void saveStep(int oldVoters, int newVoters) {
    state.saveMembership(
        new Membership(state.getTerm(), observed.version() + 1, oldVoters, newVoters));
  }

  private void observeMembership() {
    Membership membership = state.getMembership();
    if (!membership.equals(observed)) {
      if (membership.newVoters() != observed.newVoters()) {
        targetVoters = 0;
      }
      observed = membership;
      holders = 0;
      requiredIndex = Math.max(termStartIndex, state.log.getCommitIndex());
    }
  }
}
