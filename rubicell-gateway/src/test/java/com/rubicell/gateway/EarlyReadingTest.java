package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import com.rubicell.consensus.EntryListener;
import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reading from a clock that is ahead must neither displace the true one nor be lost. */
class EarlyReadingTest {
  private static final int PERIOD_SECONDS = 300;

  private final GatewayFixture fixture = new GatewayFixture(/* shardCount= */ 1, PERIOD_SECONDS);
  private final long second = fixture.getSecond() + 12;

  /** The results of {@link #listJournaledEnergies} that are in early batches. */
  private final List<Integer> earlyEnergies = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"report, 12", "backlog, 0", "report, 42"})
  void journalsTheOnTimeValueOfASecond(String earlyTopic, int leadSeconds) {
    reportSecondTwice(earlyTopic, leadSeconds, "report", 0);

    assertEquals(0, fixture.gateway.getUploader().getStatistics().duplicateCount());
    assertEquals(List.of(3000), listJournaledEnergies());
  }

  @ParameterizedTest
  @CsvSource({"0", "200"})
  void journalsATrueValueThatArrivesAsBacklog(int delaySeconds) {
    reportSecondTwice("report", 12, "backlog", delaySeconds);

    assertEquals(List.of(3000), listJournaledEnergies());
  }

  @Test
  void journalsATrueValueThatArrivesAfterTheSeal() {
    reportSecondTwice("report", 12, "backlog", 2 * PERIOD_SECONDS);

    assertEquals(List.of(0, 3000), listJournaledEnergies());
    assertEquals(List.of(0), earlyEnergies);
  }

  private void reportSecondTwice(
      String earlyTopic, int leadSeconds, String onTimeTopic, int delaySeconds) {
    long earlySecond = fixture.getSecond() + 3 + leadSeconds;
    JsonClient beforeReboot = JsonClient.connectSubscriber(fixture, "battery:b1");
    beforeReboot.runSeconds(3);
    beforeReboot.sendBytes(
        beforeReboot.encodePublish("v1/json/" + earlyTopic, formatReading(0, earlySecond, 0)));
    beforeReboot.runSeconds(leadSeconds + 1);
    reportFromHub(delaySeconds);
    JsonClient afterReboot = JsonClient.connectPublisher(fixture, "battery:b1");

    afterReboot.sendBytes(
        afterReboot.encodePublish("v1/json/" + onTimeTopic, formatReading(0, earlySecond, 3000)));

    afterReboot.expectPacket("PUBACK", 0, "");
  }

  @Test
  void commitsEveryReadingOfABatteryThatStaysAhead() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    for (int offset = 0; offset < 40; offset++) {
      battery.sendReport(formatReading(0, second + offset, 3000));
      battery.runSeconds(1);
    }

    assertEquals(Collections.nCopies(40, 0), battery.takeReasonCodes());
    assertEquals(Collections.nCopies(40, 3000), listJournaledEnergies());
    assertEquals(40, earlyEnergies.size());
  }

  @Test
  void refusesAnEarlyReadingAboveTheRatingWithoutADisconnection() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    battery.sendReport(formatReading(0, second, 99_999));

    battery.runSeconds(17);
    assertEquals(List.of(0x83), battery.takeReasonCodes());
  }

  /** Settlement pays nothing for it. */
  @Test
  void keepsAnAcknowledgedEarlyReadingThatALaterFleetChangeMakesInvalid() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    battery.sendReport(formatReading(0, second, 3000));
    battery.runSeconds(1);

    fixture.importRows(
        new FleetImportPart.Row("b1", "north", new BatteryRating(1000, 1000, 13_500, "")));

    assertEquals(List.of(3000), listJournaledEnergies());
    assertEquals(List.of(0), battery.takeReasonCodes());
  }

  @Test
  void keepsTheFirstValueIfOnlyJournalTimeIsBehind() {
    fixture.getEnvironment(GatewayFixture.GATEWAY).setWallClockOffsetMillis(20_000);
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");
    battery.sendReport(formatReading(0, second, 3000));
    battery.runSeconds(1);
    assertEquals(List.of(0), battery.takeReasonCodes());
    battery.runSeconds(13);

    battery.sendReport(formatReading(0, second, 1));

    assertEquals(List.of(3000), listJournaledEnergies());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void acknowledgesAReadingWithALongLeadAtOnce(boolean readsReasonCodes, boolean isSubscribed) {
    var battery = new JsonClient(fixture, Optional.empty());
    battery.sendConnect("battery:b1", readsReasonCodes);
    battery.expectPacket("CONNACK", 0, "");
    if (isSubscribed) {
      battery.sendSubscribe();
    }

    battery.resendMessage("report", formatReading(0, second + 3600, 3000));

    battery.runSeconds(1);
    assertEquals(List.of(0), battery.takeReasonCodes());
    assertEquals(1, fixture.gateway.getUploader().getStatistics().committedCount());
  }

  /**
   * Waits for the seal of the present period, and returns the values of b1 in the reading batches.
   */
  private List<Integer> listJournaledEnergies() {
    List<Integer> energies = new ArrayList<>();
    var listener =
        new EntryListener() {
          @Override
          public void handleEntry(Entry entry) {
            var batch = new ReadingBatch();
            batch.decode(entry.payload(), fixture.settings.periodSeconds());
            for (int row = 0; row < batch.getReadingCount(); row++) {
              if (batch.getBatteryIndexes()[row] == 0) {
                energies.add(batch.getEnergyJoules()[row]);
                if (batch.isEarly()) {
                  earlyEnergies.add(batch.getEnergyJoules()[row]);
                }
              }
            }
          }

          @Override
          public void handleDeletedPrefix(long firstAvailableIndex) {
            fail("the journal starts at index " + firstAvailableIndex);
          }
        };
    new JournalSubscriber(fixture.simulation.startNode(NodeId.parse("settler-0")), fixture.settings)
        .subscribe(JournalIds.forShard(0), 1, Set.of(ReadingBatch.ENTRY_TYPE), listener);
    reportFromHub(PERIOD_SECONDS + 80);
    return energies;
  }

  private void reportFromHub(int secondCount) {
    JsonClient hub = JsonClient.connectSubscriber(fixture, "hub:h1");
    hub.sendAttachments("b2");
    for (int count = 0; count < secondCount; count++) {
      hub.runSeconds(1);
      hub.sendReport(formatReading("b2", fixture.getSecond() - 1, 1));
    }
  }
}
