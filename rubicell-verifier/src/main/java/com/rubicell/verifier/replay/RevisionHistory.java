package com.rubicell.verifier.replay;

import com.rubicell.journal.JournalIds;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.period.Revision;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.replay.StoredRevision.Incremental;
import com.rubicell.verifier.replay.StoredRevision.ReadingsFile;
import com.rubicell.verifier.replay.StoredRevision.Whole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A stored revision, as the period's last whole revision and the corrections since.
 *
 * @param baseSeal the seal that yielded {@code base}
 * @param corrections in ascending order
 */
record RevisionHistory(long baseSeal, Whole base, List<Incremental> corrections) {
  static final String FILE_NAME = "bundle.state";

  static StoredRevision readRevision(SealedFileReader reader, long sealNumber, long period) {
    return reader.decodeStateFile(
        SealFiles.getRevisionPath(sealNumber, period, FILE_NAME), StoredRevision::decode);
  }

  static RevisionHistory readHistory(SealedFileReader reader, long sealNumber, long period) {
    var corrections = new ArrayList<Incremental>();
    long number = sealNumber;
    while (true) {
      switch (readRevision(reader, number, period)) {
        case Whole base -> {
          return new RevisionHistory(number, base, corrections.reversed());
        }
        case Incremental correction -> {
          corrections.add(correction);
          number = correction.previousSeal();
        }
      }
    }
  }

  SortedSet<String> listInputPaths() {
    var paths = new TreeSet<>(base.inputPaths());
    corrections.forEach(correction -> paths.addAll(correction.newInputPaths()));
    return paths;
  }

  /** Lists the bundle's files under {@code seals/}, given the seal that yielded the revision. */
  SortedSet<String> listBundlePaths(long sealNumber) {
    StoredRevision last = corrections.isEmpty() ? base : corrections.getLast();
    SortedSet<String> paths = listInputPaths();
    paths.addAll(last.finalPaths());
    for (long number = base.firstSeal(); number <= sealNumber; number++) {
      if (paths.contains(SealFiles.getHeadersPath(number, JournalIds.DISPATCH))) {
        paths.add(SealFiles.getSealPath(number));
      }
    }
    paths.addAll(SealChains.listSealPaths(base.firstSeal(), sealNumber, last.firstChainedSeal()));
    return paths;
  }

  List<ReadingsFile> listLateReadings() {
    return corrections.stream().flatMap(correction -> correction.newReadings().stream()).toList();
  }

  /** Applies the corrections to the saved state of {@code base}. */
  PeriodReplay.Previous restoreRevision(PeriodReplay.SavedState saved, SealedFileReader reader) {
    var ranges = new ArrayList<>(saved.summary().ranges());
    var marketEntries = new ArrayList<>(saved.marketEntries());
    Revision.Summary summary = saved.summary();
    for (Incremental correction : corrections) {
      summary = correction.summary();
      ranges.addAll(summary.ranges());
      marketEntries.addAll(correction.newMarketEntries());
    }
    return new PeriodReplay.Previous(
        new Revision.Summary(summary.revision(), summary.digest(), ranges, summary.regions()),
        marketEntries,
        corrections.isEmpty()
            ? ReadingTotals.decodeBatteryCount(saved.readingTotals())
            : corrections.getLast().batteryCount(),
        inputs -> {
          ReadingTotals totals = ReadingTotals.decode(saved.readingTotals(), inputs);
          for (ReadingsFile file : listLateReadings()) {
            reader.decodeStateFile(
                file.path(), bytes -> file.addBatches(bytes, inputs.interval().seconds(), totals));
          }
          return totals;
        },
        Optional.empty());
  }
}
