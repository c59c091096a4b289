package com.rubicell.model.dispatch;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The payload of a dispatch journal entry: the {@link RecordCodec} encoding of one of these
 * records. The header's type selects the record; see {@link DispatchEntryType}.
 *
 * <p>Prices are in 0.00001 GBP per MWh, export is positive, and a {@code caller} is the {@code
 * role:name} of a certificate. Holders share arrays and never modify them.
 */
public sealed interface DispatchEntry
    permits Genesis,
        EpochChange,
        Enrolment,
        BatteryMove,
        BatteryRetirement,
        RatingChange,
        BatteryExclusion,
        FleetImportPart,
        Instruction,
        Resplit,
        Refusal,
        RefusedAttempts,
        AvailabilityEntry,
        GatewayRegistration,
        DeliveryEntry,
        RulesetEntry,
        Baseline,
        BidOfferPrices,
        SystemPrice,
        Seal,
        SealDelay,
        StatementDigest,
        ArchiveProgress,
        KeyAnnouncement,
        Revocation,
        ShardAddition,
        RevisionRequest,
        FleetImportEnd,
        SpanInstruction,
        Cancellation,
        Overtake,
        PowerLimitEntry,
        Version1FleetImportPart,
        ReserveChange,
        ExclusionExpiry,
        SparseDeliveryEntry,
        TrimmedResplit,
        RulesetWithdrawal,
        RatingRestatement,
        SystemPriceVersion,
        IdentityRevocation,
        FleetChangeBatching,
        ExclusionById,
        CarriedPrices,
        SigningKeyRetirement,
        BidOfferLadders,
        MeasuredBaseline,
        DerivedBaseline,
        MeterCorrectionProposal,
        MeterCorrectionDecision,
        MeterCorrection,
        OfflineBatteries,
        CarriedLadders,
        MarketImportRecord,
        ZoneChange,
        RestrictionAddition,
        RestrictionEnd,
        RestrictionParts,
        ZoneShares,
        RestrictionGuarantee,
        HouseholdChange,
        BookingRiskEntry,
        DeclarationChange,
        ShardRebalance,
        OwnUseEntry,
        IdleOutput,
        ZoneSharesBatch,
        PriceReset,
        MeasurementRevision,
        PriceRestatement {

  /** Returns the type number for the entry's header. */
  default int getType() {
    return DispatchEntryType.forPayload(this).getNumber();
  }

  /** Returns the period for the entry's header. Only market entries have one. */
  default long getHeaderPeriod() {
    return EntryHeader.NO_PERIOD;
  }

  /** Returns the instruction that this entry accepts, under either rule. */
  default Optional<Instruction> findInstruction() {
    return Optional.empty();
  }

  /** Returns the re-split that this entry holds, with or without a trim. */
  default Optional<Resplit> findResplit() {
    return Optional.empty();
  }

  /** Throws for a type that a peer may not know yet; see {@link FormatVersion#COMMON}. */
  default byte[] encode() {
    return DispatchEntryType.forPayload(this).encodePayload(this);
  }

  /**
   * Decodes an entry's payload. A consensus entry has none.
   *
   * @throws FormatException if the type is unknown, the payload is malformed, or the header's
   *     period is not the payload's
   */
  static Optional<DispatchEntry> decode(Entry entry) {
    EntryHeader header = entry.header();
    if (header.type() >= 0 && header.type() < DispatchEntryType.GENESIS.getNumber()) {
      return Optional.empty();
    }
    DispatchEntry payload =
        DispatchEntryType.findByNumber(header.type())
            .orElseThrow(
                () ->
                    new FormatException(
                        "dispatch entry "
                            + header.index()
                            + " has the unknown type "
                            + header.type()))
            .decodePayload(ByteBuffer.wrap(entry.payload()));
    if (payload.getHeaderPeriod() != header.period()) {
      throw new FormatException(
          "the header period of dispatch entry "
              + header.index()
              + " must be "
              + payload.getHeaderPeriod()
              + ", but was "
              + header.period());
    }
    return Optional.of(payload);
  }
}
