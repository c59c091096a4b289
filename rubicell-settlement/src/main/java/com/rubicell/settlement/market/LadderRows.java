package com.rubicell.settlement.market;

import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The rows of a bid-offer report for one unit and one half hour. */
final class LadderRows {
  static final String PAIR = "bidOfferPairNumber or pairId";
  static final String BID_PRICE = "bidPrice or bid";
  static final String OFFER_PRICE = "offerPrice or offer";

  private static final String START_LEVEL = "bidOfferLevelFrom or levelFrom";
  private static final String END_LEVEL = "bidOfferLevelTo or levelTo";

  private final NavigableMap<Integer, Pair> pairById = new TreeMap<>();
  private final NavigableSet<Integer> pairIdsWithoutLevel = new TreeSet<>();

  /** A band has one width, so two different levels give their mean. */
  void addRow(CsvRow row) {
    int pairId = row.getInt(PAIR, -BidOfferLadders.MAX_PAIR_ID, BidOfferLadders.MAX_PAIR_ID);
    if (pairId == 0) {
      throw row.createError(PAIR, "must not be 0");
    }
    long bandWatts = 0;
    if (row.hasValue(START_LEVEL)) {
      long startWatts = LevelSegment.parseWatts(row, START_LEVEL);
      long endWatts =
          row.hasValue(END_LEVEL) ? LevelSegment.parseWatts(row, END_LEVEL) : startWatts;
      bandWatts = (Math.abs(startWatts) + Math.abs(endWatts)) / 2;
    } else {
      pairIdsWithoutLevel.add(pairId);
    }
    var pair =
        new Pair(
            pairId,
            bandWatts,
            MarketCsv.parsePrice(row, OFFER_PRICE),
            MarketCsv.parsePrice(row, BID_PRICE));
    Pair earlier = pairById.computeIfAbsent(pairId, _ -> pair);
    if (!earlier.equals(pair)) {
      throw row.createError(
          earlier.offerPrice() != pair.offerPrice()
              ? OFFER_PRICE
              : earlier.bidPrice() != pair.bidPrice() ? BID_PRICE : START_LEVEL,
          "must equal that of an earlier row for the same period");
    }
  }

  /** {@code ownerName} and {@code start} name the ladder in an error. */
  RegionLadder createLadder(int regionIndex, String ownerName, Instant start) {
    if (!pairById.containsKey(1) || !pairById.containsKey(-1)) {
      throw new IllegalArgumentException(
          ownerName + " needs pairs 1 and -1 at " + start + ", but has " + pairById.keySet());
    }
    // Without its levels a band has no end, so no later pair of its side is reached.
    Integer lowestId = pairIdsWithoutLevel.floor(-1);
    Integer highestId = pairIdsWithoutLevel.ceiling(1);
    return new RegionLadder(
        regionIndex,
        pairById.values().stream()
            .filter(pair -> lowestId == null || pair.pairId() >= lowestId)
            .filter(pair -> highestId == null || pair.pairId() <= highestId)
            .toList());
  }
}
