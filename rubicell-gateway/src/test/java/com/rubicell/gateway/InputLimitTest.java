package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReadings;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The input limits must not keep a battery from uploading its readings. */
class InputLimitTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final long endSecond = fixture.getSecond() - 9;
  private final JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

  @Test
  void acknowledgesAFullWindowOfResentBacklog() {
    for (int count = 0; count < 20; count++) {
      battery.resendMessage("backlog", formatReadings("b1", endSecond, 2000));
    }

    battery.runSeconds(12);
    assertEquals(Collections.nCopies(20, 0), battery.takeReasonCodes());
    assertTrue(battery.isOpen());
  }

  @ParameterizedTest
  @CsvSource({"true, 2000", "false, 1"})
  void doesNotChargeBacklogUnderCredit(boolean hasTwoConnections, int readingsPerMessage) {
    JsonClient publisher =
        hasTwoConnections ? JsonClient.connectPublisher(fixture, "battery:b1") : battery;

    for (int creditCount = 0; creditCount < 5; creditCount++) {
      publisher.sendReport("{'type':'credit_request','reading_count':2000}");
      battery.awaitEvent("credit");
      for (int count = 0; count < 2000; count += readingsPerMessage) {
        publisher.sendBytes(
            publisher.encodePublish(
                "v1/json/backlog", formatReadings("b1", endSecond, readingsPerMessage)));
        fixture.simulation.runFor(Duration.ofMillis(1));
      }
    }

    publisher.runSeconds(12);
    assertTrue(publisher.isOpen());
    assertEquals(10_000, fixture.gateway.getUploader().getStatistics().committedCount());
  }

  /** Paho sends its whole queue after CONNACK, whatever the gateway's Receive Maximum. */
  @ParameterizedTest
  @CsvSource({"10, 2000, 2, 0x96", "3000, 1, 256, 0x93"})
  void acknowledgesTheMessagesThatItTookBeforeItEnforcesALimit(
      int messageCount, int readingsPerMessage, int minAcknowledgedCount, int expectedCode) {
    for (int count = 0; count < messageCount; count++) {
      battery.sendBytes(
          battery.encodePublish(
              "v1/json/backlog", formatReadings("b1", endSecond, readingsPerMessage)));
    }

    battery.expectPacket("DISCONNECT", expectedCode, "");
    int acknowledgedCount = battery.takeReasonCodes().size();
    assertTrue(acknowledgedCount >= minAcknowledgedCount, "acknowledgedCount=" + acknowledgedCount);
    assertEquals(
        (long) acknowledgedCount * readingsPerMessage,
        fixture.gateway.getUploader().getStatistics().committedCount());
  }

  @ParameterizedTest
  @CsvSource({"battery:b1, b1", "hub:h1, b2"})
  void reducesTheCreditOfAClientWhoseLinkIsTooNarrowForIt(String identity, String batteryId) {
    JsonClient client = JsonClient.connectSubscriber(fixture, identity);
    assertEquals(2000, requestCredit(client));
    fixture.simulation.runFor(Duration.ofSeconds(6));
    client.disconnect();

    client = JsonClient.connectSubscriber(fixture, identity);

    for (int expectedCount : new int[] {125, 250, 500, 1000, 2000}) {
      assertEquals(expectedCount, requestCredit(client));
      client.sendBytes(
          client.encodePublish(
              "v1/json/backlog", formatReadings(batteryId, endSecond, expectedCount)));
    }
  }

  @Test
  void raisesAReducedCreditThatIsUsedSlowlyButInTime() {
    requestCredit(battery);
    battery.runSeconds(4);
    assertEquals(125, requestCredit(battery));
    battery.runSeconds(2);

    battery.sendBytes(
        battery.encodePublish("v1/json/backlog", formatReadings("b1", endSecond, 125)));

    assertTrue(requestCredit(battery) > 150);
  }

  @Test
  void reducesACreditOnlyToThePartThatArrivedInTime() {
    requestCredit(battery);
    battery.sendBytes(
        battery.encodePublish("v1/json/backlog", formatReadings("b1", endSecond, 1000)));

    battery.runSeconds(4);

    assertEquals(1000, requestCredit(battery));
  }

  private static int requestCredit(JsonClient client) {
    client.sendReport("{'type':'credit_request','reading_count':2000}");
    return client.awaitEvent("credit").get("reading_count").asInt();
  }

  @Test
  void chargesAttachmentsAlthoughEachIsAnswered() {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    String attachments =
        IntStream.range(0, 4000)
            .mapToObj("{'type':'attach','slot':%d,'battery_id':'unknown'}"::formatted)
            .toList()
            .toString();

    for (int count = 0; count < 60 && hub.isOpen(); count++) {
      hub.sendReport(attachments);
      fixture.simulation.runFor(Duration.ofMillis(100));
    }

    assertFalse(hub.isOpen());
    hub.expectPacket("DISCONNECT", 0x96, "");
  }

  @Test
  void chargesResendsBeyondOneWindow() {
    for (int count = 0; count < 1500; count++) {
      battery.resendMessage("backlog", formatReadings("b1", endSecond, 1));
      fixture.simulation.runFor(Duration.ofMillis(1));
    }

    battery.expectPacket("DISCONNECT", 0x96, "");
  }
}
