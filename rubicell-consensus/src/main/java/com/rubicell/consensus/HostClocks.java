package com.rubicell.consensus;

import com.rubicell.protocol.NodeId;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The wall clocks of all nodes that a replica hears from, as offsets from its monotonic clock. The
 * nodes of one host count once, so one wrong clock is never a majority.
 */
final class HostClocks {
  private final Map<NodeId, Long> offsetMillisByNode = new TreeMap<>();
  private final Map<NodeId, RemoteClock> clocksByNode = new TreeMap<>();
  private Function<NodeId, String> hostResolver = NodeId::toString;

  void setHostResolver(Function<NodeId, String> resolver) {
    hostResolver = resolver;
  }

  void setOffset(NodeId node, long offsetMillis) {
    offsetMillisByNode.put(node, offsetMillis);
  }

  /**
   * Records a wall clock at {@code offsetMillis + leadMillis}. A delay of the sample affects only
   * the first term, so a change of the second needs no confirmation.
   */
  void recordSample(NodeId node, long offsetMillis, long leadMillis, long receiveMillis) {
    if (clocksByNode
        .computeIfAbsent(node, _ -> new RemoteClock(offsetMillis, receiveMillis))
        .recordSample(offsetMillis, receiveMillis)) {
      setOffset(node, offsetMillis + leadMillis);
    }
  }

  /** Returns the median over the hosts, without the nodes below {@code minimumOffsetMillis}. */
  Optional<MedianRange> computeMedian(long minimumOffsetMillis) {
    Map<String, LongStream.Builder> offsetsByHost = new TreeMap<>();
    offsetMillisByNode.forEach(
        (node, offsetMillis) -> {
          if (offsetMillis >= minimumOffsetMillis) {
            offsetsByHost
                .computeIfAbsent(hostResolver.apply(node), _ -> LongStream.builder())
                .add(offsetMillis);
          }
        });
    long[] offsetsMillis =
        offsetsByHost.values().stream()
            .mapToLong(offsets -> MedianRange.compute(offsets.build().toArray()).lowerMillis())
            .toArray();
    return offsetsMillis.length == 0
        ? Optional.empty()
        : Optional.of(MedianRange.compute(offsetsMillis));
  }
}
