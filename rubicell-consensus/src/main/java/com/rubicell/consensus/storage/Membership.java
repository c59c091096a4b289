package com.rubicell.consensus.storage;

import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Which of a journal's replicas vote, as bitmaps by replica index. The two sets differ during a
 * change, and a quorum is then a majority of each. The model is models/membership.pml.
 *
 * @param term that of the leader that last wrote it
 * @param version incremented by each step of a change
 */
public record Membership(long term, long version, int oldVoters, int newVoters) {
  /** Returns the membership of a new journal. */
  public static Membership createInitial(int voters) {
    return new Membership(0, 0, voters, voters);
  }

  /** Returns a guess for a node that has heard of no membership. Any real one is newer. */
  public static Membership createUnknown(int voters) {
    return new Membership(-1, 0, voters, voters);
  }

  public static int createBitmap(List<NodeId> replicas) {
    int bitmap = 0;
    for (NodeId replica : replicas) {
      bitmap |= 1 << replica.index();
    }
    return bitmap;
  }

  /** Returns the number of indexes up to the highest in the bitmap {@code replicas}. */
  public static int countIndexes(int replicas) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(replicas);
  }

  /** Returns the voters of both sets. */
  public int getAllVoters() {
    return oldVoters | newVoters;
  }

  public boolean isNewerThan(Membership other) {
    return term != other.term ? term > other.term : version > other.version;
  }

  public boolean isJoint() {
    return oldVoters != newVoters;
  }

  public boolean hasVoter(int replica) {
    return (getAllVoters() >> replica & 1) != 0;
  }

  /** {@code replicas} is a bitmap. */
  public boolean isQuorum(int replicas) {
    return isMajority(replicas, oldVoters) && isMajority(replicas, newVoters);
  }

  /** Returns whether the bitmap {@code replicas} intersects every majority of either set. */
  public boolean intersectsEveryMajority(int replicas) {
    return !isMajority(~replicas, oldVoters) && !isMajority(~replicas, newVoters);
  }

  /** Returns the highest value that a quorum has reached. */
  public long findQuorumValue(IntToLongFunction valueByReplica) {
    int replicaCount = countIndexes(getAllVoters());
    long quorumValue = Long.MIN_VALUE;
    for (int candidate = 0; candidate < replicaCount; candidate++) {
      long value = valueByReplica.applyAsLong(candidate);
      int replicas = 0;
      for (int replica = 0; replica < replicaCount; replica++) {
        replicas |= valueByReplica.applyAsLong(replica) >= value ? 1 << replica : 0;
      }
      quorumValue = isQuorum(replicas) ? Math.max(quorumValue, value) : quorumValue;
    }
    return quorumValue;
  }

  private static boolean isMajority(int replicas, int voters) {
    return 2 * Integer.bitCount(replicas & voters) > Integer.bitCount(voters);
  }
}
