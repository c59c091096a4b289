package com.rubicell.model.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Restriction;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The file format of restrictions. */
public final class RestrictionCsv {
  public static final List<String> COLUMNS =
      List.of(
          "restriction_id",
          "zone_id",
          "battery_ids",
          "start_at",
          "end_at",
          "max_export_w",
          "max_import_w",
          "reserve_wh");

  private static final String ID_COLUMN = "restriction_id";
  private static final String BATTERY_COLUMN = "battery_ids or battery_id";

  /** {@code start_at} may be empty, but a misspelt column must not start a restriction at once. */
  private static final List<String> REQUIRED_COLUMNS = List.of(ID_COLUMN, "start_at", "end_at");

  private static final Pattern BATTERY_SEPARATOR = Pattern.compile("\\s*+\\|\\s*+");

  /** One typing error, or another unit, leaves a limit's name with one of these parts. */
  private static final Pattern LIMIT_NAME =
      Pattern.compile(
          "(?i)max|(ex|im)port(?!ed)|reserve|limit|charge|watt|wh\\b|(\\b|_)[km]?w\\b|[a-z](?-i)W\\b");

  private static final Pattern LIMIT_VALUE = Pattern.compile("(?i)-?\\d[\\d.,' ]*+([km]?wh?)?");

  /** No inverter follows a smaller setpoint, so a smaller value is in the wrong unit. */
  private static final int MIN_VALUE = 100;

  /** A file is in watts if half of its limits above 0 are at least this. */
  private static final int TYPICAL_MIN_WATTS = 1_000;

  private RestrictionCsv() {}

  /**
   * Parses a file, or throws a {@link CsvException} that lists its invalid rows.
   *
   * @param errorById further errors to report, each at the line of that restriction
   */
  public static List<Restriction> parse(
      String sourceName, byte[] content, Map<String, String> errorById) {
    List<Restriction> restrictions = parseRows(sourceName, content, errorById, each -> each);
    int[] watts = restrictions.stream().flatMapToInt(RestrictionCsv::streamLimitWatts).toArray();
    if (Arrays.stream(watts).anyMatch(value -> value < MIN_VALUE)
        && 2 * Arrays.stream(watts).filter(value -> value >= TYPICAL_MIN_WATTS).count()
            < watts.length) {
      // This names the line of each small limit.
      parseRows(sourceName, content, errorById, RestrictionCsv::requirePlausibleUnits);
    }
    requireKnownLimits(sourceName, content, REQUIRED_COLUMNS);
    return restrictions;
  }

  /** Returns a warning if {@link #parse} has read limits that are too small for an inverter. */
  public static Optional<String> findSmallLimitWarning(List<Restriction> restrictions) {
    List<Restriction> small =
        restrictions.stream()
            .filter(each -> streamLimitWatts(each).anyMatch(watts -> watts < MIN_VALUE))
            .toList();
    return small.stream()
        .findFirst()
        .map(
            first ->
                small.size()
                    + " of the restrictions, starting with "
                    + first.restrictionId()
                    + ", have a limit from 1 to 99, which was read as watts; no inverter delivers so little");
  }

  private static IntStream streamLimitWatts(Restriction restriction) {
    return IntStream.of(
            restriction.maxExportWatts().orElse(0), restriction.maxImportWatts().orElse(0))
        .filter(watts -> watts > 0);
  }

  private static List<Restriction> parseRows(
      String sourceName,
      byte[] content,
      Map<String, String> errorById,
      UnaryOperator<Restriction> validator) {
    Set<String> ids = new HashSet<>();
    return CsvReader.parse(
        sourceName,
        content,
        REQUIRED_COLUMNS,
        row -> {
          String id = row.getIdentifier(ID_COLUMN);
          if (!ids.add(id)) {
            throw row.createError(ID_COLUMN, "must be unique");
          }
          if (errorById.containsKey(id)) {
            throw new IllegalArgumentException(id + ": " + errorById.get(id));
          }
          return validator.apply(
              parseRow(
                  row,
                  row.hasValue("start_at")
                      ? Optional.of(parseMillis(row, "start_at"))
                      : Optional.empty(),
                  parseMillis(row, "end_at")));
        });
  }

  /** Throws a {@link CsvException} if a valid file has numbers under another name for a limit. */
  public static void requireKnownLimits(
      String sourceName, byte[] content, List<String> requiredColumns) {
    CsvTable table = CsvTable.findTable(sourceName, new String(content, UTF_8), requiredColumns);
    for (String column : table.listColumnsExcept(COLUMNS)) {
      if (LIMIT_NAME.matcher(column).find() && table.hasMatchingValue(column, LIMIT_VALUE)) {
        throw new CsvException(
            sourceName
                + ": the column '"
                + Fields.abbreviateText(column)
                + "' seems to be a limit, but is none of max_export_w, max_import_w and reserve_wh; rename or remove it");
      }
    }
  }

  public static void write(List<Restriction> restrictions, Appendable output) {
    var writer = new CsvWriter(output, COLUMNS);
    for (Restriction restriction : restrictions) {
      writer.writeRow(
          restriction.restrictionId(),
          restriction.zoneId(),
          String.join("|", restriction.batteryIds()),
          restriction.startMillis().map(Instant::ofEpochMilli).map(String::valueOf).orElse(""),
          Instant.ofEpochMilli(restriction.endMillis()).toString(),
          restriction.maxExportWatts().map(String::valueOf).orElse(""),
          restriction.maxImportWatts().map(String::valueOf).orElse(""),
          restriction.reserveWattHours().map(String::valueOf).orElse(""));
    }
  }

  /** Returns the ids of any file that has that column. */
  public static List<String> parseIds(String sourceName, byte[] content) {
    return CsvReader.parse(
        sourceName, content, List.of(ID_COLUMN), row -> row.getIdentifier(ID_COLUMN));
  }

  /** Returns the columns of a valid file that have no effect. */
  public static List<String> listIgnoredColumns(byte[] content) {
    return CsvReader.listIgnoredColumns(content, REQUIRED_COLUMNS, COLUMNS).stream()
        .filter(column -> !CsvTable.normalizeName(column).equals("batteryid"))
        .toList();
  }

  /** Reads every column but the times. It accepts a power limit of any size. */
  public static Restriction parseRow(CsvRow row, Optional<Long> startMillis, long endMillis) {
    var restriction =
        new Restriction(
            row.getIdentifier(ID_COLUMN),
            row.getText("zone_id"),
            row.hasValue(BATTERY_COLUMN)
                ? List.of(BATTERY_SEPARATOR.split(row.getText(BATTERY_COLUMN)))
                : List.of(),
            startMillis,
            endMillis,
            parseValue(row, "max_export_w"),
            parseValue(row, "max_import_w"),
            parseValue(row, "reserve_wh"));
    requirePlausibleValue("reserve_wh", restriction.reserveWattHours(), "watt-hours");
    return restriction;
  }

  /** Returns {@code restriction}, unless a value seems to be in kilowatts or kilowatt-hours. */
  public static Restriction requirePlausibleUnits(Restriction restriction) {
    requirePlausibleValue("max_export_w", restriction.maxExportWatts(), "watts");
    requirePlausibleValue("max_import_w", restriction.maxImportWatts(), "watts");
    requirePlausibleValue("reserve_wh", restriction.reserveWattHours(), "watt-hours");
    return restriction;
  }

  private static void requirePlausibleValue(String name, Optional<Integer> value, String unit) {
    if (value.filter(number -> number > 0 && number < MIN_VALUE).isPresent()) {
      throw new IllegalArgumentException(
          name
              + " is in "
              + unit
              + ", not kilo"
              + unit
              + ", and must be 0 or at least "
              + MIN_VALUE
              + ", but was "
              + value.get());
    }
  }

  private static long parseMillis(CsvRow row, String column) {
    Instant time = row.getInstant(column);
    if (time.isBefore(Instant.EPOCH)) {
      throw row.createError(column, "must not be before 1970");
    }
    return time.toEpochMilli();
  }

  private static Optional<Integer> parseValue(CsvRow row, String column) {
    return row.hasValue(column)
        ? Optional.of(row.getInt(column, 0, BatteryRating.MAX_VALUE))
        : Optional.empty();
  }
}
