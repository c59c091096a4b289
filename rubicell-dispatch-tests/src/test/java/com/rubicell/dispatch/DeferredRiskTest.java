package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchEvent.BookingsAtRisk;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.model.dispatch.EnergyDeficit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The region north has 70 kWh to export, and each of its blocks takes 500 Wh. */
class DeferredRiskTest {
  private static final int FIRST_SECOND = 3_600;

  private final BookingFixture fixture = new BookingFixture();

  @Test
  void reportsInTheAcceptanceUpTo128Spans() {
    long lastIndex = bookBlocks(128);
    ScheduleChange change = fixture.dispatchNow("now", 600, 37_200, "north").change();
    assertFalse(change.isRiskDeferred());
    assertEquals(List.of(new EnergyDeficit(lastIndex, 0, 200)), change.atRisk());
    fixture.cluster.runForMillis(100);
    assertEquals(List.of(), listRiskEvents());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsInTheFeedBeyond128Spans(boolean changesLeader) {
    long lastIndex = bookBlocks(129);
    DispatchFixture.Replica leader = fixture.cluster.awaitLeader();
    long commitIndex = leader.journal().getStatus().commitIndex();
    var outcome =
        fixture.cluster.startSubmission(
            fixture.cluster.createRequest("now", 34_800, "north"), Optional.empty());
    if (changesLeader) {
      fixture.cluster.simulation.runUntil(
          () -> leader.journal().getStatus().commitIndex() > commitIndex, Duration.ofSeconds(1));
      leader.environment().crash();
    }
    ScheduleChange change =
        ((DispatchReply.Accepted) fixture.cluster.awaitResult(outcome)).change();
    assertTrue(change.isRiskDeferred());
    assertEquals(List.of(), change.atRisk());
    fixture.cluster.runForMillis(2_000);
    List<BookingsAtRisk> events = listRiskEvents();
    assertEquals(List.of("now"), events.stream().map(BookingsAtRisk::causeId).toList());
    EnergyDeficit deficit = events.getFirst().change().atRisk().getFirst();
    assertEquals(1, events.getFirst().change().atRisk().size());
    assertEquals(lastIndex, deficit.instructionIndex());
    // The charge levels do not show what the instruction has taken before the check.
    assertEquals(300.0, (double) deficit.missingWattHours(), 10);
  }

  @Test
  void reportsNothingIfNoBookingLacksEnergy() {
    bookBlocks(129);
    assertTrue(fixture.dispatchNow("now", 600, 30_000, "north").change().isRiskDeferred());
    fixture.cluster.runForMillis(2_000);
    assertEquals(List.of(), listRiskEvents());
  }

  @Test
  void reportsTheBookingsThatNeededACancelledImport() {
    fixture.bookNorth("import", 600, 1_200, -30_000);
    long lastIndex = bookBlocks(141);
    assertTrue(fixture.cancelInstruction("import").change().isRiskDeferred());
    fixture.cluster.runForMillis(2_000);
    assertEquals(
        List.of(new EnergyDeficit(lastIndex, 0, 500)),
        listRiskEvents().getFirst().change().atRisk());
  }

  /** Returns the index of the last block. */
  private long bookBlocks(int blockCount) {
    long lastIndex = 0;
    for (int i = 0, second = FIRST_SECOND; i < blockCount; i++, second += 60) {
      lastIndex = fixture.bookNorth("block-" + i, second, second + 60, 30_000).index();
    }
    return lastIndex;
  }

  private List<BookingsAtRisk> listRiskEvents() {
    return fixture.cluster.listEvents().stream()
        .map(DispatchReply.EventStatus::event)
        .filter(BookingsAtRisk.class::isInstance)
        .map(BookingsAtRisk.class::cast)
        .toList();
  }
}
