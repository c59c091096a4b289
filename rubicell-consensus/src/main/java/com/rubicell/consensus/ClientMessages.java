package com.rubicell.consensus;

import com.rubicell.consensus.storage.Membership;
import com.rubicell.journal.Entry;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The messages between a journal's replicas and the nodes that observe the journal. */
public final class ClientMessages {
  static final Set<NodeRole> ALL_ROLES = Collections.unmodifiableSet(EnumSet.allOf(NodeRole.class));
  static final Set<NodeRole> REPLICA_ROLES =
      Collections.unmodifiableSet(EnumSet.of(NodeRole.DISPATCH, NodeRole.METERING));

  private ClientMessages() {}

  /**
   * Asks for a {@link LeaderNotice}, and registers the sender for further ones for a few seconds.
   *
   * @param probeNanos the sender's monotonic time
   * @param roundTripsMillis by replica; empty unless they are to influence the choice of the leader
   * @param serviceMillis a lower bound of the leader's service time that probes may not show, or 0
   * @param wallClockMillis the sender's wall clock, for {@link HostClocks}
   */
  @MessageId(150)
  public record LeaderWatch(
      int journalId,
      long probeNanos,
      int[] roundTripsMillis,
      int serviceMillis,
      @Since(3) long wallClockMillis)
      implements Message {}

  /**
   * States that the sender leads {@code term}, or has stopped leading it.
   *
   * @param term 0 if the sender's process has never led
   * @param probeNanos that of the {@link LeaderWatch} that this answers
   */
  @MessageId(151)
  public record LeaderNotice(
      int journalId,
      long term,
      boolean leading,
      Optional<Long> probeNanos,
      @Since(6) Membership membership)
      implements Message {}

  /**
   * Tells api nodes that the sender campaigns in {@code term} with a majority of pre-votes, so that
   * they can resend their instructions during the election.
   */
  @MessageId(152)
  public record CandidateNotice(long term) implements Message {}

  /**
   * A long poll for committed entries.
   *
   * @param payloadTypes the entry types whose payloads are sent; all types if absent
   */
  @MessageId(153)
  public record SubscriptionPoll(
      int journalId,
      long subscriptionId,
      long pollNumber,
      long firstIndex,
      Optional<List<Integer>> payloadTypes)
      implements Message {}

  /**
   * The response to a poll. An entry of a type that was not selected has an empty payload.
   *
   * @param serving false if the subscriber should poll another replica
   */
  @MessageId(154)
  public record SubscriptionEntries(
      long subscriptionId,
      long pollNumber,
      boolean serving,
      long firstAvailableIndex,
      List<Entry> entries)
      implements Message {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }
}
