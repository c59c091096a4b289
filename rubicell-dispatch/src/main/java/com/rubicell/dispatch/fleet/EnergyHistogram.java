package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sums a region's available batteries by destination, C-rate in each direction, and charge level.
 * Its size does not grow with the number of batteries. See journal/booked-energy.md.
 */
public final class EnergyHistogram {
  private static final int LEVEL_COUNT = RegionAvailability.CHARGE_LEVEL_COUNT;

  /** A C-rate is a power limit over a capacity, in units of 2^-20 per hour. */
  static final long RATE_UNIT = 1L << 20;

  private final Long2ObjectLinkedOpenHashMap<Bucket> bucketByKey =
      new Long2ObjectLinkedOpenHashMap<>();

  /**
   * A battery that stands for a part of a bucket, at one charge level.
   *
   * @param groupKey equal for the rows of a region that stand for the same batteries
   * @param ownUseWatts the sum of its batteries' own use
   * @param tierWatts if restrictions weaken the row, its export and import limit in each of the
   *     {@link LimitTiers} after the first
   */
  public record Row(
      long groupKey,
      int chargeLevel,
      long capacityWattHours,
      long reserveWattHours,
      long exportLimitWatts,
      long importLimitWatts,
      long ownUseWatts,
      long[] tierWatts) {
    private static final long[] NO_WATTS = {};

    public Row(
        long groupKey,
        int chargeLevel,
        long capacityWattHours,
        long reserveWattHours,
        long exportLimitWatts,
        long importLimitWatts) {
      this(
          groupKey,
          chargeLevel,
          capacityWattHours,
          reserveWattHours,
          exportLimitWatts,
          importLimitWatts,
          /* ownUseWatts= */ 0,
          NO_WATTS);
    }

    Row withOwnUse(long watts) {
      return new Row(
          groupKey,
          chargeLevel,
          capacityWattHours,
          reserveWattHours,
          exportLimitWatts,
          importLimitWatts,
          watts,
          tierWatts);
    }

    long getLimitWatts(int tier, Direction direction) {
      return tier > 0 && tierWatts.length > 0
          ? tierWatts[2 * (tier - 1) + direction.ordinal()]
          : direction == Direction.EXPORT ? exportLimitWatts : importLimitWatts;
    }
  }

  /** Batteries whose C-rates differ by less than half an octave. */
  final class Bucket {
    private final long key;
    private final int destinationIndex;
    private int batteryCount;

    // By direction. The range only widens, until the bucket is empty.
    private final long[] minRates = {Long.MAX_VALUE, Long.MAX_VALUE};
    private final long[] maxRates = new long[2];

    /** For each charge level: the export limit, the import limit, the capacity and the reserve. */
    private final long[] sums = new long[4 * LEVEL_COUNT];

    private Bucket(long key, int destinationIndex) {
      this.key = key;
      this.destinationIndex = destinationIndex;
    }

    long getGroupKey(int chargeLevel) {
      return key * LEVEL_COUNT + chargeLevel;
    }

    /** Adds {@code sign} equal batteries, or removes them if it is negative. */
    void addBattery(
        int sign,
        int chargeLevel,
        long exportLimitWatts,
        long importLimitWatts,
        long capacityWattHours,
        long reserveWattHours) {
      sums[4 * chargeLevel] += sign * exportLimitWatts;
      sums[4 * chargeLevel + 1] += sign * importLimitWatts;
      sums[4 * chargeLevel + 2] += sign * capacityWattHours;
      sums[4 * chargeLevel + 3] += sign * reserveWattHours;
      batteryCount += sign;
      if (batteryCount == 0) {
        bucketByKey.remove(key);
      }
    }

    /**
     * One battery with the sums would have the power of the fastest members for the energy of the
     * slowest. So the capacity is divided into parts at the two ends of each range of C-rates.
     * Every member can do what its own parts can.
     */
    private void addRows(int chargeLevel, List<Row> rows) {
      long capacity = sums[4 * chargeLevel + 2];
      long exportCut = findCut(chargeLevel, Direction.EXPORT);
      long importCut = findCut(chargeLevel, Direction.IMPORT);
      long from = 0;
      for (long to :
          new long[] {Math.min(exportCut, importCut), Math.max(exportCut, importCut), capacity}) {
        if (to > from) {
          rows.add(
              new Row(
                  getGroupKey(chargeLevel),
                  chargeLevel,
                  to - from,
                  Proportions.scaleValue(sums[4 * chargeLevel + 3], to - from, capacity),
                  sumWatts(chargeLevel, Direction.EXPORT, to)
                      - sumWatts(chargeLevel, Direction.EXPORT, from),
                  sumWatts(chargeLevel, Direction.IMPORT, to)
                      - sumWatts(chargeLevel, Direction.IMPORT, from)));
          from = to;
        }
      }
    }

    private long findCut(int chargeLevel, Direction direction) {
      int index = direction.ordinal();
      return findFastCapacity(
          sums[4 * chargeLevel + index],
          sums[4 * chargeLevel + 2],
          minRates[index],
          maxRates[index]);
    }

    private long sumWatts(int chargeLevel, Direction direction, long wattHours) {
      int index = direction.ordinal();
      return sumFastWatts(
          sums[4 * chargeLevel + index],
          sums[4 * chargeLevel + 2],
          minRates[index],
          maxRates[index],
          wattHours);
    }
  }

  /** Returns the capacity that has the highest C-rate, if the rest has the lowest. */
  static long findFastCapacity(long watts, long capacity, long minRate, long maxRate) {
    if (minRate == maxRate) {
      return capacity;
    }
    long excessWatts = watts - Proportions.scaleValue(capacity, minRate, RATE_UNIT);
    return Math.min(capacity, Proportions.scaleValue(excessWatts, RATE_UNIT, maxRate - minRate));
  }

  /** Returns the power of the fastest {@code wattHours} of the capacity. */
  static long sumFastWatts(long watts, long capacity, long minRate, long maxRate, long wattHours) {
    return wattHours == capacity
        ? watts
        : Math.min(
            Proportions.scaleValue(wattHours, maxRate, RATE_UNIT),
            watts - Proportions.scaleValue(capacity - wattHours, minRate, RATE_UNIT));
  }

  /** Returns the bucket of such batteries. It is valid until its last one is removed. */
  Bucket getOrCreateBucket(
      int destinationIndex, int exportLimitWatts, int importLimitWatts, int capacityWattHours) {
    long[] rates = {
      exportLimitWatts * RATE_UNIT / capacityWattHours,
      importLimitWatts * RATE_UNIT / capacityWattHours
    };
    long key =
        ((long) destinationIndex << 16) | (quantizeRate(rates[0]) << 8) | quantizeRate(rates[1]);
    Bucket bucket = bucketByKey.get(key);
    if (bucket == null) {
      bucket = new Bucket(key, destinationIndex);
      bucketByKey.put(key, bucket);
    }
    for (int i = 0; i < rates.length; i++) {
      bucket.minRates[i] = Math.min(bucket.minRates[i], rates[i]);
      bucket.maxRates[i] = Math.max(bucket.maxRates[i], rates[i]);
    }
    return bucket;
  }

  /**
   * Returns the batteries whose destination passes {@code destinationFilter}. That is the index of
   * their region once the planned changes are in effect, or {@link Battery#NO_REGION}.
   */
  List<Row> listRows(IntPredicate destinationFilter) {
    List<Row> rows = new ArrayList<>();
    for (Bucket bucket : bucketByKey.values()) {
      if (destinationFilter.test(bucket.destinationIndex)) {
        for (int chargeLevel = 0; chargeLevel < LEVEL_COUNT; chargeLevel++) {
          bucket.addRows(chargeLevel, rows);
        }
      }
    }
    return rows;
  }

  /** Returns the power limits of the same batteries, averaged in each bucket. */
  public LongStream streamLimitWatts(Direction direction, IntPredicate destinationFilter) {
    return bucketByKey.values().stream()
        .filter(bucket -> destinationFilter.test(bucket.destinationIndex))
        .flatMapToLong(
            bucket -> {
              long watts =
                  IntStream.range(0, LEVEL_COUNT)
                      .mapToLong(level -> bucket.sums[4 * level + direction.ordinal()])
                      .sum();
              return LongStream.generate(() -> Math.ceilDiv(watts, bucket.batteryCount))
                  .limit(bucket.batteryCount);
            });
  }

  /** Half octaves, from 128 hours to 2 minutes for the whole capacity. */
  private static long quantizeRate(long rate) {
    long boundedRate = rate == 0 ? 0 : Math.clamp(rate, RATE_UNIT / 128, RATE_UNIT * 32);
    return Long.numberOfLeadingZeros(boundedRate * boundedRate);
  }
}
