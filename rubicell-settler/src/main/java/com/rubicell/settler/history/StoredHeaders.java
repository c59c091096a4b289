package com.rubicell.settler.history;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.store.SpoolTrailer;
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
 * has its hash. Only a {@link SpoolTrailer} can confirm the last one.
 */
final class StoredHeaders {
  static final StoredHeaders EMPTY = new StoredHeaders(List.of(), Optional.empty());

  private static final int PAYLOAD_LENGTH_OFFSET = 44;

  private final List<EntryHeader> headers;
  private final BitSet intactPositions = new BitSet();
  private final long firstIndex;
  private final boolean isFirstIndexConfirmed;
  private final boolean hasTrailer;

  private StoredHeaders(List<EntryHeader> decodedHeaders, Optional<SpoolTrailer> trailer) {
    hasTrailer = trailer.isPresent();
    Optional<Map.Entry<Long, Long>> countOfFirstIndex =
        IntStream.range(0, decodedHeaders.size())
            .mapToObj(position -> decodedHeaders.get(position).index() - position)
            .filter(index -> index > 0)
            .collect(Collectors.groupingBy(index -> index, Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue());
    firstIndex =
        trailer
            .map(end -> end.lastIndex() - decodedHeaders.size() + 1)
            .or(() -> countOfFirstIndex.map(Map.Entry::getKey))
            .orElse(1L);
    isFirstIndexConfirmed = hasTrailer || countOfFirstIndex.map(Map.Entry::getValue).orElse(0L) > 1;
    headers = new ArrayList<>(decodedHeaders);
    // A power loss leaves zeros at the end.
    while (!hasTrailer
        && !headers.isEmpty()
        && headers.getLast().index() != getLastIndex()
        && !(headers.size() > 1 && confirmHeader(headers.size() - 2, trailer))) {
      headers.removeLast();
    }
    for (int position = 0; position < headers.size(); position++) {
      intactPositions.set(
          position,
          position < headers.size() - 1
              ? confirmHeader(position, trailer)
              : trailer.isEmpty()
                  || trailer.get().lastHash().equals(headers.getLast().computeHash()));
    }
  }

  static StoredHeaders readHeaders(InputStream input) throws IOException {
    var headers = new ArrayList<EntryHeader>();
    byte[] bytes = input.readNBytes(EntryHeader.BYTES);
    for (; bytes.length == EntryHeader.BYTES; bytes = input.readNBytes(EntryHeader.BYTES)) {
      // A header that decode would refuse still confirms its predecessor.
      ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
      buffer
          .putInt(0, EntryHeader.FORMAT_VERSION)
          .putInt(PAYLOAD_LENGTH_OFFSET, buffer.getInt(PAYLOAD_LENGTH_OFFSET) & Integer.MAX_VALUE);
      headers.add(EntryHeader.decode(bytes, 0));
    }
    return new StoredHeaders(headers, SpoolTrailer.decodeTrailer(bytes));
  }

  /** Also repairs the successor, if only its {@code previousHash} is damaged. */
  private boolean confirmHeader(int position, Optional<SpoolTrailer> trailer) {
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
    Optional<Digest> confirmedHash =
        position + 2 < headers.size()
            ? Optional.of(headers.get(position + 2).previousHash())
            : trailer.map(SpoolTrailer::lastHash);
    boolean isRepaired = confirmedHash.equals(Optional.of(repaired.computeHash()));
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

  /** Returns the index of a header that is taken for intact without a confirmation, or 0. */
  long getUnconfirmedIndex() {
    return hasTrailer ? 0 : getLastIndex();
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
