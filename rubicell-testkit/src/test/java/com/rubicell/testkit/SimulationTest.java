package com.rubicell.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  public record Sequence(int number) implements Message {}

  private static final NodeId SENDER = NodeId.of(NodeRole.API, 0);
  private static final NodeId RECEIVER = NodeId.of(NodeRole.DISPATCH, 0);
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final List<Integer> SENT_NUMBERS = IntStream.range(0, 200).boxed().toList();

  private static final class NodePair {
    final Simulation simulation;
    final SimulatedEnvironment sender;
    final SimulatedEnvironment receiver;
    final List<Integer> receivedNumbers = new ArrayList<>();

    NodePair(long seed, NetworkConditions conditions) {
      simulation = new Simulation(seed);
      simulation.getNetwork().setConditions(conditions);
      sender = simulation.startNode(SENDER);
      receiver = simulation.startNode(RECEIVER);
      receiver.registerHandler(
          Sequence.class,
          Set.of(NodeRole.API),
          (_, message) -> receivedNumbers.add(message.number()));
    }

    List<Integer> sendNumbers() {
      SENT_NUMBERS.forEach(number -> sender.send(RECEIVER, new Sequence(number)));
      simulation.runFor(SECOND);
      return receivedNumbers;
    }
  }

  private final NodePair pair = new NodePair(1, NetworkConditions.RELIABLE);

  @Test
  void faultyNetworkLosesDuplicatesAndReordersReproducibly() {
    List<Integer> received = new NodePair(1, NetworkConditions.FAULTY).sendNumbers();
    List<Integer> distinct = received.stream().distinct().toList();
    assertTrue(distinct.size() < SENT_NUMBERS.size());
    assertTrue(distinct.size() < received.size());
    assertNotEquals(distinct.stream().sorted().toList(), distinct);
    assertEquals(received, new NodePair(1, NetworkConditions.FAULTY).sendNumbers());
    assertNotEquals(received, new NodePair(2, NetworkConditions.FAULTY).sendNumbers());
  }

  @Test
  void pausedNodeReceivesEverythingInOrderAfterResuming() {
    pair.receiver.pause();
    assertEquals(List.of(), pair.sendNumbers());
    pair.receiver.resume();
    pair.simulation.runFor(SECOND);
    assertEquals(SENT_NUMBERS, pair.receivedNumbers);
  }

  @Test
  void blockedLinkAffectsOneDirection() {
    pair.simulation.getNetwork().blockLink(SENDER, RECEIVER);
    assertEquals(List.of(), pair.sendNumbers());
    pair.simulation.getNetwork().unblockAllLinks();
    pair.simulation.getNetwork().blockLink(RECEIVER, SENDER);
    assertEquals(SENT_NUMBERS, pair.sendNumbers());
  }

  @Test
  void restartEndsTheTimersOfTheEarlierProcess() {
    pair.sender.scheduleRepeating(300_000_000, () -> pair.receivedNumbers.add(1));
    pair.simulation.runFor(SECOND);
    pair.simulation.startNode(SENDER);
    pair.simulation.runFor(SECOND);
    assertEquals(List.of(1, 1, 1), pair.receivedNumbers);
  }

  @Test
  void timersFollowTheDriftingClock() {
    pair.sender.setClockDriftPpm(-1000);
    long startNanos = pair.sender.getMonotonicNanos();
    pair.sender.schedule(999_000_000, () -> pair.receivedNumbers.add(1));
    pair.simulation.runUntil(() -> !pair.receivedNumbers.isEmpty(), SECOND);
    assertEquals(999_000_000, pair.sender.getMonotonicNanos() - startNanos);
    assertEquals(1_000_000_000, pair.simulation.getElapsedNanos());
  }
}
