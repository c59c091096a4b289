package com.rubicell.node.restore;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.StatementDigest;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The seals and instructions of the dispatch journal after the last signed seal. */
final class DispatchTail {
  private final NavigableMap<Long, Seal> sealByIndex = new TreeMap<>();
  private final NavigableMap<Long, String> instructionIdByIndex = new TreeMap<>();

  void addEntry(Entry entry) {
    long index = entry.header().index();
    switch (DispatchEntry.decode(entry).orElse(null)) {
      case null -> {}
      case Seal seal -> sealByIndex.put(index, seal);
      case DispatchEntry other ->
          findInstructionId(other).ifPresent(id -> instructionIdByIndex.put(index, id));
    }
  }

  /** Returns the id of an accepted instruction or cancellation. */
  static Optional<String> findInstructionId(DispatchEntry entry) {
    return entry instanceof Cancellation cancellation
        ? Optional.of(cancellation.instructionId())
        : entry.findInstruction().map(Instruction::instructionId);
  }

  /** Returns the index before the first seal that covers an entry which {@code journals} lack. */
  long findLastReplayableIndex(List<RecoveredJournal> journals) {
    return sealByIndex.entrySet().stream()
        .filter(
            seal ->
                !seal.getValue().cuts().stream()
                    .filter(cut -> cut.journalId() != JournalIds.DISPATCH)
                    .allMatch(
                        cut ->
                            cut.journalId() < journals.size()
                                && journals.get(cut.journalId()).reachesCut(cut)))
        .mapToLong(seal -> seal.getKey() - 1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  void removeInstructions(Set<String> instructionIds) {
    instructionIdByIndex.values().removeIf(instructionIds::contains);
  }

  List<Long> listSealsAfter(long index) {
    return sealByIndex.tailMap(index, false).values().stream().map(Seal::number).toList();
  }

  List<String> listInstructionIdsAfter(long index) {
    return List.copyOf(instructionIdByIndex.tailMap(index, false).values());
  }

  /**
   * Annuls {@code entry} if it is, or refers to, a seal after {@code lastSealNumber}. Every other
   * entry keeps its index, which readings and later entries refer to.
   */
  static Entry annulLaterSeal(Entry entry, long lastSealNumber) {
    long sealNumber =
        switch (DispatchEntry.decode(entry).orElse(null)) {
          case Seal seal -> seal.number();
          case StatementDigest digest -> digest.sealNumber();
          case MeasurementRevision revision -> revision.sealNumber();
          case ArchiveProgress progress -> progress.sealNumber();
          case null, default -> 0;
        };
    return sealNumber > lastSealNumber ? JournalRebuilder.annulEntry(entry) : entry;
  }
}
