package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.security.AccessRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One caller asks a running cluster for more than the dispatch leader can answer. */
final class QueryFairnessTest {
  private static final int BATTERY_COUNT = 60_000;
  private static final int CONNECTION_COUNT = 5;
  private static final int REQUESTS_PER_CONNECTION = 50;

  private final AtomicBoolean isLoading = new AtomicBoolean(true);
  private final Set<Integer> viewerStatuses = ConcurrentHashMap.newKeySet();

  @Test
  void answersTheOperatorWhileAViewerSaturatesTheLeader(@TempDir Path directory) throws Exception {
    Path fleetFile =
        Files.writeString(
            directory.resolve("fleet.csv"),
            IntStream.range(0, BATTERY_COUNT)
                .mapToObj(index -> "b%d,r%d,5000,5000,10000\n".formatted(index, index % 40))
                .collect(
                    Collectors.joining(
                        "",
                        "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\n",
                        "")));
    List<ApiClient> viewers = new ArrayList<>();
    try (LocalCluster cluster =
            TestCluster.startCluster(
                directory,
                document -> {
                  document.withObjectProperty("cluster").put("period_s", 1800);
                  document.withObjectProperty("journal").put("segment_kib", 32_768);
                });
        ApiClient operator = cluster.getDirectory().createApiClient(AccessRole.OPERATOR)) {
      TestCluster.runCommand(cluster, "fleet", "import", fleetFile).requireSuccess();
      String target = "/v1/regions?start_at=" + Instant.now().plusSeconds(3600) + "&duration_s=";
      for (int i = 0; i < CONNECTION_COUNT; i++) {
        viewers.add(cluster.getDirectory().createApiClient(AccessRole.VIEWER));
        // Until it has a connection, the JDK's client opens one for each concurrent request.
        viewers.getLast().get("/v1/openapi.yaml");
      }
      for (int i = 0; i < CONNECTION_COUNT * REQUESTS_PER_CONNECTION; i++) {
        repeatQuery(viewers.get(i / REQUESTS_PER_CONNECTION), target + (i + 1));
      }
      TestCluster.waitUntil("a viewer's query times out", () -> viewerStatuses.contains(503));
      viewerStatuses.clear();
      // The operator's first request also opens its connection under the load.
      for (int i = 0; i < 20; i++) {
        assertEquals(404, operator.get("/v1/instructions/absent-" + i).status());
        assertEquals(200, operator.get("/v1/regions").status());
      }
      assertTrue(viewerStatuses.contains(200), viewerStatuses::toString);
      isLoading.set(false);
    } finally {
      isLoading.set(false);
      viewers.forEach(ApiClient::close);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed connection ends the repetition.
  private void repeatQuery(ApiClient viewer, String target) {
    viewer
        .sendAsync(
            viewer.getEndpoints().getFirst().resolve(target),
            "GET",
            "",
            new byte[0],
            Duration.ofMinutes(1))
        .thenAccept(
            response -> {
              viewerStatuses.add(response.status());
              if (isLoading.get()) {
                repeatQuery(viewer, target);
              }
            });
  }
}
