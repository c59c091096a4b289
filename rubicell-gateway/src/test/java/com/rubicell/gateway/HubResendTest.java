package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.testkit.KnownIssue;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hub without Request Problem Information, whose library resends on each new connection. */
class HubResendTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private String report =
      List.of(
              formatReading(0, fixture.getSecond() - 9, 1),
              formatReading(1, fixture.getSecond() - 9, 2))
          .toString();
  private Gateway gateway = fixture.gateway;
  private String clientId = "hub";

  @Test
  void holdsAResendUntilALateSubscriberAttachesItsSlots() {
    JsonClient hub = connectHub();
    hub.resendMessage("report", report);
    hub.runSeconds(20);
    assertEquals(List.of(), hub.takeReasonCodes());

    attachBatteries(hub, "b2", "b3");

    hub.expectPacket("PUBACK", 0, "");
    assertEquals(2, countCommittedReadings());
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

  @Test
  void attachesNoBatteryThatTheHubDidNotName() {
    runConnection("b2", "b3");
    long initialCount = countCommittedReadings();
    JsonClient hub = connectHub();

    hub.resendMessage("report", report);

    hub.runSeconds(20);
    assertEquals(List.of(), hub.takeReasonCodes());
    assertEquals(initialCount, countCommittedReadings());
  }

  @Test
  void restartedGatewayIgnoresTheSlotsOfAHalfOpenConnection() {
    JsonClient halfOpen = connectHub();
    attachBatteries(halfOpen, "b3", "b2");
    gateway = fixture.startSecondGateway();
    halfOpen.runSeconds(2);
    runConnection("b2", "b3");
    halfOpen.runSeconds(1);

    gateway = fixture.startSecondGateway();
    halfOpen.runSeconds(20);

    assertTrue(halfOpen.isOpen());
    reconnectHub("b2", "b3").expectPacket("PUBACK", 0, "");
  }

  @Test
  void countsNoEarlyResendForTheBatteryThatTookItsSlot() {
    runConnection("b2", "b3");
    report = formatReading(0, fixture.getSecond() + 4, 1);

    assertResendIsWithheld("b3", "b2");
    assertResendIsWithheld("b3", "b2");
  }

  @Test
  void countsNoQueuedMessageBehindAResendForTheBatteryThatTookItsSlot() {
    runConnection("b2", "b3");
    JsonClient hub = reconnectHub("b3", "b2");

    hub.sendReport(report);

    hub.runSeconds(8);
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @ParameterizedTest
  @CsvSource({"report, -9", "backlog, -9", "report, 20"})
  void detectsARenumberingIfAllQueuedMessagesFollowTheAttachments(
      String topicKind, int leadSeconds) {
    JsonClient previous = connectHub();
    attachBatteries(previous, "b2", "b3");
    reportAndDisconnect(previous);
    JsonClient hub = connectHub();
    hub.continuePacketIds(previous);
    byte[] queued =
        hub.encodePublish(
            "v1/json/" + topicKind, formatReading(0, fixture.getSecond() + leadSeconds, 1));
    attachBatteries(hub, "b3", "b2");

    hub.sendBytes(queued);

    hub.runSeconds(8);
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void takesTheQueuedMessagesOfAHubThatRestartedWithOtherSlots(boolean attachesFirst) {
    runConnection("b2", "b3");
    JsonClient hub = connectHub();
    byte[] first = hub.encodePublish("v1/json/report", report);
    byte[] second =
        hub.encodePublish("v1/json/report", formatReading(0, fixture.getSecond() - 4, 1));
    if (attachesFirst) {
      attachBatteries(hub, "b3", "b2");
      hub.sendBytes(first);
    } else {
      hub.sendBytes(first);
      attachBatteries(hub, "b3", "b2");
    }

    hub.sendBytes(second);

    hub.runSeconds(3);
    assertEquals(List.of(0, 0), hub.takeReasonCodes());
  }

  @Test
  void detectsARenumberingWhenPacketIdsWrap() {
    JsonClient previous = connectHub();
    previous.setLastPacketId(65_530);
    attachBatteries(previous, "b2", "b3");
    reportAndDisconnect(previous);

    assertEquals(List.of(), reportBeforeRenumbering());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "300, 0"})
  void recognisesARestartAfterAHighPacketIdUnlessTheNextOneMayWrap(
      int packetIdStep, int expectedAcknowledgementCount) {
    JsonClient previous = connectHub();
    previous.setLastPacketId(64_700);
    attachBatteries(previous, "b2", "b3");
    previous.setLastPacketId(65_100 - packetIdStep);
    previous.sendReport(formatReading(1, fixture.getSecond() - 1, 1));
    previous.expectPacket("PUBACK", 0, "");
    previous.setLastPacketId(65_100);
    reportAndDisconnect(previous);

    assertEquals(Collections.nCopies(expectedAcknowledgementCount, 0), reportBeforeRenumbering());
  }

  @Test
  void recognisesARestartAfterManyMessagesAtQos0() {
    runConnectionUpTo(5000).disconnect();

    assertEquals(List.of(0), reportAfterOfflinePeriod(/* lastPacketId= */ 600));
  }

  @ParameterizedTest
  @CsvSource({"5000, 5700", "65530, 600"})
  void takesNoMessagesAtQos0OfASurvivingLibraryForARestart(int previousPacketId, int packetId) {
    runConnectionUpTo(previousPacketId).disconnect();

    assertEquals(List.of(), reportAfterOfflinePeriod(packetId));
  }

  @Test
  void takesNoWrapAfterTheLastTableOfACrashedGatewayForARestart() {
    gateway = fixture.startSecondGateway();
    runConnectionUpTo(62_000).runSeconds(12);
    fixture.getEnvironment(GatewayFixture.SECOND_GATEWAY).crash();
    gateway = fixture.gateway;

    assertEquals(List.of(), reportAfterOfflinePeriod(/* lastPacketId= */ 600));
  }

  @ParameterizedTest
  @CsvSource({"65530, 0, true", "5000, 600, false"})
  void recognisesARestartThatResemblesAWrap(int previousPacketId, int packetId, boolean isClosed) {
    JsonClient previous = runConnectionUpTo(previousPacketId);
    previous.runSeconds(12);
    if (isClosed) {
      previous.disconnect();
    } else {
      gateway = fixture.startSecondGateway();
    }

    List<Integer> reasonCodes = reportAfterOfflinePeriod(packetId);

    KnownIssue.expectFailure(
        "a restarted Paho hub's queued readings are withheld if its packet ids may have wrapped",
        () -> assertEquals(List.of(0), reasonCodes));
  }

  @ParameterizedTest
  @CsvSource({"-30", "20"})
  void takesAnOldOrEarlyResendOfARestartedHubWhoseFirstConnectionFailed(int leadSeconds) {
    runConnection("b2", "b3");
    fixture.simulation.runFor(Duration.ofSeconds(5));
    report = formatReading(0, fixture.getSecond() + leadSeconds, 1);
    connectHub().closeStream();

    JsonClient hub = reconnectHub("b3", "b2");

    hub.runSeconds(8);
    List<Integer> reasonCodes = hub.takeReasonCodes();
    KnownIssue.expectFailure(
        "a restarted Paho hub's old or early readings are withheld if its first connection fails",
        () -> assertEquals(List.of(0), reasonCodes));
  }

  @Test
  void detectsARenumberingByAHubThatStoresItsPayloadsAcrossARestart() {
    runConnection("b2", "b3");

    List<Integer> reasonCodes = reportBeforeRenumbering();

    KnownIssue.expectFailure(
        "payloads that a hub publishes again after a restart count for their slots' new batteries",
        () -> assertEquals(List.of(), reasonCodes));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void takesTheResendsOfARestartedHubWhoseFirstConnectionFailed(boolean hasAttached) {
    runConnection("b2", "b3");
    fixture.simulation.runFor(Duration.ofSeconds(5));
    report = formatReading(0, fixture.getSecond() - 1, 1);
    JsonClient failed = connectHub();
    if (hasAttached) {
      failed.setLastPacketId(1);
      attachBatteries(failed, "b3", "b2");
    }
    failed.closeStream();
    failed.runSeconds(1);

    JsonClient hub = reconnectHub("b3", "b2");

    hub.runSeconds(8);
    assertEquals(List.of(0), hub.takeReasonCodes());
  }

  @Test
  void detectsARenumberingByARestartedHubWhoseReadingsWereAllLost() {
    runConnection("b2", "b3");
    fixture.simulation.runFor(Duration.ofSeconds(5));
    report = formatReading(0, fixture.getSecond() - 1, 1);
    JsonClient failed = connectHub();
    attachBatteries(failed, "b3", "b2");
    failed.closeStream();
    failed.runSeconds(1);

    assertResendIsWithheld("b2", "b3");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void takesNoResendOfASurvivingLibraryForARestart(boolean hasArrivedBefore) {
    JsonClient previous = connectHub();
    attachBatteries(previous, "b2", "b3");
    previous.sendReport(formatReading(1, fixture.getSecond() - 1, 1));
    report = formatReading(0, fixture.getSecond() + 8, 1);
    if (hasArrivedBefore) {
      previous.sendReport(report);
      previous.reusePacketId();
    }
    previous.closeStream();
    fixture.simulation.runFor(Duration.ofSeconds(12));
    JsonClient hub = connectHub();
    hub.continuePacketIds(previous);

    hub.resendMessage("report", report);
    attachBatteries(hub, "b3", "b2");

    hub.runSeconds(8);
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void commitsTheReadingsBehindOneOfABatteryThatWasNeverEnrolled(boolean sendsAttach) {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    hub.sendAttachments(sendsAttach ? new String[] {"b2", "unknown"} : new String[] {"b2"});
    hub.runSeconds(3);
    long second = fixture.getSecond() - 1;

    hub.sendReport(List.of(formatReading(1, second, 1), formatReading(0, second, 1)).toString());

    hub.runSeconds(7);
    assertEquals(List.of(0x87), hub.takeReasonCodes());
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void commitsTheReadingsBehindOneFromAfterItsBatteryLeft() {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    hub.sendAttachments("b2", "b3");
    hub.runSeconds(3);
    long second = fixture.getSecond() - 1;

    hub.sendReport(
        List.of(
                formatReading(0, second, 1),
                formatReading(0, second - 9, 1),
                formatReading(1, second, 1))
            .toString());

    hub.runSeconds(7);
    assertEquals(List.of(0x87), hub.takeReasonCodes());
    assertEquals(2, countCommittedReadings());
  }

  @Test
  void countsOldReadingsThatAHubPublishesAfterItHasRenumbered() {
    runConnection("b2", "b3");
    JsonClient hub = connectHub();
    attachBatteries(hub, "b3", "b2");

    hub.sendReport(report);

    hub.expectPacket("PUBACK", 0, "");
  }

  @Test
  void takesAMessageBehindMoreHeldResendsThanReceiveMaximum() {
    assertEquals(List.of(0), reportBehindHeldResends(300, "b4"));
  }

  @ParameterizedTest
  @CsvSource({"4400, 1", "9000, 2"})
  void takesAMessageBehindAnyNumberOfHeldResends(int resendCount, int failedConnectionCount) {
    for (int count = 0; count < failedConnectionCount; count++) {
      assertFalse(resendQueue(resendCount, "b4").isOpen());
    }

    JsonClient hub = resendQueue(resendCount, "b4");

    assertEquals(List.of(0), hub.takeReasonCodes());
  }

  @ParameterizedTest
  @CsvSource({"b2, 15", "b4, 600"})
  void endsAConnectionWhoseWithheldReadingsWereDropped(String batteryId, int expectedSeconds) {
    String readings =
        Collections.nCopies(3000, formatReading(1, fixture.getSecond() - 9, 1)).toString();
    JsonClient hub = connectHub();
    hub.sendSubscribe();
    // The oldest messages are dropped.
    hub.resendMessage("report", report);
    for (int count = 0; count < 180; count++) {
      hub.resendMessage("report", readings);
    }
    hub.runSeconds(7);
    hub.sendAttachments(batteryId, "b3");

    int elapsedSeconds = 0;
    while (hub.isOpen() && elapsedSeconds < 2 * expectedSeconds) {
      hub.sendReport(formatReading(1, fixture.getSecond() - 1, 1));
      hub.runSeconds(1);
      elapsedSeconds++;
    }

    assertEquals(expectedSeconds, elapsedSeconds, 6);
    hub.expectPacket("DISCONNECT", 0x97, "must be sent again");
  }

  @Test
  void waitsForAnAttachmentBehindAQueueThatArrivesSlowly() {
    JsonClient hub = connectHub();
    hub.sendSubscribe();
    for (int count = 1; count <= 9000; count++) {
      hub.resendMessage("report", report);
      hub.runSeconds(count % 120 == 0 ? 1 : 0);
    }

    hub.sendAttachments("b2", "b3");

    hub.runSeconds(12);
    assertEquals(Collections.nCopies(4352, 0), hub.takeReasonCodes());
    assertFalse(hub.isOpen());
  }

  /** Paho sends its PINGREQ behind its queue, and closes when that is unanswered. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void sendsPingResponsesWhileItIgnoresAQueue(boolean isSkipped) {
    if (isSkipped) {
      assertFalse(resendQueue(4400, "b4").isOpen());
    }
    JsonClient hub = connectHub();
    hub.sendSubscribe();
    for (int count = 0; count < (isSkipped ? 300 : 4400); count++) {
      hub.resendMessage("report", report);
    }

    for (int round = 0; round < 8; round++) {
      hub.runSeconds(3);
      int previousCount = hub.countPingResponses();
      hub.resendMessage("report", report);
      hub.resendMessage("report", report);
      fixture.simulation.runFor(Duration.ofMillis(100));
      assertEquals(previousCount + 1, hub.countPingResponses());
    }
  }

  @Test
  void refusesTheReadingsOfAFormerBatteryThatFillASmallWindow() {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    JsonClient hub = connectHub();
    attachBatteries(hub, "b2", "b3");
    hub.runSeconds(2);
    for (int count = 0; count < 10; count++) {
      hub.sendReport(formatReading(0, fixture.getSecond() - 1, 1));
    }

    hub.runSeconds(40);

    assertEquals(Collections.nCopies(10, 0x83), hub.takeReasonCodes());
    assertTrue(hub.isOpen());
  }

  @Test
  void skipsNoResendOfALibraryThatWaitsForEachAnswer() {
    assertFalse(resendQueue(4400, "b4").isOpen());
    JsonClient hub = connectHub();

    hub.resendMessage("report", report);

    hub.answerProbe(/* writesReasonCode= */ true);
    hub.expectPacket("PUBACK", 0x87, "not attached");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void triesSkippedResendsAgainOnALaterConnection(boolean keepsSending) {
    assertFalse(resendQueue(4400, "b4").isOpen());
    JsonClient skipping = resendQueue(4400, "b2");
    assertEquals(Collections.nCopies(50, 0), skipping.takeReasonCodes());

    for (int second = 0; keepsSending && second < 570; second += 10) {
      assertTrue(skipping.isOpen());
      skipping.sendReport("[]");
      skipping.runSeconds(10);
    }
    skipping.runSeconds(keepsSending ? 17 : 30);

    assertFalse(skipping.isOpen());
    assertEquals(Collections.nCopies(4352, 0), resendQueue(4400, "b2").takeReasonCodes());
  }

  @ParameterizedTest
  @CsvSource({"-9, 0", "3, 0x83"})
  void answersAFullQueueOfResendsForABatteryThatHasMoved(int secondsAfterMove, int expectedCode) {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    report = formatReading(0, fixture.getSecond() + secondsAfterMove, 1);

    assertEquals(Collections.nCopies(4352, expectedCode), reportBehindHeldResends(4400, "b2"));
  }

  @Test
  void detectsARenumberingAfterEveryGatewayHasRestartedBeforeStoringItsSlots() {
    runConnectionAndRestartEveryGateway(Duration.ZERO);

    KnownIssue.expectFailure(
        "a hub's renumbering goes undetected if every gateway restarts before storing its slots",
        () -> assertResendIsWithheld("b3", "b2"));
  }

  @Test
  void detectsARenumberingAfterEveryGatewayHasRestarted() {
    runConnectionAndRestartEveryGateway();

    assertResendIsWithheld("b3", "b2");
  }

  @Test
  void takesTheResendsOfUnchangedSlotsAfterEveryGatewayHasRestarted() {
    runConnectionAndRestartEveryGateway();

    reconnectHub("b2", "b3").expectPacket("PUBACK", 0, "");
  }

  @Test
  void takesTheResendsOfSlotsThatChangedWhileTheDiskWasFull() {
    runConnectionAndRestartEveryGateway();
    fixture.getDisk(GatewayFixture.SECOND_GATEWAY).setFreeBytes(0);
    runConnection("b3", "b2");
    fixture.simulation.runFor(Duration.ofSeconds(6));

    gateway = fixture.startSecondGateway();

    JsonClient hub = reconnectHub("b3", "b2");
    hub.runSeconds(8);
    assertEquals(List.of(0), hub.takeReasonCodes());
  }

  @Test
  void takesTheResendsOfSlotsThatChangedAfterTheFileWasWritten() {
    runConnectionAndRestartEveryGateway();
    var disk = fixture.getDisk(GatewayFixture.SECOND_GATEWAY);
    byte[] outdatedContent = disk.read("slot-tables", 0, Integer.MAX_VALUE);
    runConnection("b3", "b2");
    fixture.getEnvironment(GatewayFixture.SECOND_GATEWAY).crash();
    disk.truncate("slot-tables", 0);
    disk.write("slot-tables", 0, List.of(outdatedContent));
    gateway = fixture.startSecondGateway();

    JsonClient hub = reconnectHub("b3", "b2");

    hub.runSeconds(8);
    assertTrue(outdatedContent.length > 0);
    List<Integer> reasonCodes = hub.takeReasonCodes();
    KnownIssue.expectFailure(
        "an outdated slot-tables file that could not be deleted withholds a correct hub's resends",
        () -> assertEquals(List.of(0), reasonCodes));
  }

  @Test
  void ignoresASlotFileWithADamagedBatteryId() {
    runConnectionAndRestartEveryGateway();
    var disk = fixture.getDisk(GatewayFixture.SECOND_GATEWAY);
    String content = new String(disk.read("slot-tables", 0, Integer.MAX_VALUE), ISO_8859_1);
    disk.write("slot-tables", content.indexOf("b2"), List.of("b6".getBytes(ISO_8859_1)));
    gateway = fixture.startSecondGateway();

    JsonClient hub = reconnectHub("b2", "b3");

    hub.runSeconds(8);
    assertEquals(List.of(0), hub.takeReasonCodes());
  }

  @Test
  void restartedGatewayPrefersThePreviousSlotsOfAPeerToItsFile() {
    gateway = fixture.startSecondGateway();
    runConnection("b2", "b3");
    fixture.simulation.runFor(Duration.ofSeconds(6));
    fixture.getEnvironment(GatewayFixture.SECOND_GATEWAY).crash();
    gateway = fixture.gateway;
    runConnection("b3", "b2");
    fixture.simulation.runFor(Duration.ofSeconds(1));

    gateway = fixture.startSecondGateway();

    reconnectHub("b3", "b2").expectPacket("PUBACK", 0, "");
  }

  @Test
  void detectsARenumberingAfterEveryGatewayHasLostItsSlots() {
    runConnectionAndRestartEveryGateway();
    var disk = fixture.getDisk(GatewayFixture.SECOND_GATEWAY);
    disk.listFiles().forEach(name -> disk.truncate(name, 20));

    gateway = fixture.startSecondGateway();

    KnownIssue.expectFailure(
        "a hub's renumbering goes undetected if every gateway has lost its slot tables",
        () -> assertResendIsWithheld("b3", "b2"));
  }

  @Test
  void commitsTheResendsOfABatteryFromBeforeItLeftTheHub() {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    JsonClient newHub = JsonClient.connectSubscriber(fixture, "hub:h2");
    newHub.sendAttachments("b2");
    newHub.awaitEvent("attached");
    JsonClient hub = reconnectHub("b2", "b3");
    hub.runSeconds(2);
    assertEquals(Optional.empty(), newHub.findEvent("detached"));

    hub.runSeconds(38);

    hub.awaitEvent("detached");
    assertEquals(List.of(0), hub.takeReasonCodes());
    assertEquals(2, countCommittedReadings());
    assertTrue(hub.isOpen());
  }

  @Test
  void givesCreditToAHubOfFormerBatteriesOnAGatewayThatHadNoSession() {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    JsonClient hub = connectHub();
    hub.sendSubscribe();
    hub.sendAttachments("b2");
    hub.awaitEvent("detached");

    hub.sendReport("{'type':'credit_request','reading_count':10}");

    assertEquals(10, hub.awaitEvent("credit").get("reading_count").asInt());
  }

  @Test
  void refusesNoReadingOfABatteryThatHasReturnedToABlockedHub() {
    JsonClient hub = blockHubWithAFormerBattery();
    fixture.importRows(GatewayFixture.createRow("b2", "h1"));
    hub.runSeconds(2);

    assertEquals(List.of(0), reportFirstSlot(hub, -1));
    assertEquals(1, countCommittedReadings());

    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    hub.runSeconds(2);
    assertEquals(List.of(0x83), reportFirstSlot(hub, -1));
  }

  @Test
  void refusesAnEarlyReadingOfAFormerBatteryThatBlocksItsHub() {
    assertEquals(List.of(0x83), reportFirstSlot(blockHubWithAFormerBattery(), 3600));
  }

  @Test
  void countsNoResendForAFormerBatteryThatTookItsSlot() {
    runConnection("b2", "b3");
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));

    assertResendIsWithheld("b3", "b2");
  }

  @Test
  void keepsAHubWhoseLibraryIsBlockedByResendsForASlotThatItNeverAttaches() {
    JsonClient hub = reconnectHub("b2");

    hub.runSeconds(40);

    assertEquals(List.of(), hub.takeReasonCodes());
    assertEquals(Optional.empty(), hub.findEvent("PUBLISH QoS 2"));
    KnownIssue.expectFailure(
        "a hub whose window is full of resends for a slot that it never attaches is disconnected every 30 s",
        () -> assertTrue(hub.isOpen()));
  }

  @Test
  void staysConnectedWithAResendForABatteryThatHasMoved() {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    fixture.simulation.runFor(Duration.ofSeconds(4));
    report =
        List.of(
                formatReading(0, fixture.getSecond() - 2, 1),
                formatReading(1, fixture.getSecond() - 2, 2))
            .toString();
    JsonClient hub = reconnectHub("b2", "b3");

    for (int count = 0; count < 60; count++) {
      hub.sendReport(formatReading(1, fixture.getSecond() - 1, 1));
      hub.runSeconds(1);
    }

    assertTrue(hub.isOpen());
    assertEquals(Collections.nCopies(60, 0), hub.takeReasonCodes());
    assertTrue(hub.awaitEvent("error").get("message").asText().contains("slot 0"));
    fixture.importRows(GatewayFixture.createRow("b2", "h1"));
    hub.sendAttachments("b2");
    hub.expectPacket("PUBACK", 0, "");
    assertEquals(62, countCommittedReadings());
  }

  @ParameterizedTest
  @CsvSource({"hub, false", "hub, true", "'', false", "'', true"})
  void countsNoResendForTheBatteryThatTookItsSlot(String id, boolean changesGateway) {
    clientId = id;
    Gateway second = fixture.startSecondGateway();
    runConnection("b2", "b3");
    gateway = changesGateway ? second : gateway;
    if (changesGateway) {
      fixture.pauseNodes(List.of(GatewayFixture.GATEWAY));
    }

    // The second connection has the same slots as the first, but the message is older than both.
    assertResendIsWithheld("b3", "b2");
    assertResendIsWithheld("b3", "b2");
  }

  @Test
  void remembersTheSlotsOfAConnectionWhoseReadingsWereAllLost() {
    JsonClient hub = connectHub();
    attachBatteries(hub, "b2", "b3");
    hub.disconnect();

    assertResendIsWithheld("b3", "b2");
  }

  @Test
  void restartedGatewayGetsThePreviousSlotsFromAPeer() {
    gateway = fixture.startSecondGateway();
    runConnection("b2", "b3");

    gateway = fixture.startSecondGateway();

    assertResendIsWithheld("b3", "b2");
  }

  @Test
  void checksAResendThatArrivesAfterTheAttachments() {
    runConnection("b2", "b3");
    JsonClient hub = connectHub();
    attachBatteries(hub, "b3", "b2");

    hub.resendMessage("report", report);

    hub.runSeconds(8);
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @Test
  void countsTheResendsOfAHubThatRenumberedWithoutUnacknowledgedMessages() {
    runConnection("b2", "b3");
    runConnection("b3", "b2");

    reconnectHub("b3", "b2").expectPacket("PUBACK", 0, "");
  }

  @ParameterizedTest
  @CsvSource({"first, second", "'', ''"})
  void doesNotCompareTheSlotsOfTwoClientsOfAHub(String firstId, String secondId) {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    clientId = firstId;
    runConnection("b2", "b3");
    clientId = secondId;
    runConnection("b5", "b6");
    clientId = firstId;

    reconnectHub("b2", "b3").expectPacket("PUBACK", 0, "");
  }

  @Test
  void doesNotCompareTheSlotsOfConcurrentConnectionsWithOneClientId() {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    Gateway secondGateway = fixture.startSecondGateway();
    JsonClient first = connectHub();
    attachBatteries(first, "b2", "b3");
    gateway = secondGateway;
    attachBatteries(connectHub(), "b5", "b6");
    first.runSeconds(2);
    reportAndDisconnect(first);
    gateway = fixture.gateway;

    reconnectHub("b2", "b3").expectPacket("PUBACK", 0, "");
  }

  @Test
  void detectsSlotsThatAlternateBetweenDisjointSetsOfBatteries() {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    runConnection("b2", "b3");
    runConnection("b5", "b6");

    JsonClient hub = reconnectHub("b2", "b3");
    hub.runSeconds(85);
    assertEquals(List.of(), hub.takeReasonCodes());
    hub.disconnect();
    assertResendIsWithheld("b2", "b3");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void detectsSlotsThatAlternateTwiceWithinTheSuccessorTimeout(boolean isHalfOpen) {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    Gateway secondGateway = fixture.startSecondGateway();
    runConnection("b2", "b3");
    runConnection("b5", "b6");
    JsonClient third = reconnectHub("b2", "b3");
    third.runSeconds(3);
    if (!isHalfOpen) {
      third.closeStream();
    }
    fixture.simulation.runFor(Duration.ofSeconds(1));
    long initialCount = countCommittedReadings();
    gateway = secondGateway;

    JsonClient fourth = reconnectHub("b5", "b6");

    fourth.runSeconds(85);
    assertEquals(List.of(), fourth.takeReasonCodes());
    assertEquals(initialCount, fixture.gateway.getUploader().getStatistics().committedCount());
  }

  @Test
  void countsTheResendsOfTwoConnectionsWithOneClientIdThatWaitForEachOther() {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    Gateway secondGateway = fixture.startSecondGateway();
    runConnection("b2", "b3");
    runConnection("b5", "b6");
    JsonClient first = reconnectHub("b2", "b3");
    first.runSeconds(3);
    gateway = secondGateway;

    JsonClient second = reconnectHub("b5", "b6");

    for (int count = 0; count < 10; count++) {
      first.runSeconds(1);
      second.runSeconds(1);
    }
    assertEquals(List.of(0), first.takeReasonCodes());
    assertEquals(List.of(0), second.takeReasonCodes());
  }

  @Test
  void takesTheEndOfAnIdleConnectionAsProofThatItWasConcurrent() {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    JsonClient first = connectHub();
    attachBatteries(first, "b2", "b3");
    gateway = fixture.startSecondGateway();
    attachBatteries(connectHub(), "b5", "b6");
    fixture.simulation.runFor(Duration.ofSeconds(3));

    first.closeStream();

    gateway = fixture.gateway;
    reconnectHub("b2", "b3").expectPacket("PUBACK", 0, "");
  }

  @Test
  void countsAResendIfTheConnectionThatBeganMeanwhileIsStillActive() {
    fixture.importRows(GatewayFixture.createRow("b5", "h1"), GatewayFixture.createRow("b6", "h1"));
    Gateway secondGateway = fixture.startSecondGateway();
    runConnection("b2", "b3");
    gateway = secondGateway;
    JsonClient other = connectHub();
    attachBatteries(other, "b5", "b6");
    other.runSeconds(2);
    gateway = fixture.gateway;

    JsonClient hub = reconnectHub("b2", "b3");

    for (int count = 0; count < 9; count++) {
      hub.runSeconds(1);
      other.runSeconds(1);
    }
    assertEquals(List.of(0), hub.takeReasonCodes());
  }

  @Test
  void countsAReadingThatFollowsItsAttachmentInOneMessage() {
    runConnection("b2", "b3");
    JsonClient hub = connectHub();

    hub.sendReport(
        "[{'type':'attach','slot':0,'battery_id':'b3'},"
            + formatReading(0, fixture.getSecond() - 9, 1)
            + "]");

    hub.expectPacket("PUBACK", 0, "");
  }

  @Test
  void returnsAResendWithUnknownSlotsToAHubThatReadsReasonCodes() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    hub.resendMessage("report", report);

    hub.sendAttachments("b2", "b3");

    hub.expectPacket("PUBACK", 0x87, "another battery");
    assertEquals(0, countCommittedReadings());
  }

  @Test
  void answersARepeatOfAHeldMessageOnlyWithThatMessage() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    hub.sendReport(report);

    hub.reusePacketId();
    hub.resendMessage("report", report);

    hub.runSeconds(8);
    assertEquals(List.of(0x87), hub.takeReasonCodes());
  }

  private void runConnectionAndRestartEveryGateway() {
    runConnectionAndRestartEveryGateway(Duration.ofSeconds(2));
  }

  private void runConnectionAndRestartEveryGateway(Duration restartDelay) {
    fixture.pauseNodes(List.of(GatewayFixture.GATEWAY));
    gateway = fixture.startSecondGateway();
    runConnection("b2", "b3");
    fixture.simulation.runFor(restartDelay);
    gateway = fixture.startSecondGateway();
  }

  private List<Integer> reportBeforeRenumbering() {
    JsonClient hub = connectHub();
    hub.sendReport(report);
    attachBatteries(hub, "b3", "b2");
    hub.runSeconds(8);
    return hub.takeReasonCodes();
  }

  /** Returns an open connection whose last reading has the packet id after {@code packetId}. */
  private JsonClient runConnectionUpTo(int packetId) {
    JsonClient hub = connectHub();
    hub.setLastPacketId(packetId - 1);
    attachBatteries(hub, "b2", "b3");
    hub.sendReport(formatReading(0, fixture.getSecond() - 1, 1));
    hub.expectPacket("PUBACK", 0, "");
    return hub;
  }

  /** Queues a reading offline, and sends it after attachments that exchange the slots. */
  private List<Integer> reportAfterOfflinePeriod(int lastPacketId) {
    fixture.simulation.runFor(Duration.ofSeconds(5));
    JsonClient hub = connectHub();
    hub.setLastPacketId(lastPacketId);
    byte[] queued =
        hub.encodePublish("v1/json/report", formatReading(0, fixture.getSecond() - 2, 1));
    attachBatteries(hub, "b3", "b2");
    hub.sendBytes(queued);
    hub.runSeconds(8);
    return hub.takeReasonCodes();
  }

  private JsonClient blockHubWithAFormerBattery() {
    fixture.importRows(GatewayFixture.createRow("b2", "h2"));
    JsonClient hub = connectHub();
    attachBatteries(hub, "b2", "b3");
    hub.runSeconds(2);
    for (int count = 0; count < 20; count++) {
      hub.sendReport(formatReading(0, fixture.getSecond() - 1, 1));
    }
    hub.runSeconds(8);
    assertEquals(Collections.nCopies(20, 0x83), hub.takeReasonCodes());
    return hub;
  }

  private List<Integer> reportFirstSlot(JsonClient hub, int leadSeconds) {
    hub.sendReport(formatReading(0, fixture.getSecond() + leadSeconds, 1));
    hub.runSeconds(3);
    return hub.takeReasonCodes();
  }

  private List<Integer> reportBehindHeldResends(int resendCount, String firstBatteryId) {
    JsonClient hub = connectHub();
    for (int count = 0; count < resendCount; count++) {
      hub.resendMessage("report", report);
    }
    hub.sendReport(formatReading(1, fixture.getSecond() - 1, 1));
    attachBatteries(hub, firstBatteryId, "b3");
    hub.runSeconds(8);
    return hub.takeReasonCodes();
  }

  private JsonClient resendQueue(int resendCount, String firstBatteryId) {
    JsonClient hub = connectHub();
    for (int count = 0; count < resendCount; count++) {
      hub.resendMessage("report", report);
    }
    hub.resendMessage("report", formatReading(1, fixture.getSecond() - 1, 1));
    attachBatteries(hub, firstBatteryId, "b3");
    hub.runSeconds(14);
    return hub;
  }

  private void assertResendIsWithheld(String... batteryIds) {
    long initialCount = countCommittedReadings();
    JsonClient hub = reconnectHub(batteryIds);
    hub.runSeconds(8);
    assertEquals(List.of(), hub.takeReasonCodes());
    assertEquals(initialCount, countCommittedReadings());
    assertTrue(hub.awaitEvent("error").get("message").asText().contains("another battery"));
    reportAndDisconnect(hub);
  }

  private void runConnection(String... batteryIds) {
    JsonClient hub = connectHub();
    attachBatteries(hub, batteryIds);
    reportAndDisconnect(hub);
  }

  private void reportAndDisconnect(JsonClient hub) {
    hub.sendReport(formatReading(0, fixture.getSecond() - 1, 1));
    hub.expectPacket("PUBACK", 0, "");
    hub.disconnect();
  }

  private JsonClient reconnectHub(String... batteryIds) {
    JsonClient hub = connectHub();
    hub.resendMessage("report", report);
    attachBatteries(hub, batteryIds);
    return hub;
  }

  private JsonClient connectHub() {
    var hub = new JsonClient(fixture, gateway, Optional.empty());
    hub.sendPacket(JsonClient.createConnect("hub:h1").clientId(clientId).build());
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
