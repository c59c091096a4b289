package com.rubicell.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.security.AccessRole;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FleetImportTest {
  private static final String HEADER =
      "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh";

  @Test
  void changesAHubOnlyIfTheFileHasTheColumn(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = TestCluster.startCluster(directory);
        ApiClient client = new RetryingApiClient(cluster, AccessRole.ADMINISTRATOR)) {
      assertEquals("depot", importAndGetHub(client, false, ",hub_id\nb,north,500,500,900,depot\n"));
      assertEquals("depot", importAndGetHub(client, true, "\nb,north,600,600,900\n"));
      assertEquals("depot", importAndGetHub(client, false, "\nb,north,600,600,900\n"));
      assertEquals("", importAndGetHub(client, true, ",hub_id\nb,north,600,600,900,\n"));
    }
  }

  @Test
  void importingTheListKeepsAPlannedMove(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        TestCluster.startCluster(
            directory, document -> document.withObjectProperty("cluster").put("period_s", 1800))) {
      Path file = directory.resolve("fleet.csv");
      for (String regionId : List.of("north", "south")) {
        Files.writeString(file, HEADER + "\nb," + regionId + ",500,500,900\n");
        TestCluster.runCommand(cluster, "fleet", "import", "--allow-changes", file)
            .requireSuccess();
      }
      String list = TestCluster.runCommand(cluster, "fleet", "list").requireSuccess();
      assertTrue(list.contains("\nb,south,"), list);
      TestCluster.runCommand(cluster, "fleet", "import", Files.writeString(file, list))
          .requireSuccess();
    }
  }

  @Test
  void reportsTheBatteriesThatKeepTheirEnrolmentTime(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = TestCluster.startCluster(directory, _ -> {});
        var client = new RetryingApiClient(cluster, AccessRole.ADMINISTRATOR)) {
      importAndGetHub(client, false, "\nb,north,500,500,900\n");
      Path file =
          Files.writeString(directory.resolve("fleet.csv"), HEADER + "\nb,north,500,500,900\n");
      String output =
          TestCluster.runCommand(
                  cluster, "fleet", "import", "--enrolled-from=2020-01-01T00:00:00Z", file)
              .requireSuccess();
      assertTrue(output.contains("enrolled_from applies only to new batteries, so 1 of"), output);
    }
  }

  @Test
  void countsTheChangesOfAnAttemptWhoseAnswerWasLost(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = TestCluster.startCluster(directory);
        var client = new RetryingApiClient(cluster, AccessRole.ADMINISTRATOR)) {
      importAndGetHub(client, false, "\nb,north,500,500,900\n");
      String fleet = HEADER + "\nb,north,600,600,900\n";
      JsonNode result = importAfterLostAnswer(client, "/v1/fleet?allow_changes=true", fleet);
      assertEquals(1, result.required("changed_count").asInt(), result::toString);
      result = importAfterLostAnswer(client, "/v1/fleet?allow_changes=true", fleet);
      assertEquals(0, result.required("changed_count").asInt(), result::toString);

      String path = "/v1/market/bid-offer-prices";
      LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);
      String prices =
          "nationalGridBmUnit,settlementDate,settlementPeriod,pairId,offer,bid\nnorth,%1$s,1,1,70,1\nnorth,%1$s,1,-1,70,1\n"
              .formatted(date);
      JsonNode repeated = importAfterLostAnswer(client, path, prices);
      assertEquals(0, repeated.required("unchanged_count").asInt(), repeated::toString);
      repeated = importAfterLostAnswer(client, path, prices.replace(",70,", ",80,"));
      assertEquals("70.00000", repeated.at("/changed/0/previous/offer_price_per_mwh").asText());
      assertTrue(repeated.path("warnings").isEmpty(), repeated::toString);
      repeated = importAfterLostAnswer(client, path, prices.replace(",70,", ",80,").strip());
      assertEquals(0, repeated.required("changed_count").asInt(), repeated::toString);
      assertTrue(repeated.at("/warnings/0").asText().endsWith(",-1,80,1"), repeated::toString);
    }
  }

  private static JsonNode importAfterLostAnswer(ApiClient client, String path, String content)
      throws IOException {
    HttpServer proxy = startProxyThatDropsTheFirstAnswer(client);
    var endpoint = URI.create("http://localhost:" + proxy.getAddress().getPort());
    try (var importer = new ApiClient(List.of(endpoint, endpoint), Optional.empty())) {
      return importer.importFile(path, content.getBytes(UTF_8));
    } finally {
      proxy.stop(0);
    }
  }

  private static HttpServer startProxyThatDropsTheFirstAnswer(ApiClient client) throws IOException {
    var isFirst = new AtomicBoolean(true);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            ApiResponse response =
                client.send(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().toString(),
                    "text/csv",
                    exchange.getRequestBody().readAllBytes());
            if (!exchange.getRequestMethod().equals("POST") || !isFirst.getAndSet(false)) {
              exchange.sendResponseHeaders(response.status(), response.body().length);
              exchange.getResponseBody().write(response.body());
            }
          }
        });
    server.start();
    return server;
  }

  private static String importAndGetHub(ApiClient client, boolean allowChanges, String text)
      throws IOException {
    client
        .send(
            "POST",
            "/v1/fleet?allow_changes=" + allowChanges,
            "text/csv",
            (HEADER + text).getBytes(UTF_8))
        .requireSuccess();
    return client.getJson("/v1/batteries/b").get("hub_id").asText();
  }
}
