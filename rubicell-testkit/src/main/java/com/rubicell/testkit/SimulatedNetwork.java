package com.rubicell.testkit;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Carries messages between the nodes of a {@link Simulation}. Every message is encoded and decoded,
 * so nodes share no arrays. A message in flight reaches whichever process has the destination's id
 * when it arrives.
 */
public final class SimulatedNetwork {
  /** Observes each message as it is sent, before any network fault. */
  @FunctionalInterface
  public interface MessageFilter {
    /** Returns false to drop the message. */
    boolean allowMessage(NodeId source, NodeId destination, Message message);
  }

  private record Route(NodeId source, NodeId destination) {}

  private static final class Link {
    private final long[] lastArrivalNanosByLane = new long[Lane.values().length];
    private final long[] idleNanosByLane = new long[Lane.values().length];
    private boolean blocked;
    private long delayNanos;
    private long bytesPerSecond = Long.MAX_VALUE;
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<NodeId, SimulatedEnvironment> nodes = new LinkedHashMap<>();
  private final Map<Route, Link> links = new HashMap<>();
  private final List<MessageFilter> filters = new ArrayList<>();
  private NetworkConditions conditions = NetworkConditions.RELIABLE;

  SimulatedNetwork(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  public void addFilter(MessageFilter filter) {
    filters.add(filter);
  }

  public void removeFilter(MessageFilter filter) {
    filters.remove(filter);
  }

  /** Drops what {@code source} sends to {@code destination} from now on, in that direction only. */
  public void blockLink(NodeId source, NodeId destination) {
    getLink(source, destination).blocked = true;
  }

  /** Adds {@code delay} to what {@code source} sends to {@code destination} from now on. */
  public void setLinkDelay(NodeId source, NodeId destination, Duration delay) {
    getLink(source, destination).delayNanos = delay.toNanos();
  }

  /** Limits each {@link Lane}'s connection in one direction. Its queue is unbounded. */
  public void setLinkBandwidth(NodeId source, NodeId destination, long bytesPerSecond) {
    getLink(source, destination).bytesPerSecond = bytesPerSecond;
  }

  /** Blocks both directions between {@code side} and every other node that has been started. */
  public void isolateNodes(Collection<NodeId> side) {
    for (NodeId outside : nodes.keySet()) {
      if (!side.contains(outside)) {
        for (NodeId inside : side) {
          blockLink(inside, outside);
          blockLink(outside, inside);
        }
      }
    }
  }

  public void unblockAllLinks() {
    links.values().forEach(link -> link.blocked = false);
  }

  /** Ends every block, delay and bandwidth limit. New messages overtake those in flight. */
  public void resetAllLinks() {
    links.clear();
  }

  void attachNode(SimulatedEnvironment environment) {
    SimulatedEnvironment previous = nodes.put(environment.getNodeId(), environment);
    if (previous != null) {
      previous.crash();
    }
  }

  /** The message leaves {@code departureDelayNanos} from now. */
  void sendMessage(NodeId source, NodeId destination, Message message, long departureDelayNanos) {
    byte[] bytes = encodeMessage(message.getClass(), message);
    simulation.addToTrace(31L * destination.hashCode() + Arrays.hashCode(bytes));
    boolean allowed = true;
    for (int i = 0; i < filters.size(); i++) {
      allowed &= filters.get(i).allowMessage(source, destination, message);
    }
    Link link = getLink(source, destination);
    if (!allowed || link.blocked || random.nextDouble() < conditions.lossProbability()) {
      return;
    }
    Class<? extends Message> type = message.getClass();
    Runnable delivery =
        () -> {
          SimulatedEnvironment receiver = nodes.get(destination);
          if (receiver != null && !receiver.isCrashed()) {
            receiver.receiveMessage(source, RecordCodec.of(type).decode(bytes));
          }
        };
    long delayNanos =
        random.nextLong(conditions.minDelay().toNanos(), conditions.maxDelay().toNanos() + 1)
            + link.delayNanos;
    long nowNanos = simulation.getElapsedNanos();
    int lane = message.getLane().ordinal();
    link.idleNanosByLane[lane] =
        Math.max(link.idleNanosByLane[lane], nowNanos + departureDelayNanos)
            + bytes.length * 1_000_000_000L / link.bytesPerSecond;
    delayNanos += link.idleNanosByLane[lane] - nowNanos;
    if (random.nextDouble() < conditions.duplicateProbability()) {
      simulation.schedule(delayNanos + drawReorderDelayNanos(), delivery);
    }
    if (random.nextDouble() < conditions.reorderProbability()) {
      simulation.schedule(delayNanos + drawReorderDelayNanos(), delivery);
    } else {
      long arrivalNanos = Math.max(link.lastArrivalNanosByLane[lane], nowNanos + delayNanos);
      link.lastArrivalNanosByLane[lane] = arrivalNanos;
      simulation.schedule(arrivalNanos - nowNanos, delivery);
    }
  }

  private long drawReorderDelayNanos() {
    return random.nextLong(conditions.maxReorderDelay().toNanos() + 1);
  }

  private Link getLink(NodeId source, NodeId destination) {
    return links.computeIfAbsent(new Route(source, destination), _ -> new Link());
  }

  private static <M extends Message> byte[] encodeMessage(Class<M> type, Message message) {
    byte[] bytes = RecordCodec.of(type).encode(type.cast(message));
    if (bytes.length > Environment.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          type.getSimpleName()
              + " must have at most "
              + Environment.MAX_MESSAGE_BYTES
              + " bytes, but has "
              + bytes.length);
    }
    return bytes;
  }
}
