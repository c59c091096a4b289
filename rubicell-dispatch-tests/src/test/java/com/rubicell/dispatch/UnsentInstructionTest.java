package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnsentInstructionTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);
  private final List<TestInverter> inverters = List.of(new TestInverter(), new TestInverter());
  private final DispatchFixture.Replica leader = fixture.awaitLeader();
  private final InstructionRequest request =
      InstructionRequest.createConstant(
          "a", fixture.simulation.getTimeMillis(), List.of("north", "south"), 100_000, 20_000, 20);

  @Test
  void refusesAnInstructionThatAnOutageLeftUncommitted() {
    pauseFollowers();
    assertInstanceOf(DispatchReply.Pending.class, fixture.submitRequest(request));
    endOutage();

    assertEquals(
        RefusalReason.EXPIRED,
        assertInstanceOf(Refused.class, fixture.submitRequest(request)).reason());
    assertEquals(List.of(), listUnsentIds());
  }

  @Test
  void reportsAnInstructionThatMayHaveCommittedAsUnsent() {
    pauseFollowers();
    var outcome = fixture.startSubmission(request, Optional.empty());
    fixture.runForMillis(20);
    fixture.restartReplica(leader);
    assertInstanceOf(DispatchReply.Pending.class, fixture.awaitResult(outcome));
    endOutage();

    assertTrue(fixture.requireAccepted(request).isUnsent());
    fixture.runForMillis(5_000);
    assertEquals(List.of("a"), listUnsentIds());
    fixture
        .getReplicas()
        .forEach(replica -> assertTrue(replica.stateMachine().getLastUnsentMillis() > 0));
  }

  @Test
  void doesNotReportAnInstructionWhoseResultsAnOutageDelayed() {
    assertFalse(fixture.requireAccepted(request).isUnsent());
    fixture.simulation.runUntil(() -> fixture.sumPowerWatts("") > 0, Duration.ofSeconds(1));
    pauseFollowers();
    endOutage();

    assertFalse(fixture.requireAccepted(request).isUnsent());
    fixture.runForMillis(5_000);
    assertEquals(List.of(), listUnsentIds());
  }

  @Test
  void reportsABookingThatFellWithinAnOutage() {
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            request.issuedAtMillis(),
            request.regionIds(),
            request.price(),
            Optional.of(request.issuedAtMillis() + 5_000),
            request.pointOffsetsMillis(),
            request.totalWatts()));
    pauseFollowers();
    endOutage();
    fixture.runForMillis(5_000);

    assertEquals(List.of("booking"), listUnsentIds());
  }

  @ParameterizedTest
  @CsvSource({
    "administrator:restore, rubicell-restore-epoch-2, false",
    "operator:test, rubicell-restore-epoch-2, true",
    "administrator:restore, booking, true"
  })
  void doesNotReportAnInstructionThatARestoreJournaled(
      String caller, String instructionId, boolean isReported) {
    var booking =
        new InstructionRequest(
            instructionId,
            request.issuedAtMillis(),
            request.regionIds(),
            request.price(),
            Optional.of(request.issuedAtMillis() + 5_000),
            request.pointOffsetsMillis(),
            request.totalWatts());
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    fixture.client.submitInstruction(
        new DispatchRequest.Submit(caller, booking, Optional.empty()), outcome::complete);
    assertInstanceOf(DispatchReply.Accepted.class, fixture.awaitResult(outcome));
    pauseFollowers();
    endOutage();
    fixture.runForMillis(5_000);

    assertEquals(isReported ? List.of(instructionId) : List.of(), listUnsentIds());
  }

  @Test
  void doesNotReportInstructionsThatABurstSkippedOrThatIdleBatteriesFollow() {
    fixture.disconnectBattery("north-0");
    for (int index = 0; index < 20; index++) {
      var _ =
          fixture.startSubmission(
              fixture.createRequest("burst-" + index, 1_000 + index, "south"), Optional.empty());
    }
    for (String instructionId : List.of("first-cease", "second-cease")) {
      fixture.requireAccepted(
          InstructionRequest.createConstant(
              instructionId, fixture.simulation.getTimeMillis(), List.of("north"), 0, 0, 1));
      fixture.runForMillis(5_000);
    }

    assertEquals(List.of(), listUnsentIds());
  }

  @Test
  void acknowledgesASkippedInstructionAfterAFailoverWithoutWaitingForResults() {
    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof GatewayReport));
    fixture.requireAccepted(request);
    fixture.requireAccepted(fixture.createRequest("b", 1_000, "north", "south"));
    leader.environment().pause();

    var outcome = fixture.startSubmission(request, Optional.empty());
    fixture.runForMillis(400);
    assertTrue(outcome.isDone());
  }

  @Test
  void reportsAnInstructionWhoseGatewaysFailedAsUnconfirmed() {
    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof GatewayReport));
    fixture.requireAccepted(request);
    fixture.runForMillis(100);
    fixture.simulation.getNetwork().addFilter((source, _, _) -> source.role() != NodeRole.GATEWAY);
    fixture.runForMillis(60_000);

    assertEquals(List.of(), listUnsentIds());
    assertEquals(List.of("a"), listUnconfirmedIds());
  }

  @Test
  void reportsABookingWhoseIdleBatteriesRanEmpty() {
    connectInverters();
    bookPower(4_000, "west");
    inverters.forEach(inverter -> inverter.chargeWattHours = 0);
    fixture.runForMillis(17_000);
    assertEquals(List.of("booking"), listUnsentIds());
  }

  @Test
  void confirmedStopIsNoStartOfAnInstructionWithPower() {
    inverters.getFirst().chargeWattHours = 16_000;
    inverters.getLast().chargeWattHours = 0;
    connectInverters();
    fixture.requireAccepted(fixture.createRequest("export", 1_000, "west"));
    InstructionRequest booking = bookPower(-2_000, "west");
    fixture.disconnectBattery("west-1");
    fixture.runForMillis(17_000);
    assertEquals(List.of("booking"), listUnsentIds());
    assertTrue(fixture.requireAccepted(booking).isUnsent());
  }

  @Test
  void reportsAMissedCeaseOnceAlthoughItsStopIsRepeated() {
    connectInverters();
    fixture.disconnectBattery("west-0");
    fixture.disconnectBattery("west-1");
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("west"), 0, 0, 1));
    fixture.runForMillis(2_000);
    fixture.connectBattery("west-0", 8_000);
    fixture.runForMillis(20_000);
    assertEquals(List.of("cease"), listUnsentIds());
  }

  @ParameterizedTest
  @CsvSource({"4000, false", "12000, true", "16000, true"})
  void reportsARegionThatABookingReachedLateOrNever(int outageMillis, boolean isMissed) {
    connectInverters();
    bookPower(12_000, "north", "west");
    fixture.disconnectBattery("west-0");
    fixture.disconnectBattery("west-1");
    fixture.runForMillis(outageMillis);
    fixture.connectBattery("west-0", 8_000);
    fixture.runForMillis(15_000);
    assertEquals(List.of(), listUnsentIds());
    assertArrayEquals(
        isMissed ? new int[] {2} : new int[0],
        fixture.listEvents().stream()
            .flatMapToInt(
                status ->
                    status.event()
                            instanceof DispatchEvent.InstructionsPartlyUnsent(var instructions)
                        ? IntStream.of(instructions.getFirst().regionIndexes())
                        : IntStream.empty())
            .toArray());
  }

  @Test
  void reportsSetpointsThatWereSentLateWithoutAResplit() {
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    fixture.requireAccepted(request);
    fixture.runForMillis(4_500);
    assertEquals(0, fixture.sumPowerWatts(""));
    fixture.simulation.getNetwork().unblockAllLinks();
    fixture.runForMillis(20_000);
    assertInstanceOf(
        DispatchEvent.InstructionsPartlyUnsent.class, fixture.listEvents().getLast().event());
  }

  @Test
  void reportsSetpointsThatAnOutageOfTheReplicasDelayed() {
    pauseFollowers();
    var _ = fixture.startSubmission(request, Optional.empty());
    fixture.runForMillis(20);
    fixture.restartReplica(leader);
    fixture.runForMillis(4_000);
    assertEquals(0, fixture.sumPowerWatts(""));
    fixture.getReplicas().forEach(replica -> replica.environment().resume());
    fixture.runForMillis(3_000);
    assertEquals(20_000, fixture.sumPowerWatts(""));
    fixture.runForMillis(20_000);
    assertInstanceOf(
        DispatchEvent.InstructionsPartlyUnsent.class, fixture.listEvents().getLast().event());
  }

  @Test
  void doesNotReportTimelySetpointsWhoseResultsAnOutageOfTheReplicasDelayed() {
    fixture.requireAccepted(request);
    fixture.simulation.runUntil(() -> fixture.sumPowerWatts("") == 20_000, Duration.ofSeconds(1));
    pauseFollowers();
    fixture.restartReplica(leader);
    fixture.runForMillis(4_000);
    fixture.getReplicas().forEach(replica -> replica.environment().resume());
    fixture.runForMillis(23_000);
    assertInstanceOf(
        DispatchEvent.InstructionAccepted.class, fixture.listEvents().getLast().event());
  }

  @Test
  void reportsSetpointsThatAPauseOfAllReplicasDelayed() {
    long commitIndex = leader.journal().getStatus().commitIndex();
    var _ = fixture.startSubmission(request, Optional.empty());
    fixture.simulation.runUntil(
        () -> leader.journal().getStatus().commitIndex() > commitIndex, Duration.ofSeconds(1));
    long term = leader.journal().getStatus().term();
    pauseAllReplicasWithSlowDisks();
    assertEquals(0, fixture.sumPowerWatts(""));
    fixture.runForMillis(200);
    assertEquals(20_000, fixture.sumPowerWatts(""));
    fixture.runForMillis(23_000);
    assertEquals(term, leader.journal().getStatus().term());
    assertInstanceOf(
        DispatchEvent.InstructionsPartlyUnsent.class, fixture.listEvents().getLast().event());
  }

  @Test
  void doesNotReportTimelySetpointsWhoseResultsAPauseOfAllReplicasDelayed() {
    fixture.requireAccepted(request);
    fixture.simulation.runUntil(() -> fixture.sumPowerWatts("") == 20_000, Duration.ofSeconds(1));
    pauseAllReplicasWithSlowDisks();
    fixture.runForMillis(23_000);
    assertFalse(hasDeliveryFailureEvent());
  }

  @Test
  void doesNotReportSetpointsWhoseConfirmationsWereReportedLate() {
    long endMillis = fixture.simulation.getTimeMillis() + 5_000;
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof GatewayReport)
                    || fixture.simulation.getTimeMillis() > endMillis);
    fixture.requireAccepted(request);
    fixture.runForMillis(25_000);
    assertInstanceOf(
        DispatchEvent.InstructionAccepted.class, fixture.listEvents().getLast().event());
  }

  @Test
  void refusesOnlyImmediatePowerWhileNoGatewayCanSend() {
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    fixture.runForMillis(1_800);
    fixture.requireAccepted(fixture.createRequest("early", 1_000, "north"));
    fixture.runForMillis(500);

    assertEquals(
        RefusalReason.INSUFFICIENT_CAPACITY,
        assertInstanceOf(
                Refused.class, fixture.submitRequest(fixture.createRequest("late", 1_000, "north")))
            .reason());
    fixture.requireAccepted(fixture.createRequest("stop", 0, "north"));
    bookPower(1_000, "south");

    fixture.simulation.getNetwork().unblockAllLinks();
    fixture.runForMillis(500);
    fixture.requireAccepted(fixture.createRequest("recovered", 1_000, "north"));
  }

  @Test
  void newLeaderWithoutARegisteredGatewayRefusesPowerAfterTwoSeconds() {
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    fixture.runForMillis(1_500);
    fixture.restartReplica(leader);
    fixture.runForMillis(2_000);

    assertEquals(
        RefusalReason.INSUFFICIENT_CAPACITY,
        assertInstanceOf(
                Refused.class, fixture.submitRequest(fixture.createRequest("late", 1_000, "north")))
            .reason());
    fixture.requireAccepted(fixture.createRequest("stop", 0, "north"));

    fixture.simulation.getNetwork().unblockAllLinks();
    fixture.runForMillis(500);
    fixture.requireAccepted(fixture.createRequest("recovered", 1_000, "north"));
  }

  @Test
  void newLeaderAcceptsPowerBeforeADeregisteredGatewayReachesIt() {
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    fixture.runForMillis(900);
    fixture.restartReplica(leader);
    fixture.requireAccepted(fixture.createRequest("early", 1_000, "north"));

    fixture.simulation.getNetwork().unblockAllLinks();
    fixture.runForMillis(1_000);
    assertEquals(1_000, fixture.sumPowerWatts("north"));
  }

  @Test
  void reportsACancellationWhoseStopsReachedNoBattery() {
    fixture.requireAccepted(fixture.createRequest("running", 1_000, "north"));
    fixture.runForMillis(4_000);
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    cancelInstruction("running");
    fixture.runForMillis(4_000);
    assertEquals(1_000, fixture.sumPowerWatts("north"));
    fixture.runForMillis(60_000);

    assertEquals(List.of("cancel"), listUnconfirmedIds());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 2_000, 6_000})
  void reportsACancellationOfDisconnectedBatteries(int delayMillis) {
    connectInverters();
    fixture.requireAccepted(fixture.createRequest("running", 1_000, "west"));
    fixture.runForMillis(4_000);
    fixture.disconnectBattery("west-0");
    fixture.disconnectBattery("west-1");
    fixture.runForMillis(delayMillis);
    cancelInstruction("running");
    fixture.runForMillis(1_000);
    assertTrue(inverters.getFirst().state.getPowerWatts(fixture.getUptimeMillis()) > 0);
    fixture.runForMillis(60_000);

    assertEquals(List.of("cancel"), listUnsentIds());
  }

  @Test
  void reportsACeaseThatMissedOneOfItsRegions() {
    connectInverters();
    fixture.requireAccepted(fixture.createRequest("running", 1_000, "west"));
    fixture.runForMillis(4_000);
    fixture.disconnectBattery("west-0");
    fixture.disconnectBattery("west-1");
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("north", "west"), 0, 0, 1));
    fixture.runForMillis(4_000);
    assertTrue(inverters.getFirst().state.getPowerWatts(fixture.getUptimeMillis()) > 0);
    fixture.runForMillis(60_000);

    var event =
        fixture.listEvents().stream()
            .map(DispatchReply.EventStatus::event)
            .filter(DispatchEvent.InstructionsPartlyUnsent.class::isInstance)
            .map(DispatchEvent.InstructionsPartlyUnsent.class::cast)
            .toList()
            .getLast();
    assertEquals("cease", event.instructions().getFirst().instructionId());
    assertArrayEquals(new int[] {2}, event.instructions().getFirst().regionIndexes());
  }

  @Test
  void idleBatteriesDoNotHideAStopThatMissedTheRunningOne() {
    connectInverters();
    fixture.requireAccepted(fixture.createRequest("running", 1_000, "west"));
    fixture.runForMillis(4_000);
    assertEquals(0, fixture.sumPowerWatts("west-0") * fixture.sumPowerWatts("west-1"));
    fixture.dropsSetpoints = true;
    fixture.dropsRenewals = true;
    cancelInstruction("running");
    fixture.runForMillis(6_000);

    assertEquals(1_000, fixture.sumPowerWatts("west"));
    assertEquals(List.of("cancel"), listUnconfirmedIds());
  }

  @Test
  void reportsABookedCeaseThatMissedTheRunningBattery() {
    runOnlyFirstInverter();
    long nowMillis = fixture.simulation.getTimeMillis();
    fixture.requireAccepted(
        new InstructionRequest(
            "cease",
            nowMillis,
            List.of("west"),
            0,
            Optional.of(nowMillis + 2_000),
            new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
            new long[2]));
    fixture.dropsSetpoints = true;
    fixture.dropsRenewals = true;
    fixture.runForMillis(10_000);

    assertEquals(List.of("cease"), listUnconfirmedIds());
  }

  @ParameterizedTest
  @CsvSource({"2000, false, true", "2000, true, true", "16000, false, false"})
  void reportsAStopThatADisconnectedBatteryMissesWithinItsLease(
      int delayMillis, boolean isCancellation, boolean isReported) {
    runOnlyFirstInverter();
    fixture.disconnectBattery("west-0");
    fixture.runForMillis(delayMillis);
    if (isCancellation) {
      cancelInstruction("running");
    } else {
      ceaseWest("cancel");
    }
    fixture.runForMillis(10_000);

    assertEquals(isReported ? List.of("cancel") : List.of(), listUnsentIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsASecondCeaseOnlyIfTheFirstWasMissed(boolean isFirstMissed) {
    runOnlyFirstInverter();
    if (isFirstMissed) {
      fixture.disconnectBattery("west-0");
    }
    ceaseWest("first");
    fixture.runForMillis(3_000);
    fixture.disconnectBattery("west-0");
    fixture.restartReplica(fixture.awaitLeader());
    ceaseWest("second");
    fixture.runForMillis(10_000);

    assertEquals(isFirstMissed ? List.of("first", "second") : List.of(), listUnsentIds());
  }

  @Test
  void stopThatOnlyAnotherBatteryConfirmedIsPartlyUnsent() {
    runOnlyFirstInverter();
    fixture.disconnectBattery("west-0");
    fixture.disconnectBattery("west-1");
    fixture.runForMillis(1_000);
    ceaseWest("cease");
    fixture.connectBattery("west-1", 0);
    fixture.runForMillis(10_000);

    assertInstanceOf(
        DispatchEvent.InstructionsPartlyUnsent.class, fixture.listEvents().getLast().event());
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1000, false", "8000, true"})
  void reportsALateLevelOfZeroWatts(int delayMillis, boolean isReported) {
    runOnlyFirstInverter();
    fixture.dropsSetpoints = delayMillis > 0;
    fixture.dropsRenewals = delayMillis > 0;
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "zero", fixture.simulation.getTimeMillis(), List.of("west"), 0, 0, 20));
    fixture.runForMillis(delayMillis);
    fixture.dropsSetpoints = false;
    fixture.dropsRenewals = false;
    if (delayMillis > 0) {
      fixture.connectInverter("west-0", inverters.getFirst());
    }
    fixture.runForMillis(30_000);

    assertEquals(
        isReported,
        fixture.listEvents().getLast().event() instanceof DispatchEvent.InstructionsPartlyUnsent);
    assertEquals(isReported, hasDeliveryFailureEvent());
  }

  @Test
  void doesNotReportALevelThatReleasedHomesSupply() {
    inverters.forEach(inverter -> inverter.homeWatts = 500);
    connectInverters();
    fixture.runForMillis(30_000);
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "homes", fixture.simulation.getTimeMillis(), List.of("west"), 0, 1_000, 10));
    fixture.runForMillis(5_000);
    assertEquals(0, fixture.sumPowerWatts("west"));
    fixture.runForMillis(15_000);

    assertFalse(hasDeliveryFailureEvent());
  }

  @Test
  void holdAtAReserveDoesNotHideAnUnsentBooking() {
    inverters.getFirst().chargeWattHours = 15_000;
    connectInverters();
    var reserve =
        new Restriction(
            "storm",
            "",
            List.of("west-1"),
            Optional.empty(),
            fixture.simulation.getTimeMillis() + 3_600_000,
            Optional.empty(),
            Optional.empty(),
            Optional.of(10_000));
    fixture.appendEntry(new RestrictionAddition("administrator:test", List.of(reserve)));
    fixture.runForMillis(4_000);
    bookPower(4_000, "west");
    fixture.disconnectBattery("west-0");
    fixture.runForMillis(20_000);

    assertEquals(List.of("booking"), listUnsentIds());
  }

  @Test
  void doesNotReportACeaseOfSetpointsThatWereNeverSent() {
    connectInverters();
    var _ =
        fixture.startSubmission(fixture.createRequest("skipped", 1_000, "west"), Optional.empty());
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("west"), 0, 0, 1));
    fixture.runForMillis(10_000);

    assertFalse(hasDeliveryFailureEvent());
  }

  @Test
  void doesNotReportADeliveredCancellation() {
    fixture.requireAccepted(fixture.createRequest("running", 1_000, "north"));
    fixture.runForMillis(4_000);
    cancelInstruction("running");
    fixture.runForMillis(10_000);

    assertFalse(hasDeliveryFailureEvent());
  }

  @Test
  void reportsReplacedInstructionsOnceTheirRegionHasHadNoDeliveryForThreeSeconds() {
    connectInverters();
    fixture.dropsSetpoints = true;
    for (int index = 0; index < 4; index++) {
      fixture.requireAccepted(fixture.createRequest("lost-" + index, 1_000 + index, "west"));
      fixture.runForMillis(1_200);
    }
    fixture.requireAccepted(fixture.createRequest("cease", 0, "west"));
    fixture.dropsSetpoints = false;
    fixture.runForMillis(10_000);

    assertEquals(List.of("lost-2"), listUnconfirmedIds());
    assertEquals(List.of("lost-3"), listUnsentIds());
  }

  @Test
  void doesNotReportAStreamOfDeliveredInstructions() {
    for (int index = 0; index < 100; index++) {
      var _ =
          fixture.startSubmission(
              fixture.createRequest("stream-" + index, 1_000 + index % 3, "north"),
              Optional.empty());
      fixture.runForMillis(index % 10 == 0 ? 500 : 2);
    }
    fixture.runForMillis(10_000);

    assertFalse(hasDeliveryFailureEvent());
  }

  private void cancelInstruction(String targetId) {
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    fixture.client.submitInstruction(
        new DispatchRequest.Submit(
            "operator:test",
            new CancellationRequest("cancel", fixture.simulation.getTimeMillis(), targetId),
            Optional.empty()),
        outcome::complete);
    assertInstanceOf(DispatchReply.Accepted.class, fixture.awaitResult(outcome));
  }

  private List<String> listUnconfirmedIds() {
    return fixture.listEvents().stream()
        .flatMap(
            status ->
                status.event() instanceof DispatchEvent.InstructionsUnconfirmed(var instructions)
                    ? instructions.stream()
                    : Stream.empty())
        .map(DispatchEvent.UnsentInstruction::instructionId)
        .toList();
  }

  private boolean hasDeliveryFailureEvent() {
    return fixture.listEvents().stream()
        .map(DispatchReply.EventStatus::event)
        .anyMatch(
            event ->
                event instanceof DispatchEvent.InstructionsUnsent
                    || event instanceof DispatchEvent.InstructionsUnconfirmed
                    || event instanceof DispatchEvent.InstructionsPartlyUnsent);
  }

  private void runOnlyFirstInverter() {
    inverters.getLast().chargeWattHours = 0;
    connectInverters();
    fixture.requireAccepted(fixture.createRequest("running", 1_000, "west"));
    fixture.runForMillis(4_000);
  }

  private void ceaseWest(String instructionId) {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            instructionId, fixture.simulation.getTimeMillis(), List.of("west"), 0, 0, 1));
  }

  private void connectInverters() {
    fixture.importRows(DispatchFixture.createRows("west", 2), false);
    fixture.connectInverter("west-0", inverters.getFirst());
    fixture.connectInverter("west-1", inverters.getLast());
    fixture.runForMillis(4_000);
  }

  /** Books 10 s that start in 5 s. */
  private InstructionRequest bookPower(long watts, String... regionIds) {
    long nowMillis = fixture.simulation.getTimeMillis();
    var booking =
        new InstructionRequest(
            "booking",
            nowMillis,
            List.of(regionIds),
            0,
            Optional.of(nowMillis + 5_000),
            new int[] {0, 10_000},
            new long[] {watts, watts});
    fixture.requireAccepted(booking);
    return booking;
  }

  private void pauseFollowers() {
    fixture.getReplicas().stream()
        .filter(replica -> !replica.equals(leader))
        .forEach(replica -> replica.environment().pause());
  }

  /** Pauses for 4 s. A commit then takes longer than the confirmation of a grant. */
  private void pauseAllReplicasWithSlowDisks() {
    for (DispatchFixture.Replica replica : fixture.getReplicas()) {
      replica.environment().pause();
      replica.disk().setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
    }
    fixture.runForMillis(4_000);
    fixture.getReplicas().forEach(replica -> replica.environment().resume());
  }

  private void endOutage() {
    fixture.runForMillis(35_000);
    fixture.getReplicas().forEach(replica -> replica.environment().resume());
    fixture.simulation.runUntil(fixture.client::hasQuorum, Duration.ofSeconds(5));
  }

  private List<String> listUnsentIds() {
    return fixture.listEvents().stream()
        .flatMap(
            status ->
                status.event() instanceof DispatchEvent.InstructionsUnsent unsent
                    ? unsent.instructions().stream()
                    : Stream.empty())
        .map(DispatchEvent.UnsentInstruction::instructionId)
        .toList();
  }
}
