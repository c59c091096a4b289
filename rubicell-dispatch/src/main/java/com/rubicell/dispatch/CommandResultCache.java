package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.protocol.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Identifies the commands that one leadership has answered. Running a delayed duplicate of one
 * could undo a later command. Likewise, a duplicate of a submission that was refused without an
 * entry must not get one.
 */
final class CommandResultCache {
  static final int MAX_RESULT_COUNT = 1024;

  private final LinkedHashMap<CallId, DispatchReply> results = new LinkedHashMap<>();
  private final Map<IdRange, Long> maxEvictedIdByRange = new LinkedHashMap<>();

  record CallId(NodeId source, long requestId) {}

  /**
   * A client's request ids increase from a random start, so their high 32 bits distinguish the
   * successive processes of one node.
   */
  private record IdRange(NodeId source, long highBits) {
    IdRange(CallId callId) {
      this(callId.source(), callId.requestId() >> 32);
    }
  }

  static boolean isCacheable(DispatchRequest request) {
    return request instanceof DispatchRequest.Command
        || (request instanceof DispatchRequest.Submit submission && submission.needsPredecessors());
  }

  void addResult(CallId callId, DispatchReply result) {
    results.put(callId, result);
    if (results.size() > MAX_RESULT_COUNT) {
      CallId evicted = results.sequencedKeySet().removeFirst();
      maxEvictedIdByRange.merge(new IdRange(evicted), evicted.requestId(), Math::max);
    }
  }

  Optional<DispatchReply> findResult(CallId callId) {
    return Optional.ofNullable(results.get(callId));
  }

  /**
   * Returns whether the result of {@code callId}, or of a later call of its client, was evicted.
   */
  boolean isPossiblyEvicted(CallId callId) {
    Long maxEvictedId = maxEvictedIdByRange.get(new IdRange(callId));
    return maxEvictedId != null && callId.requestId() <= maxEvictedId;
  }
}
