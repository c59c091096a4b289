package com.rubicell.dispatch.request;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/** The answer to a {@link DispatchRequest}. */
public sealed interface DispatchReply
    permits DispatchReply.Outcome,
        DispatchReply.CommandResult,
        DispatchReply.Events,
        DispatchReply.FleetStatus,
        DispatchReply.RegionSchedule,
        DispatchReply.Batteries,
        DispatchReply.Rulesets,
        MarketValues,
        DispatchReply.Warnings,
        DispatchReply.Precondition,
        DispatchReply.RevocationKeys,
        MeterCorrectionList,
        RestrictionPage,
        TelemetrySample,
        Declarations {

  /** The answer to a submitted instruction. */
  sealed interface Outcome extends DispatchReply
      permits Accepted, Refused, Pending, OutcomeUnknown {}

  /**
   * The acknowledgement: the entry is committed and has passed the barrier. A cancellation starts
   * and ends at its entry's time.
   *
   * @param timing the stages of the attempt that this answers
   * @param isUnsent whether the instruction has already ended without reaching any battery
   */
  record Accepted(
      long index,
      Digest entryHash,
      Digest requestDigest,
      long startMillis,
      long endMillis,
      long barrierWaitMicros,
      @Since(6) InstructionTiming timing,
      boolean isUnsent,
      ScheduleChange change,
      IdTable ids)
      implements Outcome {}

  /** A refusal. {@code index} is the entry that decided the id, or 0 if the reason is not final. */
  record Refused(RefusalReason reason, long index, long availableWatts, String detail)
      implements Outcome {}

  /** The request was forwarded and its result is not known. Resubmitting the id resolves it. */
  record Pending() implements Outcome {}

  /** The request was issued before the oldest outcome that is still retained. */
  record OutcomeUnknown() implements Outcome {}

  /** The answer to a command. */
  sealed interface CommandResult extends DispatchReply
      permits Committed, Imported, Rejected, MarketImport, RestrictionsAdded {}

  /** The command is in force as of entry {@code index}, or will be from {@code effectivePeriod}. */
  record Committed(long index, Optional<Long> effectivePeriod) implements CommandResult {}

  /** The answer to the last part of a fleet import, once all its rows are journaled. */
  record Imported(int rowCount, int enrolledCount, int changedCount, int movedCount)
      implements CommandResult {}

  /** The command is invalid and changed nothing. */
  record Rejected(String detail, List<BatteryError> batteryErrors) implements CommandResult {}

  /**
   * What the journaled fleet and rulesets will make undeliverable, in sentences for an
   * administrator.
   */
  @Since(2)
  record Warnings(List<String> messages) implements DispatchReply {}

  /** The answer to a caller's request that the leader did not run. */
  @Since(3)
  sealed interface Precondition extends DispatchReply permits Revoked, Ticket {}

  /** The journal holds a revocation of the caller's certificate. */
  record Revoked() implements Precondition {}

  /**
   * A position in the order of administrative changes, with which the command must be sent again.
   * The leader runs no command after a conflicting one that had a later ticket.
   */
  record Ticket(long term, long number) implements Precondition {
    /** Is valid in no term. */
    public static final Ticket NONE = new Ticket(-1, 0);
  }

  /** Consecutive revocations in journal order, as {@code RevocationEntry.getKey} formats them. */
  @Since(3)
  record RevocationKeys(List<String> keys) implements DispatchReply {}

  /** Why a command is invalid for one battery, or for the restriction with that id. */
  record BatteryError(String batteryId, String detail) {}

  /**
   * Events in ascending order of index.
   *
   * @param expiredIndex the highest index of an event that is no longer retained, or 0
   * @param lastIndex the index of the last entry, of any type, at journal time {@code timeMillis}
   * @param unsentIndexes those of {@code events} that ended without reaching any battery
   * @param timing in the answer to a {@link DispatchRequest.FindOutcome}, the stages of the first
   *     acknowledgement by this leader, while it retains them
   */
  record Events(
      List<EventStatus> events,
      long expiredIndex,
      long lastIndex,
      long timeMillis,
      IdTable ids,
      @Since(4) List<Long> unsentIndexes,
      @Since(6) Optional<InstructionTiming> timing)
      implements DispatchReply {}

  /**
   * An event and, for an accepted instruction, what became of it.
   *
   * @param maxShortfallWatts the greatest shortfall of any one of its re-splits
   */
  record EventStatus(
      long index,
      long timeMillis,
      DispatchEvent event,
      DeliveryCounts delivery,
      long maxShortfallWatts,
      List<SpanInForce> spans) {
    public ScheduleChange getChange() {
      return event.getChange();
    }
  }

  /** The spans of a region that have not ended at journal time {@code timeMillis}, in order. */
  record RegionSchedule(
      boolean isKnownRegion, long index, long timeMillis, List<ScheduledSpan> spans, IdTable ids)
      implements DispatchReply {}

  /**
   * One span of a region's schedule.
   *
   * @param level the region's power during the span
   * @param missingWattHours the energy that the region is projected to lack for the span
   */
  record ScheduledSpan(
      long instructionIndex, Span span, ProfilePoints level, long missingWattHours) {}

  /**
   * The fleet at journal time {@code timeMillis}, with {@code regions} by region index.
   *
   * @param firstUnconfirmedPeriod the first period whose prices a restore may have lost, or {@link
   *     Long#MAX_VALUE}
   */
  record FleetStatus(
      long index,
      long timeMillis,
      int shardCount,
      long lastSealNumber,
      @Since(7) long firstUnconfirmedPeriod,
      List<RegionStatus> regions)
      implements DispatchReply {}

  /**
   * One region. Each battery that is not retired is in one of the counts. Capacities are
   * magnitudes.
   *
   * @param requiredWatts the least level that later bookings need during a future span, or 0
   * @param instructionIndex the instruction in force, or 0
   * @param shortfallWatts the part of {@code instructedWatts} that is not being delivered
   * @param excessWatts the output beyond {@code instructedWatts}, or against it
   * @param meteredWatts the sum of the latest readings of {@code reportingCount} batteries
   * @param releasedWatts the part of {@code meteredWatts} that no setpoint asks for
   * @param unresponsiveWatts the part of that from batteries that have ignored a setpoint
   * @param delivery the outcomes of the region's latest setpoints, one for each battery
   */
  record RegionStatus(
      String regionId,
      int availableCount,
      int offlineCount,
      int slowLinkCount,
      int notDeliveringCount,
      int clockSkewCount,
      int identityConflictCount,
      int excludedCount,
      long exportCapacityWatts,
      long importCapacityWatts,
      @Since(6) long requiredWatts,
      long instructionIndex,
      long instructedWatts,
      long shortfallWatts,
      @Since(6) long excessWatts,
      long meteredWatts,
      @Since(6) long releasedWatts,
      @Since(7) long unresponsiveWatts,
      int reportingCount,
      @Since(6) DeliveryCounts delivery) {
    public RegionStatus withSample(TelemetrySample.RegionSample sample) {
      return new RegionStatus(
          regionId,
          availableCount,
          offlineCount,
          slowLinkCount,
          notDeliveringCount,
          clockSkewCount,
          identityConflictCount,
          excludedCount,
          exportCapacityWatts,
          importCapacityWatts,
          requiredWatts,
          sample.instructionIndex(),
          sample.instructedWatts(),
          sample.shortfallWatts(),
          sample.excessWatts(),
          sample.meteredWatts(),
          sample.releasedWatts(),
          sample.unresponsiveWatts(),
          sample.reportingCount(),
          delivery);
    }

    public int countBatteries() {
      return availableCount
          + offlineCount
          + slowLinkCount
          + notDeliveringCount
          + clockSkewCount
          + identityConflictCount
          + excludedCount;
    }
  }

  /** The batteries that were found. */
  record Batteries(List<BatteryStatus> batteries) implements DispatchReply {}

  /** One battery. {@code availability} is a state of {@link RegionAvailability}. */
  record BatteryStatus(
      String batteryId,
      String regionId,
      int shard,
      BatteryRating rating,
      long enrolledFromSecond,
      byte availability,
      boolean excluded,
      boolean retired,
      int reserveWattHours,
      Optional<Long> excludedUntilMillis,
      @Since(3) Optional<String> nextRegionId,
      @Since(6) String zoneId,
      @Since(6) String householdId) {}

  /** Every ruleset that was not withdrawn, in journal order. */
  record Rulesets(List<RulesetEntry> rulesets, long currentPeriod) implements DispatchReply {}
}
