package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
    description = "Send or cancel an instruction, or show outcomes, schedules and capacity.",
    subcommands = {
      DispatchCommand.Send.class,
      DispatchCommand.Cancel.class,
      DispatchCommand.Status.class,
      DispatchCommand.Schedule.class,
      DispatchCommand.Regions.class,
      DispatchCommand.Events.class,
      TelemetryCommand.class,
      DeclarationsCommand.class
    })
public final class DispatchCommand {
  private DispatchCommand() {}

  @Command(
      name = "send",
      description =
          "Send one instruction. Exits 0 if accepted, 1 if refused and 3 if the outcome is unknown.")
  static final class Send implements Callable<Integer> {
    @Mixin private SubmissionOptions submission = new SubmissionOptions();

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
        description = "RFC 3339 start, up to 48 hours ahead (default: on acceptance).")
    private @Nullable Instant startAt;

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

      @Option(
          names = "--cease",
          description = "End all instructions in the regions, bookings included.")
      private boolean isCease;
    }

    @Override
    public Integer call() throws IOException {
      if (regionIds.isEmpty()) {
        throw new IllegalArgumentException("--regions must name a region, or * for all");
      }
      if (price == null && !power.isCease) {
        throw new IllegalArgumentException("--price-per-mwh is required");
      }
      List<OperatorInstruction.Point> profile = createProfile();
      return submission.submitRequest(
          (client, instructionId, issuedAt, sequence) ->
              client.submit(
                  new OperatorInstruction(
                      instructionId,
                      issuedAt,
                      regionIds,
                      Objects.requireNonNullElse(price, BigDecimal.ZERO),
                      profile,
                      Optional.ofNullable(startAt)),
                  sequence));
    }

    private List<OperatorInstruction.Point> createProfile() {
      Long watts = power.watts;
      if (watts != null && durationSeconds != null) {
        Fields.requireRange(
            "--duration-s", durationSeconds, 1, InstructionRequest.MAX_DURATION_MILLIS / 1000);
        return Arrays.stream(
                ProfilePoints.createConstant(watts, 1000 * durationSeconds).offsetsMillis())
            .mapToObj(offset -> new OperatorInstruction.Point(offset, watts))
            .toList();
      }
      if (watts != null || durationSeconds != null) {
        throw new IllegalArgumentException("--power-w and --duration-s must be given together");
      }
      return Objects.requireNonNullElse(power.points, List.of("0:0", "1:0")).stream()
          .map(Send::parsePoint)
          .toList();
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

  @Command(
      name = "cancel",
      description = "End one instruction in all its regions. Exits as send does.")
  static final class Cancel implements Callable<Integer> {
    @Mixin private SubmissionOptions submission = new SubmissionOptions();

    @Parameters(paramLabel = "TARGET", description = "The id of the instruction to end.")
    private String targetId = "";

    @Override
    public Integer call() throws IOException {
      Fields.requireIdentifier("TARGET", targetId);
      return submission.submitRequest(
          (client, cancellationId, issuedAt, sequence) ->
              client.cancelInstruction(targetId, cancellationId, issuedAt, sequence));
    }
  }

  @Command(name = "schedule", description = "Show a region's active instruction and bookings.")
  static final class Schedule implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Parameters(paramLabel = "REGION")
    private String regionId = "";

    @Override
    public Integer call() throws IOException {
      Fields.requireIdentifier("REGION", regionId);
      try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
        output.print(
            client.getJson("/v1/regions/" + regionId + "/schedule"),
            DispatchPrinter::printSchedule);
      }
      return 0;
    }
  }

  @Command(name = "status", description = "Show an instruction's outcome, state and delivery.")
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
            client.getJson("/v1/instructions/" + instructionId), DispatchPrinter::printStatus);
      }
      return 0;
    }
  }

  @Command(name = "regions", description = "Show each region's capacity and power.")
  static final class Regions implements Callable<Integer> {
    private static final List<String> CAPACITY_COLUMNS =
        List.of(
            "region_id",
            "battery_count",
            "available_count",
            "export_capacity_w",
            "import_capacity_w");
    private static final List<String> PRESENT_COLUMNS =
        List.of("instructed_w", "shortfall_w", "metered_w", "excess_w");

    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Option(
        names = "--duration-s",
        paramLabel = "SECONDS",
        description = "How long the capacity must last (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 1800;

    @Option(
        names = "--start-at",
        paramLabel = "TIME",
        description = "Show the capacity for a booking from this RFC 3339 time (default: now).")
    private @Nullable Instant startAt;

    @Override
    public Integer call() throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
        output.print(
            client.getJson(
                "/v1/regions?duration_s="
                    + durationSeconds
                    + (startAt == null ? "" : "&start_at=" + startAt)),
            this::printTable);
      }
      return 0;
    }

    /** The present power does not belong beside the capacity at another time. */
    private void printTable(JsonNode fleet) {
      List<String> columns = new ArrayList<>(CAPACITY_COLUMNS);
      columns.addAll(startAt == null ? PRESENT_COLUMNS : List.of("required_w"));
      String format =
          "%-16s %13s %15s %17s %17s"
              + " %12s".repeat(columns.size() - CAPACITY_COLUMNS.size())
              + "%n";
      System.out.printf(format, columns.toArray());
      for (JsonNode region : fleet.path("regions")) {
        System.out.printf(
            format, columns.stream().map(name -> region.path(name).asText()).toArray());
      }
    }
  }

  @Command(name = "events", description = "Show the feed of outcomes and statements.")
  static final class Events implements Callable<Integer> {
    private static final long RETRY_DELAY_MILLIS = 1_000;

    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private JsonOption output = new JsonOption();

    @Option(
        names = "--after",
        paramLabel = "POSITION",
        description = "Start after this position of the feed (default: the latest 100 events).")
    private @Nullable Long afterIndex;

    @Option(names = "--follow", description = "Keep printing new events.")
    private boolean follows;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
        String query = afterIndex == null ? "" : "?after=" + afterIndex;
        JsonNode page = client.getJson("/v1/events" + query);
        JsonNode epoch = page.path("epoch");
        while (true) {
          if (epoch.isInt() && !page.path("epoch").equals(epoch)) {
            throw new IOException(
                "the cluster was restored as epoch "
                    + page.path("epoch")
                    + ", so earlier instructions have ended and the feed's position is invalid");
          }
          page.path("events").forEach(event -> output.print(event, DispatchPrinter::printEvent));
          if (System.out.checkError()
              || (!follows && (page.path("events").isEmpty() || query.isEmpty()))) {
            return 0;
          }
          query = "?after=" + page.path("next_after").asLong() + (follows ? "&wait_s=30" : "");
          String path = "/v1/events" + query;
          page =
              follows
                  ? awaitResponse(client, path).requireSuccess().parseJson()
                  : client.getJson(path);
        }
      }
    }

    /** Repeats the request while no api node can serve it. */
    private static ApiResponse awaitResponse(ApiClient client, String path)
        throws InterruptedException {
      String previousFailure = "";
      while (true) {
        String failure;
        try {
          ApiResponse response = client.get(path);
          if (response.status() != 503 && response.status() != 429) {
            return response;
          }
          failure = "HTTP " + response.status();
        } catch (IOException e) {
          failure = String.valueOf(e.getMessage());
        }
        if (!failure.equals(previousFailure)) {
          System.err.println("The feed is unavailable, retrying: " + failure);
        }
        previousFailure = failure;
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }
}
