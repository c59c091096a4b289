package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node without CPU time runs in short slices, and reads its input late. */
class CpuStarvationTest {
  private static final List<String> REGION_IDS = List.of("a", "b", "c");
  private static final int STEP_MILLIS = 10;

  private record Delivery(long instructionIndex, int regionIndex) {}

  @Test
  void everyInstructionInForceForThreeSecondsIsSentOrReported() {
    assertTrue(LongStream.range(0, 10).map(CpuStarvationTest::countReportedMisses).sum() > 0);
  }

  /** Starves random nodes eight times, and fails if the feed does not report a missed region. */
  private static long countReportedMisses(long seed) {
    var fixture = new DispatchFixture(seed);
    List<TestInverter> inverters = new ArrayList<>();
    for (String regionId : REGION_IDS) {
      fixture.importRows(DispatchFixture.createRows(regionId, 2), false);
      for (String batteryId : List.of(regionId + "-0", regionId + "-1")) {
        inverters.add(new TestInverter());
        fixture.connectInverter(batteryId, inverters.getLast());
      }
    }
    fixture.runForMillis(3_000);
    var random = new SplittableRandom(seed);
    Set<Delivery> deliveries = new HashSet<>();
    for (int round = 0; round < 8; round++) {
      List<SimulatedEnvironment> nodes = selectNodes(fixture, random.nextInt(1, 4));
      int starvedStepCount = random.nextInt(300, 700);
      int pauseStepCount = random.nextInt(10, 60);
      int stepCount = starvedStepCount + (round < 7 ? random.nextInt(100, 400) : 5_000);
      for (int step = 0; step < stepCount; step++) {
        for (SimulatedEnvironment node : nodes) {
          if (step >= starvedStepCount || random.nextInt(pauseStepCount) == 0) {
            node.resume();
          } else if (!node.isPaused()) {
            node.pause();
          }
        }
        if ((step == 0 || random.nextInt(150) == 0) && step < starvedStepCount + 400) {
          var _ = fixture.startSubmission(createRequest(fixture, random), Optional.empty());
        }
        fixture.runForMillis(STEP_MILLIS);
        for (int index = 0; index < inverters.size(); index++) {
          var state = inverters.get(index).state;
          long uptimeMillis = fixture.getUptimeMillis();
          if (state.getPowerWatts(uptimeMillis) != 0) {
            deliveries.add(new Delivery(state.getInstructionIndex(uptimeMillis), index / 2));
          }
        }
      }
    }

    List<EventStatus> events = fixture.listEvents();
    Set<Long> reportedIndexes = listReportedIndexes(events);
    List<Delivery> missed =
        events.stream()
            .filter(status -> status.event() instanceof DispatchEvent.InstructionAccepted)
            .flatMap(
                status ->
                    status.spans().stream()
                        .filter(each -> each.span().endMillis() - each.span().startMillis() >= 3000)
                        .flatMapToInt(each -> IntStream.of(each.regionIndexes()))
                        .mapToObj(regionIndex -> new Delivery(status.index(), regionIndex)))
            .filter(delivery -> !deliveries.contains(delivery))
            .toList();
    assertTrue(deliveries.size() > missed.size(), "seed=" + seed);
    assertEquals(
        List.of(),
        missed.stream().filter(each -> !reportedIndexes.contains(each.instructionIndex)).toList(),
        "seed=" + seed);
    return missed.size();
  }

  /** Nothing that precedes the stall differs from a run without one, so it must be accepted. */
  @Test
  void instructionAtTheStartOfAStallIsReportedAndLaterOnesAreRefused() {
    DispatchFixture fixture = DispatchFixture.createWithFleet(1);
    for (NodeId replica : DispatchFixture.SETTINGS.getDispatchReplicas()) {
      fixture
          .simulation
          .getNetwork()
          .setLinkDelay(replica, NodeId.of(NodeRole.GATEWAY, 0), Duration.ofMillis(250));
    }
    fixture.runForMillis(1_000);
    long nowMillis = fixture.simulation.getTimeMillis();
    fixture.requireAccepted(
        InstructionRequest.createConstant("a", nowMillis, List.of("north"), 100_000, 1_000, 4));
    fixture.runForMillis(1_500);

    assertInstanceOf(
        DispatchReply.Refused.class,
        fixture.submitRequest(fixture.createRequest("b", 1_000, "south")));
    assertEquals(0, fixture.sumPowerWatts(""));
    fixture.runForMillis(40_000);
    assertEquals(1, listReportedIndexes(fixture.listEvents()).size());
  }

  /** Bit 0 of {@code mask} selects the gateway, and bit 1 the replicas. */
  private static List<SimulatedEnvironment> selectNodes(DispatchFixture fixture, int mask) {
    List<SimulatedEnvironment> nodes = new ArrayList<>();
    if ((mask & 1) != 0) {
      nodes.add(fixture.gateway.environment());
    }
    if ((mask & 2) != 0) {
      fixture.getReplicas().forEach(replica -> nodes.add(replica.environment()));
    }
    return nodes;
  }

  private static InstructionRequest createRequest(
      DispatchFixture fixture, SplittableRandom random) {
    int mask = random.nextInt(1, 1 << REGION_IDS.size());
    long nowMillis = fixture.simulation.getTimeMillis();
    return InstructionRequest.createConstant(
        "at-" + nowMillis,
        nowMillis,
        REGION_IDS.stream().filter(id -> (mask >> REGION_IDS.indexOf(id) & 1) != 0).toList(),
        100_000,
        random.nextBoolean() ? 6_000 : -3_000,
        random.nextInt(3, 12));
  }

  private static Set<Long> listReportedIndexes(List<EventStatus> events) {
    Set<Long> indexes = new HashSet<>();
    for (EventStatus status : events) {
      List<DispatchEvent.UnsentInstruction> instructions =
          switch (status.event()) {
            case DispatchEvent.InstructionsUnsent(var unsent) -> unsent;
            case DispatchEvent.InstructionsUnconfirmed(var unconfirmed) -> unconfirmed;
            case DispatchEvent.InstructionsPartlyUnsent(var partlyUnsent) -> partlyUnsent;
            default -> List.of();
          };
      instructions.forEach(instruction -> indexes.add(instruction.index()));
    }
    return indexes;
  }
}
