package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Genesis;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.DayReplay;
import com.rubicell.vectors.SyntheticFleet;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class DeterminismTest {
  private static final int PERIOD_SECONDS = 120;
  private static final int BATTERY_COUNT = 40_000;
  private static final long PERIOD = 13_674_960;

  @TempDir private Path directory;

  @Test
  void agreesAcrossProcessesLocalesAndARulesetChange() {
    assertEquals(
        0,
        new CommandLine(new DayReplay())
            .execute(directory.toString(), "--batteries=500", "--periods=4", "--period-s=30"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesTheSameTotalsForAnyOrderAndThreadCount(boolean hasDuplicates) throws IOException {
    Statement expected = settleFleet(1, 1, hasDuplicates);
    assertEquals(
        new Statement.Readings(4_800_000, 4_800_000, hasDuplicates ? PERIOD_SECONDS : 0, 10_000),
        expected.readings());
    assertEquals(expected, settleFleet(1, 8, hasDuplicates));
    Statement reordered = settleFleet(2, 5, hasDuplicates);
    assertEquals(expected.regions(), reordered.regions());
    assertEquals(expected.batteriesCsvDigest(), reordered.batteriesCsvDigest());
  }

  /** Instructions for several regions then give blocks of readings in which regions alternate. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void bothVerifiersReproduceAFleetInRandomOrderOfRegion(int algorithmVersion) throws IOException {
    var settler = new SyntheticSettler(directory.resolve("store"), 1);
    long period = PERIOD * PERIOD_SECONDS / 10;
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, 10, period * 10, 2),
            Ruleset.createDefault(algorithmVersion, 5),
            settler::appendEntry);
    List<SyntheticFleet.Batch> batches =
        new SyntheticFleet(journals, 10, 3000, 1, SyntheticFleet.Layout.SHUFFLED)
            .simulatePeriod(period);
    SettlementCasesTest.appendReadings(journals, period, 0, 10, 1000, 0);
    batches.forEach(batch -> journals.appendReadings(batch.shard(), period, batch.payload()));
    journals.sealPeriods(period);
    SettledStatement settled = settler.settleNewSeals().getFirst();
    Path bundle = settler.writeBundle(settled, directory);

    assertEquals(
        new Statement.Readings(30_000, 30_000, 10, 10_000), settled.statement().readings());
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(bundle, "--trust", BundleSigner.writeTrustFile(directory))
          .assertResult(0, settled.claim().statementDigest().toHex());
    }
  }

  /** Journals the batches in a shuffled order, then may repeat one battery with other values. */
  private Statement settleFleet(long orderSeed, int threadCount, boolean hasDuplicates)
      throws IOException {
    var settler = new SyntheticSettler(directory.resolve("store-" + threadCount), threadCount);
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, PERIOD * PERIOD_SECONDS, 1),
            Ruleset.createDefault(60),
            settler::appendEntry);
    var batches =
        new ArrayList<>(
            new SyntheticFleet(journals, PERIOD_SECONDS, BATTERY_COUNT, 1).simulatePeriod(PERIOD));
    assertTrue(
        batches.stream().mapToLong(batch -> batch.payload().length).sum() > 6 << 20,
        "the readings must occupy several workers");
    Collections.shuffle(batches, new Random(orderSeed));
    batches.forEach(batch -> journals.appendReadings(batch.shard(), PERIOD, batch.payload()));
    if (hasDuplicates) {
      SettlementCasesTest.appendReadings(journals, PERIOD, 0, PERIOD_SECONDS, 1_000_000, 0);
    }
    journals.sealPeriods(PERIOD);
    return settler.settleNewSeals().getFirst().statement();
  }
}
