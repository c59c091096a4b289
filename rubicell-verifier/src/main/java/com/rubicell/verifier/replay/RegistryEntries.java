package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.settlement.Registry;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Applies the registry files of a bundle or store in order. It advances by entry index and not by
 * file, because the registry digest does not cover which file holds an entry.
 */
final class RegistryEntries {
  private Registry registry = new Registry();
  private final Queue<StoredEntry> remainingEntries = new ArrayDeque<>();
  private Digest digest = Digest.ZERO;
  private OptionalLong closedPeriod = OptionalLong.empty();

  private record StoredEntry(String path, Entry entry) {}

  /** Reads the registry files of {@code registrySeals}, which ascend, and applies none yet. */
  RegistryEntries(SealedFileReader reader, List<Long> registrySeals) {
    for (long sealNumber : registrySeals) {
      String path = SealFiles.getRegistryPath(sealNumber);
      reader.readEntries(path).forEach(entry -> remainingEntries.add(new StoredEntry(path, entry)));
    }
  }

  /** Returns the registry as of {@code lastIndex}. A later call modifies the same instance. */
  Registry advanceToIndex(long lastIndex) {
    return applyEntries(takeEntries(lastIndex));
  }

  /**
   * Replaces the first call of {@link #advanceToIndex}, and decodes nothing that is in {@code
   * cache}.
   */
  void startAtIndex(long lastIndex, RegistryCache cache) {
    List<StoredEntry> entries = takeEntries(lastIndex);
    registry = cache.copyRegistry(digest, () -> applyEntries(entries));
  }

  private List<StoredEntry> takeEntries(long lastIndex) {
    var entries = new ArrayList<StoredEntry>();
    while (!remainingEntries.isEmpty()
        && remainingEntries.element().entry().header().index() <= lastIndex) {
      entries.add(remainingEntries.remove());
      digest = Registry.extendDigest(digest, entries.getLast().entry().header());
    }
    return entries;
  }

  private Registry applyEntries(List<StoredEntry> entries) {
    for (StoredEntry stored : entries) {
      Entry entry = stored.entry();
      try {
        DispatchEntry payload =
            DispatchEntry.decode(entry)
                .orElseThrow(() -> new FormatException("it is not a registry entry"));
        if (closedPeriod.isPresent()) {
          Registry.requireOpenPeriod(payload, closedPeriod.getAsLong());
          registry.requireTimeAfterPeriod(entry.header(), closedPeriod.getAsLong());
        }
        registry.applyPayload(entry.header(), payload);
      } catch (FormatException | IllegalArgumentException e) {
        throw new VerificationException(
            stored.path(),
            SealedFileReader.describeEntry(entry.header()) + ": " + e.getMessage(),
            e);
      }
    }
    return registry;
  }

  Registry getRegistry() {
    return registry;
  }

  /** Rejects each entry that is applied from now on and would change {@code period}. */
  void closePeriod(long period) {
    closedPeriod = OptionalLong.of(period);
  }

  /** Checks the applied entries against the registry digest of a carried state. */
  void checkDigest(Digest expectedDigest) {
    if (!digest.equals(expectedDigest)) {
      throw new VerificationException(
          SealFiles.DIRECTORY + "/*/registry.entries",
          String.format(
              Locale.ROOT,
              "an entry is missing or was altered: expected registry digest %s, but found %s",
              expectedDigest,
              digest));
    }
  }
}
