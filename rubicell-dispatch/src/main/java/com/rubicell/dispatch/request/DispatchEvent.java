package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.BitSet;
import java.util.List;

/** An element of the operator's feed: an outcome, a published statement or unsent instructions. */
public sealed interface DispatchEvent
    permits DispatchEvent.Decision,
        DispatchEvent.StatementPublished,
        DispatchEvent.SealIncomplete,
        DispatchEvent.InstructionsUnsent,
        DispatchEvent.InstructionsUnconfirmed,
        DispatchEvent.InstructionsPartlyUnsent,
        DispatchEvent.RestrictionsChanged,
        DispatchEvent.BookingsAtRisk,
        DispatchEvent.DeclarationsChanged {

  /** Returns what this event did to older instructions. */
  default ScheduleChange getChange() {
    return switch (this) {
      case Acceptance acceptance -> acceptance.change();
      case RestrictionsChanged restrictions -> restrictions.change();
      case BookingsAtRisk risks -> risks.change();
      default -> ScheduleChange.NONE;
    };
  }

  /** Returns this event without its list of bookings at risk. */
  default DispatchEvent removeAtRisk() {
    return this;
  }

  /** The entry that decided an instruction id. */
  sealed interface Decision extends DispatchEvent
      permits InstructionAccepted, InstructionRefused, CancellationAccepted {
    String instructionId();

    /** Returns who submitted it, or "" if it was stored in format version 1. */
    String caller();

    Digest requestDigest();
  }

  /** A decision that is acknowledged with a receipt. */
  interface Acceptance {
    Digest entryHash();

    ScheduleChange change();

    /**
     * Returns the regions whose older setpoints the acknowledgement waits for, given the entry's
     * time.
     */
    int[] getBarrierRegions(long timeMillis);
  }

  /**
   * A committed instruction.
   *
   * @param peakWatts the profile point of the greatest magnitude
   * @param regionBitmap a little-endian bitmap over region indexes
   */
  record InstructionAccepted(
      String instructionId,
      @Since(2) String caller,
      Digest requestDigest,
      Digest entryHash,
      long startMillis,
      int durationMillis,
      long peakWatts,
      long price,
      byte[] regionBitmap,
      @Since(2) ScheduleChange change)
      implements Decision, Acceptance {
    /** Older setpoints stay valid until a future start. */
    @Override
    public int[] getBarrierRegions(long timeMillis) {
      return startMillis <= timeMillis ? getRegionIndexes() : new int[0];
    }

    @Override
    public DispatchEvent removeAtRisk() {
      return new InstructionAccepted(
          instructionId,
          caller,
          requestDigest,
          entryHash,
          startMillis,
          durationMillis,
          peakWatts,
          price,
          regionBitmap,
          change.removeAtRisk());
    }

    public Span getSpan() {
      return new Span(startMillis, startMillis + durationMillis);
    }

    public int[] getRegionIndexes() {
      return BitSet.valueOf(regionBitmap).stream().toArray();
    }
  }

  /** A committed cancellation. {@code regionIndexes} are those of its target. */
  @Since(2)
  record CancellationAccepted(
      String instructionId,
      String caller,
      Digest requestDigest,
      Digest entryHash,
      String targetId,
      int[] regionIndexes,
      ScheduleChange change)
      implements Decision, Acceptance {
    @Override
    public int[] getBarrierRegions(long timeMillis) {
      return regionIndexes;
    }

    @Override
    public DispatchEvent removeAtRisk() {
      return new CancellationAccepted(
          instructionId,
          caller,
          requestDigest,
          entryHash,
          targetId,
          regionIndexes,
          change.removeAtRisk());
    }
  }

  /** A final refusal. */
  record InstructionRefused(
      String instructionId,
      @Since(2) String caller,
      Digest requestDigest,
      RefusalReason reason,
      long availableWatts,
      String detail)
      implements Decision {}

  /** A statement whose digest was journaled. */
  record StatementPublished(StatementDigest statement) implements DispatchEvent {}

  /** A seal that closed periods without the newest readings of {@code missingShards}. */
  @Since(2)
  record SealIncomplete(long sealNumber, long firstPeriod, long lastPeriod, int[] missingShards)
      implements DispatchEvent {}

  /** Accepted instructions that have ended without reaching any battery. */
  @Since(2)
  record InstructionsUnsent(List<UnsentInstruction> instructions) implements DispatchEvent {}

  /**
   * Accepted instructions that have ended, which a battery may have started but none has confirmed.
   */
  @Since(2)
  record InstructionsUnconfirmed(List<UnsentInstruction> instructions) implements DispatchEvent {}

  /** Accepted instructions that have ended, whose power reached some regions late or never. */
  @Since(3)
  record InstructionsPartlyUnsent(List<UnsentInstruction> instructions) implements DispatchEvent {}

  /**
   * Restrictions that were added and guaranteed, or were ended early.
   *
   * @param restrictions the first of {@code restrictionCount}
   */
  @Since(6)
  record RestrictionsChanged(
      boolean isEnd,
      int restrictionCount,
      List<RestrictionSummary> restrictions,
      ScheduleChange change)
      implements DispatchEvent {
    @Override
    public DispatchEvent removeAtRisk() {
      return new RestrictionsChanged(isEnd, restrictionCount, restrictions, change.removeAtRisk());
    }
  }

  /**
   * The bookings at risk that the outcome of the id {@code causeId} has deferred or, if that is "",
   * that no request has caused.
   */
  @Since(6)
  record BookingsAtRisk(String causeId, ScheduleChange change) implements DispatchEvent {
    @Override
    public DispatchEvent removeAtRisk() {
      return new BookingsAtRisk(causeId, change.removeAtRisk());
    }
  }

  /** See {@link com.rubicell.model.dispatch.DeclarationChange}. */
  @Since(6)
  record DeclarationsChanged(byte[] regionBitmap, Span span) implements DispatchEvent {}

  /**
   * The instruction that entry {@code index} accepted.
   *
   * @param regionIndexes the missed regions, if it is partly unsent
   */
  record UnsentInstruction(long index, String instructionId, @Since(3) int[] regionIndexes) {}
}
