package com.rubicell.verifier.payout;

import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.EnergyLimits;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.Statement;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Sums the households' shares of some periods, by docs/spec/payout.md. Not thread-safe. */
final class ShareAccumulator {
  /** Shares are in billionths of a penny. */
  static final int SHARE_SCALE = 9;

  static final long SHARES_PER_PENNY = 1_000_000_000;

  final long[] shareByHousehold;
  final List<Payout.AccountLine> accountLines = new ArrayList<>();
  long netPence;

  private final PayoutRule rule;
  private final Registry registry;
  private final HouseholdIndex index;
  private final long sharesPerNetPenny;
  private final int tracedHousehold;
  private final BatteryRows rows;
  private final int[] householdByBattery;
  private final long[] deliveredJoulesByRow;

  /** The rows of one region in one period, and the shares that they divide. */
  private static final class RegionPool {
    long shares;
    int direction;

    /** The delivery beyond the attributed energy: the own use that the held batteries gave up. */
    long displacedJoules;

    long attributedCount;
    long deliveredJoules;
    long readingCount;

    long getTotalWeight() {
      return deliveredJoules > 0 ? deliveredJoules : readingCount;
    }

    long computeDeliveredJoules(BatteryRows rows, int row) {
      int count = rows.attributedCounts[row];
      long displacedShare =
          count == 0 ? 0 : Math.multiplyExact(displacedJoules, count) / attributedCount;
      return Math.max(0, direction * rows.attributedJoules[row] + displacedShare);
    }

    /** Returns {@code shares x weight / total weight}, rounded towards zero. */
    long computeShare(long weight) {
      long total = getTotalWeight();
      long remainder = shares % total;
      long product = remainder * weight;
      return shares / total * weight
          + (Math.multiplyHigh(remainder, weight) == product >> (Long.SIZE - 1)
              ? product / total
              : BigInteger.valueOf(remainder)
                  .multiply(BigInteger.valueOf(weight))
                  .divide(BigInteger.valueOf(total))
                  .longValueExact());
    }
  }

  /** {@code tracedHousehold} gets {@link #accountLines}, unless it is negative. */
  ShareAccumulator(
      PayoutRule rule,
      Registry registry,
      HouseholdIndex index,
      int aggregatorShareBp,
      int tracedHousehold) {
    this.rule = rule;
    this.registry = registry;
    this.index = index;
    this.tracedHousehold = tracedHousehold;
    sharesPerNetPenny =
        SHARES_PER_PENNY / Payout.MAX_SHARE_BP * (Payout.MAX_SHARE_BP - aggregatorShareBp);
    shareByHousehold = new long[index.getHouseholdIds().size()];
    rows = new BatteryRows(index);
    deliveredJoulesByRow = new long[index.getBatteryCount()];
    householdByBattery = new int[index.getBatteryCount()];
  }

  void addRevision(SignedRevision revision) {
    Statement statement = revision.readStatement();
    netPence = Math.addExact(netPence, statement.netPence());
    List<Statement.Region> regions = statement.regions();
    if (regions.stream().allMatch(region -> region.netPence() == 0)) {
      return;
    }
    rows.parseRows(
        revision.readFile(BatteryTotalsCsv.FILE_NAME, statement.batteriesCsvDigest()),
        regions.stream().map(Statement.Region::regionId).toList());
    if (rule == PayoutRule.PRO_RATA_2 && regions.getFirst().assessment() != null) {
      limitRowsToRatings(statement.period());
    }
    long[] attributedJoules = new long[regions.size()];
    long[] attributedCounts = new long[regions.size()];
    for (int row = 0; row < rows.rowCount; row++) {
      attributedJoules[rows.regions[row]] += rows.attributedJoules[row];
      attributedCounts[rows.regions[row]] += rows.attributedCounts[row];
    }
    var pools = new RegionPool[regions.size()];
    Arrays.setAll(pools, i -> createPool(regions.get(i), attributedJoules[i], attributedCounts[i]));
    for (int row = 0; row < rows.rowCount; row++) {
      RegionPool pool = pools[rows.regions[row]];
      deliveredJoulesByRow[row] = pool.computeDeliveredJoules(rows, row);
      pool.deliveredJoules += deliveredJoulesByRow[row];
    }
    for (RegionPool pool : pools) {
      if (pool.getTotalWeight() == 0) {
        addShare(HouseholdIndex.UNASSIGNED, pool.shares);
      }
    }
    index.fillHouseholds(statement.period(), householdByBattery);
    for (int row = 0; row < rows.rowCount; row++) {
      RegionPool pool = pools[rows.regions[row]];
      if (pool.shares != 0 && pool.getTotalWeight() > 0) {
        addRow(statement, pool, row);
      }
    }
  }

  private void limitRowsToRatings(long period) {
    var interval = new PeriodInterval(period, registry.getGenesis().periodSeconds());
    PeriodFleet fleet = registry.createFleet(interval);
    EnergyLimits limits = registry.createEnergyLimits(interval, fleet);
    for (int row = 0; row < rows.rowCount; row++) {
      int batteryIndex = fleet.indexesSortedById()[rows.batteries[row]];
      long count = rows.attributedCounts[row];
      rows.attributedJoules[row] =
          Math.clamp(
              rows.attributedJoules[row],
              -(count * limits.maxImportJoules()[batteryIndex] + Ruleset.METER_STEP_JOULES),
              count * limits.maxExportJoules()[batteryIndex] + Ruleset.METER_STEP_JOULES);
    }
  }

  private RegionPool createPool(Statement.Region region, long rowJoules, long attributedCount) {
    var pool = new RegionPool();
    pool.attributedCount = attributedCount;
    pool.shares = Math.multiplyExact(region.netPence(), sharesPerNetPenny);
    pool.readingCount = region.readingsCounted();
    Statement.Assessment assessment = region.assessment();
    pool.direction =
        assessment == null
            ? Long.signum(region.energy().attributedJ())
            : sumDeviations(region).signum();
    if (assessment != null && assessment.deliveredJ().signum() > 0) {
      pool.displacedJoules =
          Math.subtractExact(assessment.deliveredJ().longValueExact(), pool.direction * rowJoules);
    }
    return pool;
  }

  /** Returns the instructed energy less the baseline, with its sign. */
  private static BigInteger sumDeviations(Statement.Region region) {
    GbBalancingResult balancing = region.gbBalancing();
    return balancing != null
        ? balancing.offerJ().add(balancing.bidJ())
        : Objects.requireNonNull(region.payAsInstructed()).lines().stream()
            .map(line -> BigInteger.valueOf(line.instructedJ()))
            .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private void addRow(Statement statement, RegionPool pool, int row) {
    long weight = pool.deliveredJoules > 0 ? deliveredJoulesByRow[row] : rows.readingCounts[row];
    long share = weight == 0 ? 0 : pool.computeShare(weight);
    int household = householdByBattery[rows.batteries[row]];
    addShare(household, share);
    if (household == tracedHousehold) {
      Statement.Region region = statement.regions().get(rows.regions[row]);
      accountLines.add(
          new Payout.AccountLine(
              statement.periodStart(),
              statement.revision(),
              index.getBatteryId(rows.batteries[row]),
              region.regionId(),
              region.netPence(),
              pool.deliveredJoules > 0 ? "joules" : "readings",
              weight,
              pool.getTotalWeight(),
              BigDecimal.valueOf(share, SHARE_SCALE)));
    }
  }

  private void addShare(int household, long share) {
    shareByHousehold[household] = Math.addExact(shareByHousehold[household], share);
  }
}
