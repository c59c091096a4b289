package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.LoggingConfigurator;
import com.rubicell.openadr.AdapterConfiguration;
import com.rubicell.openadr.OpenAdrAdapter;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code openadr} command. */
@Command(description = "Follow the events of an OpenADR 3.1 server, and send its reports.")
public final class OpenadrCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "FILE", description = "The TOML file with the server and its targets.")
  private Path configurationFile = Path.of("");

  @Option(
      names = "--administrator-credentials",
      paramLabel = "DIR",
      description = "With --credentials: an administrator's, which the limits of zones need.")
  private @Nullable Path administratorCredentialsDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoggingConfigurator.selectServerFormat();
    var configuration = AdapterConfiguration.load(configurationFile);
    try (ApiClient operator = connection.createApiClient(AccessRole.OPERATOR);
        ApiClient administrator = createAdministratorClient(operator, configuration);
        var adapter = new OpenAdrAdapter(configuration, operator, administrator)) {
      adapter.awaitTermination();
    }
    return 0;
  }

  private ApiClient createAdministratorClient(
      ApiClient operator, AdapterConfiguration configuration) throws IOException {
    if (administratorCredentialsDirectory != null) {
      return ApiClient.open(operator.getEndpoints(), administratorCredentialsDirectory);
    }
    if (configuration.hasZones() && connection.hasCredentials()) {
      throw new IllegalArgumentException("a target with zone_id needs --administrator-credentials");
    }
    return connection.createApiClient(
        configuration.hasZones() ? AccessRole.ADMINISTRATOR : AccessRole.OPERATOR);
  }
}
