package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Ranks queued submissions so that identities alternate in a stable sort by rank. None passes one
 * that it follows, or one with which it shares a region, because that would then be out of order.
 */
final class FairSubmissionOrder {
  private final Map<String, Integer> rankByCaller = new LinkedHashMap<>();
  private final Map<String, Integer> rankById = new LinkedHashMap<>();
  private final Map<String, Integer> rankByRegionId = new LinkedHashMap<>();
  private int wholeFleetRank;
  private int anyRegionRank;

  /** Returns the rank of the next submission in the queue. */
  int assignRank(Submit submission) {
    String id = submission.instruction().instructionId();
    int rank = Math.max(rankByCaller.getOrDefault(submission.caller(), 0) + 1, getRank(id));
    rank = Math.max(rank, submission.afterId().map(this::getRank).orElse(0));
    rank =
        switch (submission.instruction()) {
          case CancellationRequest request -> Math.max(rank, getRank(request.targetId()));
          case InstructionRequest request -> assignRegionRank(request, rank);
        };
    rankByCaller.put(submission.caller(), rank);
    rankById.put(id, rank);
    return rank;
  }

  private int getRank(String instructionId) {
    return rankById.getOrDefault(instructionId, 0);
  }

  private int assignRegionRank(InstructionRequest request, int minRank) {
    if (request.regionIds().isEmpty()) {
      wholeFleetRank = Math.max(minRank, anyRegionRank);
      anyRegionRank = wholeFleetRank;
      return wholeFleetRank;
    }
    int rank = Math.max(minRank, wholeFleetRank);
    for (String regionId : request.regionIds()) {
      rank = Math.max(rank, rankByRegionId.getOrDefault(regionId, 0));
    }
    for (String regionId : request.regionIds()) {
      rankByRegionId.put(regionId, rank);
    }
    anyRegionRank = Math.max(anyRegionRank, rank);
    return rank;
  }
}
