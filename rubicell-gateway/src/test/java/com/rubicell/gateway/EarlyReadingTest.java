package com.rubicell.gateway;

import static com.rubicell.gateway.JsonClient.formatReading;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.testkit.KnownIssue;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reading from a clock that is ahead must neither displace the true one nor be lost. */
class EarlyReadingTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final long second = fixture.getSecond() + 12;

  @ParameterizedTest
  @ValueSource(strings = {"report", "backlog"})
  void commitsTheOnTimeReadingOfASecondFirst(String topicKind) {
    JsonClient beforeReboot = JsonClient.connectPublisher(fixture, "battery:b1");
    beforeReboot.runSeconds(topicKind.equals("backlog") ? 12 : 0);
    beforeReboot.sendBytes(
        beforeReboot.encodePublish("v1/json/" + topicKind, formatReading(0, second, 0)));
    beforeReboot.runSeconds((int) (second + 1 - fixture.getSecond()));
    JsonClient afterReboot = JsonClient.connectPublisher(fixture, "battery:b1");

    afterReboot.sendReport(formatReading(0, second, 3000));

    afterReboot.expectPacket("PUBACK", 0, "");
    assertEquals(1, countCommittedReadings());
    assertEquals(0, fixture.gateway.getUploader().getStatistics().duplicateCount());
  }

  @Test
  void commitsEveryReadingOfABatteryThatStaysAhead() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    for (int offset = 0; offset < 40; offset++) {
      battery.sendReport(formatReading(0, second + offset, 3000));
      battery.runSeconds(1);
    }

    battery.runSeconds(16);
    assertEquals(Collections.nCopies(40, 0), battery.takeReasonCodes());
    assertEquals(40, countCommittedReadings());
  }

  @Test
  void tellsAClientThatReadsReasonCodesToKeepAnEarlyReading() {
    JsonClient battery = JsonClient.connectReasonCodeReader(fixture, "battery:b1");

    battery.sendReport(formatReading(0, second, 3000));

    battery.expectPacket("PUBACK", 0x97, "ahead");
    assertEquals(0, countCommittedReadings());
  }

  @Test
  void refusesAnEarlyReadingAboveTheRatingWithoutADisconnection() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

    battery.sendReport(formatReading(0, second, 99_999));

    battery.runSeconds(17);
    assertEquals(List.of(0x83), battery.takeReasonCodes());
  }

  @Test
  void holdsNoReadingThatIsAheadOnlyOfAJournalTimeThatIsBehind() {
    fixture.getEnvironment(GatewayFixture.GATEWAY).setWallClockOffsetMillis(600_000);
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

    battery.sendReport(formatReading(0, fixture.getSecond() + 599, 3000));

    battery.runSeconds(1);
    assertEquals(List.of(0), battery.takeReasonCodes());
  }

  @Test
  void commitsReadingsWithALongLeadOnlyOnceTheyFillPahosWindow() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    for (int offset = 0; offset < 20; offset++) {
      assertEquals(0, countCommittedReadings());
      battery.sendReport(formatReading(0, second + 3600 + offset, 3000));
      battery.runSeconds(1);
    }

    battery.runSeconds(3);
    assertEquals(Collections.nCopies(20, 0), battery.takeReasonCodes());
    assertEquals(20, countCommittedReadings());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAReadingWithALongLeadIfItsClientWaitsForThePuback(boolean isSubscribed) {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");
    if (isSubscribed) {
      battery.sendSubscribe();
    }

    battery.resendMessage("report", formatReading(0, second + 3600, 3000));

    battery.runSeconds(8);
    assertEquals(List.of(0), battery.takeReasonCodes());
    assertEquals(1, countCommittedReadings());
  }

  @Test
  void returnsAResendWithALongLeadAtOnceToAnUnsubscribedReaderOfReasonCodes() {
    var battery = new JsonClient(fixture, Optional.empty());
    battery.sendConnect("battery:b1", /* readsReasonCodes= */ true);
    battery.expectPacket("CONNACK", 0, "");

    battery.resendMessage("report", formatReading(0, second + 3600, 3000));

    battery.runSeconds(1);
    assertEquals(List.of(0x97), battery.takeReasonCodes());
  }

  @Test
  void commitsTheOnTimeReadingAfterAnEarlyOneHasBlockedItsClient() {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    battery.sendReport(formatReading(0, second + 30, 0));
    battery.runSeconds((int) (second + 31 - fixture.getSecond()));
    long initialCount = countCommittedReadings();

    battery.sendReport(formatReading(0, second + 30, 3000));

    battery.runSeconds(1);
    KnownIssue.expectFailure(
        "an early reading that blocks its client is committed, and displaces the on-time value",
        () -> assertEquals(List.of(0L, 1L), List.of(initialCount, countCommittedReadings())));
  }

  private long countCommittedReadings() {
    return fixture.gateway.getUploader().getStatistics().committedCount();
  }
}
