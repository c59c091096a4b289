package com.rubicell.settlement.statement;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.security.MessageDigest;
import java.util.List;

/** The entries {@code (afterIndex, lastIndex]} of one journal, between two consecutive cuts. */
public record JournalRange(
    long seal, int journal, long afterIndex, Digest afterHash, long lastIndex, Digest lastHash) {

  public long countEntries() {
    return lastIndex - afterIndex;
  }

  /** Returns a statement's {@code range_hash}. */
  public static Digest computeHash(List<JournalRange> ranges) {
    MessageDigest hasher = Digest.createHasher();
    for (JournalRange range : ranges) {
      hasher.update(RecordCodec.of(JournalRange.class).encode(range));
    }
    return Digest.fromBytes(hasher.digest());
  }
}
