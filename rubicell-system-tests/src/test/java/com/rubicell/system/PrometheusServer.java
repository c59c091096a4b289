package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.loadtest.bench.Polling;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;

/** A Prometheus process that scrapes a cluster with the configuration in docs/monitoring.md. */
final class PrometheusServer implements AutoCloseable {
  private static final Path ROOT = Path.of(System.getProperty("rubicell.root"));

  private final Path logFile;
  private final Process process;

  PrometheusServer(ClusterDirectory cluster, Path directory) throws IOException {
    PathUtils.copyDirectory(cluster.getCredentialsDirectory(AccessRole.VIEWER), directory);
    Files.copy(ROOT.resolve("monitoring/alerts.yml"), directory.resolve("alerts.yml"));
    List<String> targets =
        cluster.getTopology().getNodes().stream()
            .map(node -> "'" + cluster.getAdminEndpoint(node).getAuthority() + "'")
            .toList();
    Files.writeString(
        directory.resolve("prometheus.yml"),
        findGroup("(?s)```yaml\n(.*?)```", ROOT.resolve("docs/monitoring.md"))
            .orElseThrow()
            .replaceFirst("scrape_interval: .*", "scrape_interval: 3s")
            .replaceFirst("targets: .*", "targets: " + targets));
    logFile = directory.resolve("prometheus.log");
    process =
        new ProcessBuilder(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                "--web.listen-address=127.0.0.1:0")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  /** Waits until the server answers, and returns the result of an instant query. */
  JsonNode fetchSeries(String query) throws IOException, InterruptedException {
    String address =
        Polling.waitForValue(
            "the address of Prometheus",
            () -> {
              assertTrue(process.isAlive(), Files.readString(logFile));
              return findGroup("Listening on.* address=(\\S+)", logFile);
            });
    try (var client = new ApiClient(List.of(URI.create("http://" + address)), Optional.empty())) {
      String path = "/api/v1/query?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8);
      return Polling.waitForValue(
          query, () -> Optional.of(client.getJson(path).at("/data/result")));
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static Optional<String> findGroup(String pattern, Path file) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .findFirst();
  }
}
