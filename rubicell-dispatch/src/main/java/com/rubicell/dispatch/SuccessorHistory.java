package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Remembers which recently decided requests follow an id. A resubmission of that id that arrives
 * after them shows that they have overtaken its predecessors.
 */
final class SuccessorHistory {
  private final LeaderLog log;

  /** A successor is empty if it was only resubmitted, and so has overtaken nothing itself. */
  private final Map<String, Map<String, Optional<Submit>>> successorsById = new LinkedHashMap<>();

  SuccessorHistory(LeaderLog log) {
    this.log = log;
  }

  /** Records a submission whose id has just been decided, or already was. */
  void recordSubmission(Submit submission, boolean isResubmission) {
    // The last element of its batch leads to the others.
    List<String> batchIds = submission.precedingIds();
    Submit successor =
        submission.withPredecessors(
            submission.afterId(), batchIds.isEmpty() ? List.of() : List.of(batchIds.getLast()));
    String id = submission.instruction().instructionId();
    for (String predecessorId : successor.collectPredecessorIds()) {
      Map<String, Optional<Submit>> successors =
          successorsById.computeIfAbsent(predecessorId, _ -> new LinkedHashMap<>());
      if (successors.putIfAbsent(id, Optional.of(successor).filter(_ -> !isResubmission)) == null) {
        log.schedule(
            PredecessorHistory.RETENTION_NANOS,
            () -> {
              successors.remove(id);
              successorsById.remove(predecessorId, Map.of());
            });
      }
    }
  }

  /** Returns the decided requests that follow {@code firstId}, directly or not. */
  List<Submit> listSuccessors(String firstId) {
    List<Submit> submissions = new ArrayList<>();
    Set<String> visitedIds = new LinkedHashSet<>();
    var ids = new ArrayDeque<>(List.of(firstId));
    while (!ids.isEmpty()) {
      successorsById
          .getOrDefault(ids.removeFirst(), Map.of())
          .forEach(
              (id, successor) -> {
                if (visitedIds.add(id)) {
                  ids.add(id);
                  successor.ifPresent(submissions::add);
                }
              });
    }
    return submissions;
  }

  /**
   * Forgets the decided requests that follow {@code firstId}, directly or not, and returns them.
   * {@code resubmissionConsumer} instead receives the ids of those that were only resubmitted.
   */
  List<Submit> removeSuccessors(String firstId, Consumer<String> resubmissionConsumer) {
    List<Submit> submissions = new ArrayList<>();
    var ids = new ArrayDeque<>(List.of(firstId));
    while (!ids.isEmpty()) {
      Map<String, Optional<Submit>> successors =
          Objects.requireNonNullElse(successorsById.remove(ids.removeFirst()), Map.of());
      ids.addAll(successors.keySet());
      successors.forEach(
          (id, successor) ->
              successor.ifPresentOrElse(submissions::add, () -> resubmissionConsumer.accept(id)));
    }
    return submissions;
  }
}
