package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.protocol.FormatException;
import com.rubicell.settler.archive.FileSource;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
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
 * period. A damaged payload costs only its own entry. A read error is an {@link
 * UncheckedIOException}.
 */
final class StoredRange {
  static final StoredRange EMPTY = new StoredRange(_ -> Optional.empty(), List.of(), _ -> "");

  /** A backlog can interleave more periods than a process may have open files. */
  private static final int MAX_OPEN_FILE_COUNT = 64;

  private record OpenFile(InputStream input, long offset) {}

  private final FileSource store;
  private final List<EntryHeader> headers;
  private final LongFunction<String> payloadsPathOfPeriod;
  private final long[] payloadOffsets;
  private final Map<Long, Long> fileBytesByPeriod = new HashMap<>();
  private final LinkedHashMap<Long, OpenFile> openFileByPeriod = new LinkedHashMap<>();
  private final Set<Long> absentPeriods = new HashSet<>();

  private StoredRange(
      FileSource store, List<EntryHeader> headers, LongFunction<String> payloadsPathOfPeriod) {
    this.store = store;
    this.headers = headers;
    this.payloadsPathOfPeriod = payloadsPathOfPeriod;
    payloadOffsets = new long[headers.size()];
    for (int i = 0; i < headers.size(); i++) {
      EntryHeader header = headers.get(i);
      payloadOffsets[i] = fileBytesByPeriod.getOrDefault(header.period(), 0L);
      fileBytesByPeriod.put(header.period(), payloadOffsets[i] + header.payloadLength());
    }
  }

  /** Reads the headers up to the first that is torn or breaks the hash chain. */
  static StoredRange openRange(
      FileSource store, String headersPath, LongFunction<String> payloadsPathOfPeriod) {
    var headers = new ArrayList<EntryHeader>();
    try (InputStream input =
        new BufferedInputStream(
            store.openFile(headersPath).orElseGet(InputStream::nullInputStream))) {
      for (byte[] bytes = input.readNBytes(EntryHeader.BYTES);
          bytes.length > 0;
          bytes = input.readNBytes(EntryHeader.BYTES)) {
        EntryHeader header = EntryHeader.decode(bytes, 0);
        if (!headers.isEmpty() && !header.previousHash().equals(headers.getLast().computeHash())) {
          // Either of the two headers may be the damaged one.
          headers.removeLast();
          break;
        }
        headers.add(header);
      }
    } catch (FormatException _) {
      // The entries from here on are absent from this copy.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new StoredRange(store, headers, payloadsPathOfPeriod);
  }

  /** Returns this range, or an empty one if it has another entry than {@code cut} at that index. */
  StoredRange checkCut(Cut cut) {
    return findHeader(cut.index())
            .filter(header -> !header.computeHash().equals(cut.hash()))
            .isPresent()
        ? EMPTY
        : this;
  }

  long getLastIndex() {
    return headers.isEmpty() ? 0 : headers.getFirst().index() + headers.size() - 1;
  }

  Optional<Entry> readEntry(long index) {
    return findHeader(index)
        .flatMap(header -> readPayload(header).map(payload -> new Entry(header, payload)));
  }

  Optional<EntryHeader> findHeader(long index) {
    return headers.isEmpty() || index < headers.getFirst().index() || index > getLastIndex()
        ? Optional.empty()
        : Optional.of(headers.get(computePosition(index)))
            .filter(header -> header.index() == index);
  }

  private int computePosition(long index) {
    return (int) (index - headers.getFirst().index());
  }

  private Optional<byte[]> readPayload(EntryHeader header) {
    if (header.payloadLength() == 0) {
      return Optional.of(new byte[0]);
    }
    long period = header.period();
    long offset = payloadOffsets[computePosition(header.index())];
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
