package com.rubicell.node.restore;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.history.ArchivedRestrictions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The committed exclusions, restrictions and revocations that the recovered dispatch journal lacks.
 *
 * @param entries those of which a copy survives, and the journal's entries that followed one and
 *     may override it, in their original order
 * @param lostEntryCount how many of {@code entries} the journal lacks
 * @param missingPaths the archive objects of those without a copy
 */
record LostRestrictions(
    List<DispatchEntry> entries, int lostEntryCount, List<String> missingPaths) {
  private static final int PARTS_TYPE = DispatchEntryType.RESTRICTION_PARTS.getNumber();

  /** A deposed leader's entries precede those of its successor, whatever their indexes. */
  private static final Comparator<Entry> APPEND_ORDER =
      Comparator.<Entry>comparingLong(entry -> entry.header().term())
          .thenComparingLong(entry -> entry.header().index())
          // An archived entry of a gap precedes the parts that were pending at its index.
          .thenComparing(entry -> entry.header().type() == PARTS_TYPE);

  /**
   * Searches the epochs from {@code firstEpoch}, which is that of {@code journal}.
   *
   * @param partsInGaps for each gap during a large change, the {@link RestrictionParts} that were
   *     pending there
   */
  static LostRestrictions findRestrictions(
      RecoveredJournal journal,
      List<Entry> partsInGaps,
      List<ListableSource> stores,
      List<NodeId> settlers,
      int firstEpoch,
      int lastEpoch,
      long signedSealNumber)
      throws IOException {
    var firstEntries = new TreeSet<>(APPEND_ORDER);
    var laterEntries = new ArrayList<Entry>();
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
      if (epoch == firstEpoch) {
        repeatedEntries.addAll(partsInGaps);
      }
      // The journal may have a deposed leader's entry at the same index.
      entryByIndex.values().stream()
          .filter(entry -> !journal.hasRestriction(entry.header()))
          .forEach(repeatedEntries::add);
      lostEntryCount += repeatedEntries.size();
      (epoch == firstEpoch ? firstEntries : laterEntries).addAll(repeatedEntries);
    }
    // A later epoch may be an abandoned restore, after which the first one continued.
    long laterMillis =
        laterEntries.stream()
            .mapToLong(entry -> entry.header().timeMillis())
            .min()
            .orElse(Long.MAX_VALUE);
    firstEntries.addAll(
        journal.listRestrictions().stream()
            .filter(
                entry ->
                    firstEntries.lower(entry) != null || entry.header().timeMillis() > laterMillis)
            .toList());
    var entries = new ArrayList<>(firstEntries);
    if (entries.addAll(laterEntries)) {
      entries.sort(Comparator.comparingLong(entry -> entry.header().timeMillis()));
    }
    return new LostRestrictions(expandParts(entries), lostEntryCount, missingPaths);
  }

  /** Returns {@link #entries}, after those of the journal's {@code pendingParts} that they lack. */
  List<DispatchEntry> listEntriesAfter(RestrictionParts pendingParts) {
    return entries.isEmpty()
        ? entries
        : Stream.concat(
                decodeParts(pendingParts).stream().filter(part -> !entries.contains(part)),
                entries.stream())
            .toList();
  }

  private static List<DispatchEntry> decodeParts(RestrictionParts parts) {
    return IntStream.range(0, parts.payloads().size()).mapToObj(parts::decodePart).toList();
  }

  /**
   * Replaces each {@link RestrictionParts} and the parts that follow it by all its parts. None is
   * then left to the first leader, which would append it after later changes.
   */
  private static List<DispatchEntry> expandParts(Collection<Entry> entries) {
    var payloads = new ArrayList<DispatchEntry>();
    var expandedParts = new HashSet<DispatchEntry>();
    for (Entry entry : entries) {
      DispatchEntry payload = DispatchEntry.decode(entry).orElseThrow();
      if (payload instanceof RestrictionParts parts) {
        List<DispatchEntry> decodedParts = decodeParts(parts);
        decodedParts.forEach(part -> payloads.add(fixStartTimes(part, entry)));
        expandedParts = new HashSet<>(decodedParts);
      } else if (!expandedParts.remove(payload)) {
        payloads.add(fixStartTimes(payload, entry));
        if (payload instanceof RestrictionAddition || payload instanceof RestrictionEnd) {
          expandedParts.clear();
        }
      }
    }
    return payloads;
  }

  /** A restriction without a start would otherwise begin at the time of its repetition. */
  private static DispatchEntry fixStartTimes(DispatchEntry payload, Entry original) {
    return payload instanceof RestrictionAddition addition
        ? new RestrictionAddition(
            addition.caller(),
            addition.restrictions().stream()
                .map(restriction -> restriction.withDefaultStart(original.header().timeMillis()))
                .toList())
        : payload;
  }
}
