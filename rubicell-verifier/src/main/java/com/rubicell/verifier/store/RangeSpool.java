package com.rubicell.verifier.store;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Divides the committed entries of all journals into the files of {@link SealFiles}. Entries wait
 * on disk until their seal is known. Nothing is synced: after a crash they are appended again, and
 * a {@link RetainedSpool} keeps the earlier copy until then.
 */
public final class RangeSpool {
  /**
   * A seal, and the store paths of the files that hold its entries.
   *
   * @param digestByPath the SHA-256 of those files that were hashed as their entries arrived
   */
  public record SealedRange(Seal seal, List<String> paths, Map<String, Digest> digestByPath) {}

  private record PendingSeal(Seal seal, long entryIndex) {}

  private final Path storeDirectory;
  private final int epoch;
  private final SpoolBudget budget;
  private final List<JournalSpool> journals = new ArrayList<>();
  private final Map<Long, PendingSeal> pendingSeals = new TreeMap<>();
  private long lastSealNumber;

  /** Creates a spool that no restore reads. */
  public RangeSpool(Path storeDirectory, long lastSealNumber, List<Long> cutIndexes)
      throws IOException {
    this(storeDirectory, lastSealNumber, cutIndexes, SpoolEpoch.UNKNOWN);
  }

  /**
   * Continues after the seal {@code lastSealNumber}, whose cuts are {@code cutIndexes} by journal
   * id. A new store has seal 0 and no cuts. Its entries come from the replicas of {@code epoch}.
   */
  public RangeSpool(Path storeDirectory, long lastSealNumber, List<Long> cutIndexes, int epoch)
      throws IOException {
    this.epoch = epoch;
    this.storeDirectory = storeDirectory;
    this.budget = new SpoolBudget(storeDirectory);
    Files.createDirectories(storeDirectory.resolve(SpoolPaths.DIRECTORY));
    this.lastSealNumber = lastSealNumber;
    for (long cutIndex : cutIndexes) {
      journals.add(new JournalSpool(storeDirectory, journals.size(), cutIndex, epoch));
    }
    getJournal(JournalIds.DISPATCH);
  }

  public long getNextIndex(int journalId) throws IOException {
    return getJournal(journalId).getLastIndex() + 1;
  }

  /**
   * Returns the next index, unless the disk has no space for a second copy of the journal's {@link
   * RetainedSpool}. That is then deleted only once a replica has delivered its last entry, whose
   * index is returned until {@link #skipEntry} receives it.
   */
  public long getSubscriptionIndex(int journalId) throws IOException {
    return getJournal(journalId).getSubscriptionIndex(budget);
  }

  /**
   * Returns whether {@code entry} must not be appended, because it belongs to a subscription that
   * {@link #getSubscriptionIndex} started after the next index.
   */
  public boolean skipEntry(Entry entry) throws IOException {
    return getJournal(entry.header().journalId()).skipEntry(entry.header(), budget);
  }

  public long getLastSealNumber() {
    return lastSealNumber;
  }

  /** Includes the journals of the last seal, and of the shards that were added after it. */
  public int getJournalCount() {
    return journals.size();
  }

  /** Returns a cursor over the unsealed entries that yields the payloads of {@code period}. */
  public SpoolCursor openCursor(int journalId, long period) {
    return new SpoolCursor(journals.get(journalId), period);
  }

  /** Adds the next entry of its journal. Journals may be interleaved in any way. */
  public void appendEntry(Entry entry) throws IOException {
    getJournal(entry.header().journalId()).appendEntry(entry, budget);
    if (entry.header().type() == DispatchEntryType.SEAL.getNumber()) {
      Seal seal = RecordCodec.of(Seal.class).decode(entry.payload());
      if (seal.number() > lastSealNumber) {
        pendingSeals.put(seal.number(), new PendingSeal(seal, entry.header().index()));
      }
    } else if (entry.header().type() == DispatchEntryType.SHARD_ADDITION.getNumber()) {
      getJournal(
          JournalIds.forShard(RecordCodec.of(ShardAddition.class).decode(entry.payload()).shard()));
    }
  }

  /** Returns the number of journals in the next seal, or 0 if that seal has not been appended. */
  public int getRequiredJournalCount() {
    PendingSeal next = pendingSeals.get(lastSealNumber + 1);
    return next == null ? 0 : next.seal().cuts().size();
  }

  /** Writes the files of the next seal, if it and every entry up to its cuts have been appended. */
  public Optional<SealedRange> completeNextSeal() throws IOException {
    PendingSeal next = pendingSeals.get(lastSealNumber + 1);
    if (next == null) {
      return Optional.empty();
    }
    for (Cut cut : next.seal().cuts()) {
      if (getNextIndex(cut.journalId()) <= cut.index()) {
        return Optional.empty();
      }
    }
    lastSealNumber++;
    pendingSeals.remove(lastSealNumber);
    var paths = new ArrayList<>(List.of(SealFiles.getSealPath(lastSealNumber)));
    Path sealFile = storeDirectory.resolve(paths.getFirst());
    Files.createDirectories(sealFile.getParent());
    // Compacting after each seal of a backlog would take quadratic time.
    boolean hasBacklog = !pendingSeals.isEmpty();
    var digestByPath = new TreeMap<String, Digest>();
    for (Cut cut : next.seal().cuts()) {
      paths.addAll(
          getJournal(cut.journalId())
              .moveRange(
                  cut.index(), lastSealNumber, /* keepsOffsets= */ hasBacklog, digestByPath));
    }
    getJournal(JournalIds.DISPATCH).copyEntries(next.entryIndex(), sealFile);
    if (!hasBacklog) {
      for (JournalSpool journal : journals) {
        journal.compactFiles();
      }
    }
    return Optional.of(new SealedRange(next.seal(), paths, digestByPath));
  }

  private JournalSpool getJournal(int journalId) throws IOException {
    while (journals.size() <= journalId) {
      journals.add(new JournalSpool(storeDirectory, journals.size(), 0, epoch));
    }
    return journals.get(journalId);
  }
}
