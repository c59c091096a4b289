package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.Archive;
import com.rubicell.settler.archive.FileSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * Copies each exclusion and revocation to the archive as soon as it commits, without waiting for
 * its seal. A restore that has lost every disk then still dispatches no excluded battery, and
 * admits no revoked certificate.
 *
 * <p>Each copy is named by its epoch, the preceding seal and its position after that seal. So all
 * settlers write the same objects, and a restore finds them without listing a bucket.
 */
public final class UnsealedRestrictions {
  /** How many seals a restore searches after the last signed one; a working archive lags by one. */
  private static final int SEARCHED_SEAL_COUNT = 64;

  private final Archive archive;
  private final int epoch;
  private final NavigableMap<Long, Map.Entry<String, Entry>> waitingByIndex =
      new ConcurrentSkipListMap<>();

  public UnsealedRestrictions(Archive archive, int epoch) {
    this.archive = archive;
    this.epoch = epoch;
  }

  /** Returns the restrictions of {@code epoch} that follow seal {@code sealNumber}, in order. */
  public static List<Entry> readRestrictions(List<FileSource> archives, int epoch, long sealNumber)
      throws IOException {
    var entryByIndex = new TreeMap<Long, Entry>();
    for (FileSource archive : archives) {
      for (long number = sealNumber; number < sealNumber + SEARCHED_SEAL_COUNT; number++) {
        for (int position = 1; archive.hasFile(formatPath(epoch, number, position)); position++) {
          Entry entry = readEntry(archive, formatPath(epoch, number, position));
          entryByIndex.put(entry.header().index(), entry);
        }
      }
    }
    return List.copyOf(entryByIndex.values());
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
          waitingByIndex.put(
              entry.header().index(), Map.entry(formatPath(epoch, sealNumber, ++position), entry));
        }
      }
    };
  }

  /** Uploads the restrictions that listeners have received. */
  public void uploadRestrictions() throws IOException {
    while (!waitingByIndex.isEmpty()) {
      Map.Entry<String, Entry> waiting = waitingByIndex.firstEntry().getValue();
      archive.createFile(waiting.getKey(), RecordCodec.of(Entry.class).encode(waiting.getValue()));
      waitingByIndex.remove(waiting.getValue().header().index());
    }
  }

  private static Entry readEntry(FileSource archive, String path) throws IOException {
    String message =
        path
            + " in "
            + archive
            + " is damaged; repair it, or remove it and repeat that exclusion or revocation";
    try {
      return archive
          .readFile(path)
          .map(RecordCodec.of(Entry.class)::decode)
          .filter(Entry::isPayloadIntact)
          .filter(UnsealedRestrictions::isRestriction)
          .orElseThrow(() -> new IOException(message));
    } catch (FormatException e) {
      throw new IOException(message, e);
    }
  }

  private static boolean isRestriction(Entry entry) {
    int type = entry.header().type();
    return type == DispatchEntryType.REVOCATION.getNumber()
        || (type == DispatchEntryType.BATTERY_EXCLUSION.getNumber()
            && RecordCodec.of(BatteryExclusion.class).decode(entry.payload()).excluded());
  }

  private static String formatPath(int epoch, long sealNumber, int position) {
    return "restrictions/" + epoch + "-" + sealNumber + "-" + position + ".entry";
  }
}
