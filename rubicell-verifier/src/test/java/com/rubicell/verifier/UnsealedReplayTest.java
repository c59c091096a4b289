package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a settler that replays entries as they arrive with one that waits for each seal. */
class UnsealedReplayTest {
  private static final int PERIOD_SECONDS = 180;
  private static final int CLOSE_GRACE_SECONDS = 20;
  private static final long FIRST_PERIOD = 10_000_000;
  private static final int PERIOD_COUNT = 3;

  enum Scenario {
    LIVE,
    /** The replay begins late in each period, as after a restart, and uses several threads. */
    BACKLOG,
    /** A reading arrives long before its second, so its class is not final when it is reached. */
    EARLY_READING,
    /** The last seal cuts a shard before entries that were already replayed. */
    OLD_CUT,
    /** After a rebalance, shard 0 gets another value of each of shard 1's seconds, 30 s later. */
    REBALANCE
  }

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "1,LIVE,1,0",
    "1,LIVE,2,0",
    "1,LIVE,3,0",
    "1,EARLY_READING,4,1",
    "1,OLD_CUT,5,0",
    "2,LIVE,6,0",
    "2,LIVE,7,0",
    "2,OLD_CUT,8,0",
    "2,BACKLOG,9,0",
    "4,BACKLOG,10,0",
    "4,REBALANCE,11,0"
  })
  void writesTheSameFiles(
      int algorithmVersion, Scenario scenario, long seed, int expectedFallbackCount)
      throws IOException {
    var incremental = new SyntheticSettler(directory.resolve("incremental"), 2);
    var reference = new SyntheticSettler(directory.resolve("reference"), 1);
    int fallbackCount = 0;
    for (Entry entry : writeJournals(algorithmVersion, scenario, new SplittableRandom(seed))) {
      reference.appendEntry(entry);
      incremental.appendEntry(entry);
      if ((scenario == Scenario.LIVE || scenario == Scenario.BACKLOG)
          && entry.header().type() == DispatchEntryType.SEAL.getNumber()) {
        overwriteFirstPayloads(entry.header().timeMillis() / 1000 / PERIOD_SECONDS - 1);
      }
      incremental.settleNewSeals();
      try {
        if (scenario != Scenario.BACKLOG
            || entry.header().timeMillis() / 1000 % PERIOD_SECONDS >= 170) {
          incremental.replayUnsealedEntries();
        }
      } catch (VerificationException _) {
        fallbackCount++;
      }
    }

    assertEquals(expectedFallbackCount, fallbackCount);
    List<SettledStatement> statements = reference.settleNewSeals();
    assertEquals(
        PERIOD_COUNT,
        statements.stream().filter(settled -> settled.claim().revision() == 0).count());
    for (SettledStatement settled : statements) {
      for (String path : settled.files()) {
        assertArrayEquals(
            Files.readAllBytes(directory.resolve("reference", path)),
            Files.readAllBytes(directory.resolve("incremental", path)),
            path);
      }
    }
  }

  /** Makes the settlement fail if it reads these payloads after the seal. */
  private void overwriteFirstPayloads(long period) throws IOException {
    for (String name : List.of("0.-1", "1." + period, "2." + period)) {
      Files.writeString(
          directory.resolve("incremental", "spool", name + ".payloads"),
          "invalid",
          StandardOpenOption.WRITE);
    }
  }

  private static List<Entry> writeJournals(
      int algorithmVersion, Scenario scenario, SplittableRandom random) {
    var entries = new ArrayList<Entry>();
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, FIRST_PERIOD * PERIOD_SECONDS, 2),
            new Ruleset.PayAsInstructed(
                algorithmVersion, 60, 200, 15_000_000, random.nextInt(1, 20)),
            entries::add);
    if (scenario == Scenario.REBALANCE) {
      journals.appendEntry(new ShardRebalance(SyntheticJournals.CALLER, FIRST_PERIOD, new int[0]));
    }
    int batteryCount = 0;
    for (int second = 0; second <= PERIOD_COUNT * PERIOD_SECONDS + CLOSE_GRACE_SECONDS; second++) {
      journals.advanceTime(journals.getPeriodStartMillis(FIRST_PERIOD) + second * 1000L);
      if (second < 4 || second % 70 == 0) {
        journals.enrolBatteries("region-" + batteryCount / 3, batteryCount % 2, 1, 0);
        batteryCount++;
      }
      if (algorithmVersion == 2 && second % 20 == 3) {
        var rating = new BatteryRating(random.nextInt(8_000_000), random.nextInt(8_000_000), 1, "");
        journals.appendEntry(
            new RatingChange(
                SyntheticJournals.CALLER,
                new int[] {random.nextInt(batteryCount)},
                List.of(rating)));
      }
      long watts = random.nextInt(-5_000_000, 5_000_000);
      long lastIndex =
          journals.appendInstruction(
              "instruction-" + second,
              random.nextInt(40_000_000),
              journals.getTimeMillis() + (random.nextInt(3) == 0 ? random.nextInt(40_000) : 0),
              new int[] {0, random.nextInt(1, 300_000)},
              List.of(
                  SyntheticJournals.splitLevels(
                      random.nextInt(journals.getRegionCount()), watts, watts)));
      for (int shard = 0; shard < Math.min(2, batteryCount); shard++) {
        var batch = new ReadingBatchBuilder();
        for (int battery = shard; battery < batteryCount; battery += 2) {
          int secondOffset =
              scenario == Scenario.EARLY_READING && second == 10
                  ? 170
                  : Math.max(0, second % PERIOD_SECONDS - random.nextInt(4));
          // Includes instructions that are replaced, in other regions, or not yet journaled.
          long instructionIndex = Math.max(0, lastIndex + random.nextInt(-30, 30));
          batch.addReading(
              battery, secondOffset, random.nextInt(-5_000_000, 5_000_000), instructionIndex);
        }
        journals.appendReadings(shard, FIRST_PERIOD + second / PERIOD_SECONDS, batch.encode());
      }
      if (scenario == Scenario.REBALANCE && second % PERIOD_SECONDS >= 30) {
        var batch = new ReadingBatchBuilder();
        batch.addReading(1, second % PERIOD_SECONDS - 30, 77, 0);
        journals.appendReadings(0, FIRST_PERIOD + second / PERIOD_SECONDS, batch.encode());
      }
      if (second > PERIOD_SECONDS && second % PERIOD_SECONDS == CLOSE_GRACE_SECONDS) {
        Seal seal = journals.cutJournals(journals.getNextOpenPeriod(), false);
        journals.appendEntry(
            scenario == Scenario.OLD_CUT && seal.number() == PERIOD_COUNT
                ? moveCutBack(seal, entries)
                : seal);
      }
    }
    return entries;
  }

  private static Seal moveCutBack(Seal seal, List<Entry> entries) {
    var cuts = new ArrayList<>(seal.cuts());
    long index = cuts.get(1).index() - 120;
    EntryHeader header =
        entries.stream()
            .map(Entry::header)
            .filter(other -> other.journalId() == 1 && other.index() == index)
            .findFirst()
            .orElseThrow();
    cuts.set(1, new Cut(1, index, header.computeHash()));
    return new Seal(
        seal.number(),
        seal.previousSealHash(),
        seal.firstClosedPeriod(),
        seal.lastClosedPeriod(),
        cuts,
        seal.periods(),
        false,
        seal.carriedStateDigest());
  }
}
