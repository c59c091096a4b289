package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one hash chain from several partial or damaged copies. Earlier sources take precedence. */
public final class JournalMerger {
  private record Copy(EntrySource source, Entry entry) {}

  private final List<EntrySource> sources;
  private final Map<Long, Digest> knownHashByIndex;
  private final Set<String> usedSourceNames = new LinkedHashSet<>();
  private final Set<EntrySource> forkedSources = new HashSet<>();
  private long lastIndex;
  private long lastTerm;
  private long lastTimeMillis;
  private Digest lastHash = Digest.ZERO;
  private long commitIndex;

  /** An entry in {@code knownHashByIndex} must have that hash, and its successor link to it. */
  public JournalMerger(List<EntrySource> sources, Map<Long, Digest> knownHashByIndex) {
    this.sources = sources;
    this.knownHashByIndex = knownHashByIndex;
  }

  /**
   * Returns the first intact copy of entry {@code index} that links to its predecessor. If the
   * predecessor is unknown, only a committed copy or one up to {@link EntrySource#lastStoredIndex}
   * qualifies, from a source that has not shown another chain. A confirmed header takes precedence
   * over one that is not. Indexes must ascend from call to call.
   */
  public Optional<Entry> readEntry(long index) {
    Digest previousHash = index == lastIndex + 1 ? lastHash : knownHashByIndex.get(index - 1);
    Digest knownHash = knownHashByIndex.get(index);
    var unconfirmedCopies = new ArrayList<Copy>();
    for (EntrySource source : sources) {
      Entry entry =
          source
              .reader()
              .apply(index)
              .filter(copy -> continuesChain(source, copy, previousHash))
              .filter(copy -> knownHash == null || copy.header().computeHash().equals(knownHash))
              .filter(Entry::isPayloadIntact)
              // A payload that matches its header shows which entry is committed.
              .filter(
                  copy ->
                      unconfirmedCopies.isEmpty()
                          || Arrays.equals(
                              copy.payload(), unconfirmedCopies.getFirst().entry().payload()))
              .orElse(null);
      if (entry != null && index == source.unconfirmedIndex()) {
        unconfirmedCopies.add(new Copy(source, entry));
      } else if (entry != null) {
        commitIndex = unconfirmedCopies.isEmpty() ? commitIndex : index;
        return Optional.of(recordCopy(new Copy(source, entry)));
      }
    }
    return selectByMajority(unconfirmedCopies).map(this::recordCopy);
  }

  /** Returns empty, so that the entry counts as lost, if no header has a majority. */
  private Optional<Copy> selectByMajority(List<Copy> copies) {
    List<EntryHeader> headers =
        copies.stream()
            .map(copy -> copy.entry().header())
            .filter(header -> header.term() >= lastTerm && header.timeMillis() >= lastTimeMillis)
            .toList();
    return copies.stream()
        .filter(copy -> 2 * Collections.frequency(headers, copy.entry().header()) > headers.size())
        .findFirst();
  }

  private Entry recordCopy(Copy copy) {
    EntryHeader header = copy.entry().header();
    lastIndex = header.index();
    lastTerm = header.term();
    lastTimeMillis = header.timeMillis();
    lastHash = header.computeHash();
    commitIndex = copy.source().isCommitted() ? lastIndex : commitIndex;
    usedSourceNames.add(copy.source().name());
    return copy.entry();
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
