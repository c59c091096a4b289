package com.rubicell.verifier.replay;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.VersionedRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * A settler's index as of one seal: which revisions that seal yields, and where their inputs are.
 * It is a function of the seals, and is not part of any bundle.
 *
 * @param latestSealColumn an {@link IntColumn}: for each closed period, the seal of its latest
 *     revision
 * @param registrySeals the seals whose registry files together hold each registry entry once
 * @param firstChainedSeal the first seal that is or will be in a chain file
 * @param deferredRevisions periods over a day old with inputs that no revision has counted yet
 */
record RevisionSchedule(
    byte[] latestSealColumn,
    List<Long> registrySeals,
    long firstChainedSeal,
    List<PlannedRevision> dueRevisions,
    List<PlannedRevision> deferredRevisions) {
  static final long NO_SEAL = 0;
  static final RevisionSchedule EMPTY =
      new RevisionSchedule(IntColumn.encode(new int[0]), List.of(), 1, List.of(), List.of());

  /**
   * The next revision of a period.
   *
   * @param previousSeal the seal of the previous revision, or {@link #NO_SEAL} for revision 0
   * @param inputSeals the seals whose ranges it adds
   */
  record PlannedRevision(long period, long previousSeal, List<Long> inputSeals) {}

  private record Version1(
      byte[] latestSealColumn,
      List<Long> registrySeals,
      List<PlannedRevision> dueRevisions,
      List<PlannedRevision> deferredRevisions) {}

  static RevisionSchedule decode(byte[] bytes, long sealNumber) {
    if (VersionedRecords.readVersion(bytes) > 1) {
      return VersionedRecords.decodeRecord(RevisionSchedule.class, bytes);
    }
    Version1 schedule = VersionedRecords.decodeRecord(Version1.class, bytes);
    return new RevisionSchedule(
        schedule.latestSealColumn(),
        schedule.registrySeals(),
        SealChains.findLastChainSeal(sealNumber) + 1,
        schedule.dueRevisions(),
        schedule.deferredRevisions());
  }

  byte[] encode() {
    return VersionedRecords.encodeRecord(RevisionSchedule.class, this);
  }

  byte[] encodeVersion1() {
    return RecordCodec.of(Version1.class)
        .encode(new Version1(latestSealColumn, registrySeals, dueRevisions, deferredRevisions));
  }

  /** Returns the schedule as of the next seal. */
  RevisionSchedule applySeal(
      SealedRanges sealedRanges, DispatchReplay.Result dispatch, List<Long> nextRegistrySeals) {
    Seal seal = sealedRanges.seal();
    int[] previousSeals = IntColumn.decode(latestSealColumn);
    long firstPeriod = seal.firstClosedPeriod() - previousSeals.length;
    int[] latestSeals =
        Arrays.copyOf(previousSeals, Math.toIntExact(seal.lastClosedPeriod() + 1 - firstPeriod));

    var inputSealsByPeriod = new TreeMap<Long, List<Long>>();
    for (PlannedRevision deferred : deferredRevisions) {
      inputSealsByPeriod.put(deferred.period(), new ArrayList<>(deferred.inputSeals()));
    }
    for (long period : seal.periods()) {
      if (period >= firstPeriod && period < seal.firstClosedPeriod()) {
        inputSealsByPeriod.computeIfAbsent(period, _ -> new ArrayList<>()).add(seal.number());
      }
    }
    for (long period = seal.firstClosedPeriod(); period <= seal.lastClosedPeriod(); period++) {
      var inputSeals = new ArrayList<>(dispatch.closingInputs().listEarlySeals(period));
      inputSeals.add(seal.number());
      inputSealsByPeriod.put(period, inputSeals);
    }

    var due = new ArrayList<PlannedRevision>();
    var deferred = new ArrayList<PlannedRevision>();
    inputSealsByPeriod.forEach(
        (period, inputSeals) -> {
          int offset = (int) (period - firstPeriod);
          var revision = new PlannedRevision(period, latestSeals[offset], inputSeals);
          if (sealedRanges.closesPeriod(period)
              || sealedRanges.revisesPeriod(period, dispatch.closingInputs().periodSeconds())) {
            due.add(revision);
            latestSeals[offset] = Math.toIntExact(seal.number());
          } else {
            deferred.add(revision);
          }
        });
    return new RevisionSchedule(
        IntColumn.encode(latestSeals), nextRegistrySeals, firstChainedSeal, due, deferred);
  }

  PlannedRevision getDueRevision(long period) {
    return dueRevisions.stream()
        .filter(revision -> revision.period() == period)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the seal yields no revision of period " + period));
  }
}
