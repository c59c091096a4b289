package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.ListableSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The restrictions of one epoch that {@link UnsealedRestrictions} archived after a seal.
 *
 * @param entries those with an intact copy, in order
 * @param lostIndexByPath the entry index of each other one, or {@link Long#MAX_VALUE} if unknown
 */
public record ArchivedRestrictions(List<Entry> entries, Map<String, Long> lostIndexByPath) {
  public static ArchivedRestrictions readRestrictions(
      List<ListableSource> archives, List<NodeId> settlers, int epoch, long sealNumber)
      throws IOException {
    var indexByPath = new TreeMap<String, Long>();
    for (ListableSource archive : archives) {
      RestrictionIndex.listEntryPaths(archive, epoch, sealNumber)
          .forEach(path -> indexByPath.putIfAbsent(path, Long.MAX_VALUE));
      for (NodeId settler : settlers) {
        for (RestrictionIndex.Item item :
            RestrictionIndex.readIndex(archive, epoch, settler).items()) {
          if (item.sealNumber() >= sealNumber) {
            indexByPath.put(
                RestrictionIndex.formatEntryPath(epoch, item.sealNumber(), item.position()),
                item.entryIndex());
          }
        }
      }
    }
    var entryByIndex = new TreeMap<Long, Entry>();
    for (ListableSource archive : archives) {
      for (String path : List.copyOf(indexByPath.keySet())) {
        Optional<Entry> entry = archive.readFile(path).flatMap(ArchivedRestrictions::decodeEntry);
        if (entry.isPresent()) {
          entryByIndex.put(entry.get().header().index(), entry.get());
          indexByPath.remove(path);
        }
      }
    }
    return new ArchivedRestrictions(List.copyOf(entryByIndex.values()), indexByPath);
  }

  private static Optional<Entry> decodeEntry(byte[] content) {
    try {
      return Optional.of(RecordCodec.of(Entry.class).decode(content))
          .filter(Entry::isPayloadIntact)
          .filter(UnsealedRestrictions::isRestriction);
    } catch (FormatException _) {
      return Optional.empty();
    }
  }
}
