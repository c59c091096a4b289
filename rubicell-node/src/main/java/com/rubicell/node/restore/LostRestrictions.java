package com.rubicell.node.restore;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.history.ArchivedRestrictions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * The committed exclusions and revocations that the recovered dispatch journal lacks.
 *
 * @param entries those of which a copy survives, in order
 * @param missingPaths the archive objects of the others
 */
record LostRestrictions(List<DispatchEntry> entries, List<String> missingPaths) {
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
      // The journal may have a deposed leader's entry at the same index.
      entryByIndex.values().stream()
          .filter(entry -> !journal.hasRestriction(entry.header()))
          .forEach(entry -> entries.add(DispatchEntry.decode(entry).orElseThrow()));
    }
    return new LostRestrictions(entries, missingPaths);
  }
}
