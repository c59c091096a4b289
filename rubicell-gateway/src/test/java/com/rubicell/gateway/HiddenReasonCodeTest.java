package com.rubicell.gateway;

import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A hub that may take every PUBACK for success must get none for a reading that it has to keep. */
class HiddenReasonCodeTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void disconnectsAHubThatHasPublishedBefore() {
    JsonClient hub = connectHub();
    hub.sendReport("{'type':'attach','slot':1,'battery_id':'b2'}");
    hub.expectPacket("PUBACK", 0, "");
    assertAnswerToUnattachedReading("DISCONNECT", hub);
  }

  @Test
  void answersAHubThatIsBlockedOnItsResendsOnlyUntilItSubscribes() {
    JsonClient hub = connectHub();
    assertAnswerToUnattachedReading("PUBACK", hub);
    assertAnswerToUnattachedReading("PUBACK", hub);
    hub.sendSubscribe();
    hub.awaitEvent("time");
    assertAnswerToUnattachedReading("DISCONNECT", hub);
  }

  @Test
  void disconnectsAfterAnInvalidRecordBesideAValidReading() {
    JsonClient hub = connectHub();
    hub.sendReport(
        "["
            + JsonClient.formatReading(1, fixture.simulation.getTimeMillis() / 1000, 1)
            + ",{'type':'reading'}]");
    hub.expectPacket("DISCONNECT", 0x99, "record 2");
  }

  @Test
  void disconnectsAfterAReadingOnAWrongTopic() {
    JsonClient hub = connectHub();
    hub.sendBytes(hub.encodePublish("v1/json/reports", JsonClient.formatReading(1, 1, 1)));
    hub.expectPacket("DISCONNECT", 0x90, "v1/json/reports");
  }

  /** Connects with a client id, and without Request Problem Information. */
  private JsonClient connectHub() {
    var hub = new JsonClient(fixture, Optional.empty());
    hub.sendPacket(JsonClient.createConnect("hub:h1").clientId("publisher").build());
    hub.expectPacket("CONNACK", 0, "");
    return hub;
  }

  private void assertAnswerToUnattachedReading(String expectedType, JsonClient hub) {
    hub.sendReport(JsonClient.formatReading(7, fixture.simulation.getTimeMillis() / 1000, 1));
    hub.expectPacket(expectedType, 0x87, "not attached");
  }
}
