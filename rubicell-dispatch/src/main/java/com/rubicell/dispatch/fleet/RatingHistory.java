package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment.FormerRating;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The power ratings and hubs that batteries had earlier in the correction horizon. */
public final class RatingHistory {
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
  private int firstChangeNumber = 1;

  public RatingHistory(List<Change> snapshot) {
    snapshot.forEach(this::addChange);
  }

  public List<Change> captureSnapshot() {
    return changes.stream().map(LinkedChange::change).toList();
  }

  /** Records the present ratings of batteries that an entry at {@code timeMillis} changes. */
  public void recordChange(
      long timeMillis, RatingChange entry, IntFunction<BatteryRating> ratings) {
    int[] batteryIndexes = entry.batteryIndexes();
    int rowCount = batteryIndexes.length;
    List<String> hubIds = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      String hubId = ratings.apply(batteryIndexes[row]).hubId();
      hubIds.add(hubId.equals(entry.ratings().get(row).hubId()) ? "" : hubId);
    }
    var change =
        new Change(
            timeMillis / 1000,
            batteryIndexes,
            new int[rowCount],
            new int[rowCount],
            hubIds.stream().allMatch(String::isEmpty) ? List.of() : hubIds);
    for (int row = 0; row < rowCount; row++) {
      BatteryRating rating = ratings.apply(batteryIndexes[row]);
      change.maxChargeWatts()[row] = rating.maxChargeWatts();
      change.maxDischargeWatts()[row] = rating.maxDischargeWatts();
    }
    addChange(change);
    while (changes.getFirst().change().second()
        < change.second() - EnrolmentView.CORRECTION_HORIZON_SECONDS) {
      changes.removeFirst();
      firstChangeNumber++;
    }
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
      previousLinks[row] = newestLinkByBattery[batteryIndex];
      newestLinkByBattery[batteryIndex] = (number << Integer.SIZE) | row;
    }
    changes.add(new LinkedChange(change, previousLinks));
  }
}
