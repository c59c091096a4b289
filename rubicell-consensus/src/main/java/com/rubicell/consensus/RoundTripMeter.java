package com.rubicell.consensus;

import com.rubicell.consensus.storage.Membership;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

/**
 * One node's round trips to the replicas of a journal, from probes that it sends to all of them at
 * once. Silence is counted in probes, so a pause of this process makes no replica unreachable.
 */
final class RoundTripMeter {
  /**
   * The round trip of a silent replica. It is so long that one in 1,000 gateways raises their mean
   * by more than {@link ReplicaOptions#getSlowRoundTripMillis}.
   */
  static final int UNREACHABLE_MILLIS = 1_000_000;

  static final long PROBE_INTERVAL_NANOS = 200_000_000;

  private static final int MAX_UNANSWERED_PROBES = 4;
  private static final long SLOW_DURATION_NANOS = 1_000_000_000;

  private final Environment environment;
  private final List<NodeId> replicas;
  private final int slowMillis;
  private final long intervalNanos;
  private final int[] roundTripsMillis;
  private final int[] unansweredCounts;
  private long slowNanos;
  private int skippedReplicas;

  /** The replicas that got the last probe, as a bitmap. */
  private int members;

  private Membership membership;

  /** {@code replicas} are all that the journal can have. */
  RoundTripMeter(
      Environment environment, List<NodeId> replicas, int slowMillis, long intervalNanos) {
    this.environment = environment;
    this.replicas = replicas;
    this.slowMillis = slowMillis;
    this.intervalNanos = intervalNanos;
    members = Membership.createBitmap(replicas);
    membership = Membership.createUnknown(members);
    unansweredCounts = new int[replicas.size()];
    roundTripsMillis = new int[replicas.size()];
    Arrays.setAll(roundTripsMillis, replica -> isSelf(replica) ? 0 : UNREACHABLE_MILLIS);
  }

  /** Counts a probe to the bitmap {@code members}, and returns the time that answers must echo. */
  long recordProbe(int members, Membership membership) {
    return recordProbe(members, membership, /* skipped= */ 0);
  }

  /** As {@link #recordProbe(int, Membership)}, but the bitmap {@code skipped} gets no probe. */
  long recordProbe(int members, Membership membership, int skipped) {
    this.members = members;
    this.membership = membership;
    skippedReplicas = skipped;
    for (int replica = 0; replica < replicas.size(); replica++) {
      if (unansweredCounts[replica] == MAX_UNANSWERED_PROBES) {
        roundTripsMillis[replica] = UNREACHABLE_MILLIS;
      } else if (!isSelf(replica) && (skipped >> replica & 1) == 0) {
        unansweredCounts[replica]++;
      }
    }
    slowNanos =
        reachesMajority() && getMajorityMillis() > slowMillis ? slowNanos + intervalNanos : 0;
    return environment.getMonotonicNanos();
  }

  void recordAnswer(int replica, long probeNanos) {
    long roundTripMillis = (environment.getMonotonicNanos() - probeNanos) / 1_000_000;
    // Any other value answers a probe of this node's previous process.
    if (roundTripMillis >= 0 && roundTripMillis < UNREACHABLE_MILLIS) {
      roundTripsMillis[replica] = (int) roundTripMillis;
      unansweredCounts[replica] = 0;
    }
  }

  /**
   * Counts the last probe as lost for the replicas that did not get it. A cut from all replicas
   * would otherwise appear first as a cut from the others.
   */
  void countSkippedProbe() {
    for (int replica = 0; replica < replicas.size(); replica++) {
      unansweredCounts[replica] += skippedReplicas >> replica & 1;
    }
    skippedReplicas = 0;
  }

  boolean hasAnswered(int replica) {
    return unansweredCounts[replica] == 0;
  }

  /** Returns the bitmap of the replicas that have answered their last probe, and are not slow. */
  int selectResponsiveReplicas() {
    int responsive = 0;
    for (int replica = 0; replica < replicas.size(); replica++) {
      if (unansweredCounts[replica] == 0 && roundTripsMillis[replica] <= slowMillis) {
        responsive |= 1 << replica;
      }
    }
    return responsive;
  }

  int[] copyRoundTripsMillis() {
    return roundTripsMillis.clone();
  }

  boolean isReachable(int replica) {
    return roundTripsMillis[replica] < UNREACHABLE_MILLIS;
  }

  boolean reachesMajority() {
    return getMajorityMillis() < UNREACHABLE_MILLIS;
  }

  /**
   * Returns the time in which a majority of the voters answers. A replica answers itself at once.
   */
  int getMajorityMillis() {
    return (int) -membership.findQuorumValue(replica -> -roundTripsMillis[replica]);
  }

  LinkHealth getHealth() {
    return new LinkHealth(
        reachesMajority() ? OptionalInt.of(getMajorityMillis()) : OptionalInt.empty(),
        slowNanos >= SLOW_DURATION_NANOS,
        replicas.stream()
            .filter(
                replica -> (members >> replica.index() & 1) != 0 && !isReachable(replica.index()))
            .toList());
  }

  private boolean isSelf(int replica) {
    return replicas.get(replica).equals(environment.getNodeId());
  }
}
