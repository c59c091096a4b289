package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One identity sends far more ceases or cancellations than it needs. */
class StopStreamTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;
  private final List<DispatchReply.Outcome> outcomes = new ArrayList<>();
  private int ceaseCount;

  @Test
  void refusesOnlyTheExcessOfItsSender() {
    submitCeases("operator:stream", 10_000, Optional.of("lost"));
    cluster.runForMillis(200);

    cluster.requireAccepted(cluster.createRequest("export", 1_000, "north"));
    cluster.requireAccepted(fixture.createCease("stop", fixture.getNowMillis(), "north"));
    assertEquals(2, cluster.listRegions().size());
    assertEquals(10_000 - 1_024, countOverloaded());
  }

  @Test
  void cancellationsDoNotRefuseACeaseOfTheirSender() {
    for (int i = 0; i < 2_000; i++) {
      var request = new CancellationRequest("c" + i, fixture.getNowMillis(), "lost");
      cluster.client.submitInstruction(
          new Submit("operator:test", request, Optional.of("lost"), 3_000), outcomes::add);
    }

    cluster.requireAccepted(fixture.createCease("stop", fixture.getNowMillis(), "north"));
    assertEquals(2_000 - 1_024, countOverloaded());
  }

  @Test
  void answeredAndTimedOutCeasesLeaveTheLimit() {
    submitCeases("operator:stream", 1_000, Optional.empty());
    cluster.runForMillis(500);
    cluster.getReplicas().forEach(replica -> replica.environment().crash());
    submitCeases("operator:stream", 1_000, Optional.empty());
    cluster.getReplicas().forEach(cluster::restartReplica);
    cluster.runForMillis(5_000);
    submitCeases("operator:stream", 1_000, Optional.empty());
    cluster.runForMillis(1_000);

    assertEquals(0, countOverloaded());
    assertInstanceOf(DispatchReply.Pending.class, outcomes.get(1_999));
    assertInstanceOf(DispatchReply.Accepted.class, outcomes.get(2_999));
  }

  @Test
  void leavesTheDiskReserveToOtherIdentities() {
    cluster.requireAccepted(cluster.createRequest("export", 1_000, "north"));
    cluster.getReplicas().forEach(replica -> replica.disk().setFreeBytes(1_000_000));
    cluster.runForMillis(1_500);
    for (int i = 0; i < 100; i++) {
      submitCeases("operator:stream", 100, Optional.empty());
      cluster.runForMillis(50);
    }

    // The burst, and one for each of the four whole seconds after it.
    assertEquals(10_000 - 1_024 - 4, countOverloaded());
    cluster.requireAccepted(fixture.createCease("stop", fixture.getNowMillis(), "north"));
    cluster.runForMillis(500);
    assertEquals(0, cluster.sumPowerWatts("north"));
  }

  @Test
  void ceaseOfAnotherIdentityPassesItInAnOverloadedJournal() {
    cluster.runOverloaded(10);
    submitCeases("operator:stream", 1_000, Optional.empty());
    submitCeases("operator:other", 1, Optional.empty());
    cluster.runOverloaded(400);
    cluster.runForMillis(1_000);

    assertTrue(
        fixture.fetchStatus("cease-1000").index() < fixture.fetchStatus("cease-500").index());
  }

  @Test
  void instructionOfAnotherIdentityDoesNotWaitForAllQueuedCeases() {
    submitCeases("operator:stream", 1_000, Optional.of("first"));
    var export =
        cluster.startSubmission(
            cluster.createRequest("export", 1_000, "north"), Optional.of("first"));
    cluster.requireAccepted(cluster.createRequest("first", 1_000, "north"));
    long exportIndex =
        assertInstanceOf(DispatchReply.Accepted.class, cluster.awaitResult(export)).index();
    cluster.runForMillis(300);
    long ceaseIndex = fixture.fetchStatus("cease-999").index();

    assertTrue(exportIndex < ceaseIndex);
  }

  private void submitCeases(String caller, int count, Optional<String> afterId) {
    for (int i = 0; i < count; i++) {
      var cease = fixture.createCease("cease-" + ceaseCount++, fixture.getNowMillis(), "south");
      cluster.client.submitInstruction(new Submit(caller, cease, afterId, 3_000), outcomes::add);
    }
  }

  private long countOverloaded() {
    return outcomes.stream()
        .filter(
            outcome ->
                outcome instanceof DispatchReply.Refused refused
                    && refused.reason() == RefusalReason.OVERLOADED)
        .count();
  }
}
