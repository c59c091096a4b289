package com.rubicell.api.console;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.CallerLimits;
import com.rubicell.api.DispatchAccess;
import com.rubicell.api.EventStream;
import com.rubicell.api.HttpListeners;
import com.rubicell.api.TelemetryHistory;
import com.rubicell.api.route.InstructionRoutes;
import com.rubicell.api.route.RestrictionRoutes;
import com.rubicell.api.route.RulesetRoutes;
import com.rubicell.api.route.StatementRoutes;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.transport.NodeContext;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The web console of an api node. It has its own port and HTTP thread, so the operator's port
 * admits no peer without a certificate, and no browser request queues in front of an instruction.
 */
public final class ConsoleServer {
  private static final int MAX_CONNECTIONS = 1024;
  private static final int MAX_EVENT_COUNT = DispatchRequest.ListEvents.MAX_LIMIT;
  private static final int MAX_CEASE_BYTES = 64 << 10;

  /** These show a lost quorum, so they work without a leader however long it is missing. */
  private static final Set<String> HEALTH_PATHS =
      Set.of("/session", "/overview", "/overview/stream");

  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          "content-security-policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'; trusted-types 'none'",
          "cache-control",
          "no-store",
          "cross-origin-opener-policy",
          "same-origin",
          "cross-origin-resource-policy",
          "same-origin",
          "referrer-policy",
          "no-referrer",
          "x-content-type-options",
          "nosniff");

  private final NodeContext node;
  private final ConsoleLogin login;
  private final BooleanSupplier hasCurrentRevocations;
  private int connectionCount;

  public ConsoleServer(NodeContext node, BooleanSupplier hasCurrentRevocations) {
    this.node = node;
    this.hasCurrentRevocations = hasCurrentRevocations;
    this.login = new ConsoleLogin(node);
  }

  /** Registers the endpoint of the operator API that issues login links. */
  public void registerLinkRoute(ApiRouter apiRouter) {
    login.registerLinkRoute(apiRouter);
  }

  /**
   * Listens on the console port. Must be called on the node thread.
   *
   * @param verifierCommand starts the verifier's main class in a new process
   */
  public void start(
      DispatchClient client,
      TelemetryHistory telemetry,
      InstructionRoutes instructions,
      StatementRoutes statements,
      List<String> verifierCommand)
      throws IOException, InterruptedException {
    Vertx vertx = HttpListeners.createVertx();
    var limits = new CallerLimits(vertx);
    var router =
        new ApiRouter(
            vertx,
            (routing, endpoint) -> {
              Identity caller = login.authenticateCaller(routing);
              if (endpoint.method().equals(HttpMethod.GET)
                  && !HEALTH_PATHS.contains(endpoint.path())
                  && !hasCurrentRevocations.getAsBoolean()) {
                throw ApiException.createStaleRevocations(node.getNodeId());
              }
              limits.checkRequestRate(caller, routing, endpoint);
              return caller;
            });
    var streams = new EventStream.Group();
    var monitor =
        new ConsoleMonitor(
            node,
            client,
            telemetry,
            streams::wakeStreams,
            instructions.getAcknowledgementTimer(),
            instructions.getIdConflicts());
    var explanations = new ConsoleExplanations(node, statements, verifierCommand);
    ConsoleAssets.register(router);
    login.registerSessionRoutes(router);
    instructions.registerStatus(router);
    statements.register(router);
    statements.addRoute(
        router,
        "/explanations/:period/:revision?region&instruction&battery",
        explanations::sendExplanation);
    Function<ApiRequest, ObjectNode> overviewSource =
        request ->
            ConsoleOverview.formatOverview(
                    monitor.pollSamples(),
                    telemetry.getSamples(),
                    request.findParameter("region"),
                    getCurrentTime())
                .put("journal_time_ms", monitor.estimateJournalTimeMillis())
                .put("period_s", node.getSettings().periodSeconds())
                .put("hold_timeout_s", node.getSettings().holdTimeoutSeconds());
    router.addGet(
        "/overview?region",
        ApiRouter.READERS,
        request -> request.sendJson(200, overviewSource.apply(request)));
    router.addGet(
        "/overview/stream?region",
        ApiRouter.READERS,
        request ->
            streams.openStream(request, createEventSource(request, monitor, overviewSource)));
    var access = new DispatchAccess(node.getEnvironment(), client);
    new RulesetRoutes(access, node.getSettings().periodSeconds()).registerListing(router);
    new RestrictionRoutes(access).registerListing(router);
    router.addGet(
        "/events?after&limit",
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                new DispatchRequest.ListEvents(
                    Optional.of(request.getLongParameter("after", 0, 0, Long.MAX_VALUE)),
                    (int) request.getLongParameter("limit", MAX_EVENT_COUNT, 1, MAX_EVENT_COUNT)),
                DispatchReply.Events.class,
                ConsoleOverview::formatEvents));
    router.addGet("/day?date", ApiRouter.READERS, this::sendDay);
    router.addPost(
        InstructionRoutes.CONSOLE_CEASE_PATH,
        Set.of(AccessRole.OPERATOR),
        MAX_CEASE_BYTES,
        request -> {
          if (!request.parseJsonBody().path("cease").booleanValue()) {
            throw ApiException.createInvalid("the console accepts only \"cease\": true");
          }
          instructions.handleSubmission(request);
        });
    HttpListeners.startListener(
        node,
        vertx,
        node.getConsoleAddress(),
        this::createOptions,
        this::addConnection,
        request -> {
          request.response().headers().addAll(SECURITY_HEADERS);
          router.getRouter().handle(request);
        });
  }

  /** Gives an overview at once, and one for each later sample while the session lasts. */
  private Supplier<Optional<EventStream.Event>> createEventSource(
      ApiRequest request, ConsoleMonitor monitor, Function<ApiRequest, ObjectNode> overviewSource) {
    long[] lastMillis = {-1};
    return () -> {
      login.authenticateCaller(request.getRouting());
      List<ConsoleMonitor.Sample> samples = monitor.pollSamples();
      long timeMillis = samples.isEmpty() ? 0 : samples.getLast().timeMillis();
      if (timeMillis == lastMillis[0]) {
        return Optional.empty();
      }
      lastMillis[0] = timeMillis;
      return Optional.of(
          new EventStream.Event(timeMillis, overviewSource.apply(request).toString()));
    };
  }

  /** With its own certificate, a browser need not trust the cluster's authority for every site. */
  private HttpServerOptions createOptions(Optional<Credentials> credentials) {
    HttpServerOptions options = HttpListeners.createOptions(credentials, ClientAuth.NONE);
    Path directory = node.getNodeDirectory().resolve("console");
    return credentials.isEmpty() || Files.notExists(directory)
        ? options
        : options.setKeyCertOptions(
            new PemKeyCertOptions()
                .setCertPath(directory.resolve(Credentials.CERTIFICATE_FILE).toString())
                .setKeyPath(directory.resolve(Credentials.KEY_FILE).toString()));
  }

  private void addConnection(HttpConnection connection) {
    connection.closeHandler(_ -> connectionCount--);
    if (++connectionCount > MAX_CONNECTIONS) {
      connection.close();
    }
  }

  /** Sends the periods of a settlement day, by default of the current one. */
  private void sendDay(ApiRequest request) {
    int periodSeconds = node.getSettings().periodSeconds();
    Instant now = getCurrentTime();
    long currentSecond = now.getEpochSecond();
    LocalDate date =
        request
            .findParameter("date")
            .map(ConsoleServer::parseDate)
            .orElseGet(() -> LondonCalendar.computeSettlementDate(currentSecond));
    request.sendJson(
        200,
        JsonNodeFactory.instance
            .objectNode()
            .put("date", date.toString())
            .put("now_ms", now.toEpochMilli())
            .put("period_s", periodSeconds)
            .put("first_period", LondonCalendar.computeDayStartSecond(date) / periodSeconds)
            .put(
                "last_period",
                LondonCalendar.computeDayStartSecond(date.plusDays(1)) / periodSeconds - 1)
            .put("first_settled_period", node.getSettings().settlementStartSecond() / periodSeconds)
            .put("current_period", currentSecond / periodSeconds));
  }

  private Instant getCurrentTime() {
    return Instant.ofEpochMilli(node.getEnvironment().getWallClockMillis());
  }

  private static LocalDate parseDate(String text) {
    var invalid =
        ApiException.createInvalid("date must be a day such as 2027-01-31, but was '" + text + "'");
    if (!text.matches("[0-9]{4}-.*")) {
      throw invalid;
    }
    try {
      return LocalDate.parse(text);
    } catch (DateTimeParseException _) {
      throw invalid;
    }
  }
}
