package com.rubicell.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Ticket;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.Identity;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import com.rubicell.transport.ApiHeaders;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DispatchAccessTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          "test", 1, 3, 2, 3, 30, 5, 5, Simulation.START_TIME_MILLIS / 1000, 250, 15, 60);
  private static final int MAX_OPEN_CALL_COUNT = 1024;

  private final Vertx vertx = HttpListeners.createVertx();

  @AfterEach
  void stopServer() {
    vertx.close().await();
  }

  @ParameterizedTest
  @CsvSource({"true, overloaded", "false, no_quorum"})
  void changeBeyondTheLimitOfOpenCallsIsNoQuorumOnlyWithoutALeader(
      boolean hasLeader, String expectedReason) throws Exception {
    var router = new ApiRouter(vertx, (_, _) -> Identity.parse("administrator:test"));
    router.addGet(
        "/change", ApiRouter.ADMINISTRATORS, request -> sendExcessChange(request, hasLeader));

    HttpResponse<String> response = sendGet(router, HttpRequest.newBuilder());

    assertEquals(503, response.statusCode(), response.body());
    assertTrue(response.body().contains(expectedReason), response.body());
  }

  /** An import has two periods, and another caller changes a period between them. */
  @ParameterizedTest
  @CsvSource({"true, 2, 412", "false, 2, 503", "true, 3, 200", "false, 3, 200"})
  void endsAnImportBeforeAPeriodThatALaterChangeHasSet(
      boolean hasVersion, int changedPeriodOffset, int expectedStatus) throws Exception {
    var simulation = new Simulation(1);
    SETTINGS.getDispatchReplicas().forEach(nodeId -> startReplica(simulation, SETTINGS, nodeId));
    SimulatedEnvironment environment = simulation.startNode(NodeId.parse("api-0"));
    var client =
        new DispatchClient(environment, SETTINGS, new LeaderTracker(environment, SETTINGS));
    var access = new DispatchAccess(environment, client);
    simulation.runFor(Duration.ofSeconds(5));
    Function<Ticket, DispatchReply> laterChange =
        ticket -> {
          var reply = new CompletableFuture<Optional<DispatchReply>>();
          client.sendRequest(
              "",
              createPrice(changedPeriodOffset, 7),
              Optional.empty(),
              Optional.of(ticket),
              reply::complete);
          simulation.runFor(Duration.ofSeconds(1));
          return reply.resultNow().orElseThrow();
        };
    var version = (Ticket) laterChange.apply(Ticket.NONE);
    var router = new ApiRouter(vertx, (_, _) -> Identity.parse("administrator:test"));
    router.addGet(
        "/change",
        ApiRouter.ADMINISTRATORS,
        request -> {
          var _ = vertx.setPeriodic(1, _ -> simulation.runFor(Duration.ofMillis(10)));
          access.fetchResult(
              request,
              createPrice(1, 5),
              _ -> {
                var _ = laterChange.apply((Ticket) laterChange.apply(Ticket.NONE));
                access.fetchResult(
                    request,
                    createPrice(2, 5),
                    _ -> request.sendJson(200, JsonNodeFactory.instance.objectNode()));
              });
        });
    HttpRequest.Builder request = HttpRequest.newBuilder();
    if (hasVersion) {
      request.header(ApiHeaders.EXPECTED_VERSION, version.term() + "." + version.number());
    }

    HttpResponse<String> response = sendGet(router, request);

    assertEquals(expectedStatus, response.statusCode(), response.body());
  }

  private static DispatchRequest.Command createPrice(int periodOffset, long price) {
    long period = SETTINGS.settlementStartSecond() / SETTINGS.periodSeconds() + periodOffset;
    return new DispatchRequest.ImportMarketValues(
        new SystemPrice("administrator:test", period, price), price);
  }

  private HttpResponse<String> sendGet(ApiRouter router, HttpRequest.Builder request)
      throws Exception {
    int port =
        HttpListeners.createServer(
                vertx, HttpListeners.createOptions(Optional.empty(), ClientAuth.NONE))
            .requestHandler(router.getRouter())
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(
          request.uri(URI.create("http://127.0.0.1:" + port + "/change")).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Runs a whole simulated cluster on the HTTP thread. */
  private static void sendExcessChange(ApiRequest request, boolean hasLeader) {
    var simulation = new Simulation(1);
    if (hasLeader) {
      SETTINGS.getDispatchReplicas().forEach(nodeId -> startReplica(simulation, SETTINGS, nodeId));
    }
    SimulatedEnvironment environment = simulation.startNode(NodeId.parse("api-0"));
    var client =
        new DispatchClient(environment, SETTINGS, new LeaderTracker(environment, SETTINGS));
    simulation.runFor(Duration.ofSeconds(5));
    for (int i = 0; i < MAX_OPEN_CALL_COUNT; i++) {
      client.sendQuery(new DispatchRequest.ListRulesets(), DispatchReply.Rulesets.class, _ -> {});
    }
    new DispatchAccess(environment, client)
        .sendCommand(
            request, new DispatchRequest.Append(new Revocation("administrator:test", "a1")));
    simulation.runFor(Duration.ofSeconds(1));
  }

  record Replica(SimulatedEnvironment environment, JournalReplica journal) {}

  static Replica startReplica(Simulation simulation, ClusterSettings settings, NodeId nodeId) {
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, settings, nodeId);
    SimulatedEnvironment environment = simulation.startNode(nodeId);
    disk.attach(environment);
    var journal =
        new JournalReplica(
            environment, settings, ReplicaOptions.createSmall(settings, JournalIds.DISPATCH), disk);
    journal.start(new DispatchReplica(environment, settings, journal));
    return new Replica(environment, journal);
  }
}
