package com.rubicell.loadtest.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations by kind and keeps the first examples of each. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  /** The checks, each prefixed with its promise. docs/promises.md defines them. */
  public enum Kind {
    P1_UNANSWERED,
    P1_LOST,
    P1_REFUSED_BUT_JOURNALED,
    P1_JOURNALED_TWICE,
    P1_REORDERED,
    P1_WRONG_SPLIT,
    P1_WRONG_SPAN,
    P1_SETPOINT_NOT_JOURNALED,
    P1_UNSENT,
    P1_WRONG_DELIVERY_RECORD,
    P2_STALE_START,
    P2_DISPLACED_START,
    P2_LEASE_OVERRUN,
    P2_WRONG_CONTINUATION,
    P3_READING_LOST,
    P3_READING_INVENTED,
    P3_WRONG_ENERGY,
    P3_STATEMENT_ALTERED,
    P3_REVISION_CHAIN,
    P4_NOT_REPRODUCED,
    P4_RULESET_CHANGED,
    P5_ANSWER_CHANGED,
    P5_READING_NOT_ACCEPTED,
    R1_LIMIT_EXCEEDED,
    R1_OPT_OUT_IGNORED,
    R1_REFUSED
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized Map<Kind, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  synchronized void add(Kind kind, String description) {
    if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(kind + ": " + description);
    }
  }
}
