package com.rubicell.node.restore;

import com.rubicell.dispatch.market.MeterCorrectionLedger;
import com.rubicell.dispatch.request.MeterCorrectionList;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps meter corrections whole after a gap, and in the order of their approvals. An entry that
 * would pass a lost one is annulled, and the first leader journals the remaining periods.
 */
final class DeferredMeterCorrections {
  private record Approval(String correctionId, List<DispatchEntry> entries) {}

  /** Those after the first gap, in their original order as far as that is known. */
  private final List<Approval> approvals = new ArrayList<>();

  /** The corrections of which a period's entry has been read. */
  private final Set<String> startedIds = new HashSet<>();

  private int approvalCountAtLastGap;

  void recordGap() {
    approvalCountAtLastGap = approvals.size();
  }

  /** Returns whether {@code entry} must be annulled, given the {@code ledger} before it. */
  boolean deferCorrection(MeterCorrection entry, MeterCorrectionLedger ledger) {
    if (ledger.findDueEntry().equals(Optional.of(entry))) {
      return false;
    }
    MeterCorrectionProposal proposal = entry.proposal();
    String correctionId = proposal.correctionId();
    if (!startedIds.contains(correctionId)
        && ledger.listCorrections(Optional.of(correctionId)).corrections().stream()
            .noneMatch(item -> item.state() == MeterCorrectionList.State.APPROVED)) {
      // The entry repeats the proposal, and names who approved it.
      var decision =
          new MeterCorrectionDecision(
              entry.caller(), correctionId, Optional.of(proposal.computeDigest()));
      insertApproval(new Approval(correctionId, List.of(proposal, decision)));
      startedIds.add(correctionId);
    }
    return true;
  }

  /** Leaders journal corrections in the order of approval, and a lost approval is in a gap. */
  private void insertApproval(Approval approval) {
    int position =
        approvals.stream().map(Approval::correctionId).toList().indexOf(approval.correctionId());
    if (position < 0) {
      position = approvalCountAtLastGap;
    } else {
      approvals.remove(position);
    }
    for (int later = position; later < approvals.size(); later++) {
      if (startedIds.contains(approvals.get(later).correctionId())) {
        position = later + 1;
      }
    }
    approvals.add(position, approval);
  }

  /** Returns whether {@code decision} must be annulled, because a lost approval may precede it. */
  boolean deferDecision(MeterCorrectionDecision decision) {
    if (decision.approvedDigest().isPresent()) {
      approvals.add(new Approval(decision.correctionId(), List.of(decision)));
    }
    return decision.approvedDigest().isPresent();
  }

  /** Returns the entries to append after the recovered journal. */
  List<DispatchEntry> listEntries() {
    return approvals.stream().flatMap(approval -> approval.entries().stream()).toList();
  }
}
