package com.rubicell.node.restore;

import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.model.dispatch.Cut;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes a recovered journal to new replicas: a snapshot of its end, and the entries that settlers
 * may still need. The whole history need not fit on their disks.
 */
final class JournalRebuilder {
  /** A consensus type without payload, which every state machine and verifier ignores. */
  private static final int NO_OPERATION_TYPE = 15;

  private final RecoveredJournal journal;
  private final List<ReplicaSeeder> seeders;
  private final SnapshotBuilder builder;
  private Cut end;
  private long lastTerm = 1;
  private long lastTimeMillis;
  private @Nullable EntryHeader lastHeader;

  JournalRebuilder(RecoveredJournal journal, SnapshotBuilder builder, List<ReplicaSeeder> seeders) {
    this.journal = journal;
    this.builder = builder;
    this.seeders = seeders;
    end = journal.getSignedEnd();
  }

  /** Returns {@code entry} with another payload. */
  static Entry replacePayload(Entry entry, int type, long period, byte[] payload) {
    EntryHeader header = entry.header();
    return Entry.create(
        header.journalId(),
        header.index(),
        header.term(),
        header.timeMillis(),
        type,
        period,
        payload,
        header.previousHash());
  }

  /** Returns an entry without effect in place of {@code entry}. */
  static Entry annulEntry(Entry entry) {
    return replacePayload(entry, NO_OPERATION_TYPE, EntryHeader.NO_PERIOD, new byte[0]);
  }

  /**
   * Replays the journal from its newest usable snapshot, and returns that snapshot's index or 0.
   *
   * @param firstLogIndex the first entry to write to the replicas
   * @param lastUnchangedIndex the later entries pass through {@code editor}
   */
  long copyEntries(long firstLogIndex, long lastUnchangedIndex, UnaryOperator<Entry> editor)
      throws IOException {
    Optional<Snapshot> snapshot =
        journal.findSnapshot(Math.min(lastUnchangedIndex, journal.getLastContiguousIndex()));
    snapshot.ifPresent(builder::restoreSnapshot);
    long snapshotIndex = snapshot.map(present -> present.lastHeader().index()).orElse(0L);
    snapshot.ifPresent(present -> recordPosition(present.lastHeader()));
    Consumer<Entry> copier =
        stored -> {
          long index = stored.header().index();
          Entry entry =
              index <= journal.getSignedEnd().index()
                  ? stored
                  : linkEntry(index <= lastUnchangedIndex ? stored : editor.apply(stored));
          recordPosition(entry.header());
          if (index > snapshotIndex) {
            builder.applyEntry(entry);
          }
          if (index >= firstLogIndex) {
            writeEntry(entry);
          }
        };
    journal.readEntries(
        Math.max(1, Math.min(firstLogIndex, snapshotIndex)),
        snapshotIndex,
        stored -> {
          // Readings and later entries refer to dispatch entries by index, so a gap is filled.
          while (end.journalId() == JournalIds.DISPATCH
              && end.index() + 1 < stored.header().index()) {
            copier.accept(createNextEntry(NO_OPERATION_TYPE, lastTimeMillis, new byte[0]));
          }
          copier.accept(stored);
        });
    return snapshotIndex;
  }

  private void recordPosition(EntryHeader header) {
    lastTerm = header.term();
    lastTimeMillis = header.timeMillis();
  }

  private Entry createNextEntry(int type, long timeMillis, byte[] payload) {
    return Entry.create(
        end.journalId(),
        end.index() + 1,
        lastTerm,
        timeMillis,
        type,
        EntryHeader.NO_PERIOD,
        payload,
        end.hash());
  }

  void appendEntry(int type, long timeMillis, byte[] payload) {
    Entry entry = linkEntry(createNextEntry(type, timeMillis, payload));
    builder.applyEntry(entry);
    writeEntry(entry);
  }

  /** Ends the log with an entry at {@code timeMillis} and a snapshot, and makes it durable. */
  void finishReplicas(long timeMillis) throws IOException {
    // A replica's log must hold the last entry of its snapshot, and the recovered one may be lost.
    appendEntry(NO_OPERATION_TYPE, timeMillis, new byte[0]);
    var snapshot = new Snapshot(Objects.requireNonNull(lastHeader), builder.serializeState());
    if (journal.getJournalId() != JournalIds.DISPATCH) {
      // Without such a file a resent reading is journaled again, and settlement ignores it.
      for (String name : MeteringStateMachine.listSnapshotFiles(snapshot.state())) {
        journal
            .findIntervalFile(name, builder.getDisk())
            .ifPresent(content -> seeders.forEach(seeder -> seeder.addFile(name, content)));
      }
    }
    for (ReplicaSeeder seeder : seeders) {
      seeder.addSnapshot(snapshot);
      seeder.finish();
    }
  }

  /** Makes {@code entry} the next of the chain. It is unchanged if it already is. */
  private Entry linkEntry(Entry entry) {
    EntryHeader stored = entry.header();
    var header =
        new EntryHeader(
            stored.journalId(),
            end.index() + 1,
            stored.term(),
            stored.timeMillis(),
            stored.type(),
            stored.period(),
            stored.payloadLength(),
            stored.payloadHash(),
            end.hash());
    end = new Cut(header.journalId(), header.index(), header.computeHash());
    return new Entry(header, entry.payload());
  }

  private void writeEntry(Entry entry) {
    boolean startsLog = lastHeader == null || entry.header().index() != lastHeader.index() + 1;
    for (ReplicaSeeder seeder : seeders) {
      if (startsLog) {
        seeder.startLogAt(entry.header());
      }
      seeder.addEntry(entry);
    }
    lastHeader = entry.header();
  }
}
