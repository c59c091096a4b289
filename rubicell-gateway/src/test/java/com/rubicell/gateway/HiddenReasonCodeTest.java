package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub that may take every PUBACK for success must get none for a reading that it has to keep. */
class HiddenReasonCodeTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final String reading = formatReading("b9", fixture.getSecond(), 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disconnectsAHubThatSendsNothingAfterAReadingOfAnUnknownBattery(boolean hasPublished) {
    fixture.cutOffQuarantine();
    JsonClient hub = connectHub("publisher");
    if (hasPublished) {
      hub.sendReport("{'type':'attach','slot':1,'battery_id':'b2'}");
      hub.expectPacket("PUBACK", 0, "");
    }
    hub.sendReport(reading);
    hub.runSeconds(35);
    hub.expectPacket("DISCONNECT", 0x87, "b9 is not enrolled");
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @ParameterizedTest
  @ValueSource(strings = {"mqttjs_0123abcd", "publisher", ""})
  void infersNothingFromAClientIdOrAResend(String clientId) {
    fixture.cutOffQuarantine();
    JsonClient hub = connectHub(clientId);

    hub.resendMessage("report", reading);
    hub.resendMessage("report", "[" + reading + ",7]");

    hub.runSeconds(20);
    assertTrue(hub.isOpen());
    assertEquals(List.of(), hub.takeReasonCodes());
  }

  @Test
  void answersWithheldAndLaterMessagesOnceAStatusAsksForReasonCodes() {
    fixture.cutOffQuarantine();
    JsonClient hub = connectHub("publisher");
    hub.resendMessage("report", reading);
    hub.resendMessage("report", "[" + reading + ",7]");
    hub.sendSubscribe();
    hub.runSeconds(7);

    hub.sendReport(
        "{'type':'extended_status','boot_id':7,'uptime_ms':1,'soc_wh':1,"
            + "'max_charge_w':1,'max_discharge_w':1,'features':8}");
    hub.sendReport(reading);

    hub.runSeconds(3);
    assertEquals(List.of(0x99, 0, 0x87, 0x87), hub.takeReasonCodes());
  }

  @Test
  void disconnectsAHubWithTooManyWithheldInvalidMessages() {
    JsonClient hub = connectHub("publisher");
    hub.sendSubscribe();
    for (int count = 0; count < 4096 + 256; count++) {
      hub.sendReport("[" + reading + ",7]");
    }
    assertTrue(hub.isOpen());

    hub.sendReport("[" + reading + ",7]");

    hub.expectPacket("DISCONNECT", 0x93, "unacknowledged messages");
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

  /** Connects without Request Problem Information. */
  private JsonClient connectHub(String clientId) {
    var client = new JsonClient(fixture, Optional.empty());
    client.sendPacket(JsonClient.createConnect("hub:h1").clientId(clientId).build());
    client.expectPacket("CONNACK", 0, "");
    return client;
  }
}
