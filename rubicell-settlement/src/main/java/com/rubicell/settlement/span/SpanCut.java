package com.rubicell.settlement.span;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Span;

/** What one entry does to older spans. The order of the subtypes is part of the format. */
public sealed interface SpanCut permits SpanCut.Replacement, SpanCut.Removal {
  long timeMillis();

  /** An instruction over {@code [startMillis, endMillis)} in ascending {@code regionIndexes}. */
  record Replacement(long timeMillis, long startMillis, long endMillis, int[] regionIndexes)
      implements SpanCut {
    public Replacement {
      Fields.requireRange("startMillis", startMillis, timeMillis, Long.MAX_VALUE - 1);
      Fields.requireRange("endMillis", endMillis, startMillis + 1, Span.INFINITE_MILLIS);
    }
  }

  /**
   * A cancellation. It names an id and not an index, because the operator's receipt binds the id.
   */
  record Removal(long timeMillis, String targetId) implements SpanCut {
    public Removal {
      Fields.requireIdentifier("target_id", targetId);
    }
  }
}
