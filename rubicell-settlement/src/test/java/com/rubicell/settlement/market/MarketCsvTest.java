package com.rubicell.settlement.market;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.market.AcceptanceCsv.Acceptance;
import com.rubicell.settlement.market.AcceptanceCsv.Point;
import com.rubicell.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MarketCsvTest {
  private static final MarketCsv CSV = new MarketCsv("test", 1_800, 0, List.of("A", "B"));
  private static final String PRICES =
      "Settlement Date,Settlement Period,System Sell Price(£/MWh)\n";
  private static final String LEVELS =
      "ngcBMUnitName,timeFrom,levelFrom,timeTo,levelTo,Accept Time,Accept ID\n";
  private static final String PAIRS =
      "ngcBMUnitName,settlementDate,settlementPeriod,bidOfferPairNumber,bidPrice,offerPrice\n";

  @Test
  void mapsSettlementPeriodsOnAClockChangeDay() {
    assertEquals(
        List.of(
            new SystemPrice(
                "test",
                Instant.parse("2021-10-31T01:00:00Z").getEpochSecond() / 1_800,
                -1_050_001)),
        CSV.parseSystemPrices("f", encode(PRICES + "31/10/2021,5,-10.50001")));
    assertError(
        "must be from 1 to 46",
        () -> CSV.parseSystemPrices("f", encode(PRICES + "27/03/2022,47,1")));
    assertError(
        "line 3",
        () -> CSV.parseSystemPrices("f", encode(PRICES + "27/03/2022,1,1\n27/03/2022,1,2")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dataset,nationalGridBmUnit,timeFrom,levelFrom,timeTo,levelTo\n",
        "recordType,ngcBMUnitName,timeFrom,pnLevelFrom,timeTo,pnLevelTo\n"
      })
  void readsOnlyPhysicalNotificationsAsBaselines(String header) {
    String row = "%s,A,1970-01-01T00:00:00Z,%2$d,1970-01-01T00:30:00Z,%2$d\n";
    String limits =
        row.formatted("MELS", 50) + row.formatted("MILS", -50) + row.formatted("QPN", 0);

    List<Baseline> baselines =
        CSV.parseBaselines("f", encode(header + limits + row.formatted("pn", 2)));

    assertEquals(
        List.of(2_000_000L),
        baselines.getFirst().segments().stream().map(Baseline.Segment::startWatts).toList());
    assertError("has only MELS, MILS, QPN", () -> CSV.parseBaselines("f", encode(header + limits)));
    assertError(
        "must be PN",
        () ->
            CSV.parseBaselines(
                "f", encode(header + row.formatted("PN", 2) + row.formatted("PM", 2))));
    assertError(
        "must be PN", () -> CSV.parseBaselines("f", encode(header + row.formatted("", 50))));
  }

  @Test
  void refusesTimesOutsideTheSettlementPeriodOfTheirRow() {
    String baseline =
        """
        nationalGridBmUnit,settlementDate,settlementPeriod,timeFrom,levelFrom,timeTo,levelTo
        A,2027-06-01,%s,2027-06-01 %s,2,2027-06-01 %s,2
        """;
    String expected = "must lie in settlement period 35 of 2027-06-01, from 2027-06-01T16:00:00Z";
    assertError(
        expected,
        () -> CSV.parseBaselines("f", encode(baseline.formatted(35, "17:00:00", "17:30:00"))));
    assertError(
        expected,
        () -> CSV.parseBaselines("f", encode(baseline.formatted(35, "16:30:00", "17:00:00"))));
    assertError(
        "must lie in the settlement date 2027-06-01",
        () -> CSV.parseBaselines("f", encode(baseline.formatted("", "23:00:00", "23:30:00"))));
    assertEquals(
        CSV.parseBaselines("f", encode(baseline.formatted("", "16:10:00", "17:00:00"))),
        CSV.parseBaselines("f", encode(baseline.formatted(35, "17:10:00+01:00", "17:00:00"))));
    assertEquals(
        List.of(), CSV.parseBaselines("f", encode(baseline.formatted(35, "16:30:00", "16:30:00"))));

    String pair = "timeFrom," + PAIRS + "2027-06-01 17:00:00,A,2027-06-01,35,1,1,2\n";
    assertError(expected, () -> CSV.parseBidOfferPrices("f", encode(pair)));
    String price = "startTime," + PRICES + "2027-06-01T17:00:00Z,2027-06-01,35,70\n";
    assertError(expected, () -> CSV.parseSystemPrices("f", encode(price)));
  }

  @Test
  void refusesTwoNamesOfAColumnWithDifferentValues() {
    String file = "systemSellPrice," + PRICES + "%s,1970-01-01,2,70\n";

    assertEquals(1, CSV.parseSystemPrices("f", encode(file.formatted("70"))).size());
    assertEquals(1, CSV.parseSystemPrices("f", encode(file.formatted(""))).size());
    assertError(
        "must have one value, but has \"70\" and \"7\"",
        () -> CSV.parseSystemPrices("f", encode(file.formatted("7"))));
  }

  @Test
  void showsTheLastRowOfACsvFileWithoutAFinalLineEnd() {
    String file = PRICES + "1970-01-01,1,105\r\n1970-01-01,2,10";

    assertEquals(
        List.of(
            "the file has no final line end, so check that its last row is complete: 1970-01-01,2,10"),
        MarketCsv.listWarnings(encode(file)));
    for (String complete :
        List.of(file + "5\n", file + "5\r ", "[{\"a\": 1}]", "HDR,X\nSSB,1\nFTR,1")) {
      assertEquals(List.of(), MarketCsv.listWarnings(encode(complete)));
    }
  }

  @Test
  void readsEveryPairWithItsBandAndBothPrices() {
    String header =
        "nationalGridBmUnit,settlementDate,settlementPeriod,pairId,levelFrom,levelTo,bid,offer\n";
    String rows =
        """
        B,1970-01-01,2,2,5,5,7,8
        B,1970-01-01,2,-1,-98,-98,-185,15
        B,1970-01-01,2,1,0.5,1.5,0,9999
        """;
    assertEquals(
        createLadder(
            new Pair(-1, 98_000_000, 1_500_000, -18_500_000),
            new Pair(1, 1_000_000, 999_900_000, 0),
            new Pair(2, 5_000_000, 800_000, 700_000)),
        CSV.parseBidOfferPrices("f", encode(header + rows)));
    assertError(
        "must not be 0",
        () -> CSV.parseBidOfferPrices("f", encode(header + "B,1970-01-01,2,0,5,5,7,8")));
    assertError(
        "must equal that of an earlier row",
        () -> CSV.parseBidOfferPrices("f", encode(header + rows + "B,1970-01-01,2,2,6,6,7,8")));
  }

  private static List<BidOfferLadders> createLadder(Pair... pairs) {
    return List.of(new BidOfferLadders("test", 1, List.of(new RegionLadder(1, List.of(pairs)))));
  }

  @Test
  void takesTheFirstPairInEachDirectionWithoutLevels() {
    String rows = PAIRS + "B,1970-01-01,2,1,1,2\nB,1970-01-01,2,2,5,6\n";
    assertEquals(
        createLadder(new Pair(-1, 0, 400_000, 300_000), new Pair(1, 0, 200_000, 100_000)),
        CSV.parseBidOfferPrices("f", encode(rows + "B,1970-01-01,2,-1,3,4")));
    assertError("needs pairs 1 and -1", () -> CSV.parseBidOfferPrices("f", encode(rows)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
      SettlementDate,SettlementPeriod,CreatedDateTime,SystemSellPrice,SystemBuyPrice
      1970-01-01,2,1970-01-02T00:00:00Z,-66.150000000000005684,-66.15
      1970-01-01,2,1970-01-01T01:00:00Z,70,70
      """,
        """
      {"metadata": {"datasets": ["DISEBSP"]}, "data": [{"settlementDate": "1970-01-01", "settlementPeriod": 2,
        "createdDateTime": "1970-01-02T00:00:00Z", "systemSellPrice": -66.14999999999999, "replacementPrice": null}]}
      """
      })
  void readsTheNewestSystemPriceFromInsights(String file) {
    assertEquals(
        List.of(new SystemPriceVersion(new SystemPrice("test", 1, -6_615_000), 86_400_000)),
        CSV.parseSystemPrices("f", encode(file)));
  }

  @Test
  void readsEveryJsonDocumentOfAFile() {
    String document =
        """
        {"data": [{"settlementDate": "1970-01-01", "settlementPeriod": 1, "systemSellPrice": 7}], "total": 1}
        """;
    assertEquals(
        List.of(new SystemPrice("test", 0, 700_000), new SystemPrice("test", 1, 700_000)),
        CSV.parseSystemPrices("f", encode("[]" + document + document.replace(": 1,", ": 2,"))));
    assertError(
        "malformed JSON", () -> CSV.parseSystemPrices("f", encode(document + "{\"data\": [")));
    assertError(
        "array of records",
        () -> CSV.parseSystemPrices("f", encode(document + "{\"error\": 429}")));
    assertError("array of records", () -> CSV.parseSystemPrices("f", encode(document + "[[{}]]")));
    assertError(
        "Duplicate", () -> CSV.parseSystemPrices("f", encode(document.replace("total", "data"))));
  }

  @Test
  void readsAMemberThatTheFirstJsonRecordLacks() {
    String file =
        """
        [{"settlementDate": "1970-01-01", "settlementPeriod": 1, "systemSellPrice": 7},
         {"settlementDate": "1970-01-01", "settlementPeriod": 2, "systemSellPrice": 8, "createdDateTime": "1970-01-02T00:00:00Z"}]
        """;
    assertEquals(
        new SystemPriceVersion(new SystemPrice("test", 1, 800_000), 86_400_000),
        CSV.parseSystemPrices("f", encode(file)).getLast());
  }

  @Test
  void refusesAnUndatedSystemPriceThatContradictsADatedOne() {
    String file =
        """
        settlementDate,settlementPeriod,createdDateTime,systemSellPrice
        1970-01-01,1,1970-01-02T00:00:00Z,7
        1970-01-01,1,,%s
        """;
    assertEquals(1, CSV.parseSystemPrices("f", encode(file.formatted(7))).size());
    assertError(
        "without createdDateTime", () -> CSV.parseSystemPrices("f", encode(file.formatted(8))));
  }

  @Test
  void refusesAJoinedFileWhoseFirstPartHasDecimalCommas() {
    String header = "settlementDate,settlementPeriod,systemSellPrice,systemBuyPrice\n";
    String file =
        header.replace(',', ';') + "1970-01-01;1;250,50;250,50\n" + header + "1970-01-02,1,7,7\n";
    assertError("line 1: a second header", () -> CSV.parseSystemPrices("f", encode(file)));
  }

  @Test
  void readsSystemPricesInTheHdrFormatOfBmrs() {
    String file =
        "HDR,SYSTEM BUY SELL DATA\r\nSSB,19700101,2,7.00000,7.00000,F,N,NULL,-1.5,,\r\nFTR,1";
    List<SystemPrice> expected = List.of(new SystemPrice("test", 1, 700_000));
    assertEquals(expected, CSV.parseSystemPrices("f", encode(file)));
    assertEquals(expected, CSV.parseSystemPrices("f", encode(file + "\n\n" + file)));

    assertEquals(
        expected,
        CSV.parseSystemPrices(
            "f",
            encode(
                "HDR,SYSTEM BUY SELL DATA\nType,settlementDate,settlementPeriod,systemSellPrice\nSSB,19700101,2,7\n")));
    assertError("FTR", () -> CSV.parseSystemPrices("f", encode(file.replace("FTR,1", ""))));
    assertError("line 3", () -> CSV.parseSystemPrices("f", encode(file.replace("FTR,1", "FTR,2"))));
    assertError("line 2", () -> CSV.parseSystemPrices("f", encode(file.replace("0,7.", "0,8."))));
  }

  /** The records' layout is not known, so only a file without any can be tested. */
  @Test
  void readsBidOfferPricesInTheHdrFormatOfBmrs() {
    byte[] file = encode("HDR,BID OFFER LEVEL DATA\nFTR,0\n");
    KnownIssue.expectFailure(
        "a bid-offer file in the HDR format of BMRS is refused",
        () -> assertDoesNotThrow(() -> CSV.parseBidOfferPrices("f", file)));
  }

  @Test
  void refusesJoinedFilesWhoseColumnsDiffer() {
    String file = PAIRS + "B,1970-01-01,2,1,1,2\nB,1970-01-01,2,-1,3,4\n";
    assertEquals(1, CSV.parseBidOfferPrices("f", encode(file + file)).size());
    assertError(
        "line 4: a second header",
        () ->
            CSV.parseBidOfferPrices(
                "f", encode(file + PAIRS.replace("bidPrice,offerPrice", "offerPrice,bidPrice"))));
    assertError(
        "line 4: a second header",
        () -> CSV.parseBidOfferPrices("f", encode(file + file.replace(',', ';'))));
    String json =
        """
        [{"ngcBMUnitName": "X", "settlementDate": "1970-01-01", "settlementPeriod": 2, "pairId": 1, "bid": 1, "offer": 2}]
        """;
    var csv = new MarketCsv("test", 1_800, 0, List.of("A"));
    csv.parseBidOfferPrices(
        "f", encode(json + json.replace("ngcBMUnitName", "nationalGridBmUnit").replace("X", "Y")));
    assertEquals(List.of("X", "Y"), csv.listSkippedUnits());
  }

  @Test
  void refusesAYearOfMoreThanFourDigits() {
    String file = PRICES.strip() + ",createdDateTime\n1970-01-01,1,7,+999999999-01-01T00:00:00Z\n";
    assertError("line 2: createdDateTime", () -> CSV.parseSystemPrices("f", encode(file)));
  }

  @Test
  void refusesAPriceThatItWouldHaveToRoundAndMalformedJson() {
    assertError(
        "at most 5 decimals",
        () -> CSV.parseSystemPrices("f", encode(PRICES + "27/03/2022,1,1.123456")));
    assertError(
        "malformed JSON", () -> CSV.parseSystemPrices("f", encode("{\"data\": [{\"a\": 1},")));
    assertError("array of records", () -> CSV.parseSystemPrices("f", encode("{\"error\": 1}")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
      Dataset,SettlementDate,SettlementPeriod,PairId,Offer,Bid,NationalGridBmUnit
      BOD,1970-01-01,2,1,2,1,b
      BOD,1970-01-01,2,-1,4,3,B
      BOD,1970-01-01,2,1,9,9,OTHER-1
      BOD,1970-01-01,2,1,9,9,
      """,
        """
      [{"settlementDate": "1970-01-01", "settlementPeriod": 2, "pairId": 1, "offer": 2, "bid": 1, "nationalGridBmUnit": "B"},
       {"settlementDate": "1970-01-01", "settlementPeriod": 2, "pairId": -1, "bid": 3.0, "offer": 4, "nationalGridBmUnit": "B"},
       {"nationalGridBmUnit": "OTHER-1"}, {"pairId": 1, "nationalGridBmUnit": null}]
      """
      })
  void skipsUnitsOutsideTheFleetInInsightsPrices(String file) {
    var csv = new MarketCsv("test", 1_800, 0, List.of("A", "B"));
    assertEquals(
        createLadder(new Pair(-1, 0, 400_000, 300_000), new Pair(1, 0, 200_000, 100_000)),
        csv.parseBidOfferPrices("f", encode(file)));
    assertEquals(List.of("", "OTHER-1"), csv.listSkippedUnits());
  }

  @Test
  void readsAcceptancesFromInsights() {
    String header =
        "nationalGridBmUnit,timeFrom,levelFrom,timeTo,levelTo,acceptanceTime,acceptanceNumber\n";
    assertEquals(
        List.of(
            new Acceptance(
                "A-8", "A", 0, List.of(new Point(60, 2_000_000), new Point(120, 2_000_000)))),
        AcceptanceCsv.parseAcceptances(
            encode(
                header + "A,1970-01-01T00:01:00Z,2,1970-01-01T00:02:00Z,2,1970-01-01T00:00:00Z,8"),
            encode(header)));
  }

  @Test
  void splitsBaselinesAtPeriodBoundaries() {
    String rows = LEVELS + "A,1970-01-01 00:20,0,1970-01-01 00:50,3\n";
    assertEquals(
        List.of(
            new Baseline("test", 0, List.of(new Baseline.Segment(0, 1_200, 1_800, 0, 1_000_000))),
            new Baseline(
                "test", 1, List.of(new Baseline.Segment(0, 0, 1_200, 1_000_000, 3_000_000)))),
        CSV.parseBaselines("f", encode(rows)));
    assertError(
        "two levels",
        () -> CSV.parseBaselines("f", encode(rows + "A,1970-01-01 00:40,0,1970-01-01 00:55,3\n")));
  }

  @Test
  void appendsTheBaselineAndThePreviousSchedule() {
    List<Acceptance> acceptances =
        AcceptanceCsv.parseAcceptances(
            encode(
                LEVELS
                    + "A,1970-01-01 00:01,2,1970-01-01 00:02,2,1970-01-01 00:00,8\n"
                    + "A,1970-01-01 00:03,1,1970-01-01 00:04,3,1970-01-01 00:00,7\n"),
            encode(LEVELS + "A,1970-01-01 00:00,5,1970-01-01 00:30,5\n"));
    assertEquals(
        List.of("A-7", "A-8"), acceptances.stream().map(Acceptance::instructionId).toList());
    assertEquals(
        List.of(
            new Point(60, 2_000_000),
            new Point(120, 2_000_000),
            new Point(120, 5_000_000),
            new Point(180, 5_000_000),
            new Point(180, 1_000_000),
            new Point(240, 3_000_000)),
        acceptances.getLast().profile());
  }

  @Test
  void importsRealSystemPricesWithSixClockChanges() throws IOException {
    List<SystemPrice> prices =
        CSV.parseSystemPrices("f", readSharedFile("gb-system-prices/sspsbpniv.csv")).stream()
            .map(SystemPrice.class::cast)
            .toList();
    assertEquals(54_912, prices.size());
    assertEquals(
        54_911, prices.getLast().period() - prices.getFirst().period(), "periods must have no gap");
    assertEquals(728, prices.stream().filter(price -> price.price() < 0).count());
    Map<String, Long> periodCounts =
        prices.stream()
            .collect(
                groupingBy(
                    price ->
                        LondonCalendar.computeSettlementDate(price.period() * 1_800).toString(),
                    counting()));
    periodCounts.values().removeIf(count -> count == 48);
    assertEquals(
        Map.of(
            "2019-10-27",
            50L,
            "2020-03-29",
            46L,
            "2020-10-25",
            50L,
            "2021-03-28",
            46L,
            "2021-10-31",
            50L,
            "2022-03-27",
            46L),
        periodCounts);
  }

  @Test
  void importsRealBaselinesPricesAndAcceptances() throws IOException {
    byte[] baselines = readSharedFile("gb-2022-01-01/fpn.csv");
    var csv =
        new MarketCsv(
            "test",
            1_800,
            0,
            List.copyOf(
                LevelSegment.parseBaselines(
                        "f", baselines, row -> Optional.of(row.getText(LevelSegment.UNIT)))
                    .keySet()));
    assertEquals(
        3_089,
        AcceptanceCsv.parseAcceptances(readSharedFile("gb-2022-01-01/boal.csv"), baselines).size());
    assertEquals(96, csv.parseBaselines("f", baselines).size());
    assertEquals(48, csv.parseBidOfferPrices("f", readSharedFile("gb-2022-01-01/bod.csv")).size());
  }

  private static byte[] readSharedFile(String name) throws IOException {
    Path file = Path.of("../../shared/data", name);
    assumeTrue(Files.exists(file), file + " is not available");
    return Files.readAllBytes(file);
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  private static void assertError(String expected, Executable action) {
    String message = assertThrows(IllegalArgumentException.class, action).getMessage();
    assertTrue(message.contains(expected), message);
  }
}
