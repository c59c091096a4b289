package com.rubicell.vectors;

import static com.rubicell.vectors.SyntheticJournals.CALLER;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.GatewayRegistration;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.RulesetTimeline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Small seeded journals that are dense in edge cases: ramps, steps, future starts, superseded and
 * expired instructions, duplicate, early and late readings, fleet and ruleset changes, catch-up
 * seals, deferred corrections and clock changes. The same seed gives the same bytes.
 */
public final class RandomJournals {
  private static final int SEAL_COUNT = 10;
  private static final int UPGRADE_SEAL = 2;
  private static final int MAX_EVENTS_PER_SEAL = 40;
  private static final List<String> REGION_IDS = List.of("north", "South", "-east", "west_2");
  private static final List<String> HOUSEHOLD_IDS = List.of("", "-a", "B", "b", "b-1", "_", "7");
  private static final List<String> START_TIMES =
      List.of(
          "2021-10-30T22:59:00Z",
          "2021-10-31T00:59:00Z",
          "2022-03-27T00:59:00Z",
          "2022-01-01T17:00:07Z");

  private final SplittableRandom random;
  private final int periodSeconds;
  private final long firstPeriod;
  private final long maxWatts;
  private final SyntheticJournals journals;
  private final List<Integer> shardByBattery = new ArrayList<>();
  private final List<Long> instructionIndexes = new ArrayList<>(List.of(0L));
  private final List<MeasuredBaseline> measuredBaselines = new ArrayList<>();
  private final boolean prefersGbBalancing;

  /** A version of {@code pay-as-instructed}. From 4 on, {@code gb-balancing} has one less. */
  private final int lastAlgorithmVersion;

  private RulesetTimeline rulesets = new RulesetTimeline();
  private boolean hasHouseholds;
  private boolean hasRevisions;
  private boolean hasRebalance;
  private boolean isRebalanced;

  private RandomJournals(
      long seed, int firstAlgorithmVersion, int lastAlgorithmVersion, Consumer<Entry> consumer) {
    this.lastAlgorithmVersion = lastAlgorithmVersion;
    prefersGbBalancing = seed % 2 == 0;
    random = new SplittableRandom(seed);
    periodSeconds = selectValue(List.of(6, 30, 60, 300, 1800));
    maxWatts = selectValue(List.of(9L, 5_000L, 20_000_000L, 6_000_000_000L));
    long startSecond = Instant.parse(selectValue(START_TIMES)).getEpochSecond();
    firstPeriod = startSecond / periodSeconds;
    var genesis =
        new Genesis(BundleSigner.CLUSTER_ID, periodSeconds, startSecond, random.nextInt(1, 3));
    Ruleset ruleset = createRuleset(firstAlgorithmVersion);
    rulesets.addRuleset(firstPeriod - (ruleset.hasSpanRule() ? 1 : 0), ruleset);
    journals = new SyntheticJournals(genesis, ruleset, consumer);
  }

  /** Writes journals that only have version 1 rulesets. */
  public static void writeJournals(long seed, Consumer<Entry> consumer) {
    new RandomJournals(seed, 1, 1, consumer).writeRanges();
  }

  /**
   * Writes journals with version 2 rulesets, cancellations, ceases, withdrawals and rating changes.
   * Those of an even seed start with version 1.
   */
  public static void writeSpanJournals(long seed, Consumer<Entry> consumer) {
    new RandomJournals(seed, seed % 2 == 0 ? 1 : 2, 2, consumer).writeRanges();
  }

  /** Like {@link #writeSpanJournals}, but every ruleset has {@code pay-as-instructed/3}. */
  public static void writeReversalJournals(long seed, Consumer<Entry> consumer) {
    new RandomJournals(seed, 3, 3, consumer).writeRanges();
  }

  /**
   * Like {@link #writeSpanJournals}, under the baseline rule and with its entries. An odd seed has
   * {@code pay-as-instructed/4}, and an even one {@code gb-balancing/3}.
   */
  public static void writeBaselineJournals(long seed, Consumer<Entry> consumer) {
    new RandomJournals(seed, 4, 4, consumer).writeRanges();
  }

  /**
   * Like {@link #writeBaselineJournals}, under {@code pay-as-instructed/5} or {@code
   * gb-balancing/4}.
   */
  public static void writeOwnUseJournals(long seed, Consumer<Entry> consumer) {
    new RandomJournals(seed, 5, 5, consumer).writeRanges();
  }

  /**
   * Adds household changes. Of each four seeds, two follow the baseline rule, one has {@code
   * pay-as-instructed/3}, and one starts with version 1 and continues with version 2.
   */
  public static void writeHouseholdJournals(long seed, Consumer<Entry> consumer) {
    int version = List.of(2, 4, 4, 3).get(Math.floorMod(seed, 4));
    var generator = new RandomJournals(seed, version == 2 ? 1 : version, version, consumer);
    generator.hasHouseholds = true;
    generator.writeRanges();
  }

  /**
   * From a rebalance on, writes any battery's readings to any shard. The versions are those of
   * {@link #writeHouseholdJournals}.
   */
  public static void writeRebalancedJournals(long seed, Consumer<Entry> consumer) {
    int version = List.of(2, 4, 4, 3).get(Math.floorMod(seed, 4));
    var generator = new RandomJournals(seed, version == 2 ? 1 : version, version, consumer);
    generator.hasRebalance = true;
    generator.writeRanges();
  }

  /**
   * Like {@link #writeOwnUseJournals}, with a rebalance, measurement revisions and price
   * restatements.
   */
  public static void writeRevisedJournals(long seed, Consumer<Entry> consumer) {
    var generator = new RandomJournals(seed, 5, 5, consumer);
    generator.hasRebalance = true;
    generator.hasRevisions = true;
    generator.writeRanges();
  }

  private void writeRanges() {
    enrolBatteries();
    for (int seal = 0; seal < SEAL_COUNT; seal++) {
      if (seal == UPGRADE_SEAL && lastAlgorithmVersion > 1 && !rulesets.hasSpanRule()) {
        upgradeAlgorithm();
      }
      if (seal == 1 && hasRebalance) {
        journals.addShard();
        journals.appendEntry(new ShardRebalance(CALLER, getCurrentPeriod() + 1, new int[] {0, 1}));
        isRebalanced = true;
      }
      writeRange(seal == SEAL_COUNT / 2);
    }
  }

  private void writeRange(boolean followsOutage) {
    int closedCount = random.nextInt(5) == 0 ? 3 : 1;
    if (followsOutage && periodSeconds == 1800) {
      closedCount = 45;
    }
    long lastClosedPeriod = journals.getNextOpenPeriod() + closedCount - 1;
    long cutMillis =
        journals.getPeriodStartMillis(lastClosedPeriod + 1) + drawMillis(periodSeconds / 2);
    for (int remaining = random.nextInt(MAX_EVENTS_PER_SEAL); remaining > 0; remaining--) {
      long stepMillis = 2 * (cutMillis - journals.getTimeMillis()) / remaining;
      long timeMillis =
          journals.getTimeMillis() + selectValue(List.of(0L, 300L, stepMillis, stepMillis));
      journals.advanceTime(
          Math.min(cutMillis, random.nextBoolean() ? timeMillis : timeMillis / 1000 * 1000));
      writeEvent();
    }
    journals.advanceTime(cutMillis);
    Seal seal = journals.cutJournals(lastClosedPeriod, random.nextInt(4) == 0);
    while (random.nextInt(3) == 0) {
      writeEvent();
    }
    journals.appendEntry(seal);
  }

  private void changeHouseholds() {
    int[] batteries = random.ints(random.nextInt(1, 6), 0, shardByBattery.size()).toArray();
    journals.appendEntry(
        new HouseholdChange(
            CALLER,
            getCurrentPeriod() + random.nextInt(3),
            batteries,
            IntStream.of(batteries).mapToObj(_ -> selectValue(HOUSEHOLD_IDS)).toList()));
  }

  private void writeEvent() {
    if (hasHouseholds && random.nextInt(4) == 0) {
      changeHouseholds();
    }
    if (hasRevisions && !measuredBaselines.isEmpty() && random.nextInt(4) == 0) {
      reviseMeasurements();
    }
    if (hasRevisions && random.nextInt(8) == 0) {
      journals.appendEntry(new PriceRestatement(createLadders(drawPeriod())));
    }
    long futurePeriod = getCurrentPeriod() + random.nextInt(1, 4);
    int[] batteries = {random.nextInt(shardByBattery.size())};
    switch (random.nextInt(lastAlgorithmVersion == 1 ? 32 : lastAlgorithmVersion < 4 ? 38 : 46)) {
      case 0 -> enrolBatteries();
      case 1 -> publishRuleset(futurePeriod, rulesets.hasSpanRule() ? lastAlgorithmVersion : 1);
      case 2 ->
          journals.appendEntry(
              random.nextInt(4) == 0
                  ? new BatteryRetirement(CALLER, futurePeriod, batteries)
                  : new BatteryMove(
                      CALLER, futurePeriod, List.of(), batteries, new int[] {drawRegion()}));
      case 3 -> journals.appendConsensusEntry(random.nextInt(journals.getShardCount() + 1));
      case 4 -> journals.appendEntry(new GatewayRegistration(0, random.nextLong(), true));
      case 5 -> journals.appendEntry(new SystemPrice(CALLER, drawPeriod(), drawPrice()));
      case 6, 7 ->
          journals.appendEntry(
              new BidOfferPrices(
                  CALLER,
                  futurePeriod - 1,
                  List.of(
                      new BidOfferPrices.RegionPrices(drawRegion(), drawPrice(), drawPrice()))));
      case 8 ->
          journals.appendEntry(
              new Baseline(CALLER, futurePeriod - 1, List.of(createSegment(), createSegment())));
      case 9, 10, 11, 12, 13, 14, 15, 16 -> writeInstruction();
      case 32 ->
          changeRulesets(
              timeline -> timeline.removeRuleset(futurePeriod),
              new RulesetWithdrawal(CALLER, futurePeriod));
      case 33, 34 ->
          journals.appendEntry(new RatingChange(CALLER, batteries, List.of(drawRating())));
      case 35, 36 -> cancelInstruction();
      case 37 ->
          instructionIndexes.add(
              journals.appendConstantInstruction(
                  "i-" + instructionIndexes.size(), drawRegion(), 0, 1, 0));
      case 38, 39, 40, 41 -> writeMeasuredBaseline(getCurrentPeriod() + random.nextInt(2));
      case 42, 43 -> journals.appendEntry(createLadders(futurePeriod - 1));
      case 44, 45 -> writeOfflineBatteries(futurePeriod - 1);
      default -> writeReadings();
    }
  }

  private void writeOfflineBatteries(long period) {
    int[] batteries = random.ints(4, -1, shardByBattery.size() + 1).toArray();
    int[] ownUseWatts =
        IntStream.range(0, lastAlgorithmVersion < 5 ? 0 : batteries.length)
            .map(_ -> (int) (drawWatts() / 3))
            .toArray();
    journals.appendEntry(new OfflineBatteries(CALLER, period, batteries, ownUseWatts));
  }

  private void writeMeasuredBaseline(long period) {
    measuredBaselines.add(
        new MeasuredBaseline(
            CALLER,
            period,
            IntStream.rangeClosed(0, drawRegion())
                .mapToObj(region -> new MeasuredBaseline.Measurement(region, drawWatts(), 0, 10))
                .toList()));
    journals.appendEntry(measuredBaselines.getLast());
  }

  private void reviseMeasurements() {
    MeasuredBaseline baseline = selectValue(measuredBaselines);
    journals.appendEntry(
        new MeasurementRevision(
            "settler",
            baseline.period(),
            random.nextInt(3),
            baseline.regions().stream()
                .map(original -> new MeasurementRevision.Row(original, drawWatts()))
                .toList()));
  }

  private BidOfferLadders createLadders(long period) {
    List<BidOfferLadders.Pair> pairs =
        IntStream.of(-4, -2, -1, 1, 2, 3)
            .filter(pairId -> Math.abs(pairId) == 2 || random.nextBoolean())
            .mapToObj(
                pairId ->
                    new BidOfferLadders.Pair(
                        pairId, Math.abs(drawWatts()) / 2, drawPrice(), drawPrice()))
            .toList();
    return new BidOfferLadders(
        CALLER, period, List.of(new BidOfferLadders.RegionLadder(drawRegion(), pairs)));
  }

  private void enrolBatteries() {
    if (random.nextInt(8) == 0) {
      journals.addShard();
    }
    int shard = random.nextInt(journals.getShardCount());
    int batteryCount = random.nextInt(1, lastAlgorithmVersion < 4 ? 4 : 14);
    long fromSecond = journals.getTimeMillis() / 1000 - random.nextInt(3 * periodSeconds);
    if (lastAlgorithmVersion == 1) {
      journals.enrolBatteries(selectValue(REGION_IDS), shard, batteryCount, fromSecond);
    } else {
      journals.enrolBatteries(
          selectValue(REGION_IDS), shard, batteryCount, fromSecond, drawRating());
    }
    IntStream.range(0, batteryCount).forEach(_ -> shardByBattery.add(shard));
  }

  private void upgradeAlgorithm() {
    int firstBattery = random.nextInt(shardByBattery.size());
    BatteryRating rating = drawRating();
    journals.appendEntry(
        new RatingRestatement(
            CALLER,
            firstBattery,
            new int[] {rating.maxChargeWatts()},
            new int[] {rating.maxDischargeWatts()}));
    for (long period = getCurrentPeriod() + 1; !rulesets.hasSpanRule(); period++) {
      publishRuleset(period, 2);
    }
  }

  private void publishRuleset(long period, int algorithmVersion) {
    Ruleset ruleset = createRuleset(algorithmVersion);
    changeRulesets(
        timeline -> timeline.addRuleset(period, ruleset),
        new RulesetEntry(CALLER, period, ruleset.toCanonicalJson()));
  }

  /** Journals {@code entry} if its {@code change} is valid. */
  private void changeRulesets(Consumer<RulesetTimeline> change, DispatchEntry entry) {
    RulesetTimeline changed = rulesets.copy();
    try {
      change.accept(changed);
    } catch (IllegalArgumentException _) {
      return;
    }
    rulesets = changed;
    journals.appendEntry(entry);
  }

  private void cancelInstruction() {
    if (journals.isSpanRuleInForce()) {
      int number =
          random.nextInt(Math.max(0, instructionIndexes.size() - 6), instructionIndexes.size());
      journals.appendCancellation("i-" + number, instructionIndexes.get(number));
    }
  }

  private BatteryRating drawRating() {
    long maxRating = Math.min(maxWatts, BatteryRating.MAX_VALUE);
    return new BatteryRating(
        (int) random.nextLong(maxRating + 1), (int) random.nextLong(maxRating + 1), 1, "");
  }

  private Ruleset createRuleset(int algorithmVersion) {
    int graceSeconds = selectValue(List.of(0, 1, 30, Ruleset.MAX_ATTRIBUTION_GRACE_SECONDS));
    if (algorithmVersion >= 4 && prefersGbBalancing) {
      return new Ruleset.GbBalancing(algorithmVersion - 1, drawPrice(), graceSeconds);
    }
    return algorithmVersion < 3 && random.nextInt(3) == 0
        ? new Ruleset.GbBalancing(algorithmVersion, drawPrice(), graceSeconds)
        : new Ruleset.PayAsInstructed(
            algorithmVersion,
            periodSeconds / selectValue(List.of(1, 2, 6)),
            selectValue(List.of(0, 200, 9000, algorithmVersion < 3 ? 10_000 : 9_999)),
            Math.abs(drawPrice()),
            graceSeconds);
  }

  private Baseline.Segment createSegment() {
    int startSecond = random.nextInt(periodSeconds);
    return new Baseline.Segment(
        drawRegion(),
        startSecond,
        random.nextInt(startSecond, periodSeconds) + 1,
        drawWatts(),
        drawWatts());
  }

  private void writeInstruction() {
    int[] offsetsMillis = new int[random.nextBoolean() ? 2 : random.nextInt(3, 9)];
    int maxSegmentSeconds =
        selectValue(List.of(1, periodSeconds / 3, periodSeconds, 8 * periodSeconds + 200));
    for (int i = 1; i < offsetsMillis.length; i++) {
      offsetsMillis[i] = offsetsMillis[i - 1] + drawMillis(maxSegmentSeconds);
    }
    offsetsMillis[offsetsMillis.length - 1] = Math.max(1, offsetsMillis[offsetsMillis.length - 1]);
    var regions = new ArrayList<RegionSplit>();
    for (int region = drawRegion();
        region < journals.getRegionCount();
        region += random.nextInt(1, 6)) {
      long constantWatts = drawWatts();
      boolean isConstant = random.nextBoolean();
      long[] levels =
          LongStream.range(0, offsetsMillis.length)
              .map(_ -> isConstant ? constantWatts : drawWatts())
              .toArray();
      regions.add(SyntheticJournals.splitLevels(region, levels));
    }
    long startMillis =
        journals.getTimeMillis()
            + (random.nextInt(4) < Math.min(lastAlgorithmVersion, 2)
                ? drawMillis(2 * periodSeconds)
                : 0);
    instructionIndexes.add(
        journals.appendInstruction(
            "i-" + instructionIndexes.size(), drawPrice(), startMillis, offsetsMillis, regions));
  }

  private void writeReadings() {
    int shard =
        isRebalanced ? random.nextInt(journals.getShardCount()) : selectValue(shardByBattery);
    long period = drawPeriod();
    int currentSecond = (int) (journals.getTimeMillis() / 1000 % periodSeconds);
    var batch = new ReadingBatchBuilder();
    for (int run = 0; run < 8; run++) {
      int battery = random.nextInt(shardByBattery.size());
      int startSecond = random.nextBoolean() ? currentSecond : random.nextInt(periodSeconds);
      int endSecond = Math.min(periodSeconds, startSecond + random.nextInt(1, 40));
      List<Long> recentIndexes =
          instructionIndexes.subList(
              Math.max(0, instructionIndexes.size() - 4), instructionIndexes.size());
      long instructionIndex =
          switch (random.nextInt(8)) {
            case 0 -> 0;
            case 1 -> selectValue(instructionIndexes) + random.nextInt(3);
            default -> selectValue(recentIndexes);
          };
      int joules = (int) (drawWatts() / 3);
      for (int second = startSecond;
          (isRebalanced || shardByBattery.get(battery) == shard) && second < endSecond;
          second++) {
        batch.addReading(battery, second, joules + random.nextInt(3), instructionIndex);
      }
    }
    boolean isEarly = lastAlgorithmVersion >= 4 && random.nextInt(3) == 0;
    journals.appendReadings(shard, period, isEarly ? batch.encodeEarly() : batch.encode());
  }

  private long getCurrentPeriod() {
    return journals.getTimeMillis() / 1000 / periodSeconds;
  }

  private long drawPeriod() {
    return random.nextInt(6) == 0
        ? random.nextLong(firstPeriod - 1, getCurrentPeriod() + 3)
        : getCurrentPeriod();
  }

  private int drawRegion() {
    return random.nextInt(journals.getRegionCount());
  }

  private int drawMillis(int maxSeconds) {
    int stepMillis = selectValue(List.of(1, 500, 1000));
    return random.nextInt(maxSeconds * 1000 / stepMillis + 1) * stepMillis;
  }

  private long drawWatts() {
    return random.nextInt(8) == 0 ? 0 : random.nextLong(-maxWatts, maxWatts + 1);
  }

  private long drawPrice() {
    return random.nextLong(
        -20_000_000, selectValue(List.of(20_000_000L, 403_780_000L, 99_999_900_000L)));
  }

  private <T> T selectValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
