package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.request.RestrictionSummary;
import com.rubicell.model.dispatch.Restriction;
import java.util.List;
import java.util.Optional;

/**
 * A committed restriction.
 *
 * @param index the entry that added it
 * @param endMillis its own end, or the earlier time at which it was ended
 * @param guaranteeIndex the entry that guaranteed it, or 0
 * @param guaranteedMillis the time from which batteries are sure to obey it, if it has that entry
 */
public record StoredRestriction(
    Restriction restriction,
    String caller,
    long index,
    long startMillis,
    long endMillis,
    long guaranteeIndex,
    long guaranteedMillis) {
  private static final int MAX_SUMMARY_BATTERY_COUNT = 3;

  boolean isGuaranteed() {
    return guaranteeIndex != 0;
  }

  /**
   * Returns whether adding {@code other} at {@code timeMillis} is a repeat. One that was ended
   * early is added anew. A listing and a restore state the start of one that began at once, so
   * either may lack it.
   */
  boolean isRepeatedBy(Restriction other, long timeMillis) {
    Restriction listed = restriction.withDefaultStart(startMillis);
    return (restriction.equals(other)
            || listed.equals(
                startMillis <= timeMillis ? other.withDefaultStart(startMillis) : other))
        && endMillis == other.endMillis();
  }

  /** Returns its description for the feed. */
  RestrictionSummary summarize() {
    return describe(MAX_SUMMARY_BATTERY_COUNT);
  }

  RestrictionSummary describe(int maxBatteryCount) {
    List<String> batteryIds = restriction.batteryIds();
    return new RestrictionSummary(
        new Restriction(
            getId(),
            restriction.zoneId(),
            batteryIds.subList(0, Math.min(maxBatteryCount, batteryIds.size())),
            restriction.startMillis(),
            restriction.endMillis(),
            restriction.maxExportWatts(),
            restriction.maxImportWatts(),
            restriction.reserveWattHours()),
        batteryIds.size(),
        caller,
        index,
        startMillis,
        endMillis,
        isGuaranteed() ? Optional.of(guaranteedMillis) : Optional.empty());
  }

  String getId() {
    return restriction.restrictionId();
  }

  int getLimitWatts(Direction direction) {
    return (direction == Direction.EXPORT
            ? restriction.maxExportWatts()
            : restriction.maxImportWatts())
        .orElse(BatteryLimits.UNLIMITED);
  }

  StoredRestriction withEnd(long timeMillis) {
    return new StoredRestriction(
        restriction, caller, index, startMillis, timeMillis, guaranteeIndex, guaranteedMillis);
  }

  StoredRestriction withGuarantee(long entryIndex, long timeMillis) {
    return new StoredRestriction(
        restriction,
        caller,
        index,
        startMillis,
        endMillis,
        entryIndex,
        Math.max(startMillis, timeMillis));
  }
}
