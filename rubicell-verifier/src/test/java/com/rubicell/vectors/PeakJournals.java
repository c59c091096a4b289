package com.rubicell.vectors;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;

/** Writes 2,000 instructions a minute under {@code gb-balancing/2}, each for 40 regions. */
final class PeakJournals {
  private static final int REGION_COUNT = 40;
  private static final int INTERVAL_MILLIS = 30;

  private PeakJournals() {}

  /**
   * Starts 6 s before the end of the first period, so that a few instructions reach a carried
   * state.
   */
  static void writeJournals(int instructionCount, int durationSeconds, Consumer<Entry> consumer) {
    SyntheticJournals journals =
        WorkedExamples.startJournals(new Ruleset.GbBalancing(2, 10_000_000, 30), consumer);
    for (int region = 1; region < REGION_COUNT; region++) {
      journals.enrolBatteries(
          "region-" + region,
          0,
          1,
          journals.getPeriodStartMillis(journals.getNextOpenPeriod()) / 1000);
    }
    var random = new SplittableRandom(1);
    long timeMillis = journals.getPeriodStartMillis(journals.getNextOpenPeriod() + 1) - 6000;
    for (int i = 0; i < instructionCount; i++, timeMillis += INTERVAL_MILLIS) {
      if (timeMillis >= journals.getPeriodStartMillis(journals.getNextOpenPeriod() + 1)) {
        journals.sealPeriods(journals.getNextOpenPeriod());
      }
      journals.advanceTime(timeMillis);
      List<RegionSplit> regions = new ArrayList<>();
      for (int region = 0; region < REGION_COUNT; region++) {
        long watts = random.nextLong(-5_000_000, 5_000_000);
        regions.add(SyntheticJournals.splitLevels(region, watts, watts));
      }
      journals.appendInstruction(
          new UUID(0, i).toString(),
          16_000_000,
          timeMillis,
          new int[] {0, durationSeconds * 1000},
          regions);
    }
    journals.sealPeriods(journals.getNextOpenPeriod());
    journals.sealPeriods(journals.getNextOpenPeriod());
  }
}
