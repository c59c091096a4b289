package com.rubicell.node.storage;

import com.rubicell.consensus.ReplicaOptions;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [journal]} table.
 *
 * @param segmentKib the size of a segment, which is the unit in which a replica deletes archived
 *     entries
 */
public record JournalConfiguration(@Nullable Integer segmentKib) {
  public static final String TABLE_NAME = "journal";

  private static final int MAX_SEGMENT_KIB = 32 << 10;

  public JournalConfiguration {
    if (segmentKib != null && (segmentKib < 4 || segmentKib > MAX_SEGMENT_KIB)) {
      throw new IllegalArgumentException(
          "segment_kib must be from 4 to " + MAX_SEGMENT_KIB + ", but was " + segmentKib);
    }
  }

  ReplicaOptions applyTo(ReplicaOptions defaults) {
    return segmentKib == null ? defaults : defaults.withSegmentBytes(segmentKib << 10);
  }
}
