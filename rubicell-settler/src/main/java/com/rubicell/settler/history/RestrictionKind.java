package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.protocol.RecordCodec;

/** How a restore treats a dispatch entry that no archived seal holds yet. */
public enum RestrictionKind {
  /**
   * It limits batteries or certificates, ends such a limit, or shows that a trust file is outdated.
   * {@link UnsealedRestrictions} archives it at once, and a restore journals it again if it is
   * lost.
   */
  ARCHIVED,

  /** It is not archived, but may override an earlier entry, so a restore repeats it after that. */
  OVERRIDING,

  /** It is lost with the last disk that holds it, and the report says to repeat it. */
  NONE;

  /** The switch has no default branch, so that each new type must be classified. */
  public static RestrictionKind classifyEntry(Entry entry) {
    return switch (DispatchEntryType.findByNumber(entry.header().type()).orElse(null)) {
      case BATTERY_EXCLUSION ->
          RecordCodec.of(BatteryExclusion.class).decode(entry.payload()).excluded()
              ? ARCHIVED
              : OVERRIDING;
      case EXCLUSION_BY_ID,
          EXCLUSION_EXPIRY,
          KEY_ANNOUNCEMENT,
          REVOCATION,
          IDENTITY_REVOCATION,
          SIGNING_KEY_RETIREMENT,
          RESTRICTION_ADDITION,
          RESTRICTION_END,
          RESTRICTION_PARTS ->
          ARCHIVED;
      case GENESIS,
          EPOCH_CHANGE,
          ENROLMENT,
          BATTERY_MOVE,
          BATTERY_RETIREMENT,
          RATING_CHANGE,
          FLEET_IMPORT_PART,
          INSTRUCTION,
          RESPLIT,
          REFUSAL,
          REFUSED_ATTEMPTS,
          AVAILABILITY,
          GATEWAY_REGISTRATION,
          DELIVERY,
          RULESET,
          BASELINE,
          BID_OFFER_PRICES,
          SYSTEM_PRICE,
          SEAL,
          STATEMENT_DIGEST,
          ARCHIVE_PROGRESS,
          SHARD_ADDITION,
          REVISION_REQUEST,
          FLEET_IMPORT_END,
          SPAN_INSTRUCTION,
          CANCELLATION,
          OVERTAKE,
          INSTRUCTION_WITH_TERMS,
          RESPLIT_WITH_TERMS,
          CANCELLATION_WITH_SEQUENCE,
          RULESET_WITHDRAWAL,
          RATING_RESTATEMENT,
          SYSTEM_PRICE_VERSION,
          BID_OFFER_LADDERS,
          MEASURED_BASELINE,
          IDLE_OUTPUT,
          PRICE_RESET,
          PRICE_RESTATEMENT,
          MEASUREMENT_REVISION,
          OFFLINE_BATTERIES,
          OFFLINE_BATTERIES_WITH_OWN_USE,
          POWER_LIMITS,
          OWN_USE,
          SPARSE_DELIVERY,
          TRIMMED_RESPLIT,
          FLEET_IMPORT_PART_WITH_RESERVES,
          RESERVE_CHANGE,
          DERIVED_BASELINE,
          METER_CORRECTION_PROPOSAL,
          METER_CORRECTION_DECISION,
          METER_CORRECTION,
          SEAL_DELAY,
          FLEET_IMPORT_PART_WITH_ZONES,
          ZONE_CHANGE,
          HOUSEHOLD_CHANGE,
          ZONE_SHARES,
          ZONE_SHARES_BATCH,
          RESTRICTION_GUARANTEE,
          FLEET_CHANGE_BATCHING,
          CARRIED_LADDERS,
          MARKET_IMPORT_RECORD,
          BOOKING_RISK,
          DECLARATION_CHANGE,
          SHARD_REBALANCE,
          CARRIED_PRICES ->
          NONE;
      case null -> NONE;
    };
  }
}
