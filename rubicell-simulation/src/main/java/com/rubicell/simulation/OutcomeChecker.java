package com.rubicell.simulation;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.protocol.Digest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operator's answers against the committed journal, and the journal against the
 * requests.
 */
final class OutcomeChecker {
  private record Decision(
      EntryHeader header, Digest requestDigest, @Nullable RefusalReason reason) {}

  private final Map<Digest, InstructionRequest> requestByDigest = new HashMap<>();
  private final Map<String, Decision> decisionById = new HashMap<>();
  private final Set<Digest> unforwardedDigests = new HashSet<>();
  private final Map<Integer, Long> lastIssuedMillisByRegion = new HashMap<>();

  OutcomeChecker(CommittedJournals journals) {
    journals.addDispatchListener(
        (header, payload) -> {
          if (payload instanceof Instruction instruction) {
            recordDecision(
                instruction.instructionId(),
                new Decision(header, instruction.requestDigest(), null));
            checkInstruction(header, instruction);
          } else if (payload instanceof Refusal refusal) {
            recordDecision(
                refusal.instructionId(),
                new Decision(header, refusal.requestDigest(), refusal.reason()));
          }
        });
  }

  void recordRequest(InstructionRequest request) {
    requestByDigest.put(request.computeDigest(), request);
  }

  void checkAcceptance(InstructionRequest request, Accepted accepted) {
    Decision decision = decisionById.get(request.instructionId());
    Check.P1_OUTCOME.require(
        decision != null
            && decision.reason() == null
            && decision.header().index() == accepted.index()
            && decision.header().computeHash().equals(accepted.entryHash())
            && decision.requestDigest().equals(request.computeDigest()),
        () -> request.instructionId() + " got " + accepted + ", but the journal has " + decision);
  }

  void checkFinalRefusal(InstructionRequest request, Refused refused) {
    Decision decision = decisionById.get(request.instructionId());
    Check.P1_OUTCOME.require(
        decision != null
            && refused.reason()
                == (decision.requestDigest().equals(request.computeDigest())
                    ? decision.reason()
                    : RefusalReason.ID_CONFLICT),
        () -> request.instructionId() + " got " + refused + ", but the journal has " + decision);
  }

  /** Records that every attempt of a request was refused as having entered no log. */
  void recordUnforwardedRequest(InstructionRequest request) {
    unforwardedDigests.add(request.computeDigest());
    Decision decision = decisionById.get(request.instructionId());
    if (decision != null) {
      requireForwarded(decision);
    }
  }

  private void recordDecision(String instructionId, Decision decision) {
    Check.P1_OUTCOME.require(
        decisionById.put(instructionId, decision) == null,
        () -> instructionId + " is decided again by entry " + decision.header().index());
    requireForwarded(decision);
  }

  private void requireForwarded(Decision decision) {
    Check.P1_OUTCOME.require(
        !unforwardedDigests.contains(decision.requestDigest()),
        () -> "every attempt was refused, but the journal has " + decision);
  }

  private void checkInstruction(EntryHeader header, Instruction instruction) {
    InstructionRequest request = requestByDigest.get(instruction.requestDigest());
    long[] totalWatts = new long[instruction.totalWatts().length];
    for (RegionSplit region : instruction.regions()) {
      long[] regionWatts = region.sumSetpoints();
      Arrays.setAll(totalWatts, point -> totalWatts[point] + regionWatts[point]);
      Long previousMillis =
          lastIssuedMillisByRegion.put(region.regionIndex(), instruction.issuedAtMillis());
      Check.P1_ORDER.require(
          previousMillis == null || previousMillis <= instruction.issuedAtMillis(),
          () ->
              "instruction "
                  + header.index()
                  + " follows one that was issued later for region "
                  + region.regionIndex());
    }
    Check.P1_OUTCOME.require(
        request != null
            && Arrays.equals(request.totalWatts(), totalWatts)
            && instruction.startMillis()
                == Math.max(header.timeMillis(), request.startAtMillis().orElse(0L)),
        () ->
            "instruction "
                + header.index()
                + " starts at "
                + instruction.startMillis()
                + " with setpoints that sum to "
                + Arrays.toString(totalWatts)
                + ", which differs from "
                + request);
  }
}
