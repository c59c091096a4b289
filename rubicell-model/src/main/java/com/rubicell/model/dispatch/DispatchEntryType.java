package com.rubicell.model.dispatch;

import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.Since;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** The header type of each dispatch entry. A released number and its layout never change. */
public enum DispatchEntryType {
  GENESIS(16, Genesis.class),
  EPOCH_CHANGE(17, EpochChange.class),
  ENROLMENT(18, Enrolment.class),
  BATTERY_MOVE(19, BatteryMove.class),
  BATTERY_RETIREMENT(20, BatteryRetirement.class),
  RATING_CHANGE(21, RatingChange.class),
  BATTERY_EXCLUSION(22, BatteryExclusion.class),
  FLEET_IMPORT_PART(23, Version1FleetImportPart.class),
  INSTRUCTION(24, Instruction.class, 5),
  RESPLIT(25, Resplit.class, 5),
  REFUSAL(26, Refusal.class),
  REFUSED_ATTEMPTS(27, RefusedAttempts.class),
  AVAILABILITY(28, AvailabilityEntry.class),
  GATEWAY_REGISTRATION(29, GatewayRegistration.class),
  DELIVERY(30, DeliveryEntry.class),
  RULESET(31, RulesetEntry.class),
  BASELINE(32, Baseline.class),
  BID_OFFER_PRICES(33, BidOfferPrices.class),
  SYSTEM_PRICE(34, SystemPrice.class),
  SEAL(35, Seal.class),
  STATEMENT_DIGEST(36, StatementDigest.class),
  ARCHIVE_PROGRESS(37, ArchiveProgress.class),
  KEY_ANNOUNCEMENT(38, KeyAnnouncement.class),
  REVOCATION(39, Revocation.class),
  SHARD_ADDITION(40, ShardAddition.class),
  REVISION_REQUEST(41, RevisionRequest.class),
  FLEET_IMPORT_END(42, FleetImportEnd.class),
  SPAN_INSTRUCTION(43, SpanInstruction.class, 5),
  CANCELLATION(44, Cancellation.class, 5),
  OVERTAKE(45, Overtake.class),
  INSTRUCTION_WITH_TERMS(47, SpanInstruction.class),
  RESPLIT_WITH_TERMS(48, Resplit.class),
  CANCELLATION_WITH_SEQUENCE(49, Cancellation.class),
  RULESET_WITHDRAWAL(50, RulesetWithdrawal.class),
  RATING_RESTATEMENT(51, RatingRestatement.class),
  SYSTEM_PRICE_VERSION(52, SystemPriceVersion.class),
  BID_OFFER_LADDERS(54, BidOfferLadders.class),
  MEASURED_BASELINE(55, MeasuredBaseline.class),
  OFFLINE_BATTERIES(56, OfflineBatteries.class),
  POWER_LIMITS(57, PowerLimitEntry.class),
  SPARSE_DELIVERY(58, SparseDeliveryEntry.class),
  TRIMMED_RESPLIT(59, TrimmedResplit.class, 5),
  FLEET_IMPORT_PART_WITH_RESERVES(60, FleetImportPart.class, 5),
  RESERVE_CHANGE(61, ReserveChange.class),
  EXCLUSION_EXPIRY(62, ExclusionExpiry.class),
  DERIVED_BASELINE(65, DerivedBaseline.class),
  METER_CORRECTION_PROPOSAL(66, MeterCorrectionProposal.class),
  METER_CORRECTION_DECISION(67, MeterCorrectionDecision.class),
  METER_CORRECTION(68, MeterCorrection.class),
  SEAL_DELAY(71, SealDelay.class),
  FLEET_IMPORT_PART_WITH_ZONES(72, FleetImportPart.class),
  ZONE_CHANGE(73, ZoneChange.class),
  HOUSEHOLD_CHANGE(74, HouseholdChange.class),
  RESTRICTION_ADDITION(75, RestrictionAddition.class),
  RESTRICTION_END(76, RestrictionEnd.class),
  RESTRICTION_PARTS(97, RestrictionParts.class),
  ZONE_SHARES(77, ZoneShares.class),
  RESTRICTION_GUARANTEE(78, RestrictionGuarantee.class),
  IDENTITY_REVOCATION(80, IdentityRevocation.class),
  FLEET_CHANGE_BATCHING(46, FleetChangeBatching.class),
  EXCLUSION_BY_ID(63, ExclusionById.class),
  CARRIED_LADDERS(82, CarriedLadders.class),
  MARKET_IMPORT_RECORD(85, MarketImportRecord.class),
  BOOKING_RISK(86, BookingRiskEntry.class),
  DECLARATION_CHANGE(103, DeclarationChange.class),
  SHARD_REBALANCE(93, ShardRebalance.class),
  CARRIED_PRICES(53, CarriedPrices.class),
  SIGNING_KEY_RETIREMENT(81, SigningKeyRetirement.class),
  @Since(7)
  OWN_USE(104, OwnUseEntry.class, 7),
  OFFLINE_BATTERIES_WITH_OWN_USE(108, OfflineBatteries.class, 7),
  IDLE_OUTPUT(109, IdleOutput.class, 7),
  @Since(7)
  ZONE_SHARES_BATCH(113, ZoneSharesBatch.class, 7),
  PRICE_RESET(110, PriceReset.class, 7),
  @Since(7)
  MEASUREMENT_REVISION(111, MeasurementRevision.class, 7),
  @Since(7)
  PRICE_RESTATEMENT(112, PriceRestatement.class, 7);

  private static final Map<Integer, DispatchEntryType> BY_NUMBER =
      Arrays.stream(values())
          .collect(Collectors.toUnmodifiableMap(type -> type.number, type -> type));
  private static final Map<Class<?>, DispatchEntryType> BY_CLASS =
      Arrays.stream(values())
          .collect(
              Collectors.toUnmodifiableMap(
                  type -> type.payloadClass,
                  type -> type,
                  BinaryOperator.maxBy(Comparator.comparingInt(type -> type.formatVersion))));

  private final int number;
  private final Class<? extends DispatchEntry> payloadClass;

  /** Selects the components of the payload. Of two types with one class, the later is written. */
  private final int formatVersion;

  /** Declares a type of format version 6 or earlier. A later type names its version. */
  DispatchEntryType(int number, Class<? extends DispatchEntry> payloadClass) {
    this(number, payloadClass, 6);
  }

  DispatchEntryType(int number, Class<? extends DispatchEntry> payloadClass, int formatVersion) {
    this.formatVersion = formatVersion;
    this.number = number;
    this.payloadClass = payloadClass;
  }

  public static Optional<DispatchEntryType> findByNumber(int number) {
    return Optional.ofNullable(BY_NUMBER.get(number));
  }

  static DispatchEntryType forPayload(DispatchEntry payload) {
    return Objects.requireNonNull(BY_CLASS.get(payload.getClass()));
  }

  public int getNumber() {
    return number;
  }

  /**
   * Returns whether a search for this type selects an entry with {@code headerType}. It includes
   * the types that are later forms of this one, or that undo it.
   */
  public boolean matchesHeaderType(int headerType) {
    return headerType == number
        || findByNumber(headerType)
            .filter(type -> type.getBaseType() != type)
            .filter(type -> matchesHeaderType(type.getBaseType().number))
            .isPresent();
  }

  private DispatchEntryType getBaseType() {
    return switch (this) {
      case IDENTITY_REVOCATION, SIGNING_KEY_RETIREMENT -> REVOCATION;
      case RULESET_WITHDRAWAL -> RULESET;
      case EXCLUSION_BY_ID, EXCLUSION_EXPIRY -> BATTERY_EXCLUSION;
      case SPAN_INSTRUCTION, CANCELLATION -> INSTRUCTION;
      case INSTRUCTION_WITH_TERMS -> SPAN_INSTRUCTION;
      case CANCELLATION_WITH_SEQUENCE -> CANCELLATION;
      case TRIMMED_RESPLIT, RESPLIT_WITH_TERMS -> RESPLIT;
      case SPARSE_DELIVERY -> DELIVERY;
      case OFFLINE_BATTERIES_WITH_OWN_USE -> OFFLINE_BATTERIES;
      case ZONE_SHARES_BATCH -> ZONE_SHARES;
      case SYSTEM_PRICE_VERSION -> SYSTEM_PRICE;
      case CARRIED_PRICES, BID_OFFER_LADDERS, CARRIED_LADDERS, PRICE_RESTATEMENT ->
          BID_OFFER_PRICES;
      case METER_CORRECTION_PROPOSAL, METER_CORRECTION_DECISION -> METER_CORRECTION;
      case MEASURED_BASELINE, MEASUREMENT_REVISION, DERIVED_BASELINE -> BASELINE;
      case FLEET_IMPORT_PART_WITH_RESERVES, FLEET_IMPORT_PART_WITH_ZONES -> FLEET_IMPORT_PART;
      default -> this;
    };
  }

  public boolean hasPayloadType(Class<?> type) {
    return type.isAssignableFrom(payloadClass);
  }

  public DispatchEntry decodePayload(ByteBuffer payload) {
    return RecordCodec.of(payloadClass, formatVersion).decode(payload);
  }

  /** Omits the components that were added to the payload's class after this type's release. */
  public byte[] encodePayload(DispatchEntry payload) {
    return encodeAs(payloadClass, payload);
  }

  private <T> byte[] encodeAs(Class<T> type, DispatchEntry payload) {
    return RecordCodec.of(type, formatVersion).encode(type.cast(payload));
  }
}
