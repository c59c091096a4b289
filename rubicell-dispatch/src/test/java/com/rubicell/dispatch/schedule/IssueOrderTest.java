package com.rubicell.dispatch.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Overtake;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.RecordCodec;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class IssueOrderTest {
  private static final long ISSUED_AT_MILLIS = 1_800_000_000_000L;
  private static final String CALLER = "operator:test";

  private IssueOrder order = new IssueOrder(IssueOrder.Snapshot.EMPTY);

  @Test
  void keepsSequencesOfEachCallerInASnapshot() {
    recordAcceptance("a", 5);
    var codec = RecordCodec.of(IssueOrder.Snapshot.class, FormatVersion.LATEST);
    order = new IssueOrder(codec.decode(codec.encode(order.captureSnapshot())));

    assertTrue(isOutOfOrder(CALLER, "a", 4));
    assertFalse(isOutOfOrder(CALLER, "a", 5));
    assertFalse(isOutOfOrder("operator:other", "a", 4));
  }

  @Test
  void boundsTheClientsOfOneIssueTime() {
    for (int i = 0; i <= IssueOrder.MAX_CLIENT_COUNT; i++) {
      recordAcceptance("c" + i, 5);
    }

    assertEquals(IssueOrder.MAX_CLIENT_COUNT, order.captureSnapshot().sequences().size());
    assertTrue(isOutOfOrder(CALLER, "c" + IssueOrder.MAX_CLIENT_COUNT, 4));
    assertFalse(isOutOfOrder(CALLER, "c0", 6));
    order.recordAcceptance(0, ISSUED_AT_MILLIS + 1);
    assertEquals(List.of(), order.captureSnapshot().sequences());
  }

  @Test
  void removesAnExpiredOvertakeBehindOneFromTheFuture() {
    order.recordAcceptance(0, ISSUED_AT_MILLIS);
    PassedRequests passed = order.getPassedRequests();
    passed.recordOvertake(createOvertake("fast", 3_600_000), ISSUED_AT_MILLIS);
    passed.recordOvertake(createOvertake("lost", 0), ISSUED_AT_MILLIS);
    assertTrue(isOutOfOrder(CALLER, "a", 0));

    passed.recordOvertake(createOvertake("next", 6_000), ISSUED_AT_MILLIS + 6_000);

    assertFalse(isOutOfOrder(CALLER, "a", 0));
    assertFalse(passed.isPassed("lost", ISSUED_AT_MILLIS));
    assertEquals(2, order.captureSnapshot().overtakes().size());
  }

  private static Overtake createOvertake(String passedId, int offsetMillis) {
    return new Overtake("cease", passedId, ISSUED_AT_MILLIS + offsetMillis, new int[] {0});
  }

  private void recordAcceptance(String clientId, long sequence) {
    order.recordAcceptance(0, ISSUED_AT_MILLIS);
    order.recordSequence(
        new IssueOrder.RegionSequence(0, CALLER, new ClientSequence(clientId, sequence)));
  }

  private boolean isOutOfOrder(String caller, String clientId, long sequence) {
    var request =
        InstructionRequest.createConstant("new", ISSUED_AT_MILLIS, List.of(), 0, 1_000, 60);
    Submit submission =
        new Submit(caller, request, Optional.empty())
            .withSequence(Optional.of(new ClientSequence(clientId, sequence)));
    return order.findViolation(submission, 0, _ -> true).isPresent();
  }
}
