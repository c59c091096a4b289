package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports and shows prices and baselines. */
@Command(
    name = "market",
    description = "Import baselines and prices from Elexon's reports, and show them.")
public final class MarketCommand {
  /** A file and the cluster that receives it. */
  static final class Upload {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "FILE", description = "The CSV or JSON file.")
    private Path file = Path.of("");

    @Option(names = "--json", description = "Print JSON.")
    private boolean printsJson;

    void sendFile(String inputName) throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        JsonNode result = client.importFile("/v1/market/" + inputName, CsvReader.readBytes(file));
        if (printsJson) {
          IO.println(result.toPrettyString());
        } else {
          printImport(file, result);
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
  void importSystemPrices(@Mixin Upload upload) throws IOException {
    upload.sendFile("system-prices");
  }

  @Command(name = "baselines", description = "Import baselines. Fixed periods do not change.")
  void importBaselines(@Mixin Upload upload) throws IOException {
    upload.sendFile("baselines");
  }

  @Command(
      name = "bid-offer-prices",
      description = "Import bid and offer prices. Fixed periods do not change.")
  void importBidOfferPrices(@Mixin Upload upload) throws IOException {
    upload.sendFile("bid-offer-prices");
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

  private static void printImport(Path file, JsonNode result) {
    System.out.printf(
        "Imported %s: %s values added, %s changed, %s unchanged, %s refused%n",
        file,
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
