package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.Topology;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which a command reaches a cluster's api nodes. */
public final class ConnectionOptions {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--api",
      paramLabel = "URL",
      split = ",",
      description = "URLs of api nodes, in place of --cluster.")
  private @Nullable List<URI> apiOption;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Directory with ca.pem, certificate.pem and key.pem.")
  private @Nullable Path credentialsDirectory;

  /**
   * Creates a client. Without {@code --credentials} it uses the cluster directory's credentials for
   * {@code role}.
   */
  public ApiClient createApiClient(AccessRole role) throws IOException {
    if (apiOption != null && apiOption.isEmpty()) {
      throw new IllegalArgumentException("--api must name at least one URL");
    }
    List<URI> endpoints = Objects.requireNonNullElse(apiOption, List.of());
    for (URI endpoint : endpoints) {
      boolean isLocalPlaintext =
          "http".equals(endpoint.getScheme())
              && endpoint.getHost() != null
              && Topology.isLoopback(endpoint.getHost());
      if (!isLocalPlaintext
          && (!"https".equals(endpoint.getScheme()) || credentialsDirectory == null)) {
        throw new IllegalArgumentException(
            "--api needs an https:// URL and --credentials, but was " + endpoint);
      }
    }
    if (credentialsDirectory == null) {
      return endpoints.isEmpty()
          ? openClusterDirectory().createApiClient(role)
          : new ApiClient(endpoints, Optional.empty());
    }
    return ApiClient.open(
        endpoints.isEmpty() ? openClusterDirectory().getApiEndpoints() : endpoints,
        credentialsDirectory);
  }

  boolean hasCredentials() {
    return credentialsDirectory != null;
  }

  boolean usesClusterDirectory() {
    return apiOption == null;
  }

  public ClusterDirectory openClusterDirectory() throws IOException {
    return cluster.open();
  }
}
