package com.rubicell.consensus;

import com.rubicell.protocol.RecordCodec;
import java.util.List;

/**
 * An administrator's statement that a restarted replica's disk is not an old or damaged copy.
 *
 * @param replica the replica's index in its journal
 * @param lastPosition the end of its log when the statement was made
 */
public record DiskAssertion(
    int replica, String caller, String reason, long timeMillis, LogPosition lastPosition) {
  /** The type of a term's first entry if it records assertions. */
  public static final int ENTRY_TYPE = 1;

  record Payload(List<DiskAssertion> assertions) {}

  private static final RecordCodec<Payload> CODEC = RecordCodec.of(Payload.class);

  static byte[] encodePayload(List<DiskAssertion> assertions) {
    return CODEC.encode(new Payload(assertions));
  }

  public static List<DiskAssertion> decodePayload(byte[] payload) {
    return CODEC.decode(payload).assertions();
  }
}
