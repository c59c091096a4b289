package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Holds the calls that reach a candidate until it leads the term for which they were sent. */
final class EarlyCallBuffer {
  /** Later calls are dropped, and resent by their clients. */
  private static final int MAX_CALL_COUNT = 8192;

  private record EarlyCall(NodeId source, DispatchCall call) {}

  private final List<EarlyCall> calls = new ArrayList<>();
  private long term;

  void addCall(NodeId source, DispatchCall call) {
    if (call.term() > term) {
      term = call.term();
      calls.clear();
    }
    if (call.term() == term && calls.size() < MAX_CALL_COUNT) {
      calls.add(new EarlyCall(source, call));
    }
  }

  /** Passes on the calls for {@code leaderTerm} in their order of arrival, and discards others. */
  void drainCalls(long leaderTerm, BiConsumer<NodeId, DispatchCall> handler) {
    if (term == leaderTerm) {
      calls.forEach(earlyCall -> handler.accept(earlyCall.source(), earlyCall.call()));
    }
    calls.clear();
  }
}
