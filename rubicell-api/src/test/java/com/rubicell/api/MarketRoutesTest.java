package com.rubicell.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.api.DispatchAccessTest.Replica;
import com.rubicell.api.route.MarketRoutes;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.Entry;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.Identity;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settler.query.SettlerClient;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MarketRoutesTest {
  private static final String CALLER = "administrator:test";
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          "test", 1, 3, 2, 3, 30, 5, 5, Simulation.START_TIME_MILLIS / 1000, 250, 15, 60);
  private static final long PERIOD =
      SETTINGS.settlementStartSecond() / SETTINGS.periodSeconds() + 1;
  private static final String PRICES_CSV =
      """
      nationalGridBmUnit,settlementDate,settlementPeriod,pairId,bid,offer
      north,2027-01-01,1,1,10,900
      north,2027-01-01,1,-1,10,900
      """;

  private final Vertx vertx = HttpListeners.createVertx();
  private final Simulation simulation = new Simulation(1);

  @AfterEach
  void stopServer() {
    vertx.close().await();
  }

  @Test
  void importAfterAPriceResetReachesAPeriodThatHasEnded() throws Exception {
    List<Replica> replicas =
        SETTINGS.getDispatchReplicas().stream()
            .map(nodeId -> DispatchAccessTest.startReplica(simulation, SETTINGS, nodeId))
            .toList();
    SimulatedEnvironment environment = simulation.startNode(NodeId.parse("api-0"));
    var client =
        new DispatchClient(environment, SETTINGS, new LeaderTracker(environment, SETTINGS));
    simulation.runFor(Duration.ofSeconds(5));
    var row = new FleetImportPart.Row("first", "north", new BatteryRating(4000, 5000, 16_000, ""));
    appendEntry(
        client, new FleetImportPart(CALLER, 1, 0, 1, Optional.empty(), false, List.of(row)));
    appendEntry(client, new BidOfferPrices(CALLER, PERIOD, List.of(new RegionPrices(0, 120, 0))));
    appendEntry(
        client,
        new RulesetEntry(CALLER, PERIOD, new Ruleset.GbBalancing(4, 0, 30).toCanonicalJson()));
    Replica leader =
        replicas.stream().filter(replica -> replica.journal().isLeader()).findFirst().orElseThrow();
    for (DispatchEntry entry : List.of(createBooking(), new PriceReset())) {
      leader.journal().append(entry.getType(), entry.getHeaderPeriod(), entry.encode());
    }
    simulation.runFor(Duration.ofSeconds(1));
    // Only the followers apply an entry that bypasses the leader's state.
    leader.environment().crash();
    simulation.runFor(Duration.ofSeconds(3L * SETTINGS.periodSeconds()));
    var router = new ApiRouter(vertx, (_, _) -> Identity.parse(CALLER));
    new MarketRoutes(
            SETTINGS,
            new DispatchAccess(environment, client),
            new SettlerClient(environment, SETTINGS.getSettlers()))
        .register(router);

    postPrices(startServer(router));

    vertx.close().await();
    Replica survivor = replicas.get(replicas.getFirst().equals(leader) ? 1 : 0);
    assertEquals(List.of(PERIOD), listRestatedPeriods(survivor.journal()));
  }

  private static Instruction createBooking() {
    long startMillis = 1000 * PERIOD * SETTINGS.periodSeconds();
    long[] watts = {1000, 1000};
    var split = new RegionSplit(0, watts, new byte[2], List.of(IntColumn.encode(new int[] {1000})));
    return new Instruction(
        "kept",
        "operator:test",
        Digest.ZERO,
        Simulation.START_TIME_MILLIS,
        0,
        false,
        Optional.of(startMillis),
        startMillis,
        new int[] {0, 10_000},
        watts,
        List.of(split));
  }

  private List<Long> listRestatedPeriods(JournalReplica journal) {
    var entries = new ArrayList<Entry>();
    for (int previousCount = -1; entries.size() > previousCount; ) {
      previousCount = entries.size();
      journal.readEntries(previousCount + 1L, JournalReplica.MAX_PAYLOAD_BYTES, entries::addAll);
      simulation.runFor(Duration.ofMillis(100));
    }
    return entries.stream()
        .flatMap(entry -> DispatchEntry.decode(entry).stream())
        .filter(PriceRestatement.class::isInstance)
        .map(DispatchEntry::getHeaderPeriod)
        .toList();
  }

  private void appendEntry(DispatchClient client, DispatchEntry entry) {
    var result = new CompletableFuture<Optional<DispatchReply.CommandResult>>();
    client.sendCommand(new DispatchRequest.Append(entry), result::complete);
    simulation.runFor(Duration.ofSeconds(1));
    DispatchReply reply = result.resultNow().orElseThrow();
    assertFalse(reply instanceof DispatchReply.Rejected, reply::toString);
  }

  /** Returns the port. The HTTP thread runs the simulation from its request until it stops. */
  private int startServer(ApiRouter router) {
    return HttpListeners.createServer(
            vertx, HttpListeners.createOptions(Optional.empty(), ClientAuth.NONE))
        .requestHandler(
            request -> {
              var _ = vertx.setPeriodic(1, _ -> simulation.runFor(Duration.ofMillis(10)));
              router.getRouter().handle(request);
            })
        .listen(0, "127.0.0.1")
        .await()
        .actualPort();
  }

  private static void postPrices(int port) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/v1/market/bid-offer-prices"))
            .POST(HttpRequest.BodyPublishers.ofString(PRICES_CSV))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertEquals(200, response.statusCode(), response.body());
    }
  }
}
