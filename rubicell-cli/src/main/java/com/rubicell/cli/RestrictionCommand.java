package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.model.csv.RestrictionCsv;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code restriction} commands. */
@Command(
    name = "restriction",
    description = "Add, list and end network limits, opt-outs and storm reserves.",
    subcommands = RestrictionCommand.Addition.class)
public final class RestrictionCommand {
  private static final List<String> LIST_COLUMNS =
      Stream.concat(RestrictionCsv.COLUMNS.stream(), Stream.of("state", "guaranteed_from"))
          .toList();

  @Command(name = "add", description = "Add one restriction, or all those of a CSV file.")
  static final class Addition implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Parameters(
        paramLabel = "FILE",
        arity = "0..1",
        description = "A CSV file, in place of the options that describe one restriction.")
    private Optional<Path> file = Optional.empty();

    @Option(names = "--id", paramLabel = "ID", description = "The restriction's own id.")
    private Optional<String> restrictionId = Optional.empty();

    @Option(names = "--zone", paramLabel = "ZONE_ID", description = "The zone to restrict.")
    private Optional<String> zoneId = Optional.empty();

    @Option(
        names = "--battery",
        paramLabel = "BATTERY_ID",
        split = ",",
        description = "The batteries to restrict. Repeatable.")
    private List<String> batteryIds = new ArrayList<>();

    @Option(
        names = "--start",
        paramLabel = "TIME",
        description = "Such as 2027-01-08T17:00:00Z (default: now).")
    private Optional<Instant> start = Optional.empty();

    @Option(names = "--end", paramLabel = "TIME", description = "When the restriction ends.")
    private Optional<Instant> end = Optional.empty();

    @Option(
        names = "--max-export-w",
        paramLabel = "WATTS",
        description = "The limit of the zone's total export, or of each battery's.")
    private Optional<Integer> maxExportWatts = Optional.empty();

    @Option(
        names = "--max-import-w",
        paramLabel = "WATTS",
        description = "The same for import. Two limits of 0 release the batteries.")
    private Optional<Integer> maxImportWatts = Optional.empty();

    @Option(
        names = "--reserve-wh",
        paramLabel = "WATT_HOURS",
        description = "The energy that each battery keeps.")
    private Optional<Integer> reserveWattHours = Optional.empty();

    @Option(
        names = "--dry-run",
        description = "Print the restrictions as they were read, without contacting the cluster.")
    private boolean isDryRun;

    @Override
    public Integer call() throws IOException {
      boolean hasOptions =
          !batteryIds.isEmpty()
              || Stream.of(
                      restrictionId,
                      zoneId,
                      start,
                      end,
                      maxExportWatts,
                      maxImportWatts,
                      reserveWattHours)
                  .anyMatch(Optional::isPresent);
      if (file.isPresent() ? hasOptions : restrictionId.isEmpty() || end.isEmpty()) {
        throw new IllegalArgumentException(
            "give either FILE, or --id, --end and the other options of one restriction");
      }
      if (isDryRun) {
        printNormalized();
        return 0;
      }
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        var restrictions = new RestrictionClient(client);
        RestrictionClient.Addition answer =
            file.isPresent()
                ? restrictions.importFile(CsvReader.readBytes(file.get()))
                : restrictions.addRestriction(createRestriction());
        output.print(answer.json(), json -> printAddition(answer));
      }
      return 0;
    }

    private void printNormalized() throws IOException {
      var text = new StringBuilder();
      if (file.isPresent()) {
        byte[] content = CsvReader.readBytes(file.get());
        RestrictionCsv.write(RestrictionCsv.parse(file.get().toString(), content, Map.of()), text);
        RestrictionCsv.listIgnoredColumns(content)
            .forEach(column -> System.err.println("ignored column: " + column));
      } else {
        RestrictionCsv.write(
            List.of(RestrictionCsv.requirePlausibleUnits(createRestriction())), text);
      }
      System.out.print(text);
    }

    private Restriction createRestriction() {
      return new Restriction(
          restrictionId.orElseThrow(),
          zoneId.orElse(""),
          batteryIds,
          start.map(Instant::toEpochMilli),
          end.orElseThrow().toEpochMilli(),
          maxExportWatts,
          maxImportWatts,
          reserveWattHours);
    }

    private static void printAddition(RestrictionClient.Addition answer) {
      var text = new StringBuilder();
      answer
          .guaranteedFromById()
          .forEach((id, time) -> text.append(id + " is guaranteed from " + time + "\n"));
      answer
          .atRisk()
          .forEach(
              booking ->
                  text.append(
                      "at risk: %s lacks %d Wh in %s%n"
                          .formatted(
                              booking.instructionId(),
                              booking.missingWattHours(),
                              booking.regionId())));
      System.out.print(text);
      answer
          .json()
          .path("ignored_columns")
          .forEach(column -> System.err.println("ignored column: " + column.asText()));
      answer
          .json()
          .path("warnings")
          .forEach(warning -> System.err.println("warning: " + warning.asText()));
    }
  }

  @Command(name = "list", description = "Print the restrictions that have not ended, as CSV.")
  int listRestrictions(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Option(names = "--zone", paramLabel = "ZONE_ID", description = "Only those of this zone.")
          Optional<String> zoneId,
      @Option(
              names = "--battery",
              paramLabel = "BATTERY_ID",
              description = "Only those of this battery or of its zone.")
          Optional<String> batteryId,
      @Option(
              names = "--region",
              paramLabel = "REGION_ID",
              description = "Only those in this region.")
          Optional<String> regionId,
      @Option(
              names = "--include-ended",
              description = "Also those that ended in the last 24 hours.")
          boolean includesEnded)
      throws IOException {
    Map<String, String> parameters = new TreeMap<>();
    parameters.put("include_ended", Boolean.toString(includesEnded));
    zoneId.ifPresent(id -> parameters.put("zone_id", id));
    batteryId.ifPresent(id -> parameters.put("battery_id", id));
    regionId.ifPresent(id -> parameters.put("region_id", id));
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      var answer = JsonNodeFactory.instance.objectNode();
      var elements = answer.putArray("restrictions");
      new RestrictionClient(client)
          .listRestrictions(parameters)
          .forEach(status -> elements.add(status.json()));
      output.print(answer, _ -> printCsv(elements));
    }
    return 0;
  }

  @Command(name = "end", description = "End restrictions now, or withdraw them before they start.")
  int endRestrictions(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Option(
              names = "--file",
              paramLabel = "FILE",
              description = "End those in the restriction_id column of a CSV file.")
          Optional<Path> file,
      @Parameters(paramLabel = "ID", arity = "0..*") @Nullable List<String> restrictionIds)
      throws IOException {
    List<String> ids = new ArrayList<>(restrictionIds == null ? List.of() : restrictionIds);
    if (file.isPresent()) {
      ids.addAll(RestrictionCsv.parseIds(file.get().toString(), CsvReader.readBytes(file.get())));
    }
    if (ids.isEmpty()) {
      throw new IllegalArgumentException("give at least one ID, or a --file that has one");
    }
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      long index = new RestrictionClient(client).endRestrictions(ids);
      output.print(
          JsonNodeFactory.instance.objectNode().put("index", index), JsonOption::printFields);
    }
    return 0;
  }

  private static void printCsv(JsonNode restrictions) {
    var text = new StringBuilder();
    var writer = new CsvWriter(text, LIST_COLUMNS);
    for (JsonNode restriction : restrictions) {
      writer.writeRow(
          LIST_COLUMNS.stream()
              .map(restriction::path)
              .map(
                  value ->
                      value.isArray()
                          ? value
                              .valueStream()
                              .map(JsonNode::asText)
                              .collect(Collectors.joining("|"))
                          : value.asText(""))
              .toArray());
    }
    System.out.print(text);
  }
}
