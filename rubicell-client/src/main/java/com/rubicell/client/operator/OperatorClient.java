package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.Fields;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Submits instructions in order. Each goes to two api nodes at once, so the failure of one costs no
 * time, and is resubmitted until its outcome is known. Thread-safe.
 */
public final class OperatorClient {
  private static final URI SUBMISSION_PATH = URI.create("/v1/instructions");
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(60);
  private static final long OTHER_CONNECTIONS_TIMEOUT_MILLIS = 100;

  /** The leader refuses a new request that is older, so an older one may be a repetition. */
  private static final Duration MAX_NEW_REQUEST_AGE = Duration.ofSeconds(5);

  private final ApiClient apiClient;
  private final EndpointSelector endpoints;
  private final Map<String, Integer> openCountsById = new ConcurrentHashMap<>();
  private final SequenceAssigner sequences = new SequenceAssigner();
  private @Nullable OrderedSubmission lastSubmission;

  public OperatorClient(ApiClient apiClient) {
    this.apiClient = apiClient;
    endpoints = new EndpointSelector(apiClient.getEndpoints());
  }

  /**
   * Opens a connection to each reachable api node, so that the first instructions wait for no
   * handshake. Once one is open, it waits at most 100 ms for the others.
   */
  public void connect() {
    var isConnected = new CompletableFuture<Boolean>();
    var _ =
        CompletableFuture.allOf(
                apiClient.getEndpoints().stream()
                    .map(
                        endpoint ->
                            getConnection(endpoint)
                                .connect()
                                .thenRun(
                                    () -> {
                                      var _ =
                                          isConnected.completeOnTimeout(
                                              true,
                                              OTHER_CONNECTIONS_TIMEOUT_MILLIS,
                                              TimeUnit.MILLISECONDS);
                                    }))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, failure) -> isConnected.complete(failure == null));
    isConnected.join();
  }

  /**
   * Submits without blocking. Call it in the order of {@code issuedAt}; equal times keep the order
   * of their first calls, also if one is repeated later. The future never fails. It completes on
   * the I/O thread, so a dependent action must not block. A request that was issued over 5 s ago,
   * or whose id is still being submitted, is {@code REFUSED} only if no earlier submission of it
   * can take effect.
   */
  public CompletableFuture<InstructionResult> submit(OperatorInstruction instruction) {
    return submitInstruction(instruction, Optional.empty());
  }

  /**
   * As {@link #submit(OperatorInstruction)}, with a sequence that the application assigns and
   * stores. That keeps the order through a retry by another client or process.
   */
  public CompletableFuture<InstructionResult> submit(
      OperatorInstruction instruction, ClientSequence sequence) {
    return submitInstruction(instruction, Optional.of(sequence));
  }

  /**
   * Ends the instruction {@code targetId} in all its regions. The cancellation is submitted like an
   * instruction, under the new id {@code cancellationId}.
   */
  public CompletableFuture<InstructionResult> cancelInstruction(
      String targetId, String cancellationId, Instant issuedAt) {
    return submitCancellation(targetId, cancellationId, issuedAt, Optional.empty());
  }

  /** As {@link #cancelInstruction(String, String, Instant)}, with the application's sequence. */
  public CompletableFuture<InstructionResult> cancelInstruction(
      String targetId, String cancellationId, Instant issuedAt, ClientSequence sequence) {
    return submitCancellation(targetId, cancellationId, issuedAt, Optional.of(sequence));
  }

  /** Returns the outcome and state of an id, if one is retained. It blocks. */
  public Optional<InstructionStatus> fetchStatus(String instructionId) throws IOException {
    Fields.requireIdentifier("instructionId", instructionId);
    ApiResponse response = apiClient.get("/v1/instructions/" + instructionId);
    return response.status() == 404
        ? Optional.empty()
        : Optional.of(new InstructionStatus(response.requireSuccess().parseJson()));
  }

  /** Returns the region's spans that have not ended, in order of time. It blocks. */
  public List<ScheduledSpan> fetchSchedule(String regionId) throws IOException {
    Fields.requireIdentifier("regionId", regionId);
    return apiClient
        .getJson("/v1/regions/" + regionId + "/schedule")
        .path("spans")
        .valueStream()
        .map(ScheduledSpan::fromJson)
        .toList();
  }

  /** Returns the constant power that each region can promise from {@code startAt}. It blocks. */
  public List<RegionCapacity> fetchCapacity(Instant startAt, int durationSeconds)
      throws IOException {
    return apiClient
        .getJson("/v1/regions?start_at=" + startAt + "&duration_s=" + durationSeconds)
        .path("regions")
        .valueStream()
        .map(RegionCapacity::fromJson)
        .toList();
  }

  /** Returns 96 half hours for each of {@code regionIds} or, if it is empty, for all. It blocks. */
  public List<Declaration> fetchDeclarations(List<String> regionIds) throws IOException {
    regionIds.forEach(id -> Fields.requireIdentifier("regionIds", id));
    String query = regionIds.isEmpty() ? "" : "?regions=" + String.join(",", regionIds);
    return Declaration.listFromJson(apiClient.getJson("/v1/declarations" + query));
  }

  /**
   * Returns a stream of {@code regionIds} or, if it is empty, of all regions. It begins after the
   * sample {@code afterId}, or else with the next. The caller closes it.
   */
  public TelemetryStream openTelemetry(List<String> regionIds, OptionalLong afterId) {
    regionIds.forEach(id -> Fields.requireIdentifier("regionIds", id));
    return new TelemetryStream(apiClient, regionIds, afterId);
  }

  private CompletableFuture<InstructionResult> submitInstruction(
      OperatorInstruction instruction, Optional<ClientSequence> sequence) {
    return submitJson(
        instruction.issuedAt(), instruction.toJson(), instruction.isImmediateCease(), sequence);
  }

  private CompletableFuture<InstructionResult> submitCancellation(
      String targetId, String cancellationId, Instant issuedAt, Optional<ClientSequence> sequence) {
    return submitJson(
        issuedAt,
        JsonNodeFactory.instance
            .objectNode()
            .put("instruction_id", cancellationId)
            .put("issued_at", issuedAt.toString())
            .put("cancel", targetId),
        /* isImmediateCease= */ false,
        sequence);
  }

  private synchronized CompletableFuture<InstructionResult> submitJson(
      Instant issuedAt,
      ObjectNode instruction,
      boolean isImmediateCease,
      Optional<ClientSequence> applicationSequence) {
    String instructionId = instruction.path("instruction_id").asText();
    ClientSequence sequence =
        applicationSequence.orElseGet(
            () -> sequences.assignSequence(instructionId, issuedAt, System.nanoTime()));
    instruction.put("client_id", sequence.clientId()).put("sequence", sequence.sequence());
    boolean mayBeRepetition =
        openCountsById.merge(instructionId, 1, Integer::sum) > 1
            || issuedAt.isBefore(Instant.now().minus(MAX_NEW_REQUEST_AGE));
    var isAccepted = new AtomicBoolean();
    var submission =
        new OrderedSubmission(
            instruction,
            isImmediateCease,
            endpoints.selectOrder(),
            (endpoint, body) -> sendAttempt(endpoint, body, isAccepted),
            RESOLUTION_TIMEOUT);
    CompletableFuture<InstructionResult> result = submission.startAfter(lastSubmission);
    // An invalid id in `after` would make the next request invalid too.
    if (Fields.isIdentifier(instructionId)) {
      lastSubmission = submission;
    }
    return result
        .thenApply(
            outcome -> {
              Integer otherCount =
                  openCountsById.computeIfPresent(
                      instructionId, (_, count) -> count == 1 ? null : count - 1);
              return mayBeRepetition || otherCount != null
                  ? outcome.assumeEarlierSubmission()
                  : outcome;
            })
        .copy();
  }

  private CompletableFuture<ApiResponse> sendAttempt(
      URI endpoint, byte[] body, AtomicBoolean isAccepted) {
    CompletableFuture<ApiResponse> attempt =
        getConnection(endpoint).postJson(body, ATTEMPT_TIMEOUT);
    var _ =
        attempt.thenAccept(
            response -> {
              if (response.status() == 200 && !isAccepted.getAndSet(true)) {
                endpoints.recordFirstAnswer(endpoint);
              }
            });
    return attempt;
  }

  private ApiConnection getConnection(URI endpoint) {
    return apiClient.getConnection(endpoint.resolve(SUBMISSION_PATH));
  }
}
