package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.TelemetryStream;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code dispatch telemetry} command. */
@Command(
    name = "telemetry",
    description = "Follow each region's power and stored energy, once a second.")
final class TelemetryCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final List<String> COLUMNS =
      List.of(
          "region_id",
          "instructed_w",
          "metered_w",
          "stored_wh",
          "reporting_count",
          "battery_count",
          "age_ms");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private JsonOption output = new JsonOption();

  @Option(names = "--regions", split = ",", paramLabel = "ID", description = "Default: all.")
  private List<String> regionIds = new ArrayList<>();

  @Option(
      names = "--after",
      paramLabel = "ID",
      description = "Resume after this sample of the last 10 minutes.")
  private @Nullable Long afterId;

  @Option(names = "--count", paramLabel = "N", description = "Exit after this many samples.")
  private long maxCount = Long.MAX_VALUE;

  private boolean hasHeader;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fields.requireRange("--count", maxCount, 1, Long.MAX_VALUE);
    regionIds.forEach(id -> Fields.requireIdentifier("--regions", id));
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER);
        TelemetryStream stream =
            new OperatorClient(client)
                .openTelemetry(
                    regionIds, afterId == null ? OptionalLong.empty() : OptionalLong.of(afterId))) {
      for (long count = 0; count < maxCount && !System.out.checkError(); ) {
        try {
          output.print(stream.awaitSample(TIMEOUT).body(), this::printSample);
          count++;
        } catch (IOException e) {
          if (count == 0) {
            throw e;
          }
          System.err.println("The stream is unavailable, retrying: " + e.getMessage());
        }
      }
    }
    return 0;
  }

  private void printSample(JsonNode sample) {
    var text = new StringBuilder();
    if (!hasHeader) {
      hasHeader = true;
      text.append(formatRow("time", COLUMNS.stream()));
    }
    for (JsonNode region : sample.path("regions")) {
      text.append(
          formatRow(
              sample.path("time").asText(),
              COLUMNS.stream().map(column -> region.path(column).asText("-"))));
    }
    System.out.print(text);
  }

  private static String formatRow(String time, Stream<String> cells) {
    return String.format(
        "%-24s %-16s %12s %12s %12s %15s %13s %6s%n",
        Stream.concat(Stream.of(time), cells).toArray());
  }
}
