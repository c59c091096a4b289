package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.UsableEnergy;
import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.PlannedTransfers;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.dispatch.split.Direction;
import com.rubicell.dispatch.split.Proportions;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Follows the usable energy of regions through their levels, from the state at one journal time. It
 * reads only sums over regions, so its cost does not depend on the number of batteries.
 */
public final class EnergyProjection {
  /** The share of imported energy that cannot be exported again: 90% round-trip efficiency. */
  private static final long LOSS_PERCENT = 10;

  private static final long JOULES_PER_WATT_HOUR = 3600;

  private final Fleet fleet;
  private final Schedule schedule;
  private final PlannedTransfers transfers;
  private final IntFunction<ChargeOverrun> overrunSource;
  private final long timeMillis;
  private final Map<Integer, long[]> scheduledMissingByRegion = new TreeMap<>();
  private long projectedLevelCount;

  /** A region's energy at one time of a projection. */
  private static final class Balance {
    private final UsableEnergy present;
    private UsableEnergy storage;

    /**
     * Losses are deducted at the next export, so that they never make capacity free for an import.
     */
    private long pendingLossJoules;

    // The energy moved so far, after losses, which is assumed to go to the thresholds of the
    // storage first.
    private long importedJoules;
    private long exportedJoules;

    // What levels have above the power limits. It stays booked, because a limit may end, but the
    // other direction must not rely on it.
    private long excessImportJoules;
    private long excessExportJoules;

    Balance(UsableEnergy present) {
      this.present = present;
      storage = present;
    }

    /** Follows a ramp in one direction, and returns the energy that does not fit. */
    long followRamp(long firstWatts, long lastWatts, long durationMillis) {
      int sign = Long.signum(firstWatts + lastWatts);
      long limitWatts = sign > 0 ? storage.exportLimitWatts() : storage.importLimitWatts();
      long lowWatts = Math.min(sign * firstWatts, sign * lastWatts);
      long highWatts = Math.max(sign * firstWatts, sign * lastWatts);
      long excessJoules = 0;
      if (lowWatts >= limitWatts) {
        excessJoules =
            Proportions.scaleValue(lowWatts + highWatts - 2 * limitWatts, durationMillis, 2000);
      } else if (highWatts > limitWatts) {
        long excessMillis =
            Proportions.scaleValue(durationMillis, highWatts - limitWatts, highWatts - lowWatts);
        excessJoules = Proportions.scaleValue(highWatts - limitWatts, excessMillis, 2000);
      }
      long joules = Proportions.scaleValue(lowWatts + highWatts, durationMillis, 2000);
      return moveEnergy(sign * joules, joules - excessJoules);
    }

    /**
     * Moves as much of {@code joules} as fits, where export is positive, and returns the rest. The
     * power limits allow a magnitude of {@code maxJoules}.
     */
    private long moveEnergy(long joules, long maxJoules) {
      if (joules > 0) {
        deductLosses();
      }
      long movedJoules =
          -deductThreshold(joules > 0 ? Direction.EXPORT : Direction.IMPORT).limitChange(-joules);
      storage = storage.addStored(-movedJoules);
      long excessJoules = Math.max(0, Math.abs(movedJoules) - maxJoules);
      if (movedJoules > 0) {
        exportedJoules += movedJoules - excessJoules;
        excessExportJoules += excessJoules;
      } else {
        long lossJoules = -movedJoules * LOSS_PERCENT / 100;
        long storedExcessJoules = excessJoules - excessJoules * LOSS_PERCENT / 100;
        importedJoules += Math.max(0, -movedJoules - lossJoules - storedExcessJoules);
        excessImportJoules += storedExcessJoules;
        pendingLossJoules += lossJoules;
      }
      return Math.abs(joules - movedJoules);
    }

    /**
     * Returns the storage without the energy that only took batteries out of their last level, or
     * that exceeded their power limits.
     */
    UsableEnergy deductThreshold(Direction direction) {
      return storage.addStored(
          storage.limitChange(
              direction == Direction.EXPORT
                  ? -Math.min(importedJoules, storage.exportThresholdJoules()) - excessImportJoules
                  : Math.min(exportedJoules, storage.importThresholdJoules())
                      + excessExportJoules));
    }

    /** Adds batteries, given by their present storage, that follow {@code source} until now. */
    void addArrival(UsableEnergy arrival, Balance source) {
      UsableEnergy projected = source.projectPart(arrival, 0);
      storage = storage.add(projected);
      excessImportJoules +=
          projected.storedJoules()
              - source.projectPart(arrival, -source.excessImportJoules).storedJoules();
      excessExportJoules +=
          projected.freeJoules()
              - source.projectPart(arrival, source.excessExportJoules).freeJoules();
      importedJoules += Math.min(source.importedJoules, arrival.exportThresholdJoules());
      exportedJoules += Math.min(source.exportedJoules, arrival.importThresholdJoules());
    }

    /** Projects a part of {@code present}, as if the region had {@code addedJoules} more. */
    private UsableEnergy projectPart(UsableEnergy part, long addedJoules) {
      return present.computeShiftTo(storage.addStored(addedJoules)).applyTo(part);
    }

    void deductLosses() {
      storage = storage.addStored(-Math.min(pendingLossJoules, storage.storedJoules()));
      pendingLossJoules = 0;
    }
  }

  /** {@code transfers} must be up to date. */
  EnergyProjection(
      Fleet fleet,
      Schedule schedule,
      PlannedTransfers transfers,
      IntFunction<ChargeOverrun> overrunSource,
      long timeMillis) {
    this.fleet = fleet;
    this.schedule = schedule;
    this.transfers = transfers;
    this.overrunSource = overrunSource;
    this.timeMillis = timeMillis;
  }

  long getProjectedLevelCount() {
    return projectedLevelCount;
  }

  /** Returns the energy that each of the region's {@code levels} would lack. */
  public long[] computeMissingWattHours(int regionIndex, List<Level> levels) {
    long[] missingJoules = new long[levels.size()];
    projectBalance(regionIndex, levels, Span.INFINITE_MILLIS - 1, missingJoules);
    long[] missingWattHours = new long[levels.size()];
    for (int i = 0; i < missingWattHours.length; i++) {
      missingWattHours[i] = Math.ceilDiv(missingJoules[i], JOULES_PER_WATT_HOUR);
    }
    return missingWattHours;
  }

  /**
   * Returns the scheduled bookings that would lack more energy if the region had {@code newLevels},
   * with what each would then lack.
   */
  public List<EnergyDeficit> findIncreasedDeficits(int regionIndex, List<Level> newLevels) {
    long[] newMissing = computeMissingWattHours(regionIndex, newLevels);
    List<Level> oldLevels = schedule.getLevels(regionIndex);
    long[] oldMissing = null;
    List<EnergyDeficit> deficits = new ArrayList<>();
    for (int i = 0; i < newMissing.length; i++) {
      Level level = newLevels.get(i);
      if (newMissing[i] > 0 && level.span().startMillis() > timeMillis) {
        if (oldMissing == null) {
          oldMissing =
              scheduledMissingByRegion.computeIfAbsent(
                  regionIndex, _ -> computeMissingWattHours(regionIndex, oldLevels));
        }
        int oldPosition = Schedule.findPosition(oldLevels, level.span().startMillis());
        if (oldPosition < oldLevels.size()
            && oldLevels.get(oldPosition).instructionIndex() == level.instructionIndex()
            && newMissing[i] > oldMissing[oldPosition]) {
          deficits.add(new EnergyDeficit(level.instructionIndex(), regionIndex, newMissing[i]));
        }
      }
    }
    return deficits;
  }

  /** Returns the region's storage at {@code untilMillis}, for a flow in {@code direction}. */
  UsableEnergy projectStorage(int regionIndex, long untilMillis, Direction direction) {
    return projectSchedule(regionIndex, untilMillis, direction).deductThreshold(direction);
  }

  private Balance projectSchedule(int regionIndex, long untilMillis, Direction direction) {
    List<Level> levels = schedule.getLevels(regionIndex);
    Balance balance = projectBalance(regionIndex, levels, untilMillis, new long[levels.size()]);
    if (direction == Direction.EXPORT) {
      balance.deductLosses();
    }
    return balance;
  }

  private Balance projectBalance(
      int regionIndex, List<Level> levels, long untilMillis, long[] missingJoules) {
    projectedLevelCount += levels.size();
    UsableEnergy present = fleet.getRegion(regionIndex).sumStorage();
    ChargeOverrun overrun = overrunSource.apply(regionIndex);
    var balance =
        new Balance(
            present.raiseThresholds(
                overrun.belowReserveWattHours() * JOULES_PER_WATT_HOUR,
                overrun.aboveCapacityWattHours() * JOULES_PER_WATT_HOUR));
    long transferMillis = Math.max(timeMillis, transfers.getEffectiveMillis());
    followLevels(balance, levels, timeMillis, Math.min(untilMillis, transferMillis), missingJoules);
    if (transferMillis <= untilMillis) {
      UsableEnergy.ChargeShift shift = present.computeShiftTo(balance.storage);
      for (PlannedTransfers.Transfer departure : transfers.listDepartures(regionIndex)) {
        balance.storage = balance.storage.subtract(shift.applyTo(departure.getStorage()));
      }
      // An arrival gets no setpoint of a span that started before its move.
      int position = Schedule.findPosition(levels, transferMillis);
      long arrivalMillis =
          position < levels.size()
                  && levels.get(position).span().startMillis() < transfers.getEffectiveMillis()
              ? Math.min(untilMillis, levels.get(position).span().endMillis())
              : transferMillis;
      followLevels(balance, levels, transferMillis, arrivalMillis, missingJoules);
      for (PlannedTransfers.Transfer arrival : transfers.listArrivals(regionIndex)) {
        balance.addArrival(
            arrival.getStorage(),
            projectSchedule(arrival.getSourceIndex(), transferMillis - 1, Direction.EXPORT));
      }
      followLevels(balance, levels, arrivalMillis, untilMillis, missingJoules);
    }
    return balance;
  }

  private static void followLevels(
      Balance balance, List<Level> levels, long fromMillis, long toMillis, long[] missingJoules) {
    for (int i = 0; i < levels.size() && levels.get(i).span().startMillis() < toMillis; i++) {
      Level level = levels.get(i);
      missingJoules[i] +=
          followProfile(
              balance,
              level.profile(),
              Math.max(fromMillis, level.span().startMillis()),
              Math.min(toMillis, level.span().endMillis()));
    }
  }

  /** Returns the energy that the profile lacks in {@code [fromMillis, toMillis)}. */
  private static long followProfile(
      Balance balance, Profile profile, long fromMillis, long toMillis) {
    int[] offsetsMillis = profile.offsetsMillis();
    long[] watts = profile.watts();
    long missingJoules = 0;
    for (int point = 0; point + 1 < watts.length; point++) {
      long lowerMillis = Math.max(fromMillis - profile.startMillis(), offsetsMillis[point]);
      long upperMillis = Math.min(toMillis - profile.startMillis(), offsetsMillis[point + 1]);
      if (lowerMillis >= upperMillis) {
        continue;
      }
      long lowerWatts = profile.interpolateWatts(point, profile.startMillis() + lowerMillis);
      long upperWatts = profile.interpolateWatts(point, profile.startMillis() + upperMillis);
      // A ramp through zero is two triangles, one in each direction.
      if (Long.signum(lowerWatts) * Long.signum(upperWatts) < 0) {
        long firstMillis =
            Proportions.scaleValue(upperMillis - lowerMillis, lowerWatts, lowerWatts - upperWatts);
        missingJoules += balance.followRamp(lowerWatts, 0, firstMillis);
        lowerMillis += firstMillis;
        lowerWatts = 0;
      }
      missingJoules += balance.followRamp(lowerWatts, upperWatts, upperMillis - lowerMillis);
    }
    return missingJoules;
  }
}
