package com.rubicell.journal;

import com.rubicell.protocol.Digest;

/** A journal entry. Holders share {@code payload} and never modify it. */
public record Entry(EntryHeader header, byte[] payload) {
  /** Creates an entry whose header describes {@code payload}. */
  public static Entry create(
      int journalId,
      long index,
      long term,
      long timeMillis,
      int type,
      long period,
      byte[] payload,
      Digest previousHash) {
    return new Entry(
        new EntryHeader(
            journalId,
            index,
            term,
            timeMillis,
            type,
            period,
            payload.length,
            Digest.compute(payload),
            previousHash),
        payload);
  }

  /** Returns whether the payload has the length and the SHA-256 that the header states. */
  public boolean isPayloadIntact() {
    return payload.length == header.payloadLength()
        && Digest.compute(payload).equals(header.payloadHash());
  }
}
