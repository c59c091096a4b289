package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.Deviations;
import com.rubicell.settlement.algorithm.GbBalancingAlgorithm;
import com.rubicell.settlement.algorithm.LadderBalancingAlgorithm;
import com.rubicell.settlement.algorithm.PayAsInstructedAlgorithm;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionBaseline;
import com.rubicell.settlement.algorithm.WindowDelivery;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.AppliedSystemPrice;
import com.rubicell.settlement.statement.Statement.Correction;
import com.rubicell.settlement.statement.Statement.Energy;
import com.rubicell.settlement.statement.Statement.Region;
import com.rubicell.settlement.statement.Statement.RegionTotals;
import com.rubicell.settlement.statement.StatementWriter;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assembles one revision from a period's dispatch inputs and reading totals. */
public final class StatementBuilder {
  private static final long BASIS_POINTS = 10_000;

  private final PeriodInputs inputs;
  private final List<PayAsInstructedAlgorithm> payAsInstructedByRegion;
  private final ReadingTotals totals;
  private final List<List<WindowDelivery>> deliveriesByRegion;
  private final RegionSums[] sumsByRegion;

  private static final class RegionSums {
    private long readingsCounted;
    private long readingsExpected;
    private long meteredJoules;
    private long uninstructedJoules;
    private long invalidJoules;

    void addBattery(BatteryTotals totals, int battery, int expectedCount) {
      readingsCounted += totals.getReadingCount(battery);
      readingsExpected += expectedCount;
      meteredJoules = Math.addExact(meteredJoules, totals.getMeteredJoules(battery));
      uninstructedJoules = Math.addExact(uninstructedJoules, totals.getUninstructedJoules(battery));
      invalidJoules = Math.addExact(invalidJoules, totals.getInvalidJoules(battery));
    }

    Energy computeEnergy(@Nullable Long ineligibleJoules) {
      long attributedJoules =
          Math.subtractExact(Math.subtractExact(meteredJoules, uninstructedJoules), invalidJoules);
      return new Energy(
          meteredJoules, attributedJoules, uninstructedJoules, invalidJoules, ineligibleJoules);
    }
  }

  private record EncodedRegion(Region region, byte[] json) {}

  /**
   * The part of one revision that needs no readings, and so can be computed while they are summed.
   */
  public record Preparation(
      PeriodInputs inputs, List<PayAsInstructedAlgorithm> payAsInstructedByRegion) {
    public static Preparation create(PeriodInputs inputs) {
      return new Preparation(
          inputs,
          inputs.ruleset() instanceof Ruleset.PayAsInstructed ruleset
              ? IntStream.range(0, inputs.schedules().size())
                  .mapToObj(
                      region ->
                          new PayAsInstructedAlgorithm(
                              ruleset,
                              inputs.interval(),
                              inputs.schedules().get(region).instructions(),
                              inputs.assessmentPlan().map(plan -> plan.getBaseline(region)),
                              inputs.schedules().get(region).acceptedSpans()))
                  .toList()
              : List.of());
    }
  }

  private StatementBuilder(
      Preparation preparation,
      ReadingTotals totals,
      BatteryTotals batteryTotals,
      ParallelMapper mapper) {
    inputs = preparation.inputs();
    payAsInstructedByRegion = preparation.payAsInstructedByRegion();
    this.totals = totals;
    deliveriesByRegion = totals.computeDeliveries(mapper);
    PeriodFleet fleet = inputs.fleet();
    sumsByRegion = new RegionSums[fleet.regionIds().size()];
    Arrays.setAll(sumsByRegion, _ -> new RegionSums());
    int[] regionIndexes = fleet.regionIndexes();
    int[] expectedCounts = fleet.expectedReadingCounts();
    for (int battery = 0; battery < regionIndexes.length; battery++) {
      sumsByRegion[regionIndexes[battery]].addBattery(
          batteryTotals, battery, expectedCounts[battery]);
    }
  }

  /**
   * Builds the revision that follows {@code previous}.
   *
   * @param totals those of the corrected readings
   * @param originalTotals the same instance, unless the period has meter corrections
   * @param batteryTotals the result of {@link ReadingTotals#finishRevision}
   * @param csvSupplier the {@link BatteryTotalsCsv} of {@code totals}, which another thread may
   *     encode meanwhile
   * @param newRanges the ranges that were replayed since the previous revision
   */
  public static Revision buildRevision(
      Preparation preparation,
      ReadingTotals totals,
      ReadingTotals originalTotals,
      BatteryTotals batteryTotals,
      Supplier<BatteryTotalsCsv> csvSupplier,
      Statement.SealReference seal,
      List<JournalRange> newRanges,
      Optional<Revision.Summary> previous,
      ParallelMapper mapper) {
    PeriodInputs inputs = preparation.inputs();
    var builder = new StatementBuilder(preparation, totals, batteryTotals, mapper);
    StatementBuilder original =
        inputs.meterCorrections().isEmpty()
            ? builder
            : createBuilder(inputs, originalTotals, mapper);
    List<String> regionIds = inputs.fleet().regionIds();
    List<EncodedRegion> encodedRegions =
        mapper.mapInParallel(
            IntStream.range(0, regionIds.size())
                .boxed()
                .sorted(Comparator.comparing(regionIds::get))
                .toList(),
            regionIndex -> {
              Region region = builder.settleRegion(regionIndex, original);
              return new EncodedRegion(region, StatementWriter.encodeRegion(region));
            });
    List<Region> regions = encodedRegions.stream().map(EncodedRegion::region).toList();
    var ranges = new ArrayList<>(previous.map(Revision.Summary::ranges).orElse(List.of()));
    ranges.addAll(newRanges);
    long counted = sumValues(regions, Region::readingsCounted);
    long expected = sumValues(regions, Region::readingsExpected);
    long completeness = expected == 0 ? BASIS_POINTS : counted * BASIS_POINTS / expected;
    BatteryTotalsCsv batteriesCsv = csvSupplier.get();
    PeriodInterval interval = inputs.interval();
    long startSecond = interval.getStartSecond();
    Ruleset ruleset = inputs.ruleset();
    var statement =
        new Statement(
            Statement.FORMATS.get(ruleset.hasBaselineRule() ? 2 : ruleset.hasSpanRule() ? 1 : 0),
            inputs.clusterId(),
            interval.period(),
            Instant.ofEpochSecond(startSecond).toString(),
            interval.seconds(),
            LondonCalendar.computeSettlementDate(startSecond).toString(),
            LondonCalendar.computeSettlementPeriod(startSecond, interval.seconds()),
            previous.map(summary -> summary.revision() + 1).orElse(0),
            new Statement.RulesetReference(ruleset.version(), ruleset.computeDigest()),
            seal,
            ranges,
            JournalRange.computeHash(ranges),
            new Statement.Readings(counted, expected, totals.getDuplicateCount(), completeness),
            regions.stream()
                .map(Region::energy)
                .reduce(new Energy(0, 0, 0, 0, ruleset.hasSpanRule() ? 0L : null), Energy::add),
            batteriesCsv.digest(),
            regions,
            ExactSum.sumSaturated(regions, Region::netPence),
            ruleset instanceof Ruleset.GbBalancing gb ? builder.selectSystemPrice(gb) : null,
            previous.map(summary -> computeCorrection(summary, regions)).orElse(null));
    byte[] json =
        StatementWriter.encodeStatement(
            statement, encodedRegions.stream().map(EncodedRegion::json).toList());
    return new Revision(statement, json, Digest.compute(json), batteriesCsv.bytes());
  }

  /** Returns the net of a revision with {@code totals}. */
  public static long computeNetPence(
      PeriodInputs inputs, ReadingTotals totals, ParallelMapper mapper) {
    StatementBuilder builder = createBuilder(inputs, totals, mapper);
    return ExactSum.sumSaturated(
        IntStream.range(0, builder.sumsByRegion.length).mapToObj(builder::settleRegion).toList(),
        Region::netPence);
  }

  /** A preparation accumulates amounts, so each builder needs its own. */
  private static StatementBuilder createBuilder(
      PeriodInputs inputs, ReadingTotals totals, ParallelMapper mapper) {
    BatteryTotals batteryTotals = totals.finishRevision(inputs.fleet().getBatteryCount());
    return new StatementBuilder(Preparation.create(inputs), totals, batteryTotals, mapper);
  }

  /** Also compares a region that has meter corrections with its {@code original} readings. */
  private Region settleRegion(int regionIndex, StatementBuilder original) {
    Region region = settleRegion(regionIndex);
    List<MeterCorrection> corrections = inputs.meterCorrections().listEntries(regionIndex);
    if (corrections.isEmpty()) {
      return region;
    }
    Region uncorrected = original.settleRegion(regionIndex);
    return new Region(
        region.regionId(),
        region.readingsCounted(),
        region.readingsExpected(),
        region.energy(),
        region.netPence(),
        region.payAsInstructed(),
        region.gbBalancing(),
        region.assessment(),
        new Statement.CorrectionEffect(
            corrections.stream()
                .map(MeterCorrection::proposal)
                .map(
                    proposal ->
                        new Statement.CorrectionReference(
                            proposal.correctionId(), proposal.computeDigest()))
                .toList(),
            Math.subtractExact(region.energy().meteredJ(), uncorrected.energy().meteredJ()),
            ExactSum.subtractSaturated(region.netPence(), uncorrected.netPence())));
  }

  private Region settleRegion(int region) {
    long ineligibleJoules = totals.getIneligibleJoules(region);
    PayAsInstructedResult payAsInstructed = null;
    GbBalancingResult gbBalancing = null;
    long netPence;
    switch (inputs.ruleset()) {
      case Ruleset.PayAsInstructed ruleset -> {
        PayAsInstructedAlgorithm algorithm = payAsInstructedByRegion.get(region);
        long[] deliveredJoules =
            totals.getDeliveredJoules(region, inputs.schedules().get(region).instructions().size());
        payAsInstructed =
            ruleset.hasBaselineRule()
                ? algorithm.settleRegion(deliveredJoules, deliveriesByRegion.get(region))
                : algorithm.settleRegion(
                    deliveredJoules, totals.getAttributedJoulesBySecond(region));
        netPence = payAsInstructed.computeNetPence();
      }
      case Ruleset.GbBalancing ruleset -> {
        gbBalancing = settleGbBalancing(ruleset, region);
        netPence = gbBalancing.computeNetPence();
      }
    }
    return new Region(
        inputs.fleet().regionIds().get(region),
        sumsByRegion[region].readingsCounted,
        sumsByRegion[region].readingsExpected,
        sumsByRegion[region].computeEnergy(
            inputs.ruleset().hasSpanRule() ? ineligibleJoules : null),
        netPence,
        payAsInstructed,
        gbBalancing,
        inputs.assessmentPlan().map(plan -> summarizeAssessments(plan, region)).orElse(null),
        null);
  }

  private GbBalancingResult settleGbBalancing(Ruleset.GbBalancing ruleset, int region) {
    RegionSchedule schedule = inputs.schedules().get(region);
    RegionLadder ladder = inputs.market().getLadder(region);
    long systemPrice = selectSystemPrice(ruleset).price();
    if (inputs.assessmentPlan().isPresent()) {
      AssessmentPlan.RegionPlan plan = inputs.assessmentPlan().get().getRegion(region);
      return new LadderBalancingAlgorithm(ruleset, ladder, plan.baseline(), systemPrice)
          .settleRegion(
              inputs.interval(),
              schedule.acceptedSpans(),
              plan.deviations(),
              deliveriesByRegion.get(region));
    }
    var algorithm =
        new GbBalancingAlgorithm(inputs.interval(), inputs.market().createBaseline(region));
    if (ruleset.hasSpanRule()) {
      algorithm.applySpans(schedule.acceptedSpans());
    } else {
      algorithm.applyInstructions(schedule.instructions());
    }
    RegionPrices prices = ladder.toPrices();
    return algorithm.computeResult(
        ruleset,
        Math.subtractExact(sumsByRegion[region].meteredJoules, totals.getIneligibleJoules(region)),
        new GbBalancingAlgorithm.Prices(prices.offerPrice(), prices.bidPrice(), systemPrice));
  }

  private Statement.Assessment summarizeAssessments(AssessmentPlan plan, int region) {
    RegionBaseline baseline = plan.getBaseline(region);
    Deviations deviations = plan.getRegion(region).deviations();
    List<WindowDelivery> deliveries = deliveriesByRegion.get(region);
    var instructedJoules = new ExactSum();
    for (long joules : deviations.joulesBySecond()) {
      instructedJoules.add(Math.absExact(joules));
    }
    List<Statement.BaselineChange> changes =
        baseline.getSteps().stream()
            .map(
                step ->
                    new Statement.BaselineChange(
                        inputs.interval().getStartSecond() + step.startOffset(),
                        step.measurement().watts(),
                        step.measurement().startSecond(),
                        step.measurement().endSecond()))
            .toList();
    return new Statement.Assessment(
        baseline.sumJoules(),
        baseline.countImportedSeconds(),
        deviations.uncoveredSecondCount(),
        changes.stream()
            .findFirst()
            .map(
                first ->
                    new Statement.BaselineMeasurement(first.powerW(), first.startS(), first.endS()))
            .orElse(null),
        changes.size() > 1 ? changes.subList(1, changes.size()) : null,
        instructedJoules.getValue(),
        deliveries.stream().map(WindowDelivery::minJoules).reduce(BigInteger.ZERO, BigInteger::add),
        sumValues(deliveries, WindowDelivery::cappedJoules),
        sumValues(deliveries, WindowDelivery::missingReadingCount),
        plan.getOfflineCount(region),
        inputs.market().getRestatements().get(region));
  }

  private AppliedSystemPrice selectSystemPrice(Ruleset.GbBalancing ruleset) {
    Optional<Long> price = inputs.market().getSystemPrice();
    return new AppliedSystemPrice(price.orElse(ruleset.provisionalSystemPrice()), price.isEmpty());
  }

  private static Correction computeCorrection(Revision.Summary previous, List<Region> regions) {
    var previousById = new TreeMap<String, RegionTotals>();
    previous.regions().forEach(region -> previousById.put(region.regionId(), region));
    var differences = new ArrayList<RegionTotals>();
    for (Region region : regions) {
      String id = region.regionId();
      RegionTotals before = previousById.getOrDefault(id, new RegionTotals(id, 0, 0, 0));
      RegionTotals after = Revision.extractTotals(region);
      if (!after.equals(before)) {
        differences.add(
            new RegionTotals(
                id,
                after.readingsCounted() - before.readingsCounted(),
                Math.subtractExact(after.meteredJ(), before.meteredJ()),
                ExactSum.subtractSaturated(after.netPence(), before.netPence())));
      }
    }
    return new Correction(
        previous.digest(),
        sumValues(differences, RegionTotals::readingsCounted),
        sumValues(differences, RegionTotals::meteredJ),
        ExactSum.sumSaturated(differences, RegionTotals::netPence),
        differences);
  }

  private static <T> long sumValues(List<T> items, ToLongFunction<T> selector) {
    return items.stream().mapToLong(selector).reduce(0, Math::addExact);
  }
}
