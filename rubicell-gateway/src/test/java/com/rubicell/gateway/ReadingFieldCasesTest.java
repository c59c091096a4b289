package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.fail;

import com.rubicell.consensus.EntryListener;
import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.NodeId;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Faults that other metering systems have had, from the MQTT packets to the committed journal. */
class ReadingFieldCasesTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final int periodSeconds = fixture.settings.periodSeconds();

  private record Reading(long second, int joules) {
    String formatJson() {
      return "{'type':'reading','second':%s,'energy_j':%s,'instruction_index':0}"
          .formatted(second, joules);
    }
  }

  @Test
  void countsEachReadingOnceAcrossAReboot() {
    List<Reading> readings = createReadings(fixture.getSecond() - 110, 110);
    sendReport(
            connectBattery(/* bootId= */ 2, /* uptimeMillis= */ 100_000), readings.subList(0, 100))
        .expectPacket("PUBACK", 0, "");
    sendReport(
            connectBattery(/* bootId= */ 1, /* uptimeMillis= */ 10_000), readings.subList(100, 110))
        .expectPacket("PUBACK", 0, "");

    assertEquals(readings, readJournal());
  }

  @Test
  void keepsTheFirstValueWhenTheLinkDropsBeforeTheAcknowledgement() {
    List<Reading> readings = createReadings(fixture.getSecond() - 60, 60);
    JsonClient battery = sendReport(connectBattery(1, 60_000), readings);
    battery.sendPacket(MqttMessageBuilders.disconnect().build());
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertFalse(battery.isOpen());
    assertEquals(Optional.empty(), battery.findEvent("PUBACK"));

    var resentReadings = new ArrayList<>(readings);
    resentReadings.set(29, new Reading(readings.get(29).second(), 4999));
    sendReport(connectBattery(1, 61_000), resentReadings.reversed()).expectPacket("PUBACK", 0, "");

    assertEquals(readings, readJournal());
  }

  /** An entry holds one period, so equal seconds show that each half reached its own period. */
  @Test
  void dividesABacklogAtThePeriodBoundary() {
    long boundarySecond = (fixture.getSecond() - 600) / periodSeconds * periodSeconds;
    List<Reading> readings = createReadings(boundarySecond - 600, 1200);
    JsonClient battery = connectBattery(1, 1_200_000);
    battery.sendReport("{'type':'credit_request','reading_count':1200}");
    battery.expectPacket("PUBACK", 0, "");
    battery.awaitEvent("credit");
    battery.sendBytes(battery.encodePublish("v1/json/backlog", formatReadings(readings)));
    battery.expectPacket("PUBACK", 0, "");

    assertEquals(readings, readJournal());
  }

  private static List<Reading> createReadings(long firstSecond, int count) {
    return LongStream.range(0, count)
        .mapToObj(offset -> new Reading(firstSecond + offset, (int) offset))
        .toList();
  }

  private static String formatReadings(List<Reading> readings) {
    return readings.stream().map(Reading::formatJson).toList().toString();
  }

  private JsonClient connectBattery(long bootId, long uptimeMillis) {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    battery.sendReport(
        "{'type':'status','boot_id':%s,'uptime_ms':%s,'soc_wh':7000}"
            .formatted(bootId, uptimeMillis));
    battery.expectPacket("PUBACK", 0, "");
    return battery;
  }

  private static JsonClient sendReport(JsonClient battery, List<Reading> readings) {
    battery.sendReport(formatReadings(readings));
    return battery;
  }

  private List<Reading> readJournal() {
    var readings = new ArrayList<Reading>();
    var listener =
        new EntryListener() {
          @Override
          public void handleEntry(Entry entry) {
            var batch = new ReadingBatch();
            batch.decode(entry.payload(), periodSeconds);
            long startSecond = entry.header().period() * periodSeconds;
            for (int row = 0; row < batch.getReadingCount(); row++) {
              readings.add(
                  new Reading(
                      startSecond + batch.getSecondOffsets()[row], batch.getEnergyJoules()[row]));
            }
          }

          @Override
          public void handleDeletedPrefix(long firstAvailableIndex) {
            fail("the journal starts at index " + firstAvailableIndex);
          }
        };
    new JournalSubscriber(fixture.simulation.startNode(NodeId.parse("settler-0")), fixture.settings)
        .subscribe(JournalIds.forShard(0), 1, Set.of(ReadingBatch.ENTRY_TYPE), listener);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    readings.sort(Comparator.comparingLong(Reading::second));
    return readings;
  }
}
