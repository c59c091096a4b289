package com.rubicell.api.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.CallerLimits;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.CallerCertificate;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.Environment;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import com.rubicell.transport.NodeContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The grid operator's endpoints: submission, status by id, schedules and the event feed. */
public final class InstructionRoutes {
  public static final String SUBMISSION_PATH = "/v1/instructions";
  public static final String BATCH_PATH = "/v1/instruction-batches";
  public static final String CONSOLE_CEASE_PATH = "/cease";

  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final int MAX_BATCH_SIZE = 200;
  private static final int MAX_WAIT_SECONDS = 30;
  private static final int POLL_INTERVAL_MILLIS = 100;
  private static final int MAX_FEED_REQUESTS_PER_CALLER = 8;
  private static final Set<AccessRole> OPERATORS = Set.of(AccessRole.OPERATOR);

  /** Decides a submission. It is called on the node thread. */
  @FunctionalInterface
  public interface Submitter {
    void submitInstruction(
        DispatchRequest.Submit submission,
        Optional<CallerCertificate> certificate,
        Consumer<DispatchReply> callback);
  }

  /** Receives each refusal that has no journal entry, on the node thread. */
  @FunctionalInterface
  public interface RefusalListener {
    void recordRefusal(String instructionId, Identity caller, RefusalReason reason);
  }

  private final Environment environment;
  private final Submitter submitter;
  private final DispatchAccess access;
  private final OutcomeFormatter formatter;
  private final RefusalListener refusalListener;
  private final MeterRegistry meterRegistry;
  private final FeedPositions positions;
  private final Timer acknowledgementTimer;
  private final RecentIdConflicts idConflicts = new RecentIdConflicts();
  private final Map<Identity, Integer> feedRequestCounts = new HashMap<>();

  /** Must be called on the node thread. */
  public InstructionRoutes(NodeContext node, DispatchClient client, DispatchAccess access)
      throws IOException {
    this(
        node.getEnvironment(),
        (submission, certificate, callback) ->
            client.sendRequest(
                "",
                submission,
                certificate,
                Optional.empty(),
                reply -> callback.accept(reply.orElseThrow())),
        access,
        OutcomeFormatter.createForNode(node),
        new RefusalRecorder(node.getEnvironment(), client)::recordRefusal,
        node.getMeterRegistry(),
        new FeedPositions(node.getSettings().epoch(), node.getConfiguration().getFeedEpoch()));
  }

  public InstructionRoutes(
      Environment environment,
      Submitter submitter,
      DispatchAccess access,
      OutcomeFormatter formatter,
      RefusalListener refusalListener,
      MeterRegistry meterRegistry,
      FeedPositions positions) {
    this.positions = positions;
    this.environment = environment;
    this.submitter = submitter;
    this.access = access;
    this.formatter = formatter;
    this.refusalListener = refusalListener;
    this.meterRegistry = meterRegistry;
    this.acknowledgementTimer =
        Timer.builder("rubicell.api.acknowledgement")
            .serviceLevelObjectives(
                IntStream.of(2, 5, 10, 25, 50, 100, 200, 275, 500, 1000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(meterRegistry);
    // Prometheus sees no increase in a series' first sample, so those that raise alerts start at 0.
    getAnswerCounter("refused", "no_quorum");
    getAnswerCounter("refused", "overloaded");
    getAnswerCounter("pending", "pending");
  }

  public void register(ApiRouter router) {
    registerSubmission(router);
    router.addPost(BATCH_PATH, OPERATORS, 16 * MAX_BODY_BYTES, this::handleBatch);
    registerStatus(router);
    router.addGet("/v1/regions/:id/schedule", ApiRouter.READERS, this::handleSchedule);
    router.addGet("/v1/events?after&limit&wait_s", ApiRouter.READERS, this::handleEvents);
  }

  public void registerStatus(ApiRouter router) {
    router.addGet("/v1/instructions/:id", ApiRouter.READERS, this::handleStatus);
  }

  public void registerSubmission(ApiRouter router) {
    router.addPost(SUBMISSION_PATH, OPERATORS, MAX_BODY_BYTES, this::handleSubmission);
  }

  public RecentIdConflicts getIdConflicts() {
    return idConflicts;
  }

  public Timer getAcknowledgementTimer() {
    return acknowledgementTimer;
  }

  public void handleSubmission(ApiRequest request) {
    parseOrRefuse(
            request,
            json -> InstructionParser.parseSubmission(json, request.getCaller().toString()),
            DispatchRequest.Submit::isStop)
        .ifPresent(
            submission ->
                submitInstruction(
                    request,
                    submission,
                    answer -> request.sendJson(answer.get("status").asInt(), answer)));
  }

  /**
   * Submits nothing if any element is invalid. Otherwise each element follows the one before it and
   * has its own outcome.
   */
  private void handleBatch(ApiRequest request) {
    parseOrRefuse(
            request,
            json -> parseBatch(json, request.getCaller().toString()),
            submissions -> submissions.stream().anyMatch(DispatchRequest.Submit::isStop))
        .ifPresent(
            submissions -> {
              Map<Integer, JsonNode> answers = new TreeMap<>();
              IntStream.range(0, submissions.size())
                  .forEach(
                      index ->
                          submitInstruction(
                              request,
                              submissions.get(index),
                              answer -> {
                                answers.put(index, answer);
                                if (answers.size() == submissions.size()) {
                                  ObjectNode body = JsonNodeFactory.instance.objectNode();
                                  body.putArray("outcomes").addAll(answers.values());
                                  request.sendJson(200, body);
                                }
                              }));
            });
  }

  static List<DispatchRequest.Submit> parseBatch(JsonNode json, String caller) {
    List<DispatchRequest.Submit> submissions = new ArrayList<>();
    for (JsonNode element :
        new JsonFields(json, List.of("instructions")).getArray("instructions", 1, MAX_BATCH_SIZE)) {
      try {
        submissions.add(InstructionParser.parseSubmission(element, caller));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "instructions[" + submissions.size() + "]: " + e.getMessage(), e);
      }
    }
    List<String> ids =
        submissions.stream().map(submission -> submission.instruction().instructionId()).toList();
    for (int i = 0; i < submissions.size(); i++) {
      int index = i;
      // The batch's order prevails over an after or cancel that names a later element.
      Optional<String> afterId = submissions.get(i).afterId().filter(id -> ids.indexOf(id) < index);
      DispatchRequest.Submit element =
          submissions.get(i).withPredecessors(afterId, ids.subList(0, i));
      boolean precedesTarget =
          element.instruction() instanceof CancellationRequest cancellation
              && ids.indexOf(cancellation.targetId()) > i;
      submissions.set(i, precedesTarget ? element.withLaterTarget() : element);
    }
    return submissions;
  }

  private <T> Optional<T> parseOrRefuse(
      ApiRequest request, Function<JsonNode, T> parser, Predicate<T> hasStop) {
    T parsed;
    String instructionId = "";
    try {
      JsonNode json = request.parseJsonBody();
      instructionId =
          Optional.of(json.path("instruction_id").asText()).filter(Fields::isIdentifier).orElse("");
      parsed = parser.apply(json);
    } catch (IllegalArgumentException | ApiException e) {
      CallerLimits.checkDeferredRefusal(request.getRouting());
      request.sendJson(
          400,
          recordOutcome(
              request,
              instructionId,
              new DispatchReply.Refused(
                  RefusalReason.INVALID, 0, 0, String.valueOf(e.getMessage()))));
      return Optional.empty();
    }
    if (!hasStop.test(parsed)) {
      CallerLimits.checkDeferredRefusal(request.getRouting());
    }
    return Optional.of(parsed);
  }

  private void submitInstruction(
      ApiRequest request, DispatchRequest.Submit submission, Consumer<ObjectNode> answerConsumer) {
    long startNanos = System.nanoTime();
    environment.execute(
        () ->
            submitter.submitInstruction(
                submission,
                request.findCertificate(),
                outcome ->
                    request.resume(
                        () -> {
                          recordIdConflict(submission, outcome);
                          answerConsumer.accept(
                              recordOutcome(
                                  request, submission.instruction().instructionId(), outcome));
                          if (outcome instanceof DispatchReply.Accepted) {
                            acknowledgementTimer.record(
                                Duration.ofNanos(System.nanoTime() - startNanos));
                          }
                        })));
  }

  private void recordIdConflict(DispatchRequest.Submit submission, DispatchReply outcome) {
    if (outcome instanceof DispatchReply.Refused refused
        && refused.reason() == RefusalReason.ID_CONFLICT) {
      OperatorRequest request = submission.instruction();
      idConflicts.addConflict(
          new RecentIdConflicts.Conflict(
              environment.getWallClockMillis(),
              request.instructionId(),
              refused.index(),
              submission.caller(),
              Optional.of(request.computeDigest()),
              request instanceof InstructionRequest instruction
                  ? instruction.regionIds().isEmpty() ? List.of("*") : instruction.regionIds()
                  : List.of()));
    }
  }

  private ObjectNode recordOutcome(
      ApiRequest request, String instructionId, DispatchReply outcome) {
    if (outcome instanceof DispatchReply.Refused refused && !refused.reason().isFinal()) {
      environment.execute(
          () ->
              refusalListener.recordRefusal(instructionId, request.getCaller(), refused.reason()));
    }
    ObjectNode answer =
        outcome instanceof DispatchReply.Revoked
            ? OutcomeFormatter.formatRevoked(instructionId, request.getCaller())
            : formatter.formatOutcome(instructionId, (DispatchReply.Outcome) outcome);
    getAnswerCounter(answer.get("outcome").asText(), answer.path("reason").asText()).increment();
    return answer;
  }

  private Counter getAnswerCounter(String outcome, String reason) {
    return meterRegistry.counter("rubicell.api.instructions", "outcome", outcome, "reason", reason);
  }

  private void handleStatus(ApiRequest request) {
    String instructionId = request.getPathParameter("id");
    Fields.requireIdentifier("instruction_id", instructionId);
    access.sendQuery(
        request,
        new DispatchRequest.FindOutcome(instructionId),
        DispatchReply.Events.class,
        reply -> {
          if (reply.events().isEmpty()) {
            throw new ApiException(
                404,
                "outcome_unknown",
                "no outcome of the last 24 hours has the id '" + instructionId + "'");
          }
          return OutcomeFormatter.formatEvent(reply.events().getFirst(), reply);
        });
  }

  private void handleSchedule(ApiRequest request) {
    String regionId = request.getPathParameter("id");
    Fields.requireIdentifier("region_id", regionId);
    access.sendQuery(
        request,
        new DispatchRequest.GetSchedule(regionId),
        DispatchReply.RegionSchedule.class,
        reply -> {
          if (!reply.isKnownRegion()) {
            throw new ApiException(404, "not_found", "there is no region '" + regionId + "'");
          }
          return ScheduleFormatter.formatSchedule(regionId, reply);
        });
  }

  private void handleEvents(ApiRequest request) {
    Identity caller = request.getCaller();
    request
        .getRouting()
        .addEndHandler(
            _ ->
                feedRequestCounts.computeIfPresent(
                    caller, (_, count) -> count == 1 ? null : count - 1));
    if (feedRequestCounts.merge(caller, 1, Integer::sum) > MAX_FEED_REQUESTS_PER_CALLER) {
      throw new ApiException(
          429,
          "overloaded",
          caller + " already has " + MAX_FEED_REQUESTS_PER_CALLER + " feed requests in progress");
    }
    Optional<Long> afterIndex =
        request
            .findParameter("after")
            .map(_ -> positions.toIndex(request.getLongParameter("after", 0, 0, Long.MAX_VALUE)));
    var query =
        new DispatchRequest.ListEvents(
            afterIndex,
            (int) request.getLongParameter("limit", 100, 1, DispatchRequest.ListEvents.MAX_LIMIT));
    pollEvents(
        request,
        query,
        System.nanoTime()
            + TimeUnit.SECONDS.toNanos(request.getLongParameter("wait_s", 0, 0, MAX_WAIT_SECONDS)));
  }

  private void pollEvents(
      ApiRequest request, DispatchRequest.ListEvents query, long deadlineNanos) {
    access.fetchReply(
        request,
        query,
        DispatchReply.Events.class,
        reply -> {
          long afterIndex = query.afterIndex().orElse(reply.expiredIndex());
          if (afterIndex < reply.expiredIndex()) {
            throw new ApiException(
                410,
                "events_expired",
                "events up to index "
                    + positions.toPosition(reply.expiredIndex())
                    + " are no longer retained, but after was "
                    + positions.toPosition(afterIndex));
          }
          if (afterIndex > reply.lastIndex()) {
            throw ApiException.createInvalid(
                "after must be at most the journal's last index, "
                    + positions.toPosition(reply.lastIndex())
                    + ", but was "
                    + positions.toPosition(afterIndex));
          }
          if (reply.events().isEmpty()
              && System.nanoTime() - deadlineNanos < 0
              && !request.getRouting().response().closed()) {
            request
                .getRouting()
                .vertx()
                .setTimer(POLL_INTERVAL_MILLIS, _ -> pollEvents(request, query, deadlineNanos));
            return;
          }
          // A full page takes milliseconds to format, and the HTTP thread also carries
          // instructions.
          Thread.startVirtualThread(
              () -> request.sendBytes(200, "application/json", formatPage(reply, afterIndex)));
        });
  }

  private byte[] formatPage(DispatchReply.Events reply, long afterIndex) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("epoch", positions.epoch())
            .put(
                "next_after",
                positions.toPosition(
                    reply.events().isEmpty() ? afterIndex : reply.events().getLast().index()));
    ArrayNode events = body.putArray("events");
    for (DispatchReply.EventStatus status : reply.events()) {
      if (!(status.event() instanceof DispatchEvent.BookingsAtRisk)) {
        events.add(OutcomeFormatter.formatEvent(status, reply));
      }
      events.addAll(ScheduleFormatter.formatBookingEvents(status, reply.ids()));
    }
    return (body + "\n").getBytes(StandardCharsets.UTF_8);
  }
}
