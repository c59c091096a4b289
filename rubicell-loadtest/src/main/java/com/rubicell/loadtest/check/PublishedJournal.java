package com.rubicell.loadtest.check;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The journals as an auditor receives them in bundles.
 *
 * @param offsetsByRow each fleet row's offset within the columns of its region
 * @param readingSecondsByPeriod the readings in the metering journals
 */
public record PublishedJournal(
    List<Decision> decisions,
    List<SetpointColumn> columns,
    int[] offsetsByRow,
    Map<Long, ReadingSeconds> readingSecondsByPeriod) {

  /** An entry that accepts or finally refuses an instruction. */
  public record Decision(String instructionId, long index, String entryHash, boolean isAccepted) {}

  /**
   * The setpoints of one entry, an instruction or a re-split, for one region.
   *
   * @param initialWatts each battery's power at the first profile point
   * @param lastSegmentWatts each battery's power at the last point but one, which every re-split of
   *     an instruction has in common
   * @param totalWatts the sum of the region's setpoints at each profile point
   * @param nonZero the offsets whose power is not 0 W at some point
   * @param varying the offsets whose power differs between points
   * @param applied the offsets that the journal records as applied
   * @param notApplied the offsets that the journal records as certainly not applied
   * @param held the offsets that follow their setpoint even if it is 0 W
   */
  public record SetpointColumn(
      long entryIndex,
      long instructionIndex,
      long timeMillis,
      String regionId,
      int[] initialWatts,
      int[] lastSegmentWatts,
      long[] totalWatts,
      BitSet nonZero,
      BitSet varying,
      BitSet applied,
      BitSet notApplied,
      BitSet held) {
    /** Returns whether the battery must follow its setpoint. Otherwise it is released. */
    boolean holdsBattery(int offset) {
      return nonZero.get(offset) || held.get(offset);
    }

    boolean hasPower() {
      return !nonZero.isEmpty();
    }
  }
}
