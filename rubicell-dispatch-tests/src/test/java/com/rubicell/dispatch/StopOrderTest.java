package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.request.InstructionState;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of one client's ceases, cancellations and instructions of one issue time. */
class StopOrderTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;
  private final long issuedAtMillis = fixture.getNowMillis();

  @Test
  void cancellationWaitsForItsTargetBesideAnotherPredecessor() {
    cluster.requireAccepted(createInstruction("earlier", "south"));
    var cancellation =
        submit(createSubmit(new CancellationRequest("c", issuedAtMillis, "target"), "earlier"));
    cluster.runForMillis(30);
    fixture.submitRequest(createInstruction("target", "north"));
    assertInstanceOf(Accepted.class, cluster.awaitResult(cancellation));
  }

  @Test
  void cancellationsOfEachOtherWaitOnlyForTheirOwnTimeout() {
    long startMillis = fixture.getNowMillis();
    var first = submit(createSubmit(new CancellationRequest("a", issuedAtMillis, "b"), "x"));
    var second = submit(createSubmit(new CancellationRequest("b", issuedAtMillis, "a"), "x"));
    cluster.awaitResult(first);
    cluster.awaitResult(second);
    assertTrue(fixture.getNowMillis() - startMillis < 500);
  }

  /**
   * A cancellation revives nothing, so refusing the cease would leave power that its order ends.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledCeaseEndsTheInstructionInEitherOrderOfArrival(boolean isCeaseLate) {
    cluster.requireAccepted(createInstruction("running", "north"));
    var cease = fixture.createCease("stop", issuedAtMillis);
    var cancellation = new CancellationRequest("c", issuedAtMillis, "stop");
    fixture.submitRequest(isCeaseLate ? cancellation : cease);
    fixture.submitRequest(isCeaseLate ? cease : cancellation);
    cluster.runForMillis(2_000);
    assertEquals(InstructionState.SUPERSEDED, fixture.fetchState("running"));
  }

  @Test
  void passedCeaseDoesNotEndTheInstructionThatFollowsItsCancellation() {
    cluster.awaitResult(
        submit(createSubmit(new CancellationRequest("c", issuedAtMillis, "stop"), "stop")));
    assertInstanceOf(
        Accepted.class,
        cluster.awaitResult(submit(createSubmit(createInstruction("last", "north"), "c"))));
    fixture.submitRequest(fixture.createCease("stop", issuedAtMillis));
    assertEquals(InstructionState.ACTIVE, fixture.fetchState("last"));
  }

  @Test
  void requestFromOverADayAheadGetsNoFinalRefusal() {
    long limitMillis = issuedAtMillis + EventStore.MAX_REFUSED_LEAD_MILLIS;
    var within = (Refused) fixture.submitRequest(fixture.createCease("within", limitMillis));
    assertEquals(RefusalReason.ISSUED_IN_FUTURE, within.reason());
    var beyond =
        (Refused) fixture.submitRequest(fixture.createCease("beyond", limitMillis + 1_000));
    assertEquals(RefusalReason.INVALID, beyond.reason());
    assertEquals(0, beyond.index());
    var successor = submit(createSubmit(createInstruction("next", "north"), "beyond"));
    assertEquals(
        RefusalReason.PREDECESSOR_MISSING, ((Refused) cluster.awaitResult(successor)).reason());
  }

  @Test
  void acceptsAHigherSequenceAfterACeaseThatPassedARequest() {
    Submit cease =
        new Submit("operator:test", fixture.createCease("stop", issuedAtMillis), Optional.empty())
            .withPredecessors(Optional.empty(), List.of("missing"))
            .withSequence(Optional.of(new ClientSequence("a", 2)));
    assertInstanceOf(Accepted.class, cluster.awaitResult(submit(cease)));
    assertInstanceOf(Refused.class, submitInSequence("other", new ClientSequence("b", 3)));
    assertInstanceOf(Refused.class, submitInSequence("missing", new ClientSequence("a", 1)));
    cluster.restartReplica(cluster.awaitLeader());
    assertInstanceOf(Accepted.class, submitInSequence("later", new ClientSequence("a", 3)));
  }

  @Test
  void keepsAChainWithoutSequencesInOrderAcrossAResubmission() {
    InstructionRequest resubmitted = createInstruction("second", "south");
    cluster.requireAccepted(resubmitted);
    var second = submit(createSubmit(resubmitted, "first"));
    var third = submit(createSubmit(createInstruction("third", "north"), "second"));
    cluster.runForMillis(30);
    long firstIndex = cluster.requireAccepted(createInstruction("first", "north")).index();
    assertInstanceOf(Accepted.class, cluster.awaitResult(second));
    long thirdIndex = assertInstanceOf(Accepted.class, cluster.awaitResult(third)).index();
    KnownIssue.expectFailure(
        "after orders nothing if it names a resubmitted id",
        () -> assertTrue(firstIndex < thirdIndex));
  }

  private Outcome submitInSequence(String id, ClientSequence sequence) {
    return cluster.awaitResult(
        submit(
            new Submit("operator:test", createInstruction(id, "north"), Optional.empty())
                .withSequence(Optional.of(sequence))));
  }

  private InstructionRequest createInstruction(String id, String regionId) {
    return InstructionRequest.createConstant(id, issuedAtMillis, List.of(regionId), 0, 1_000, 60);
  }

  private static Submit createSubmit(OperatorRequest request, String afterId) {
    return new Submit("operator:test", request, Optional.of(afterId));
  }

  private CompletableFuture<Outcome> submit(Submit submission) {
    var outcome = new CompletableFuture<Outcome>();
    cluster.client.submitInstruction(submission, outcome::complete);
    return outcome;
  }
}
