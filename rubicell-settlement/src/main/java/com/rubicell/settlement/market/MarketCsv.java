package com.rubicell.settlement.market;

import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.Money;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Converts market files, with the column names of Elexon's reports, to journal entries in ascending
 * order of period. A unit name is a region id. Periods before {@code firstPeriod} yield no entry.
 *
 * @param regionIds the cluster's regions, by region index
 */
public record MarketCsv(
    String caller, int periodSeconds, long firstPeriod, List<String> regionIds) {
  /** Bounds the memory and the journal space of one file: over ten years of half hours. */
  private static final int MAX_VALUE_COUNT = 200_000;

  private static final int HALF_HOUR_SECONDS = 1_800;
  private static final String DATE = "Settlement Date";
  private static final String PERIOD = "Settlement Period";
  private static final String SELL_PRICE = "System Sell Price(£/MWh)";
  private static final String BUY_PRICE = "System Buy Price(£/MWh)";
  private static final String PAIR = "bidOfferPairNumber";

  public List<SystemPrice> parseSystemPrices(String sourceName, byte[] content) {
    Map<Long, Long> pricesByStart = new TreeMap<>();
    CsvReader.parse(
        sourceName,
        content,
        List.of(DATE, PERIOD, SELL_PRICE),
        row -> {
          long price = parsePrice(row, SELL_PRICE);
          if (row.hasValue(BUY_PRICE) && parsePrice(row, BUY_PRICE) != price) {
            throw row.createError(BUY_PRICE, "must equal the sell price");
          }
          return putPrice(pricesByStart, parseStartSecond(row), row, SELL_PRICE);
        });
    List<SystemPrice> entries = new ArrayList<>();
    pricesByStart.forEach(
        (startSecond, price) -> {
          streamPeriods(startSecond, startSecond + HALF_HOUR_SECONDS)
              .forEach(period -> entries.add(new SystemPrice(caller, period, price)));
          checkValueCount(sourceName, entries.size());
        });
    return entries;
  }

  /** Takes the offer price of pair 1 and the bid price of pair -1, and ignores other pairs. */
  public List<BidOfferPrices> parseBidOfferPrices(String sourceName, byte[] content) {
    Map<Long, Map<Integer, Map<Integer, Long>>> pricesByStart = new TreeMap<>();
    CsvReader.parse(
        sourceName,
        content,
        List.of(LevelSegment.UNIT, DATE, PERIOD, PAIR, "bidPrice", "offerPrice"),
        row -> {
          Map<Integer, Long> pricesByPair =
              pricesByStart
                  .computeIfAbsent(parseStartSecond(row), _ -> new TreeMap<>())
                  .computeIfAbsent(
                      findRegionIndex(row.getIdentifier(LevelSegment.UNIT)), _ -> new TreeMap<>());
          return putPrice(
              pricesByPair,
              row.getInt(PAIR),
              row,
              row.getInt(PAIR) > 0 ? "offerPrice" : "bidPrice");
        });
    List<BidOfferPrices> entries = new ArrayList<>();
    pricesByStart.forEach(
        (startSecond, pricesByRegion) -> {
          List<RegionPrices> regions = new ArrayList<>();
          pricesByRegion.forEach(
              (regionIndex, pricesByPair) -> {
                Long offerPrice = pricesByPair.get(1);
                Long bidPrice = pricesByPair.get(-1);
                if (offerPrice == null || bidPrice == null) {
                  throw new IllegalArgumentException(
                      sourceName
                          + ": "
                          + regionIds.get(regionIndex)
                          + " needs pairs 1 and -1 at "
                          + Instant.ofEpochSecond(startSecond)
                          + ", but has "
                          + pricesByPair.keySet());
                }
                regions.add(new RegionPrices(regionIndex, offerPrice, bidPrice));
              });
          streamPeriods(startSecond, startSecond + HALF_HOUR_SECONDS)
              .forEach(period -> entries.add(new BidOfferPrices(caller, period, regions)));
          checkValueCount(sourceName, entries.size());
        });
    return entries;
  }

  /** Splits each segment at period boundaries. */
  public List<Baseline> parseBaselines(String sourceName, byte[] content) {
    Map<Long, List<Baseline.Segment>> segmentsByPeriod = new TreeMap<>();
    long segmentCount = 0;
    for (Map.Entry<String, List<LevelSegment>> unit :
        LevelSegment.parseBaselines(sourceName, content).entrySet()) {
      int regionIndex = findRegionIndex(unit.getKey());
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
                                      new Baseline.Segment(
                                          regionIndex,
                                          (int) (part.startSecond() - startSecond),
                                          (int) (part.endSecond() - startSecond),
                                          part.startWatts(),
                                          part.endWatts())));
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

  private int findRegionIndex(String regionId) {
    int regionIndex = regionIds.indexOf(regionId);
    if (regionIndex < 0) {
      throw new IllegalArgumentException(
          LevelSegment.UNIT + " must be a region of the fleet, but was \"" + regionId + "\"");
    }
    return regionIndex;
  }

  private static long parseStartSecond(CsvRow row) {
    LocalDate date = row.getDate(DATE);
    long dayStartSecond = LondonCalendar.computeDayStartSecond(date);
    int halfHourCount =
        (int) (LondonCalendar.computeDayStartSecond(date.plusDays(1)) - dayStartSecond)
            / HALF_HOUR_SECONDS;
    return dayStartSecond + (row.getInt(PERIOD, 1, halfHourCount) - 1L) * HALF_HOUR_SECONDS;
  }

  private static <K> long putPrice(Map<K, Long> prices, K key, CsvRow row, String column) {
    long price = parsePrice(row, column);
    if (prices.computeIfAbsent(key, _ -> price) != price) {
      throw row.createError(column, "must equal that of an earlier row for the same period");
    }
    return price;
  }

  private static long parsePrice(CsvRow row, String column) {
    long price = row.getScaledDecimal(column, Money.PRICE_SCALE);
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
