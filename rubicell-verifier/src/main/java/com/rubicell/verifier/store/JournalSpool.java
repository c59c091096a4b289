package com.rubicell.verifier.store;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One journal's entries after the last completed cut, with the payloads separated by period. */
final class JournalSpool {
  private final Path storeDirectory;
  private final int journalId;
  private final int epoch;
  private final RetainedSpool retained;
  private final SpoolFile headers;
  private final Map<Long, SpoolFile> payloadsByPeriod = new TreeMap<>();

  /** Has all of a period's payloads after the cut, unless it lacks that period. */
  private final Map<Long, PrefixHasher> hasherByPeriod = new TreeMap<>();

  private long cutIndex;
  private long lastIndex;
  private byte[] trailer = new byte[0];
  private boolean hasWrittenEpoch;
  private boolean hasSkippedEntries;

  JournalSpool(Path storeDirectory, int journalId, long cutIndex, int epoch) throws IOException {
    this.storeDirectory = storeDirectory;
    this.journalId = journalId;
    this.epoch = epoch;
    this.retained = new RetainedSpool(storeDirectory, journalId);
    this.headers = new SpoolFile(storeDirectory.resolve(SpoolPaths.getHeadersPath(journalId)));
    this.cutIndex = cutIndex;
    this.lastIndex = cutIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getCutIndex() {
    return cutIndex;
  }

  /** Opens the headers of the entries above {@code afterIndex}, of which there is at least one. */
  InputStream openHeaders(long afterIndex) throws IOException {
    InputStream input = headers.openStream();
    input.skipNBytes((afterIndex - cutIndex) * EntryHeader.BYTES);
    return new BufferedInputStream(input);
  }

  long getSubscriptionIndex(SpoolBudget budget) throws IOException {
    return Math.max(lastIndex + 1, retained.findAwaitedIndex(budget, epoch).orElse(0));
  }

  boolean skipEntry(EntryHeader header, SpoolBudget budget) throws IOException {
    if (getSubscriptionIndex(budget) > lastIndex + 1) {
      retained.recordDelivery(header);
      hasSkippedEntries = true;
    } else if (header.index() == lastIndex + 1) {
      hasSkippedEntries = false;
    }
    return hasSkippedEntries;
  }

  void appendEntry(Entry entry, SpoolBudget budget) throws IOException {
    if (entry.header().index() != lastIndex + 1) {
      throw new IllegalArgumentException(
          "expected index "
              + (lastIndex + 1)
              + " of journal "
              + journalId
              + ", but got "
              + entry.header().index());
    }
    retained.ensureSpace(budget);
    // Not in the constructor, because a full disk has space only once the retained copy is deleted.
    if (!hasWrittenEpoch) {
      Files.write(
          storeDirectory.resolve(SpoolPaths.getEpochPath(journalId)),
          SpoolEpoch.encodeEpoch(epoch));
      hasWrittenEpoch = true;
    }
    trailer = SpoolTrailer.encodeTrailer(entry.header());
    headers.appendBytes(
        ByteBuffer.allocate(EntryHeader.BYTES + trailer.length)
            .put(entry.header().encode())
            .put(trailer)
            .array(),
        EntryHeader.BYTES);
    if (entry.payload().length > 0) {
      appendPayload(entry.header().period(), entry.payload());
    }
    lastIndex++;
    retained.recordDelivery(entry.header());
  }

  private void appendPayload(long period, byte[] payload) throws IOException {
    if (getPayloads(period).isEmpty()) {
      hasherByPeriod.put(period, new PrefixHasher());
    }
    getPayloads(period).appendBytes(payload);
    PrefixHasher hasher = hasherByPeriod.get(period);
    if (hasher != null) {
      hasher.write(payload);
    }
  }

  /**
   * Moves the entries up to {@code newCutIndex} into the seal's files, and returns their paths. A
   * restore computes each payload's offset from the headers before it, so the caller must either
   * pass {@code keepsOffsets} or call {@link #compactFiles} next.
   *
   * @param digestByPath receives the digests that are known without reading a whole file
   */
  List<String> moveRange(
      long newCutIndex, long sealNumber, boolean keepsOffsets, Map<String, Digest> digestByPath)
      throws IOException {
    if (newCutIndex == cutIndex) {
      return List.of();
    }
    var byteCountByPeriod = new TreeMap<Long, Long>();
    try (InputStream input = openHeaders(cutIndex)) {
      for (long index = cutIndex; index < newCutIndex; index++) {
        EntryHeader header = EntryHeader.decode(input.readNBytes(EntryHeader.BYTES), 0);
        if (header.payloadLength() > 0) {
          byteCountByPeriod.merge(header.period(), (long) header.payloadLength(), Long::sum);
        }
      }
    }
    var paths = new ArrayList<>(List.of(SealFiles.getHeadersPath(sealNumber, journalId)));
    long headerBytes = (newCutIndex - cutIndex) * EntryHeader.BYTES;
    if (keepsOffsets) {
      headers.copyPrefix(headerBytes, storeDirectory.resolve(paths.getLast()));
    } else {
      headers.movePrefix(
          headerBytes, storeDirectory.resolve(paths.getLast()), /* keepsOffsets= */ false);
    }
    for (Map.Entry<Long, Long> period : byteCountByPeriod.entrySet()) {
      paths.add(SealFiles.getPayloadsPath(sealNumber, journalId, period.getKey()));
      Path file = storeDirectory.resolve(paths.getLast());
      SpoolFile payloads = getPayloads(period.getKey());
      payloads.movePrefix(period.getValue(), file, keepsOffsets);
      PrefixHasher hasher = hasherByPeriod.remove(period.getKey());
      if (hasher != null) {
        digestByPath.put(paths.getLast(), hasher.computeDigest(file));
      }
      // Hashing the remainder after each seal of a backlog would take quadratic time.
      if (!keepsOffsets && !payloads.isEmpty()) {
        hasherByPeriod.put(period.getKey(), new PrefixHasher());
        try (InputStream remainder = payloads.openStream()) {
          remainder.transferTo(hasherByPeriod.get(period.getKey()));
        }
      }
    }
    cutIndex = newCutIndex;
    return paths;
  }

  /** Makes every file start at the cut. */
  void compactFiles() throws IOException {
    headers.compactFile();
    if (!headers.isEmpty()) {
      headers.appendBytes(trailer, /* byteCount= */ 0);
    }
    for (SpoolFile payloads : payloadsByPeriod.values()) {
      payloads.compactFile();
    }
    payloadsByPeriod.values().removeIf(SpoolFile::isEmpty);
  }

  /** Copies the entries after the cut, up to {@code endIndex}, as headers followed by payloads. */
  void copyEntries(long endIndex, Path destination) throws IOException {
    Path temporaryFile =
        storeDirectory.resolve(SpoolPaths.DIRECTORY).resolve(journalId + ".entries");
    try (var entries =
            new RangeReader(headers.openStream(), period -> getPayloads(period).openStream());
        OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile))) {
      for (long index = cutIndex; index < endIndex; index++) {
        Entry entry = entries.readEntry();
        output.write(entry.header().encode());
        output.write(entry.payload());
      }
    }
    Files.move(temporaryFile, destination, StandardCopyOption.ATOMIC_MOVE);
  }

  SpoolFile getPayloads(long period) {
    return payloadsByPeriod.computeIfAbsent(
        period,
        _ -> new SpoolFile(storeDirectory.resolve(SpoolPaths.getPayloadsPath(journalId, period))));
  }
}
