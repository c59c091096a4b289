package com.rubicell.vectors;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Genesis;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DeterminismTest {
  private static final int PERIOD_SECONDS = 120;
  private static final int BATTERY_COUNT = 20_000;
  private static final long PERIOD = 13_674_960;

  @TempDir private Path directory;

  @Test
  void agreesAcrossProcessesLocalesAndARulesetChange() {
    assertEquals(
        0,
        new CommandLine(new DayReplay())
            .execute(directory.toString(), "--batteries=500", "--periods=4", "--period-s=30"));
  }

  @Test
  void givesTheSameTotalsForAnyOrderAndThreadCount() throws IOException {
    Statement expected = settleFleet(1, 1);
    assertEquals(
        new Statement.Readings(2_400_000, 2_400_000, PERIOD_SECONDS, 10_000), expected.readings());
    assertEquals(expected, settleFleet(1, 8));
    Statement reordered = settleFleet(2, 5);
    assertEquals(expected.regions(), reordered.regions());
    assertEquals(expected.batteriesCsvDigest(), reordered.batteriesCsvDigest());
  }

  /** Journals the batches in a shuffled order, then repeats one battery with other values. */
  private Statement settleFleet(long orderSeed, int threadCount) throws IOException {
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
        batches.stream().mapToLong(batch -> batch.payload().length).sum() > 3 << 20,
        "the readings must fill several chunks");
    Collections.shuffle(batches, new Random(orderSeed));
    batches.forEach(batch -> journals.appendReadings(batch.shard(), PERIOD, batch.payload()));
    SettlementCasesTest.appendReadings(journals, PERIOD, 0, PERIOD_SECONDS, 1_000_000, 0);
    journals.sealPeriods(PERIOD);
    return settler.settleNewSeals().getFirst().statement();
  }
}
