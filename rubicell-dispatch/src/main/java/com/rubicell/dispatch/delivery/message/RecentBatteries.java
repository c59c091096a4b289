package com.rubicell.dispatch.delivery.message;

import java.util.List;

/**
 * The batteries in a region's summary that another gateway may count too, with their parts of the
 * sums. They are columns because, as objects, a lost site's would keep the leader's collector busy.
 *
 * @param firstOverdueRow from this row on, a battery's status is overdue, so it may have left
 */
public record RecentBatteries(
    int[] offsets,
    int[] meteredWatts,
    int[] deliveredWatts,
    int[] releasedWatts,
    int firstOverdueRow) {
  /** The metered power of a battery without a recent reading. */
  public static final int NO_READING = Integer.MIN_VALUE;

  /** The released power of a battery that counts as held. */
  public static final int HELD = Integer.MIN_VALUE;

  /** The released power of a battery whose home is unknown. */
  public static final int UNKNOWN_HOME = Integer.MIN_VALUE + 1;

  /** Shared, so that two summaries without such batteries can be equal. */
  private static final RecentBatteries EMPTY =
      new RecentBatteries(new int[0], new int[0], new int[0], new int[0], 0);

  /** One row. */
  public record Battery(
      int offset, int meteredWatts, int deliveredWatts, int releasedWatts, boolean isOverdue) {}

  public static RecentBatteries create(List<Battery> batteries) {
    if (batteries.isEmpty()) {
      return EMPTY;
    }
    int[] offsets = new int[batteries.size()];
    int[] meteredWatts = new int[offsets.length];
    int[] deliveredWatts = new int[offsets.length];
    int[] releasedWatts = new int[offsets.length];
    int nextTimelyRow = 0;
    int firstOverdueRow = offsets.length;
    for (Battery battery : batteries) {
      int row = battery.isOverdue() ? --firstOverdueRow : nextTimelyRow++;
      offsets[row] = battery.offset();
      meteredWatts[row] = battery.meteredWatts();
      deliveredWatts[row] = battery.deliveredWatts();
      releasedWatts[row] = battery.releasedWatts();
    }
    return new RecentBatteries(
        offsets, meteredWatts, deliveredWatts, releasedWatts, firstOverdueRow);
  }
}
