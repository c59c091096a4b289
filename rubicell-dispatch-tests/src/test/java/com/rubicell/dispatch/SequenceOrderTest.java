package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests of one issue time that have sequences. Request {@code iN} follows {@code iN-1}. */
class SequenceOrderTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;
  private long issuedAtMillis = fixture.getNowMillis();

  @ParameterizedTest(name = "changesLeader={0}")
  @ValueSource(booleans = {false, true})
  void refusesThePredecessorOfAResubmissionThatArrivesLastAndLate(boolean changesLeader) {
    cluster.requireAccepted(createInstruction(1, "south"));
    assertAccepted(submit(createInstruction(2, "north"), "a", 2));
    if (changesLeader) {
      cluster.awaitLeader().environment().crash();
    }
    assertOutOfOrder(submit(createInstruction(0, "north"), "a", 0));
  }

  @Test
  void refusesTheFirstOfTwoMissingRequestsBeforeOneThatWasIssuedEarlier() {
    assertAccepted(submit(createInstruction(2, "south"), "a", 2));
    issuedAtMillis++;
    assertAccepted(submit(createInstruction(3, "north"), "a", 3));
    assertOutOfOrder(submit(createInstruction(0, "north"), "a", 0));
  }

  @Test
  void ordersOnlyOneClientRegionAndIssueTime() {
    assertAccepted(submit(createInstruction(9, "north"), "a", 9));
    assertAccepted(submit(createInstruction(8, "south"), "a", 8));
    assertAccepted(submit(createInstruction(7, "north"), "b", 7));
    cluster.requireAccepted(createInstruction(6, "north"));
    assertOutOfOrder(submit(createInstruction(5, "north"), "a", 5));
    issuedAtMillis++;
    assertAccepted(submit(createInstruction(4, "north"), "a", 4));
  }

  @Test
  void ceaseSkipsTheRegionsOfAHigherSequence() {
    assertAccepted(submit(createInstruction(2, "north"), "a", 2));
    Accepted cease = assertAccepted(submit(fixture.createCease("i1", issuedAtMillis), "a", 1));
    assertArrayEquals(new int[] {0}, cease.change().skippedRegionIndexes());
    assertOutOfOrder(submit(createInstruction(0, "south"), "a", 0));
  }

  @Test
  void ceaseThatStoppedWaitingRefusesNoOtherRegionOrLaterRequest() {
    assertAccepted(submit(fixture.createCease("i1", issuedAtMillis, "north"), "a", 1));
    assertAccepted(submit(createInstruction(0, "south"), "a", 0));
    assertAccepted(submit(createInstruction(3, "north"), "a", 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsAChainInOrderForAnyArrivalOfItsCopies(int seed) {
    var random = new Random(seed);
    List<Integer> arrivals = new ArrayList<>();
    IntStream.range(0, 24).forEach(copy -> arrivals.add(copy / 2));
    Collections.shuffle(arrivals, random);
    // A request for south is a resubmission, and so orders nothing by its entry.
    IntStream.of(2, 3, 7).forEach(i -> cluster.requireAccepted(createInstruction(i, "south")));
    var outcomes = new TreeMap<Integer, CompletableFuture<Outcome>>();
    for (int i : arrivals) {
      boolean isResubmission = i == 2 || i == 3 || i == 7;
      var outcome = submit(createInstruction(i, isResubmission ? "south" : "north"), "a", i);
      if (!isResubmission) {
        outcomes.put(i, outcome);
      }
      cluster.runForMillis(random.nextInt(60));
      if (random.nextInt(16) == 0) {
        cluster.restartReplica(cluster.awaitLeader());
      }
    }

    List<Long> indexes =
        outcomes.values().stream()
            .map(cluster::awaitResult)
            .filter(Accepted.class::isInstance)
            .map(outcome -> ((Accepted) outcome).index())
            .toList();
    assertTrue(!indexes.isEmpty());
    assertEquals(indexes.stream().sorted().toList(), indexes);
  }

  private InstructionRequest createInstruction(int number, String regionId) {
    return InstructionRequest.createConstant(
        "i" + number, issuedAtMillis, List.of(regionId), 0, 1_000, 60);
  }

  private CompletableFuture<Outcome> submit(OperatorRequest request, String clientId, int number) {
    var outcome = new CompletableFuture<Outcome>();
    cluster.client.submitInstruction(
        new Submit("operator:test", request, Optional.of("i" + (number - 1)))
            .withSequence(Optional.of(new ClientSequence(clientId, number))),
        outcome::complete);
    return outcome;
  }

  private Accepted assertAccepted(CompletableFuture<Outcome> future) {
    Outcome outcome = cluster.awaitResult(future);
    return assertInstanceOf(Accepted.class, outcome, outcome::toString);
  }

  private void assertOutOfOrder(CompletableFuture<Outcome> future) {
    assertEquals(
        RefusalReason.OUT_OF_ORDER,
        assertInstanceOf(Refused.class, cluster.awaitResult(future)).reason());
  }
}
