package com.rubicell.settler.history;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A file of consecutive headers, any of which may be damaged. A header is intact if its successor
 * has its hash. Nothing in the file confirms the last one.
 */
final class StoredHeaders {
  static final StoredHeaders EMPTY = new StoredHeaders(List.of());

  private static final int PAYLOAD_LENGTH_OFFSET = 44;

  private final List<EntryHeader> headers;
  private final BitSet intactPositions = new BitSet();
  private final long firstIndex;
  private final boolean isFirstIndexConfirmed;

  private StoredHeaders(List<EntryHeader> decodedHeaders) {
    Optional<Map.Entry<Long, Long>> countOfFirstIndex =
        IntStream.range(0, decodedHeaders.size())
            .mapToObj(position -> decodedHeaders.get(position).index() - position)
            .filter(index -> index > 0)
            .collect(Collectors.groupingBy(index -> index, Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue());
    firstIndex = countOfFirstIndex.map(Map.Entry::getKey).orElse(1L);
    isFirstIndexConfirmed = countOfFirstIndex.map(Map.Entry::getValue).orElse(0L) > 1;
    headers = new ArrayList<>(decodedHeaders);
    // A power loss leaves zeros at the end.
    while (!headers.isEmpty()
        && headers.getLast().index() != getLastIndex()
        && !(headers.size() > 1 && confirmHeader(headers.size() - 2))) {
      headers.removeLast();
    }
    for (int position = 0; position < headers.size(); position++) {
      intactPositions.set(position, position == headers.size() - 1 || confirmHeader(position));
    }
  }

  static StoredHeaders readHeaders(InputStream input) throws IOException {
    var headers = new ArrayList<EntryHeader>();
    for (byte[] bytes = input.readNBytes(EntryHeader.BYTES);
        bytes.length == EntryHeader.BYTES;
        bytes = input.readNBytes(EntryHeader.BYTES)) {
      // A header that decode would refuse still confirms its predecessor.
      ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
      buffer
          .putInt(0, EntryHeader.FORMAT_VERSION)
          .putInt(PAYLOAD_LENGTH_OFFSET, buffer.getInt(PAYLOAD_LENGTH_OFFSET) & Integer.MAX_VALUE);
      headers.add(EntryHeader.decode(bytes, 0));
    }
    return new StoredHeaders(headers);
  }

  /** Also repairs the successor, if only its {@code previousHash} is damaged. */
  private boolean confirmHeader(int position) {
    Digest hash = headers.get(position).computeHash();
    EntryHeader next = headers.get(position + 1);
    if (next.previousHash().equals(hash)) {
      return true;
    }
    var repaired =
        new EntryHeader(
            next.journalId(),
            next.index(),
            next.term(),
            next.timeMillis(),
            next.type(),
            next.period(),
            next.payloadLength(),
            next.payloadHash(),
            hash);
    boolean isRepaired =
        position + 2 < headers.size()
            && headers.get(position + 2).previousHash().equals(repaired.computeHash());
    if (isRepaired) {
      headers.set(position + 1, repaired);
    }
    return isRepaired;
  }

  /** Returns every header, intact or not. */
  List<EntryHeader> listHeaders() {
    return headers;
  }

  int computePosition(long index) {
    return (int) (index - firstIndex);
  }

  long getLastIndex() {
    return headers.isEmpty() ? 0 : firstIndex + headers.size() - 1;
  }

  /** Returns the last index, if two headers agree on it. One alone may have a damaged index. */
  long getLastProvenIndex() {
    return isFirstIndexConfirmed ? getLastIndex() : 0;
  }

  boolean hasDamageBefore(long index) {
    return intactPositions.nextClearBit(0) < computePosition(index);
  }

  /** Returns empty if the header is absent or damaged. */
  Optional<EntryHeader> findHeader(long index) {
    return index < firstIndex
            || index > getLastIndex()
            || !intactPositions.get(computePosition(index))
        ? Optional.empty()
        : Optional.of(headers.get(computePosition(index)))
            .filter(header -> header.index() == index);
  }
}
