package com.rubicell.consensus;

import com.rubicell.consensus.storage.Membership;
import com.rubicell.journal.Entry;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/** A message between the replicas of one journal. */
public sealed interface ReplicaMessage extends Message {
  SenderState sender();

  /**
   * The sender's state when it sent the message.
   *
   * @param incarnations its crash vector, which the receiver merges before it handles the message
   * @param isClockConfirmed whether {@code wallClockMillis}, which is slewed, agrees with journal
   *     time
   * @param membership empty if it is the initial one of all replicas in {@code incarnations}, since
   *     it would add a third to a heartbeat
   */
  record SenderState(
      long term,
      long[] incarnations,
      long wallClockMillis,
      @Since(2) boolean isClockConfirmed,
      @Since(6) Optional<Membership> membership) {
    long getIncarnation(int replica) {
      return replica < incarnations.length ? incarnations[replica] : 0;
    }

    Membership getMembership() {
      return membership.orElseGet(() -> Membership.createInitial((1 << incarnations.length) - 1));
    }
  }

  /** Keeps the wall clocks of all replicas known to each other. */
  @MessageId(100)
  record ReplicaClockSample(SenderState sender) implements ReplicaMessage {}

  /**
   * Shows that the sender's process runs, although its node thread may be in a long task.
   *
   * @param leader the index of the leader that it had last heard from in time, or -1
   */
  @MessageId(101)
  record ReplicaKeepalive(SenderState sender, int leader) implements ReplicaMessage {
    @Override
    public Lane getLane() {
      return Lane.KEEPALIVE;
    }
  }

  /** Either round of a recovery. In round two, the crash vector holds the new incarnation. */
  @MessageId(102)
  record RecoveryRequest(SenderState sender, long nonce) implements ReplicaMessage {}

  /**
   * Sent once the crash vector of the request is durable.
   *
   * @param hostClockMillis the unslewed wall clock
   */
  @MessageId(103)
  record RecoveryResponse(
      SenderState sender, long nonce, LogPosition lastPosition, @Since(3) long hostClockMillis)
      implements ReplicaMessage {}

  /** Asks for a vote in the sender's term or, with {@code preVote}, for support for the next. */
  @MessageId(104)
  record VoteRequest(SenderState sender, long nonce, boolean preVote, LogPosition lastPosition)
      implements ReplicaMessage {}

  /**
   * Grants the request that carried {@code nonce}. A refusal is not sent.
   *
   * @param roundAgeNanos the time since the sender last took part in a round of heartbeats
   */
  @MessageId(105)
  record VoteGrant(SenderState sender, long nonce, @Since(6) long roundAgeNanos)
      implements ReplicaMessage {}

  /** Asserts leadership. A {@code round} of 0 only announces a commit and needs no response. */
  @MessageId(106)
  record LeaderHeartbeat(SenderState sender, long round, long lastIndex, long commitIndex)
      implements ReplicaMessage {}

  /**
   * A follower's response to a heartbeat, or with a {@code round} of 0, its report of an fsync.
   *
   * @param matchIndex the highest index that is durable and equal to the leader's entry
   * @param entryDelayMillis how long entries arrive after their heartbeat
   * @param cannotLead whether the follower is stopping, or far from having applied its entries
   */
  @MessageId(107)
  record FollowerProgress(
      SenderState sender,
      long round,
      long matchIndex,
      boolean diskLow,
      @Since(3) boolean diskCritical,
      int entryDelayMillis,
      @Since(3) boolean cannotLead,
      @Since(3) boolean diskExhausted,
      @Since(6) boolean isMembershipDurable)
      implements ReplicaMessage {}

  /** Tells a follower to start an election at once, because the leader has stepped down. */
  @MessageId(108)
  record LeadershipOffer(SenderState sender) implements ReplicaMessage {
    /** The offer follows the leader's last entries, without which the follower could not win. */
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }

  /** Asks for an {@link EntryBatch} from {@code firstIndex}, committed or not. */
  @MessageId(109)
  record EntryBatchRequest(SenderState sender, long nonce, long firstIndex)
      implements ReplicaMessage {}

  /**
   * Consecutive entries of the sender's log, which ends at {@code lastPosition}.
   *
   * @param nonce that of the request, or 0 if the leader pushed the entries
   * @param prefixDeleted whether the sender has deleted the predecessor of the first entry
   */
  @MessageId(110)
  record EntryBatch(
      SenderState sender,
      long nonce,
      LogPosition lastPosition,
      long commitIndex,
      boolean prefixDeleted,
      List<Entry> entries)
      implements ReplicaMessage {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }

  /** Asks for committed entries from {@code firstIndex}, which is corrupt on the sender's disk. */
  @MessageId(111)
  record EntryRepairRequest(SenderState sender, long firstIndex) implements ReplicaMessage {}

  /** Consecutive committed entries; none if the sender lacks the first or has deleted it. */
  @MessageId(112)
  record EntryRepairResponse(SenderState sender, long firstAvailableIndex, List<Entry> entries)
      implements ReplicaMessage {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }

  /** Asks for a part of the receiver's current snapshot file. */
  @MessageId(113)
  record SnapshotChunkRequest(SenderState sender, long nonce, int offset)
      implements ReplicaMessage {}

  /**
   * Reports that the receiver's snapshot is corrupt, absent or too old, so that it takes a new one.
   */
  @MessageId(114)
  record SnapshotRejection(SenderState sender, long snapshotIndex) implements ReplicaMessage {}

  /** A part of the snapshot file for {@code snapshotIndex}, which has {@code fileBytes} bytes. */
  @MessageId(115)
  record SnapshotChunk(
      SenderState sender, long nonce, long snapshotIndex, int fileBytes, byte[] bytes)
      implements ReplicaMessage {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }

  /**
   * States that the leader of {@code position.term} has stepped down without committing any entry
   * of its term after {@code position.index}. Any replica may pass the statement on.
   */
  @MessageId(120)
  record FinalCommitIndex(SenderState sender, LogPosition position) implements ReplicaMessage {}

  /**
   * Asks for a {@link RoundTripEcho}, and reports the sender's round trip to a majority.
   *
   * @param hostClockMillis the unslewed wall clock
   */
  @MessageId(121)
  record RoundTripProbe(
      SenderState sender, long probeNanos, int majorityMillis, @Since(3) long hostClockMillis)
      implements ReplicaMessage {}

  /** Answers a {@link RoundTripProbe}. */
  @MessageId(122)
  record RoundTripEcho(SenderState sender, long probeNanos) implements ReplicaMessage {}

  /** The round trips of a client that cannot reach the leader, by replica. */
  @MessageId(123)
  record ForwardedRoundTrips(SenderState sender, NodeId client, int[] roundTripsMillis)
      implements ReplicaMessage {}

  /** Sent by a replica with an exhausted disk. A peer that knows a higher index answers with it. */
  @Since(3)
  @MessageId(126)
  record ArchivedIndexNotice(SenderState sender, long archivedIndex) implements ReplicaMessage {}

  /** Asks a candidate or leader to journal the assertion under which the sender recovered. */
  @MessageId(140)
  record AssertionNotice(SenderState sender, DiskAssertion assertion) implements ReplicaMessage {}

  /** States that the committed entry {@code entryIndex} holds {@code assertion}. */
  @MessageId(141)
  record AssertionCommitted(SenderState sender, DiskAssertion assertion, long entryIndex)
      implements ReplicaMessage {}

  /** Asks for a {@link TransferEnd}, because the response to request {@code nonce} is overdue. */
  @MessageId(124)
  record TransferProbe(SenderState sender, long nonce) implements ReplicaMessage {}

  /** Follows whatever the sender has sent in response to request {@code nonce}. */
  @MessageId(125)
  record TransferEnd(SenderState sender, long nonce) implements ReplicaMessage {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }
}
