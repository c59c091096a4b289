package com.rubicell.model.csv;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Restriction;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CsvReaderTest {
  private static final String HEADER =
      "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\n";
  private static final String ROW = "b-1,north,5000,3600,13500\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + ROW,
        "\uFEFF" + HEADER + "\n  \n" + ROW + ",,,,\n",
        "Fleet \"A\", January\n\n" + HEADER + " b-1 , north ,\"5,000\",3600.0,1.35E+04",
        "sep=;\r\nRegion ID;Battery ID;Max charge (W);MAX_DISCHARGE_W;capacity_wh;note\r\nnorth;b-1;5 000;3600,0;13.500,0;x\r\n",
        "battery_id\tregion_id\tmax_charge_w\tmax_discharge_w\thub_id\tcapacity_wh\r\"b-1\"\tnorth\t5000\t3600\t\t13500\t\r"
      })
  void readsSpreadsheetVariants(String text) {
    assertEquals(
        List.of(new FleetRow("b-1", "north", 5000, 3600, 13500, 6750, 0, Optional.empty())),
        parseFleet(text));
  }

  @Test
  void refusesTooManyRowsWithoutParsingThemAndCountsNoEmptyRow() {
    String text = HEADER + (ROW + ",,,,\r\n;;;;\n\n").repeat(2_000);
    FleetCsv.checkLineCount("fleet", text.getBytes(UTF_8), 2_000);
    assertError(
        () -> FleetCsv.checkLineCount("fleet", (text + text).getBytes(UTF_8), 2_000),
        "may have 2000 rows",
        "4002 lines");
  }

  @Test
  void refusesDataRowsAboveTheHeader() {
    assertError(
        () -> parseFleet("Fleet\n" + ROW + HEADER + ROW.replace("b-1", "b-2")),
        "line 2",
        "above the header");
    assertEquals(1, parseFleet("Total,,5000,3600,13500\nid,text,W,W,Wh\n" + HEADER + ROW).size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,z,T,T,4000,\nH\nb,z,T,T,4000,\n",
        "a,z,,T,0,\nH\n",
        "a,z,,T,400000W,\nH\nb,z,T,T,4000,\n",
        "a,z,,T,400 kW,\nH\nb,z,T,T,4000,\n",
        "H\na,z,T,T,4000,\"cable\nb,z,T,T,4000,\"joint\"\n"
      })
  void refusesToSkipARowWithTimesAndOneNumber(String layout) {
    String text =
        layout
            .replace("T,T", "2027-01-31 17:00,T")
            .replace("T", "2027-01-31 18:00")
            .replace("H", "restriction_id,zone_id,start_at,end_at,max_export_w,note");
    assertError(() -> RestrictionCsv.parse("r.csv", text.getBytes(UTF_8), Map.of()), "line");
  }

  @Test
  void skipsATitleAndReadsANoteWithTimes() {
    String text =
        """
        Outages,2027-01-31 00:00,2027-02-01 00:00
        Limits export,Generated 10/01/2027 18:00,Page,1
        restriction_id,zone_id,start_at,end_at,max_export_w,note
        a,z,,2027-01-31 18:00,4000,"Reported
        2027-01-30 09:00
        4000"
        """;
    assertEquals(1, RestrictionCsv.parse("r.csv", text.getBytes(UTF_8), Map.of()).size());
  }

  @Test
  void readsASmallLimitBesideLargeOnes() {
    String text =
        """
        restriction_id,zone_id,start_at,end_at,max_export_w
        a,y,,2027-01-31 18:00,40000
        b,z,,2027-01-31 18:00,88
        """;
    List<Restriction> restrictions = RestrictionCsv.parse("r.csv", text.getBytes(UTF_8), Map.of());
    assertEquals(Optional.of(88), restrictions.getLast().maxExportWatts());
    assertTrue(
        RestrictionCsv.findSmallLimitWarning(restrictions)
            .orElseThrow()
            .startsWith("1 of the restrictions, starting with b,"));

    byte[] kilowatts = text.replace("40000", "400").getBytes(UTF_8);
    String message =
        assertThrows(CsvException.class, () -> RestrictionCsv.parse("r.csv", kilowatts, Map.of()))
            .getMessage();
    assertTrue(message.contains("line 3: max_export_w is in watts, not kilowatts"), message);
  }

  @Test
  void refusesAnIdAboveTheHeaderOfOneColumn() {
    assertError(
        () -> RestrictionCsv.parseIds("r.csv", "a\nrestriction_id\nz\n".getBytes(UTF_8)),
        "line 1",
        "above the header");
    assertEquals(
        List.of("z"),
        RestrictionCsv.parseIds("r.csv", "To end\nrestriction_id\nz\n".getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"19\" rack", "rack 19\"", "\"Flat 8\""})
  void refusesRowsBetweenStrayQuotes(String secondNote) {
    assertError(() -> parseNotes("\"The Lodge", secondNote), "line 2", "unbalanced quotes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"The Lodge\" annex", "\"Flat 1, 12, High Street,\nWard, Town, County, UK\""})
  void readsQuotesAndLineBreaksInFreeText(String firstNote) {
    assertEquals(2, parseNotes(firstNote, "19\" rack").size());
  }

  @Test
  void refusesDataAboveTheHeaderWithAnotherSeparatorOrGrouping() {
    String secondFile = HEADER + ROW.replace("b-1", "b-2");
    assertError(
        () -> parseFleet((HEADER + ROW).replace(',', ';') + secondFile),
        "line 2",
        "above the header");
    assertError(
        () -> parseFleet("b-1,north,5\u00a0000,3\u00a0600,13\u00a0500\n" + secondFile),
        "line 1",
        "above the header");
  }

  @Test
  void refusesALastRowThatLacksFieldsAndItsLineEnd() {
    String text = HEADER.strip() + ",hub_id,reserve_wh\nb-1,north,5000,3600,1350";
    assertError(() -> parseFleet(text), "line 2", "truncated");
    assertEquals(1350, parseFleet(text + "\n").getFirst().capacityWattHours());
  }

  @Test
  void refusesKilowattsUnderWattColumns() {
    assertError(
        () -> FleetCsv.parse("fleet.csv", (HEADER + "b,north,5,5,10").getBytes(UTF_8)),
        "line 2: max_charge_w is in watts, not kilowatts");
  }

  @Test
  void warnsOfKilowattHoursUnderTheWattHourColumn() {
    byte[] content = (HEADER + ROW + "b-2,north,0,5000,13").getBytes(UTF_8);
    assertEquals(
        List.of(
            "capacity_wh is in watt-hours, but seems to hold kilowatt-hours in 1 of the rows; b-2 has 13 Wh for 5000 W",
            "the file has no final line end, so check that its last row is complete: b-2,north,0,5000,13"),
        FleetCsv.listWarnings(FleetCsv.parse("fleet.csv", content), content));
  }

  @Test
  void listsIgnoredColumnsAsTheHeaderSpellsThem() {
    String header = "\uFEFFPost code,Hub ID,," + HEADER.strip() + ",Backup (%)\n";
    assertEquals(
        List.of("Post code", "Backup (%)"), FleetCsv.listIgnoredColumns(header.getBytes(UTF_8)));
  }

  @Test
  void reportsEveryInvalidRowByLine() {
    String text =
        HEADER
            + ROW
            + "\n"
            + ROW
            + "b-2,North,1,1,1\nb-3,north,5 kW,1,1\nb-4,north,1.5,1,1\nb-5,north,5,000,1,1\n";
    assertError(
        () -> parseFleet(text),
        "line 4: battery_id must be unique",
        "line 5: region_id must have the same letter case",
        "line 6: max_charge_w must be a number without a unit",
        "line 7: max_charge_w must be a 64-bit integer, but was \"1.5\"",
        "line 8: the row has 6 fields");
  }

  @Test
  void namesTheCauseOfAnUnreadableFile() {
    assertError(() -> parseFleet(""), "empty");
    assertError(
        () -> parseFleet(HEADER.replace("capacity_wh", "capacity_kwh")), "lacks capacity_wh");
    assertError(() -> parseFleet(HEADER + "\"" + ROW), "unbalanced quotes");
    assertError(() -> FleetCsv.parse("fleet.csv", (HEADER + ROW).getBytes(UTF_16)), "UTF-8");
  }

  @Test
  void resolvesDecimalMarkFromColumn() {
    Function<CsvRow, Long> parser = row -> row.getScaledDecimal("value", 3);
    assertEquals(List.of(1234L, 2500L), parseColumn("1.234\n2.5", parser));
    assertEquals(List.of(1_234_000L, -2500L), parseColumn("1.234\n−2,5", parser));
    assertError(() -> parseColumn("1.234\n2", parser), "line 2", "ambiguous");
    assertEquals(
        List.of(5_000L, 13_500L), parseColumn("5.000\n13.500", row -> row.getLong("value")));
    assertError(() -> parseColumn("5.000", row -> row.getLong("value")), "ambiguous");
  }

  @Test
  void resolvesDayAndMonthFromColumn() {
    Function<CsvRow, LocalDate> parser = row -> row.getDate("value");
    LocalDate expected = LocalDate.of(2019, 4, 8);
    for (String values :
        List.of(
            "08/04/2019\n13/04/2019",
            "4/8/2019\n4/13/2019",
            "2019-04-08",
            "8 APR 2019",
            "8 April 2019")) {
      assertEquals(expected, parseColumn(values, parser).getFirst(), values);
    }
    assertError(() -> parseColumn("08/04/2019", parser), "unambiguous");
    assertError(() -> parseColumn("2019-02-30", parser), "2019-02-30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2022-01-21 08:19:00", "21/01/2022 8:19", "2022-01-21T09:19:00.000+01:00"})
  void readsTimesAsUtc(String value) {
    assertEquals(
        List.of(Instant.parse("2022-01-21T08:19:00Z")),
        parseColumn(value, row -> row.getInstant("value")));
  }

  @Test
  void escapesFormulasAndReadsThemBack() {
    StringBuilder output = new StringBuilder();
    new CsvWriter(output, List.of("text", "number")).writeRow("=1+1", -2);
    assertEquals("text,number\n'=1+1,-2\n", output.toString());

    List<FleetRow> fleet =
        List.of(new FleetRow("-A1", "north", 100, 200, 4, 3, 5, Optional.of("hub")));
    StringBuilder fleetOutput = new StringBuilder();
    FleetCsv.write(fleet, fleetOutput);
    assertEquals(fleet, parseFleet(fleetOutput.toString()));
  }

  @Test
  void readsZonesAndHouseholdsAndRefusesAZoneInTwoRegions() {
    String text = HEADER.strip() + ",Zone ID,Household ID\na,north,500,500,900,z1,\n";
    List<FleetRow> fleet = parseFleet(text);
    assertEquals(Optional.of("z1"), fleet.getFirst().zoneId());
    assertEquals(Optional.of(""), fleet.getFirst().householdId());
    var output = new StringBuilder();
    FleetCsv.write(fleet, output);
    assertEquals(fleet, parseFleet(output.toString()));
    assertError(
        () -> parseFleet(text + "b,south,500,500,900,z1,h\n"), "line 3", "zone z1", "south");
    assertError(() -> parseFleet(text + "b,north,500,500,900,Z1,h\n"), "line 3", "letter case");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Max import (kW)", "max_improt_w", "mx_imprt_w", "resrve_wh", "max_charge_w"})
  void refusesARestrictionsLimitUnderAnotherName(String column) {
    assertError(() -> parseRestriction(column, "500"), "'" + column + "'");
  }

  @ParameterizedTest
  @CsvSource({"ticket,4711", "row,1", "imported_at,21.03.2027", "limit_reason,works", "max_w,''"})
  void ignoresARestrictionsOtherColumns(String column, String value) {
    assertEquals(parseRestriction("note", ""), parseRestriction(column, value));
  }

  private static List<Restriction> parseRestriction(String column, String value) {
    String text =
        "restriction_id,zone_id,start_at,end_at,max_export_w,%s\nr,z,,2027-03-21 17:00,900,%s\n"
            .formatted(column, value);
    return RestrictionCsv.parse("r.csv", text.getBytes(UTF_8), Map.of());
  }

  private static List<FleetRow> parseFleet(String text) {
    return FleetCsv.parse("fleet.csv", text.getBytes(UTF_8));
  }

  private static List<FleetRow> parseNotes(String firstNote, String secondNote) {
    return parseFleet(
        HEADER.strip()
            + ",note\nb-1,north,500,500,900,"
            + firstNote
            + "\nb-2,north,500,500,900,"
            + secondNote
            + "\n");
  }

  private static <T> List<T> parseColumn(String values, Function<CsvRow, T> parser) {
    return CsvReader.parse(
        "values.csv",
        ("value;note\n" + values + "\n").getBytes(UTF_8),
        List.of("value", "note"),
        parser);
  }

  private static void assertError(Executable action, String... expectedParts) {
    String message = String.valueOf(assertThrows(CsvException.class, action).getMessage());
    for (String expected : expectedParts) {
      assertTrue(message.contains(expected), message);
    }
  }
}
