package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.column.ReadingColumnWriter;
import com.rubicell.model.column.Varints;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.PayAsInstructedResult.Line;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.AppliedSystemPrice;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases with known results, each settled incrementally and then replayed from its bundle. */
class SettlementCasesTest {
  @TempDir private Path directory;
  private SyntheticSettler settler;

  @BeforeEach
  void createSettler() throws IOException {
    settler = new SyntheticSettler(directory.resolve("store"), 1);
  }

  @Test
  void settlesThePayAsInstructedExample() throws IOException {
    WorkedExamples.writePayAsInstructed(settler::appendEntry);
    List<Statement> revisions = settleRevisions();
    List<Line> lines = revisions.get(1).regions().getFirst().payAsInstructed().lines();
    assertEquals(new Line("A", 5, 16_000_000, 903_000_000, 885_000_000, 4013), lines.get(0));
    assertEquals(new Line("B", 6, -1_050_000, -180_000_091, -168_100_000, 53), lines.get(1));
    assertEquals(
        new PayAsInstructedResult(
            List.of(new Line("A", 5, 16_000_000, 903_000_000, 767_000_000, 4013), lines.get(1)),
            4066,
            132_900_089,
            588),
        revisions.get(0).regions().getFirst().payAsInstructed());
    assertEquals(
        new PayAsInstructedResult(lines, 4066, 8_900_089, 37),
        revisions.get(1).regions().getFirst().payAsInstructed());
    assertEquals(List.of(3478L, 4029L), revisions.stream().map(Statement::netPence).toList());
  }

  @Test
  void attributesReadingsWhoseBatteryIndexesDoNotAscend() throws IOException {
    SyntheticJournals journals =
        WorkedExamples.startJournals(Ruleset.createDefault(1, 60), settler::appendEntry);
    journals.enrolBatteries("other", 0, 1, 0);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    long instructionIndex = journals.appendConstantInstruction("first", 0, 1000, 60, 0);
    ByteBuffer payload = ByteBuffer.allocate(256);
    for (long value : new long[] {3, 1, instructionIndex, 3}) {
      Varints.writeVarint(payload, value);
    }
    // Batteries 0, 1 and 0, of which 1 is outside the instruction's region.
    for (int[] column : new int[][] {{0, 1, -1}, {0, 0, 1}, {1, 20, 300}}) {
      new ReadingColumnWriter().writeColumn(payload, column);
    }
    journals.appendReadings(0, PERIOD, Arrays.copyOf(payload.array(), payload.position()));
    journals.sealPeriods(PERIOD);

    assertEquals(
        new Statement.Energy(321, 301, 0, 20, null), settleRevisions().getFirst().energy());
  }

  @Test
  void settlesTheGbBalancingExample() throws IOException {
    WorkedExamples.writeGbBalancing(settler::appendEntry);
    List<Statement> revisions = settleRevisions();
    assertEquals(
        new GbBalancingResult(
            12_000_000,
            8_000_000,
            0,
            BigInteger.valueOf(6_840_000_000L),
            BigInteger.valueOf(-1_440_000_000),
            540_000_000,
            0,
            540_000_000,
            BigInteger.valueOf(22_800),
            BigInteger.valueOf(-3200),
            -368,
            -1433,
            null),
        revisions.get(0).regions().getFirst().gbBalancing());
    assertEquals(List.of(17_799L, 19_239L), revisions.stream().map(Statement::netPence).toList());
    assertEquals(1440, revisions.get(1).correction().netPence());
  }

  @Test
  void correctsAnUndeliveredBidWhenTheSystemPriceArrives() throws IOException {
    SyntheticJournals journals =
        WorkedExamples.startJournals(
            new Ruleset.GbBalancing(1, 10_000_000, 30), settler::appendEntry);
    journals.appendEntry(
        new BidOfferPrices(CALLER, PERIOD, List.of(new RegionPrices(0, 0, 4_000_000))));
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    journals.appendEntry(
        new BidOfferPrices(CALLER, PERIOD, List.of(new RegionPrices(0, 0, -99_000_000))));
    journals.appendConstantInstruction("bid", 0, -2_000_000, 1800, 0);
    journals.sealPeriods(PERIOD);
    journals.appendEntry(new SystemPrice(CALLER, PERIOD, -1_000_000));
    journals.sealPeriods(PERIOD + 1);

    List<Statement> revisions = settleRevisions();
    assertEquals(
        List.of(
            new AppliedSystemPrice(10_000_000, true), new AppliedSystemPrice(-1_000_000, false)),
        revisions.stream().map(Statement::systemPrice).toList());
    long bidJoules = -3_600_000_000L;
    assertEquals(
        new GbBalancingResult(
            0,
            4_000_000,
            0,
            BigInteger.ZERO,
            BigInteger.valueOf(bidJoules),
            0,
            bidJoules,
            bidJoules,
            BigInteger.ZERO,
            BigInteger.valueOf(-4000),
            -6000,
            10_000,
            null),
        revisions.get(0).regions().getFirst().gbBalancing());
    assertEquals(-5000, revisions.get(1).netPence());
  }

  @ParameterizedTest
  @CsvSource({"2021-10-31,2021-10-30T23:00:00Z,50", "2022-03-27,2022-03-27T00:00:00Z,46"})
  void labelsEachHalfHourOfAClockChangeDay(String date, Instant dayStart, int periodCount)
      throws IOException {
    long startSecond = dayStart.getEpochSecond() - 1800;
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, 1800, startSecond, 1),
            Ruleset.createDefault(1, 60),
            settler::appendEntry);
    journals.enrolBatteries("north", 0, 1, startSecond);
    for (int i = 0; i < periodCount + 2; i++) {
      appendReadings(journals, journals.getNextOpenPeriod(), 1799, 1800, 1, 0);
      journals.sealPeriods(journals.getNextOpenPeriod());
    }
    assertEquals(
        IntStream.range(0, periodCount)
            .mapToObj(i -> dayStart.plusSeconds(1800L * i) + " " + (i + 1) + " 1")
            .toList(),
        settleAll().stream()
            .filter(statement -> statement.settlementDate().equals(date))
            .map(
                statement ->
                    statement.periodStart()
                        + " "
                        + statement.settlementPeriod()
                        + " "
                        + statement.readings().counted())
            .toList());
  }

  @Test
  void chargesFullNonDeliveryForTheWrongDirection() throws IOException {
    SyntheticJournals journals = startPeriod();
    long index = journals.appendConstantInstruction("export", 0, 3000, 60, 16_000_000);
    appendReadings(journals, PERIOD, 0, 60, -3000, index);
    journals.sealPeriods(PERIOD);
    assertEquals(
        new PayAsInstructedResult(
            List.of(new Line("export", index, 16_000_000, 180_000, -180_000, 1)), 1, 180_000, 1),
        settleRevisions().getFirst().regions().getFirst().payAsInstructed());
  }

  @Test
  void sumsEnergyAndMoneyExactly() throws IOException {
    SyntheticJournals journals = startPeriod();
    long index = journals.appendConstantInstruction("peak", 0, 22_500_000, 1800, 403_780_000);
    appendReadings(journals, PERIOD, 0, 1, 16_777_216, index);
    appendReadings(journals, PERIOD, 1, 2, 1, index);
    journals.sealPeriods(PERIOD);
    assertEquals(
        List.of(new Line("peak", index, 403_780_000, 40_500_000_000L, 16_777_217, 4_542_525)),
        settleRevisions().getFirst().regions().getFirst().payAsInstructed().lines());
  }

  @Test
  void keepsTheFirstValueOfAResentSecondAcrossRevisions() throws IOException {
    SyntheticJournals journals = startPeriod();
    appendReadings(journals, PERIOD, 1, 61, 10, 0);
    appendReadings(journals, PERIOD, 30, 31, 999, 0);
    journals.sealPeriods(PERIOD);
    appendReadings(journals, PERIOD, 0, 61, 7, 0);
    journals.sealPeriods(PERIOD + 1);
    List<Statement> revisions = settleRevisions();
    assertEquals(
        List.of(600L, 607L),
        revisions.stream().map(revision -> revision.energy().meteredJ()).toList());
    assertEquals(new Statement.Readings(61, 1800, 61, 338), revisions.getLast().readings());
  }

  @Test
  void dividesABacklogBetweenACorrectionAndTheOpenPeriod() throws IOException {
    SyntheticJournals journals = startPeriod();
    appendReadings(journals, PERIOD, 0, 1200, 5, 0);
    journals.sealPeriods(PERIOD);
    appendReadings(journals, PERIOD, 1200, 1800, 5, 0);
    appendReadings(journals, PERIOD + 1, 0, 600, 5, 0);
    journals.sealPeriods(PERIOD + 1);
    List<Statement> statements = settleAll();
    assertEquals(
        List.of(1200L, 600L, 1800L),
        statements.stream().map(statement -> statement.readings().counted()).toList());
    assertEquals(600, statements.getLast().correction().readingsCounted());
  }

  @Test
  void defersCorrectionsOfPeriodsOverADayOldAndKeepsTheirRuleset() throws IOException {
    SyntheticJournals journals = startPeriod();
    journals.appendRuleset(PERIOD + 1, new Ruleset.GbBalancing(1, 0, 30));
    journals.sealPeriods(PERIOD + 47);
    for (int second = 0; second < 3; second++) {
      appendReadings(journals, PERIOD, second, second + 1, 1, 0);
      journals.sealPeriods(journals.getNextOpenPeriod());
    }
    journals.appendEntry(journals.cutJournals(journals.getNextOpenPeriod(), true));
    List<Statement> revisions = settleRevisions();
    assertEquals(
        List.of(1L, 2L, 5L), revisions.stream().map(revision -> revision.seal().number()).toList());
    assertEquals(3, revisions.getLast().readings().counted());
    assertEquals("pay-as-instructed/1", revisions.getLast().ruleset().version());
  }

  @Test
  void expectsReadingsFromBackdatedEnrolmentUntilRetirement() throws IOException {
    SyntheticJournals journals = startPeriod();
    journals.appendEntry(new BatteryRetirement(CALLER, PERIOD + 1, new int[] {0}));
    journals.sealPeriods(PERIOD);
    var batch = new ReadingBatchBuilder();
    batch.addReading(
        journals.enrolBatteries("south", 0, 100, PERIOD * 1800 + 1790) + 99, 1799, 42, 0);
    journals.appendReadings(0, PERIOD, batch.encode());
    journals.sealPeriods(PERIOD + 1);
    List<Statement> statements = settleAll();
    assertEquals(
        List.of(1800L, 180_000L, 2800L),
        statements.stream().map(statement -> statement.readings().expected()).toList());
    assertEquals(
        List.of(new Statement.RegionTotals("south", 1, 42, 0)),
        statements.getLast().correction().regions());
  }

  private SyntheticJournals startPeriod() {
    SyntheticJournals journals =
        WorkedExamples.startJournals(Ruleset.createDefault(1, 60), settler::appendEntry);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    return journals;
  }

  static void appendReadings(
      SyntheticJournals journals,
      long period,
      int startSecond,
      int endSecond,
      int joules,
      long instructionIndex) {
    var batch = new ReadingBatchBuilder();
    for (int second = startSecond; second < endSecond; second++) {
      batch.addReading(0, second, joules, instructionIndex);
    }
    journals.appendReadings(0, period, batch.encode());
  }

  private List<Statement> settleRevisions() throws IOException {
    return settleAll().stream().filter(statement -> statement.period() == PERIOD).toList();
  }

  private List<Statement> settleAll() throws IOException {
    var statements = new ArrayList<Statement>();
    for (SettledStatement settled : settler.settleNewSeals()) {
      statements.add(
          new BundleReplay(settler.writeBundle(settled, directory), 1)
              .replayStatement()
              .statement());
    }
    return statements;
  }
}
