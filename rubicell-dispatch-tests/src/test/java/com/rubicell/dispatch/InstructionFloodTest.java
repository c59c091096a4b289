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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    var flood = submitFlood(600);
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

  /** The client sends each request through two api nodes. */
  @Test
  void copiesOfAnOrdinaryBacklogAreNoFlood() {
    var requests = IntStream.range(0, 500).mapToObj(i -> createRequest("f" + i, "south")).toList();
    var copies =
        requests.stream()
            .flatMap(request -> Stream.of(request, request))
            .map(request -> submit("operator:flood", request, "first"))
            .toList();
    cluster.runForMillis(5);
    var other = submitOther(createRequest("other", "south"), "first");
    releaseFlood();

    assertTrue(awaitIndex(copies.getLast()) < awaitIndex(other));
  }

  @ParameterizedTest
  @CsvSource({"south, south", "south, *", "*, south"})
  void instructionPassesAFloodInItsRegion(String floodedRegionId, String regionId) {
    var flood =
        IntStream.range(0, 1_000)
            .mapToObj(
                i -> submit("operator:flood", createRequest("f" + i, floodedRegionId), "first"))
            .toList();
    cluster.runForMillis(5);
    var other = submitOther(createRequest("other", regionId), "first");
    releaseFlood();

    assertTrue(awaitIndex(flood.getFirst()) < awaitIndex(other));
    for (var outcome : flood.subList(1, flood.size())) {
      assertEquals(
          RefusalReason.OUT_OF_ORDER,
          assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(outcome)).reason());
    }
  }

  @Test
  void floodIsPacedAndWaitsForOtherIdentitiesInSeparateRegions() {
    var flood = submitFlood(1_000);
    var outcomes =
        IntStream.range(0, 200)
            .mapToObj(i -> submitOther(createRequest("o" + i, "north"), "first"))
            .toList();
    releaseFlood();
    long startMillis = fixture.getNowMillis();

    List<Long> indexes = outcomes.stream().map(this::awaitIndex).toList();
    List<Long> floodIndexes = flood.stream().map(this::awaitIndex).toList();

    assertEquals(indexes.stream().sorted().toList(), indexes);
    assertEquals(floodIndexes.stream().sorted().toList(), floodIndexes);
    assertTrue(indexes.getLast() < floodIndexes.get(1));
    long elapsedMillis = fixture.getNowMillis() - startMillis;
    assertTrue(elapsedMillis >= 225 && elapsedMillis <= 275, "elapsedMillis=" + elapsedMillis);
  }

  @ParameterizedTest
  @CsvSource({"500, true", "2500, false"})
  void floodOutlastsItsBacklogBriefly(int gapMillis, boolean isPaced) {
    var flood = submitFlood(1_000);
    releaseFlood();
    awaitIndex(flood.getLast());
    cluster.runForMillis(gapMillis);
    long startMillis = fixture.getNowMillis();

    IntStream.range(0, 400)
        .mapToObj(i -> submit("operator:flood", createRequest("g" + i, "north"), ""))
        .toList()
        .forEach(this::awaitIndex);

    assertEquals(isPaced, fixture.getNowMillis() - startMillis >= 90);
  }

  @Test
  void instructionPassesAFloodOfCeasesButNotItsFirstCease() {
    var ceases =
        IntStream.range(0, 1_000)
            .mapToObj(
                i ->
                    submit(
                        "operator:flood",
                        fixture.createCease("c" + i, fixture.getNowMillis(), "south"),
                        "first"))
            .toList();
    cluster.runForMillis(5);
    var other = submitOther(createRequest("other", "south"), "first");
    releaseFlood();

    assertTrue(awaitIndex(ceases.getFirst()) < awaitIndex(other));
    assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(ceases.get(1)));
  }

  @Test
  void instructionDoesNotPassItsOwnIdentitysFloodOfCeases() {
    var ceases =
        IntStream.range(0, 1_000)
            .mapToObj(
                i ->
                    submitOther(
                        fixture.createCease("c" + i, fixture.getNowMillis(), "south"), "first"))
            .toList();
    cluster.runForMillis(5);
    var other = submitOther(createRequest("other", "south"), "first");
    releaseFlood();

    assertTrue(awaitIndex(ceases.getLast()) < awaitIndex(other));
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

  private OperatorRequest createRequest(String id, String regionId) {
    return regionId.equals("*")
        ? cluster.createRequest(id, 1_000)
        : cluster.createRequest(id, 1_000, regionId);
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
