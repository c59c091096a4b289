package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
    Outcome outcome = cluster.awaitResult(cancellation);
    KnownIssue.expectFailure(
        "a cancellation with another predecessor does not wait for its target",
        () -> assertInstanceOf(Accepted.class, outcome));
  }

  @Test
  void refusesACeaseWhoseCancellationWasDecidedWithoutIt() {
    assertInstanceOf(
        Refused.class, fixture.submitRequest(new CancellationRequest("c", issuedAtMillis, "stop")));
    Outcome outcome = fixture.submitRequest(fixture.createCease("stop", issuedAtMillis));
    KnownIssue.expectFailure(
        "a cease is accepted after its cancellation has passed it",
        () -> assertInstanceOf(Refused.class, outcome));
  }

  @Test
  void acceptsAHigherSequenceAfterACeaseThatPassedARequest() {
    Submit cease =
        new Submit("operator:test", fixture.createCease("stop", issuedAtMillis), Optional.empty())
            .withPredecessors(Optional.empty(), List.of("missing"))
            .withSequence(Optional.of(new ClientSequence("a", 2)));
    assertInstanceOf(Accepted.class, cluster.awaitResult(submit(cease)));
    Submit later =
        new Submit("operator:test", createInstruction("later", "north"), Optional.empty())
            .withSequence(Optional.of(new ClientSequence("a", 3)));
    Outcome outcome = cluster.awaitResult(submit(later));
    KnownIssue.expectFailure(
        "a cease that passed a request refuses its own client's higher sequences",
        () -> assertInstanceOf(Accepted.class, outcome));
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
