package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.RegionAvailability;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a battery's reports do to its availability and to its region's telemetry. */
class BatteryHealthTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
  private long bootId = 1;
  private boolean answersProbes;

  @Test
  void refusedReadingDoesNotReachMeteredPower() {
    sendReports(3, 0, 40);
    sendReports(3, 0, 13_485_600);

    assertEquals(40, getRegion().meteredWatts());
  }

  @Test
  void batteryWhoseReadingsAllExceedItsRatingIsNotDispatched() {
    answersProbes = true;
    for (int round = 0; round < 2; round++) {
      sendReports(1, 0, 40);
      sendReports(30, 0, 13_485_600);
    }
    assertTrue(RegionAvailability.isAvailable(getAvailability()));
    sendReports(20, 0, 13_485_600);
    // The readings of an idle battery are valid with any scale error.
    sendReports(20, 0, 0);
    assertEquals(RegionAvailability.NOT_DELIVERING, getAvailability());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1500, 1500, -1_700_000_000})
  void skewedBatteryIsNotDispatchedUntilItsClockIsRight(int skewSeconds) {
    sendReports(3, skewSeconds, 40);
    assertEquals(RegionAvailability.CLOCK_SKEW, getAvailability());
    assertEquals(0, getRegion().meteredWatts());
    assertEquals(
        List.of(new BatteryClocks.Skew("b1", 0, skewSeconds, 3)),
        fixture.gateway.getBatteryClocks().listSkewedBatteries());
    assertInstanceOf(DispatchReply.Refused.class, fixture.dispatchPower(3000));

    sendReports(3, 0, 40);

    assertNotEquals(RegionAvailability.CLOCK_SKEW, getAvailability());
  }

  @Test
  void earlyClockUsesUpNoSecond() {
    sendReports(60, 60, 40);
    sendReports(8, 0, 40);

    assertNotEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 5000})
  void earlyClockIsSteppedBackAtMostOnceInEachOfItsSeconds(int joules) {
    fixture.simulation.runFor(Duration.ofSeconds(2));
    sendReports(20, 20, joules);

    int recordCount = 0;
    for (long previousMillis = 0; battery.findEvent("time").isPresent(); recordCount++) {
      long unixMillis = battery.awaitEvent("time").get("unix_ms").asLong();
      assertTrue(
          unixMillis - previousMillis > 1200, "interval_ms=" + (unixMillis - previousMillis));
      previousMillis = unixMillis;
    }
    // Steps of 75 ms must exceed the 50 ms a second at which journal time slews.
    assertTrue(recordCount * 75 > 20 * 50, "recordCount=" + recordCount);
  }

  @Test
  void repeatsTheTimeSoonAfterAConnectionStarts() {
    sendReports(10, 0, 0);
    battery.awaitEvent("time");
    sendReports(30, 0, 0);
    assertTrue(battery.findEvent("time").isEmpty());
  }

  @Test
  void sendsTheTimeForAnEarlyReadingThatIsNotTheLastOfItsMessage() {
    fixture.simulation.runFor(Duration.ofSeconds(2));
    long second = fixture.getSecond();

    battery.sendReport(
        List.of(formatReading(0, second + 20, 1), formatReading(0, second - 1, 1)).toString());

    battery.awaitEvent("time");
  }

  @Test
  void bootIdThatReturnsIsAConflictAndARebootIsNot() {
    for (int id : new int[] {1, 2, 3, 2}) {
      assertNotEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
      bootId = id;
      battery = JsonClient.connectSubscriber(fixture, "battery:b1");
      sendReports(3, 0, 0);
    }
    assertEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
    assertInstanceOf(DispatchReply.Refused.class, fixture.dispatchPower(3000));

    sendReports(61, 0, 0);

    assertNotEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @Test
  void batteryOfASuspendedHubIsDeprioritizedAndOfflineUntilItResumes() {
    fixture.importRows(GatewayFixture.createRow("b1", "h3"));
    battery = JsonClient.connectSubscriber(fixture, "hub:h3");
    battery.sendAttachments("b1");
    battery.awaitEvent("attached");
    Runnable reporter =
        () -> {
          battery.sendReport(
              "{'type':'status','slot':0,'boot_id':1,'uptime_ms':%d,'soc_wh':7000}"
                  .formatted(fixture.simulation.getElapsedNanos() / 1_000_000));
          fixture.simulation.runFor(Duration.ofSeconds(1));
        };
    reporter.run();
    reporter.run();
    assertTrue(RegionAvailability.isAvailable(getAvailability()));

    fixture.gateway.findConnection(1).setSuspended(true);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    assertEquals(
        RegionAvailability.DEPRIORITIZED_LINK_CLASS,
        RegionAvailability.getLinkClass(getAvailability()));
    fixture.simulation.runFor(Duration.ofSeconds(3));
    assertEquals(RegionAvailability.OFFLINE, getAvailability());

    fixture.gateway.findConnection(1).setSuspended(false);
    reporter.run();
    assertTrue(RegionAvailability.isAvailable(getAvailability()));
    fixture.dispatchPower(1_000);
    assertEquals(1_000, battery.awaitEvent("setpoint").at("/profile/0/power_w").asInt());
  }

  @Test
  void liveSecondsThatAnotherDeviceHasTakenAreAConflict() {
    var clone = new JsonClient(fixture, fixture.startSecondGateway(), Optional.empty());
    clone.sendPacket(JsonClient.createConnect("battery:b1").build());
    clone.expectPacket("CONNACK", 0, "");
    for (int count = 0; count < 8; count++) {
      clone.sendReport(formatReading(0, fixture.getSecond(), 50));
      sendReports(1, 0, 40);
    }

    assertEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @Test
  void earlySecondsThatAnotherDeviceReportsAgainAreAConflict() {
    var clone = new JsonClient(fixture, fixture.startSecondGateway(), Optional.empty());
    clone.sendPacket(JsonClient.createConnect("battery:b1").build());
    clone.expectPacket("CONNACK", 0, "");
    for (int count = 0; count < 12; count++) {
      clone.sendReport(formatReading(0, fixture.getSecond() - 1, 50));
      sendReports(1, 3, 40);
    }

    assertEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @Test
  void twoDevicesWithTheSameLeadAreAConflict() {
    var clone = new JsonClient(fixture, fixture.startSecondGateway(), Optional.empty());
    clone.sendPacket(JsonClient.createConnect("battery:b1").build());
    clone.expectPacket("CONNACK", 0, "");
    for (int count = 0; count < 12; count++) {
      String reading = formatReading(0, fixture.getSecond() + 2, 50);
      fixture.simulation.schedule(
          Duration.ofMillis(100).toNanos(), () -> clone.sendReport(reading));
      sendReports(1, 3, 40);
    }

    assertEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @Test
  void resendingEveryEarlyReadingIsNoConflict() {
    for (int count = 0; count < 12; count++) {
      battery.sendReport(formatReading(0, fixture.getSecond() + 1, 0));
      sendReports(1, 3, 0);
    }

    assertNotEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  /** MQTT.js resends one message at a time. */
  @Test
  void slowResendsAfterAChangeOfGatewayAreNoConflict() {
    var previous = new JsonClient(fixture, fixture.startSecondGateway(), Optional.empty());
    previous.sendPacket(JsonClient.createConnect("battery:b1").build());
    previous.expectPacket("CONNACK", 0, "");
    long firstSecond = fixture.getSecond();
    for (int offset = 0; offset < 7; offset++) {
      previous.runSeconds(1);
      previous.sendReport(formatReading(0, firstSecond + offset, 0));
    }
    previous.runSeconds(1);

    for (int offset = 0; offset < 7; offset++) {
      battery.resendMessage("report", formatReading(0, firstSecond + offset, 0));
      battery.runSeconds(1);
    }
    sendReports(3, 0, 0);

    assertNotEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @Test
  void resendingEveryReadingIsNoConflict() {
    for (int count = 0; count < 10; count++) {
      battery.sendReport(formatReading(0, fixture.getSecond() - 1, 0));
      sendReports(1, 0, 0);
    }

    assertNotEquals(RegionAvailability.IDENTITY_CONFLICT, getAvailability());
  }

  @Test
  void publisherWithoutASubscriberIsToldToReconnect() {
    battery.sendPacket(MqttMessageBuilders.disconnect().build());
    assertFalse(battery.isOpen());
    battery = JsonClient.connectPublisher(fixture, "battery:b1");
    sendReports(9, 0, 0);
    assertTrue(battery.isOpen());

    sendReports(3, 0, 0);

    battery.expectPacket("DISCONNECT", 0x9C, "subscription");
  }

  private void sendReports(int reportCount, long skewSeconds, int joules) {
    for (int count = 0; count < reportCount; count++) {
      battery.sendReport(
          "[{'type':'status','boot_id':%d,'uptime_ms':%d,'soc_wh':7000},%s]"
              .formatted(
                  bootId,
                  fixture.simulation.getElapsedNanos() / 1_000_000,
                  formatReading(0, fixture.getSecond() - 1 + skewSeconds, joules)));
      fixture.simulation.runFor(Duration.ofMillis(20));
      while (answersProbes && battery.findEvent("renewal").isPresent()) {
        var probe = battery.awaitEvent("renewal");
        battery.sendReport(
            "{'type':'confirmation','boot_id':%d,'setpoint_index':%s,'deadline_ms':%s,'result':'expired'}"
                .formatted(bootId, probe.get("setpoint_index"), probe.get("hold_until_ms")));
      }
      fixture.simulation.runFor(Duration.ofMillis(980));
    }
  }

  private DispatchReply.RegionStatus getRegion() {
    return fixture
        .sendQuery(new DispatchRequest.GetFleet(60), DispatchReply.FleetStatus.class)
        .regions()
        .getFirst();
  }

  private byte getAvailability() {
    return fixture
        .sendQuery(new DispatchRequest.FindBatteries(List.of("b1")), DispatchReply.Batteries.class)
        .batteries()
        .getFirst()
        .availability();
  }
}
