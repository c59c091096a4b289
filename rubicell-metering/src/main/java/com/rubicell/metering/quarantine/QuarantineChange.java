package com.rubicell.metering.quarantine;

import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.RecordCodec;
import java.util.List;

/**
 * The entry that changes the {@link QuarantineStore}.
 *
 * @param removed readings that are committed in a reading batch, or finally refused
 */
public record QuarantineChange(List<QuarantinedReadings> added, List<QuarantinedReadings> removed) {
  /** Verifiers skip the types below 16 in a metering journal. */
  public static final int ENTRY_TYPE = 13;

  /** A battery that is not enrolled has no shard, and every cluster has this one. */
  public static final int SHARD = 0;

  static final int JOURNAL_ID = JournalIds.forShard(SHARD);

  public byte[] encode() {
    return RecordCodec.of(QuarantineChange.class).encode(this);
  }

  public static QuarantineChange decode(byte[] payload) {
    return RecordCodec.of(QuarantineChange.class).decode(payload);
  }
}
