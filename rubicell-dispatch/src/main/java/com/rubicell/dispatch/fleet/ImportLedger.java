package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.request.DispatchReply.Imported;
import com.rubicell.model.dispatch.FleetImportEnd;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Version1FleetImportPart;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The committed state of fleet imports: the parts of the current one, and the results of recent
 * ones.
 */
public final class ImportLedger {
  private static final int MAX_RESULT_COUNT = 64;

  private final List<StagedPart> parts = new ArrayList<>();
  private final ArrayDeque<Result> results = new ArrayDeque<>();
  private final Set<String> stagedRegionIds = new TreeSet<>();
  private Imported progress;

  /** The last that this import counted as changed, including all of the present part. */
  private int[] changedBatteryIndexes;

  record Result(long importId, Imported counts) {}

  /** A part stays encoded, so that neither the garbage collector nor a snapshot visits its rows. */
  record StagedPart(
      long importId,
      int partCount,
      byte[] payload,
      @Since(2) boolean hasReserves,
      @Since(6) boolean hasZones) {
    FleetImportPart decode() {
      return hasReserves
          ? RecordCodec.of(FleetImportPart.class, hasZones ? 6 : 5).decode(payload)
          : RecordCodec.of(Version1FleetImportPart.class).decode(payload).convertPart();
    }
  }

  public record Snapshot(
      List<StagedPart> parts,
      List<String> stagedRegionIds,
      Imported progress,
      List<Result> results,
      @Since(3) int[] changedBatteryIndexes) {
    public static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), new Imported(0, 0, 0, 0), List.of(), new int[0]);
  }

  public ImportLedger(Snapshot snapshot) {
    parts.addAll(snapshot.parts());
    stagedRegionIds.addAll(snapshot.stagedRegionIds());
    results.addAll(snapshot.results());
    progress = snapshot.progress();
    changedBatteryIndexes = snapshot.changedBatteryIndexes();
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        getParts(),
        List.copyOf(stagedRegionIds),
        progress,
        List.copyOf(results),
        changedBatteryIndexes);
  }

  public List<StagedPart> getParts() {
    return List.copyOf(parts);
  }

  public long computeStagedBytes() {
    return parts.stream().mapToLong(part -> part.payload().length).sum();
  }

  public int countStagedParts(long importId) {
    return !parts.isEmpty() && parts.getFirst().importId() == importId ? parts.size() : 0;
  }

  /** Returns whether all parts of an import are committed, so that it must be completed. */
  public boolean isFullyStaged() {
    return !parts.isEmpty() && parts.size() == parts.getFirst().partCount();
  }

  public Optional<Imported> findResult(long importId) {
    return results.stream()
        .filter(result -> result.importId() == importId)
        .map(Result::counts)
        .findFirst();
  }

  /** Stages a part. A first part discards an import that was left incomplete. */
  public void applyPart(FleetImportPart part, byte[] payload) {
    if (part.partIndex() == 0) {
      stagedRegionIds.clear();
      parts.clear();
      progress = Snapshot.EMPTY.progress();
    }
    parts.add(
        new StagedPart(
            part.importId(),
            part.partCount(),
            payload,
            /* hasReserves= */ true,
            /* hasZones= */ true));
    part.rows().forEach(row -> stagedRegionIds.add(row.regionId()));
    addProgress(part.rows().size(), 0, 0, 0);
  }

  public Set<String> getStagedRegionIds() {
    return stagedRegionIds;
  }

  public void addProgress(int rowCount, int enrolledCount, int changedCount, int movedCount) {
    progress =
        new Imported(
            progress.rowCount() + rowCount,
            progress.enrolledCount() + enrolledCount,
            progress.changedCount() + changedCount,
            progress.movedCount() + movedCount);
  }

  /** Counts the batteries that this import has neither enrolled nor already counted as changed. */
  public void countChanges(int[] batteryIndexes, int batteryCount) {
    int firstNewIndex = batteryCount - progress.enrolledCount();
    var countedIndexes = new IntOpenHashSet(changedBatteryIndexes);
    int[] newIndexes =
        Arrays.stream(batteryIndexes)
            .filter(index -> index < firstNewIndex && !countedIndexes.contains(index))
            .toArray();
    addProgress(0, 0, newIndexes.length, 0);
    changedBatteryIndexes =
        IntStream.concat(Arrays.stream(newIndexes), Arrays.stream(changedBatteryIndexes))
            .limit(FleetImportPart.MAX_ROW_COUNT)
            .toArray();
  }

  public void applyEnd(FleetImportEnd end) {
    changedBatteryIndexes = new int[0];
    parts.clear();
    results.add(new Result(end.importId(), progress));
    if (results.size() > MAX_RESULT_COUNT) {
      results.removeFirst();
    }
  }
}
