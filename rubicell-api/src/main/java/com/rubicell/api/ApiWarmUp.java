package com.rubicell.api;

import com.rubicell.api.route.FeedPositions;
import com.rubicell.api.route.InstructionRoutes;
import com.rubicell.api.route.OutcomeFormatter;
import com.rubicell.attestation.SigningKey;
import com.rubicell.dispatch.request.CallerCertificate;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.IdTable;
import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Revocations;
import com.rubicell.transport.NodeContext;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.HttpVersion;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits instructions to a private copy of the submission endpoint, so that the JVM links and
 * compiles the TLS, HTTP, routing and signing code before an operator needs it.
 *
 * <p>The copy listens on a loopback port, has its own certificate authority, signing key and
 * metrics, and sends nothing to a dispatch replica. journal/api-latency.md has the reasons.
 */
public final class ApiWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiWarmUp.class);
  private static final String NAME = "warm-up";
  private static final String HOST = "127.0.0.1";
  private static final int BURST_SIZE = 20;
  private static final int BURST_TIMEOUT_SECONDS = 20;

  /** The node is ready after this many bursts, which stay below a caller's rate limit. */
  private static final int READY_BURST_COUNT = 30;

  /** The optimizing compiler drops queued methods that are no longer called, so bursts continue. */
  private static final int TOTAL_BURST_COUNT = 330;

  private static final int BURST_INTERVAL_MILLIS = 40;

  private static final List<String> BODY_VARIANTS =
      List.of(
          """
          "regions":["*"],"price_per_mwh":"-12.50000","power_w":-250000000,"duration_s":60""",
          """
          "regions":["north"],"price_per_mwh":"135.25000","after":"previous",\
          "client_id":"example","sequence":1,\
          "profile":[{"offset_ms":0,"power_w":9000},{"offset_ms":120000,"power_w":9000}]""",
          """
          "regions":["south","east"],"price_per_mwh":80.5,\
          "profile":[{"offset_ms":0,"power_w":0},{"offset_ms":5000,"power_w":-4000000}]""");

  private final NodeContext node;
  private final DispatchAccess access;
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();
  private volatile boolean isStopping;

  private ApiWarmUp(NodeContext node, DispatchAccess access) {
    this.node = node;
    this.access = access;
  }

  /** Starts the warm-up in the background. The result completes when the node may report ready. */
  public static CompletableFuture<Void> startWarmUp(NodeContext node, DispatchAccess access) {
    var warmUp = new ApiWarmUp(node, access);
    CompletableFuture<Void> completion =
        CompletableFuture.runAsync(
            warmUp::runWarmUp, Thread.ofPlatform().name(NAME).daemon()::start);
    node.addShutdownTask(
        () -> {
          warmUp.isStopping = true;
          completion.completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        });
    return warmUp.readiness;
  }

  private void runWarmUp() {
    Vertx vertx = HttpListeners.createVertx();
    try {
      var options = new HttpClientOptions().setDefaultHost(HOST);
      Optional<Credentials> serverCredentials = Optional.empty();
      if (node.getTlsProvider().isPresent()) {
        var authority = CertificateAuthority.createInMemory(NAME);
        serverCredentials =
            Optional.of(
                authority.issueCredentials(new Identity(AccessRole.NODE, NAME), List.of(HOST)));
        HttpListeners.configureTls(
            options,
            authority.issueCredentials(new Identity(AccessRole.OPERATOR, NAME), List.of()));
      }
      options.setDefaultPort(startServer(vertx, serverCredentials));
      sendBursts(
          vertx.createHttpClient(new HttpClientOptions(options)),
          vertx.createHttpClient(options.setProtocolVersion(HttpVersion.HTTP_2)));
    } catch (Exception e) { // Future.await also throws checked exceptions that it does not declare.
      LOGGER.warn("The warm-up failed, so the first instructions will be slower", e);
      readiness.completeExceptionally(e);
    } finally {
      vertx.close();
    }
  }

  /** Returns the port of the server. */
  private int startServer(Vertx vertx, Optional<Credentials> credentials) {
    var server = new ApiServer(node, new Revocations(), new CallerLimits(vertx), () -> true);
    var router = new ApiRouter(vertx, server::authenticateCaller);
    new InstructionRoutes(
            node.getEnvironment(),
            ApiWarmUp::answerInMemory,
            access,
            new OutcomeFormatter(NAME, SigningKey.generate(new SecureRandom())),
            (_, _, _) -> {},
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            FeedPositions.INITIAL)
        .registerSubmission(router);
    return vertx
        .createHttpServer(HttpListeners.createOptions(credentials, ClientAuth.REQUIRED))
        .connectionHandler(server::addConnection)
        .requestHandler(router.getRouter())
        .listen(0, HOST)
        .await()
        .actualPort();
  }

  private void sendBursts(HttpClient http1Client, HttpClient http2Client)
      throws InterruptedException, TimeoutException {
    for (int burst = 0; burst < TOTAL_BURST_COUNT && !isStopping; burst++) {
      HttpClient client = burst % 5 == 4 ? http1Client : http2Client;
      Future.all(
              IntStream.range(burst * BURST_SIZE, (burst + 1) * BURST_SIZE)
                  .mapToObj(number -> sendInstruction(client, number))
                  .toList())
          .await(BURST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (burst >= READY_BURST_COUNT) {
        readiness.complete(null);
        Thread.sleep(BURST_INTERVAL_MILLIS);
      }
    }
  }

  private static Future<Buffer> sendInstruction(HttpClient client, int number) {
    String body =
        "{\"instruction_id\":\"example-"
            + number
            + "\",\"issued_at\":\""
            + Instant.ofEpochMilli(System.currentTimeMillis())
            + "\","
            + BODY_VARIANTS.get(number % BODY_VARIANTS.size())
            + "}";
    return client
        .request(HttpMethod.POST, InstructionRoutes.SUBMISSION_PATH)
        .compose(
            request ->
                request
                    .putHeader("content-type", "application/json")
                    .send(body)
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(HttpClientResponse::body));
  }

  /** Runs the codecs of a call to the leader and of its answer, without sending either. */
  private static void answerInMemory(
      DispatchRequest.Submit submission,
      Optional<CallerCertificate> certificate,
      Consumer<DispatchReply> callback) {
    Digest digest =
        Digest.compute(
            RecordCodec.of(DispatchCall.class)
                .encode(new DispatchCall(1, 1, "", submission, certificate, Optional.empty())));
    long startMillis = submission.instruction().issuedAtMillis();
    var accepted =
        new DispatchReply.Accepted(
            1000,
            digest,
            digest,
            startMillis,
            startMillis + 1000,
            1000,
            new InstructionTiming(
                100,
                100,
                1000,
                1000,
                Optional.of(new InstructionTiming.BarrierHolder("gateway-0", "region", 15))),
            /* isUnsent= */ false,
            new ScheduleChange(
                List.of(
                    new ScheduleChange.Displacement(
                        999, new Span(startMillis, startMillis + 1000), false, new int[1])),
                List.of(),
                new int[0]),
            new IdTable(List.of("region"), new long[] {999}, List.of("older")));
    RecordCodec<DispatchAnswer> codec = RecordCodec.of(DispatchAnswer.class);
    callback.accept(
        (DispatchReply.Outcome)
            codec.decode(codec.encode(new DispatchAnswer(1, accepted))).reply());
  }
}
