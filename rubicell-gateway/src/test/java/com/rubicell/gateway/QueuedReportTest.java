package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** MQTT.js sends each queued report after the last one's PUBACK, and subscribes only afterwards. */
class QueuedReportTest {
  private static final String STATUS =
      "{'type':'status','boot_id':7,'uptime_ms':1000,'soc_wh':7000}";

  private final GatewayFixture fixture = new GatewayFixture();
  private final JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

  @Test
  void answersTenMinutesOfReportsInAMinuteOnOneConnection() {
    long startSecond = fixture.getSecond();
    for (long second = startSecond - 600; second < startSecond; second++) {
      battery.sendReport("[" + STATUS + "," + formatReading(0, second, 1) + "]");
      battery.expectPacket("PUBACK", 0, "");
    }

    long elapsedSeconds = fixture.getSecond() - startSecond;
    assertTrue(elapsedSeconds <= 60, "elapsedSeconds=" + elapsedSeconds);
  }

  @Test
  void disconnectsAPublisherOfPresentReportsThatHasNoSubscriber() {
    for (int count = 0; count < 12; count++) {
      battery.sendReport("[" + STATUS + "," + formatReading(0, fixture.getSecond() - 1, 1) + "]");
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }

    battery.expectPacket("DISCONNECT", 0x9C, "a status needs a subscription");
  }
}
