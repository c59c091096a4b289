package com.rubicell.vectors;

import static com.rubicell.vectors.WorkedExamples.PERIOD;

import com.rubicell.model.dispatch.Genesis;
import com.rubicell.settlement.Ruleset;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Settles one stress period as a running settler does: it replays the entries as they arrive, and
 * then times what remains after the seal. The bundle links to the store's files.
 */
public final class LivePeriod {
  private static final int PERIOD_SECONDS = 1800;
  private static final int BATTERIES_PER_SHARD = 90_000;

  private final SyntheticSettler settler;
  private long replayNanos;
  private long maxStepNanos;

  private LivePeriod(Path storeDirectory) throws IOException {
    settler = new SyntheticSettler(storeDirectory, 8);
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("Usage: live-period OUTPUT_DIRECTORY BATTERY_COUNT");
      System.exit(2);
    }
    Path directory = Path.of(arguments[0]);
    BundleSigner.writeTrustFile(directory);
    new LivePeriod(directory.resolve("store"))
        .settlePeriod(directory, Integer.parseInt(arguments[1]));
  }

  private void settlePeriod(Path directory, int batteryCount) throws IOException {
    int shardCount = Math.max(2, Math.ceilDiv(batteryCount, BATTERIES_PER_SHARD));
    var journals =
        new SyntheticJournals(
            new Genesis(
                BundleSigner.CLUSTER_ID, PERIOD_SECONDS, PERIOD * PERIOD_SECONDS, shardCount),
            Ruleset.createDefault(Ruleset.LATEST_ALGORITHM_VERSION, 60),
            settler::appendEntry);
    new SyntheticFleet(journals, PERIOD_SECONDS, batteryCount, 1, SyntheticFleet.Layout.SHUFFLED)
        .streamPeriod(PERIOD, this::replayEntries);
    journals.sealPeriods(PERIOD);
    long startNanos = System.nanoTime();
    SettledStatement settled = settler.settleNewSeals().getFirst();
    System.out.printf(
        "Before the seal, the replay took %s ms, and at most %s ms at once. After it, %s ms. It counted %s readings.%n",
        replayNanos / 1_000_000,
        maxStepNanos / 1_000_000,
        (System.nanoTime() - startNanos) / 1_000_000,
        settled.statement().readings().counted());
    System.out.println(settler.linkBundle(settled, directory));
  }

  private void replayEntries() {
    long startNanos = System.nanoTime();
    try {
      settler.replayUnsealedEntries();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long stepNanos = System.nanoTime() - startNanos;
    replayNanos += stepNanos;
    maxStepNanos = Math.max(maxStepNanos, stepNanos);
  }
}
