package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.EnergyHistogram.Row;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.List;

/** What each row of a histogram is sure to be able to move, at one time of a projection. */
public final class UsableEnergy {
  /** The share of imported energy that cannot be exported again: 90% round-trip efficiency. */
  private static final long LOSS_PERCENT = 10;

  /** A row's state is its energy in each direction, and its losses. */
  static final int STATE_COLUMN_COUNT = 3;

  private static final int LAST_LEVEL = RegionAvailability.CHARGE_LEVEL_COUNT - 1;
  private static final long JOULES_PER_WATT_HOUR = 3600;

  /** By {@link Flow.Rows#getColumn} and row. */
  private final long[][] limitWatts;

  /** By direction and row. Negative energy must move the other way before any is usable. */
  private final long[][] joules;

  /** The energy of one charge level, by row. */
  private final long[] levelJoules;

  /** Losses become room at the next export, so that consecutive imports cannot use them. */
  private final long[] lostJoules;

  /** By column, the sum of the limits before each row. */
  private final long[][] cumulativeWatts;

  /** By direction and row, what the homes take between spans without an imported baseline. */
  private final long[][] homeWatts;

  private final WaterFilling filling = new WaterFilling();

  private UsableEnergy(
      long[][] limitWatts,
      long[][] cumulativeWatts,
      long[][] homeWatts,
      long[] levelJoules,
      long[][] joules) {
    this.homeWatts = homeWatts;
    this.levelJoules = levelJoules;
    this.cumulativeWatts = cumulativeWatts;
    this.limitWatts = limitWatts;
    this.joules = joules;
    lostJoules = new long[joules[0].length];
  }

  /** {@code overrun} is divided among the rows at the first and the last charge level. */
  public static UsableEnergy createFromRows(List<Row> rows, int tierCount, ChargeOverrun overrun) {
    var energy =
        new UsableEnergy(
            new long[2 * tierCount][rows.size()],
            new long[2 * tierCount][rows.size() + 1],
            new long[2][rows.size()],
            new long[rows.size()],
            new long[2][rows.size()]);
    long reserveWattHours = 0;
    long fullWattHours = 0;
    for (Row row : rows) {
      reserveWattHours += row.chargeLevel() == 0 ? row.reserveWattHours() : 0;
      fullWattHours += row.chargeLevel() == LAST_LEVEL ? row.capacityWattHours() : 0;
    }
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      energy.levelJoules[i] = -computeJoules(Direction.EXPORT, 0, row.capacityWattHours());

      for (Direction direction : Direction.values()) {
        int index = direction.ordinal();
        for (int tier = 0; tier < tierCount; tier++) {
          int column = 2 * tier + index;
          energy.limitWatts[column][i] = row.getLimitWatts(tier, direction);
          energy.cumulativeWatts[column][i + 1] =
              energy.cumulativeWatts[column][i] + energy.limitWatts[column][i];
        }
        energy.joules[index][i] =
            computeJoules(direction, row.chargeLevel(), row.capacityWattHours());
      }
      if (row.chargeLevel() == 0 && reserveWattHours > 0) {
        energy.joules[0][i] -=
            Proportions.scaleValue(
                JOULES_PER_WATT_HOUR * Math.min(reserveWattHours, overrun.belowReserveWattHours()),
                row.reserveWattHours(),
                reserveWattHours);
      } else if (row.chargeLevel() == LAST_LEVEL) {
        energy.joules[1][i] -=
            Proportions.scaleValue(
                JOULES_PER_WATT_HOUR * overrun.aboveCapacityWattHours(),
                row.capacityWattHours(),
                fullWattHours);
      }
    }
    return energy;
  }

  /**
   * Call it once, before any copy. The first {@code presentCount} rows make up the region's
   * measured baseline. They share its difference from their own use pro rata to capacity, in the
   * direction in which that takes more from them.
   */
  public void assignHomes(List<Row> rows, int presentCount, long measuredWatts) {
    long differenceWatts = measuredWatts;
    long totalWattHours = 0;
    for (Row row : rows.subList(0, presentCount)) {
      differenceWatts -= row.ownUseWatts();
      totalWattHours += row.capacityWattHours();
    }
    for (int i = 0; i < rows.size(); i++) {
      long ownWatts = rows.get(i).ownUseWatts();
      long addedWatts =
          i < presentCount
              ? Proportions.scaleValue(
                  differenceWatts, rows.get(i).capacityWattHours(), totalWattHours)
              : 0;
      for (Direction direction : Direction.values()) {
        homeWatts[direction.ordinal()][i] =
            Math.max(
                direction.getMagnitude(ownWatts), direction.getMagnitude(ownWatts + addedWatts));
      }
    }
  }

  public long sumHomeWatts(Direction direction) {
    return Proportions.sumValues(homeWatts[direction.ordinal()]);
  }

  /** A battery stops on reaching the last level, and may be about to leave its present one. */
  public static long computeJoules(Direction direction, int chargeLevel, long capacityWattHours) {
    return ((direction == Direction.EXPORT ? chargeLevel : LAST_LEVEL - chargeLevel) - 1)
        * capacityWattHours
        * (JOULES_PER_WATT_HOUR / RegionAvailability.CHARGE_LEVEL_COUNT);
  }

  /** Returns how much of an import can be exported again. */
  public static long deductLoss(long importedJoules) {
    return importedJoules - importedJoules * LOSS_PERCENT / 100;
  }

  /** The inverse of {@link #deductLoss}, rounded up. */
  static long addLoss(long storedJoules) {
    return Math.ceilDiv(100 * storedJoules, 100 - LOSS_PERCENT);
  }

  public UsableEnergy createCopy() {
    var copy =
        new UsableEnergy(
            limitWatts,
            cumulativeWatts,
            homeWatts,
            levelJoules,
            new long[][] {joules[0].clone(), joules[1].clone()});
    System.arraycopy(lostJoules, 0, copy.lostJoules, 0, lostJoules.length);
    return copy;
  }

  public long sumLimitWatts(Direction direction, Flow.Rows rows) {
    return cumulativeWatts[rows.getColumn(direction)][rows.end()]
        - cumulativeWatts[rows.getColumn(direction)][rows.first()];
  }

  public int getRowCount() {
    return lostJoules.length;
  }

  long getJoules(Direction direction, int row) {
    return joules[direction.ordinal()][row];
  }

  long getLevelJoules(int row) {
    return levelJoules[row];
  }

  void copyRow(int row, UsableEnergy source) {
    joules[0][row] = source.joules[0][row];
    joules[1][row] = source.joules[1][row];
    lostJoules[row] = source.lostJoules[row];
  }

  /** {@code states} is by column, index and row. The first columns are the directions. */
  void saveRow(int row, long[][][] states, int index) {
    states[0][index][row] = joules[0][row];
    states[1][index][row] = joules[1][row];
    states[2][index][row] = lostJoules[row];
  }

  void restoreRow(int row, long[][][] states, int index) {
    joules[0][row] = states[0][index][row];
    joules[1][row] = states[1][index][row];
    lostJoules[row] = states[2][index][row];
  }

  /**
   * Treats a row that is just beyond its usable range as being at its end. A plan cannot find that
   * a negligible amount in the other direction would make such a row usable.
   */
  public void ignoreSmallDeficit(Direction direction, int row) {
    long usableJoules = getJoules(direction, row);
    if (usableJoules < 0 && -usableJoules <= levelJoules[row] / 8) {
      joules[direction.ordinal()][row] = 0;
    }
  }

  /** Changes what a row can move in one direction only. */
  public void deductJoules(Direction direction, int row, long deductedJoules) {
    joules[direction.ordinal()][row] -= deductedJoules;
  }

  /**
   * Moves as much of {@code requiredJoules} as fits, longest time to go first. Returns each row's
   * share.
   */
  long[] moveEnergy(Flow flow, long requiredJoules, long[] limitJoules) {
    long[] shares = divideEnergy(flow, requiredJoules, limitJoules);
    for (int row = 0; row < shares.length; row++) {
      moveShare(flow.direction(), row, shares[row]);
    }
    return shares;
  }

  /** A released battery also uses the last charge level, which no setpoint does. */
  void followBaseline(Flow flow, int row, long limitJoules) {
    if (limitJoules > 0) {
      long share = Math.clamp(getJoules(flow.direction(), row) + levelJoules[row], 0, limitJoules);
      if (flow.kind() == Flow.Kind.IMPORTED_BASELINE) {
        moveShare(flow.direction(), row, share);
      } else {
        deductJoules(flow.direction(), row, share);
      }
    }
  }

  void moveShare(Direction direction, int row, long share) {
    if (direction == Direction.EXPORT) {
      joules[0][row] -= share;
      joules[1][row] += share + lostJoules[row];
      lostJoules[row] = 0;
    } else {
      long lossJoules = share - deductLoss(share);
      joules[0][row] += share - lossJoules;
      joules[1][row] -= share;
      lostJoules[row] += lossJoules;
    }
  }

  /**
   * Keeps energy for the part of {@code flow} that exceeds the power limits, because a limit may
   * end. The other direction gains nothing. Returns what each row keeps.
   */
  long[] reserveExcess(Flow flow) {
    long[] shares =
        divideEnergy(flow, flow.excessJoules(), listLimitJoules(flow, Integer.MAX_VALUE));
    for (int row = 0; row < shares.length; row++) {
      deductJoules(flow.direction(), row, shares[row]);
    }
    return shares;
  }

  /**
   * Returns what each row's power limit allows it to give to {@code flow} or, for a baseline, what
   * its homes take.
   */
  long[] listLimitJoules(Flow flow) {
    if (flow.kind() != Flow.Kind.IMPORTED_BASELINE) {
      return listLimitJoules(flow, flow.durationMillis());
    }
    long[] watts = getLimitWatts(flow);
    long[] limits = new long[watts.length];
    long totalWatts = sumLimitWatts(flow.direction(), flow.rows());
    for (int i = flow.rows().first(); i < flow.rows().end() && totalWatts > 0; i++) {
      limits[i] = Proportions.scaleUp(flow.joules() - flow.excessJoules(), watts[i], totalWatts);
    }
    return limits;
  }

  private long[] listLimitJoules(Flow flow, long millis) {
    long[] watts =
        flow.kind() == Flow.Kind.MEASURED_BASELINE
            ? homeWatts[flow.direction().ordinal()]
            : getLimitWatts(flow);
    long[] limits = new long[watts.length];
    long seconds = millis / 1000;
    long remainderMillis = millis % 1000;
    for (int i = flow.rows().first(); i < flow.rows().end(); i++) {
      limits[i] = watts[i] * seconds;
    }
    for (int i = flow.rows().first(); i < flow.rows().end() && remainderMillis > 0; i++) {
      limits[i] += (watts[i] * remainderMillis + 999) / 1000;
    }
    return limits;
  }

  /** Deducts from each row the most that any split of {@code flow} takes. */
  public void deductWorstCase(Flow flow) {
    long[] remaining = joules[flow.direction().ordinal()];
    long[] shares = computeMaxShares(flow, listLimitJoules(flow));
    Arrays.setAll(remaining, i -> remaining[i] - Math.min(shares[i], flow.joules()));
  }

  private long[] divideEnergy(Flow flow, long requiredJoules, long[] limitJoules) {
    int index = flow.direction().ordinal();
    long[] shares = computeMaxShares(flow, limitJoules);
    filling.reduceShares(shares, requiredJoules, joules[index], getLimitWatts(flow));
    return shares;
  }

  private long[] getLimitWatts(Flow flow) {
    return limitWatts[flow.rows().getColumn(flow.direction())];
  }

  private long[] computeMaxShares(Flow flow, long[] limitJoules) {
    long[] usableJoules = joules[flow.direction().ordinal()];
    long[] shares = new long[limitJoules.length];
    for (int i = 0; i < shares.length; i++) {
      shares[i] = Math.max(0, Math.min(usableJoules[i], limitJoules[i]));
    }
    return shares;
  }
}
