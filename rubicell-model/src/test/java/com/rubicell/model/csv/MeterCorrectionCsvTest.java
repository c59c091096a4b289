package com.rubicell.model.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MeterCorrectionCsvTest {
  private static final String HEADER = "battery_id,start_at,end_at,scale,energy_j\n";

  @Test
  void readsAFileAsASpreadsheetSavesIt() {
    String text =
        """
        Faulty meters

        Battery ID;Start at;End at;Scale;Energy J
        b1;1970-01-01 00:01;1970-01-01T01:02:00+01:00;-1,25;
        b1;1970-01-01 00:02;1970-01-01 00:03;;-40
        """;

    assertEquals(
        List.of(new Row("b1", 60, 120, -1_250_000, 0), new Row("b1", 120, 180, 0, -40)),
        parseFile("a reason", text).rows());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b1,2027-01-01 00:30,2027-01-01 02:00,2,|must not have overlapping rows",
        "b2,2027-01-01 01:00,2027-01-01 01:00,2,|end_at must be after start_at",
        "b2,2027-01-01 00:00,2027-01-01 01:00,2,5|either scale or energy_j",
        "b2,2027-01-01 00:00,2027-01-01 01:00,,|either scale or energy_j",
        "b2,2027-01-01 00:00,2027-01-01 01:00,1001,|scale must be from -1000 to 1000",
        "b2,2027-01-01T00:00:00.5Z,2027-01-01 01:00,2,|start_at must be a whole second"
      })
  void namesTheLineOfAnInvalidRow(String row, String expectedText) {
    String text = HEADER + "b1,2027-01-01 00:00,2027-01-01 01:00,2,\n" + row + "\n";

    String message =
        assertThrows(CsvException.class, () -> parseFile("a reason", text)).getMessage();

    assertTrue(message.contains("line 3") && message.contains(expectedText), message);
  }

  @Test
  void refusesARowAboveTheHeader() {
    String row = "b1,2027-01-01 00:00,2027-01-01 01:00,2,\n";
    assertThrows(CsvException.class, () -> parseFile("a", row + HEADER + row.replace("b1", "c")));
  }

  @Test
  void refusesAnUnknownColumnOfNumbers() {
    String text =
        "battery_id,start_at,end_at,scale,%s\nb1,2027-01-01 00:00,2027-01-01 01:00,2,%s\n";

    assertEquals(1, parseFile("a", text.formatted("note", "sensor 2")).rows().size());
    String message =
        assertThrows(CsvException.class, () -> parseFile("a", text.formatted("offset_j", "-40")))
            .getMessage();
    assertTrue(message.contains("offset_j"), message);
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "two\nlines"})
  void needsAReasonOfOneLine(String reason) {
    assertThrows(
        IllegalArgumentException.class,
        () -> parseFile(reason, HEADER + "b1,2027-01-01 00:00,2027-01-01 01:00,2,\n"));
  }

  private static MeterCorrectionProposal parseFile(String reason, String text) {
    return MeterCorrectionCsv.parseProposal(
        "administrator:test", "c1", reason, "file", text.getBytes(UTF_8));
  }
}
