package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayOutputTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void sendsTheSetpointsOfAllRegionsOfASmallHubInOneWrite() {
    int hubCount = 60;
    fixture.importRows(
        IntStream.range(0, 2 * hubCount)
            .mapToObj(
                index ->
                    new FleetImportPart.Row(
                        "site-battery-" + index,
                        "region-" + index % 2,
                        new BatteryRating(5000, 5000, 13_500, "site-" + index / 2)))
            .toArray(FleetImportPart.Row[]::new));
    fixture.journalOwnUse(1, 0, hubCount);
    fixture.journalOwnUse(2, 0, hubCount);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    List<JsonClient> hubs = IntStream.range(0, hubCount).mapToObj(this::connectSite).toList();
    fixture.simulation.runFor(Duration.ofSeconds(1));
    int previousCount = hubs.stream().mapToInt(JsonClient::getGatewayWriteCount).sum();

    fixture.dispatchPower(600_000);

    for (JsonClient hub : hubs) {
      hub.awaitEvent("setpoint");
      hub.awaitEvent("setpoint");
    }
    assertEquals(
        previousCount + hubCount, hubs.stream().mapToInt(JsonClient::getGatewayWriteCount).sum());
  }

  @Test
  void sendsTheContinuationsOfABurstToAHubInOneWrite() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h2");
    hub.sendAttachments("b4");
    hub.awaitEvent("attached");
    hub.sendReport(
        """
        {'type':'extended_status','boot_id':7,'uptime_ms':1000,'soc_wh':6000,
         'max_charge_w':5000,'max_discharge_w':5000,'features':%d}
        """
            .formatted(StatusExtension.CONTINUATION_FEATURE));
    fixture.simulation.runFor(Duration.ofMillis(500));
    fixture.dispatchPower(1000);
    JsonNode setpoint = hub.awaitEvent("setpoint");
    hub.sendReport(
        "{'type':'confirmation','boot_id':7,'setpoint_index':%s,'deadline_ms':%s,'result':'applied'}"
            .formatted(setpoint.get("setpoint_index"), setpoint.get("apply_by_ms")));
    fixture.simulation.runFor(Duration.ofMillis(100));
    int previousCount = hub.getGatewayWriteCount();

    for (int count = 0; count < 3; count++) {
      fixture.dispatchPower(1000);
      fixture.simulation.runFor(Duration.ofMillis(3));
    }
    fixture.simulation.runFor(Duration.ofMillis(40));

    assertEquals(previousCount + 1, hub.getGatewayWriteCount());
    IntStream.range(0, 3).forEach(_ -> hub.awaitEvent("continuation"));
  }

  @Test
  void disconnectsOnlyTheClientThatLeavesTooMuchOutputUnread() {
    JsonClient reader = JsonClient.connectReasonCodeReader(fixture, "battery:b2");
    JsonClient stalled = JsonClient.connectReasonCodeReader(fixture, "battery:b1");
    stalled.stopReading();

    // The error and the PUBACK for each message have about 650 bytes, and the limit is 512 KiB.
    sendInvalidMessages(750, reader, stalled);
    assertTrue(stalled.isOpen());
    sendInvalidMessages(100, reader, stalled);

    assertFalse(stalled.isOpen());
    assertTrue(reader.isOpen());
    reader.expectPacket("PUBACK", 0x90, "the topic must be");
  }

  @Test
  void writesToASuspendedConnectionOnlyWhenItResumes() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    battery.sendReport(JsonClient.formatReading(0, fixture.getSecond() - 1, 100));
    int previousCount = battery.getGatewayWriteCount();
    DeviceConnection connection = fixture.gateway.findConnection(0);

    connection.setSuspended(true);
    battery.runSeconds(3);
    assertEquals(previousCount, battery.getGatewayWriteCount());

    connection.setSuspended(false);
    battery.expectPacket("PUBACK", 0, "");
  }

  @Test
  void disconnectsALargeHubInsteadOfSuspendingIt() {
    String[] batteryIds =
        IntStream.range(0, 17).mapToObj(index -> "large-" + index).toArray(String[]::new);
    fixture.importRows(
        Stream.of(batteryIds)
            .map(batteryId -> GatewayFixture.createRow(batteryId, "large"))
            .toArray(FleetImportPart.Row[]::new));
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:large");
    hub.sendAttachments(batteryIds);
    Stream.of(batteryIds).forEach(_ -> hub.awaitEvent("attached"));

    assertEquals(batteryIds.length, fixture.gateway.findConnection(0).getBatteryCount());
    fixture.gateway.findConnection(0).disconnectForOverload();

    hub.expectPacket("DISCONNECT", 0x89, "overloaded");
  }

  /** Stays within the input rate limit. */
  private void sendInvalidMessages(int messageCount, JsonClient... clients) {
    for (int count = 0; count < messageCount; count++) {
      for (JsonClient client : clients) {
        client.sendBytes(client.encodePublish("t".repeat(250), ""));
      }
      fixture.simulation.runFor(Duration.ofMillis(20));
    }
  }

  private JsonClient connectSite(int hubIndex) {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:site-" + hubIndex);
    for (int slot = 0; slot < 2; slot++) {
      hub.sendReport(
          "{'type':'attach','slot':%d,'battery_id':'site-battery-%d'}"
              .formatted(slot, 2 * hubIndex + slot));
      hub.awaitEvent("attached");
      hub.sendReport(
          "{'type':'status','slot':%d,'boot_id':7,'uptime_ms':1000,'soc_wh':6000}".formatted(slot));
    }
    return hub;
  }
}
