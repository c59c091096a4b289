package com.rubicell.node.restore;

import com.rubicell.dispatch.market.MeterCorrectionLedger;
import com.rubicell.dispatch.request.MeterCorrectionList;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps meter corrections whole after a gap, and in the order of their approvals. An entry that
 * would pass a lost one is annulled, and the first leader journals the remaining periods.
 */
final class DeferredMeterCorrections {
  /** In the order of approval. */
  private final Map<String, List<DispatchEntry>> approvalEntriesById = new LinkedHashMap<>();

  /** Returns whether {@code entry} must be annulled, given the {@code ledger} before it. */
  boolean deferCorrection(MeterCorrection entry, MeterCorrectionLedger ledger) {
    if (ledger.findDueEntry().equals(Optional.of(entry))) {
      return false;
    }
    MeterCorrectionProposal proposal = entry.proposal();
    String correctionId = proposal.correctionId();
    if (ledger.listCorrections(Optional.of(correctionId)).corrections().stream()
        .noneMatch(item -> item.state() == MeterCorrectionList.State.APPROVED)) {
      // The entry repeats the lost proposal, and names who approved it.
      approvalEntriesById.put(
          correctionId,
          List.of(
              proposal,
              new MeterCorrectionDecision(
                  entry.caller(), correctionId, Optional.of(proposal.computeDigest()))));
    }
    return true;
  }

  /** Returns whether {@code decision} must be annulled, because it follows a deferred approval. */
  boolean deferDecision(MeterCorrectionDecision decision) {
    if (approvalEntriesById.isEmpty() || decision.approvedDigest().isEmpty()) {
      return false;
    }
    approvalEntriesById.put(decision.correctionId(), List.of(decision));
    return true;
  }

  /** Returns the entries to append after the recovered journal. */
  List<DispatchEntry> listEntries() {
    return approvalEntriesById.values().stream().flatMap(List::stream).toList();
  }
}
