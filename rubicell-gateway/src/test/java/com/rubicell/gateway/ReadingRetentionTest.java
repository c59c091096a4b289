package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static com.rubicell.model.battery.ProtocolLimits.METER_STEP_JOULES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedNetwork.MessageFilter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Situations in which a battery must not be told to delete a reading. */
class ReadingRetentionTest {
  private final GatewayFixture fixture =
      new GatewayFixture(/* shardCount= */ 2, /* periodSeconds= */ 1800);
  private final long second = fixture.getSecond();

  @Test
  void judgesEachSecondByItsOwnRatingAfterARestart() {
    for (int watts : new int[] {3000, 7000}) {
      fixture.simulation.runFor(Duration.ofSeconds(10));
      setRating(watts);
    }
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture.settings.getDispatchReplicas().forEach(node -> fixture.restartReplica(node, 0));
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    sendRecords(
        battery,
        formatReading(0, second + 4, 5000 + METER_STEP_JOULES),
        formatReading(0, second + 5, 7000 + METER_STEP_JOULES),
        formatReading(0, second + 15, -5000 - METER_STEP_JOULES),
        formatReading(0, second + 16, -3000 - METER_STEP_JOULES),
        formatReading(0, second + 25, 7000 + METER_STEP_JOULES));

    battery.expectPacket("PUBACK", 0x83, "exceeds_rating");
    assertEquals(second + 5, battery.awaitEvent("reading_refused").get("second").asLong());
    assertEquals(second + 15, battery.awaitEvent("reading_refused").get("second").asLong());
    assertEquals(3, countCommittedReadings());
  }

  @Test
  void stopsASetpointThatExceedsALoweredRating() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    battery.sendReport("{'type':'status','boot_id':7,'uptime_ms':1000,'soc_wh':7000}");
    battery.runSeconds(2);
    fixture.dispatchPower(4000);
    battery.awaitEvent("setpoint");
    while (battery.findEvent("renewal").isPresent()) {
      battery.awaitEvent("renewal");
    }

    setRating(3000);

    battery.runSeconds(1);

    assertEquals(
        Optional.of(0L),
        battery.findEvent("renewal").map(renewal -> renewal.get("hold_until_ms").asLong()));
  }

  @Test
  void gatewayThatMissedARatingChangeRefusesNothing() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    MessageFilter noUpdates =
        (source, destination, _) ->
            source.role() != NodeRole.DISPATCH || destination.role() != NodeRole.GATEWAY;
    fixture.simulation.getNetwork().addFilter(noUpdates);
    setRating(7000);
    fixture.simulation.runFor(Duration.ofSeconds(3));

    sendRecords(
        battery,
        formatReading(0, second + 2, 7000 + METER_STEP_JOULES),
        formatReading(0, second + 1, 1));

    fixture.simulation.runFor(Duration.ofSeconds(8));
    assertEquals(1, countCommittedReadings());
    fixture.simulation.getNetwork().removeFilter(noUpdates);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    assertEquals(2, countCommittedReadings());
    battery.expectPacket("PUBACK", 0, "");
    assertEquals(Optional.empty(), battery.findEvent("DISCONNECT"));
  }

  @Test
  void isolatedGatewayStaysSilentSoThatItsClientsLeave() {
    JsonClient hub = connectHub();
    fixture.simulation.getNetwork().isolateNodes(List.of(GatewayFixture.GATEWAY));

    for (int offset = 0; offset < 10; offset++) {
      sendRecords(hub, formatReading("b3", second + offset, 1));
      sendRecords(hub, formatReading("b2", second + offset, 99_999));
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }

    assertEquals(Optional.empty(), hub.findEvent("PUBACK"));
  }

  @Test
  void refusesNoDateWhileEveryServerClockIsBehindTheJournal() {
    JsonClient hub = connectHub();
    long offsetMillis = -Duration.ofDays(30).toMillis();
    fixture
        .settings
        .getDispatchReplicas()
        .forEach(node -> fixture.restartReplica(node, offsetMillis));
    fixture.getEnvironment(GatewayFixture.GATEWAY).setWallClockOffsetMillis(offsetMillis);
    fixture.simulation.runFor(Duration.ofSeconds(3));

    sendRecords(hub, formatReading("b3", second + 86_400, 1), formatReading("b3", second + 600, 1));

    hub.expectPacket("PUBACK", 0x97, "cannot be checked yet");
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void stoppedShardHoldsUpNeitherCreditNorLiveReadingsOfAnother() {
    JsonClient hub = connectHub();
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    fixture.pauseNodes(fixture.settings.getMeteringReplicas(1));
    String backlog =
        LongStream.range(second - 2000, second)
            .mapToObj(value -> formatReading("b3", value, 1))
            .toList()
            .toString();
    for (int messageCount = 0; messageCount < 131; ) {
      hub.sendReport(
          "{'type':'credit_request','reading_count':" + 2000 * (131 - messageCount) + "}");
      hub.expectPacket("PUBACK", 0, "");
      for (int credit = hub.awaitEvent("credit").get("reading_count").asInt();
          credit > 0;
          credit -= 2000) {
        hub.sendBytes(hub.encodePublish("v1/json/backlog", backlog));
        messageCount++;
      }
    }

    for (int offset = 0; offset < 300; offset++) {
      sendRecords(
          hub, formatReading("b3", second + offset, 1), formatReading("b2", second + offset, 1));
      battery.sendReport("{'type':'credit_request','reading_count':2000}");
      assertEquals(2000, battery.awaitEvent("credit").get("reading_count").asInt());
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }

    assertEquals(300, countCommittedReadings());
    assertTrue(hub.isOpen());
    hub.expectPacket("PUBACK", 0x97, "shard");
    hub.sendReport("{'type':'credit_request','reading_count':2000}");
    hub.awaitEvent("credit");
  }

  @Test
  void answersAHubsMessagesThatWereQueuedBeforeTheirShardStalled() {
    JsonClient hub = connectHub();
    fixture.pauseNodes(fixture.settings.getMeteringReplicas(1));
    sendRecords(hub, formatReading("b3", second, 1), formatReading("b2", second, 1));
    hub.sendBytes(hub.encodePublish("v1/json/backlog", formatReading("b3", second - 9, 1)));

    hub.runSeconds(4);

    assertEquals(List.of(0x97, 0x97), hub.takeReasonCodes());
    fixture.resumeNodes(fixture.settings.getMeteringReplicas(1));
    hub.runSeconds(8);
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  /** Battery b3 is in shard 1, and b2 in shard 0. */
  private JsonClient connectHub() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    sendRecords(hub, formatAttach(0, "b3"), formatAttach(1, "b2"));
    hub.expectPacket("PUBACK", 0, "");
    hub.awaitEvent("attached");
    return hub;
  }

  private void setRating(int watts) {
    fixture.importRows(
        new FleetImportPart.Row("b1", "north", new BatteryRating(watts, watts, 13_500, "")));
  }

  private long countCommittedReadings() {
    return fixture.gateway.getUploader().getStatistics().committedCount();
  }

  private static String formatAttach(int slot, String batteryId) {
    return "{'type':'attach','slot':%d,'battery_id':'%s'}".formatted(slot, batteryId);
  }

  private static void sendRecords(JsonClient client, String... records) {
    client.sendReport(List.of(records).toString());
  }
}
