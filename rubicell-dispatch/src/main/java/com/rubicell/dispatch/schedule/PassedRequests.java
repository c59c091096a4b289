package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.InstructionProcessor;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.Overtake;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The requests that a cease or cancellation was decided without, and that no sequence orders. Each
 * is kept until its issue time has expired.
 */
public final class PassedRequests {
  private final TreeMap<Long, List<Overtake>> overtakesByIssueMillis = new TreeMap<>();
  private final Map<String, Long> maxIssueMillisByPassedId = new LinkedHashMap<>();
  private final Map<RegionTime, String> ceaseIdByRegionTime = new LinkedHashMap<>();

  private record RegionTime(int regionIndex, long issuedAtMillis) {}

  PassedRequests(List<Overtake> overtakes) {
    overtakes.forEach(this::addOvertake);
  }

  List<Overtake> listOvertakes() {
    return overtakesByIssueMillis.values().stream().flatMap(List::stream).toList();
  }

  void recordOvertake(Overtake overtake, long timeMillis) {
    var expired = overtakesByIssueMillis.headMap(timeMillis - InstructionProcessor.MAX_AGE_MILLIS);
    expired.values().stream().flatMap(List::stream).forEach(this::removeFromIndexes);
    expired.clear();
    addOvertake(overtake);
  }

  /** Returns whether a stop was decided before a request of that id and issue time. */
  public boolean isPassed(String instructionId, long issuedAtMillis) {
    return issuedAtMillis <= maxIssueMillisByPassedId.getOrDefault(instructionId, Long.MIN_VALUE);
  }

  /**
   * Returns the cease of the submission's issue time that may have passed it in the region. A
   * missing request may follow any instruction that does not name the cease as its predecessor, but
   * another cease is out of order only if it is known to have been passed.
   */
  Optional<String> findPassingCeaseId(Submit submission, int regionIndex) {
    long issuedAtMillis = submission.instruction().issuedAtMillis();
    return findCeaseId(regionIndex, issuedAtMillis)
        .filter(
            ceaseId ->
                submission.isCease()
                    ? isPassed(submission.instruction().instructionId(), issuedAtMillis)
                    : !submission.collectPredecessorIds().contains(ceaseId));
  }

  /** Returns the ids of the stops that were decided before a request of that id and issue time. */
  public List<String> listPassingIds(String instructionId, long issuedAtMillis) {
    return !isPassed(instructionId, issuedAtMillis)
        ? List.of()
        : overtakesByIssueMillis.tailMap(issuedAtMillis).values().stream()
            .flatMap(List::stream)
            .filter(overtake -> overtake.afterId().equals(instructionId))
            .map(Overtake::instructionId)
            .toList();
  }

  /** Returns the last cease of that issue time that passed a request in the region. */
  Optional<String> findCeaseId(int regionIndex, long issuedAtMillis) {
    return Optional.ofNullable(
        ceaseIdByRegionTime.get(new RegionTime(regionIndex, issuedAtMillis)));
  }

  private void addOvertake(Overtake overtake) {
    long issuedAtMillis = overtake.issuedAtMillis();
    overtakesByIssueMillis.computeIfAbsent(issuedAtMillis, _ -> new ArrayList<>()).add(overtake);
    maxIssueMillisByPassedId.merge(overtake.afterId(), issuedAtMillis, Math::max);
    for (int regionIndex : overtake.regionIndexes()) {
      ceaseIdByRegionTime.put(
          new RegionTime(regionIndex, issuedAtMillis), overtake.instructionId());
    }
  }

  private void removeFromIndexes(Overtake overtake) {
    maxIssueMillisByPassedId.remove(overtake.afterId(), overtake.issuedAtMillis());
    for (int regionIndex : overtake.regionIndexes()) {
      ceaseIdByRegionTime.remove(new RegionTime(regionIndex, overtake.issuedAtMillis()));
    }
  }
}
