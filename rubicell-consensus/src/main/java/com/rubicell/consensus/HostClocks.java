package com.rubicell.consensus;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The wall clocks of a replica and of all nodes that it hears from, as offsets from its monotonic
 * clock. The nodes of one host count once, so one wrong clock is never a majority.
 */
final class HostClocks {
  /** Two clocks agree if they differ by less than a whole reading. */
  private static final long MIN_DISAGREEMENT_MILLIS = 1000;

  private final Environment environment;
  private final Map<NodeId, Long> offsetMillisByNode = new TreeMap<>();
  private final Map<NodeId, RemoteClock> clocksByNode = new TreeMap<>();

  /** The nodes whose wall clock has agreed with the replica's time at least once. */
  private final Set<NodeId> agreedNodes = new TreeSet<>();

  /** Those that never have, and were heard while most hosts agreed with that time. */
  private final Set<NodeId> outvotedNodes = new TreeSet<>();

  private Function<NodeId, String> hostResolver = NodeId::toString;

  HostClocks(Environment environment) {
    this.environment = environment;
  }

  static boolean isNear(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) < MIN_DISAGREEMENT_MILLIS;
  }

  void setHostResolver(Function<NodeId, String> resolver) {
    hostResolver = resolver;
  }

  /**
   * Records a wall clock at {@code offsetMillis + leadMillis}. A delay of the sample affects only
   * the first term, so a change of the second needs no confirmation.
   */
  void recordSample(NodeId node, long offsetMillis, long leadMillis, long receiveMillis) {
    if (clocksByNode
        .computeIfAbsent(node, _ -> new RemoteClock(offsetMillis, receiveMillis))
        .recordSample(offsetMillis, receiveMillis)) {
      offsetMillisByNode.put(node, offsetMillis + leadMillis);
    }
  }

  /** Compares the wall clock of {@code node} with the replica's time. */
  void recordVote(NodeId node, long offsetMillis, long localOffsetMillis, long nowMillis) {
    if (isNear(offsetMillis, localOffsetMillis)) {
      agreedNodes.add(node);
      outvotedNodes.remove(node);
    } else if (!agreedNodes.contains(node)
        && !outvotedNodes.contains(node)
        && isNear(
            MedianRange.compute(listRunningHostOffsets(nowMillis)).clampOffset(localOffsetMillis),
            localOffsetMillis)) {
      outvotedNodes.add(node);
    }
  }

  /** Returns the clocks of the running nodes that were outvoted, and have not agreed since. */
  LongStream streamOutvotedOffsets(long nowMillis) {
    Map<NodeId, Long> offsets = collectRunningOffsets(nowMillis);
    offsets.keySet().retainAll(outvotedNodes);
    return offsets.values().stream().mapToLong(Long::longValue);
  }

  int countNodes() {
    return clocksByNode.size();
  }

  /** Returns whether the clock of every running node is near {@code offsetMillis}. */
  boolean isUnanimous(long offsetMillis, long nowMillis) {
    return collectRunningOffsets(nowMillis).values().stream()
        .allMatch(otherMillis -> isNear(otherMillis, offsetMillis));
  }

  /** Returns one offset for each running host. The replica's own is always among them. */
  long[] listRunningHostOffsets(long nowMillis) {
    return listHostOffsets(collectRunningOffsets(nowMillis));
  }

  /**
   * Returns the median over the hosts, without the nodes below {@code minimumOffsetMillis}. The
   * last sample of a silent node counts unless all running nodes of other hosts contradict it.
   */
  Optional<MedianRange> computeMedian(long minimumOffsetMillis, long nowMillis) {
    Map<NodeId, Long> offsets = collectRunningOffsets(nowMillis);
    String ownHost = hostResolver.apply(environment.getNodeId());
    List<Long> remoteOffsets =
        offsets.entrySet().stream()
            .filter(entry -> !hostResolver.apply(entry.getKey()).equals(ownHost))
            .map(Map.Entry::getValue)
            .toList();
    offsetMillisByNode.forEach(
        (node, offsetMillis) -> {
          if (remoteOffsets.isEmpty()
              || remoteOffsets.stream().anyMatch(remote -> isNear(remote, offsetMillis))) {
            offsets.put(node, offsetMillis);
          }
        });
    offsets.values().removeIf(offsetMillis -> offsetMillis < minimumOffsetMillis);
    return offsets.isEmpty()
        ? Optional.empty()
        : Optional.of(MedianRange.compute(listHostOffsets(offsets)));
  }

  private Map<NodeId, Long> collectRunningOffsets(long nowMillis) {
    Map<NodeId, Long> offsets = new TreeMap<>(offsetMillisByNode);
    clocksByNode.forEach(
        (node, clock) -> {
          if (clock.getReceiveMillis() < nowMillis - RemoteClock.MAX_SAMPLE_AGE_MILLIS) {
            offsets.remove(node);
          }
        });
    offsets.put(environment.getNodeId(), environment.getWallClockMillis() - nowMillis);
    return offsets;
  }

  private long[] listHostOffsets(Map<NodeId, Long> nodeOffsets) {
    Map<String, LongStream.Builder> offsetsByHost = new TreeMap<>();
    nodeOffsets.forEach(
        (node, offsetMillis) ->
            offsetsByHost
                .computeIfAbsent(hostResolver.apply(node), _ -> LongStream.builder())
                .add(offsetMillis));
    return offsetsByHost.values().stream()
        .mapToLong(offsets -> MedianRange.compute(offsets.build().toArray()).lowerMillis())
        .toArray();
  }
}
