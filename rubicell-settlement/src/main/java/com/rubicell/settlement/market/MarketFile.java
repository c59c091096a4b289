package com.rubicell.settlement.market;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads the rows of an Elexon report: CSV, or the JSON of the Insights service. */
final class MarketFile {
  /** A decimal with this many significant digits is taken for a printed binary fraction. */
  private static final int MIN_FLOATING_POINT_DIGITS = 15;

  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final Pattern JSON_START = Pattern.compile("\\uFEFF?\\s*(\\[\\s*[]{]|\\{\\s*\")");

  private MarketFile() {}

  /**
   * As {@link CsvReader#parse}. In an error about JSON, line {@code n} is its record {@code n - 1}.
   */
  static void readRows(
      String sourceName, byte[] content, List<String> requiredColumns, Consumer<CsvRow> consumer) {
    boolean isJson =
        JSON_START
            .matcher(new String(content, 0, Math.min(content.length, 256), UTF_8))
            .lookingAt();
    CsvReader.parse(
        isJson ? sourceName + " (as CSV with a header)" : sourceName,
        isJson ? convertToCsv(sourceName, content) : content,
        requiredColumns,
        row -> {
          consumer.accept(row);
          return true;
        });
  }

  /** As {@link CsvRow#getScaledDecimal}, but rounds a value such as 66.150000000000005684. */
  static long getScaledDecimal(CsvRow row, String column, int scale) {
    BigDecimal value = row.getDecimal(column);
    BigInteger rounded = value.setScale(scale, RoundingMode.HALF_UP).unscaledValue();
    return value.precision() >= MIN_FLOATING_POINT_DIGITS && rounded.bitLength() < Long.SIZE
        ? rounded.longValue()
        : row.getScaledDecimal(column, scale);
  }

  private static byte[] convertToCsv(String sourceName, byte[] json) {
    var csv = new StringBuilder();
    try (JsonParser parser = MAPPER.createParser(json)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        while (parser.nextValue() != JsonToken.END_OBJECT && !"data".equals(parser.currentName())) {
          parser.skipChildren();
        }
      }
      if (parser.currentToken() != JsonToken.START_ARRAY) {
        throw new IllegalArgumentException(
            sourceName + ": the JSON must be an array of records, or have one in \"data\"");
      }
      List<String> columns = List.of();
      CsvWriter writer = null;
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        JsonNode record = parser.readValueAsTree();
        if (writer == null) {
          columns = record.properties().stream().map(Map.Entry::getKey).toList();
          writer = new CsvWriter(csv, columns);
        }
        writer.writeRow(columns.stream().map(column -> record.path(column).asText("")).toArray());
        if (csv.length() > 2L * json.length) {
          throw new IllegalArgumentException(
              sourceName + ": the records must have the members of the first one");
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(sourceName + ": malformed JSON: " + e.getMessage(), e);
    }
    return csv.toString().getBytes(UTF_8);
  }
}
