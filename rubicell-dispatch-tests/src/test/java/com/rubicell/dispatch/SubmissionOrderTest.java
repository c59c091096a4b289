package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.Admission;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All requests of one test have the same issue time, so only their predecessors order them. */
class SubmissionOrderTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;
  private final long issuedAtMillis = fixture.getNowMillis();

  @Test
  void keepsABatchInOrderAcrossADecidedId() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    var first = startSubmission(createInstruction("first", "north"), "slow", 500);
    var _ = startSubmission(createInstruction("decided", "south"), "", 100, "first");
    var last = startSubmission(createInstruction("last", "north"), "", 100, "first", "decided");
    cluster.runForMillis(300);
    var _ = startSubmission(createInstruction("slow", "south"), "", 100);
    assertTrue(awaitIndex(first) < awaitIndex(last));
  }

  @Test
  void refusesAChainWithAMissingHeadUntilItIsSubmittedAgain() {
    var second = startSubmission(createInstruction("second", "north"), "first", 100);
    var third = startSubmission(createInstruction("third", "north"), "second", 0);
    var element = startSubmission(createInstruction("element", "south"), "", 100, "second");
    var last = startSubmission(createInstruction("last", "north"), "third", 3_000);
    List.of(second, third, element).forEach(this::assertPredecessorMissing);
    assertTrue(fixture.getNowMillis() - issuedAtMillis < 200);

    cluster.requireAccepted(createInstruction("first", "north"));
    awaitIndex(startSubmission(createInstruction("second", "north"), "first", 100));
    assertTrue(
        awaitIndex(startSubmission(createInstruction("third", "north"), "second", 100))
            < awaitIndex(last));
  }

  @Test
  void refusesACycleAndTheBatchBehindAMissingElement() {
    List.of(
            startSubmission(createInstruction("outer", "south"), "second", 3_000),
            startSubmission(createInstruction("second", "north"), "", 100, "first"),
            startSubmission(createInstruction("first", "north"), "outer", 100),
            startSubmission(createInstruction("element", "north"), "", 100, "lost"))
        .forEach(this::assertPredecessorMissing);
  }

  @ParameterizedTest(name = "changesLeader={0}")
  @ValueSource(booleans = {false, true})
  void delayedCopyOfARefusedAttemptGetsNoEntry(boolean changesLeader) {
    SimulatedEnvironment api = cluster.simulation.startNode(NodeId.of(NodeRole.API, 1));
    var replies = new ArrayList<DispatchReply>();
    api.registerHandler(
        DispatchAnswer.class,
        Set.of(NodeRole.DISPATCH),
        (_, answer) -> replies.add(answer.reply()));
    var copy =
        new DispatchCall(
            1,
            cluster.awaitLeader().journal().getStatus().term(),
            "",
            new DispatchRequest.Submit(
                "operator:test", createInstruction("second", "north"), Optional.of("first")));
    api.send(cluster.awaitLeader().environment().getNodeId(), copy);
    cluster.runForMillis(200);
    assertInstanceOf(DispatchReply.Refused.class, replies.getFirst());
    cluster.requireAccepted(createInstruction("first", "north"));
    if (changesLeader) {
      cluster.restartReplica(cluster.awaitLeader());
    }

    api.send(cluster.awaitLeader().environment().getNodeId(), copy);
    cluster.runForMillis(200);
    assertTrue(
        cluster.listEvents().stream()
            .noneMatch(
                status ->
                    status.event() instanceof DispatchEvent.Decision decision
                        && decision.instructionId().equals("second")));
  }

  @Test
  void reportsNoRefusalOfAnAttemptThatAnotherLeaderHasReceived() {
    var outcome = startSubmission(createInstruction("second", "north"), "first", 500);
    cluster.awaitLeader().environment().crash();
    assertInstanceOf(DispatchReply.Pending.class, cluster.awaitResult(outcome));
  }

  @Test
  void refusesTheTargetOfACancellationThatWasDecidedWithoutIt() {
    var cancellation = new CancellationRequest("c", issuedAtMillis, "target");
    var _ = cluster.awaitResult(startSubmission(cancellation, "target", 100));
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("target", "north"));
  }

  @Test
  void waitsForBothItsBatchAndItsAfterId() {
    var second = startSubmission(createInstruction("second", "north"), "slow", 3_000, "first");
    var slow = startSubmission(createInstruction("slow", "north"), "", 100);
    cluster.runForMillis(700);
    var first = startSubmission(createInstruction("first", "north"), "", 100);
    assertTrue(Math.max(awaitIndex(first), awaitIndex(slow)) < awaitIndex(second));
  }

  @Test
  void doesNotShortenTheTimeoutOfAHeldPredecessor() {
    var held = startSubmission(createInstruction("held", "north"), "slow", 3_000);
    var cancellation =
        startSubmission(new CancellationRequest("c", issuedAtMillis, "held"), "held", 100);
    cluster.runForMillis(700);
    var slow = startSubmission(createInstruction("slow", "north"), "", 100);
    assertTrue(awaitIndex(slow) < awaitIndex(held));
    assertTrue(awaitIndex(held) < awaitIndex(cancellation));
  }

  @Test
  void refusesEveryPredecessorThatACeaseStoppedWaitingFor() {
    var held = startSubmission(createInstruction("held", "north"), "lost", 3_000);
    awaitIndex(startSubmission(createCease("stop"), "held", 100, "first", "second"));
    assertFalse(held.isDone());
    cluster.awaitLeader().environment().crash();
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("second", "north"));
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createCease("first"));
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(held));
  }

  @ParameterizedTest(name = "isCease={0}")
  @ValueSource(booleans = {false, true})
  void refusesAnElementThatAStopOfItsBatchHasPassed(boolean isCease) {
    OperatorRequest stop =
        isCease ? createCease("stop") : new CancellationRequest("stop", issuedAtMillis, "passed");
    var _ = cluster.awaitResult(startSubmission(stop, "", 100, "passed", "other-stop"));
    cluster.awaitLeader().environment().crash();

    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("passed", "south"));
    cluster.requireAccepted(fixture.createCease("other-stop", issuedAtMillis, "south"));
    cluster.requireAccepted(createInstruction("unrelated", "south"));
  }

  @Test
  void refusesAPassedElementThatMayHaveBeenIssuedAheadOfJournalTime() {
    InstructionRequest passed =
        InstructionRequest.createConstant(
            "passed", issuedAtMillis + 900, List.of("north"), 0, 1_000, 60);
    awaitIndex(startSubmission(createCease("stop"), "", 100, "passed"));
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, passed);
  }

  @Test
  void acceptsANewRequestWithTheIdOfAnElementThatAStopHasPassed() {
    awaitIndex(startSubmission(createCease("stop"), "", 100, "passed"));
    cluster.runForMillis(1_100);
    cluster.requireAccepted(cluster.createRequest("passed", 1_000, "south"));
  }

  @Test
  void acceptsACeaseThatNothingStoppedWaitingFor() {
    awaitIndex(startSubmission(createCease("b"), "lost", 100));
    String detail =
        fixture
            .requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("other", "north"))
            .detail();
    assertTrue(detail.contains("of the same issued_at"), detail);
    awaitIndex(startSubmission(createInstruction("next", "north"), "b", 100));
    cluster.requireAccepted(createCease("stop"));
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createCease("lost"));
  }

  @Test
  void acceptsACeaseBeyondTheLimitOfUnansweredInstructions() {
    for (int i = 0; i < 4_096; i++) {
      cluster.client.submitInstruction(
          new DispatchRequest.Submit(
              "operator:test", createInstruction("i" + i, "south"), Optional.of("lost"), 3_000),
          _ -> {});
    }
    fixture.requireRefused(RefusalReason.OVERLOADED, createInstruction("more", "north"));
    cluster.requireAccepted(createCease("stop"));
  }

  @Test
  void limitsTheIdsThatABacklogOfBatchesResends() {
    List<String> ids = IntStream.range(0, 4_000).mapToObj(i -> "i" + i).toList();
    var sentIdCount = new AtomicInteger();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof DispatchCall call
                  && call.request() instanceof DispatchRequest.Submit submission) {
                sentIdCount.addAndGet(submission.precedingIds().size());
              }
              return true;
            });
    for (int i = 0; i < ids.size(); i++) {
      cluster.client.submitInstruction(
          new DispatchRequest.Submit(
              "operator:test",
              createInstruction(ids.get(i), "south"),
              Optional.of("lost"),
              3_000,
              ids.subList(i - i % 200, i),
              Optional.empty(),
              /* precedesTarget= */ false),
          _ -> {});
    }
    sentIdCount.set(0);
    cluster.runForMillis(1_000);

    assertTrue(sentIdCount.get() > 0 && sentIdCount.get() <= 500_000, sentIdCount::toString);
  }

  @Test
  void doesNotWaitForAnElementWhoseOutcomeIsUnknown() {
    var _ =
        startSubmission(
            fixture.createCease("old", issuedAtMillis - 2 * EventStore.RETENTION_MILLIS), "", 100);
    awaitIndex(startSubmission(createInstruction("new", "north"), "", 100, "old"));
    assertTrue(fixture.getNowMillis() - issuedAtMillis < 500);
  }

  @Test
  void releasesAChainThatArrivesInReverseAtOnce() {
    cluster.requireAccepted(createInstruction("i0", "north"));
    long startMillis = fixture.getNowMillis();
    var last = startSubmission(createInstruction("i3", "north"), "i2", 3_000);
    var _ = startSubmission(createInstruction("i2", "north"), "i1", 3_000);
    var _ = startSubmission(createInstruction("i2", "north"), "i1", 3_000);
    var _ = startSubmission(createInstruction("i1", "north"), "i0", 3_000);

    awaitIndex(last);
    assertTrue(fixture.getNowMillis() - startMillis < 100);
  }

  @Test
  void doesNotHoldAChainOrOtherRegionsForAResubmission() {
    cluster.requireAccepted(createInstruction("i0", "north"));
    long startMillis = fixture.getNowMillis();
    for (int i = 1; i <= 3; i++) {
      var _ = startSubmission(createInstruction("i" + i, "north"), "i" + (i - 1), 100);
      awaitIndex(startSubmission(createInstruction("i" + i, "north"), "i" + (i - 1), 100));
    }
    cluster.requireAccepted(createInstruction("elsewhere", "south"));
    cluster.requireAccepted(cluster.createRequest("later", 1_000, "north"));

    assertTrue(fixture.getNowMillis() - startMillis < 100);
  }

  @Test
  void lateCopyDoesNotRestartTheWaitForItsPredecessor() {
    var _ = startSubmission(createInstruction("resent", "north"), "invalid", 3_000);
    awaitIndex(startSubmission(createInstruction("resent", "north"), "", 100));
    awaitIndex(startSubmission(createInstruction("resent", "north"), "invalid", 3_000));
    awaitIndex(startSubmission(createInstruction("next", "north"), "resent", 3_000));
    cluster.requireAccepted(createInstruction("last", "north"));
    assertTrue(fixture.getNowMillis() - issuedAtMillis < 1_000);
  }

  @Test
  void ceasePassesTheQueuedInstructionsThatItFollows() {
    var first = startBehindBacklog(createInstruction("first", "north"));
    var second = startSubmission(createInstruction("second", "north"), "first", 3_000);
    var stop = submitBehindBacklog(createCease("stop"), "second");
    assertTrue(stop.isDone());
    awaitIndex(stop);
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(first));
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(second));
  }

  @Test
  void ceaseDoesNotPassAPredecessorThatWasIssuedLater() {
    cluster.runForMillis(5);
    var first = startBehindBacklog(cluster.createRequest("first", 1_000, "north"));
    var _ = startSubmission(createInstruction("second", "south"), "first", 3_000);
    var stop = submitBehindBacklog(createCease("stop"), "second");
    awaitIndex(first);
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(stop));
  }

  @Test
  void futureCeaseDoesNotPassAnImmediateOne() {
    var _ = startBehindBacklog(createInstruction("first", "north"));
    var stop = startSubmission(createCease("stop"), "", 100, "first");
    var future =
        submitBehindBacklog(
            fixture.createRequest("future", 600, createCease("stop").getPoints(), "north"), "");
    assertTrue(awaitIndex(stop) < awaitIndex(future));
  }

  @Test
  void acceptsACeaseWhileTheJournalIsOverloaded() {
    DispatchFixture.Replica leader = cluster.awaitLeader();
    var filler = new BatteryExclusion("x".repeat(20_000), false, new int[0]);
    Runnable overload =
        () -> {
          while (leader.journal().getAdmission() == Admission.OPEN) {
            leader.journal().append(filler.getType(), filler.getHeaderPeriod(), filler.encode());
          }
        };
    var passed = startBehindBacklog(createInstruction("passed", "north"), 10);
    overload.run();
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    cluster.client.submitInstruction(
        new DispatchRequest.Submit("operator:test", createCease("stop"), Optional.of("lost"), 20),
        outcome::complete);
    assertTrue(
        cluster.simulation.tryRunUntil(
            () -> {
              overload.run();
              return outcome.isDone();
            },
            Duration.ofMillis(500)));
    awaitIndex(outcome);
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(passed));
  }

  @Test
  void refusesAPassedInstructionBetweenTwoCopiesOfAnother() {
    DispatchClient second = cluster.startClient(NodeId.of(NodeRole.API, 1));
    var _ = startSubmission(createInstruction("other", "south"), "first", 500);
    var passed = startSubmission(createInstruction("passed", "north"), "first", 500);
    second.submitInstruction(
        new DispatchRequest.Submit(
            "operator:test", createInstruction("other", "south"), Optional.of("first"), 500),
        _ -> {});
    cluster.runForMillis(5);
    cluster.runOverloaded(1);
    cluster.client.submitInstruction(
        new DispatchRequest.Submit(
            "operator:test",
            fixture.createCease("first", issuedAtMillis, "south"),
            Optional.empty()),
        _ -> {});
    cluster.runOverloaded(5);
    cluster.client.submitInstruction(
        new DispatchRequest.Submit("operator:test", createCease("stop"), Optional.empty()),
        _ -> {});
    cluster.runOverloaded(150);
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(passed));
  }

  @Test
  void expeditedCancellationsPauseBetweenTurns() {
    for (int index = 0; index < 500; index++) {
      cluster.requireAccepted(
          new InstructionRequest(
              "b" + index,
              fixture.getNowMillis(),
              List.of("north", "south"),
              0,
              Optional.of(issuedAtMillis + (index + 10) * 60_000L),
              new int[] {0, 60_000},
              new long[] {1_000, 1_000}));
    }
    for (int index = 0; index < 200; index++) {
      cluster.client.submitInstruction(
          new DispatchRequest.Submit(
              "operator:test",
              new CancellationRequest("c" + index, fixture.getNowMillis(), "b" + index),
              Optional.empty()),
          _ -> {});
    }
    cluster.runOverloaded(200);
    var times =
        cluster.listEvents().stream()
            .filter(status -> status.event() instanceof DispatchEvent.CancellationAccepted)
            .mapToLong(DispatchReply.EventStatus::timeMillis)
            .summaryStatistics();
    assertEquals(200, times.getCount());
    assertTrue(times.getMax() - times.getMin() >= 5, times::toString);
  }

  private CompletableFuture<DispatchReply.Outcome> startBehindBacklog(OperatorRequest request) {
    return startBehindBacklog(request, 50);
  }

  /** The request becomes ready after {@code delayMillis}, when the journal is overloaded. */
  private CompletableFuture<DispatchReply.Outcome> startBehindBacklog(
      OperatorRequest request, int delayMillis) {
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    cluster.client.submitInstruction(
        new DispatchRequest.Submit("operator:test", request, Optional.of("lost"), delayMillis)
            .withSequence(Optional.of(new ClientSequence("other", 0))),
        outcome::complete);
    cluster.runForMillis(5);
    return outcome;
  }

  /** Overloads the journal for 60 ms before the submission, and for 400 ms after it. */
  private CompletableFuture<DispatchReply.Outcome> submitBehindBacklog(
      OperatorRequest request, String afterId) {
    cluster.runOverloaded(60);
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    cluster.client.submitInstruction(
        new DispatchRequest.Submit(
            "operator:test", request, Optional.of(afterId).filter(id -> !id.isEmpty()), 3_000),
        outcome::complete);
    cluster.runOverloaded(400);
    return outcome;
  }

  private InstructionRequest createInstruction(String id, String regionId) {
    return InstructionRequest.createConstant(id, issuedAtMillis, List.of(regionId), 0, 1_000, 60);
  }

  private InstructionRequest createCease(String id) {
    return fixture.createCease(id, issuedAtMillis, "north");
  }

  private CompletableFuture<DispatchReply.Outcome> startSubmission(
      OperatorRequest request, String afterId, int timeoutMillis, String... precedingIds) {
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    cluster.client.submitInstruction(
        new DispatchRequest.Submit(
            "operator:test",
            request,
            Optional.of(afterId).filter(id -> !id.isEmpty()),
            timeoutMillis,
            List.of(precedingIds),
            Optional.empty(),
            /* precedesTarget= */ false),
        outcome::complete);
    cluster.runForMillis(5);
    return outcome;
  }

  private void assertPredecessorMissing(CompletableFuture<DispatchReply.Outcome> future) {
    var refused = assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(future));
    assertEquals(RefusalReason.PREDECESSOR_MISSING, refused.reason());
    assertEquals(0, refused.index());
  }

  private long awaitIndex(CompletableFuture<DispatchReply.Outcome> future) {
    DispatchReply.Outcome outcome = cluster.awaitResult(future);
    return assertInstanceOf(DispatchReply.Accepted.class, outcome, outcome::toString).index();
  }
}
