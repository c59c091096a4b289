package com.rubicell.metering;

import com.rubicell.protocol.RecordCodec;
import java.util.List;

/**
 * The entry that changes a shard's {@link EarlyReadingSet}.
 *
 * @param removed readings whose (battery, second) is in an earlier reading batch
 */
public record EarlyReadingChange(List<EarlyReading> added, List<EarlyReading> removed) {
  /** Verifiers skip the types below 16 in a metering journal, and reject unknown higher ones. */
  public static final int ENTRY_TYPE = 14;

  public byte[] encode() {
    return RecordCodec.of(EarlyReadingChange.class).encode(this);
  }

  public static EarlyReadingChange decode(byte[] payload) {
    return RecordCodec.of(EarlyReadingChange.class).decode(payload);
  }
}
