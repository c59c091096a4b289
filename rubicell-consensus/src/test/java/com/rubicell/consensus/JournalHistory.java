package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Everything that any node has observed as committed. Each method throws on a safety violation. */
final class JournalHistory {
  private final List<EntryHeader> headers = new ArrayList<>();
  private final Set<Long> ledTerms = new HashSet<>();

  long getLastIndex() {
    return headers.size();
  }

  EntryHeader getHeader(long index) {
    return headers.get((int) index - 1);
  }

  void recordEntry(Entry entry) {
    EntryHeader header = entry.header();
    assertTrue(entry.isPayloadIntact(), "payload of a committed entry");
    if (header.index() <= getLastIndex()) {
      assertEquals(getHeader(header.index()), header, "a committed entry was replaced");
      return;
    }
    assertEquals(getLastIndex() + 1, header.index());
    if (!headers.isEmpty()) {
      assertEquals(headers.getLast().computeHash(), header.previousHash(), "hash chain");
      assertTrue(header.timeMillis() >= headers.getLast().timeMillis(), "journal time decreased");
    }
    headers.add(header);
  }

  void recordLeadership(long term) {
    assertTrue(ledTerms.add(term), () -> "term " + term + " has two leaders");
  }
}
