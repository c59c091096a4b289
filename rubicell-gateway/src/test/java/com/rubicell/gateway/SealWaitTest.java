package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SealDelay;
import com.rubicell.protocol.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SealWaitTest {
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(250);

  private final GatewayFixture fixture =
      new GatewayFixture(/* shardCount= */ 2, /* periodSeconds= */ 120);
  private final List<Seal> seals = fixture.collectEntries(Seal.class);
  private final List<SealDelay> delays = fixture.collectEntries(SealDelay.class);

  @Test
  void pauseOfEveryNodeDoesNotCountTowardTheTimeout() {
    pauseShardUntilTheSealWaits();
    fixture.pauseNodes(fixture.settings.getDispatchReplicas());
    fixture.simulation.runFor(Duration.ofSeconds(60));
    fixture.resumeNodes(fixture.settings.getDispatchReplicas());
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertEquals(List.of(), seals);
    fixture.resumeNodes(fixture.settings.getMeteringReplicas(1));

    fixture.simulation.runUntil(() -> !seals.isEmpty(), SEAL_TIMEOUT);

    assertEquals(List.of(), fixture.listEvents(DispatchEvent.SealIncomplete.class));
  }

  @Test
  void waitEndsAcrossLeadersAndNamesTheMissingShard() {
    pauseShardUntilTheSealWaits();
    long startSecond = fixture.getSecond();
    while (seals.isEmpty() && fixture.getSecond() < startSecond + 60) {
      List<NodeId> leader = List.of(fixture.waitForDispatchLeader());
      fixture.pauseNodes(leader);
      fixture.simulation.runFor(Duration.ofSeconds(1));
      fixture.resumeNodes(leader);
      fixture.simulation.runFor(Duration.ofMillis(2500));
    }

    assertEquals(25, (double) (fixture.getSecond() - startSecond), 6);
    assertEquals(0, delays.getLast().remainingSeconds());
    assertArrayEquals(new int[] {1}, delays.getLast().missingShards());
    assertArrayEquals(
        new int[] {1},
        fixture.listEvents(DispatchEvent.SealIncomplete.class).getFirst().missingShards());
  }

  @Test
  void revisionRequestLastsUntilASealHasEveryShard() {
    pauseShardUntilTheSealWaits();
    fixture.appendEntry(new RevisionRequest("administrator:test"));
    fixture.simulation.runUntil(() -> !seals.isEmpty(), SEAL_TIMEOUT);
    fixture.resumeNodes(fixture.settings.getMeteringReplicas(1));

    fixture.simulation.runUntil(() -> seals.size() == 3, SEAL_TIMEOUT);

    assertEquals(List.of(true, true, false), seals.stream().map(Seal::reviseAll).toList());
  }

  @Test
  void meterCorrectionRevisesOldPeriodsAtTheNextSeal() {
    fixture.simulation.runUntil(() -> !seals.isEmpty(), SEAL_TIMEOUT);
    seals.clear();
    long second = fixture.getSecond();
    var row = new MeterCorrectionProposal.Row("b1", second - 1, second, 0, 0);
    var proposal = new MeterCorrectionProposal("administrator:test", "c1", "stuck", List.of(row));
    fixture.appendEntry(proposal);
    fixture.appendEntry(
        new MeterCorrectionDecision("operator:test", "c1", Optional.of(proposal.computeDigest())));

    fixture.simulation.runUntil(() -> seals.size() == 2, SEAL_TIMEOUT.multipliedBy(2));

    assertEquals(List.of(true, false), seals.stream().map(Seal::reviseAll).toList());
  }

  private void pauseShardUntilTheSealWaits() {
    fixture.pauseNodes(fixture.settings.getMeteringReplicas(1));
    fixture.simulation.runUntil(() -> !delays.isEmpty(), SEAL_TIMEOUT);
  }
}
