package com.rubicell.consensus;

/** A replica's role in the consensus protocol. */
public enum ReplicaRole {
  /** After every start: the replica does not vote, count toward a commit or answer clients. */
  RECOVERING,
  FOLLOWER,
  CANDIDATE,
  LEADER
}
