package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.protocol.Digest;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one hash chain from several partial or damaged copies. Earlier sources take precedence. */
public final class JournalMerger {
  private final List<EntrySource> sources;
  private final Map<Long, Digest> knownHashByIndex;
  private final Set<String> usedSourceNames = new LinkedHashSet<>();
  private final Set<EntrySource> forkedSources = new HashSet<>();
  private long lastIndex;
  private long lastTerm;
  private Digest lastHash = Digest.ZERO;
  private long commitIndex;

  /** The successor of an entry in {@code knownHashByIndex} must link to that hash. */
  public JournalMerger(List<EntrySource> sources, Map<Long, Digest> knownHashByIndex) {
    this.sources = sources;
    this.knownHashByIndex = knownHashByIndex;
  }

  /**
   * Returns the first intact copy of entry {@code index} that links to its predecessor. If the
   * predecessor is unknown, only a committed copy or one up to {@link EntrySource#lastStoredIndex}
   * qualifies, from a source that has not shown another chain. Indexes must ascend from call to
   * call.
   */
  public Optional<Entry> readEntry(long index) {
    Digest previousHash = index == lastIndex + 1 ? lastHash : knownHashByIndex.get(index - 1);
    for (EntrySource source : sources) {
      Optional<Entry> entry =
          source
              .reader()
              .apply(index)
              .filter(copy -> continuesChain(source, copy, previousHash))
              .filter(Entry::isPayloadIntact);
      if (entry.isPresent()) {
        lastIndex = index;
        lastTerm = entry.get().header().term();
        lastHash = entry.get().header().computeHash();
        commitIndex = source.isCommitted() ? index : commitIndex;
        usedSourceNames.add(source.name());
        return entry;
      }
    }
    return Optional.empty();
  }

  private boolean continuesChain(EntrySource source, Entry entry, @Nullable Digest previousHash) {
    if (previousHash == null) {
      boolean mayBeAcknowledged =
          entry.header().index() <= source.lastStoredIndex() && entry.header().term() >= lastTerm;
      return (source.isCommitted() || mayBeAcknowledged) && !forkedSources.contains(source);
    }
    boolean isLinked = entry.header().previousHash().equals(previousHash);
    if (!isLinked) {
      forkedSources.add(source);
    }
    return isLinked;
  }

  /** Returns whether a source that has not shown another chain reaches {@code index}. */
  public boolean hasStoredIndex(long index) {
    return sources.stream()
        .anyMatch(source -> index <= source.lastStoredIndex() && !forkedSources.contains(source));
  }

  /** Returns the highest index that was read from a committed source, or 0. */
  public long getCommitIndex() {
    return commitIndex;
  }

  public List<String> listUsedSources() {
    return List.copyOf(usedSourceNames);
  }
}
