package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A battery connects again while the gateway still holds its previous, dead connection. */
class ReconnectionTest {
  private static final int PERIOD_SECONDS = 30;

  private final GatewayFixture fixture = new GatewayFixture(1, PERIOD_SECONDS);
  private JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
  private JsonNode setpoint;

  @BeforeEach
  void followSetpoint() {
    reportForSeconds(2);
    assertInstanceOf(DispatchReply.Accepted.class, fixture.dispatchPower(3000));
    setpoint = battery.awaitEvent("setpoint");
    battery.sendReport(
        "{'type':'confirmation','boot_id':7,'setpoint_index':%s,'deadline_ms':%s,'result':'applied'}"
            .formatted(setpoint.get("setpoint_index"), setpoint.get("apply_by_ms")));
    reportForSeconds(1);
  }

  @Test
  void continuationThatWasLostWithItsConnectionIsUnconfirmed() {
    fixture.dispatchPower(3000);
    battery.awaitEvent("continuation");
    fixture.simulation.runFor(Duration.ofSeconds(1));

    battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    reportForSeconds(3);

    var events =
        fixture.sendQuery(
            new DispatchRequest.ListEvents(Optional.of(0L), 100), DispatchReply.Events.class);
    assertEquals(
        0, events.events().stream().mapToLong(event -> event.delivery().continued()).sum());
    assertEquals(3000, battery.awaitEvent("setpoint").at("/profile/0/power_w").asInt());
  }

  @Test
  void revocationThatWasLostWithItsConnectionIsRepeated() {
    fixture.importRows(
        new FleetImportPart.Row("b1", "south", new BatteryRating(5000, 5000, 13_500, "")));
    for (int second = 0; second <= PERIOD_SECONDS && !hasRevocation(); second++) {
      reportForSeconds(1);
    }

    battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    reportForSeconds(2);

    assertTrue(hasRevocation());
  }

  private boolean hasRevocation() {
    boolean isFound = false;
    while (battery.findEvent("renewal").isPresent()) {
      JsonNode renewal = battery.awaitEvent("renewal");
      isFound |=
          renewal.get("setpoint_index").equals(setpoint.get("setpoint_index"))
              && renewal.get("hold_until_ms").asLong() == 0;
    }
    return isFound;
  }

  /** Answers each probe at once, so that the link stays fast. */
  private void reportForSeconds(int secondCount) {
    for (int count = 0; count < secondCount; count++) {
      long uptimeMillis = fixture.simulation.getElapsedNanos() / 1_000_000;
      battery.sendReport(
          ("{'type':'extended_status','boot_id':7,'uptime_ms':%d,'soc_wh':7000,"
                  + "'max_charge_w':5000,'max_discharge_w':5000,'features':1}")
              .formatted(uptimeMillis));
      battery.sendReport(
          "{'type':'confirmation','boot_id':7,'setpoint_index':0,'deadline_ms':%d,'result':'expired'}"
              .formatted(uptimeMillis - 2));
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
  }
}
