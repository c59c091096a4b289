package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's clock agrees with wall clocks that journal time does not follow. */
class WrongJournalTimeTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @ParameterizedTest(name = "offsetMillis={0}")
  @ValueSource(longs = {-3_600_000, -30_000, 30_000, 3_600_000})
  void ceaseIsAcceptedByTheClocksOfMostHosts(long offsetMillis) {
    fixture.requireAccepted(fixture.createRequest("running", 10_000, "north"));
    stepAllClocks(offsetMillis);

    // A cease that is issued before the region's last instruction is still out of order.
    fixture.requireAccepted(createCease(offsetMillis, offsetMillis < 0 ? "south" : "north"));

    fixture.runForMillis(500);
    assertEquals(offsetMillis < 0 ? 10_000 : 0, fixture.sumPowerWatts("north"));
  }

  @Test
  void ceaseIsAcceptedWhileJournalTimeIsTwoDaysAhead() {
    stepAllClocks(-172_800_000);
    fixture.requireAccepted(createCease(-172_800_000, "north"));
  }

  @Test
  void oneWrongClockDoesNotAdmitAnOldCease() {
    fixture.awaitLeader().environment().setWallClockOffsetMillis(-30_000);
    fixture.runForMillis(3_000);
    assertRefused(RefusalReason.EXPIRED, createCease(-30_000, "north"));
  }

  @Test
  void ceaseThatIsFarAheadDoesNotBlockItsRegion() {
    stepAllClocks(3_600_000);
    fixture.requireAccepted(createCease(3_600_000, "north"));
    stepAllClocks(0);
    fixture.requireAccepted(fixture.createRequest("next", 10_000, "north"));
  }

  @Test
  void instructionDoesNotRunAfterACeaseThatIsSecondsAhead() {
    stepAllClocks(5_000);
    fixture.requireAccepted(createCease(5_000, "north"));
    assertRefused(RefusalReason.OUT_OF_ORDER, fixture.createRequest("delayed", 10_000, "north"));
  }

  @Test
  void ceaseThatIsSecondsAheadDoesNotBlockItsRegionOnceMostClocksAreRight() {
    stepAllClocks(55_000);
    fixture.requireAccepted(createCease(55_000, "north"));
    stepAllClocks(0);

    fixture.requireAccepted(fixture.createRequest("next", 10_000, "north"));
  }

  @Test
  void ceaseThatIsSecondsAheadOrdersInstructionsWhileAClockAgreesWithIt() {
    stepAllClocks(30_000);
    fixture.requireAccepted(createCease(30_000, "north"));
    fixture.runForMillis(10_000);
    assertRefused(RefusalReason.OUT_OF_ORDER, fixture.createRequest("delayed", 10_000, "north"));
  }

  @ParameterizedTest(name = "offsetMillis={0}, changesLeader={1}")
  @CsvSource({"55000,false", "55000,true", "3600000,false", "3600000,true"})
  void instructionFromBeforeACeaseThatIsAheadDoesNotRunAfterIt(
      long offsetMillis, boolean changesLeader) {
    stepAllClocks(offsetMillis);
    InstructionRequest delayed = fixture.createRequest("delayed", 10_000, "north");
    fixture.requireAccepted(createCease(offsetMillis, "north"));
    stepAllClocks(0);
    if (changesLeader) {
      fixture.restartReplica(fixture.awaitLeader());
    }
    assertRefused(RefusalReason.OUT_OF_ORDER, delayed);
  }

  @Test
  void correctInstructionIsAcceptedWhenJournalTimeNearsACeaseThatWasAhead() {
    stepAllClocks(55_000);
    InstructionRequest cease = createCease(55_000, "north");
    fixture.requireAccepted(cease);
    stepAllClocks(0);
    fixture.runForMillis(cease.issuedAtMillis() - 500 - fixture.simulation.getTimeMillis());

    fixture.requireAccepted(fixture.createRequest("early", 10_000, "north"));
    fixture.runForMillis(500);
    fixture.requireAccepted(fixture.createRequest("next", 10_000, "north"));
  }

  private void stepAllClocks(long offsetMillis) {
    fixture
        .getReplicas()
        .forEach(replica -> replica.environment().setWallClockOffsetMillis(offsetMillis));
    fixture.runForMillis(1_000);
  }

  private InstructionRequest createCease(long offsetMillis, String regionId) {
    return new InstructionRequest(
        "cease",
        fixture.simulation.getTimeMillis() + offsetMillis,
        List.of(regionId),
        0,
        Optional.empty(),
        new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
        new long[2]);
  }

  private void assertRefused(RefusalReason expectedReason, InstructionRequest request) {
    assertEquals(
        expectedReason,
        assertInstanceOf(DispatchReply.Refused.class, fixture.submitRequest(request)).reason());
  }
}
