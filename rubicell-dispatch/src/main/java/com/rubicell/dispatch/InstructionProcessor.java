package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.DeliveryCoordinator;
import com.rubicell.dispatch.request.DispatchEvent.Decision;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchEvent.InstructionRefused;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.seal.SealCoordinator;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.protocol.Digest;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Decides instructions during one leadership. An id gets at most one entry: a new leader's log is
 * fully applied, and this class knows what was appended since. Every answer is derived from the
 * applied entry, so a first attempt and a retry take the same path.
 */
final class InstructionProcessor {
  static final long MAX_AGE_MILLIS = 5_000;
  static final long MAX_CLOCK_LEAD_MILLIS = 1_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final SealCoordinator seals;
  private final ParallelLoop parallelLoop;
  private final Map<String, Long> unappliedIndexById = new TreeMap<>();

  /** The latest issue time among the instructions that this leadership appended, by region. */
  private final Map<Integer, Long> issuedAtByRegion = new TreeMap<>();

  InstructionProcessor(
      LeaderLog log,
      DispatchState state,
      DeliveryCoordinator delivery,
      SealCoordinator seals,
      ParallelLoop parallelLoop) {
    this.log = log;
    this.state = state;
    this.delivery = delivery;
    this.seals = seals;
    this.parallelLoop = parallelLoop;
  }

  boolean hasEntry(String instructionId) {
    return unappliedIndexById.containsKey(instructionId)
        || state.getEvents().findDecision(instructionId).isPresent();
  }

  /**
   * Decides a submission unless its id is decided, and answers it. Returns the number of setpoints
   * computed.
   */
  long processSubmission(Submit submission, Consumer<DispatchReply> responder) {
    InstructionRequest request = submission.instruction();
    String instructionId = request.instructionId();
    Digest requestDigest = request.computeDigest();
    long setpointCount = 0;
    if (!hasEntry(instructionId)) {
      long timeMillis = log.getTimeMillis();
      if (request.issuedAtMillis() < timeMillis - EventStore.RETENTION_MILLIS
          || state.getEvents().hasExpiredSince(request.issuedAtMillis() - MAX_CLOCK_LEAD_MILLIS)) {
        responder.accept(new DispatchReply.OutcomeUnknown());
        return 0;
      }
      DispatchEntry entry = decideEntry(submission, requestDigest, timeMillis);
      long index = log.appendEntry(entry, timeMillis);
      if (entry instanceof Instruction instruction) {
        delivery.announceInstruction(
            index,
            instruction.startMillis() <= timeMillis
                ? instruction.regions().stream().mapToInt(RegionSplit::regionIndex).toArray()
                : new int[0]);
      }
      unappliedIndexById.put(instructionId, index);
      log.awaitApplied(index, () -> unappliedIndexById.remove(instructionId));
      setpointCount =
          entry instanceof Instruction instruction
              ? instruction.regions().stream()
                  .flatMap(split -> split.columns().stream())
                  .mapToLong(IntColumn::countValues)
                  .sum()
              : state.getFleet().getBatteryCount() / 4;
    }
    log.awaitApplied(
        unappliedIndexById.getOrDefault(instructionId, 0L),
        () -> sendOutcome(instructionId, requestDigest, responder));
    return setpointCount;
  }

  private DispatchEntry decideEntry(Submit submission, Digest requestDigest, long timeMillis) {
    InstructionRequest request = submission.instruction();
    BiFunction<RefusalReason, String, Refusal> createRefusal =
        (reason, detail) ->
            new Refusal(
                request.instructionId(), submission.caller(), requestDigest, reason, 0, detail);
    long ageMillis = timeMillis - request.issuedAtMillis();
    if (ageMillis > MAX_AGE_MILLIS) {
      return createRefusal.apply(
          RefusalReason.EXPIRED,
          "issued_at is " + ageMillis + " ms before journal time; the limit is " + MAX_AGE_MILLIS);
    }
    if (-ageMillis > MAX_CLOCK_LEAD_MILLIS) {
      return createRefusal.apply(
          RefusalReason.ISSUED_IN_FUTURE,
          "issued_at is "
              + -ageMillis
              + " ms after journal time; the limit is "
              + MAX_CLOCK_LEAD_MILLIS);
    }
    Fleet fleet = state.getFleet();
    for (String regionId : request.regionIds()) {
      if (fleet.findRegionIndex(regionId) < 0) {
        return createRefusal.apply(
            RefusalReason.UNKNOWN_REGION, "there is no region '" + regionId + "'");
      }
    }
    if (fleet.getRegionCount() == 0) {
      return createRefusal.apply(
          RefusalReason.UNKNOWN_REGION, "there is no region, because no battery is enrolled");
    }
    int[] regionIndexes =
        request.regionIds().isEmpty()
            ? IntStream.range(0, fleet.getRegionCount()).toArray()
            : request.regionIds().stream().mapToInt(fleet::findRegionIndex).sorted().toArray();
    for (int regionIndex : regionIndexes) {
      long latestMillis =
          issuedAtByRegion.getOrDefault(
              regionIndex, state.getSchedule().getLatestIssueMillis(regionIndex));
      if (request.issuedAtMillis() < latestMillis) {
        return createRefusal.apply(
            RefusalReason.OUT_OF_ORDER,
            "region "
                + fleet.getRegion(regionIndex).getRegionId()
                + " has accepted an instruction issued later, at "
                + Instant.ofEpochMilli(latestMillis));
      }
    }
    long startMillis = Math.max(timeMillis, request.startAtMillis().orElse(timeMillis));
    Optional<String> exceededLimit =
        seals.findExceededLimit(startMillis + request.getDurationMillis() - timeMillis);
    if (exceededLimit.isPresent()) {
      return createRefusal.apply(RefusalReason.TOO_MANY_UNEXPIRED, exceededLimit.get());
    }
    return switch (Splitter.splitInstruction(
        fleet,
        regionIndexes,
        new Profile(startMillis, request.pointOffsetsMillis(), request.totalWatts()),
        parallelLoop)) {
      case Splitter.Infeasible(long requestedWatts, long availableWatts, long durationMillis) ->
          new Refusal(
              request.instructionId(),
              submission.caller(),
              requestDigest,
              RefusalReason.INSUFFICIENT_CAPACITY,
              availableWatts,
              requestedWatts
                  + " W was requested, but "
                  + availableWatts
                  + " W is available for "
                  + Math.ceilDiv(durationMillis, 1000)
                  + " s");
      case Splitter.Feasible(List<RegionSplit> regions) -> {
        Arrays.stream(regionIndexes)
            .forEach(regionIndex -> issuedAtByRegion.put(regionIndex, request.issuedAtMillis()));
        yield new Instruction(
            request.instructionId(),
            submission.caller(),
            requestDigest,
            request.issuedAtMillis(),
            request.price(),
            request.regionIds().isEmpty(),
            request.startAtMillis(),
            startMillis,
            request.pointOffsetsMillis(),
            request.totalWatts(),
            regions);
      }
    };
  }

  /**
   * Returns the regions whose older setpoints an acknowledgement waits for. They stay valid until a
   * future start.
   */
  static int[] getBarrierRegions(EventStatus status) {
    return status.event() instanceof InstructionAccepted accepted
            && accepted.startMillis() <= status.timeMillis()
        ? accepted.getRegionIndexes()
        : new int[0];
  }

  private void sendOutcome(
      String instructionId, Digest requestDigest, Consumer<DispatchReply> responder) {
    EventStatus status = state.getEvents().findDecision(instructionId).orElseThrow();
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
                  + status.index()));
      return;
    }
    switch (decision) {
      case InstructionRefused refused ->
          responder.accept(
              new DispatchReply.Refused(
                  refused.reason(), status.index(), refused.availableWatts(), refused.detail()));
      case InstructionAccepted accepted -> {
        delivery.awaitBarrier(
            status.index(),
            getBarrierRegions(status),
            waitMicros ->
                responder.accept(
                    new DispatchReply.Accepted(
                        status.index(),
                        accepted.entryHash(),
                        requestDigest,
                        accepted.startMillis(),
                        accepted.startMillis() + accepted.durationMillis(),
                        waitMicros)));
      }
    }
  }
}
