package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Remembers the undecided predecessors of recent submissions. A resubmission gets no new entry, so
 * only this orders its successors after its predecessors.
 */
final class PredecessorHistory {
  /** A predecessor that arrives later than this is expired. */
  static final long RETENTION_NANOS =
      (InstructionProcessor.MAX_AGE_MILLIS + InstructionProcessor.MAX_CLOCK_LEAD_MILLIS)
          * 1_000_000;

  private final LeaderLog log;
  private final Map<String, Set<String>> awaitedIdsByUndecidedId = new TreeMap<>();
  private final Map<String, Set<String>> predecessorIdsByResubmittedId = new TreeMap<>();

  PredecessorHistory(LeaderLog log) {
    this.log = log;
  }

  void recordWait(String instructionId, Set<String> awaitedIds) {
    addIds(awaitedIdsByUndecidedId, instructionId, awaitedIds);
  }

  /** Returns whether {@code instructionId} waited for {@code awaitedId} before its decision. */
  boolean hasAwaited(String instructionId, String awaitedId) {
    return awaitedIdsByUndecidedId.getOrDefault(instructionId, Set.of()).contains(awaitedId);
  }

  void recordResubmission(String instructionId, Set<String> predecessorIds) {
    addIds(predecessorIdsByResubmittedId, instructionId, predecessorIds);
  }

  /**
   * Returns a new set of the ids that {@code submission} follows, directly or through
   * resubmissions.
   */
  Set<String> collectPredecessorIds(Submit submission) {
    Set<String> ids = submission.collectPredecessorIds();
    for (String id : List.copyOf(ids)) {
      ids.addAll(predecessorIdsByResubmittedId.getOrDefault(id, Set.of()));
    }
    ids.remove(submission.instruction().instructionId());
    return ids;
  }

  private void addIds(Map<String, Set<String>> idsByKey, String key, Set<String> ids) {
    Set<String> addedIds = new TreeSet<>(ids);
    addedIds.removeAll(idsByKey.getOrDefault(key, Set.of()));
    if (!addedIds.isEmpty()) {
      idsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).addAll(addedIds);
      log.schedule(
          RETENTION_NANOS,
          () ->
              idsByKey.computeIfPresent(
                  key,
                  (_, keptIds) ->
                      keptIds.removeAll(addedIds) && keptIds.isEmpty() ? null : keptIds));
    }
  }
}
