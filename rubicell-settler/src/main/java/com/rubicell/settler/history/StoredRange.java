package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.settler.archive.FileSource;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Consecutive entries that are stored as one file of headers and a file of payloads for each
 * period. A damaged header or payload usually costs only its own entry. A read error is an {@link
 * UncheckedIOException}.
 */
final class StoredRange {
  static final StoredRange EMPTY =
      new StoredRange(_ -> Optional.empty(), StoredHeaders.EMPTY, _ -> "");

  /** A backlog can interleave more periods than a process may have open files. */
  private static final int MAX_OPEN_FILE_COUNT = 64;

  private record OpenFile(InputStream input, long offset) {}

  private final FileSource store;
  private final StoredHeaders headers;
  private final LongFunction<String> payloadsPathOfPeriod;
  private final long[] payloadOffsets;
  private final Map<Long, Long> fileBytesByPeriod = new HashMap<>();
  private final LinkedHashMap<Long, OpenFile> openFileByPeriod = new LinkedHashMap<>();
  private final Set<Long> absentPeriods = new HashSet<>();

  /** The file's size minus {@link #fileBytesByPeriod}, which a damaged header makes wrong. */
  private final Map<Long, Long> surplusBytesByPeriod = new HashMap<>();

  /** The periods whose last intact payload was found from the end of their file. */
  private final Set<Long> shiftedPeriods = new HashSet<>();

  private StoredRange(
      FileSource store, StoredHeaders headers, LongFunction<String> payloadsPathOfPeriod) {
    this.store = store;
    this.headers = headers;
    this.payloadsPathOfPeriod = payloadsPathOfPeriod;
    payloadOffsets = new long[headers.listHeaders().size()];
    for (int i = 0; i < payloadOffsets.length; i++) {
      EntryHeader header = headers.listHeaders().get(i);
      payloadOffsets[i] = fileBytesByPeriod.getOrDefault(header.period(), 0L);
      fileBytesByPeriod.put(header.period(), payloadOffsets[i] + header.payloadLength());
    }
  }

  static StoredRange openRange(
      FileSource store, String headersPath, LongFunction<String> payloadsPathOfPeriod) {
    try (InputStream input =
        new BufferedInputStream(
            store.openFile(headersPath).orElseGet(InputStream::nullInputStream))) {
      return new StoredRange(store, StoredHeaders.readHeaders(input), payloadsPathOfPeriod);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false if the entry after {@code cut} is intact here, and has another predecessor. */
  boolean mayFollowCut(Cut cut) {
    return findHeader(cut.index() + 1)
        .map(header -> header.previousHash().equals(cut.hash()))
        .orElse(headers.computePosition(cut.index() + 1) == 0 || getLastProvenIndex() == 0);
  }

  /** Returns this range, or an empty one if it has another entry at or after {@code cut}. */
  StoredRange checkCut(Cut cut) {
    return getLastIndex() > cut.index()
            || findHeader(cut.index())
                .filter(header -> !header.computeHash().equals(cut.hash()))
                .isPresent()
        ? EMPTY
        : this;
  }

  long getLastIndex() {
    return headers.getLastIndex();
  }

  /** See {@link StoredHeaders#getLastProvenIndex}. */
  long getLastProvenIndex() {
    return headers.getLastProvenIndex();
  }

  /** See {@link StoredHeaders#getUnconfirmedIndex}. */
  long getUnconfirmedIndex() {
    return headers.getUnconfirmedIndex();
  }

  Optional<Entry> readEntry(long index) {
    return findHeader(index).map(header -> new Entry(header, findPayload(header)));
  }

  Optional<EntryHeader> findLastIntactHeader() {
    try {
      return headers.listHeaders().reversed().stream()
          .filter(header -> readEntry(header.index()).filter(Entry::isPayloadIntact).isPresent())
          .findFirst();
    } finally {
      closeFiles();
    }
  }

  Optional<EntryHeader> findHeader(long index) {
    return headers.findHeader(index);
  }

  /**
   * Returns other bytes if the payload is absent or damaged. After a damaged header, its offset may
   * follow only from the end of its file.
   */
  private byte[] findPayload(EntryHeader header) {
    long period = header.period();
    long offset = payloadOffsets[headers.computePosition(header.index())];
    boolean isShifted = shiftedPeriods.contains(period);
    byte[] payload =
        readPayload(header, offset + (isShifted ? getSurplusBytes(period) : 0)).orElse(new byte[0]);
    if (isShifted
        || !headers.hasDamageBefore(header.index())
        || new Entry(header, payload).isPayloadIntact()
        || getSurplusBytes(period) == 0) {
      return payload;
    }
    Optional<byte[]> shifted =
        readPayload(header, offset + getSurplusBytes(period))
            .filter(bytes -> new Entry(header, bytes).isPayloadIntact());
    shifted.ifPresent(_ -> shiftedPeriods.add(period));
    return shifted.orElse(payload);
  }

  private long getSurplusBytes(long period) {
    return surplusBytesByPeriod.computeIfAbsent(
        period,
        _ -> {
          try (InputStream input =
              store
                  .openFile(payloadsPathOfPeriod.apply(period))
                  .orElseGet(InputStream::nullInputStream)) {
            return input.transferTo(OutputStream.nullOutputStream())
                - fileBytesByPeriod.getOrDefault(period, 0L);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private Optional<byte[]> readPayload(EntryHeader header, long offset) {
    if (header.payloadLength() == 0) {
      return Optional.of(new byte[0]);
    }
    if (offset < 0) {
      return Optional.empty();
    }
    long period = header.period();
    if (openFileByPeriod.containsKey(period) && openFileByPeriod.get(period).offset() > offset) {
      closeFile(period);
    }
    try {
      if (!openFileByPeriod.containsKey(period) && !absentPeriods.contains(period)) {
        store
            .openFile(payloadsPathOfPeriod.apply(period))
            .ifPresentOrElse(
                input ->
                    openFileByPeriod.put(period, new OpenFile(new BufferedInputStream(input), 0)),
                () -> absentPeriods.add(period));
      }
      OpenFile file = openFileByPeriod.get(period);
      if (file == null) {
        return Optional.empty();
      }
      file.input().skipNBytes(offset - file.offset());
      byte[] payload = file.input().readNBytes(header.payloadLength());
      long endOffset = offset + header.payloadLength();
      openFileByPeriod.putLast(period, new OpenFile(file.input(), endOffset));
      if (endOffset == fileBytesByPeriod.getOrDefault(period, 0L)) {
        closeFile(period);
      } else if (openFileByPeriod.size() > MAX_OPEN_FILE_COUNT) {
        closeFile(openFileByPeriod.firstEntry().getKey());
      }
      return Optional.of(payload);
    } catch (EOFException _) {
      closeFile(period);
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void closeFiles() {
    List.copyOf(openFileByPeriod.keySet()).forEach(this::closeFile);
  }

  private void closeFile(long period) {
    OpenFile file = openFileByPeriod.remove(period);
    try {
      if (file != null) {
        file.input().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
