package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code fleet list} command. */
@Command(name = "list", description = "Print the batteries as CSV, in order of enrolment.")
final class ListBatteriesCommand implements Callable<Integer> {
  private static final int PAGE_SIZE = 1000;
  private static final List<String> COLUMNS =
      List.of(
          "battery_id",
          "region_id",
          "max_charge_w",
          "max_discharge_w",
          "capacity_wh",
          "reserve_wh",
          "hub_id",
          "shard",
          "enrolled_from",
          "availability",
          "excluded",
          "excluded_until",
          "retired",
          "zone_id",
          "household_id");

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--where",
      paramLabel = "COLUMN=VALUE",
      description = "Only batteries with this value, such as availability=offline. Repeatable.")
  private Map<String, String> valueByColumn = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    if (!COLUMNS.containsAll(valueByColumn.keySet())) {
      throw new IllegalArgumentException(
          "the columns of --where must be among "
              + COLUMNS
              + ", but were "
              + valueByColumn.keySet());
    }
    for (String column : valueByColumn.keySet()) {
      if (spec.findOption("--where").originalStringValues().stream()
              .filter(filter -> filter.startsWith(column + "="))
              .count()
          > 1) {
        throw new IllegalArgumentException("--where names " + column + " more than once");
      }
    }
    valueByColumn.replaceAll(ListBatteriesCommand::normalizeValue);
    var text = new StringBuilder();
    var writer = new CsvWriter(text, COLUMNS);
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      int offset = 0;
      JsonNode page;
      do {
        page =
            client
                .getJson("/v1/batteries?offset=" + offset + "&limit=" + PAGE_SIZE)
                .path("batteries");
        page.valueStream()
            .map(ListBatteriesCommand::applyPlannedMove)
            .filter(this::matchesFilters)
            .map(ListBatteriesCommand::formatRow)
            .forEach(writer::writeRow);
        offset += PAGE_SIZE;
      } while (page.size() == PAGE_SIZE);
    }
    spec.commandLine().getOut().append(text).flush();
    return 0;
  }

  /** Returns {@code value} as the API spells it, and rejects one that no battery can have. */
  private static String normalizeValue(String column, String value) {
    return switch (column) {
      case "availability" -> parseChoice(column, value, RegionAvailability.LABELS);
      case "excluded", "retired" -> parseChoice(column, value, List.of("true", "false"));
      case "max_charge_w", "max_discharge_w", "capacity_wh", "reserve_wh", "shard" -> {
        if (!value.matches("\\d{1,18}")) {
          throw new IllegalArgumentException(
              "--where " + column + " must be a whole number, but was '" + value + "'");
        }
        yield Long.toString(Long.parseLong(value));
      }
      default -> value;
    };
  }

  private static String parseChoice(String column, String value, List<String> choices) {
    return choices.stream()
        .filter(value::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--where "
                        + column
                        + " must be one of "
                        + choices
                        + ", but was '"
                        + value
                        + "'"));
  }

  /** An import compares {@code region_id} with the region of the next period. */
  private static JsonNode applyPlannedMove(JsonNode battery) {
    return battery.hasNonNull("next_region_id")
        ? battery.<ObjectNode>deepCopy().set("region_id", battery.get("next_region_id"))
        : battery;
  }

  private boolean matchesFilters(JsonNode battery) {
    return valueByColumn.entrySet().stream()
        .allMatch(filter -> battery.path(filter.getKey()).asText("").equals(filter.getValue()));
  }

  private static Object[] formatRow(JsonNode battery) {
    return COLUMNS.stream().map(column -> battery.path(column).asText("")).toArray();
  }
}
