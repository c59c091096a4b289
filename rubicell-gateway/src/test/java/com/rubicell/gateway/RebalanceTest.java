package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.ShardRebalance;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Battery b3 is enrolled in shard 1, and a rebalance moves it to shard 0. */
class RebalanceTest {
  private final GatewayFixture fixture =
      new GatewayFixture(/* shardCount= */ 2, /* periodSeconds= */ 60);
  private final long formerSecond = fixture.getSecond() - 1;
  private final JsonClient battery = JsonClient.connectReasonCodeReader(fixture, "battery:b3");

  @BeforeEach
  void moveBattery() {
    battery.sendReport(formatReading(0, formerSecond, 1));
    battery.expectPacket("PUBACK", 0, "");
    fixture.importRows(
        IntStream.range(5, 9)
            .mapToObj(number -> GatewayFixture.createRow("b" + number, ""))
            .toArray(FleetImportPart.Row[]::new));
    fixture.appendEntry(ShardRebalance.createProposal("administrator:test"));
    for (int second = 0; second < 65; second++) {
      battery.sendReport("{'type':'credit_request','reading_count':0}");
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
    battery.takeReasonCodes();
  }

  @Test
  void dropsALateCopyInTheFormerShard() {
    battery.sendBytes(battery.encodePublish("v1/json/backlog", formatReading(0, formerSecond, 2)));

    battery.expectPacket("PUBACK", 0, "");
    assertEquals(1, fixture.gateway.getUploader().getStatistics().duplicateCount());
  }

  @Test
  void withholdsOnlyTheFormerShardsCreditWhileItIsDown() {
    fixture.pauseNodes(fixture.settings.getMeteringReplicas(1));
    battery.sendReport(formatReading(0, fixture.getSecond() - 1, 1));
    battery.expectPacket("PUBACK", 0, "");
    requestCredit();
    battery.awaitEvent("credit");
    battery.sendBytes(
        battery.encodePublish("v1/json/backlog", formatReading(0, formerSecond - 1, 1)));
    battery.runSeconds(4);

    requestCredit();
    battery.runSeconds(1);

    assertTrue(battery.findEvent("credit").isEmpty());
    fixture.resumeNodes(fixture.settings.getMeteringReplicas(1));
    battery.awaitEvent("credit");
  }

  private void requestCredit() {
    battery.sendReport("{'type':'credit_request','reading_count':100}");
  }
}
