package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketImport.Result;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.settlement.Money;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects what an import changed and what it could not change, joining consecutive periods. */
final class MarketImportReport {
  private static final int MAX_LISTED_COUNT = 1_000;
  private static final int MAX_LISTED_UNIT_COUNT = 20;

  private final int periodSeconds;
  private final List<String> regionIds;
  private final List<String> skippedUnits;
  private final List<String> warnings;
  private final List<PeriodRange> ranges = new ArrayList<>();
  private final Map<Integer, PeriodRange> lastRangeByRegion = new HashMap<>();
  private long lastIndex;

  private static final class PeriodRange {
    private final MarketImport.Value value;
    private final long firstPeriod;
    private long endPeriod;

    PeriodRange(MarketImport.Value value, long firstPeriod) {
      this.value = value;
      this.firstPeriod = firstPeriod;
    }
  }

  MarketImportReport(
      int periodSeconds, List<String> regionIds, List<String> skippedUnits, List<String> warnings) {
    this.periodSeconds = periodSeconds;
    this.regionIds = regionIds;
    this.skippedUnits = skippedUnits;
    this.warnings = warnings;
  }

  static String formatPrice(long price) {
    return BigDecimal.valueOf(price, Money.PRICE_SCALE).toPlainString();
  }

  /** Adds the result for a later period than any so far. */
  void addResult(MarketImport result) {
    lastIndex = result.index();
    for (MarketImport.Value value : result.values()) {
      PeriodRange range = lastRangeByRegion.get(value.regionIndex());
      if (range == null || range.endPeriod != result.period() || !range.value.equals(value)) {
        range = new PeriodRange(value, result.period());
        ranges.add(range);
        lastRangeByRegion.put(value.regionIndex(), range);
      }
      range.endPeriod = result.period() + 1;
    }
  }

  boolean hasOnlyBegunPeriods() {
    return ranges.stream().allMatch(range -> range.value.result() == Result.PERIOD_HAS_BEGUN);
  }

  ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("index", lastIndex);
    for (String category : List.of("added", "changed", "unchanged", "refused")) {
      List<PeriodRange> selected =
          ranges.stream()
              .filter(range -> getCategory(range.value.result()).equals(category))
              .toList();
      json.put(
          category + "_count",
          selected.stream().mapToLong(range -> range.endPeriod - range.firstPeriod).sum());
      if (category.equals("changed") || category.equals("refused")) {
        json.putArray(category)
            .addAll(selected.stream().limit(MAX_LISTED_COUNT).map(this::formatRange).toList());
      }
    }
    ArrayNode units = json.put("skipped_unit_count", skippedUnits.size()).putArray("skipped_units");
    skippedUnits.stream().limit(MAX_LISTED_UNIT_COUNT).forEach(units::add);
    warnings.forEach(warning -> json.withArrayProperty("warnings").add(warning));
    return json;
  }

  private static String getCategory(Result result) {
    return switch (result) {
      case ADDED, CHANGED, UNCHANGED -> result.name().toLowerCase(Locale.ROOT);
      case FIXED_BY_INSTRUCTION, PERIOD_HAS_BEGUN, NEWER_REVISION_EXISTS, UNUSED_BY_RULESET ->
          "refused";
    };
  }

  private ObjectNode formatRange(PeriodRange range) {
    MarketImport.Value value = range.value;
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("from", Instant.ofEpochSecond(range.firstPeriod * periodSeconds).toString())
            .put("to", Instant.ofEpochSecond(range.endPeriod * periodSeconds).toString());
    if (value.regionIndex() != MarketImport.NO_REGION) {
      json.put("region_id", regionIds.get(value.regionIndex()));
    }
    if (value.result() != Result.CHANGED) {
      json.put("reason", value.result().name().toLowerCase(Locale.ROOT));
    }
    putPrices(json, "previous", value.previousPrices(), value.previousPairs());
    putPrices(json, "proposed", value.proposedPrices(), value.proposedPairs());
    return json;
  }

  private static void putPrices(ObjectNode json, String name, List<Long> prices, List<Pair> pairs) {
    if (prices.size() == 1) {
      json.putObject(name).put("system_price_per_mwh", formatPrice(prices.getFirst()));
    } else if (!prices.isEmpty()) {
      json.putObject(name)
          .put("offer_price_per_mwh", formatPrice(prices.getFirst()))
          .put("bid_price_per_mwh", formatPrice(prices.getLast()))
          .set("pairs", formatPairs(pairs));
    }
  }

  static ArrayNode formatPairs(List<Pair> pairs) {
    ArrayNode json = JsonNodeFactory.instance.arrayNode();
    for (Pair pair : pairs) {
      json.addObject()
          .put("pair_id", pair.pairId())
          .put("band_w", pair.bandWatts())
          .put("offer_price_per_mwh", formatPrice(pair.offerPrice()))
          .put("bid_price_per_mwh", formatPrice(pair.bidPrice()));
    }
    return json;
  }
}
