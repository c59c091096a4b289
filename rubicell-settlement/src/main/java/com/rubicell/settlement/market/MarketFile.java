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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads the rows of an Elexon report: CSV, or the JSON of the Insights service. */
final class MarketFile {
  /** A decimal with this many significant digits is taken for a printed binary fraction. */
  private static final int MIN_FLOATING_POINT_DIGITS = 15;

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
  private static final Pattern JSON_START = Pattern.compile("\\uFEFF?\\s*(\\[\\s*[]{]|\\{\\s*\")");

  private MarketFile() {}

  /**
   * As {@link CsvReader#parse}. In an error about JSON, line {@code n} is its record {@code n - 1}.
   */
  static void readRows(
      String sourceName, byte[] content, List<String> requiredColumns, Consumer<CsvRow> consumer) {
    String start = decodeStart(content);
    boolean isJson = JSON_START.matcher(start).lookingAt();
    byte[] csv =
        BmrsFile.START.matcher(start).lookingAt()
            ? BmrsFile.convertToCsv(sourceName, content)
            : content;
    CsvReader.parse(
        isJson ? sourceName + " (as CSV with a header)" : sourceName,
        isJson ? convertToCsv(sourceName, content) : csv,
        requiredColumns,
        row -> {
          consumer.accept(row);
          return true;
        });
  }

  /** Returns false for the formats whose syntax shows whether a file is complete. */
  static boolean isPlainCsv(byte[] content) {
    String start = decodeStart(content);
    return !JSON_START.matcher(start).lookingAt() && !BmrsFile.START.matcher(start).lookingAt();
  }

  private static String decodeStart(byte[] content) {
    return new String(content, 0, Math.min(content.length, 256), UTF_8);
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
    Set<String> columns = new LinkedHashSet<>();
    readRecords(sourceName, json, record -> record.fieldNames().forEachRemaining(columns::add));
    var csv = new StringBuilder();
    var writer = new CsvWriter(csv, List.copyOf(columns));
    readRecords(
        sourceName,
        json,
        record -> {
          writer.writeRow(columns.stream().map(column -> record.path(column).asText("")).toArray());
          if (csv.length() > 2L * json.length) {
            throw new IllegalArgumentException(
                sourceName + ": the records must have the same members");
          }
        });
    return csv.toString().getBytes(UTF_8);
  }

  /** Reads every document of {@code json}, which may be several downloads in one file. */
  private static void readRecords(String sourceName, byte[] json, Consumer<JsonNode> consumer) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      while (parser.nextToken() != null) {
        if (parser.isExpectedStartObjectToken()) {
          while (parser.nextValue() != JsonToken.END_OBJECT
              && !"data".equals(parser.currentName())) {
            parser.skipChildren();
          }
        }
        boolean isArray = parser.isExpectedStartArrayToken();
        while (isArray && parser.nextToken() == JsonToken.START_OBJECT) {
          consumer.accept(parser.readValueAsTree());
        }
        if (parser.currentToken() != JsonToken.END_ARRAY) {
          throw new IllegalArgumentException(
              sourceName
                  + ": the JSON must be an array of records, or have one in \"data\", but is not in line "
                  + parser.currentLocation().getLineNr());
        }
        while (!parser.getParsingContext().inRoot()) {
          parser.nextToken();
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(sourceName + ": malformed JSON: " + e.getMessage(), e);
    }
  }
}
