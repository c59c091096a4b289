package com.rubicell.gateway;

import static com.rubicell.gateway.GatewayFixture.createRow;
import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub that has not asked for reason codes, whose library resends on each new connection. */
class HubReadingTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final long oldSecond = fixture.getSecond() - 9;
  private Gateway gateway = fixture.gateway;

  @Test
  void commitsAReadingWithoutASubscriptionOrAnAttachment() {
    JsonClient hub = connectHub();

    hub.sendReport(formatReading("b2", oldSecond, 1));

    hub.expectPacket("PUBACK", 0, "");
    assertEquals(1, countCommittedReadings());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void countsAStoredPayloadForItsOwnBatteryAfterARenumbering(
      boolean isResend, boolean attachesFirst) {
    JsonClient previous = connectHub();
    attachBatteries(previous, "b2", "b3");
    previous.closeStream();
    gateway = fixture.startSecondGateway();
    JsonClient hub = connectHub();
    String report = formatReading("b2", oldSecond, 1).replace("{", "{'slot':0,");

    if (attachesFirst) {
      attachBatteries(hub, "b3", "b2");
    }
    if (isResend) {
      hub.resendMessage("report", report);
    } else {
      hub.sendReport(report);
    }
    attachBatteries(hub, "b3", "b2");

    hub.expectPacket("PUBACK", 0, "");
    assertEquals(List.of(0), sendReading(hub, "b3", oldSecond));
    assertEquals(0, gateway.getUploader().getStatistics().duplicateCount());
    assertEquals(List.of(0), sendReading(hub, "b2", oldSecond));
    assertEquals(1, gateway.getUploader().getStatistics().duplicateCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disconnectsWithoutAPubackAfterAReadingBySlot(boolean readsReasonCodes) {
    JsonClient hub =
        readsReasonCodes ? JsonClient.connectPublisher(fixture, "hub:h1") : connectHub();
    attachBatteries(hub, "b2");

    hub.sendReport(
        List.of(formatReading("b3", oldSecond, 1), formatReading(0, oldSecond, 1)).toString());

    hub.expectPacket("DISCONNECT", 0x83, "upgrade the hub: a reading must name its battery_id");
    hub.runSeconds(2);
    assertEquals(List.of(), hub.takeReasonCodes());
    assertEquals(0, countCommittedReadings());
  }

  @Test
  void cutOffGatewayDisconnectsOnlyAHubWithoutAnAttachedSlot() {
    JsonClient attachedHub = connectHub();
    attachBatteries(attachedHub, "b2");
    fixture.simulation.getNetwork().isolateNodes(List.of(GatewayFixture.GATEWAY));
    attachedHub.sendReport("{'type':'attach','slot':1,'battery_id':'b3'}");
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h2");
    hub.sendAttachments("b4");

    hub.runSeconds(4);
    assertTrue(hub.isOpen());
    hub.runSeconds(5);

    assertFalse(hub.isOpen());
    hub.expectPacket("DISCONNECT", 0x89, "did not answer an attach");
    assertTrue(attachedHub.isOpen());
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown", "b1"})
  void countsAReadingOnceItsBatteryIsEnrolledToTheHub(String batteryId) {
    JsonClient hub = connectHub();
    attachBatteries(hub, "b2");
    hub.sendReport(
        List.of(formatReading(batteryId, oldSecond, 1), formatReading("b2", oldSecond, 1))
            .toString());
    hub.runSeconds(10);
    assertEquals(List.of(0x10), hub.takeReasonCodes());
    assertEquals(1, countCommittedReadings());
    assertTrue(
        hub.awaitEvent("error").toString().contains(batteryId + " is not enrolled to hub h1"));

    fixture.importRows(createRow(batteryId, "h1"));

    hub.runSeconds(3);
    assertEquals(2, countCommittedReadings());
    assertEquals(Optional.empty(), hub.findEvent("error"));
  }

  @Test
  void tellsAHubThatReadsReasonCodesToKeepAReadingOfAnUnknownBattery() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");

    hub.sendReport(
        List.of(formatReading("b9", oldSecond, 1), formatReading("b2", oldSecond, 1)).toString());
    hub.reusePacketId();
    hub.resendMessage("report", formatReading("b9", oldSecond, 1));

    hub.runSeconds(2);
    assertEquals(List.of(0x87), hub.takeReasonCodes());
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void takesNoSecondAfterTheBatteryLeftTheHub() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    assertEquals(List.of(0), sendReading(hub, "b2", oldSecond));

    long departureSecond = moveBattery("h2");

    assertEquals(List.of(0), sendReading(hub, "b2", departureSecond));
    assertEquals(List.of(0x87), sendReading(hub, "b2", departureSecond + 1));
    assertEquals(2, countCommittedReadings());
  }

  @Test
  void takesNoSecondFromAHubThatNeverHadTheBattery() {
    long departureSecond = moveBattery("h2");
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h3");

    for (long second = departureSecond - 1; second <= departureSecond + 1; second++) {
      assertEquals(List.of(0x87), sendReading(hub, "b2", second));
    }
    assertEquals(0, countCommittedReadings());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsTheKeptReadingsOfTheNewHubAfterALateImport(boolean isAttached) {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h2");
    assertEquals(List.of(0x87), sendReading(hub, "b2", oldSecond));
    assertEquals(0, countCommittedReadings());

    moveBattery("h2");
    if (isAttached) {
      attachBatteries(hub, "b2");
    }

    assertEquals(List.of(0), sendReading(hub, "b2", oldSecond));
    assertEquals(1, countCommittedReadings());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4400})
  void commitsTheQuarantinedReadingsOnceAWrongImportIsCorrected(int resendCount) {
    String report = formatReading("b2", moveBattery("mistyped") + 1, 1);
    JsonClient hub = connectHub();
    for (int count = 0; count < resendCount; count++) {
      hub.resendMessage("report", report);
    }
    hub.runSeconds(10);
    assertEquals(Collections.nCopies(resendCount, 0x10), hub.takeReasonCodes());
    assertEquals(0, countCommittedReadings());
    assertEquals(resendCount, gateway.getCounters().getCount(GatewayCounter.MESSAGES_NOT_ENROLLED));

    moveBattery("h1");

    hub.runSeconds(2);
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void refusesNoSecondInWhichTheBatteryMayYetReturn() {
    moveBattery("h2");
    JsonClient hub = connectHub();
    assertEquals(List.of(0x10), sendReading(hub, "b2", fixture.getSecond() + 8));

    moveBattery("h1");

    assertEquals(1, countCommittedReadings());
  }

  @Test
  void judgesAnUnattachedBatteryByItsChangedRating() {
    JsonClient hub = connectHub();
    assertEquals(List.of(0), sendReading(hub, "b2", oldSecond));
    fixture.importRows(
        new FleetImportPart.Row("b2", "north", new BatteryRating(500_000, 500_000, 13_500, "h1")));

    hub.sendReport(formatReading("b2", fixture.getSecond() + 1, 400_000));

    hub.expectPacket("PUBACK", 0, "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b3", "b2"})
  void answersAFullQueueOfResendsForBatteriesThatItNeverAttaches(String batteryId) {
    String report = formatReading(batteryId, moveBattery("h2") - 9, 1);
    JsonClient hub = connectHub();

    for (int count = 0; count < 4400; count++) {
      hub.resendMessage("report", report);
    }

    hub.runSeconds(40);
    assertEquals(Collections.nCopies(4400, 0), hub.takeReasonCodes());
    assertTrue(hub.isOpen());
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 4400, 9000})
  void takesAMessageBehindMoreHeldResendsThanReceiveMaximum(int resendCount) {
    fixture.cutOffQuarantine();
    JsonClient hub = connectHub();
    for (int count = 0; count < resendCount; count++) {
      hub.resendMessage("report", formatReading("b9", oldSecond, 1));
    }

    assertEquals(List.of(0), sendReading(hub, "b2", oldSecond));
  }

  @Test
  void endsAConnectionWhoseWithheldReadingsWereDropped() {
    fixture.cutOffQuarantine();
    String readings = Collections.nCopies(2500, formatReading("b9", oldSecond, 1)).toString();
    JsonClient hub = connectHub();
    for (int count = 0; count < 220; count++) {
      hub.resendMessage("report", readings);
    }

    int elapsedSeconds = 0;
    for (; hub.isOpen() && elapsedSeconds < 100; elapsedSeconds += 10) {
      hub.sendReport(formatReading("b2", fixture.getSecond() - 1, 1));
      hub.runSeconds(10);
    }

    assertEquals(70, elapsedSeconds);
    assertEquals(Collections.nCopies(6, 0), hub.takeReasonCodes());
    hub.expectPacket("DISCONNECT", 0x97, "too many waiting readings");
  }

  /** Paho sends its PINGREQ behind its queue, and closes when that is unanswered. */
  @Test
  void sendsPingResponsesWhileItIgnoresAQueue() {
    JsonClient hub = connectHub();
    attachBatteries(hub, "b2");
    fixture.pauseNodes(fixture.settings.getMeteringReplicas(0));
    for (int count = 0; count < 300; count++) {
      hub.resendMessage("report", formatReading("b2", oldSecond, 1));
    }

    for (int round = 0; round < 3; round++) {
      hub.runSeconds(3);
      int previousCount = hub.countPingResponses();
      hub.resendMessage("report", formatReading("b2", oldSecond, 1));
      hub.resendMessage("report", formatReading("b2", oldSecond, 1));
      fixture.simulation.runFor(Duration.ofMillis(100));
      assertEquals(previousCount + 1, hub.countPingResponses());
    }
  }

  @Test
  void givesCreditToAHubWithoutAnAttachmentOnAGatewayThatHadNoSession() {
    JsonClient hub = connectHub();
    hub.sendSubscribe();

    hub.sendReport("{'type':'credit_request','reading_count':10}");

    assertEquals(10, hub.awaitEvent("credit").get("reading_count").asInt());
  }

  @Test
  void limitsTheBatteriesThatAConnectionNames() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");

    for (int count = 0; count < 33; count++) {
      assertTrue(hub.isOpen());
      hub.resendMessage(
          "report",
          IntStream.range(2000 * count, 2000 * count + 2000)
              .mapToObj(number -> formatReading("x" + number, oldSecond, 1))
              .toList()
              .toString());
    }

    hub.expectPacket("DISCONNECT", 0x97, "at most 65536 batteries");
  }

  /** Moves b2 to a hub, and returns the second of that change. */
  private long moveBattery(String hubId) {
    fixture.simulation.runFor(
        Duration.ofMillis(1000 - fixture.simulation.getTimeMillis() % 1000 + 100));
    long second = fixture.getSecond();
    fixture.importRows(createRow("b2", hubId));
    fixture.simulation.runFor(Duration.ofSeconds(3));
    return second;
  }

  private List<Integer> sendReading(JsonClient hub, String batteryId, long second) {
    hub.sendReport(formatReading(batteryId, second, 1));
    hub.runSeconds(1);
    return hub.takeReasonCodes();
  }

  private JsonClient connectHub() {
    var hub = new JsonClient(fixture, gateway, Optional.empty());
    hub.sendPacket(JsonClient.createConnect("hub:h1").clientId("hub").build());
    hub.expectPacket("CONNACK", 0, "");
    return hub;
  }

  private static void attachBatteries(JsonClient hub, String... batteryIds) {
    hub.sendSubscribe();
    hub.sendAttachments(batteryIds);
    hub.awaitEvent("attached");
  }

  private long countCommittedReadings() {
    return gateway.getUploader().getStatistics().committedCount();
  }
}
