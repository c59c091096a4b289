package com.rubicell.vectors;

import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Settles one stress period without some of its readings, and measures the correction that they
 * bring.
 */
@Command(name = "correction-cost", mixinStandardHelpOptions = true, showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
public final class CorrectionCost implements Callable<Integer> {
  private static final int PERIOD_SECONDS = 1800;
  private static final long PERIOD = WorkedExamples.PERIOD;
  private static final int BATTERIES_PER_SHARD = 90_000;
  private static final int READINGS_PER_LATE_ENTRY = 300;

  @Parameters(paramLabel = "DIRECTORY", description = "Where the store and the bundles stay.")
  private Path directory;

  @Option(names = "--batteries")
  private int batteryCount = 180_000;

  @Option(names = "--late-batteries", description = "Random batteries whose readings are late.")
  private int lateBatteryCount = 200;

  @Option(names = "--late-s", description = "How many seconds of each are late.")
  private int lateSeconds = PERIOD_SECONDS;

  @Option(names = "--corrections", description = "The seals over which those batteries are spread.")
  private int correctionCount = 1;

  @Option(names = "--missing-share", description = "The share of other readings that never arrive.")
  private double missingShare;

  @Option(
      names = "--meter-correction",
      description = "Halve this many batteries' readings, in a revision before the late readings.")
  private int correctedBatteryCount;

  @Option(names = "--algorithm-version")
  private int algorithmVersion = Ruleset.LATEST_ALGORITHM_VERSION;

  @Option(names = "--bundles", description = "Also write every bundle of the period.")
  private boolean writesBundles;

  private record Reading(int shard, int battery, int second, int joules, long instructionIndex) {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CorrectionCost()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    BundleSigner.writeTrustFile(directory);
    var settler = new SyntheticSettler(Files.createDirectory(directory.resolve("store")), 8);
    int shardCount = Math.max(2, Math.ceilDiv(batteryCount, BATTERIES_PER_SHARD));
    var journals =
        new SyntheticJournals(
            new Genesis(
                BundleSigner.CLUSTER_ID, PERIOD_SECONDS, PERIOD * PERIOD_SECONDS, shardCount),
            Ruleset.createDefault(algorithmVersion, 60),
            settler::appendEntry);
    List<Reading> lateReadings = writePeriod(journals);
    sealAndSettle(journals, settler);
    if (correctedBatteryCount > 0) {
      long startSecond = PERIOD * PERIOD_SECONDS;
      journals.appendMeterCorrection(
          PERIOD,
          "halved",
          IntStream.range(0, correctedBatteryCount)
              .mapToObj(
                  battery ->
                      new MeterCorrectionProposal.Row(
                          "battery-" + battery,
                          startSecond,
                          startSecond + PERIOD_SECONDS,
                          500_000,
                          0))
              .toList());
      sealAndSettle(journals, settler);
    }
    for (int correction = 0; correction < correctionCount; correction++) {
      appendLateReadings(
          journals,
          lateReadings.subList(
              (int) ((long) lateReadings.size() * correction / correctionCount),
              (int) (lateReadings.size() * (correction + 1L) / correctionCount)));
      sealAndSettle(journals, settler);
    }
    return 0;
  }

  /** Journals the timely readings, and returns the late ones in order of battery and second. */
  private List<Reading> writePeriod(SyntheticJournals journals) {
    var lateBatteries = new BitSet();
    new SplittableRandom(1)
        .ints(0, batteryCount)
        .distinct()
        .limit(Math.min(lateBatteryCount, batteryCount))
        .forEach(lateBatteries::set);
    var lateReadings = new ConcurrentLinkedQueue<Reading>();
    new SyntheticFleet(journals, PERIOD_SECONDS, batteryCount, 1)
        .simulatePeriod(PERIOD).parallelStream()
            .map(batch -> removeReadings(batch, lateBatteries, lateReadings))
            .forEachOrdered(
                batch -> journals.appendReadings(batch.shard(), PERIOD, batch.payload()));
    return lateReadings.stream()
        .sorted(Comparator.comparingInt(Reading::battery).thenComparingInt(Reading::second))
        .toList();
  }

  private SyntheticFleet.Batch removeReadings(
      SyntheticFleet.Batch encoded, BitSet lateBatteries, Collection<Reading> lateReadings) {
    var batch = new ReadingBatch();
    batch.decode(encoded.payload(), PERIOD_SECONDS);
    var random = new SplittableRandom(Arrays.hashCode(encoded.payload()));
    var timely = new ReadingBatchBuilder();
    for (int group = 0; group < batch.getGroupCount(); group++) {
      long instructionIndex = batch.getInstructionIndex(group);
      for (int offset = batch.getGroupStart(group); offset < batch.getGroupEnd(group); offset++) {
        int battery = batch.getBatteryIndexes()[offset];
        int second = batch.getSecondOffsets()[offset];
        int joules = batch.getEnergyJoules()[offset];
        if (second < lateSeconds && lateBatteries.get(battery)) {
          lateReadings.add(new Reading(encoded.shard(), battery, second, joules, instructionIndex));
        } else if (random.nextDouble() >= missingShare) {
          timely.addReading(battery, second, joules, instructionIndex);
        }
      }
    }
    return new SyntheticFleet.Batch(encoded.shard(), timely.encode());
  }

  private static void appendLateReadings(SyntheticJournals journals, List<Reading> readings) {
    for (int offset = 0; offset < readings.size(); ) {
      int shard = readings.get(offset).shard();
      int limit = Math.min(readings.size(), offset + READINGS_PER_LATE_ENTRY);
      var batch = new ReadingBatchBuilder();
      for (; offset < limit && readings.get(offset).shard() == shard; offset++) {
        Reading reading = readings.get(offset);
        batch.addReading(
            reading.battery(), reading.second(), reading.joules(), reading.instructionIndex());
      }
      journals.appendReadings(shard, PERIOD, batch.encode());
    }
  }

  private void sealAndSettle(SyntheticJournals journals, SyntheticSettler settler)
      throws IOException {
    journals.sealPeriods(journals.getNextOpenPeriod());
    long startNanos = System.nanoTime();
    SettledStatement settled = settler.settleNewSeals().getLast();
    System.out.printf(
        "Seal %s was settled in %s ms. Revision %s, sha256 %s, stores:%n",
        settled.claim().sealNumber(),
        (System.nanoTime() - startNanos) / 1_000_000,
        settled.claim().revision(),
        settled.claim().statementDigest());
    for (String path : settled.files()) {
      System.out.printf("%12d  %s%n", Files.size(directory.resolve("store").resolve(path)), path);
    }
    if (settled.claim().revision() > 0) {
      Path store = directory.resolve("store");
      startNanos = System.nanoTime();
      new StoreSettlement(store, store::resolve, 8)
          .reproduceRevision(settled.claim().sealNumber(), PERIOD);
      System.out.printf(
          "It was reproduced in %s ms.%n", (System.nanoTime() - startNanos) / 1_000_000);
    }
    if (writesBundles) {
      settler.writeBundle(settled, directory.resolve("bundles"));
    }
  }
}
