package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.message.BarrierWait;
import com.rubicell.dispatch.market.MarketLeader;
import com.rubicell.dispatch.query.AcknowledgementTimings;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchEvent.Decision;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchEvent.InstructionRefused;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.dispatch.schedule.PassedRequests;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.seal.SealCoordinator;
import com.rubicell.dispatch.split.BookingDivision;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.dispatch.split.Splitter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.Overtake;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides instructions during one leadership. An id gets at most one entry: a new leader's log is
 * fully applied, and this class knows what was appended since. Every answer is derived from the
 * applied entry, so a first attempt and a retry take the same path.
 */
public final class InstructionProcessor {
  public static final long MAX_AGE_MILLIS = 5_000;
  static final long MAX_CLOCK_LEAD_MILLIS = 1_000;

  /**
   * The answer for an instruction that has ended waits up to 2 s to tell whether it was sent.
   * Gateways report their results to a new leader within 1 s.
   */
  private static final int MAX_RESULT_POLL_COUNT = 20;

  private static final long RESULT_POLL_NANOS = 100_000_000;
  private static final long PREDECESSOR_CACHE_NANOS = 1_000_000_000;

  /** The work of one decision. */
  record Cost(long setpointCount, long projectedLevelCount, long elapsedNanos) {
    static final Cost ZERO = new Cost(0, 0, 0);
  }

  /** When a submission arrived, and when its decision started and ended. */
  private record DecisionTimes(long arrivalNanos, long startNanos, long endNanos) {}

  private final LeaderLog log;
  private final AcknowledgementTimings timings;
  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final AppendedDecisions appended;
  private final InstructionDecision.Context context;

  /**
   * Each element of a batch asks for all ids before it, and the event store hashes each id and
   * decodes each answer.
   */
  private final Map<String, Boolean> isDecidedByPredecessorId = new LinkedHashMap<>();

  private boolean isRepeatingDivision;

  InstructionProcessor(
      LeaderLog log,
      DispatchState state,
      MarketLeader market,
      DeliveryCoordinator delivery,
      SealCoordinator seals,
      Splitter splitter,
      AcknowledgementTimings timings) {
    this.timings = timings;
    this.log = log;
    this.state = state;
    this.delivery = delivery;
    appended = new AppendedDecisions(log, state);
    context =
        new InstructionDecision.Context(state, market, appended, log, delivery, seals, splitter);
  }

  /** Returns the schedule as of the last appended entry. */
  Schedule getAppendedSchedule() {
    return appended.getSchedule();
  }

  boolean hasEntry(String instructionId) {
    return appended.findIndex(instructionId) > 0;
  }

  boolean isPassed(Submit submission) {
    OperatorRequest request = submission.instruction();
    return getPassedRequests().isPassed(request.instructionId(), request.issuedAtMillis());
  }

  private PassedRequests getPassedRequests() {
    return appended.getSchedule().getIssueOrder().getPassedRequests();
  }

  /** As {@link #hasEntry}, but cached, so it may still be true just after an outcome expires. */
  boolean isPredecessorDecided(String instructionId) {
    if (isDecidedByPredecessorId.isEmpty()) {
      log.schedule(PREDECESSOR_CACHE_NANOS, isDecidedByPredecessorId::clear);
    }
    return isDecidedByPredecessorId.computeIfAbsent(instructionId, this::hasEntry);
  }

  /**
   * Divides a booking in the background, and then runs {@code completion}. Returns the cost of its
   * snapshot, or nothing if the submission can be decided now.
   */
  Optional<Cost> startDivision(QueuedSubmission item, long timeMillis, Runnable completion) {
    Submit submission = item.getSubmission();
    if (!item.isBooking(timeMillis) || hasEntry(item.getId())) {
      return Optional.empty();
    }
    long startNanos = log.getMonotonicNanos();
    var decision =
        new InstructionDecision(
            context, submission, submission.instruction().computeDigest(), timeMillis);
    Optional<BookingDivision> snapshot = decision.captureBooking(item.getDivision());
    if (snapshot.isEmpty()) {
      return Optional.empty();
    }
    var cost = new Cost(0, decision.countProjectionSteps(), log.getMonotonicNanos() - startNanos);
    ParallelLoop loop = context.splitter().getParallelLoop();
    isRepeatingDivision = item.getDivision().isPresent();
    log.computeInBackground(
        () -> snapshot.get().divideProfile(loop),
        division -> {
          isRepeatingDivision = false;
          item.setDivision(division);
          completion.run();
        });
    return Optional.of(cost);
  }

  /** Returns whether a booking is being divided again, because its inputs changed meanwhile. */
  boolean isRepeatingDivision() {
    return isRepeatingDivision;
  }

  /** Refuses, without an entry, a request that is too far ahead for a refusal to be kept. */
  boolean refuseIfFarAhead(QueuedSubmission item, long timeMillis) {
    boolean isFarAhead =
        item.getIssuedAtMillis() > timeMillis + EventStore.MAX_REFUSED_LEAD_MILLIS
            && !InstructionDecision.isTimelyStop(item.getSubmission(), log);
    if (isFarAhead) {
      item.getResponder()
          .accept(
              new DispatchReply.Refused(
                  RefusalReason.INVALID,
                  0,
                  0,
                  "issued_at "
                      + Instant.ofEpochMilli(item.getIssuedAtMillis())
                      + " is over 24 hours after journal time "
                      + Instant.ofEpochMilli(timeMillis)));
    }
    return isFarAhead;
  }

  /**
   * Decides a submission unless its id is decided, and answers it. {@code passedIds} are the
   * undecided requests that precede a stop, and must not run after it.
   */
  Cost processSubmission(QueuedSubmission item, Set<String> passedIds, long timeMillis) {
    long startNanos = log.getMonotonicNanos();
    Submit submission = item.getSubmission();
    Consumer<DispatchReply> responder = item.getResponder();
    OperatorRequest request = submission.instruction();
    String instructionId = request.instructionId();
    Digest requestDigest = request.computeDigest();
    Cost cost = Cost.ZERO;
    long index = appended.findIndex(instructionId);
    if (index == 0) {
      if ((request.issuedAtMillis() < timeMillis - EventStore.RETENTION_MILLIS
              || state
                  .getEvents()
                  .hasExpiredSince(request.issuedAtMillis() - MAX_CLOCK_LEAD_MILLIS))
          && !InstructionDecision.isTimelyStop(submission, log)) {
        responder.accept(new DispatchReply.OutcomeUnknown());
        return Cost.ZERO;
      }
      var decision = new InstructionDecision(context, submission, requestDigest, timeMillis);
      DispatchEntry entry = decision.createEntry(item.getDivision());
      index = appendDecision(submission, passedIds, entry, timeMillis);
      isDecidedByPredecessorId.replace(instructionId, true);
      cost =
          new Cost(
              countSetpoints(entry),
              decision.countProjectionSteps(),
              log.getMonotonicNanos() - startNanos);
    }
    var times = new DecisionTimes(item.getArrivalNanos(), startNanos, log.getMonotonicNanos());
    log.awaitApplied(
        index,
        () ->
            sendOutcome(
                instructionId,
                findVersion1Digest(request).orElse(requestDigest),
                MAX_RESULT_POLL_COUNT,
                times,
                responder));
    return cost;
  }

  /**
   * Format version 1 stored 0 W for one second as a cease, which means the same under a /1 ruleset.
   */
  private Optional<Digest> findVersion1Digest(OperatorRequest submitted) {
    ProfilePoints zeroPoints =
        ProfilePoints.createConstant(0, InstructionRequest.CEASE_DURATION_MILLIS);
    if (!(submitted instanceof InstructionRequest request)
        || !Arrays.equals(request.pointOffsetsMillis(), zeroPoints.offsetsMillis())
        || !Arrays.equals(request.totalWatts(), zeroPoints.watts())) {
      return Optional.empty();
    }
    var cease =
        new InstructionRequest(
            request.instructionId(),
            request.issuedAtMillis(),
            request.regionIds(),
            request.price(),
            request.startAtMillis(),
            new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
            new long[2]);
    return state
        .getEvents()
        .findDecision(request.instructionId())
        .filter(status -> !state.isSpanRuleInForce(status.timeMillis()))
        .map(status -> ((Decision) status.event()).requestDigest())
        .filter(cease.computeDigest()::equals);
  }

  private long appendDecision(
      Submit submission, Set<String> passedIds, DispatchEntry entry, long timeMillis) {
    Instruction instruction = entry.findInstruction().orElse(null);
    int[] regionIndexes = instruction == null ? new int[0] : instruction.getRegionIndexes();
    context.market().prepareDecision(entry, timeMillis);
    journalOvertakes(submission, passedIds, regionIndexes, timeMillis);
    long index =
        appended.appendDecision(submission.instruction().instructionId(), entry, timeMillis);
    if (instruction != null) {
      delivery.announceInstruction(
          index, instruction.startMillis() <= timeMillis ? regionIndexes : new int[0]);
    } else if (entry instanceof Cancellation cancellation) {
      delivery.announceInstruction(index, appended.listRegionIndexes(cancellation.targetIndex()));
    }
    return index;
  }

  private void journalOvertakes(
      Submit stop, Set<String> passedIds, int[] regionIndexes, long timeMillis) {
    if (passedIds.isEmpty()) {
      return;
    }
    OperatorRequest request = stop.instruction();
    long maxIssuedAtMillis = timeMillis + MAX_CLOCK_LEAD_MILLIS;
    // An overtake is kept until its issue time expires, so a refused time must not delay that.
    long issuedAtMillis =
        regionIndexes.length > 0 || InstructionDecision.isTimelyStop(stop, log)
            ? request.issuedAtMillis()
            : Math.min(request.issuedAtMillis(), maxIssuedAtMillis);
    PassedRequests passed = getPassedRequests();
    boolean areRegionsJournaled = regionIndexes.length == 0;
    for (String id : passedIds) {
      // A batch orders its elements whatever their issue times are.
      if (stop.precedingIds().contains(id) && !passed.isPassed(id, timeMillis)) {
        appended.appendOvertake(Overtake.createForPassedElement(id, maxIssuedAtMillis), timeMillis);
      }
      if (!areRegionsJournaled || !passed.isPassed(id, issuedAtMillis)) {
        appended.appendOvertake(
            new Overtake(request.instructionId(), id, issuedAtMillis, regionIndexes), timeMillis);
        areRegionsJournaled = true;
      }
    }
  }

  private static long countSetpoints(DispatchEntry entry) {
    List<RegionSplit> splits =
        entry instanceof Cancellation cancellation
            ? cancellation.stops()
            : entry.findInstruction().map(Instruction::regions).orElse(List.of());
    return splits.stream()
        .flatMap(split -> split.columns().stream())
        .mapToLong(IntColumn::countValues)
        .sum();
  }

  private void sendOutcome(
      String instructionId,
      Digest requestDigest,
      int remainingPollCount,
      DecisionTimes times,
      Consumer<DispatchReply> responder) {
    EventStatus status = state.getEvents().findDecision(instructionId).orElse(null);
    if (status == null) {
      // It has expired while this answer waited.
      responder.accept(new DispatchReply.OutcomeUnknown());
      return;
    }
    Decision decision = (Decision) status.event();
    if (!decision.requestDigest().equals(requestDigest)) {
      responder.accept(
          new DispatchReply.Refused(
              RefusalReason.ID_CONFLICT,
              status.index(),
              0,
              "instruction_id '"
                  + instructionId
                  + "' was used for other content in entry "
                  + status.index()
                  + (decision.caller().isEmpty() ? "" : ", by " + decision.caller())));
      return;
    }
    if (remainingPollCount > 0 && state.getUnsent().isUndecided(status, log.getTimeMillis())) {
      log.schedule(
          RESULT_POLL_NANOS,
          () ->
              sendOutcome(instructionId, requestDigest, remainingPollCount - 1, times, responder));
      return;
    }
    switch (decision) {
      case InstructionRefused refused ->
          responder.accept(
              new DispatchReply.Refused(
                  refused.reason(), status.index(), refused.availableWatts(), refused.detail()));
      case InstructionAccepted accepted ->
          sendAcknowledgement(
              status, accepted, requestDigest, accepted.getSpan(), times, responder);
      case DispatchEvent.CancellationAccepted accepted ->
          sendAcknowledgement(
              status,
              accepted,
              requestDigest,
              new Span(status.timeMillis(), status.timeMillis()),
              times,
              responder);
    }
  }

  private void sendAcknowledgement(
      EventStatus status,
      DispatchEvent.Acceptance acceptance,
      Digest requestDigest,
      Span span,
      DecisionTimes times,
      Consumer<DispatchReply> responder) {
    boolean isUnsent = state.getUnsent().isUnsent(status.index());
    long appliedNanos = log.getMonotonicNanos();
    delivery.awaitBarrier(
        status.index(),
        acceptance.getBarrierRegions(status.timeMillis()),
        wait -> {
          var timing =
              new InstructionTiming(
                  (times.startNanos() - times.arrivalNanos()) / 1000,
                  (times.endNanos() - times.startNanos()) / 1000,
                  (appliedNanos - times.endNanos()) / 1000,
                  (log.getMonotonicNanos() - appliedNanos) / 1000,
                  wait.holder().map(this::describeHolder));
          timings.recordAcknowledgement(
              ((Decision) acceptance).instructionId(), status.index(), timing);
          responder.accept(
              new DispatchReply.Accepted(
                  status.index(),
                  acceptance.entryHash(),
                  requestDigest,
                  span.startMillis(),
                  span.endMillis(),
                  wait.micros(),
                  timing,
                  isUnsent,
                  acceptance.change(),
                  state.createIdTable(acceptance.change())));
        });
  }

  private InstructionTiming.BarrierHolder describeHolder(BarrierWait.Holder holder) {
    return new InstructionTiming.BarrierHolder(
        NodeId.of(NodeRole.GATEWAY, holder.gatewayIndex()).toString(),
        holder
            .setpoint()
            .map(older -> state.getFleet().getRegion(older.regionIndex()).getRegionId())
            .orElse(""),
        holder.setpoint().map(BarrierWait.OlderSetpoint::linkClass).orElse(0));
  }
}
