package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.transport.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends instructions and reads their outcomes. */
@Command(
    name = "dispatch",
    description = "Send an instruction, or show outcomes and capacity.",
    subcommands = {
      DispatchCommand.Send.class,
      DispatchCommand.Status.class,
      DispatchCommand.Regions.class,
      DispatchCommand.Events.class
    })
public final class DispatchCommand {
  private DispatchCommand() {}

  private static void printOutcome(JsonNode outcome) {
    String details =
        outcome.has("start_at")
            ? "from " + outcome.get("start_at").asText() + " to " + outcome.path("end_at").asText()
            : outcome.path("reason").asText() + ": " + outcome.path("detail").asText();
    System.out.println(
        (outcome.path("instruction_id").asText()
                + " "
                + outcome.path("outcome").asText("failed")
                + (outcome.has("index") ? " at index " + outcome.get("index") : "")
                + ", "
                + details)
            .strip());
  }

  @Command(
      name = "send",
      description =
          "Send one instruction. Exits 0 if accepted, 1 if refused and 3 if the outcome is unknown.")
  static final class Send implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Option(names = "--id", paramLabel = "ID", description = "Instruction id (default: random).")
    private String instructionId = UUID.randomUUID().toString();

    @Option(
        names = "--regions",
        required = true,
        split = ",",
        paramLabel = "ID",
        description = "Region ids, or * for all.")
    private List<String> regionIds = new ArrayList<>();

    @ArgGroup(multiplicity = "1")
    private Power power = new Power();

    @Option(names = "--duration-s", paramLabel = "SECONDS", description = "Duration of --power-w.")
    private @Nullable Integer durationSeconds;

    @Option(
        names = "--price-per-mwh",
        paramLabel = "GBP",
        description = "Price; required except with --cease.")
    private @Nullable BigDecimal price;

    @Option(
        names = "--start-at",
        paramLabel = "TIME",
        description = "RFC 3339 start (default: on acceptance).")
    private @Nullable Instant startAt;

    @Option(
        names = "--issued-at",
        paramLabel = "TIME",
        description = "The original issue time, when repeating an id (default: now).")
    private @Nullable Instant issuedAt;

    static final class Power {
      @Option(
          names = "--power-w",
          paramLabel = "WATTS",
          description = "Constant total power; export is positive.")
      private @Nullable Long watts;

      @Option(
          names = "--profile",
          split = ",",
          paramLabel = "SECONDS:WATTS",
          description = "Points of a ramped profile, such as 0:0,60:5000,600:5000.")
      private @Nullable List<String> points;

      @Option(names = "--cease", description = "End all instructions in the regions.")
      private boolean isCease;
    }

    @Override
    public Integer call() throws IOException {
      if (price == null && !power.isCease) {
        throw new IllegalArgumentException("--price-per-mwh is required");
      }
      List<OperatorInstruction.Point> profile = createProfile();
      try (ApiClient apiClient = connection.createApiClient(AccessRole.OPERATOR)) {
        var client = new OperatorClient(apiClient);
        client.connect();
        var instruction =
            new OperatorInstruction(
                instructionId,
                Objects.requireNonNullElseGet(issuedAt, Instant::now),
                regionIds,
                Objects.requireNonNullElse(price, BigDecimal.ZERO),
                profile,
                Optional.ofNullable(startAt));
        InstructionResult result = client.submit(instruction).join();
        output.print(result.body(), DispatchCommand::printOutcome);
        return switch (result.status()) {
          case ACCEPTED -> 0;
          case REFUSED -> 1;
          case UNRESOLVED -> {
            System.err.println(
                "The instruction may take effect. To find out, repeat the command with --id "
                    + instructionId
                    + " --issued-at "
                    + instruction.issuedAt());
            yield 3;
          }
        };
      }
    }

    private List<OperatorInstruction.Point> createProfile() {
      if ((power.watts == null) != (durationSeconds == null)) {
        throw new IllegalArgumentException("--power-w and --duration-s must be given together");
      }
      List<String> points =
          power.points != null
              ? power.points
              : power.isCease
                  ? List.of("0:0", "1:0")
                  : List.of("0:" + power.watts, durationSeconds + ":" + power.watts);
      return points.stream().map(Send::parsePoint).toList();
    }

    private static OperatorInstruction.Point parsePoint(String text) {
      Matcher matcher = Pattern.compile("([0-9]{1,6}):(-?[0-9]{1,18})").matcher(text.strip());
      if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > 86_400) {
        throw new IllegalArgumentException(
            "a point must be SECONDS:WATTS, with SECONDS from 0 to 86400, but was '" + text + "'");
      }
      return new OperatorInstruction.Point(
          1000 * Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }
  }

  @Command(name = "status", description = "Show an instruction's outcome and delivery.")
  static final class Status implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Parameters(paramLabel = "ID")
    private String instructionId = "";

    @Override
    public Integer call() throws IOException {
      Fields.requireIdentifier("ID", instructionId);
      try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
        output.print(
            client.getJson("/v1/instructions/" + instructionId),
            outcome -> {
              printOutcome(outcome);
              JsonOption.printFields(outcome.path("delivery"));
              JsonOption.printFields(((ObjectNode) outcome).retain("max_shortfall_w"));
            });
      }
      return 0;
    }
  }

  @Command(name = "regions", description = "Show each region's capacity and power.")
  static final class Regions implements Callable<Integer> {
    private static final List<String> COLUMNS =
        List.of(
            "region_id",
            "battery_count",
            "available_count",
            "export_capacity_w",
            "import_capacity_w",
            "instructed_w",
            "shortfall_w",
            "metered_w");
    private static final String ROW_FORMAT = "%-16s %13s %15s %17s %17s %12s %12s %12s%n";

    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Option(
        names = "--duration-s",
        paramLabel = "SECONDS",
        description = "How long the capacity must last (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 1800;

    @Override
    public Integer call() throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
        output.print(
            client.getJson("/v1/regions?duration_s=" + durationSeconds),
            fleet -> {
              System.out.printf(ROW_FORMAT, COLUMNS.toArray());
              fleet
                  .path("regions")
                  .forEach(
                      region ->
                          System.out.printf(
                              ROW_FORMAT,
                              COLUMNS.stream()
                                  .map(column -> region.path(column).asText())
                                  .toArray()));
            });
      }
      return 0;
    }
  }

  @Command(name = "events", description = "Show the feed of outcomes and statements.")
  static final class Events implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Option(
        names = "--after",
        paramLabel = "INDEX",
        description = "Start after this index (default: the latest 100 events).")
    private @Nullable Long afterIndex;

    @Option(names = "--follow", description = "Keep printing new events.")
    private boolean follows;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
        String query = afterIndex == null ? "" : "?after=" + afterIndex;
        while (true) {
          JsonNode page = client.getJson("/v1/events" + query);
          page.path("events")
              .forEach(
                  event ->
                      output.print(
                          event,
                          event.has("outcome")
                              ? DispatchCommand::printOutcome
                              : Events::printStatement));
          if (!follows && (page.path("events").size() < 100 || query.isEmpty())) {
            return 0;
          }
          query = "?after=" + page.path("next_after").asLong() + (follows ? "&wait_s=30" : "");
        }
      }
    }

    private static void printStatement(JsonNode event) {
      System.out.println(
          "statement of period "
              + event.get("period")
              + ", revision "
              + event.get("revision")
              + ", at index "
              + event.get("index"));
    }
  }
}
