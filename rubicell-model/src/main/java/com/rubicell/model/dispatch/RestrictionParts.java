package com.rubicell.model.dispatch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * A large addition or end of restrictions, as the payloads of smaller entries. It changes no
 * restriction, but obliges every leader to append those entries, so all or none of them apply. The
 * payloads stay encoded, so that no task of a replica handles more than one.
 */
public record RestrictionParts(boolean isEnd, List<byte[]> payloads) implements DispatchEntry {
  /** The restrictions and battery ids of a part, which takes about 2 ms to apply. */
  private static final int MAX_ID_COUNT = 1_000;

  /** Returns the parts of {@code addition}, or itself if it is small. */
  public static DispatchEntry divideAddition(RestrictionAddition addition) {
    return divideEntry(
        addition.restrictions(),
        restriction -> 1 + restriction.batteryIds().size(),
        restrictions -> new RestrictionAddition(addition.caller(), restrictions));
  }

  /** Returns the parts of {@code end}, or itself if it is small. */
  public static DispatchEntry divideEnd(RestrictionEnd end) {
    return divideEntry(end.restrictionIds(), _ -> 2, ids -> new RestrictionEnd(end.caller(), ids));
  }

  /** Returns a {@link RestrictionEnd} or a {@link RestrictionAddition}. */
  public DispatchEntry decodePart(int index) {
    return (isEnd ? DispatchEntryType.RESTRICTION_END : DispatchEntryType.RESTRICTION_ADDITION)
        .decodePayload(ByteBuffer.wrap(payloads.get(index)));
  }

  private static <T> DispatchEntry divideEntry(
      List<T> elements, ToIntFunction<T> idCounter, Function<List<T>, DispatchEntry> factory) {
    List<DispatchEntry> parts = new ArrayList<>();
    int start = 0;
    int idCount = 0;
    for (int end = 1; end <= elements.size(); end++) {
      idCount += idCounter.applyAsInt(elements.get(end - 1));
      if (idCount >= MAX_ID_COUNT || end == elements.size()) {
        parts.add(factory.apply(List.copyOf(elements.subList(start, end))));
        start = end;
        idCount = 0;
      }
    }
    return parts.size() == 1
        ? parts.getFirst()
        : new RestrictionParts(
            parts.getFirst() instanceof RestrictionEnd,
            parts.stream().map(DispatchEntry::encode).toList());
  }
}
