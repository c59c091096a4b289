package com.rubicell.consensus;

import com.rubicell.protocol.RecordCodec;

/**
 * An administrator's request to add or remove one voter. The leader commits it as an entry before
 * it changes the membership.
 *
 * @param replica the replica's index in its journal
 */
public record VoterChange(int replica, boolean isVoter, String caller, String reason) {
  public static final int ENTRY_TYPE = 2;

  private static final RecordCodec<VoterChange> CODEC = RecordCodec.of(VoterChange.class);

  /** The answer to one call of {@link JournalReplica#changeVoter}. */
  public sealed interface Result {}

  /** A quorum has synced a membership with the requested voters. */
  public record Completed() implements Result {}

  /** The caller should repeat the call, on the leader. */
  public record Pending(String cause) implements Result {}

  /** Repeating the call would not help. */
  public record Refused(String cause) implements Result {}

  byte[] encodePayload() {
    return CODEC.encode(this);
  }

  public static VoterChange decodePayload(byte[] payload) {
    return CODEC.decode(payload);
  }
}
