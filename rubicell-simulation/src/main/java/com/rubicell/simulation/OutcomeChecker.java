package com.rubicell.simulation;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.node.restore.ClusterRestorer;
import com.rubicell.protocol.Digest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operator's answers against the committed journal, and the journal against the
 * requests.
 */
final class OutcomeChecker {
  private record Decision(
      EntryHeader header, Digest requestDigest, @Nullable RefusalReason reason) {}

  private record SequenceScope(int regionIndex, long issuedAtMillis, String clientId) {}

  private final Map<Digest, OperatorRequest> requestByDigest = new HashMap<>();
  private final Map<String, Decision> decisionById = new HashMap<>();
  private final Set<Digest> unforwardedDigests = new HashSet<>();
  private final Map<Integer, Long> lastIssuedMillisByRegion = new HashMap<>();
  private final Map<Digest, ClientSequence> sequenceByDigest = new HashMap<>();
  private final Map<SequenceScope, Long> lastSequenceByScope = new HashMap<>();
  private boolean hasRestoreCease;

  OutcomeChecker(CommittedJournals journals) {
    journals.addDispatchListener(
        (header, payload) -> {
          Instruction instruction = payload.findInstruction().orElse(null);
          if (instruction != null) {
            recordDecision(
                instruction.instructionId(),
                new Decision(header, instruction.requestDigest(), null));
            // No operator requests the restore's cease. A run has at most one restore.
            if (!hasRestoreCease
                && instruction.caller().equals(ClusterRestorer.CALLER)
                && Arrays.stream(instruction.totalWatts()).allMatch(watts -> watts == 0)) {
              hasRestoreCease = true;
            } else {
              checkInstruction(header, instruction, payload instanceof SpanInstruction);
            }
          } else if (payload instanceof Cancellation cancellation) {
            recordDecision(
                cancellation.instructionId(),
                new Decision(header, cancellation.requestDigest(), null));
            checkCancellation(cancellation);
          } else if (payload instanceof Refusal refusal) {
            recordDecision(
                refusal.instructionId(),
                new Decision(header, refusal.requestDigest(), refusal.reason()));
          }
        });
  }

  void recordRequest(OperatorRequest request, Optional<ClientSequence> sequence) {
    requestByDigest.put(request.computeDigest(), request);
    sequence.ifPresent(present -> sequenceByDigest.put(request.computeDigest(), present));
  }

  void checkAcceptance(OperatorRequest request, Accepted accepted) {
    Decision decision = decisionById.get(request.instructionId());
    Check.P1_OUTCOME.require(
        decision != null
            && decision.reason() == null
            && decision.header().index() == accepted.index()
            && decision.header().computeHash().equals(accepted.entryHash())
            && decision.requestDigest().equals(request.computeDigest()),
        () -> request.instructionId() + " got " + accepted + ", but the journal has " + decision);
  }

  void checkFinalRefusal(OperatorRequest request, Refused refused) {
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
  void recordUnforwardedRequest(OperatorRequest request) {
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

  private void checkCancellation(Cancellation cancellation) {
    Decision target = decisionById.get(cancellation.targetId());
    Check.P1_OUTCOME.require(
        cancellation.reconstructRequest().equals(requestByDigest.get(cancellation.requestDigest()))
            && target != null
            && target.header().index() == cancellation.targetIndex(),
        () -> cancellation + " was not requested, or its target is " + target);
  }

  private void checkInstruction(EntryHeader header, Instruction instruction, boolean hasSpanRule) {
    OperatorRequest request = requestByDigest.get(instruction.requestDigest());
    long[] totalWatts = new long[instruction.totalWatts().length];
    for (RegionSplit region : instruction.regions()) {
      long[] regionWatts = region.levelWatts();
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
      if (hasSpanRule) {
        checkSequence(instruction, region.regionIndex());
      }
    }
    Check.P1_OUTCOME.require(
        request instanceof InstructionRequest requested
            && instruction.startMillis()
                == Math.max(header.timeMillis(), requested.startAtMillis().orElse(0L))
            && hasRequestedProfile(instruction, totalWatts, requested, hasSpanRule),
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

  private void checkSequence(Instruction instruction, int regionIndex) {
    ClientSequence sequence = sequenceByDigest.get(instruction.requestDigest());
    if (sequence != null) {
      Long previous =
          lastSequenceByScope.put(
              new SequenceScope(regionIndex, instruction.issuedAtMillis(), sequence.clientId()),
              sequence.sequence());
      Check.P1_ORDER.require(
          previous == null || previous <= sequence.sequence(),
          () -> sequence + " follows sequence " + previous + " in region " + regionIndex);
    }
  }

  private static boolean hasRequestedProfile(
      Instruction instruction, long[] totalWatts, InstructionRequest request, boolean hasSpanRule) {
    long elapsedMillis =
        hasSpanRule && !request.isCease()
            ? instruction.startMillis() - request.startAtMillis().orElse(instruction.startMillis())
            : 0;
    ProfilePoints expected = request.getPoints().dropBefore((int) elapsedMillis);
    return Arrays.equals(expected.watts(), totalWatts)
        && Arrays.equals(expected.offsetsMillis(), instruction.pointOffsetsMillis());
  }
}
