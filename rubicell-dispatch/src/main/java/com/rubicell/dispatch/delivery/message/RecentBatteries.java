package com.rubicell.dispatch.delivery.message;

import java.util.List;

/**
 * The batteries in a region's summary that another gateway may count too, with their parts of the
 * sums. They are columns because, as objects, a lost site's would keep the leader's collector busy.
 *
 * @param states each an {@link OwnUseState}
 * @param firstOverdueRow from this row on, a battery's status is overdue, so it may have left
 */
public record RecentBatteries(
    int[] offsets,
    int[] meteredWatts,
    int[] deliveredWatts,
    int[] uninstructedWatts,
    int[] homeWatts,
    byte[] states,
    int firstOverdueRow) {
  /** The metered power of a battery without a recent reading. */
  public static final int NO_READING = Integer.MIN_VALUE;

  /** Shared, so that two summaries without such batteries can be equal. */
  private static final RecentBatteries EMPTY =
      new RecentBatteries(
          new int[0], new int[0], new int[0], new int[0], new int[0], new byte[0], 0);

  /** One row. */
  public record Battery(
      int offset,
      int meteredWatts,
      int deliveredWatts,
      int uninstructedWatts,
      int homeWatts,
      byte state,
      boolean isOverdue) {}

  public static RecentBatteries create(List<Battery> batteries) {
    if (batteries.isEmpty()) {
      return EMPTY;
    }
    int[] offsets = new int[batteries.size()];
    int[] meteredWatts = new int[offsets.length];
    int[] deliveredWatts = new int[offsets.length];
    int[] uninstructedWatts = new int[offsets.length];
    int[] homeWatts = new int[offsets.length];
    byte[] states = new byte[offsets.length];
    int nextTimelyRow = 0;
    int firstOverdueRow = offsets.length;
    for (Battery battery : batteries) {
      int row = battery.isOverdue() ? --firstOverdueRow : nextTimelyRow++;
      offsets[row] = battery.offset();
      meteredWatts[row] = battery.meteredWatts();
      deliveredWatts[row] = battery.deliveredWatts();
      uninstructedWatts[row] = battery.uninstructedWatts();
      homeWatts[row] = battery.homeWatts();
      states[row] = battery.state();
    }
    return new RecentBatteries(
        offsets,
        meteredWatts,
        deliveredWatts,
        uninstructedWatts,
        homeWatts,
        states,
        firstOverdueRow);
  }
}
