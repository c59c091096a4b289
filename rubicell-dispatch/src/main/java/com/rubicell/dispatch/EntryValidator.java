package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.RatingHistory;
import com.rubicell.dispatch.fleet.StagedImport;
import com.rubicell.dispatch.fleet.ZoneValidator;
import com.rubicell.dispatch.request.DispatchReply.BatteryError;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks an entry that another node proposes. A journaled entry cannot be withdrawn, and settlement
 * must be able to replay it.
 */
public final class EntryValidator {
  private EntryValidator() {}

  static Optional<String> findError(
      DispatchState state, ClusterSettings settings, DispatchEntry entry, long timeMillis) {
    try {
      validateEntry(state, settings, entry, state.getPeriod(timeMillis));
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  public static Optional<Rejected> findImportError(DispatchState state, FleetImportPart part) {
    Fleet fleet = state.getFleet();
    Set<String> batteryIds = new LinkedHashSet<>();
    Set<String> regionIds = new TreeSet<>(fleet.getRegionIds());
    if (part.partIndex() > 0) {
      regionIds.addAll(state.getImports().getStagedRegionIds());
    }
    Map<String, String> regionSpellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    regionIds.forEach(regionId -> regionSpellings.put(regionId, regionId));
    List<BatteryError> errors = new ArrayList<>();
    var zoneValidator = new ZoneValidator(fleet);
    for (FleetImportPart.Row row : part.rows()) {
      regionIds.add(row.regionId());
      String spelling = regionSpellings.getOrDefault(row.regionId(), row.regionId());
      if (!spelling.equals(row.regionId())) {
        errors.add(
            new BatteryError(
                row.batteryId(),
                "region_id "
                    + row.regionId()
                    + " differs only in letter case from the region "
                    + spelling));
        continue;
      }
      Optional<String> error =
          batteryIds.add(row.batteryId())
              ? StagedImport.findRowError(fleet, row, part.allowChanges())
                  .or(() -> zoneValidator.findRowError(row))
                  .or(() -> findHistoryExcess(state, row))
              : Optional.of("the battery has more than one row");
      error.ifPresent(detail -> errors.add(new BatteryError(row.batteryId(), detail)));
    }
    if (!errors.isEmpty()) {
      return Optional.of(
          new Rejected("rows conflict with the enrolled fleet; nothing was imported", errors));
    }
    if (regionIds.size() > InstructionRequest.MAX_REGION_COUNT) {
      return Optional.of(
          new Rejected(
              "a fleet may have "
                  + InstructionRequest.MAX_REGION_COUNT
                  + " regions, but the import would make it at least "
                  + regionIds.size(),
              List.of()));
    }
    long stagedRowCount =
        (long) part.partIndex() * FleetImportPart.MAX_ROW_COUNT + part.rows().size();
    if (fleet.getBatteryCount() + stagedRowCount > ReadingBatch.MAX_BATTERY_COUNT) {
      return Optional.of(
          new Rejected(
              "the fleet and the rows of the import together exceed the limit of "
                  + ReadingBatch.MAX_BATTERY_COUNT
                  + " batteries",
              List.of()));
    }
    return SizeLimits.findImportExcess(state, part).map(detail -> new Rejected(detail, List.of()));
  }

  private static Optional<String> findHistoryExcess(DispatchState state, FleetImportPart.Row row) {
    int index = state.getFleet().findBatteryIndex(row.batteryId());
    return index >= 0
            && state.getRatingHistory().countChanges(index) >= RatingHistory.MAX_CHANGE_COUNT
            && RatingHistory.isRecorded(state.getFleet().getBattery(index).rating(), row.rating())
        ? Optional.of(
            "max_charge_w, max_discharge_w or hub_id has changed "
                + RatingHistory.MAX_CHANGE_COUNT
                + " times in the correction horizon, which is the limit; use a restriction instead")
        : Optional.empty();
  }

  /** Throws an {@link IllegalArgumentException} where {@link #findError} returns its message. */
  static void validateEntry(
      DispatchState state, ClusterSettings settings, DispatchEntry entry, long currentPeriod) {
    switch (entry) {
      case RulesetEntry proposal -> {
        requireFuturePeriod("effective period", proposal.effectivePeriod(), currentPeriod);
        Ruleset ruleset = Ruleset.parse(proposal.canonicalJson());
        ruleset.checkPeriodSeconds(settings.periodSeconds());
        if (!Arrays.equals(ruleset.toCanonicalJson(), proposal.canonicalJson())) {
          throw new IllegalArgumentException("the ruleset is not canonical JSON");
        }
      }
      case Baseline baseline -> {
        for (Baseline.Segment segment : baseline.segments()) {
          Fields.requireRange("regionIndex", segment.regionIndex(), 0, state.getRegionCount() - 1L);
          Fields.requireRange(
              "startOffsetSeconds", segment.startOffsetSeconds(), 0, settings.periodSeconds() - 1L);
          Fields.requireRange(
              "endOffsetSeconds",
              segment.endOffsetSeconds(),
              segment.startOffsetSeconds() + 1L,
              settings.periodSeconds());
          Fields.requireRange(
              "startWatts",
              segment.startWatts(),
              -InstructionRequest.MAX_WATTS,
              InstructionRequest.MAX_WATTS);
          Fields.requireRange(
              "endWatts",
              segment.endWatts(),
              -InstructionRequest.MAX_WATTS,
              InstructionRequest.MAX_WATTS);
        }
      }
      case DerivedBaseline derived ->
          validateEntry(
              state, settings, derived.toBaseline(settings.periodSeconds()), currentPeriod);
      case BidOfferPrices prices ->
          validateEntry(state, settings, prices.toLadders(), currentPeriod);
      case BidOfferLadders ladders -> {
        for (BidOfferLadders.RegionLadder region : ladders.regions()) {
          Fields.requireRange("regionIndex", region.regionIndex(), 0, state.getRegionCount() - 1L);
          for (BidOfferLadders.Pair pair : region.pairs()) {
            requirePrice("offerPrice", pair.offerPrice());
            requirePrice("bidPrice", pair.bidPrice());
          }
        }
      }
      case RulesetWithdrawal withdrawal ->
          requireFuturePeriod("effective period", withdrawal.effectivePeriod(), currentPeriod);
      case SystemPriceVersion version -> requirePrice("price", version.price().price());
      case SystemPrice price -> requirePrice("price", price.price());
      case ShardAddition addition ->
          Fields.requireEqual("the next shard", addition.shard(), state.getShardCount());
      case ArchiveProgress progress ->
          Fields.requireRange(
              "lastIndexByJournalId.length",
              progress.lastIndexByJournalId().length,
              1,
              state.getShardCount() + 1L);
      default -> {}
    }
  }

  private static void requirePrice(String fieldName, long price) {
    Fields.requireRange(
        fieldName, price, -InstructionRequest.MAX_PRICE, InstructionRequest.MAX_PRICE);
  }

  private static void requireFuturePeriod(String fieldName, long period, long currentPeriod) {
    if (period <= currentPeriod) {
      throw new IllegalArgumentException(
          fieldName
              + " must be after the current period "
              + currentPeriod
              + ", but period "
              + period
              + " has already begun");
    }
  }
}
