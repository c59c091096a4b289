package com.rubicell.settlement.market;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements of one region, whose ten batteries export a given power. */
class LikeDayBaselinesTest implements LikeDayBaselines.Statements {
  private static final long EXPECTED_COUNT = 18_000;
  private static final long LATEST_SEAL = 100;

  private final Map<Long, List<byte[]>> revisionsByPeriod = new HashMap<>();

  @Override
  public int countRevisions(long period) {
    return revisionsByPeriod.getOrDefault(period, List.of()).size();
  }

  @Override
  public byte[] readStatement(long period, int revision) {
    return revisionsByPeriod.getOrDefault(period, List.of()).get(revision);
  }

  /** 11 January 2027 is a Monday. */
  @ParameterizedTest
  @CsvSource({"2027-01-12T17:00, 7400, 6", "2027-01-16T17:00, 6000, 5"})
  void averagesTheLastFiveLikeDays(String time, long expectedWatts, int expectedSourceCount)
      throws IOException {
    for (int day = 1; day <= 11; day++) {
      publishRevision("2027-01-%02dT17:00".formatted(day), 1, createRegion(1000L * day, 100, 0));
    }

    DerivedBaseline derived = deriveBaseline("2027-01-11T20:00", time, EXPECTED_COUNT);

    assertEquals(List.of(new DerivedBaseline.Level(1, expectedWatts)), derived.regions());
    assertEquals(expectedSourceCount, derived.sources().size());
  }

  @Test
  void omitsUnusableDaysAndScalesToThePresentFleet() throws IOException {
    var backdated = new Statement.Energy(9000, 0, 9000, 0, 9000L);
    publishRevision(
        "2027-01-05T17:00",
        1,
        new Statement.Region(
            "north", EXPECTED_COUNT, EXPECTED_COUNT, backdated, 0, null, null, null, null));
    publishRevision("2027-01-06T17:00", 1, createRegion(1000, 90, 0));
    publishRevision("2027-01-07T17:00", 1, createRegion(9000, 89, 0));
    publishRevision("2027-01-08T17:00", 1, createRegion(9000, 100, 1));

    DerivedBaseline derived =
        deriveBaseline("2027-01-11T12:00", "2027-01-11T17:00", 3 * EXPECTED_COUNT);

    assertEquals(List.of(new DerivedBaseline.Level(1, 3000)), derived.regions());
    assertEquals(5, derived.sources().size());
  }

  /**
   * Homes of 1,000 W in all have a like day that lacks a tenth of its readings. Those batteries are
   * switched off unless the latest period has their readings.
   */
  @ParameterizedTest
  @CsvSource({
    "like-days/2, 100, 1000",
    "like-days/2, 95, 950",
    "like-days/2, 90, 900",
    "like-days/2, 50, 900",
    "like-days/1, 100, 900"
  })
  void scalesADayToItsMissingReadings(String method, int latestPercent, long expectedWatts)
      throws IOException {
    publishRevision("2027-01-08T17:00", 1, createRegion(900, 90, 0));
    publishRevision("2027-01-11T12:00", LATEST_SEAL, createRegion(0, latestPercent, 0));

    DerivedBaseline derived =
        new LikeDayBaselines(this, parsePeriod("2027-01-11T12:00"), method)
            .deriveBaseline(
                "administrator:test", parsePeriod("2027-01-11T17:00"), List.of("north"));

    assertEquals(method, derived.method());
    assertEquals(List.of(new DerivedBaseline.Level(0, expectedWatts)), derived.regions());
  }

  @Test
  void ignoresRevisionsAfterTheLatestSeal() throws IOException {
    publishRevision("2027-01-08T17:00", 1, createRegion(1000, 100, 0));
    publishRevision("2027-01-08T17:00", LATEST_SEAL, createRegion(2000, 100, 0));
    publishRevision("2027-01-08T17:00", LATEST_SEAL + 1, createRegion(3000, 100, 0));

    DerivedBaseline derived =
        deriveBaseline("2027-01-11T12:00", "2027-01-11T17:00", EXPECTED_COUNT);

    assertEquals(List.of(new DerivedBaseline.Level(1, 2000)), derived.regions());
    assertEquals(1, derived.sources().getLast().revision());
  }

  /** The clocks change on 28 March and 31 October. */
  @ParameterizedTest
  @CsvSource({"2027-03-26T17:00, 2027-03-29T16:00", "2027-10-29T16:00, 2027-11-01T17:00"})
  void followsLondonTime(String likeTime, String time) throws IOException {
    publishRevision(likeTime, 1, createRegion(1000, 100, 0));

    DerivedBaseline derived =
        deriveBaseline(time.replaceAll("T.*", "T00:00"), time, EXPECTED_COUNT);

    assertEquals(List.of(new DerivedBaseline.Level(1, 1000)), derived.regions());
  }

  @ParameterizedTest
  @CsvSource({"2026-12-07T17:00, 1", "2026-12-04T17:00, 0"})
  void looksBack35Days(String likeTime, int expectedCount) throws IOException {
    publishRevision(likeTime, 1, createRegion(1000, 100, 0));

    DerivedBaseline derived =
        deriveBaseline("2027-01-11T12:00", "2027-01-11T17:00", EXPECTED_COUNT);

    assertEquals(expectedCount, derived.regions().size());
  }

  private DerivedBaseline deriveBaseline(String latestTime, String time, long expectedCount)
      throws IOException {
    var energy = new Statement.Energy(0, 0, 0, 0, 0L);
    publishRevision(
        latestTime,
        LATEST_SEAL,
        new Statement.Region("north", 0, expectedCount, energy, 0, null, null, null, null));
    return new LikeDayBaselines(this, parsePeriod(latestTime))
        .deriveBaseline("administrator:test", parsePeriod(time), List.of("new", "north"));
  }

  private static Statement.Region createRegion(long watts, int percent, long attributedJoules) {
    long joules = 1800 * watts;
    return new Statement.Region(
        "north",
        EXPECTED_COUNT * percent / 100,
        EXPECTED_COUNT,
        new Statement.Energy(joules, attributedJoules, joules - attributedJoules, 0, 0L),
        0,
        null,
        null,
        null,
        null);
  }

  private void publishRevision(String time, long sealNumber, Statement.Region region) {
    long period = parsePeriod(time);
    var statement =
        new Statement(
            Statement.FORMATS.getLast(),
            "test",
            period,
            "",
            1800,
            "",
            1,
            countRevisions(period),
            new Statement.RulesetReference("", Digest.ZERO),
            new Statement.SealReference(sealNumber, Digest.ZERO),
            List.of(),
            Digest.ZERO,
            new Statement.Readings(0, 0, 0, 0),
            region.energy(),
            Digest.ZERO,
            List.of(region),
            0,
            null,
            null);
    revisionsByPeriod
        .computeIfAbsent(period, _ -> new ArrayList<>())
        .add(statement.toCanonicalJson());
  }

  private static long parsePeriod(String time) {
    return Instant.parse(time + ":00Z").getEpochSecond() / 1800;
  }
}
