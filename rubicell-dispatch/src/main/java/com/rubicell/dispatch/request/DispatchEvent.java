package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import java.util.BitSet;

/** An element of the operator's feed: the outcome of an instruction, or a published statement. */
public sealed interface DispatchEvent
    permits DispatchEvent.Decision, DispatchEvent.StatementPublished {

  /** The entry that decided an instruction id. */
  sealed interface Decision extends DispatchEvent permits InstructionAccepted, InstructionRefused {
    String instructionId();

    Digest requestDigest();
  }

  /**
   * A committed instruction.
   *
   * @param peakWatts the profile point of the greatest magnitude
   * @param regionBitmap a little-endian bitmap over region indexes
   */
  record InstructionAccepted(
      String instructionId,
      Digest requestDigest,
      Digest entryHash,
      long startMillis,
      int durationMillis,
      long peakWatts,
      long price,
      byte[] regionBitmap)
      implements Decision {
    public int[] getRegionIndexes() {
      return BitSet.valueOf(regionBitmap).stream().toArray();
    }
  }

  /** A final refusal. */
  record InstructionRefused(
      String instructionId,
      Digest requestDigest,
      RefusalReason reason,
      long availableWatts,
      String detail)
      implements Decision {}

  /** A statement whose digest was journaled. */
  record StatementPublished(StatementDigest statement) implements DispatchEvent {}
}
