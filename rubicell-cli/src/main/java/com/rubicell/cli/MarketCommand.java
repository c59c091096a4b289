package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports and shows prices and baselines. */
@Command(
    name = "market",
    description = "Import baselines and prices from Elexon's reports, and show them.")
public final class MarketCommand {
  private static final String FILE_DESCRIPTION = "The CSV or JSON file.";

  /** The cluster that receives an import. */
  static final class Upload {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Print JSON.")
    private boolean printsJson;

    void sendFile(String inputName, Path file) throws IOException {
      sendImport(inputName, file.toString(), CsvReader.readBytes(file));
    }

    void sendImport(String path, String label, byte[] content) throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        JsonNode result = client.importFile("/v1/market/" + path, content);
        if (printsJson) {
          IO.println(result.toPrettyString());
        } else {
          printImport(label, result);
        }
      }
    }
  }

  @Command(
      name = "show",
      description = "Show the prices and baselines that would settle an instruction.")
  void showValues(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "REGION", description = "A region id.") String regionId,
      @Option(
              names = "--periods",
              paramLabel = "N",
              defaultValue = "48",
              description = "How many periods, from the current one (default: 48).")
          int periodCount,
      @Option(names = "--json", description = "Print JSON.") boolean printsJson)
      throws IOException {
    Fields.requireIdentifier("REGION", regionId);
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      JsonNode body =
          client.getJson("/v1/regions/" + regionId + "/market-inputs?period_count=" + periodCount);
      if (printsJson) {
        IO.println(body.toPrettyString());
        return;
      }
      String rowFormat = "%-20s  %-19s  %13s  %13s  %-5s  %s%n";
      System.out.printf(
          rowFormat,
          "period_start",
          "algorithm",
          "offer_per_mwh",
          "bid_per_mwh",
          "fixed",
          "baseline");
      for (JsonNode period : body.path("periods")) {
        System.out.printf(
            rowFormat,
            period.path("period_start").asText(),
            period.path("algorithm").asText(),
            period.path("offer_price_per_mwh").asText("none"),
            period.path("bid_price_per_mwh").asText("none"),
            period.path("fixed").asBoolean() ? "yes" : "no",
            formatBaseline(period));
      }
    }
  }

  @Command(
      name = "system-prices",
      description = "Import system prices. A settled period gets a correction.")
  void importSystemPrices(
      @Mixin Upload upload,
      @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file)
      throws IOException {
    upload.sendFile("system-prices", file);
  }

  @Command(name = "baselines", description = "Import baselines. Fixed periods do not change.")
  void importBaselines(
      @Mixin Upload upload,
      @Parameters(arity = "0..1", paramLabel = "FILE", description = FILE_DESCRIPTION)
          Optional<Path> file,
      @Option(
              names = "--from-history",
              description = "Derive them from the statements of recent like days.")
          boolean usesHistory,
      @Option(
              names = "--days",
              paramLabel = "N",
              description = "With --from-history, the days after today, 0 to 7 (default: 1).")
          Optional<Integer> dayCount)
      throws IOException {
    if (file.isPresent() == usesHistory || (dayCount.isPresent() && !usesHistory)) {
      throw new IllegalArgumentException("give either FILE, or --from-history and perhaps --days");
    }
    if (file.isPresent()) {
      upload.sendFile("baselines", file.get());
    } else {
      upload.sendImport(
          "baselines/from-history?days=" + dayCount.orElse(1),
          "baselines from history",
          new byte[0]);
    }
  }

  @Command(
      name = "bid-offer-prices",
      description = "Import bid and offer prices. Fixed periods do not change.")
  void importBidOfferPrices(
      @Mixin Upload upload,
      @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file)
      throws IOException {
    upload.sendFile("bid-offer-prices", file);
  }

  private static String formatBaseline(JsonNode period) {
    var parts = new ArrayList<String>();
    for (JsonNode segment : period.path("baseline")) {
      parts.add(
          "%s W at %s s to %s W at %s s"
              .formatted(
                  segment.path("start_w"),
                  segment.path("start_offset_s"),
                  segment.path("end_w"),
                  segment.path("end_offset_s")));
    }
    JsonNode measured = period.path("measured_baseline");
    if (!measured.isMissingNode()) {
      parts.add(
          (parts.isEmpty() ? "" : "otherwise ")
              + measured.path("power_w")
              + " W measured at "
              + measured.path("from").asText());
    }
    return parts.isEmpty() ? "none imported" : String.join("; ", parts);
  }

  private static void printImport(String label, JsonNode result) {
    System.out.printf(
        "Imported %s: %s values added, %s changed, %s unchanged, %s refused%n",
        label,
        result.path("added_count"),
        result.path("changed_count"),
        result.path("unchanged_count"),
        result.path("refused_count"));
    result.path("warnings").forEach(warning -> IO.println("Warning: " + warning.asText()));
    result.path("changed").forEach(range -> IO.println("Changed " + formatRange(range)));
    result
        .path("refused")
        .forEach(
            range ->
                IO.println(
                    "Refused "
                        + formatRange(range)
                        + " ("
                        + range.path("reason").asText().replace('_', ' ')
                        + ")"));
    if (result
        .path("refused")
        .valueStream()
        .anyMatch(
            range ->
                range.has("proposed")
                    && range.path("reason").asText().equals("fixed_by_instruction"))) {
      IO.println(
          "The prices that a fixed period refused apply to later periods that have none of their own.");
    }
    if (!result.path("skipped_units").isEmpty()) {
      IO.println(
          "Skipped "
              + result.path("skipped_unit_count")
              + " units that are not regions, such as "
              + result.path("skipped_units"));
    }
  }

  private static String formatRange(JsonNode range) {
    var text =
        new StringBuilder(
            range.path("region_id").asText("system")
                + " from "
                + range.path("from").asText()
                + " to "
                + range.path("to").asText());
    range
        .path("proposed")
        .forEachEntry(
            (name, price) ->
                text.append(", ")
                    .append(name)
                    .append(' ')
                    .append(range.path("previous").path(name).asText("none"))
                    .append(" -> ")
                    .append(price.asText()));
    return text.toString();
  }
}
