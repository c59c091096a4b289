package com.rubicell.system;

import static com.rubicell.system.SettlingCluster.formatHalfHour;
import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.bench.Polling;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.testkit.ExampleBattery;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests what the dispatch journal admits, on a cluster with one battery. */
final class JournalAdmissionTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ApiClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startCluster(directory);
    client = new RetryingApiClient(cluster, AccessRole.OPERATOR);
    TestCluster.enrolFleet(
        cluster,
        List.of(new FleetRow("b1", "north", 5_000, 5_000, 13_500, 0, 0, Optional.empty())));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void refusesInstructionsInAMinority() throws Exception {
    NodeId leader = cluster.findLeader(JournalIds.DISPATCH);
    List<NodeId> majority =
        cluster.getSettings().getDispatchReplicas().stream()
            .filter(node -> !node.equals(leader))
            .limit(3)
            .toList();
    for (NodeId node : majority) {
      cluster.partitionNode(node);
    }
    try (ApiClient viewer = cluster.getDirectory().createApiClient(AccessRole.VIEWER)) {
      waitUntil(
          "the quorum is lost",
          () -> {
            ApiResponse response = viewer.get("/v1/regions");
            return response.status() == 503
                && response.parseJson().path("reason").asText().equals("no_quorum");
          });
      InstructionResult result = submitCease("during-partition");
      assertEquals(InstructionResult.Status.REFUSED, result.status(), result.toString());
      assertEquals("no_quorum", result.getReason());
    } finally {
      for (NodeId node : majority) {
        cluster.healNode(node);
      }
    }
    Polling.waitForValue(
        "an acceptance",
        () ->
            Optional.of(submitCease("after-" + System.nanoTime()))
                .filter(result -> result.status() == InstructionResult.Status.ACCEPTED));
    assertEquals(404, client.get("/v1/instructions/during-partition").status());
  }

  @Test
  void refusesARulesetForAPeriodThatHasBegun() throws Exception {
    Instant periodStart = Instant.ofEpochSecond(Instant.now().getEpochSecond() / 5 * 5);
    CommandResult result =
        runCommand(cluster, "ruleset", "publish", writeRuleset(), "--from=" + periodStart);
    assertNotEquals(0, result.exitStatus());
    assertTrue(result.standardError().contains("HTTP 422"), result.standardError());
  }

  @Test
  void importsBaselinesAndPricesForFuturePeriods() throws Exception {
    Instant start = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 7_200);
    String halfHour = formatHalfHour(start.getEpochSecond());
    importFile(
        "baselines",
        "ngcBMUnitName,timeFrom,levelFrom,timeTo,levelTo\nnorth,"
            + start
            + ",0,"
            + start.plusSeconds(20)
            + ",0.001");
    importFile(
        "bid-offer-prices",
        "ngcBMUnitName,settlementDate,settlementPeriod,bidOfferPairNumber,bidPrice,offerPrice\n"
            + "north,"
            + halfHour
            + ",1,80,120\nnorth,"
            + halfHour
            + ",-1,80,120");

    CommandResult result =
        runCommand(cluster, "market", "system-prices", directory.resolve("baselines.csv"));
    assertTrue(result.standardError().contains("lacks Settlement Date"), result.standardError());
  }

  @Test
  void dispatchesSettlesAndMovesTheExampleBattery() throws Exception {
    String python =
        ExampleBattery.findInterpreter().orElseGet(() -> abort(ExampleBattery.SKIP_REASON));
    Process battery =
        new ProcessBuilder(
                python,
                ExampleBattery.SCRIPT.toString(),
                "b1",
                "127.0.0.1:" + cluster.getDirectory().getGatewayAddresses().getFirst().getPort(),
                "--credentials=" + TestCluster.issueBatteryCredentials(cluster, "b1"))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      waitUntil(
          "b1 is available",
          () -> client.getJson("/v1/regions").at("/regions/0/available_count").asInt() == 1);
      runCommand(
              cluster,
              "dispatch",
              "send",
              "--id=example",
              "--regions=north",
              "--power-w=3000",
              "--duration-s=300",
              "--price-per-mwh=100")
          .requireSuccess();
      waitUntil(
          "the setpoint is applied",
          () -> client.getJson("/v1/instructions/example").at("/delivery/applied").asInt() > 0);
      long period = Instant.now().getEpochSecond() / 5 + 1;
      waitUntil(
          "a statement attributes 3 kW for the whole period",
          () -> {
            ApiResponse response = client.get("/v1/statements/" + period + "/latest");
            return response.status() == 200
                && Math.abs(Statement.parse(response.body()).energy().attributedJ() - 15_000) < 500;
          });

      long movePeriod = moveBattery("south");
      // Its lease would last for at least 8 s more, which is well into the next period.
      waitUntil(
          "the period after the move is complete",
          () -> {
            ApiResponse response = client.get("/v1/statements/" + (movePeriod + 1) + "/latest");
            return response.status() == 200
                && response.parseJson().at("/readings/counted").asInt() == 5;
          });
      assertEquals(
          0,
          client
              .getJson("/v1/statements/" + (movePeriod + 1) + "/latest")
              .at("/energy/metered_j")
              .asInt(-1));
      moveBattery("north");
    } finally {
      battery.destroyForcibly().waitFor();
    }
  }

  /** Returns the period in which the move was seen to have taken effect. */
  private static long moveBattery(String regionId) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("move.csv"),
            "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\nb1,"
                + regionId
                + ",5000,5000,13500\n");
    runCommand(cluster, "fleet", "import", "--allow-changes", file).requireSuccess();
    waitUntil(
        "b1 is in " + regionId,
        () -> client.getJson("/v1/batteries/b1").path("region_id").asText().equals(regionId));
    return Instant.now().getEpochSecond() / 5;
  }

  private static void importFile(String inputName, String content) throws Exception {
    runCommand(
            cluster,
            "market",
            inputName,
            Files.writeString(directory.resolve(inputName + ".csv"), content))
        .requireSuccess();
  }

  private static Path writeRuleset() throws Exception {
    return Files.writeString(
        directory.resolve("ruleset.json"),
        """
        {"algorithm": "gb-balancing/2",
         "parameters": {"provisional_system_price": 9550000, "attribution_grace_s": 30}}
        """);
  }

  private static InstructionResult submitCease(String instructionId) {
    return new OperatorClient(client)
        .submit(
            OperatorInstruction.createConstant(
                instructionId,
                Instant.ofEpochMilli(System.currentTimeMillis()),
                List.of("north"),
                BigDecimal.ZERO,
                0,
                1))
        .join();
  }
}
