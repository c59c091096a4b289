package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.transport.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Imports the market inputs of {@code gb-balancing/1}. */
@Command(name = "market", description = "Import baselines and prices from Elexon's CSV reports.")
public final class MarketCommand {
  /** A CSV file and the cluster that receives it. */
  static final class Upload {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "FILE", description = "The CSV file.")
    private Path file = Path.of("");

    void sendFile(String inputName) throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        JsonNode result =
            client
                .send("POST", "/v1/market/" + inputName, "text/csv", CsvReader.readBytes(file))
                .requireSuccess()
                .parseJson();
        IO.println(
            "Imported " + file + "; its last period is journal entry " + result.path("index"));
      }
    }
  }

  @Command(
      name = "system-prices",
      description = "Import system prices. A settled period gets a correction.")
  void importSystemPrices(@Mixin Upload upload) throws IOException {
    upload.sendFile("system-prices");
  }

  @Command(
      name = "baselines",
      description = "Import baselines. Periods that have begun are skipped.")
  void importBaselines(@Mixin Upload upload) throws IOException {
    upload.sendFile("baselines");
  }

  @Command(
      name = "bid-offer-prices",
      description = "Import bid and offer prices. Periods that have begun are skipped.")
  void importBidOfferPrices(@Mixin Upload upload) throws IOException {
    upload.sendFile("bid-offer-prices");
  }
}
