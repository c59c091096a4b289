package com.rubicell.gateway;

import static com.rubicell.model.battery.StatusExtension.BATCHED_ACKNOWLEDGEMENT_FEATURE;
import static com.rubicell.model.battery.StatusExtension.CONTINUATION_FEATURE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchedAcknowledgementTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
  private boolean answersProbes;
  private int renewalCount;
  private int phaseMillis = 900;

  @Test
  void sendsThreeAcknowledgementsTogetherWithinFourSeconds() {
    assertEquals(List.of(0, 0, 3), sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 3));
  }

  /** The client would otherwise send a PINGREQ, which costs a read and a write. */
  @Test
  void writesEveryThreeSecondsToABatteryThatReportsEarly() {
    phaseMillis = 300;
    answersProbes = true;
    sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 66);
    int previousWriteCount = battery.getGatewayWriteCount();

    sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 24);

    assertEquals(8, battery.getGatewayWriteCount() - previousWriteCount);
  }

  @Test
  void acknowledgesEachSecondWithoutTheFeature() {
    assertEquals(List.of(1, 1, 1, 1), sendReports(CONTINUATION_FEATURE, 4));
  }

  @Test
  void pairsTheAcknowledgementsOfEarlyReportsWithoutTheFeature() {
    phaseMillis = 600;
    assertEquals(List.of(0, 2, 0, 2, 0), sendReports(CONTINUATION_FEATURE, 5));
  }

  @Test
  void acknowledgesWithin1900MillisecondsWithoutTheFeature() {
    phaseMillis = 600;
    sendReports(CONTINUATION_FEATURE, 1);
    fixture.simulation.runFor(Duration.ofMillis(300));
    assertEquals(1, takeAcknowledgements());
  }

  @Test
  void releasesHeldAcknowledgementsWhenTheGatewayIsCutOff() {
    assertEquals(List.of(0), sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 1));
    fixture.simulation.getNetwork().isolateNodes(List.of(GatewayFixture.GATEWAY));
    fixture.simulation.runFor(Duration.ofMillis(600));
    assertEquals(1, takeAcknowledgements());
  }

  @Test
  void leaseRenewalsAddNoWrite() {
    answersProbes = true;
    // No probe or time record is due for 30 s after this.
    sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 66);
    fixture.dispatchPower(3000);
    sendConfirmation(battery.awaitEvent("setpoint"), "apply_by_ms", "applied");
    sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 6);
    renewalCount = 0;
    int previousWriteCount = battery.getGatewayWriteCount();

    sendReports(BATCHED_ACKNOWLEDGEMENT_FEATURE, 24);

    assertEquals(8, battery.getGatewayWriteCount() - previousWriteCount);
    assertEquals(8, renewalCount);
  }

  private void answerProbes() {
    while (answersProbes && battery.findEvent("renewal").isPresent()) {
      JsonNode renewal = battery.awaitEvent("renewal");
      if (renewal.get("setpoint_index").asLong() == 0) {
        sendConfirmation(renewal, "hold_until_ms", "expired");
      } else {
        renewalCount++;
      }
    }
  }

  private void sendConfirmation(JsonNode command, String deadlineKey, String result) {
    battery.sendReport(
        "{'type':'confirmation','boot_id':7,'setpoint_index':%s,'deadline_ms':%s,'result':'%s'}"
            .formatted(command.get("setpoint_index"), command.get(deadlineKey), result));
  }

  /**
   * Reports at the phase of each second, and returns the PUBACKs in the second after each report.
   */
  private List<Integer> sendReports(int features, int reportCount) {
    fixture.simulation.runFor(
        Duration.ofMillis((1000 + phaseMillis - fixture.simulation.getTimeMillis() % 1000) % 1000));
    List<Integer> acknowledgementCounts = new ArrayList<>();
    for (int index = 0; index < reportCount; index++) {
      battery.sendReport(
          """
          [{'type':'extended_status','boot_id':7,'uptime_ms':%d,'soc_wh':6000,
            'max_charge_w':5000,'max_discharge_w':5000,'features':%d},%s]
          """
              .formatted(
                  fixture.simulation.getElapsedNanos() / 1_000_000,
                  features,
                  JsonClient.formatReading(0, fixture.getSecond() - 1, 0)));
      fixture.simulation.runFor(Duration.ofMillis(1));
      answerProbes();
      fixture.simulation.runFor(Duration.ofMillis(999));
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
