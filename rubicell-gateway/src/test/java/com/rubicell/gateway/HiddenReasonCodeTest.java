package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub that may take every PUBACK for success must get none for a reading that it has to keep. */
class HiddenReasonCodeTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final String reading = formatReading(7, fixture.getSecond(), 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disconnectsAHubThatSendsNothingAfterAnUnattachedReading(boolean hasPublished) {
    JsonClient hub = connectHub("publisher");
    if (hasPublished) {
      hub.sendReport("{'type':'attach','slot':1,'battery_id':'b2'}");
      hub.expectPacket("PUBACK", 0, "");
    }
    assertUnattachedReadingIsWithheld(hub);
  }

  @Test
  void answersMqttJsOnlyUntilItSubscribes() {
    JsonClient hub = connectHub("mqttjs_0123abcd");
    for (int count = 0; count < 2; count++) {
      hub.resendMessage("report", reading);
      hub.expectPacket("PUBACK", 0x87, "not attached");
    }
    hub.sendSubscribe();
    assertUnattachedReadingIsWithheld(hub);
  }

  /** MQTT.js sends no attachment until its resends are answered. */
  @Test
  void answersABlockedHubWithItsOwnClientIdWhoseSlotsAreUnknown() {
    JsonClient hub = connectHub("publisher");
    hub.resendMessage("report", reading);
    hub.answerProbe(/* writesReasonCode= */ true);
    hub.runSeconds(2);
    assertEquals(List.of(0x87), hub.takeReasonCodes());

    hub.resendMessage("report", reading);
    hub.runSeconds(1);
    assertEquals(List.of(0x87), hub.takeReasonCodes());
  }

  @Test
  void withholdsTheAnswerFromAHubThatAnswersTheProbeAsPaho() {
    JsonClient hub = connectHub("publisher");
    hub.resendMessage("report", reading);
    hub.answerProbe(/* writesReasonCode= */ false);
    hub.runSeconds(20);
    assertTrue(hub.isOpen());
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @Test
  void disconnectsAfterAnInvalidRecordBesideAValidReading() {
    JsonClient hub = connectHub("publisher");
    hub.sendReport("[" + reading + ",{'type':'reading'}]");
    hub.expectPacket("DISCONNECT", 0x99, "record 2");
  }

  @Test
  void disconnectsAfterAReadingOnAWrongTopic() {
    JsonClient hub = connectHub("publisher");
    hub.sendBytes(hub.encodePublish("v1/json/reports", reading));
    hub.expectPacket("DISCONNECT", 0x90, "v1/json/reports");
  }

  @ParameterizedTest
  @ValueSource(strings = {"report", "diagnostics"})
  void keepsASubscriberConnectedAfterAnInvalidMessage(String topicKind) {
    JsonClient hub = connectHub("publisher");
    hub.resendMessage(topicKind, "[" + reading + ",7]");
    hub.sendSubscribe();

    hub.sendBytes(hub.encodePublish("v1/json/" + topicKind, "[" + reading + ",7]"));
    hub.sendBytes(hub.encodePublish("v1/json/" + topicKind, "{'type':'status','volts':48}"));

    hub.runSeconds(8);
    assertTrue(hub.isOpen());
    assertEquals(List.of(topicKind.equals("report") ? 0x99 : 0x90), hub.takeReasonCodes());
    hub.awaitEvent("error");
    hub.awaitEvent("error");
  }

  @ParameterizedTest
  @CsvSource({"hub:h1, report, 0x99", "hub:h1, reports, 0x90", "battery:b1, report, 0x99"})
  void answersAnInvalidResendOfMqttJs(String identity, String topicKind, int expectedCode) {
    JsonClient client = connectClient(identity, "mqttjs_0123abcd");

    client.resendMessage(topicKind, "[" + reading + ",7]");

    client.runSeconds(1);
    assertEquals(List.of(expectedCode), client.takeReasonCodes());
  }

  @ParameterizedTest
  @CsvSource({"hub:h1, true", "hub:h1, false", "battery:b1, true", "battery:b1, false"})
  void answersAnInvalidResendOnlyIfTheProbeFindsMqttJs(String identity, boolean writesReasonCode) {
    JsonClient client = connectClient(identity, "publisher");
    client.resendMessage("report", "[" + reading + ",7]");

    client.answerProbe(writesReasonCode);

    client.runSeconds(12);
    assertEquals(writesReasonCode ? List.of(0x99) : List.of(), client.takeReasonCodes());
  }

  private JsonClient connectHub(String clientId) {
    return connectClient("hub:h1", clientId);
  }

  /** Connects without Request Problem Information. */
  private JsonClient connectClient(String identity, String clientId) {
    var client = new JsonClient(fixture, Optional.empty());
    client.sendPacket(JsonClient.createConnect(identity).clientId(clientId).build());
    client.expectPacket("CONNACK", 0, "");
    return client;
  }

  private void assertUnattachedReadingIsWithheld(JsonClient hub) {
    hub.sendReport(reading);
    hub.runSeconds(35);
    hub.expectPacket("DISCONNECT", 0x87, "not attached");
    assertEquals(List.of(), hub.takeReasonCodes());
  }
}
