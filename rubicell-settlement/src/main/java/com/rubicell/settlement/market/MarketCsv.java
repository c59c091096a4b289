package com.rubicell.settlement.market;

import static com.rubicell.settlement.market.SettlementPeriods.DATE;
import static com.rubicell.settlement.market.SettlementPeriods.HALF_HOUR_SECONDS;
import static com.rubicell.settlement.market.SettlementPeriods.PERIOD;
import static com.rubicell.settlement.market.SettlementPeriods.parseStartSecond;

import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.settlement.Money;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Converts market files, with the column names of Elexon's reports, to journal entries in ascending
 * order of period. A unit name is a region id, in any letter case. Other units, and periods before
 * {@code firstPeriod}, yield no entry.
 */
public final class MarketCsv {
  /** Bounds the memory and the journal space of one file: over ten years of half hours. */
  public static final int MAX_VALUE_COUNT = 200_000;

  private static final String SELL_PRICE = "System Sell Price(£/MWh) or systemSellPrice";
  private static final String BUY_PRICE = "System Buy Price(£/MWh) or systemBuyPrice";
  private static final String CREATION_TIME = "createdDateTime";
  private static final long NO_CREATION_TIME = Long.MIN_VALUE;

  private final String caller;
  private final int periodSeconds;
  private final long firstPeriod;
  private final List<String> regionIds;
  private final Map<String, Integer> regionIndexById = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> skippedUnits = new TreeSet<>();

  /** {@code regionIds} are the cluster's regions, by region index. */
  public MarketCsv(String caller, int periodSeconds, long firstPeriod, List<String> regionIds) {
    this.caller = caller;
    this.periodSeconds = periodSeconds;
    this.firstPeriod = firstPeriod;
    this.regionIds = regionIds;
    for (int regionIndex = 0; regionIndex < regionIds.size(); regionIndex++) {
      regionIndexById.put(regionIds.get(regionIndex), regionIndex);
    }
  }

  /** Returns the units of the parsed files that are not regions. */
  public List<String> listSkippedUnits() {
    return List.copyOf(skippedUnits);
  }

  /** Returns what an administrator should check about a file that was parsed without an error. */
  public static List<String> listWarnings(byte[] content) {
    return MarketFile.isPlainCsv(content)
        ? CsvReader.findTruncationWarning(content).stream().toList()
        : List.of();
  }

  /**
   * Returns a {@link SystemPriceVersion} for the newest row of each period, or a {@link
   * SystemPrice} if the row has no creation time.
   */
  public List<DispatchEntry> parseSystemPrices(String sourceName, byte[] content) {
    Map<Long, NavigableMap<Long, Long>> versionsByStart = new TreeMap<>();
    MarketFile.readRows(
        sourceName,
        content,
        List.of(DATE, PERIOD, SELL_PRICE),
        row -> {
          if (row.hasValue(BUY_PRICE)
              && parsePrice(row, SELL_PRICE) != parsePrice(row, BUY_PRICE)) {
            throw row.createError(BUY_PRICE, "must equal the sell price");
          }
          putPrice(
              versionsByStart.computeIfAbsent(parseStartSecond(row), _ -> new TreeMap<>()),
              row.hasValue(CREATION_TIME)
                  ? row.getInstant(CREATION_TIME).toEpochMilli()
                  : NO_CREATION_TIME,
              row,
              SELL_PRICE);
        });
    List<DispatchEntry> entries = new ArrayList<>();
    versionsByStart.forEach(
        (startSecond, priceByCreationMillis) -> {
          Map.Entry<Long, Long> newest = priceByCreationMillis.lastEntry();
          if (!priceByCreationMillis
              .getOrDefault(NO_CREATION_TIME, newest.getValue())
              .equals(newest.getValue())) {
            throw new IllegalArgumentException(
                sourceName
                    + ": the row without "
                    + CREATION_TIME
                    + " for "
                    + Instant.ofEpochSecond(startSecond)
                    + " must have the price of the newest row with one");
          }
          streamPeriods(startSecond, startSecond + HALF_HOUR_SECONDS)
              .mapToObj(period -> new SystemPrice(caller, period, newest.getValue()))
              .forEach(
                  price ->
                      entries.add(
                          newest.getKey() == NO_CREATION_TIME
                              ? price
                              : new SystemPriceVersion(price, newest.getKey())));
          checkValueCount(sourceName, entries.size());
        });
    return entries;
  }

  /** Reads each region's ladder. A pair without levels is the outermost of its side. */
  public List<BidOfferLadders> parseBidOfferPrices(String sourceName, byte[] content) {
    Map<Long, Map<Integer, LadderRows>> laddersByStart = new TreeMap<>();
    MarketFile.readRows(
        sourceName,
        content,
        List.of(
            LevelSegment.UNIT,
            DATE,
            PERIOD,
            LadderRows.PAIR,
            LadderRows.BID_PRICE,
            LadderRows.OFFER_PRICE),
        row ->
            findRegionIndex(row)
                .ifPresent(
                    regionIndex ->
                        laddersByStart
                            .computeIfAbsent(parseStartSecond(row), _ -> new TreeMap<>())
                            .computeIfAbsent(regionIndex, _ -> new LadderRows())
                            .addRow(row)));
    List<BidOfferLadders> entries = new ArrayList<>();
    laddersByStart.forEach(
        (startSecond, rowsByRegion) -> {
          List<RegionLadder> regions = new ArrayList<>();
          rowsByRegion.forEach(
              (regionIndex, rows) ->
                  regions.add(
                      rows.createLadder(
                          regionIndex,
                          sourceName + ": " + regionIds.get(regionIndex),
                          Instant.ofEpochSecond(startSecond))));
          streamPeriods(startSecond, startSecond + HALF_HOUR_SECONDS)
              .forEach(period -> entries.add(new BidOfferLadders(caller, period, regions)));
          checkValueCount(sourceName, entries.size());
        });
    return entries;
  }

  /** Reads the physical notifications, and splits each segment at period boundaries. */
  public List<Baseline> parseBaselines(String sourceName, byte[] content) {
    Map<Long, List<Baseline.Segment>> segmentsByPeriod = new TreeMap<>();
    long segmentCount = 0;
    for (Map.Entry<String, List<LevelSegment>> unit :
        LevelSegment.parseBaselines(
                sourceName, content, row -> findRegionIndex(row).map(regionIds::get))
            .entrySet()) {
      int regionIndex = regionIds.indexOf(unit.getKey());
      for (LevelSegment segment : unit.getValue()) {
        segmentCount += streamPeriods(segment.startSecond(), segment.endSecond()).count();
        checkValueCount(sourceName, segmentCount);
        streamPeriods(segment.startSecond(), segment.endSecond())
            .forEach(
                period -> {
                  long startSecond = period * periodSeconds;
                  segment
                      .clipSegment(startSecond, startSecond + periodSeconds)
                      .ifPresent(
                          part ->
                              segmentsByPeriod
                                  .computeIfAbsent(period, _ -> new ArrayList<>())
                                  .add(
                                      BaselineSegments.createSegment(
                                          regionIndex, part, startSecond)));
                });
      }
    }
    return segmentsByPeriod.entrySet().stream()
        .map(entry -> new Baseline(caller, entry.getKey(), entry.getValue()))
        .toList();
  }

  private LongStream streamPeriods(long startSecond, long endSecond) {
    return LongStream.range(
        Math.max(firstPeriod, Math.floorDiv(startSecond, periodSeconds)),
        Math.ceilDiv(endSecond, periodSeconds));
  }

  private Optional<Integer> findRegionIndex(CsvRow row) {
    String unit = row.getText(LevelSegment.UNIT);
    Integer regionIndex = regionIndexById.get(unit);
    if (regionIndex == null) {
      skippedUnits.add(Fields.abbreviateText(unit));
    }
    return Optional.ofNullable(regionIndex);
  }

  private static <K> void putPrice(Map<K, Long> prices, K key, CsvRow row, String column) {
    long price = parsePrice(row, column);
    if (prices.computeIfAbsent(key, _ -> price) != price) {
      throw row.createError(column, "must equal that of an earlier row for the same period");
    }
  }

  static long parsePrice(CsvRow row, String column) {
    long price = MarketFile.getScaledDecimal(row, column, Money.PRICE_SCALE);
    if (price < -Money.MAX_PRICE || price > Money.MAX_PRICE) {
      throw row.createError(column, "must be from -1000000 to 1000000");
    }
    return price;
  }

  private static void checkValueCount(String sourceName, long count) {
    if (count > MAX_VALUE_COUNT) {
      throw new IllegalArgumentException(
          sourceName
              + " yields more than "
              + MAX_VALUE_COUNT
              + " values by period; split the file");
    }
  }
}
