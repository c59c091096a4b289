package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GatewayReportTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final long second = fixture.getSecond();

  @Test
  void acknowledgesAReadingOnlyAfterItsCommit() {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");
    fixture.simulation.getNetwork().isolateNodes(fixture.settings.getMeteringReplicas(0));
    battery.sendReport(formatReading(0, second, 100));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertEquals(Optional.empty(), battery.findEvent("PUBACK"));

    fixture.simulation.getNetwork().unblockAllLinks();

    battery.expectPacket("PUBACK", 0, "");
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void reassemblesAPacketThatArrivesByteByByte() {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

    for (byte value : battery.encodePublish("v1/json/report", formatReading(0, second, 100))) {
      battery.sendBytes(value);
    }

    battery.expectPacket("PUBACK", 0, "");
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void refusesOneReadingAndCommitsTheOthers() {
    JsonClient subscriber = JsonClient.connectSubscriber(fixture, "battery:b1");
    JsonClient publisher = JsonClient.connectPublisher(fixture, "battery:b1");

    publisher.sendReport(
        "[" + formatReading(0, second + 86_400, 1) + "," + formatReading(0, second, 1) + "]");

    publisher.expectPacket("PUBACK", 0x83, "in_future");
    assertEquals(second + 86_400, subscriber.awaitEvent("reading_refused").get("second").asLong());
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void takesNoReadingFromAnInvalidMessageAndKeepsTheConnection() {
    JsonClient battery = JsonClient.connectReasonCodeReader(fixture, "battery:b1");

    battery.sendReport(
        "[" + formatReading(0, second - 1, 1) + ",{'type':'reading','second':'now'}]");
    battery.expectPacket("PUBACK", 0x99, "record 2: second must be an integer");
    assertTrue(battery.awaitEvent("error").get("message").asText().contains("\"now\""));
    battery.sendBytes(battery.encodePublish("v1/json/command", formatReading(0, second - 2, 1)));
    battery.expectPacket("PUBACK", 0x90, "v1/json/command");
    battery.sendReport(formatReading(0, second, 1));
    battery.expectPacket("PUBACK", 0, "");

    assertEquals(1, countCommittedReadings());
  }

  @Test
  void refusesOnlyTheReadingWithANegativeInstructionIndex() {
    JsonClient battery = JsonClient.connectReasonCodeReader(fixture, "battery:b1");

    battery.sendReport(
        "[%s,%s]"
            .formatted(
                formatReading(0, second - 1, 1).replace(":0}", ":-1}"),
                formatReading(0, second, 1)));

    battery.expectPacket("PUBACK", 0x83, "invalid_instruction_index");
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void forgetsTheRefusalOfARejectedMessage() {
    JsonClient hub = connectHub();
    hub.sendReport("[" + formatReading("b2", 1, 1) + "," + formatReading("b9", second, 1) + "]");
    hub.expectPacket("PUBACK", 0x87, "b9");

    hub.reusePacketId();
    hub.sendReport(formatReading("b2", second, 1));

    hub.expectPacket("PUBACK", 0, "");
  }

  @Test
  void takesAnAttachmentBetweenAReadingAndAnInvalidRecord() {
    JsonClient hub = connectHub();

    hub.sendReport(
        "[" + formatReading("b2", second, 1) + ",{'type':'attach','slot':1,'battery_id':'b3'},7]");

    hub.expectPacket("PUBACK", 0x99, "record 3");
    assertEquals(1, hub.awaitEvent("attached").get("slot").asInt());
  }

  @Test
  void letsABatteryReportOnlyAsItself() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    battery.sendReport("{'type':'attach','slot':1,'battery_id':'b2'}");
    battery.expectPacket("PUBACK", 0x99, "only a hub");
    battery.sendReport(formatReading("b2", second, 1));
    battery.sendReport(formatReading(1, second, 1));
    battery.runSeconds(30);
    assertEquals(List.of(), battery.takeReasonCodes());
    battery.awaitEvent("error");
    assertTrue(battery.awaitEvent("error").toString().contains("must be b1, but was b2"));
    assertTrue(battery.awaitEvent("error").toString().contains("slot 1"));
    battery.awaitEvent("DISCONNECT");
    assertEquals(0, countCommittedReadings());
  }

  @Test
  void letsAHubReportOnlyForItsOwnBatteries() {
    JsonClient hub = connectHub();

    hub.sendReport("{'type':'attach','slot':1,'battery_id':'b4'}");
    hub.expectPacket("PUBACK", 0, "");
    assertEquals(
        "battery_id b4 is not enrolled to hub h1",
        hub.awaitEvent("detached").get("reason").asText());
    hub.sendReport(formatReading("b4", second, 1));
    hub.expectPacket("PUBACK", 0x87, "battery_id b4 is not enrolled to hub h1");
    hub.sendReport(formatReading("b2", second, 99_999));

    assertEquals("b2", hub.awaitEvent("reading_refused").get("battery_id").asText());
    assertEquals(0, countCommittedReadings());
  }

  @Test
  void countsEachReadingOfAMessageThatReassignsASlot() {
    JsonClient hub = connectHub();
    String reading = formatReading("b2", second, 1);

    hub.sendReport(
        "["
            + reading
            + ",{'type':'attach','slot':700,'battery_id':'b3'},"
            + formatReading("b3", second, 1)
            + "]");

    hub.expectPacket("PUBACK", 0, "");
    assertEquals(2, countCommittedReadings());
    assertEquals(0, fixture.gateway.getUploader().getStatistics().duplicateCount());
  }

  @Test
  void detachesABatteryThatMovesToAnotherHub() {
    JsonClient hub = connectHub();

    fixture.importRows(GatewayFixture.createRow("b2", "h2"));

    assertEquals(700, hub.awaitEvent("detached").get("slot").asInt());
    hub.sendReport(formatReading("b2", fixture.getSecond() + 1, 1));
    hub.expectPacket("PUBACK", 0x87, "battery_id b2 is not enrolled to hub h1");
  }

  @Test
  void relaysASetpointAndItsConfirmationBySlot() {
    JsonClient hub = connectHub();
    reportStatus(hub, 700);

    Accepted accepted = assertInstanceOf(Accepted.class, fixture.dispatchPower(3000));

    JsonNode setpoint = hub.awaitEvent("setpoint");
    assertEquals(700, setpoint.get("slot").asInt());
    assertEquals(3000, setpoint.at("/profile/0/power_w").asInt());
    hub.sendReport(
        "{'type':'confirmation','slot':700,'boot_id':7,'setpoint_index':%d,'deadline_ms':%s,'result':'applied'}"
            .formatted(accepted.index(), setpoint.get("apply_by_ms")));
    assertEquals(1, fixture.gateway.getDelivery().getStatistics().appliedCount());
  }

  @Test
  void doesNotDispatchABatteryWithoutASubscription() {
    reportStatus(JsonClient.connectPublisher(fixture, "battery:b1"), 0);

    assertFalse(fixture.dispatchPower(3000) instanceof Accepted);
  }

  @Test
  void sendsAnAcknowledgementInTheSameWriteAsTheNextSetpoint() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    reportStatus(battery, 0);
    int initialWriteCount = battery.getGatewayWriteCount();
    battery.sendReport(formatReading(0, fixture.getSecond(), 1));
    fixture.simulation.runUntil(() -> countCommittedReadings() == 1, GatewayFixture.TIMEOUT);

    fixture.dispatchPower(3000);

    battery.awaitEvent("setpoint");
    battery.expectPacket("PUBACK", 0, "");
    assertEquals(initialWriteCount + 1, battery.getGatewayWriteCount());
  }

  @Test
  void increasesAHubsCreditAfterItIsUsed() {
    JsonClient hub = connectHub();
    hub.sendReport("{'type':'credit_request','reading_count':100000}");
    assertEquals(2000, hub.awaitEvent("credit").get("reading_count").asInt());

    sendBacklog(hub, "b2", 2000);
    hub.sendReport("{'type':'credit_request','reading_count':100000}");

    assertEquals(4000, hub.awaitEvent("credit").get("reading_count").asInt());
  }

  @Test
  void acceptsABacklogUnderCredit() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    // Together these messages are far above the rate limit, which credit suspends.
    for (int round = 0; round < 5; round++) {
      battery.sendReport("{'type':'credit_request','reading_count':100000}");
      battery.expectPacket("PUBACK", 0, "");
      int credit = battery.awaitEvent("credit").get("reading_count").asInt();
      sendBacklog(battery, "b1", credit);
      battery.expectPacket("PUBACK", 0, "");
    }

    assertEquals(10_000, countCommittedReadings());
    assertEquals(8000, fixture.gateway.getUploader().getStatistics().duplicateCount());
  }

  private void sendBacklog(JsonClient client, String batteryId, int readingCount) {
    String readings = JsonClient.formatReadings(batteryId, second, readingCount);
    client.sendBytes(client.encodePublish("v1/json/backlog", readings));
  }

  private JsonClient connectHub() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    hub.sendReport("{'type':'attach','slot':700,'battery_id':'b2'}");
    hub.expectPacket("PUBACK", 0, "");
    hub.awaitEvent("attached");
    return hub;
  }

  private void reportStatus(JsonClient client, int slot) {
    client.sendReport(
        "{'type':'status','slot':" + slot + ",'boot_id':7,'uptime_ms':1000,'soc_wh':7000}");
    client.expectPacket("PUBACK", 0, "");
    fixture.simulation.runFor(Duration.ofSeconds(2));
  }

  private long countCommittedReadings() {
    return fixture.gateway.getUploader().getStatistics().committedCount();
  }
}
