package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code dispatch declarations} command. */
@Command(
    name = "declarations",
    description = "Print each region's baseline and limits for the next 96 half hours, as CSV.")
final class DeclarationsCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--regions", split = ",", paramLabel = "ID", description = "Default: all.")
  private List<String> regionIds = new ArrayList<>();

  @Option(names = "--json", description = "Print JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    regionIds.forEach(id -> Fields.requireIdentifier("--regions", id));
    String path =
        (printsJson ? "/v1/declarations" : "/v1/declarations.csv")
            + (regionIds.isEmpty() ? "" : "?regions=" + String.join(",", regionIds));
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      System.out.write(client.get(path).requireSuccess().body());
      System.out.flush();
    }
    return 0;
  }
}
