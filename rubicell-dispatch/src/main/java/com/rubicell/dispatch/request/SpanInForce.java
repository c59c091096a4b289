package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.Span;

/**
 * What remains of an instruction in some of its regions. The span may be empty.
 *
 * @param cutIndex the last entry that cut it, or 0
 * @param isCancelled whether that entry is a cancellation
 */
public record SpanInForce(Span span, long cutIndex, boolean isCancelled, int[] regionIndexes) {}
