package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstructionOutcomeTest {
  private DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void repeatsOutcomeFromAnotherLeader() {
    InstructionRequest request = fixture.createRequest("a", 30_001, "south", "north");
    Accepted first = fixture.requireAccepted(request);
    fixture.awaitLeader().environment().crash();
    Accepted second = fixture.requireAccepted(request);
    assertEquals(first.entryHash(), second.entryHash());
    assertEquals(request.computeDigest(), second.requestDigest());
    assertEquals(30_001, fixture.sumPowerWatts(""));
    assertEquals(
        first.index(),
        requireRefused(RefusalReason.ID_CONFLICT, fixture.createRequest("a", 1, "north")).index());
    assertEquals(1, fixture.listEvents().size());
  }

  @Test
  void acceptsExactlyTheAvailablePower() {
    assertEquals(
        50_000,
        requireRefused(
                RefusalReason.INSUFFICIENT_CAPACITY, fixture.createRequest("a", 50_001, "north"))
            .availableWatts());
    assertEquals(
        -80_000,
        requireRefused(RefusalReason.INSUFFICIENT_CAPACITY, fixture.createRequest("b", -80_001))
            .availableWatts());
    assertEquals(0, fixture.sumPowerWatts(""));
    fixture.requireAccepted(fixture.createRequest("c", -80_000));
  }

  @Test
  void keepsRefusalAfterItsCauseEnds() {
    InstructionRequest request = createRequestAt("a", 1_500, "north");
    Refused refusal = requireRefused(RefusalReason.ISSUED_IN_FUTURE, request);
    fixture.runForMillis(1_500);
    assertEquals(refusal, fixture.submitRequest(request));
  }

  @Test
  void displacedInstructionsDoNotFillCarriedState() {
    fixture.importRows(
        IntStream.range(2, 1_000)
            .mapToObj(i -> DispatchFixture.createRows("region" + i, 1).getFirst())
            .toList(),
        false);
    int[] offsetsMillis = {0, 1, 2, 3, 4, 5, 6, InstructionRequest.MAX_DURATION_MILLIS};
    IntFunction<InstructionRequest> createLongRequest =
        i ->
            new InstructionRequest(
                "long-" + i,
                fixture.simulation.getTimeMillis(),
                List.of(),
                0,
                Optional.empty(),
                offsetsMillis,
                new long[8]);
    for (int i = 0; i < 260; i++) {
      fixture.requireAccepted(createLongRequest.apply(i));
    }
    fixture.requireAccepted(fixture.createRequest("short", 1_000, "north"));
  }

  @Test
  void refusesByAgeAndRegion() {
    requireRefused(RefusalReason.EXPIRED, createRequestAt("a", -5_100, "north"));
    assertTrue(
        requireRefused(RefusalReason.UNKNOWN_REGION, createRequestAt("b", 0, "east"))
            .detail()
            .contains("'east'"));
    assertInstanceOf(
        DispatchReply.OutcomeUnknown.class,
        fixture.submitRequest(createRequestAt("c", -EventStore.RETENTION_MILLIS - 100, "north")));
    fixture.requireAccepted(createRequestAt("d", -4_900, "north"));
  }

  @Test
  void answersUnknownForInstructionIssuedBeforeRestore() {
    var change = new EpochChange(2);
    fixture
        .awaitLeader()
        .journal()
        .append(change.getType(), change.getHeaderPeriod(), change.encode());
    fixture.runForMillis(100);
    assertInstanceOf(
        DispatchReply.OutcomeUnknown.class,
        fixture.submitRequest(createRequestAt("a", -60_000, "north")));
    fixture.requireAccepted(createRequestAt("b", -1_000, "north"));
  }

  @Test
  void refusesOlderInstructionOnlyInSharedRegions() {
    fixture.requireAccepted(createRequestAt("a", 0, "north"));
    requireRefused(RefusalReason.OUT_OF_ORDER, createRequestAt("b", -2_000, "north"));
    fixture.awaitLeader().environment().crash();
    requireRefused(RefusalReason.OUT_OF_ORDER, createRequestAt("c", -2_000, "north"));
    fixture.requireAccepted(createRequestAt("d", -2_000, "south"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "never-sent"})
  void ordersChainThatArrivesReversed(String firstAfterId) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = 9; i >= 0; i--) {
      outcomes.addFirst(new CompletableFuture<>());
      // Only with a sequence is the first request accepted without its predecessor.
      fixture.client.submitInstruction(
          new DispatchRequest.Submit(
                  "operator:test",
                  createRequestAt("i" + i, 20L * i, "north"),
                  Optional.of(i == 0 ? firstAfterId : "i" + (i - 1)).filter(id -> !id.isEmpty()))
              .withSequence(
                  Optional.of(new ClientSequence("a", i)).filter(_ -> !firstAfterId.isEmpty())),
          outcomes.getFirst()::complete);
      fixture.runForMillis(5);
    }
    assertAcceptedInOrder(outcomes);
  }

  @Test
  void answersCyclicChain() {
    var first = fixture.startSubmission(createRequestAt("a", 0, "north"), Optional.of("b"));
    var second = fixture.startSubmission(createRequestAt("b", 0, "north"), Optional.of("a"));
    var third = fixture.startSubmission(createRequestAt("c", 0, "north"), Optional.of("c"));
    for (var outcome : List.of(first, second)) {
      assertEquals(
          RefusalReason.PREDECESSOR_MISSING,
          assertInstanceOf(DispatchReply.Refused.class, fixture.awaitResult(outcome)).reason());
    }
    assertInstanceOf(Accepted.class, fixture.awaitResult(third));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void acceptsBurstInOrderThroughLeaderPause(long seed) {
    fixture = DispatchFixture.createWithFleet(seed);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    int pauseIndex = fixture.simulation.getRandom().nextInt(40);
    for (int i = 0; i < 40; i++) {
      outcomes.add(
          fixture.startSubmission(
              fixture.createRequest("i" + i, 1_000 + i, "north"),
              i == 0 ? Optional.empty() : Optional.of("i" + (i - 1))));
      fixture.runForMillis(2);
      if (i == pauseIndex) {
        fixture.awaitLeader().environment().pause();
      }
    }
    assertAcceptedInOrder(outcomes);
    fixture.runForMillis(500);
    assertEquals(1_039, fixture.sumPowerWatts("north"));
    assertEquals(40, fixture.listEvents().size());
  }

  @Test
  void refusesOnlyAttemptsThatWereNeverSent() {
    InstructionRequest forwarded = fixture.createRequest("forwarded", 7, "north");
    DispatchFixture.SETTINGS
        .getDispatchReplicas()
        .forEach(
            replica -> fixture.simulation.getNetwork().blockLink(replica, DispatchFixture.API));
    assertInstanceOf(DispatchReply.Pending.class, fixture.submitRequest(forwarded));
    fixture.runForMillis(100);
    requireRefused(RefusalReason.NO_QUORUM, fixture.createRequest("refused", 8, "north"));
    fixture.simulation.getNetwork().unblockAllLinks();
    fixture.runForMillis(6_000);
    fixture.requireAccepted(forwarded);
    assertEquals(1, fixture.listEvents().size());
    assertEquals(7, fixture.sumPowerWatts("north"));
  }

  @Test
  void withholdsStatusUntilBarrierPasses() {
    fixture.confirmationDelayMillis = 150;
    // The gateway fits deadlines to the measured round trip, so it must first see the slower link.
    IntStream.range(0, 10).forEach(i -> fixture.connectBattery("north-" + i, 8_000));
    fixture.runForMillis(3_000);
    fixture.requireAccepted(fixture.createRequest("first", 500, "north"));
    fixture.runForMillis(3_000);
    fixture.requireAccepted(fixture.createRequest("older", 1_000, "north"));
    fixture.runForMillis(20);
    var outcome =
        fixture.startSubmission(fixture.createRequest("newer", 2_000, "north"), Optional.empty());
    var acknowledgementMillis = outcome.thenApply(_ -> fixture.simulation.getTimeMillis());
    fixture.runForMillis(15);
    long queryMillis = fixture.simulation.getTimeMillis();
    assertEquals(3, fixture.listEvents().size());
    long statusMillis = fixture.simulation.getTimeMillis();
    assertTrue(
        fixture.awaitResult(acknowledgementMillis) > queryMillis + 20, "the barrier did not wait");
    assertTrue(
        Math.abs(acknowledgementMillis.join() - statusMillis) <= 2,
        "the two answers differ by more than link jitter");
  }

  @Test
  void restoresIdenticalStateOnEmptyDisk() {
    for (int i = 0; i < 300; i++) {
      fixture.submitRequest(
          fixture.createRequest("i" + i, 400L * i, i % 2 == 0 ? "north" : "south"));
    }
    DispatchFixture.Replica replaced = fixture.awaitLeader();
    assertTrue(replaced.journal().getStatus().snapshotIndex() > 0);
    for (int settler = 0; settler < 2; settler++) {
      assertEquals(
          1,
          replaced.journal().getStatus().firstIndex(),
          "entries were deleted without a majority of settlers");
      var progress =
          new ArchiveProgress(
              settler, 1, new long[] {replaced.journal().getStatus().appliedIndex()});
      fixture.awaitResult(
          fixture.startCommand(
              fixture.startClient(NodeId.of(NodeRole.SETTLER, settler)),
              new DispatchRequest.Append(progress)));
      fixture.runForMillis(3_000);
    }
    assertTrue(replaced.journal().getStatus().firstIndex() > 1);
    fixture.startReplica(replaced.environment().getNodeId(), new SimulatedDisk(fixture.simulation));
    fixture.runForMillis(3_000);
    fixture.requireAccepted(fixture.createRequest("last", 5, "north"));
    fixture.runForMillis(3_000);
    byte[] expectedSnapshot = fixture.awaitLeader().stateMachine().captureSnapshot().get();
    fixture
        .getReplicas()
        .forEach(
            replica ->
                assertArrayEquals(
                    expectedSnapshot, replica.stateMachine().captureSnapshot().get()));
  }

  private InstructionRequest createRequestAt(
      String instructionId, long issueOffsetMillis, String regionId) {
    return InstructionRequest.createConstant(
        instructionId,
        fixture.simulation.getTimeMillis() + issueOffsetMillis,
        List.of(regionId),
        0,
        1_000,
        60);
  }

  private Refused requireRefused(RefusalReason expectedReason, InstructionRequest request) {
    Refused refused = assertInstanceOf(Refused.class, fixture.submitRequest(request));
    assertEquals(expectedReason, refused.reason(), refused.detail());
    return refused;
  }

  private void assertAcceptedInOrder(List<CompletableFuture<Outcome>> outcomes) {
    List<Long> indexes =
        outcomes.stream()
            .map(fixture::awaitResult)
            .map(outcome -> assertInstanceOf(Accepted.class, outcome, outcome::toString).index())
            .toList();
    assertEquals(indexes.stream().sorted().distinct().toList(), indexes);
  }
}
