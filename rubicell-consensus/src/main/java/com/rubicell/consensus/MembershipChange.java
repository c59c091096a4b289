package com.rubicell.consensus;

import static com.rubicell.protocol.ClusterSettings.MIN_VOTER_COUNT;

import com.rubicell.consensus.storage.Membership;
import com.rubicell.journal.EntryHeader;
import java.util.Optional;

/**
 * Adds or removes one voter at a time, during one leadership. A change passes through a joint
 * membership, so that a replica that recovers from an old disk finds it; see journal/membership.md.
 */
final class MembershipChange {

  private final ReplicaState state;
  private final Leadership leadership;

  /** The membership that {@link #holders} and {@link #requiredIndex} describe. */
  private Membership observed;

  /** The replicas that have synced it in this term, as a bitmap. */
  private int holders;

  /** Covers the entries that were committed under earlier memberships, and the last request. */
  private long requiredIndex;

  /** The voters of a journaled request whose joint membership has not begun, or 0. */
  private int targetVoters;

  /** The commit index at the previous request. Under load, a distant replica never has the last. */
  private long previousCommitIndex = Long.MAX_VALUE;

  MembershipChange(ReplicaState state, Leadership leadership) {
    this.state = state;
    this.leadership = leadership;
    observed = state.getMembership();
    requiredIndex = leadership.getTermStartIndex();
  }

  /** See {@link JournalReplica#changeVoter}. */
  VoterChange.Result requestChange(VoterChange change) {
    long recentIndex = Math.min(previousCommitIndex, state.log.getCommitIndex());
    previousCommitIndex = state.log.getCommitIndex();
    claimMembership();
    if (observed.isJoint() || targetVoters != 0 || !isSettled()) {
      return new VoterChange.Pending("a majority has not yet stored the last step of a change");
    }
    int replicaBit = 1 << change.replica();
    int voters =
        change.isVoter() ? observed.newVoters() | replicaBit : observed.newVoters() & ~replicaBit;
    if (voters == observed.newVoters()) {
      return new VoterChange.Completed();
    }
    if (Integer.bitCount(voters) < MIN_VOTER_COUNT) {
      return new VoterChange.Refused(
          "a journal needs "
              + MIN_VOTER_COUNT
              + " voters, but only "
              + state.listReplicas(voters)
              + " would remain");
    }
    Optional<String> obstacle = findObstacle(voters, recentIndex);
    if (obstacle.isEmpty()) {
      targetVoters = voters;
      requiredIndex =
          leadership
              .appendEntry(
                  VoterChange.ENTRY_TYPE,
                  EntryHeader.NO_PERIOD,
                  state.clock.getTimeMillis(state.log.getLastBoundary().timeMillis()),
                  change.encodePayload())
              .index();
    }
    return new VoterChange.Pending(obstacle.orElse("the change has begun"));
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
    if (!state.getMembership().isJoint() && targetVoters == 0) {
      return;
    }
    claimMembership();
    if (!isSettled()) {
      return;
    }
    if (observed.isJoint()) {
      saveStep(observed.newVoters(), observed.newVoters());
    } else if (findObstacle(targetVoters, leadership.getTermStartIndex()).isEmpty()) {
      saveStep(observed.oldVoters(), targetVoters);
    }
    targetVoters = 0;
  }

  /** Gives the membership this term, which outranks what an earlier leader wrote to a minority. */
  private void claimMembership() {
    observeMembership();
    if (observed.term() < state.getTerm()) {
      saveStep(observed.oldVoters(), observed.newVoters());
    }
  }

  private boolean isSettled() {
    if (state.isMembershipDurable()) {
      recordSynced(state.self, observed);
    }
    return observed.isQuorum(
        holders & state.selectReplicas(each -> leadership.getMatchIndex(each) >= requiredIndex));
  }

  /** Explains why {@code voters} would delay commits. They must have synced entry {@code index}. */
  private Optional<String> findObstacle(int voters, long index) {
    int current =
        state.selectReplicas(each -> each == state.self || leadership.isCurrent(each, index));
    int addedVoters = voters & ~observed.newVoters();
    if ((addedVoters & ~current) != 0) {
      return Optional.of(
          state.listReplicas(addedVoters).getFirst()
              + " does not answer the leader, has not caught up, or lacks disk space");
    }
    int responsive = state.selectReplicas(each -> leadership.isReplicating(each, index));
    Membership target = Membership.createInitial(voters);
    // Low disks already refuse new work, and removing one of them may be the remedy.
    if (leadership.hasDiskSpace()
        && target.isQuorum(responsive)
        && !target.isQuorum(responsive & ~state.selectReplicas(leadership::isDiskLow))) {
      return Optional.of(
          "no majority of the voters " + state.listReplicas(voters) + " has disk space");
    }
    boolean hasSuccessor = (voters & current) != 0;
    return target.isQuorum(responsive) && hasSuccessor
        ? Optional.empty()
        : Optional.of(
            "no majority of the voters " + state.listReplicas(voters) + " is running and current");
  }

  private void saveStep(int oldVoters, int newVoters) {
    state.saveMembership(
        new Membership(state.getTerm(), observed.version() + 1, oldVoters, newVoters));
    observeMembership();
  }

  private void observeMembership() {
    Membership membership = state.getMembership();
    if (!membership.equals(observed)) {
      observed = membership;
      holders = 0;
      requiredIndex = Math.max(requiredIndex, state.log.getCommitIndex());
    }
  }
}
