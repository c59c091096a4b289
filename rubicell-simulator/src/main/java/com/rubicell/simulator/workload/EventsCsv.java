package com.rubicell.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.simulator.workload.WorkloadEvent.Fault;
import com.rubicell.simulator.workload.WorkloadEvent.FaultKind;
import com.rubicell.simulator.workload.WorkloadEvent.FaultTarget;
import com.rubicell.simulator.workload.WorkloadEvent.Outage;
import com.rubicell.simulator.workload.WorkloadEvent.RulesetChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The format of {@code events.csv}. */
public final class EventsCsv {
  private static final List<String> COLUMNS =
      List.of("offset_ms", "kind", "target", "duration_ms", "parameters");
  private static final String OUTAGE = "outage";
  private static final String RULESET_CHANGE = "ruleset_change";
  private static final int MAX_BACKLOG_SECONDS = 31 * 86_400;
  private static final long DEFAULT_CLOCK_OFFSET_MILLIS = 3_600_000;

  private EventsCsv() {}

  /** Parses rows without a header, as given on a command line. */
  public static List<WorkloadEvent> parseEvents(List<String> rows, List<String> regionIds) {
    String text = String.join(",", COLUMNS) + "\n" + String.join("\n", rows);
    return CsvReader.parse(
        "events", text.getBytes(UTF_8), COLUMNS, row -> parseEvent(row, regionIds));
  }

  static List<WorkloadEvent> readEvents(Path file, List<String> regionIds) throws IOException {
    return CsvReader.read(file, COLUMNS, row -> parseEvent(row, regionIds));
  }

  static void writeEvents(List<WorkloadEvent> events, Appendable output) {
    CsvWriter writer = new CsvWriter(output, COLUMNS);
    for (WorkloadEvent event : events) {
      switch (event) {
        case Fault fault ->
            writer.writeRow(
                fault.offsetMillis(),
                formatName(fault.kind()),
                formatName(fault.target()),
                fault.durationMillis(),
                fault.kind() == FaultKind.CLOCK_OFFSET
                    ? "clock_offset_ms=" + fault.clockOffsetMillis()
                    : "");
        case Outage outage ->
            writer.writeRow(
                outage.offsetMillis(),
                OUTAGE,
                WorkloadDirectory.formatRegionIds(outage.regionIds()),
                outage.durationMillis(),
                formatParameters(
                    Map.of(
                        "battery_count",
                        outage.batteryCount(),
                        "backlog_s",
                        outage.backlogSeconds(),
                        "duplicate_percent",
                        outage.duplicatePercent(),
                        "shuffle",
                        outage.isShuffled())));
        case RulesetChange change ->
            writer.writeRow(
                change.offsetMillis(),
                RULESET_CHANGE,
                "",
                0,
                formatParameters(change.parameters()));
      }
    }
  }

  private static WorkloadEvent parseEvent(CsvRow row, List<String> regionIds) {
    int offsetMillis = row.getInt("offset_ms", 0, Integer.MAX_VALUE);
    return switch (row.getText("kind").toLowerCase(Locale.ROOT)) {
      case OUTAGE -> parseOutage(row, offsetMillis, regionIds);
      case RULESET_CHANGE ->
          new RulesetChange(
              offsetMillis,
              parseParameters(
                  row,
                  "assessment_window_s",
                  "attribution_grace_s",
                  "non_delivery_price",
                  "tolerance_bp"));
      default -> parseFault(row, offsetMillis);
    };
  }

  private static Fault parseFault(CsvRow row, int offsetMillis) {
    List<FaultKind> kinds = List.of(FaultKind.values());
    FaultKind kind =
        findByName(kinds, row.getText("kind"))
            .orElseThrow(
                () ->
                    row.createError(
                        "kind",
                        "must be one of "
                            + String.join(", ", formatNames(kinds), OUTAGE, RULESET_CHANGE)));
    List<FaultTarget> targets =
        Arrays.stream(FaultTarget.values()).filter(target -> target.supportsFault(kind)).toList();
    Map<String, Long> parameters = parseParameters(row, "clock_offset_ms");
    return new Fault(
        offsetMillis,
        kind,
        findByName(targets, row.getText("target"))
            .orElseThrow(() -> row.createError("target", "must be one of " + formatNames(targets))),
        row.getInt("duration_ms", 0, Integer.MAX_VALUE),
        kind == FaultKind.CLOCK_OFFSET
            ? parameters.getOrDefault("clock_offset_ms", DEFAULT_CLOCK_OFFSET_MILLIS)
            : 0);
  }

  private static Outage parseOutage(CsvRow row, int offsetMillis, List<String> fleetRegionIds) {
    List<String> regionIds = WorkloadDirectory.parseRegionIds(row, "target");
    if (!fleetRegionIds.containsAll(regionIds)) {
      throw row.createError("target", "must name regions of the fleet");
    }
    int durationMillis = row.getInt("duration_ms", 0, Integer.MAX_VALUE);
    Map<String, Long> parameters =
        parseParameters(row, "battery_count", "backlog_s", "duplicate_percent", "shuffle");
    return new Outage(
        offsetMillis,
        regionIds,
        durationMillis,
        getParameter(parameters, "battery_count", Integer.MAX_VALUE, Integer.MAX_VALUE),
        getParameter(parameters, "backlog_s", durationMillis / 1_000, MAX_BACKLOG_SECONDS),
        getParameter(parameters, "duplicate_percent", 0, 100),
        getParameter(parameters, "shuffle", 0, 1) == 1);
  }

  private static Map<String, Long> parseParameters(CsvRow row, String... allowedKeys) {
    Map<String, Long> parameters = new TreeMap<>();
    for (String pair : row.getText("parameters").toLowerCase(Locale.ROOT).split(";", -1)) {
      if (pair.isBlank()) {
        continue;
      }
      String[] parts = pair.strip().split("\\s*=\\s*", -1);
      if (parts.length != 2
          || !List.of(allowedKeys).contains(parts[0])
          || !parts[1].matches("true|false|-?\\d{1,18}")) {
        throw row.createError(
            "parameters",
            "must be key=value pairs joined with ;, with integer or boolean values and keys from "
                + List.of(allowedKeys));
      }
      parameters.put(parts[0], Long.parseLong(parts[1].replace("true", "1").replace("false", "0")));
    }
    return parameters;
  }

  private static int getParameter(
      Map<String, Long> parameters, String key, long defaultValue, int maximum) {
    long value = parameters.getOrDefault(key, defaultValue);
    if (value < 0 || value > maximum) {
      throw new IllegalArgumentException(
          key + " must be from 0 to " + maximum + ", but was " + value);
    }
    return (int) value;
  }

  private static String formatParameters(Map<String, ?> parameters) {
    return parameters.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .sorted()
        .collect(joining(";"));
  }

  private static <E extends Enum<E>> Optional<E> findByName(List<E> constants, String name) {
    return constants.stream().filter(constant -> constant.name().equalsIgnoreCase(name)).findAny();
  }

  private static String formatNames(List<? extends Enum<?>> constants) {
    return constants.stream().map(EventsCsv::formatName).collect(joining(", "));
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
