package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.IdentityRevocation;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One identity has a backlog of instructions for the region south, which all await "first". */
class InstructionFloodTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @Test
  void admitsAQueryAndARevocationAtTheLimitOfInstructions() {
    submitFlood(4_096);

    assertEquals(2, cluster.listRegions().size());
    assertInstanceOf(
        DispatchReply.Committed.class,
        cluster.appendEntry(
            new IdentityRevocation(
                "administrator:test", "operator", "flood", fixture.getNowMillis() / 1_000)));
  }

  @Test
  void admitsOneBatchOfAnotherIdentityAtTheLimitOfInstructions() {
    submitFlood(4_096);
    var outcomes =
        IntStream.rangeClosed(0, 200)
            .mapToObj(i -> submitOther(cluster.createRequest("o" + i, 1_000, "north"), ""))
            .toList();

    outcomes.subList(0, 200).forEach(this::awaitIndex);
    assertEquals(
        RefusalReason.OVERLOADED,
        assertInstanceOf(DispatchReply.Refused.class, outcomes.getLast().join()).reason());
    awaitIndex(submitOther(cluster.createRequest("again", 1_000, "north"), ""));
  }

  @Test
  void identitiesTakeTurnsInSeparateRegions() {
    var flood = submitFlood(1_000);
    var outcomes =
        IntStream.range(0, 200)
            .mapToObj(i -> submitOther(cluster.createRequest("o" + i, 1_000, "north"), "first"))
            .toList();
    releaseFlood();

    List<Long> indexes = outcomes.stream().map(this::awaitIndex).toList();
    assertEquals(indexes.stream().sorted().toList(), indexes);
    assertTrue(awaitIndex(flood.get(150)) < indexes.getLast());
    assertTrue(indexes.getLast() < awaitIndex(flood.get(300)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"south", "*"})
  void laterInstructionDoesNotRefuseTheBacklogOfItsRegion(String regionId) {
    var flood = submitFlood(500);
    cluster.runForMillis(5);
    String[] regionIds = regionId.equals("*") ? new String[0] : new String[] {regionId};
    var other = submitOther(cluster.createRequest("other", 1_000, regionIds), "first");
    releaseFlood();

    assertTrue(awaitIndex(flood.getLast()) < awaitIndex(other));
  }

  @Test
  void instructionForAFloodedRegionDoesNotWaitForTheBacklog() {
    var flood = submitFlood(500);
    var other = submitOther(cluster.createRequest("other", 1_000, "south"), "first");
    releaseFlood();
    long otherIndex = awaitIndex(other);
    long lastIndex = awaitIndex(flood.getLast());

    KnownIssue.expectFailure(
        "an instruction waits for another identity's backlog in its region",
        () -> assertTrue(otherIndex < lastIndex));
  }

  @Test
  void instructionDoesNotPassABacklogForTheWholeFleet() {
    var flood =
        IntStream.range(0, 500)
            .mapToObj(i -> submit("operator:flood", cluster.createRequest("f" + i, 1_000), "first"))
            .toList();
    var other = submitOther(cluster.createRequest("other", 1_000, "north"), "first");
    releaseFlood();

    assertTrue(awaitIndex(flood.getLast()) < awaitIndex(other));
  }

  @Test
  void requestsFollowTheirPredecessorsOfAnotherIdentity() {
    var flood = submitFlood(500);
    var other = submitOther(cluster.createRequest("other", 1_000, "north"), "f400");
    var cancellation =
        submit(
            "operator:third",
            new CancellationRequest("c", fixture.getNowMillis(), "f499"),
            "first");
    releaseFlood();

    assertTrue(awaitIndex(flood.get(400)) < awaitIndex(other));
    assertTrue(awaitIndex(flood.getLast()) < awaitIndex(cancellation));
  }

  private List<CompletableFuture<DispatchReply.Outcome>> submitFlood(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> submit("operator:flood", cluster.createRequest("f" + i, 1_000, "south"), "first"))
        .toList();
  }

  private void releaseFlood() {
    cluster.runForMillis(5);
    var _ = submitOther(cluster.createRequest("first", 1_000, "unknown"), "");
  }

  private CompletableFuture<DispatchReply.Outcome> submitOther(
      OperatorRequest request, String afterId) {
    return submit("operator:other", request, afterId);
  }

  private CompletableFuture<DispatchReply.Outcome> submit(
      String caller, OperatorRequest request, String afterId) {
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    cluster.client.submitInstruction(
        new Submit(caller, request, Optional.of(afterId).filter(id -> !id.isEmpty()), 3_000),
        outcome::complete);
    return outcome;
  }

  private long awaitIndex(CompletableFuture<DispatchReply.Outcome> future) {
    DispatchReply.Outcome outcome = cluster.awaitResult(future);
    return assertInstanceOf(DispatchReply.Accepted.class, outcome, outcome::toString).index();
  }
}
