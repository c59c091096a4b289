package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment.FormerRating;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The power ratings and hubs that batteries had earlier in the correction horizon. */
public final class RatingHistory {
  /** Keeps one battery's enrolment below 1 MB. It allows 11 changes a day. */
  public static final int MAX_CHANGE_COUNT = 10_000;

  /**
   * The ratings that one entry, journaled in {@code second}, replaced.
   *
   * @param formerHubIds for each row, the hub that it took the battery from, or an empty string.
   *     The list is empty if there is none.
   */
  public record Change(
      long second,
      int[] batteryIndexes,
      int[] maxChargeWatts,
      int[] maxDischargeWatts,
      @Since(3) List<String> formerHubIds) {}

  /**
   * A change, and for each row a link to that battery's previous change. A link holds a change's
   * number, counted from 1, above its row.
   */
  private record LinkedChange(Change change, long[] previousLinks) {}

  private final List<LinkedChange> changes = new ArrayList<>();
  private long[] newestLinkByBattery = new long[0];
  private int[] changeCountByBattery = new int[0];
  private int firstChangeNumber = 1;
  private long byteCount;

  public RatingHistory(List<Change> snapshot) {
    snapshot.forEach(this::addChange);
  }

  public List<Change> captureSnapshot() {
    return changes.stream().map(LinkedChange::change).toList();
  }

  public long getSnapshotBytes() {
    return byteCount;
  }

  public int countChanges(int batteryIndex) {
    return batteryIndex < changeCountByBattery.length ? changeCountByBattery[batteryIndex] : 0;
  }

  /** Returns whether a change is recorded. No reading is judged by the capacity. */
  public static boolean isRecorded(BatteryRating former, BatteryRating next) {
    return former.maxChargeWatts() != next.maxChargeWatts()
        || former.maxDischargeWatts() != next.maxDischargeWatts()
        || !former.hubId().equals(next.hubId());
  }

  /** Records the present ratings of batteries that an entry at {@code timeMillis} changes. */
  public void recordChange(
      long timeMillis, RatingChange entry, IntFunction<BatteryRating> ratings) {
    var batteryIndexes = new IntArrayList();
    List<BatteryRating> formerRatings = new ArrayList<>();
    List<String> hubIds = new ArrayList<>();
    for (int row = 0; row < entry.batteryIndexes().length; row++) {
      BatteryRating former = ratings.apply(entry.batteryIndexes()[row]);
      BatteryRating next = entry.ratings().get(row);
      if (isRecorded(former, next)) {
        batteryIndexes.add(entry.batteryIndexes()[row]);
        formerRatings.add(former);
        hubIds.add(former.hubId().equals(next.hubId()) ? "" : former.hubId());
      }
    }
    if (!batteryIndexes.isEmpty()) {
      addChange(
          new Change(
              timeMillis / 1000,
              batteryIndexes.toIntArray(),
              formerRatings.stream().mapToInt(BatteryRating::maxChargeWatts).toArray(),
              formerRatings.stream().mapToInt(BatteryRating::maxDischargeWatts).toArray(),
              hubIds.stream().allMatch(String::isEmpty) ? List.of() : hubIds));
    }
  }

  /**
   * Removes the oldest change if it precedes the correction horizon, and returns whether it did.
   */
  public boolean removeExpiredChange(long timeMillis) {
    if (changes.isEmpty()
        || changes.getFirst().change().second()
            >= timeMillis / 1000 - EnrolmentView.CORRECTION_HORIZON_SECONDS) {
      return false;
    }
    Change change = changes.removeFirst().change();
    firstChangeNumber++;
    byteCount -= RecordCodec.of(Change.class).computeSize(change);
    for (int batteryIndex : change.batteryIndexes()) {
      changeCountByBattery[batteryIndex]--;
    }
    return true;
  }

  /** Returns a battery's former ratings, newest first. */
  public List<FormerRating> listFormerRatings(int batteryIndex) {
    List<FormerRating> ratings = new ArrayList<>();
    long link = batteryIndex < newestLinkByBattery.length ? newestLinkByBattery[batteryIndex] : 0;
    while (link >>> Integer.SIZE >= firstChangeNumber) {
      LinkedChange linked = changes.get((int) (link >>> Integer.SIZE) - firstChangeNumber);
      Change change = linked.change();
      int row = (int) link;
      ratings.add(
          new FormerRating(
              change.second(),
              change.maxChargeWatts()[row],
              change.maxDischargeWatts()[row],
              row < change.formerHubIds().size() ? change.formerHubIds().get(row) : ""));
      link = linked.previousLinks()[row];
    }
    return ratings;
  }

  private void addChange(Change change) {
    long number = (long) firstChangeNumber + changes.size();
    long[] previousLinks = new long[change.batteryIndexes().length];
    for (int row = 0; row < previousLinks.length; row++) {
      int batteryIndex = change.batteryIndexes()[row];
      newestLinkByBattery = LongArrays.grow(newestLinkByBattery, batteryIndex + 1);
      changeCountByBattery = IntArrays.grow(changeCountByBattery, batteryIndex + 1);
      changeCountByBattery[batteryIndex]++;
      previousLinks[row] = newestLinkByBattery[batteryIndex];
      newestLinkByBattery[batteryIndex] = (number << Integer.SIZE) | row;
    }
    changes.add(new LinkedChange(change, previousLinks));
    byteCount += RecordCodec.of(Change.class).computeSize(change);
  }
}
