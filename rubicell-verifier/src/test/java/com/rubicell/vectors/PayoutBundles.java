package com.rubicell.vectors;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;

import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Writes input for timing {@code payout}: one settled period in which all 330 regions deliver, and
 * signed copies of it for later periods. The copies link to its {@code batteries.csv}, and have no
 * journals, so they cannot be verified.
 */
public final class PayoutBundles {
  private static final int REGION_COUNT = 330;
  private static final int DURATION_SECONDS = 10;

  private PayoutBundles() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      System.err.println("Usage: payout-bundles OUTPUT_DIRECTORY BATTERY_COUNT PERIOD_COUNT");
      System.exit(2);
    }
    Path directory = Path.of(arguments[0]);
    var settler = new SyntheticSettler(directory.resolve("store"), 4);
    SyntheticJournals journals =
        WorkedExamples.startJournals(Ruleset.createDefault(4, 60), settler::appendEntry);
    writePeriod(journals, Integer.parseInt(arguments[1]) / REGION_COUNT);
    SettledStatement settled = settler.settleNewSeals().getFirst();
    Path first = settler.writeBundle(settled, directory.resolve("bundles"));
    BundleSigner.writeTrustFile(directory);
    for (long period = PERIOD + 1; period < PERIOD + Integer.parseInt(arguments[2]); period++) {
      writeCopy(settled, first, period);
    }
  }

  private static void writePeriod(SyntheticJournals journals, int regionSize) {
    var random = new Random(1);
    int[] firstBatteries = new int[REGION_COUNT];
    for (int region = 0; region < REGION_COUNT; region++) {
      int first = journals.enrolBatteries("region-" + region, 0, regionSize, 0);
      firstBatteries[region] = first;
      journals.appendEntry(
          new HouseholdChange(
              CALLER,
              PERIOD,
              IntStream.range(first, first + regionSize).toArray(),
              random.longs(regionSize).mapToObj(Long::toHexString).toList()));
      journals.appendEntry(
          new Baseline(CALLER, PERIOD, List.of(new Baseline.Segment(region + 1, 0, 1800, 0, 0))));
    }
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    for (int region = 0; region < REGION_COUNT; region++) {
      long index =
          journals.appendConstantInstruction(
              "i" + region, region + 1, 4000L * regionSize, DURATION_SECONDS, 3_000_000_000L);
      var batch = new ReadingBatchBuilder();
      for (int count = 0; count < regionSize * DURATION_SECONDS; count++) {
        batch.addReading(
            firstBatteries[region] + count % regionSize,
            count / regionSize,
            random.nextInt(3000, 5000),
            index);
      }
      journals.appendReadings(0, PERIOD, batch.encode());
    }
    journals.sealPeriods(PERIOD);
  }

  private static void writeCopy(SettledStatement settled, Path first, long period)
      throws IOException {
    Path copy = Files.createDirectory(first.resolveSibling(period + "-r0"));
    byte[] json =
        new String(settled.json(), StandardCharsets.UTF_8)
            .replace("\"period\":\"" + PERIOD, "\"period\":\"" + period)
            .getBytes(StandardCharsets.UTF_8);
    Files.write(copy.resolve(Statement.FILE_NAME), json);
    Files.createLink(
        copy.resolve(BatteryTotalsCsv.FILE_NAME), first.resolve(BatteryTotalsCsv.FILE_NAME));
    StatementClaim claim = settled.claim();
    MerkleFrontier tree = MerkleFrontier.EMPTY.appendLeaves(List.of(Digest.ZERO));
    BundleSigner.signBundle(
        copy,
        new StatementClaim(
            claim.clusterId(),
            period,
            0,
            claim.sealNumber(),
            claim.sealHash(),
            Digest.compute(json),
            claim.rulesetDigest(),
            claim.rangeHash()),
        tree,
        tree);
  }
}
