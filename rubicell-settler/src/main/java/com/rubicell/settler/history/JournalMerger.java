package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.protocol.Digest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads one hash chain from several partial or damaged copies. Earlier sources take precedence. */
public final class JournalMerger {
  private final List<EntrySource> sources;
  private final Map<Long, Digest> knownHashByIndex;
  private final Set<String> usedSourceNames = new LinkedHashSet<>();
  private long lastIndex;
  private Digest lastHash = Digest.ZERO;
  private long commitIndex;

  /** The successor of an entry in {@code knownHashByIndex} must link to that hash. */
  public JournalMerger(List<EntrySource> sources, Map<Long, Digest> knownHashByIndex) {
    this.sources = sources;
    this.knownHashByIndex = knownHashByIndex;
  }

  /**
   * Returns the first intact copy of entry {@code index} that links to its predecessor. If the
   * predecessor is unknown, only a committed copy qualifies. Indexes must ascend from call to call.
   */
  public Optional<Entry> readEntry(long index) {
    Digest previousHash = index == lastIndex + 1 ? lastHash : knownHashByIndex.get(index - 1);
    for (EntrySource source : sources) {
      Optional<Entry> entry =
          source
              .reader()
              .apply(index)
              .filter(
                  copy ->
                      previousHash == null
                          ? source.isCommitted()
                          : copy.header().previousHash().equals(previousHash))
              .filter(Entry::isPayloadIntact);
      if (entry.isPresent()) {
        lastIndex = index;
        lastHash = entry.get().header().computeHash();
        commitIndex = source.isCommitted() ? index : commitIndex;
        usedSourceNames.add(source.name());
        return entry;
      }
    }
    return Optional.empty();
  }

  /** Returns the highest index that was read from a committed source, or 0. */
  public long getCommitIndex() {
    return commitIndex;
  }

  public List<String> listUsedSources() {
    return List.copyOf(usedSourceNames);
  }
}
