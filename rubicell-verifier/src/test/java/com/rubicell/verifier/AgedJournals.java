package com.rubicell.verifier;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import java.util.function.Consumer;

/**
 * Journals with an enrolment in every period, and late readings for the first period in every
 * tenth. The stored fixture depends on their bytes.
 */
final class AgedJournals {
  static final long FIRST_PERIOD = 30_000_000;
  private static final int PERIOD_SECONDS = 60;

  private final SyntheticJournals journals;
  private final long instructionIndex;
  private int sealCount;

  AgedJournals(Consumer<Entry> consumer) {
    journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, FIRST_PERIOD * PERIOD_SECONDS, 1),
            Ruleset.createDefault(1, PERIOD_SECONDS),
            consumer);
    journals.enrolBatteries("north", 0, 1, 0);
    journals.advanceTime(journals.getPeriodStartMillis(FIRST_PERIOD));
    instructionIndex =
        journals.appendConstantInstruction("A", 0, 5000, PERIOD_SECONDS, 900_000_000);
  }

  void writeNextSeal() {
    int battery = journals.enrolBatteries("north", 0, 1, 0);
    if (sealCount % 10 == 0) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, sealCount / 10, 4000, instructionIndex);
      batch.addReading(0, sealCount / 10 + 1, 5000, instructionIndex);
      batch.addReading(battery, 40, 3000, instructionIndex);
      journals.appendReadings(0, FIRST_PERIOD, batch.encode());
    }
    journals.sealPeriods(FIRST_PERIOD + sealCount++);
  }
}
