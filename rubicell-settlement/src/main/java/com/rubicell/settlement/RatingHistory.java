package com.rubicell.settlement;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.period.PeriodFleet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Each battery's power ratings over time, and the second from which its readings are eligible. */
final class RatingHistory {
  private final IntArrayList maxChargeWatts = new IntArrayList();
  private final IntArrayList maxDischargeWatts = new IntArrayList();
  private final LongArrayList eligibleFromSeconds = new LongArrayList();
  private final List<TimedChange> changes = new ArrayList<>();

  private record TimedChange(long fromSecond, RatingChange change) {}

  void addAll(RatingHistory other) {
    maxChargeWatts.addAll(other.maxChargeWatts);
    maxDischargeWatts.addAll(other.maxDischargeWatts);
    eligibleFromSeconds.addAll(other.eligibleFromSeconds);
    changes.addAll(other.changes);
  }

  void addEnrolment(EntryHeader header, Enrolment enrolment) {
    long fromSecond = Math.max(enrolment.enrolledFromSecond(), toSecond(header));
    for (Enrolment.Battery battery : enrolment.batteries()) {
      maxChargeWatts.add(battery.rating().maxChargeWatts());
      maxDischargeWatts.add(battery.rating().maxDischargeWatts());
      eligibleFromSeconds.add(fromSecond);
    }
  }

  void addChange(EntryHeader header, RatingChange change) {
    for (int batteryIndex : change.batteryIndexes()) {
      Fields.requireRange("batteryIndex", batteryIndex, 0, maxChargeWatts.size() - 1L);
    }
    changes.add(new TimedChange(toSecond(header) + 1, change));
  }

  void addRestatement(RatingRestatement restatement) {
    int firstIndex = restatement.firstBatteryIndex();
    Fields.requireRange(
        "firstBatteryIndex",
        firstIndex,
        0,
        (long) maxChargeWatts.size() - restatement.maxChargeWatts().length);
    maxChargeWatts.setElements(firstIndex, restatement.maxChargeWatts());
    maxDischargeWatts.setElements(firstIndex, restatement.maxDischargeWatts());
  }

  /** A battery of {@code fleet} that is expected to send no reading has no eligible one. */
  RatedEligibility createEligibility(
      PeriodInterval interval, PeriodFleet fleet, int allowanceJoules) {
    int[] startSeconds = new int[maxChargeWatts.size()];
    for (int battery = 0; battery < startSeconds.length; battery++) {
      startSeconds[battery] =
          fleet.expectedReadingCounts()[battery] == 0
              ? interval.seconds()
              : interval.clampToOffset(eligibleFromSeconds.getLong(battery));
    }
    int[] chargeWatts = maxChargeWatts.toIntArray();
    int[] dischargeWatts = maxDischargeWatts.toIntArray();
    var stepsByBattery = new TreeMap<Integer, NavigableMap<Integer, BatteryRating>>();
    for (TimedChange timed : changes) {
      int offset = interval.clampToOffset(timed.fromSecond());
      for (int i = 0; offset < interval.seconds() && i < timed.change().ratings().size(); i++) {
        int battery = timed.change().batteryIndexes()[i];
        BatteryRating rating = timed.change().ratings().get(i);
        if (offset == 0) {
          chargeWatts[battery] = rating.maxChargeWatts();
          dischargeWatts[battery] = rating.maxDischargeWatts();
          stepsByBattery.remove(battery);
        } else {
          var steps = stepsByBattery.computeIfAbsent(battery, _ -> new TreeMap<>());
          steps.tailMap(offset).clear();
          steps.put(offset, rating);
        }
      }
    }
    return new RatedEligibility(
        allowanceJoules, startSeconds, chargeWatts, dischargeWatts, stepsByBattery);
  }

  private static long toSecond(EntryHeader header) {
    return Math.floorDiv(header.timeMillis(), PeriodInterval.MILLIS_PER_SECOND);
  }
}
