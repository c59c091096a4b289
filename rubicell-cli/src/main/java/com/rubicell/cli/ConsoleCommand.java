package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code console} command. */
@Command(description = "Print a single-use link that logs a browser in to the web console.")
public final class ConsoleCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description =
          "Without --credentials, the cluster directory's certificate to use: viewer (default),"
              + " auditor, administrator, or operator, who may also cease.")
  private AccessRole role = AccessRole.VIEWER;

  @Override
  public Integer call() throws IOException {
    try (ApiClient client = connection.createApiClient(role)) {
      JsonNode link = requestLink(client);
      System.err.println("This link works once, within " + link.path("expires_in_s") + " s:");
      IO.println(link.path("login_url").asText());
    }
    return 0;
  }

  static JsonNode requestLink(ApiClient client) throws IOException {
    return client.send("POST", "/v1/console-links", "", new byte[0]).requireSuccess().parseJson();
  }
}
