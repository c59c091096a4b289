package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.Archive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Copies each exclusion, restriction and revocation to the archive as soon as it commits, without
 * waiting for its seal. A restore that has lost every disk then still keeps every zone limit and
 * opt-out, dispatches no excluded battery, and admits no revoked certificate.
 *
 * <p>Each copy is named by its epoch, the preceding seal and its position after that seal. So all
 * settlers write the same objects.
 */
public final class UnsealedRestrictions {
  /** Bounds the requests with which one {@link #uploadRestrictions} reads earlier uploads back. */
  private static final int MAX_CHECK_COUNT = 4;

  private record Restriction(RestrictionIndex.Item item, Entry entry) {}

  private final Archive archive;
  private final int epoch;
  private final NodeId settler;
  private final Path temporaryFile;
  private final NavigableMap<Long, Restriction> waitingByIndex = new ConcurrentSkipListMap<>();

  /** In the order of their last check. Used only by the thread that uploads. */
  private final LinkedHashMap<Long, Restriction> uploadedByIndex = new LinkedHashMap<>();

  public UnsealedRestrictions(Archive archive, int epoch, NodeId settler, Path storeDirectory) {
    this.archive = archive;
    this.epoch = epoch;
    this.settler = settler;
    temporaryFile = storeDirectory.resolve("restriction.tmp");
  }

  static boolean isRestriction(Entry entry) {
    return RestrictionKind.classifyEntry(entry) == RestrictionKind.ARCHIVED;
  }

  /** Returns a listener for the entries of all journals after the cuts of seal {@code lastSeal}. */
  public Consumer<Entry> createListener(long lastSeal) {
    return new Consumer<>() {
      private long sealNumber = Math.max(0, lastSeal - 1);
      private int position;

      @Override
      public void accept(Entry entry) {
        if (entry.header().journalId() != JournalIds.DISPATCH) {
          return;
        }
        if (entry.header().type() == DispatchEntryType.SEAL.getNumber()) {
          sealNumber++;
          position = 0;
        } else if (sealNumber >= lastSeal && isRestriction(entry)) {
          var item = new RestrictionIndex.Item(sealNumber, ++position, entry.header().index());
          waitingByIndex.put(item.entryIndex(), new Restriction(item, entry));
        }
      }
    };
  }

  /**
   * Uploads the restrictions that listeners have received. Checks and repairs some of the earlier
   * ones that follow {@code lastArchivedSeal}.
   */
  public void uploadRestrictions(long lastArchivedSeal) throws IOException {
    while (!waitingByIndex.isEmpty()) {
      Map.Entry<Long, Restriction> waiting = waitingByIndex.firstEntry();
      if (waiting.getValue().item().sealNumber() >= lastArchivedSeal) {
        writeRestriction(waiting.getValue());
      }
      waitingByIndex.remove(waiting.getKey());
    }
    uploadedByIndex.values().removeIf(uploaded -> uploaded.item().sealNumber() < lastArchivedSeal);
    if (!uploadedByIndex.isEmpty()) {
      writeIndex(lastArchivedSeal);
    }
    for (Restriction uploaded : uploadedByIndex.values().stream().limit(MAX_CHECK_COUNT).toList()) {
      writeRestriction(uploaded);
    }
  }

  private void writeRestriction(Restriction restriction) throws IOException {
    RestrictionIndex.Item item = restriction.item();
    archive.ensureContent(
        RestrictionIndex.formatEntryPath(epoch, item.sealNumber(), item.position()),
        RecordCodec.of(Entry.class).encode(restriction.entry()),
        temporaryFile);
    uploadedByIndex.putLast(item.entryIndex(), restriction);
  }

  /** Keeps the items of an earlier process, since a listener starts at the last complete seal. */
  private void writeIndex(long lastArchivedSeal) throws IOException {
    List<RestrictionIndex.Item> items =
        Stream.concat(
                RestrictionIndex.readIndex(archive, epoch, settler).items().stream(),
                uploadedByIndex.values().stream().map(Restriction::item))
            .filter(item -> item.sealNumber() >= lastArchivedSeal)
            .distinct()
            .toList();
    archive.ensureContent(
        RestrictionIndex.formatPath(epoch, settler),
        new RestrictionIndex(items).encodeDocument(),
        temporaryFile);
  }
}
