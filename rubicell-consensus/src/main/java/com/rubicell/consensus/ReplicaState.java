package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.ReplicaKeepalive;
import com.rubicell.consensus.ReplicaMessage.SenderState;
import com.rubicell.consensus.storage.Membership;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.consensus.storage.VoterState;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that the parts of one replica share. A peer is named by its index in {@link #replicas}.
 */
final class ReplicaState {
  static final int NO_REPLICA = -1;
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaState.class);

  /** The election timeouts for which followers tolerate a leader whose node thread is blocked. */
  private static final int KEEPALIVE_DURATION_FACTOR = 6;

  final Environment environment;
  final ReplicaOptions options;
  final ReplicaLog log;
  final JournalClock clock;

  /** Every node that can be a replica of this journal. */
  final List<NodeId> replicas;

  final int self;

  /** While {@link ChainCheck} runs, no {@link ReplicaMessage} is sent or handled. */
  boolean isChainVerified = true;

  /** See {@link JournalReplica#setPreparedToLead}. */
  boolean isPreparedToLead = true;

  private final List<NodeId> settingsReplicas;

  /** The voters, and the other replicas that the topology lists, as a bitmap. */
  private int members;

  private List<NodeId> peers = List.of();
  private ReplicaRole role = ReplicaRole.RECOVERING;
  private int leader = NO_REPLICA;
  private long leaderContactNanos;
  private long leaderContactMonotonicNanos;
  private long lastRoundNanos;
  private int unsyncedMembershipCount;
  private long lastNonce;
  private long runningNanos;
  private long lastMonotonicNanos;

  ReplicaState(
      Environment environment, ReplicaOptions options, ReplicaLog log, ClusterSettings settings) {
    this.environment = environment;
    this.options = options;
    this.log = log;
    replicas = JournalIds.listPossibleReplicas(settings, options.journalId());
    settingsReplicas = JournalIds.getReplicas(settings, options.journalId());
    clock = new JournalClock(environment, 1);
    self = replicas.indexOf(environment.getNodeId());
    clock.setVotingPeers(getMembership().getAllVoters() & ~(1 << self));
    updateMembers();
    lastNonce = environment.getRandom().nextLong(Long.MAX_VALUE / 2);
    lastMonotonicNanos = environment.getMonotonicNanos();
    leaderContactMonotonicNanos = lastMonotonicNanos;
    lastRoundNanos = lastMonotonicNanos;
  }

  /**
   * Returns the time for which this process has been running. It is read at least once per
   * heartbeat interval, so a much longer gap was a local pause. Such a gap is left out, because it
   * is no evidence that a peer has failed. Only timeouts use this clock; safety uses none.
   */
  long getRunningNanos() {
    long monotonicNanos = environment.getMonotonicNanos();
    long gapNanos = monotonicNanos - lastMonotonicNanos;
    if (gapNanos > 2 * options.electionTimeoutNanos() && role == ReplicaRole.LEADER) {
      LOGGER.warn("The leader's node thread was busy or paused for {} ms", gapNanos / 1_000_000);
    }
    runningNanos += Math.min(gapNanos, 2 * options.getHeartbeatIntervalNanos());
    lastMonotonicNanos = monotonicNanos;
    return runningNanos;
  }

  ReplicaRole getRole() {
    return role;
  }

  /** Changes the role and forgets the leader, unless this replica now is the leader. */
  void setRole(ReplicaRole newRole) {
    role = newRole;
    leader = newRole == ReplicaRole.LEADER ? self : NO_REPLICA;
  }

  void followLeader(int peer) {
    role = ReplicaRole.FOLLOWER;
    leader = peer;
    leaderContactNanos = getRunningNanos();
    leaderContactMonotonicNanos = lastMonotonicNanos;
  }

  /** Returns the leader of the current term if it was heard from within {@code maxAgeNanos}. */
  Optional<NodeId> findLeader(long maxAgeNanos) {
    return leader == self
            || (leader != NO_REPLICA && getRunningNanos() - leaderContactNanos < maxAgeNanos)
        ? Optional.of(replicas.get(leader))
        : Optional.empty();
  }

  /** Returns the time since another replica was last heard from as the leader. */
  long getMillisSinceLeaderContact() {
    return (environment.getMonotonicNanos() - leaderContactMonotonicNanos) / 1_000_000;
  }

  /** Returns the part of {@link #getMillisSinceLeaderContact} that the running time leaves out. */
  long getStallMillisSinceLeaderContact() {
    return getMillisSinceLeaderContact() - (getRunningNanos() - leaderContactNanos) / 1_000_000;
  }

  /**
   * Records that this replica starts or answers a round of heartbeats now, or that its previous
   * incarnation may have done so until now.
   */
  void recordRound() {
    lastRoundNanos = environment.getMonotonicNanos();
  }

  /** Returns the monotonic time since {@link #recordRound}. */
  long getRoundAgeNanos() {
    return environment.getMonotonicNanos() - lastRoundNanos;
  }

  /**
   * Follows the topology and the membership. A listed replica that does not vote gets every entry.
   */
  void updateMembers() {
    int current =
        Membership.createBitmap(environment.listReplicas(settingsReplicas))
            | getMembership().getAllVoters()
            | 1 << self;
    if (current != members) {
      members = current;
      peers = listReplicas(members & ~(1 << self));
    }
  }

  int getMembers() {
    return members;
  }

  List<NodeId> getPeers() {
    return peers;
  }

  List<NodeId> listReplicas(int bitmap) {
    return replicas.stream().filter(replica -> (bitmap >> replica.index() & 1) != 0).toList();
  }

  Membership getMembership() {
    return log.getVoterState().membership();
  }

  void saveMembership(Membership membership) {
    VoterState current = log.getVoterState();
    if (!membership.isJoint() && current.membership().isJoint()) {
      environment.execute(
          () -> LOGGER.info("The voters are now {}", listReplicas(membership.newVoters())));
    }
    log.saveVoterState(
        new VoterState(
            current.term(),
            current.votedFor(),
            current.incarnations(),
            current.blank(),
            membership));
    clock.setVotingPeers(membership.getAllVoters() & ~(1 << self));
    updateMembers();
    unsyncedMembershipCount++;
    log.runWhenDurable(() -> unsyncedMembershipCount--);
  }

  boolean isMembershipDurable() {
    return unsyncedMembershipCount == 0;
  }

  /** Returns a bitmap by replica index. */
  int selectReplicas(IntPredicate predicate) {
    int selected = 0;
    for (int replica = 0; replica < replicas.size(); replica++) {
      selected |= predicate.test(replica) ? 1 << replica : 0;
    }
    return selected;
  }

  boolean hasQuorum(IntPredicate predicate) {
    return getMembership().isQuorum(selectReplicas(predicate));
  }

  long getTerm() {
    return log.getVoterState().term();
  }

  void saveTerm(long term, int votedFor) {
    VoterState current = log.getVoterState();
    log.saveVoterState(
        new VoterState(
            term, votedFor, current.incarnations(), current.blank(), current.membership()));
  }

  long getIncarnation(int replica) {
    long[] incarnations = log.getVoterState().incarnations();
    return replica < incarnations.length ? incarnations[replica] : 0;
  }

  void saveIncarnation(int replica, long incarnation) {
    VoterState current = log.getVoterState();
    long[] incarnations =
        Arrays.copyOf(current.incarnations(), Math.max(current.incarnations().length, replica + 1));
    incarnations[replica] = incarnation;
    log.saveVoterState(
        new VoterState(
            current.term(),
            current.votedFor(),
            incarnations,
            current.blank(),
            current.membership()));
  }

  LogPosition getLastPosition() {
    return new LogPosition(log.getLastBoundary().term(), log.getLastIndex());
  }

  /**
   * Returns whether the log ends in the current term. Only that term's leader creates such entries,
   * and the hash chain fixes their predecessors, so the log is then a prefix of the leader's.
   */
  boolean isLogInCurrentTerm() {
    return log.getLastBoundary().term() == getTerm();
  }

  /** Returns a positive number that ties responses to one request, also across restarts. */
  long createNonce() {
    return ++lastNonce;
  }

  SenderState createSenderState() {
    Membership membership = getMembership();
    long[] incarnations = log.getVoterState().incarnations();
    boolean isImplied =
        membership.term() == 0 && membership.newVoters() == (1 << incarnations.length) - 1;
    return new SenderState(
        getTerm(),
        incarnations,
        clock.getLocalTimeMillis(),
        clock.isConfirmed(),
        isImplied ? Optional.empty() : Optional.of(membership));
  }

  /** Replacing a busy leader would not help, because its successor has the same work to do. */
  void renewKeepalive() {
    if (!isChainVerified) {
      return;
    }
    environment.renewKeepalive(
        peers,
        new ReplicaKeepalive(
            createSenderState(),
            findLeader(options.electionTimeoutNanos()).map(NodeId::index).orElse(NO_REPLICA)),
        options.getHeartbeatIntervalNanos(),
        KEEPALIVE_DURATION_FACTOR * options.electionTimeoutNanos());
  }

  /**
   * Returns the voting peer after {@code replica} in cyclic order, or this replica if it has none.
   */
  int getNextPeer(int replica) {
    for (int offset = 1; offset <= replicas.size(); offset++) {
      int next = (replica + offset) % replicas.size();
      if (next != self && getMembership().hasVoter(next)) {
        return next;
      }
    }
    return self;
  }

  /** Sends {@code message}, unless {@code peer} is this replica. */
  void sendMessage(int peer, ReplicaMessage message) {
    if (peer != self && isChainVerified) {
      environment.send(replicas.get(peer), message);
    }
  }

  /** Sends in cyclic order, so that the first candidate to succeed a leader has its last entry. */
  void broadcastMessage(ReplicaMessage message, IntPredicate peerFilter) {
    for (int offset = 1; offset < replicas.size(); offset++) {
      int peer = (self + offset) % replicas.size();
      if ((members >> peer & 1) != 0 && peerFilter.test(peer)) {
        sendMessage(peer, message);
      }
    }
  }
}
