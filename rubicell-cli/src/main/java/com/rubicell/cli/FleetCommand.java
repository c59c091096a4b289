package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Enrols and changes batteries. */
@Command(
    name = "fleet",
    description = "List, enrol, change, move, exclude and retire batteries.",
    subcommands = ListBatteriesCommand.class)
public final class FleetCommand {
  @Command(name = "import", description = "Enrol the batteries of a CSV file: all of them or none.")
  int importFleet(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Option(names = "--dry-run", description = "Print the normalized rows. Needs no cluster.")
          boolean isDryRun,
      @Option(
              names = "--allow-changes",
              description =
                  "Let rows change enrolled batteries. A new region applies from the next period.")
          boolean allowsChanges,
      @Option(
              names = "--enrolled-from",
              paramLabel = "TIME",
              description = "First time for which new batteries may report (default: now).")
          @Nullable Instant enrolledFrom,
      @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    byte[] content = CsvReader.readBytes(file);
    if (isDryRun) {
      List<FleetRow> rows = FleetCsv.parse(file.toString(), content);
      var normalizedRows = new StringBuilder();
      FleetCsv.write(rows, FleetCsv.hasHubColumn(content), normalizedRows);
      System.out.print(normalizedRows);
      FleetCsv.listIgnoredColumns(content)
          .forEach(column -> System.err.println("ignored column: " + column));
      FleetCsv.listWarnings(rows, content)
          .forEach(warning -> System.err.println("warning: " + warning));
      return 0;
    }
    // The file is sent unchanged, so that the lines named in errors are its own.
    String path =
        "/v1/fleet?allow_changes="
            + allowsChanges
            + (enrolledFrom == null ? "" : "&enrolled_from=" + enrolledFrom.getEpochSecond());
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      output.print(client.importFile(path, content), JsonOption::printFields);
    }
    return 0;
  }

  @Command(name = "show", description = "Show one battery.")
  int showBattery(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Parameters(paramLabel = "BATTERY_ID") String batteryId)
      throws IOException {
    Fields.requireIdentifier("BATTERY_ID", batteryId);
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      output.print(client.getJson("/v1/batteries/" + batteryId), JsonOption::printFields);
    }
    return 0;
  }

  @Command(
      name = "exclude",
      description = "Stop dispatching batteries at once. They are still metered.")
  int excludeBatteries(
      @Mixin BatterySelection selection,
      @Option(
              names = "--until",
              paramLabel = "TIME",
              description = "Include them again at this time, such as 2027-01-08T17:00:00Z.")
          Optional<String> until)
      throws IOException {
    until.ifPresent(time -> selection.body.put("until", time));
    return selection.applyAction("exclude");
  }

  @Command(name = "include", description = "Dispatch excluded batteries again.")
  int includeBatteries(@Mixin BatterySelection selection) throws IOException {
    return selection.applyAction("include");
  }

  @Command(name = "retire", description = "Remove batteries permanently, from the next period.")
  int retireBatteries(@Mixin BatterySelection selection) throws IOException {
    return selection.applyAction("retire");
  }

  static final class BatterySelection {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Parameters(paramLabel = "BATTERY_ID", arity = "1..*")
    private List<String> batteryIds = new ArrayList<>();

    private final ObjectNode body = JsonNodeFactory.instance.objectNode();

    int applyAction(String action) throws IOException {
      batteryIds.forEach(body.putArray("battery_ids")::add);
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        output.print(client.postJson("/v1/fleet/" + action, body), JsonOption::printFields);
      }
      return 0;
    }
  }
}
