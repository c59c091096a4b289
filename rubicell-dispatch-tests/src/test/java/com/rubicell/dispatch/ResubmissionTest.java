package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ClientMessages.CandidateNotice;
import com.rubicell.consensus.ClientMessages.LeaderNotice;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResubmissionTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void decidesInstructionsThatArrivedDuringTheElection() {
    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof LeaderNotice));
    fixture.awaitLeader().environment().pause();
    fixture.requireAccepted(fixture.createRequest("a", 1_000, "north"));
  }

  @Test
  void commitsInstructionsFromTheElectionBeforeItFeedsGateways() {
    var oldLeader = fixture.awaitLeader().environment();
    oldLeader.pause();
    List<Long> updateIndexes = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (source, _, message) -> {
              if (message instanceof GatewayUpdate update
                  && !source.equals(oldLeader.getNodeId())) {
                updateIndexes.add(update.index());
              }
              return true;
            });

    Accepted accepted = fixture.requireAccepted(fixture.createRequest("a", 1_000, "north"));

    assertEquals(accepted.index(), updateIndexes.getFirst());
  }

  @Test
  void resendsAtOnceToTheWinnerOfASplitVote() {
    var oldLeader = fixture.awaitLeader();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (source, _, message) ->
                message instanceof CandidateNotice
                    || !source.equals(oldLeader.environment().getNodeId()));
    var outcome =
        fixture.startSubmission(fixture.createRequest("a", 1_000, "north"), Optional.empty());
    fixture.runForMillis(45);
    oldLeader
        .environment()
        .send(DispatchFixture.API, new CandidateNotice(oldLeader.journal().getStatus().term() + 1));

    fixture.runForMillis(40);

    assertTrue(outcome.isDone());
    assertInstanceOf(Accepted.class, outcome.join());
  }

  @Test
  void reportsTheBarrierWaitSinceTheCommitAfterAFailover() {
    silenceGatewaysDuringAFanOut();
    long startNanos = fixture.simulation.getElapsedNanos();
    var outcome =
        fixture.startSubmission(fixture.createRequest("b", 2_000, "north"), Optional.empty());
    fixture.runForMillis(50);
    fixture.awaitLeader().environment().pause();
    Accepted accepted = assertInstanceOf(Accepted.class, fixture.awaitResult(outcome));
    long commitMicros =
        (fixture.simulation.getElapsedNanos() - startNanos) / 1000 - accepted.barrierWaitMicros();
    assertTrue(accepted.barrierWaitMicros() > 100_000, accepted::toString);
    assertTrue(commitMicros > 0 && commitMicros < 20_000, "commitMicros=" + commitMicros);
  }

  @Test
  void keepsTheStagesOfTheFirstAcknowledgementInTheStatus() {
    silenceGatewaysDuringAFanOut();
    var request = fixture.createRequest("b", 2_000, "north");
    var first = (Accepted) fixture.awaitResult(fixture.startSubmission(request, Optional.empty()));
    var retry = (Accepted) fixture.awaitResult(fixture.startSubmission(request, Optional.empty()));

    assertTrue(first.timing().barrierMicros() > 100_000, first::toString);
    assertTrue(first.timing().barrierHolder().orElseThrow().gateway().startsWith("gateway-"));
    assertEquals(0, retry.timing().barrierMicros());
    assertEquals(
        Optional.of(first.timing()),
        fixture
            .runQuery(new DispatchRequest.FindOutcome("b"), DispatchReply.Events.class)
            .timing());
  }

  @Test
  void holdsAnInstructionForASlowPredecessorUpToItsOwnTimeout() {
    var first = fixture.createRequest("a", 1_000, "north");
    fixture.runForMillis(10);
    var secondOutcome = new CompletableFuture<Outcome>();
    fixture.client.submitInstruction(
        new Submit(
            "operator:test", fixture.createRequest("b", 2_000, "north"), Optional.of("a"), 3_000),
        secondOutcome::complete);
    fixture.runForMillis(2_000);
    assertFalse(secondOutcome.isDone());
    fixture.requireAccepted(first);
    assertInstanceOf(Accepted.class, fixture.awaitResult(secondOutcome));
  }

  private void silenceGatewaysDuringAFanOut() {
    fixture.requireAccepted(fixture.createRequest("a", 1_000, "north"));
    fixture.simulation.getNetwork().addFilter((source, _, _) -> source.role() != NodeRole.GATEWAY);
  }
}
