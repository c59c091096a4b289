package com.rubicell.node.restore;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.history.ArchivedRestrictions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The committed exclusions and revocations that the recovered dispatch journal lacks.
 *
 * @param entries those of which a copy survives, and the journal's exclusions and inclusions that
 *     followed one and may override it, in their original order
 * @param lostEntryCount how many of {@code entries} the journal lacks
 * @param missingPaths the archive objects of those without a copy
 */
record LostRestrictions(
    List<DispatchEntry> entries, int lostEntryCount, List<String> missingPaths) {
  /** A deposed leader's entries precede those of its successor, whatever their indexes. */
  private static final Comparator<Entry> APPEND_ORDER =
      Comparator.<Entry>comparingLong(entry -> entry.header().term())
          .thenComparingLong(entry -> entry.header().index());

  /** Searches the epochs from {@code firstEpoch}, which is that of {@code journal}. */
  static LostRestrictions findRestrictions(
      RecoveredJournal journal,
      List<FileSource> stores,
      List<NodeId> settlers,
      int firstEpoch,
      int lastEpoch,
      long signedSealNumber)
      throws IOException {
    var entries = new ArrayList<DispatchEntry>();
    var missingPaths = new ArrayList<String>();
    int lostEntryCount = 0;
    for (int epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
      var archived =
          ArchivedRestrictions.readRestrictions(stores, settlers, epoch, signedSealNumber);
      var entryByIndex = new TreeMap<Long, Entry>();
      archived.entries().forEach(entry -> entryByIndex.put(entry.header().index(), entry));
      Set<Long> recoveredIndexes = epoch == firstEpoch ? journal.getRestrictionIndexes() : Set.of();
      archived
          .lostIndexByPath()
          .forEach(
              (path, index) -> {
                if (!entryByIndex.containsKey(index) && !recoveredIndexes.contains(index)) {
                  missingPaths.add(path);
                }
              });
      var repeatedEntries = new TreeSet<>(APPEND_ORDER);
      // The journal may have a deposed leader's entry at the same index.
      entryByIndex.values().stream()
          .filter(entry -> !journal.hasRestriction(entry.header()))
          .forEach(repeatedEntries::add);
      lostEntryCount += repeatedEntries.size();
      if (epoch == firstEpoch) {
        repeatedEntries.addAll(
            journal.getExclusionChanges().stream()
                .filter(entry -> repeatedEntries.lower(entry) != null)
                .toList());
      }
      repeatedEntries.forEach(entry -> entries.add(DispatchEntry.decode(entry).orElseThrow()));
    }
    return new LostRestrictions(entries, lostEntryCount, missingPaths);
  }
}
