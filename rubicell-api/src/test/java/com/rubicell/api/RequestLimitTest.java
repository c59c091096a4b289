package com.rubicell.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.api.route.FeedPositions;
import com.rubicell.api.route.InstructionRoutes;
import com.rubicell.api.route.OutcomeFormatter;
import com.rubicell.attestation.SigningKey;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.protocol.Environment;
import com.rubicell.security.Identity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every submission that passes the api node's limits is answered 504 {@code pending}. */
class RequestLimitTest {
  private final Vertx vertx = HttpListeners.createVertx();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int port;

  @BeforeEach
  @SuppressWarnings("NullAway") // A submission uses no DispatchAccess.
  void startServer() {
    // Without its timer, the limit never starts a new second.
    Vertx timerVertx = HttpListeners.createVertx();
    var limits = new CallerLimits(timerVertx);
    timerVertx.close().await();
    Identity caller = Identity.parse("operator:test");
    var router =
        new ApiRouter(
            vertx,
            (routing, endpoint) -> {
              limits.checkRequestRate(caller, routing, endpoint);
              return caller;
            });
    var directExecutor =
        (Environment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, _, arguments) -> {
                  ((Runnable) arguments[0]).run();
                  return null;
                });
    new InstructionRoutes(
            directExecutor,
            (_, _, callback) -> callback.accept(new DispatchReply.Pending()),
            null,
            new OutcomeFormatter("test", SigningKey.generate(new SecureRandom())),
            (_, _, _) -> {},
            new SimpleMeterRegistry(),
            FeedPositions.INITIAL)
        .register(router);
    port =
        HttpListeners.createServer(
                vertx, HttpListeners.createOptions(Optional.empty(), ClientAuth.NONE))
            .requestHandler(router.getRouter())
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
  }

  @AfterEach
  void stopServer() {
    client.close();
    vertx.close().await();
  }

  @Test
  void exemptsOnlyStopsFromTheRateLimit() throws Exception {
    for (int i = 0; i < CallerLimits.MAX_REQUESTS_PER_SECOND; i++) {
      assertProblem(400, "/v1/instructions", "{}");
    }
    String export =
        formatInstruction("'regions':['a'],'price_per_mwh':1,'power_w':1,'duration_s':1");
    String cease = formatInstruction("'regions':['a'],'cease':true");
    assertProblem(429, "/v1/instructions", "{}");
    assertProblem(429, "/v1/instructions", export);
    assertProblem(429, "/v1/instruction-batches", "{'instructions':[" + export + "]}");
    assertProblem(504, "/v1/instructions", cease);
    assertProblem(504, "/v1/instructions", formatInstruction("'cancel':'other'"));
    assertEquals(
        200, postJson("/v1/instruction-batches", "{'instructions':[" + cease + "]}").statusCode());
  }

  @Test
  void answersALongRequestLineWithAProblem() throws Exception {
    assertProblem(414, "/v1/" + "x".repeat(5_000), "");
  }

  private static String formatInstruction(String members) {
    return "{'instruction_id':'a','issued_at':'" + Instant.now() + "'," + members + "}";
  }

  private void assertProblem(int expectedStatus, String path, String json) throws Exception {
    HttpResponse<String> response = postJson(path, json);
    assertEquals(expectedStatus, response.statusCode(), response.body());
    assertEquals(
        Optional.of("application/problem+json"), response.headers().firstValue("content-type"));
  }

  private HttpResponse<String> postJson(String path, String json) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
