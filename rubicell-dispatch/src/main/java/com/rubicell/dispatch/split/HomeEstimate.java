package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.Capacity;

/**
 * Estimates one region's released output, and how it changes when batteries are held. Readings
 * bound the sum of the released and the displaced output, which holding a battery does not change.
 * See journal/homes.md.
 */
final class HomeEstimate {
  /** The mean home power is kept while it is wrong by less than this fraction of itself. */
  private static final int HOME_DEADBAND_DIVISOR = 16;

  /** A change of the released output by this fraction of the level is not worth a re-split. */
  private static final int LEVEL_DEADBAND_DIVISOR = 500;

  private Correction selected = Correction.NONE;

  /** The output of the released batteries while {@link #heldCount} are held. */
  private long releasedWatts;

  private int heldCount;
  private long displacedWatts;
  private int unknownCount;
  private int homeWatts;

  /** Whether {@link #displacedWatts} is that of the previous sample. */
  private boolean isSynchronized;

  HomeEstimate(long releasedWatts, int heldCount) {
    this.releasedWatts = releasedWatts;
    this.heldCount = heldCount;
  }

  /** Returns the mean output of a released battery, or 0 if holding one would gain too little. */
  int getHomeWatts() {
    return homeWatts;
  }

  /** Returns the output that the region would have if no battery were held. */
  long getUnheldWatts() {
    return releasedWatts + (long) homeWatts * heldCount;
  }

  /** Returns a correction without a trim, which is the previous one if that is near enough. */
  Correction selectCorrection(long levelWatts) {
    if (selected.homeWatts() != homeWatts
        || Math.abs(selected.releasedWatts() - getUnheldWatts())
            > Math.abs(levelWatts) / LEVEL_DEADBAND_DIVISOR) {
      selected = new Correction(0, getUnheldWatts(), homeWatts);
    }
    return selected;
  }

  long getReleasedWatts() {
    return releasedWatts;
  }

  /** {@code history} must already have the sample with {@code homes}. */
  void updateEstimate(OutputHistory history, RegionOutput.Homes homes) {
    // After a gateway's restart, the few known homes are those that cannot be held.
    if (2 * homes.knownCount() > history.countRecentBatteries()) {
      long meanWatts = homes.knownWatts() / homes.knownCount();
      if (Math.abs(meanWatts - homeWatts) * HOME_DEADBAND_DIVISOR > Math.abs(homeWatts)) {
        int newHomeWatts = Math.abs(meanWatts) < Capacity.MIN_WATTS ? 0 : (int) meanWatts;
        displacedWatts += ((long) newHomeWatts - homeWatts) * unknownCount;
        homeWatts = newHomeWatts;
      }
    }
    OutputHistory.Bounds bounds = history.boundUnheldWatts(homeWatts);
    if (bounds.equals(OutputHistory.Bounds.NONE)) {
      isSynchronized = false;
      return;
    }
    long newDisplacedWatts = homes.displacedWatts() + (long) homeWatts * homes.unknownCount();
    long unheldWatts =
        isSynchronized
            ? releasedWatts + displacedWatts
            : getUnheldWatts() - (long) homeWatts * homes.heldCount() + newDisplacedWatts;
    releasedWatts = bounds.correctValue(unheldWatts) - newDisplacedWatts;
    heldCount = homes.heldCount();
    unknownCount = homes.unknownCount();
    displacedWatts = newDisplacedWatts;
    isSynchronized = true;
  }
}
