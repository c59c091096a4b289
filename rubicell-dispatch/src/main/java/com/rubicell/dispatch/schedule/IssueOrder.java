package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.InstructionProcessor;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.Overtake;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Decides whether an instruction arrives after one that its operator issued later. */
public final class IssueOrder {
  private final LongArrayList latestIssueMillisByRegion;

  /** In journal order. One is dropped once any instruction of its issue time would be expired. */
  private final LinkedHashMap<String, Overtake> overtakeById = new LinkedHashMap<>();

  record Snapshot(long[] latestIssueMillisByRegion, List<Overtake> overtakes) {
    static final Snapshot EMPTY = new Snapshot(new long[0], List.of());
  }

  IssueOrder(Snapshot snapshot) {
    latestIssueMillisByRegion = new LongArrayList(snapshot.latestIssueMillisByRegion());
    snapshot.overtakes().forEach(overtake -> overtakeById.put(overtake.instructionId(), overtake));
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        latestIssueMillisByRegion.toLongArray(), List.copyOf(overtakeById.values()));
  }

  void recordAcceptance(int regionIndex, long issuedAtMillis) {
    latestIssueMillisByRegion.size(Math.max(latestIssueMillisByRegion.size(), regionIndex + 1));
    latestIssueMillisByRegion.set(regionIndex, issuedAtMillis);
  }

  void recordOvertake(Overtake overtake, long timeMillis) {
    while (!overtakeById.isEmpty()
        && overtakeById.firstEntry().getValue().issuedAtMillis()
            < timeMillis - InstructionProcessor.MAX_AGE_MILLIS) {
      overtakeById.pollFirstEntry();
    }
    overtakeById.put(overtake.instructionId(), overtake);
  }

  /** Returns the issue time of the region's newest instruction, or 0. */
  public long getLatestIssueMillis(int regionIndex) {
    return regionIndex < latestIssueMillisByRegion.size()
        ? latestIssueMillisByRegion.getLong(regionIndex)
        : 0;
  }

  public boolean hasOvertake(String instructionId, long issuedAtMillis) {
    Overtake overtake = overtakeById.get(instructionId);
    return overtake != null && overtake.issuedAtMillis() == issuedAtMillis;
  }

  /** Returns those of {@code regionIndexes} in which the submission is out of order. */
  public int[] findOutOfOrderRegions(
      Submit submission, int[] regionIndexes, Predicate<String> isDecided) {
    long issuedAtMillis = submission.instruction().issuedAtMillis();
    BitSet overtakenRegions = findOvertakenRegions(submission, isDecided);
    return Arrays.stream(regionIndexes)
        .filter(
            index -> issuedAtMillis < getLatestIssueMillis(index) || overtakenRegions.get(index))
        .toArray();
  }

  /**
   * Returns the regions of the overtakes of equal issue time that the submission does not follow.
   */
  private BitSet findOvertakenRegions(Submit submission, Predicate<String> isDecided) {
    Set<String> precedingIds = new TreeSet<>(List.of(submission.instruction().instructionId()));
    Overtake preceding = submission.afterId().map(overtakeById::get).orElse(null);
    while (preceding != null && precedingIds.add(preceding.instructionId())) {
      preceding = overtakeById.get(preceding.afterId());
    }
    var regions = new BitSet();
    for (Overtake overtake : overtakeById.values()) {
      if (overtake.issuedAtMillis() == submission.instruction().issuedAtMillis()
          && !precedingIds.contains(overtake.instructionId())
          && hasUndecidedPredecessor(overtake, isDecided)) {
        Arrays.stream(overtake.regionIndexes()).forEach(regions::set);
      }
    }
    return regions;
  }

  private boolean hasUndecidedPredecessor(Overtake overtake, Predicate<String> isDecided) {
    Overtake current = overtake;
    // The bound ends the search in a cycle.
    for (int i = 0; current != null && i < overtakeById.size(); i++) {
      if (!isDecided.test(current.afterId())) {
        return true;
      }
      current = overtakeById.get(current.afterId());
    }
    return false;
  }
}
