package com.rubicell.node.restore;

import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BookingRiskEntry;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.CarriedLadders;
import com.rubicell.model.dispatch.CarriedPrices;
import com.rubicell.model.dispatch.DeclarationChange;
import com.rubicell.model.dispatch.DeliveryEntry;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.model.dispatch.ExclusionExpiry;
import com.rubicell.model.dispatch.FleetChangeBatching;
import com.rubicell.model.dispatch.FleetImportEnd;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.GatewayRegistration;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.IdentityRevocation;
import com.rubicell.model.dispatch.IdleOutput;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.MarketImportRecord;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.Overtake;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusedAttempts;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.ReserveChange;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SealDelay;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.SigningKeyRetirement;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.model.dispatch.TrimmedResplit;
import com.rubicell.model.dispatch.Version1FleetImportPart;
import com.rubicell.model.dispatch.ZoneChange;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.settlement.RulesetTimeline;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Decides whether all that a dispatch entry refers to has survived, so that replicas can apply it
 * and settlers can replay it.
 */
record EntryDependencies(DispatchReplica state, ClusterSettings settings) {
  /**
   * Returns {@code entry} without the batteries whose enrolment is lost, if it is an exclusion or
   * its end.
   */
  DispatchEntry removeUnenrolledBatteries(DispatchEntry entry) {
    UnaryOperator<int[]> filter =
        indexes ->
            Arrays.stream(indexes).filter(index -> index < state.getBatteryCount()).toArray();
    return switch (entry) {
      case BatteryExclusion(String caller, boolean excluded, int[] indexes) ->
          new BatteryExclusion(caller, excluded, filter.apply(indexes));
      case ExclusionExpiry(long untilMillis, int[] indexes) ->
          new ExclusionExpiry(untilMillis, filter.apply(indexes));
      default -> entry;
    };
  }

  /**
   * Tests the batteries, regions, shards and rulesets of {@code entry}. Indexes are assigned in
   * order, so one that follows a lost one is out of range, and never names something else. The
   * switch has no default branch, so that each new type must be classified.
   */
  boolean canApplyEntry(DispatchEntry entry, long timeMillis) {
    return switch (entry) {
      case Enrolment enrolment ->
          enrolment.firstBatteryIndex() == state.getBatteryCount()
              && enrolment.batteries().stream()
                  .allMatch(battery -> battery.shard() < state.getShardCount())
              && hasRegions(
                  enrolment.batteries().stream().mapToInt(Enrolment.Battery::regionIndex),
                  enrolment.newRegionIds().size());
      case BatteryMove move ->
          hasBatteries(move.batteryIndexes())
              && hasRegions(Arrays.stream(move.regionIndexes()), move.newRegionIds().size());
      case BatteryRetirement retirement -> hasBatteries(retirement.batteryIndexes());
      case RatingChange change -> hasBatteries(change.batteryIndexes());
      case ReserveChange change -> hasBatteries(change.batteryIndexes());
      case ZoneChange change -> hasBatteries(change.batteryIndexes());
      case RestrictionGuarantee guarantee ->
          hasRegions(guarantee.atRisk().stream().mapToInt(EnergyDeficit::regionIndex), 0);
      case BookingRiskEntry risks -> hasRegions(Arrays.stream(risks.regionIndexes()), 0);
      case DeclarationChange change ->
          hasRegions(BitSet.valueOf(change.regionBitmap()).stream(), 0);
      case ZoneShares shares ->
          hasBatteries(shares.batteryIndexes())
              && hasRegions(IntStream.of(shares.regionIndex()), 0);
      case ZoneSharesBatch batch ->
          batch.zones().stream().allMatch(shares -> canApplyEntry(shares, timeMillis));
      case HouseholdChange change -> hasBatteries(change.batteryIndexes());
      case RatingRestatement restatement ->
          restatement.firstBatteryIndex() + restatement.maxChargeWatts().length
              <= state.getBatteryCount();
      case ShardAddition addition -> addition.shard() == state.getShardCount();
      case ShardRebalance rebalance ->
          rebalance.endIndexByShard().length <= state.getShardCount()
              && rebalance.getBatteryCount() <= state.getBatteryCount();
      case Baseline baseline ->
          hasRegions(baseline.segments().stream().mapToInt(Baseline.Segment::regionIndex), 0);
      case DerivedBaseline derived ->
          canApplyEntry(derived.toBaseline(settings.periodSeconds()), timeMillis);
      case BidOfferPrices prices ->
          hasRegions(
              prices.regions().stream().mapToInt(BidOfferPrices.RegionPrices::regionIndex), 0);
      case BidOfferLadders ladders ->
          hasRegions(
              ladders.regions().stream().mapToInt(BidOfferLadders.RegionLadder::regionIndex), 0);
      case MeasuredBaseline baseline ->
          hasRegions(
              baseline.regions().stream().mapToInt(MeasuredBaseline.Measurement::regionIndex), 0);
      case OfflineBatteries offline ->
          Arrays.stream(offline.batteryIndexes())
              .allMatch(index -> index < state.getBatteryCount());
      case CarriedLadders carried -> canApplyEntry(carried.ladders(), timeMillis);
      case PriceRestatement restatement -> canApplyEntry(restatement.ladders(), timeMillis);
      case CarriedPrices carried -> canApplyEntry(carried.prices(), timeMillis);
      case RulesetEntry _, RulesetWithdrawal _ -> leavesValidRulesets(entry);
      case Instruction instruction -> hasSplitOffsets(instruction.regions());
      case SpanInstruction span ->
          hasSpanRule(timeMillis) && hasSplitOffsets(span.instruction().regions());
      case Cancellation cancellation ->
          hasSpanRule(timeMillis) && hasSplitOffsets(cancellation.stops());
      case Resplit resplit -> hasSplitOffsets(List.of(resplit.split()));
      case TrimmedResplit trimmed -> canApplyEntry(trimmed.resplit(), timeMillis);
      // DispatchGapEditor removes the references of these to what is lost.
      case BatteryExclusion _,
          ExclusionExpiry _,
          AvailabilityEntry _,
          PowerLimitEntry _,
          OwnUseEntry _,
          IdleOutput _,
          DeliveryEntry _,
          SparseDeliveryEntry _,
          MeterCorrectionDecision _,
          MeterCorrection _ ->
          true;
      // These refer to nothing, or by an id that replicas and settlers need not know.
      case Genesis _,
          EpochChange _,
          ExclusionById _,
          FleetImportPart _,
          Version1FleetImportPart _,
          FleetImportEnd _,
          FleetChangeBatching _,
          Refusal _,
          RefusedAttempts _,
          Overtake _,
          GatewayRegistration _,
          PriceReset _,
          SystemPrice _,
          SystemPriceVersion _,
          MarketImportRecord _,
          Seal _,
          SealDelay _,
          StatementDigest _,
          MeasurementRevision _,
          ArchiveProgress _,
          RevisionRequest _,
          KeyAnnouncement _,
          Revocation _,
          IdentityRevocation _,
          SigningKeyRetirement _,
          MeterCorrectionProposal _,
          RestrictionAddition _,
          RestrictionEnd _,
          RestrictionParts _ ->
          true;
    };
  }

  private boolean hasBatteries(int[] batteryIndexes) {
    return Arrays.stream(batteryIndexes).allMatch(index -> index < state.getBatteryCount());
  }

  private boolean hasRegions(IntStream regionIndexes, int newRegionCount) {
    return regionIndexes.max().orElse(-1) < state.listRegionSizes().length + newRegionCount;
  }

  private boolean hasSplitOffsets(List<RegionSplit> splits) {
    int[] sizes = state.listRegionSizes();
    return splits.stream()
        .allMatch(
            split ->
                split.regionIndex() < sizes.length
                    && split.decodeSetpoints(0).length <= sizes[split.regionIndex()]);
  }

  boolean hasSpanRule(long timeMillis) {
    return timeMillis / 1000 / settings.periodSeconds()
        >= state.copyRulesets().getFirstSpanRulePeriod();
  }

  /** Returns whether a period that {@code instruction} overlaps has {@code gb-balancing}. */
  boolean usesMarketInputs(Instruction instruction) {
    long periodMillis = settings.periodSeconds() * 1000L;
    return state
        .copyRulesets()
        .usesMarketInputs(
            instruction.startMillis() / periodMillis,
            (instruction.getEndMillis() - 1) / periodMillis);
  }

  private boolean leavesValidRulesets(DispatchEntry entry) {
    RulesetTimeline rulesets = state.copyRulesets();
    try {
      rulesets.applyEntry(entry);
    } catch (IllegalArgumentException _) {
      return false;
    }
    return rulesets
        .findRuleset(settings.settlementStartSecond() / settings.periodSeconds())
        .isPresent();
  }
}
