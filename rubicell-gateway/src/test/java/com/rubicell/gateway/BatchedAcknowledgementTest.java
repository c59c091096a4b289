package com.rubicell.gateway;

import static com.rubicell.model.battery.StatusExtension.BATCHED_ACKNOWLEDGEMENT_FEATURE;
import static com.rubicell.model.battery.StatusExtension.CONTINUATION_FEATURE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchedAcknowledgementTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

  @Test
  void sendsThreeAcknowledgementsTogetherWithinFourSeconds() {
    assertEquals(List.of(0, 0, 3), sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 3));
  }

  @Test
  void acknowledgesEachSecondWithoutTheFeature() {
    assertEquals(List.of(1, 1, 1, 1), sendReports(CONTINUATION_FEATURE, 4));
  }

  @Test
  void releasesHeldAcknowledgementsWhenTheGatewayIsCutOff() {
    assertEquals(List.of(0), sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 1));
    fixture.simulation.getNetwork().isolateNodes(List.of(GatewayFixture.GATEWAY));
    fixture.simulation.runFor(Duration.ofMillis(600));
    assertEquals(1, takeAcknowledgements());
  }

  /** Reports 900 ms after each second, and returns the PUBACKs in the second after each report. */
  private List<Integer> sendReports(int features, int reportCount) {
    fixture.simulation.runFor(Duration.ofMillis(1900 - fixture.simulation.getTimeMillis() % 1000));
    List<Integer> acknowledgementCounts = new ArrayList<>();
    for (int index = 0; index < reportCount; index++) {
      battery.sendReport(
          """
          [{'type':'extended_status','boot_id':7,'uptime_ms':%d,'soc_wh':6000,
            'max_charge_w':5000,'max_discharge_w':5000,'features':%d},%s]
          """
              .formatted(
                  1000 * index, features, JsonClient.formatReading(0, fixture.getSecond() - 1, 0)));
      fixture.simulation.runFor(Duration.ofSeconds(1));
      acknowledgementCounts.add(takeAcknowledgements());
    }
    return acknowledgementCounts;
  }

  private int takeAcknowledgements() {
    int count = 0;
    for (; battery.findEvent("PUBACK").isPresent(); count++) {
      battery.expectPacket("PUBACK", 0, "");
    }
    return count;
  }
}
