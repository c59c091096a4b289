package com.rubicell.loadtest.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.rubicell.loadtest.workload.WorkloadEvent.Fault;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultKind;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultParameters;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultTarget;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.loadtest.workload.WorkloadEvent.RulesetChange;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.protocol.NodeRole;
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
  private static final int MAX_DELAY_MILLIS = 60_000;

  private EventsCsv() {}

  /** Parses rows without a header, as given on a command line. */
  public static List<WorkloadEvent> parseEvents(List<String> rows, List<String> regionIds) {
    String text = String.join(",", COLUMNS) + "\n" + String.join("\n", rows) + "\n";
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
                formatFaultParameters(fault.kind(), fault.parameters()));
        case Outage outage ->
            writer.writeRow(
                outage.offsetMillis(),
                OUTAGE,
                WorkloadDirectory.formatRegionIds(outage.regionIds()),
                outage.durationMillis(),
                ParameterMap.formatPairs(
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
                ParameterMap.formatPairs(change.parameters()));
      }
    }
  }

  private static WorkloadEvent parseEvent(CsvRow row, List<String> regionIds) {
    int offsetMillis = row.getInt("offset_ms", 0, Integer.MAX_VALUE);
    return switch (row.getText("kind").toLowerCase(Locale.ROOT)) {
      case OUTAGE -> parseOutage(row, offsetMillis, regionIds);
      case RULESET_CHANGE -> parseRulesetChange(row, offsetMillis);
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

    return new Fault(
        offsetMillis,
        kind,
        findByName(targets, row.getText("target"))
            .orElseThrow(() -> row.createError("target", "must be one of " + formatNames(targets))),
        row.getInt("duration_ms", 0, Integer.MAX_VALUE),
        parseFaultParameters(row, kind));
  }

  private static FaultParameters parseFaultParameters(CsvRow row, FaultKind kind) {
    FaultParameters defaults = FaultParameters.DEFAULT;
    return switch (kind) {
      case CLOCK_OFFSET ->
          FaultParameters.forClockOffset(
              parseParameters(row, "clock_offset_ms")
                  .getLong("clock_offset_ms", defaults.clockOffsetMillis()));
      case DELAY -> {
        ParameterMap parameters = parseParameters(row, "delay_ms", "step_ms");
        yield FaultParameters.forDelay(
            parameters.getInt("delay_ms", defaults.delayMillis(), 1, MAX_DELAY_MILLIS),
            parameters.getInt("step_ms", defaults.delayStepMillis(), 1, MAX_DELAY_MILLIS));
      }
      case PARTITION ->
          parseParameters(row, "from")
              .findText("from")
              .map(EventsCsv::parseRoles)
              .map(FaultParameters::forPartition)
              .orElse(defaults);
      case PAUSE, KILL, WIPE_DISK, ROLLBACK_DISK, CORRUPT_DISK, ROLLING_RESTART -> {
        if (!row.getText("parameters").isBlank()) {
          throw row.createError("parameters", "must be empty for " + formatName(kind));
        }
        yield defaults;
      }
    };
  }

  private static String formatFaultParameters(FaultKind kind, FaultParameters parameters) {
    return switch (kind) {
      case CLOCK_OFFSET -> "clock_offset_ms=" + parameters.clockOffsetMillis();
      case DELAY ->
          "delay_ms=" + parameters.delayMillis() + ";step_ms=" + parameters.delayStepMillis();
      case PARTITION ->
          parameters.equals(FaultParameters.DEFAULT)
              ? ""
              : "from="
                  + parameters.partitionedRoles().stream()
                      .sorted()
                      .map(NodeRole::getLabel)
                      .collect(joining("|"));
      case PAUSE, KILL, WIPE_DISK, ROLLBACK_DISK, CORRUPT_DISK, ROLLING_RESTART -> "";
    };
  }

  private static List<NodeRole> parseRoles(String text) {
    List<NodeRole> roles = List.of(NodeRole.values());
    return Arrays.stream(text.split("\\|", -1))
        .map(
            name ->
                findByName(roles, name.strip())
                    .orElseThrow(
                        () ->
                            new IllegalArgumentException(
                                "from must be roles joined with |, out of "
                                    + formatNames(roles)
                                    + ", but was '"
                                    + text
                                    + "'")))
        .toList();
  }

  private static RulesetChange parseRulesetChange(CsvRow row, int offsetMillis) {
    ParameterMap parameters =
        parseParameters(
            row,
            "assessment_window_s",
            "attribution_grace_s",
            "non_delivery_price",
            "tolerance_bp");
    Map<String, Long> values = new TreeMap<>();
    parameters.values().keySet().forEach(key -> values.put(key, parameters.getLong(key, 0)));
    return new RulesetChange(offsetMillis, values);
  }

  private static Outage parseOutage(CsvRow row, int offsetMillis, List<String> fleetRegionIds) {
    List<String> regionIds = WorkloadDirectory.parseRegionIds(row, "target");
    if (!fleetRegionIds.containsAll(regionIds)) {
      throw row.createError("target", "must name regions of the fleet");
    }
    int durationMillis = row.getInt("duration_ms", 0, Integer.MAX_VALUE);
    ParameterMap parameters =
        parseParameters(row, "battery_count", "backlog_s", "duplicate_percent", "shuffle");
    return new Outage(
        offsetMillis,
        regionIds,
        durationMillis,
        parameters.getInt("battery_count", Integer.MAX_VALUE, 0, Integer.MAX_VALUE),
        parameters.getInt("backlog_s", durationMillis / 1_000, 0, MAX_BACKLOG_SECONDS),
        parameters.getInt("duplicate_percent", 0, 0, 100),
        parameters.getInt("shuffle", 0, 0, 1) == 1);
  }

  private static ParameterMap parseParameters(CsvRow row, String... allowedKeys) {
    return ParameterMap.parse(row.getText("parameters"), List.of(allowedKeys));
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
