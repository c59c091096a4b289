package com.rubicell.simulation;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.OutcomeUnknown;
import com.rubicell.dispatch.request.DispatchReply.Pending;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Submits instructions through one or both api nodes, and resubmits each until it is resolved. */
final class SimulatedOperator {
  private static final long STEADY_WATTS = 3000;
  private static final long RESUBMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final OutcomeChecker checker;
  private final Set<Submission> unresolvedSubmissions = new LinkedHashSet<>();
  private final List<OperatorRequest> decidedRequests = new ArrayList<>();
  private final double statedStartProbability;

  /** How often an instruction repeats one level for longer than a lease, as continuations need. */
  private final double steadyLevelProbability;

  /** Coarse issue times are often equal, so that only sequences order them. */
  private final int issueResolutionMillis;

  private final Map<OperatorRequest, Optional<ClientSequence>> sequenceByRequest = new HashMap<>();

  private long lastBookingEndMillis;
  private int instructionCount;

  private boolean checksLatency;

  SimulatedOperator(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    statedStartProbability = context.drawElement(List.of(0.15, 0.15, 0.8));
    steadyLevelProbability = context.drawElement(List.of(0.0, 0.0, 0.0, 0.7));
    issueResolutionMillis = context.drawElement(List.of(1, 1, 1000));
    this.checker = new OutcomeChecker(cluster.journals);
  }

  /**
   * Submits a new instruction, or sometimes an earlier one, or other content under an earlier id.
   */
  void submitRandomInstruction() {
    OperatorRequest request;
    if (decidedRequests.isEmpty() || context.drawBoolean(0.9)) {
      request = generateRequest("i" + instructionCount++);
    } else {
      OperatorRequest earlier = context.drawElement(decidedRequests);
      request = context.drawBoolean(0.7) ? earlier : generateRequest(earlier.instructionId());
    }
    new Submission(request, /* usesBothApiNodes= */ false, _ -> {}).start();
  }

  /** Submits constant power for every region through both api nodes, and reports its acceptance. */
  void submitToFleet(long watts, Consumer<Accepted> acceptanceListener) {
    var request =
        InstructionRequest.createConstant(
            // A random cancellation may name the next id with the usual prefix.
            "fleet" + instructionCount++,
            context.simulation().getTimeMillis(),
            List.of(),
            1,
            watts,
            300);
    new Submission(request, /* usesBothApiNodes= */ true, acceptanceListener).start();
  }

  /** While set, each new instruction goes to both api nodes and must be decided within 500 ms. */
  void setChecksLatency(boolean checksLatency) {
    this.checksLatency = checksLatency;
  }

  List<String> listUnresolvedIds() {
    return unresolvedSubmissions.stream()
        .map(submission -> submission.request.instructionId())
        .toList();
  }

  private OperatorRequest generateRequest(String instructionId) {
    RandomGenerator random = context.getRandom();
    long nowMillis = context.simulation().getTimeMillis();
    if (context.drawBoolean(0.1)) {
      String targetId = "i" + (instructionCount - random.nextInt(-1, 2 << random.nextInt(5)));
      if (!targetId.equals(instructionId)) {
        return new CancellationRequest(instructionId, nowMillis, targetId);
      }
    }
    List<String> regionIds =
        context.drawBoolean(0.01)
            ? List.of("unknown")
            : cluster.regionIds.stream().filter(_ -> random.nextBoolean()).toList();
    boolean isConstant = context.drawBoolean(0.7);
    long maxWatts = context.drawElement(List.of(0L, 100L, 4000L, 4000L, 4000L, 30_000L));
    int[] offsetsMillis =
        new int[isConstant ? 2 : random.nextInt(2, InstructionRequest.MAX_POINT_COUNT + 1)];
    long[] watts = new long[offsetsMillis.length];
    for (int point = 0; point < watts.length; point++) {
      offsetsMillis[point] =
          point == 0 ? 0 : offsetsMillis[point - 1] + random.nextInt(1, 500 << random.nextInt(7));
      watts[point] = point > 0 && isConstant ? watts[0] : random.nextLong(-maxWatts, maxWatts + 1);
    }
    if (context.drawBoolean(steadyLevelProbability)) {
      regionIds = List.of(context.drawElement(cluster.regionIds));
      offsetsMillis = new int[] {0, random.nextInt(4000, 60_000)};
      watts = new long[] {STEADY_WATTS, STEADY_WATTS};
    }
    if (context.drawBoolean(0.03)) {
      offsetsMillis = new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS};
      watts = new long[2];
    }
    return new InstructionRequest(
        instructionId,
        nowMillis - nowMillis % issueResolutionMillis + drawClockErrorMillis(),
        regionIds,
        random.nextLong(-1_000_000_000L, 10_000_000_000L),
        drawStart(nowMillis, offsetsMillis[offsetsMillis.length - 1]),
        offsetsMillis,
        watts);
  }

  /** An issue time in the future would make the liveness check's next instruction out of order. */
  private int drawClockErrorMillis() {
    return context.drawBoolean(0.03)
        ? context.getRandom().nextInt(-7000, context.scenario().checksLiveness() ? 0 : 2000)
        : 0;
  }

  /** Draws no start, a recent one, one that is adjacent to the last booking, or a future one. */
  private Optional<Long> drawStart(long nowMillis, int durationMillis) {
    if (!context.drawBoolean(statedStartProbability)) {
      return Optional.empty();
    }
    RandomGenerator random = context.getRandom();
    boolean isAdjacent =
        context.drawBoolean(0.4) && Math.abs(lastBookingEndMillis - nowMillis) < 10_000;
    long startMillis =
        isAdjacent
            ? lastBookingEndMillis
            : nowMillis + random.nextInt(-500, 2500 << random.nextInt(3));
    lastBookingEndMillis = startMillis + durationMillis;
    return Optional.of(startMillis);
  }

  /** Without a sequence, a request whose predecessor is missing gets no final outcome. */
  private Optional<ClientSequence> drawSequence(boolean needsOutcome) {
    return needsOutcome || context.drawBoolean(0.8)
        ? Optional.of(
            new ClientSequence(
                context.drawElement(List.of("a", "a", "a", "b")), sequenceByRequest.size()))
        : Optional.empty();
  }

  private final class Submission {
    private final OperatorRequest request;
    private final Consumer<Accepted> acceptanceListener;
    private Optional<String> afterId;
    private final Optional<ClientSequence> sequence;

    /** A restore may lose the outcome of a request from an earlier epoch. */
    private final int epoch = context.settings().epoch();

    /** The attempts that may have entered a log. */
    private int attemptCount;

    private boolean decided;
    private final boolean usesBothApiNodes;

    Submission(
        OperatorRequest request, boolean usesBothApiNodes, Consumer<Accepted> acceptanceListener) {
      this.usesBothApiNodes = usesBothApiNodes;
      this.request = request;
      this.acceptanceListener = acceptanceListener;
      this.afterId =
          context.drawBoolean(0.5) ? Optional.of("i" + (instructionCount - 2)) : Optional.empty();
      sequence =
          sequenceByRequest.computeIfAbsent(
              request, _ -> drawSequence(usesBothApiNodes || checksLatency));
    }

    void start() {
      checker.recordRequest(request, sequence);

      unresolvedSubmissions.add(this);
      if (checksLatency) {
        context.statistics().incrementCount("instructions timed through a single fault");
        context
            .simulation()
            .schedule(
                MAX_LATENCY_NANOS,
                () ->
                    Check.LATENCY.require(
                        decided,
                        () -> request.instructionId() + " has no final outcome after 500 ms"));
      }
      sendAttempts();
    }

    private void sendAttempts() {
      if (!unresolvedSubmissions.contains(this)) {
        return;
      }
      var message =
          new DispatchRequest.Submit("operator:simulation", request, afterId)
              .withSequence(sequence);
      for (ClientNode api :
          usesBothApiNodes || checksLatency || context.drawBoolean(0.5)
              ? cluster.apis
              : List.of(context.drawElement(cluster.apis))) {
        attemptCount++;
        api.executeRequest(client -> client.submitInstruction(message, this::handleOutcome));
      }
      context.simulation().schedule(RESUBMIT_NANOS, this::sendAttempts);
    }

    private void handleOutcome(Outcome outcome) {
      switch (outcome) {
        case Accepted accepted -> {
          context.statistics().incrementCount("outcomes: accepted");
          checker.checkAcceptance(request, accepted);
          cluster.scheduleChecker.checkAcknowledgement(accepted);
          cluster.setpointChecker.recordAcknowledgement(accepted.index());
          markDecided();
          acceptanceListener.accept(accepted);
        }
        case Refused refused -> {
          context.statistics().incrementCount("outcomes: " + refused.reason().getLabel());
          if (refused.reason().isFinal()) {
            checker.checkFinalRefusal(request, refused);
            markDecided();
          } else if (--attemptCount == 0) {
            unresolvedSubmissions.remove(this);
            if (!decidedRequests.contains(request)) {
              checker.recordUnforwardedRequest(request);
            }
          } else if (refused.reason() == RefusalReason.PREDECESSOR_MISSING) {
            // Another attempt may be pending, and the predecessor may never get an outcome.
            afterId = Optional.empty();
          }
        }
        case Pending _ -> context.statistics().incrementCount("outcomes: pending");
        case OutcomeUnknown _ when context.settings().epoch() > epoch ->
            unresolvedSubmissions.remove(this);
        case OutcomeUnknown _ ->
            throw Check.P1_OUTCOME.createViolation(
                request.instructionId() + " was issued seconds ago, but its outcome is unknown");
      }
    }

    private void markDecided() {
      decided = true;
      if (unresolvedSubmissions.remove(this)) {
        decidedRequests.add(request);
      }
    }
  }
}
