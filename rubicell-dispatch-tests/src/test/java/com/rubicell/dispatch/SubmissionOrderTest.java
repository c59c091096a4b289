package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.Admission;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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
    var first = startSubmission(createInstruction("first", "north"), "lost", 500);
    var _ = startSubmission(createInstruction("decided", "south"), "", 100, "first");
    var last = startSubmission(createInstruction("last", "north"), "", 100, "first", "decided");
    assertTrue(awaitIndex(first) < awaitIndex(last));
  }

  @Test
  void keepsAChainInOrderAcrossAResubmission() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    var first = startSubmission(createInstruction("first", "north"), "slow", 500);
    awaitIndex(startSubmission(createInstruction("decided", "south"), "first", 3_000));
    assertFalse(first.isDone());
    var last = startSubmission(createInstruction("last", "north"), "decided", 3_000);
    var _ = startSubmission(createInstruction("slow", "north"), "", 100);
    assertTrue(awaitIndex(first) < awaitIndex(last));
  }

  @Test
  void keepsAChainInOrderAcrossARequestThatWasIssuedLater() {
    cluster.runForMillis(1);
    awaitIndex(startSubmission(cluster.createRequest("between", 1_000, "south"), "first", 100));
    awaitIndex(startSubmission(createInstruction("last", "north"), "between", 100));

    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("first", "north"));
  }

  @Test
  void keepsAChainInOrderAcrossARequestThatWasIssuedEarlier() {
    cluster.runForMillis(1);
    InstructionRequest first = cluster.createRequest("first", 1_000, "north");
    InstructionRequest last = cluster.createRequest("last", 1_000, "north");
    awaitIndex(startSubmission(createInstruction("between", "south"), "first", 100));
    awaitIndex(startSubmission(last, "between", 100));

    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, first);
  }

  @Test
  void acceptsAnOvertakenRequestWhoseSuccessorsWereIssuedEarlierOrForOtherRegions() {
    cluster.runForMillis(1);
    InstructionRequest unrelated = cluster.createRequest("unrelated", 1_000, "north");
    InstructionRequest first = cluster.createRequest("first", 1_000, "north");
    InstructionRequest last = cluster.createRequest("last", 1_000, "south");
    awaitIndex(startSubmission(createInstruction("between", "north"), "first", 100));
    awaitIndex(startSubmission(last, "between", 100));

    cluster.requireAccepted(unrelated);
    cluster.requireAccepted(first);
  }

  @Test
  void keepsAChainInOrderWhoseFirstTwoRequestsAreMissingBeforeOneThatWasIssuedEarlier() {
    cluster.runForMillis(1);
    InstructionRequest first = cluster.createRequest("first", 1_000, "north");
    InstructionRequest last = cluster.createRequest("last", 1_000, "north");
    awaitIndex(startSubmission(createInstruction("between", "south"), "second", 100));
    awaitIndex(startSubmission(last, "between", 100));
    DispatchReply.Outcome outcome = cluster.submitRequest(first);

    KnownIssue.expectFailure(
        "nothing that has arrived names the first of two missing requests",
        () -> assertInstanceOf(DispatchReply.Refused.class, outcome));
  }

  @Test
  void overtakeOfARequestThatWasIssuedInTheFutureExpires() {
    var future =
        InstructionRequest.createConstant(
            "future", issuedAtMillis + 3_600_000, List.of("north"), 0, 1_000, 60);
    assertInstanceOf(
        DispatchReply.Refused.class, cluster.awaitResult(startSubmission(future, "lost", 100)));
    cluster.runForMillis(10_000);
    InstructionRequest unrelated = cluster.createRequest("unrelated", 1_000, "north");
    awaitIndex(startSubmission(cluster.createRequest("next", 1_000, "north"), "future", 100));

    cluster.requireAccepted(unrelated);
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
  void keepsABatchInOrderInsideACycle() {
    var outer = startSubmission(createInstruction("outer", "south"), "second", 100);
    var second = startSubmission(createInstruction("second", "north"), "", 100, "first");
    var first = startSubmission(createInstruction("first", "north"), "outer", 100);
    awaitIndex(outer);
    assertTrue(awaitIndex(first) < awaitIndex(second));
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
    awaitIndex(startSubmission(createInstruction("b", "north"), "lost", 100));
    String detail =
        fixture
            .requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("other", "north"))
            .detail();
    assertTrue(detail.contains("of the same issued_at"), detail);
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
              ids.subList(i - i % 200, i)),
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
  void keepsAChainInOrderAcrossAnOldResubmissionBeforeItsHeadArrives() {
    assertTrue(isChainOrderedAcrossResubmission(60_000));
  }

  @Test
  void keepsAChainInOrderAcrossARecentResubmissionBeforeItsHeadArrives() {
    assertTrue(isChainOrderedAcrossResubmission(1_000));
  }

  @Test
  void refusesThePredecessorOfAResubmissionAfterItsSuccessor() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    awaitIndex(startSubmission(createInstruction("decided", "south"), "first", 100));
    awaitIndex(startSubmission(createInstruction("last", "north"), "decided", 100));
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("first", "north"));
  }

  @Test
  void keepsAChainInOrderWhoseLastRequestArrivesBeforeAResubmission() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    var last = startSubmission(createInstruction("last", "north"), "decided", 3_000);
    var first = startSubmission(createInstruction("first", "north"), "", 100);
    awaitIndex(startSubmission(createInstruction("decided", "south"), "first", 3_000));
    boolean isReordered =
        cluster.awaitResult(first) instanceof DispatchReply.Accepted accepted
            && accepted.index() > awaitIndex(last);

    assertFalse(isReordered);
  }

  @Test
  void refusesThePredecessorOfAResubmissionThatArrivesAfterItsSuccessors() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    awaitIndex(startSubmission(createInstruction("next", "south"), "decided", 100));
    awaitIndex(startSubmission(createInstruction("last", "north"), "next", 100));
    cluster.runForMillis(500);
    awaitIndex(startSubmission(createInstruction("decided", "south"), "first", 100));
    cluster.awaitLeader().environment().crash();

    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("first", "north"));
  }

  @Test
  void keepsAChainInOrderThatArrivesInReverseAcrossTwoResubmissions() {
    cluster.requireAccepted(createInstruction("b1", "south"));
    cluster.requireAccepted(createInstruction("b2", "south"));
    awaitIndex(startSubmission(createInstruction("last", "north"), "b2", 100));
    awaitIndex(startSubmission(createInstruction("b2", "south"), "b1", 100));
    awaitIndex(startSubmission(createInstruction("b1", "south"), "first", 100));

    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createCease("first"));
  }

  @Test
  void keepsAChainInOrderWhoseResubmissionsArriveFirstAndInReverse() {
    cluster.requireAccepted(createInstruction("b1", "south"));
    cluster.requireAccepted(createInstruction("b2", "south"));
    awaitIndex(startSubmission(createInstruction("b2", "south"), "b1", 3_000));
    awaitIndex(startSubmission(createInstruction("b1", "south"), "first", 3_000));
    awaitIndex(startSubmission(createInstruction("last", "north"), "b2", 3_000));

    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, createInstruction("first", "north"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void heldRequestWaitsForAResubmissionWindowThatOpenedAfterItsArrival(int copyCount) {
    cluster.requireAccepted(createInstruction("decided", "south"));
    var copies =
        IntStream.range(0, copyCount)
            .mapToObj(_ -> startSubmission(createInstruction("first", "north"), "head", 3_000))
            .toList();
    awaitIndex(startSubmission(createInstruction("last", "north"), "decided", 3_000));
    awaitIndex(startSubmission(createInstruction("head", "south"), "", 100));
    awaitIndex(startSubmission(createInstruction("decided", "south"), "first", 3_000));

    copies.forEach(
        copy -> assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(copy)));
  }

  @Test
  void heldChainDoesNotWaitForTheWindowOfItsOwnHead() {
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
  void heldChainDoesNotWaitForSuccessiveWindows() {
    cluster.requireAccepted(createInstruction("other0", "north"));
    var chain =
        IntStream.rangeClosed(1, 10)
            .mapToObj(
                i -> startSubmission(createInstruction("i" + i, "north"), "i" + (i - 1), 3_000))
            .toList();
    for (int i = 1; i <= 5; i++) {
      awaitIndex(startSubmission(createInstruction("other" + i, "north"), "other" + (i - 1), 100));
      var _ = startSubmission(createInstruction("i0", "south"), "", 100);
      cluster.runForMillis(30);
    }

    assertTrue(chain.getLast().isDone());
    awaitIndex(chain.getLast());
  }

  @Test
  void keepsAChainInOrderWhoseResubmissionArrivesLastAndLate() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    long lastIndex =
        awaitIndex(startSubmission(createInstruction("last", "north"), "decided", 3_000));
    var first = startSubmission(createInstruction("first", "north"), "", 100);
    cluster.runForMillis(200);
    awaitIndex(startSubmission(createInstruction("decided", "south"), "first", 3_000));
    boolean isReordered =
        cluster.awaitResult(first) instanceof DispatchReply.Accepted accepted
            && accepted.index() > lastIndex;

    KnownIssue.expectFailure(
        "a request that arrives over 100 ms before a resubmission overtakes that one's predecessor",
        () -> assertFalse(isReordered));
  }

  @Test
  void acceptsAnUnrelatedRequestOnceNoResubmissionHasArrived() {
    cluster.requireAccepted(createInstruction("decided", "north"));
    long startMillis = fixture.getNowMillis();
    var _ = startSubmission(createInstruction("next", "north"), "decided", 3_000);
    var unrelated = startSubmission(createInstruction("unrelated", "north"), "", 3_000);
    var successor = startSubmission(createInstruction("successor", "north"), "unrelated", 0);

    assertTrue(awaitIndex(unrelated) < awaitIndex(successor));
    assertTrue(fixture.getNowMillis() - startMillis < 150);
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
  void resubmissionInABatchDoesNotHoldACease() {
    cluster.requireAccepted(createInstruction("decided", "south"));
    cluster.runForMillis(60_000);
    InstructionRequest slow = cluster.createRequest("slow", 1_000, "north");
    awaitIndex(startSubmission(createInstruction("decided", "south"), "slow", 3_000));
    awaitIndex(
        startSubmission(
            fixture.createCease("stop", slow.issuedAtMillis(), "north"), "", 100, "decided"));
    assertTrue(fixture.getNowMillis() - slow.issuedAtMillis() < 500);
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, slow);
  }

  @Test
  void ceasePassesTheQueuedInstructionsThatItFollows() {
    var first = startSubmission(createInstruction("first", "north"), "lost", 50);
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
    var first = startSubmission(cluster.createRequest("first", 1_000, "north"), "lost", 50);
    var _ = startSubmission(createInstruction("second", "south"), "first", 3_000);
    var stop = submitBehindBacklog(createCease("stop"), "second");
    awaitIndex(first);
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(stop));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "between"})
  void refusesAnOvertakenSuccessorOfACeaseThatPassedTheQueue(String awaitedId) {
    var last = startSubmission(createInstruction("last", "north"), awaitedId, 50);
    awaitIndex(submitBehindBacklog(fixture.createCease("stop", issuedAtMillis, "south"), ""));
    awaitIndex(last);
    var first = startSubmission(createInstruction("first", "north"), "stop", 100);

    assertEquals(
        RefusalReason.OUT_OF_ORDER,
        assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(first)).reason());
    awaitIndex(startSubmission(createInstruction("next", "south"), "stop", 100));
  }

  @Test
  void futureCeaseDoesNotPassAnImmediateOne() {
    var _ = startSubmission(createInstruction("first", "north"), "lost", 50);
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
    var passed = startSubmission(createInstruction("passed", "north"), "lost", 10);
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
            List.of(precedingIds)),
        outcome::complete);
    cluster.runForMillis(5);
    return outcome;
  }

  private long awaitIndex(CompletableFuture<DispatchReply.Outcome> future) {
    DispatchReply.Outcome outcome = cluster.awaitResult(future);
    return assertInstanceOf(DispatchReply.Accepted.class, outcome, outcome::toString).index();
  }

  private boolean isChainOrderedAcrossResubmission(long ageMillis) {
    cluster.requireAccepted(createInstruction("decided", "south"));
    cluster.runForMillis(ageMillis);
    InstructionRequest firstRequest = cluster.createRequest("first", 1_000, "north");
    InstructionRequest lastRequest = cluster.createRequest("last", 2_000, "north");
    var _ = startSubmission(createInstruction("decided", "south"), "first", 3_000);
    var last = startSubmission(lastRequest, "decided", 3_000);
    return awaitIndex(startSubmission(firstRequest, "", 100)) < awaitIndex(last);
  }
}
