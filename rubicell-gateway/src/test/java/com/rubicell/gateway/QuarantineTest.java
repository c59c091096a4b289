package com.rubicell.gateway;

import static com.rubicell.gateway.GatewayFixture.createRow;
import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.protocol.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readings of batteries that are not their hub's, from a hub that deletes them at any PUBACK. */
class QuarantineTest {
  private static final int QUARANTINED = 0x10;

  private final GatewayFixture fixture =
      new GatewayFixture(/* shardCount= */ 2, /* periodSeconds= */ 60);
  private final List<NodeId> replicas = fixture.settings.getMeteringReplicas(0);
  private final long oldSecond = fixture.getSecond() - 9;

  /** MQTT.js resends one message at a time. */
  @ParameterizedTest
  @ValueSource(strings = {"unknown", "b4"})
  void answersEachMessageFasterThanAHubReports(String batteryId) {
    JsonClient hub = connectHub();
    for (int offset = 0; offset < 5; offset++) {
      hub.resendMessage(
          "report",
          List.of(
                  formatReading(batteryId, oldSecond + offset, 1),
                  formatReading("b2", oldSecond + offset, 1))
              .toString());
      fixture.simulation.runFor(Duration.ofMillis(offset == 0 ? 2000 : 900));
      assertEquals(List.of(QUARANTINED), hub.takeReasonCodes());
    }

    assertEquals(5, countCommittedReadings(fixture.gateway));
    assertQuarantinedCount(5);
  }

  @Test
  void sendsNoPubackBeforeTheReadingsAreCommitted() {
    JsonClient hub = connectHub();
    fixture.pauseNodes(replicas.subList(0, 2));

    hub.sendReport(formatReading("b4", oldSecond, 1));

    hub.runSeconds(10);
    assertEquals(List.of(), hub.takeReasonCodes());
    fixture.resumeNodes(replicas.subList(0, 2));
    hub.expectPacket("PUBACK", QUARANTINED, "");
  }

  @Test
  void releasesTheReadingsWithoutTheirHubOrGatewayAfterARestartOfTheShard() {
    JsonClient hub = connectHub();
    int batteryCount = 700;
    for (int offset = 0; offset < 30; offset++) {
      long second = oldSecond - offset;
      hub.sendReport(
          IntStream.range(0, batteryCount)
              .mapToObj(number -> formatReading("new-" + number, second, 1))
              .toList()
              .toString());
      hub.runSeconds(1);
    }
    hub.runSeconds(2);
    assertEquals(Collections.nCopies(30, QUARANTINED), hub.takeReasonCodes());
    fixture.pauseNodes(List.of(GatewayFixture.GATEWAY));
    replicas.forEach(replica -> fixture.restartReplica(replica, /* wallClockOffsetMillis= */ 0));
    Gateway second = fixture.startSecondGateway();

    fixture.importRows(
        IntStream.range(0, batteryCount)
            .mapToObj(number -> createRow("new-" + number, "h1"))
            .toArray(FleetImportPart.Row[]::new));

    fixture.simulation.runFor(Duration.ofSeconds(15));
    assertEquals(30L * batteryCount, countCommittedReadings(second));
    assertEquals(0, second.getUploader().getStatistics().duplicateCount());
    assertQuarantinedCount(0);
  }

  @Test
  void releasesNothingToAnotherHubAndOnlyTheSecondsThatTheHubHad() {
    JsonClient hub = connectHub();
    long laterSecond = fixture.getSecond() + 30;
    hub.sendReport(
        List.of(formatReading("b4", oldSecond, 1), formatReading("b4", laterSecond, 1)).toString());
    hub.expectPacket("PUBACK", QUARANTINED, "");

    fixture.importRows(createRow("b4", "h3"));
    hub.runSeconds(5);
    assertQuarantinedCount(2);
    fixture.pauseNodes(List.of(GatewayFixture.GATEWAY));
    fixture.importRows(createRow("b4", "h1"));
    fixture.importRows(createRow("b4", "h2"));
    fixture.resumeNodes(List.of(GatewayFixture.GATEWAY));
    fixture.simulation.runFor(Duration.ofSeconds(40));

    assertEquals(1, countCommittedReadings(fixture.gateway));
    assertQuarantinedCount(1);
  }

  @Test
  void validatesTheReadingsAtTheirRelease() {
    JsonClient hub = connectHub();
    hub.sendReport(
        List.of(formatReading("b4", oldSecond, 900_000), formatReading("b4", oldSecond + 1, 1))
            .toString());
    hub.expectPacket("PUBACK", QUARANTINED, "");

    fixture.importRows(createRow("b4", "h1"));
    hub.runSeconds(5);

    assertEquals(1, countCommittedReadings(fixture.gateway));
    assertEquals(1, fixture.gateway.getUploader().getStatistics().refusedCount());
    assertQuarantinedCount(0);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void countsTheTrueValueAndNotAnEarlyOne(boolean isStored, boolean precedesImport) {
    List<Integer> energies = fixture.collectBatchedEnergies();
    if (!isStored) {
      fixture.cutOffQuarantine();
    }
    JsonClient hub = connectHub();
    long second = fixture.getSecond() + 5;
    hub.sendReport(formatReading("b4", second, 1));
    hub.runSeconds(8);
    if (precedesImport) {
      hub.sendReport(formatReading("b4", second, 4000));
      hub.runSeconds(1);
    }

    fixture.importRows(createRow("b4", "h1"));
    hub.runSeconds(3);
    if (!precedesImport) {
      hub.sendReport(formatReading("b4", second, 4000));
    }

    fixture.simulation.runFor(Duration.ofSeconds(3L * fixture.settings.periodSeconds()));
    assertEquals(List.of(4000), energies);
    assertQuarantinedCount(0);
  }

  @Test
  void releasesTheReadingsOfOneShardWhileAnotherIsDown() {
    JsonClient hub = connectHub();
    hub.sendReport(
        List.of(formatReading("b1", oldSecond, 1), formatReading("b4", oldSecond, 1)).toString());
    hub.expectPacket("PUBACK", QUARANTINED, "");
    fixture.pauseNodes(fixture.settings.getMeteringReplicas(1));
    fixture.importRows(createRow("b4", "h1"));
    hub.runSeconds(3);
    assertQuarantinedCount(2);

    fixture.importRows(createRow("b1", "h1"));
    hub.runSeconds(6);

    assertQuarantinedCount(1);
    fixture.resumeNodes(fixture.settings.getMeteringReplicas(1));
    hub.runSeconds(6);
    assertQuarantinedCount(0);
  }

  @Test
  void dropsAReadingThatIsPastTheCorrectionHorizon() {
    JsonClient hub = connectHub();
    long second = fixture.getSecond() - EnrolmentView.CORRECTION_HORIZON_SECONDS + 10;
    hub.sendReport(formatReading("unknown", second, 1));
    hub.runSeconds(5);
    assertQuarantinedCount(1);

    hub.runSeconds(10);

    assertQuarantinedCount(0);
  }

  @Test
  void withholdsThePubackOnceTheHubHasFilledItsShare() {
    JsonClient hub = connectHub();
    for (int count = 0; count < 210; count++) {
      hub.resendMessage("report", JsonClient.formatReadings("b4", oldSecond - 2500L * count, 2500));
      fixture.simulation.runFor(Duration.ofMillis(500));
    }
    hub.runSeconds(2);
    assertEquals(Collections.nCopies(210, QUARANTINED), hub.takeReasonCodes());
    JsonClient otherHub = connectHub("h3");

    hub.sendReport(formatReading("b4", oldSecond + 1, 1));
    otherHub.sendReport(formatReading("b4", oldSecond + 1, 1));

    hub.runSeconds(5);
    assertEquals(List.of(), hub.takeReasonCodes());
    assertEquals(List.of(QUARANTINED), otherHub.takeReasonCodes());
    fixture.importRows(createRow("b4", "h1"));
    hub.expectPacket("PUBACK", 0, "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheReadingsOfARetiredBatteryOnceItsHubIsCorrected(boolean readsReasonCodes) {
    retireBattery("b4");
    JsonClient hub =
        readsReasonCodes ? JsonClient.connectSubscriber(fixture, "hub:h1") : connectHub();
    hub.sendReport(formatReading("b4", oldSecond, 1));
    hub.expectPacket("PUBACK", readsReasonCodes ? 0x87 : QUARANTINED, "");
    assertEquals(0, countCommittedReadings(fixture.gateway));

    fixture.importRows(createRow("b4", "h1"));
    hub.runSeconds(3);
    if (readsReasonCodes) {
      hub.sendReport(formatReading("b4", oldSecond, 1));
      hub.expectPacket("PUBACK", 0, "");
    }

    assertEquals(1, countCommittedReadings(fixture.gateway));
  }

  @Test
  void refusesAForeignReadingFromAfterTheRetirement() {
    retireBattery("b4");
    JsonClient hub = connectHub();

    hub.sendReport(formatReading("b4", fixture.getSecond() - 1, 1));

    hub.expectPacket("PUBACK", 0x83, "");
    assertQuarantinedCount(0);
  }

  @Test
  void changesNothingButTheHubOfARetiredBattery() {
    retireBattery("b4");

    for (FleetImportPart.Row row :
        List.of(
            createRow("b4", "h2"),
            new FleetImportPart.Row("b4", "north", new BatteryRating(9000, 5000, 13_500, "h1")),
            new FleetImportPart.Row("b4", "south", new BatteryRating(5000, 5000, 13_500, "h1")))) {
      var error = assertThrows(AssertionError.class, () -> fixture.importRows(row));
      assertTrue(error.getMessage().contains("the battery is retired"), error.getMessage());
    }
  }

  private void retireBattery(String batteryId) {
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of(batteryId)));
    fixture.simulation.runFor(Duration.ofSeconds(fixture.settings.periodSeconds() + 2));
  }

  private void assertQuarantinedCount(int expectedCount) {
    fixture.simulation.runFor(Duration.ofMillis(300));
    for (NodeId replica : replicas) {
      assertEquals(expectedCount, fixture.countQuarantinedReadings(replica), replica.toString());
    }
  }

  private JsonClient connectHub() {
    return connectHub("h1");
  }

  private JsonClient connectHub(String hubId) {
    var hub = new JsonClient(fixture, fixture.gateway, Optional.empty());
    hub.sendPacket(JsonClient.createConnect("hub:" + hubId).clientId("hub").build());
    hub.expectPacket("CONNACK", 0, "");
    hub.sendSubscribe();
    return hub;
  }

  private static long countCommittedReadings(Gateway gateway) {
    return gateway.getUploader().getStatistics().committedCount();
  }
}
