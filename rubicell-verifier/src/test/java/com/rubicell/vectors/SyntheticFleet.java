package com.rubicell.vectors;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.reading.ReadingBatchBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The instructions and readings of a whole fleet under stress: regions of unequal size, 2,000
 * instructions a minute with their setpoints, and one reading a second from every battery, batched
 * as a metering leader batches them.
 */
public final class SyntheticFleet {
  private static final int ENROLMENT_ROW_COUNT = 1000;
  private static final int INSTRUCTION_INTERVAL_MILLIS = 30;
  private static final int BATCH_MILLIS = 400;
  private static final int NOISE_JOULES = 25;
  private static final BatteryRating RATING = new BatteryRating(11_040, 11_040, 13_500, "");

  /** What a battery can deliver: four ratings at four states of charge. */
  private static final int[] AVAILABLE_WATTS =
      IntStream.of(3000, 3680, 5000, 11_040)
          .flatMap(watts -> IntStream.rangeClosed(1, 4).map(i -> watts * i / 4))
          .toArray();

  private final SyntheticJournals journals;
  private final int periodSeconds;
  private final int shardCount;
  private final SplittableRandom random;

  private final int regionCount;
  private final int[] regionByBattery;
  private final int[][] batteriesByRegion;
  private final int[][] batteriesByShard;
  private final int[] availabilityByBattery;
  private final int[] reportingPhaseMillis;
  private final Level[] currentLevels;

  /** The order of the fleet file, which decides the batteries' indexes. */
  public enum Layout {
    /** 40 regions, each with consecutive indexes. */
    SORTED(40),
    /** 330 regions in random order, as when homes are enrolled one by one. */
    SHUFFLED(330);

    private final int regionCount;

    Layout(int regionCount) {
      this.regionCount = regionCount;
    }
  }

  /** The payload of one metering entry. */
  public record Batch(int shard, byte[] payload) {}

  /** An instruction, with power in thousandths of what is available. */
  private record Level(long instructionIndex, int permille) {}

  private record PlannedInstruction(int permille, int[] regions) {}

  /** Enrols {@code batteryCount} batteries in {@code journals}, which has none yet. */
  public SyntheticFleet(
      SyntheticJournals journals, int periodSeconds, int batteryCount, long seed) {
    this(journals, periodSeconds, batteryCount, seed, Layout.SORTED);
  }

  public SyntheticFleet(
      SyntheticJournals journals, int periodSeconds, int batteryCount, long seed, Layout layout) {
    regionCount = layout.regionCount;
    this.journals = journals;
    this.periodSeconds = periodSeconds;
    shardCount = journals.getShardCount();
    random = new SplittableRandom(seed);
    availabilityByBattery = random.ints(batteryCount, 0, AVAILABLE_WATTS.length).toArray();
    reportingPhaseMillis = random.ints(batteryCount, 0, 1000).toArray();
    regionByBattery = new int[batteryCount];
    int[] shardByBattery = new int[batteryCount];
    if (layout == Layout.SORTED) {
      enrolSortedFleet(shardByBattery);
    } else {
      enrolShuffledFleet(shardByBattery);
    }
    batteriesByRegion = groupBatteries(regionByBattery, regionCount);
    batteriesByShard = groupBatteries(shardByBattery, shardCount);
    currentLevels = new Level[regionCount];
    Arrays.fill(currentLevels, new Level(0, 0));
  }

  private void enrolSortedFleet(int[] shardByBattery) {
    long runCount = (long) regionCount * shardCount;
    int start = 0;
    for (int run = 0; run < runCount; run++) {
      long next = run + 1L;
      int end =
          (int) ((runCount + 4 * next) * next * shardByBattery.length / (5 * runCount * runCount));
      journals.enrolBatteries(
          "region-" + run / shardCount, run % shardCount, end - start, 0, RATING);
      Arrays.fill(regionByBattery, start, end, run / shardCount);
      Arrays.fill(shardByBattery, start, end, run % shardCount);
      start = end;
    }
  }

  /** The first batteries create the regions. Shards get runs of batteries, as from an import. */
  private void enrolShuffledFleet(int[] shardByBattery) {
    for (int region = 0; region < regionCount; region++) {
      regionByBattery[journals.enrolBatteries("region-" + region, 0, 1, 0, RATING)] = region;
    }
    for (int start = regionCount; start < shardByBattery.length; start += ENROLMENT_ROW_COUNT) {
      int end = Math.min(shardByBattery.length, start + ENROLMENT_ROW_COUNT);
      int shard = start / ENROLMENT_ROW_COUNT % shardCount;
      for (int battery = start; battery < end; battery++) {
        int firstDraw = random.nextInt(regionCount);
        regionByBattery[battery] = Math.min(firstDraw, random.nextInt(regionCount));
        shardByBattery[battery] = shard;
      }
      journals.enrolBatteries(Arrays.copyOfRange(regionByBattery, start, end), shard, RATING);
    }
  }

  private static int[][] groupBatteries(int[] groupByBattery, int groupCount) {
    List<IntStream.Builder> groups = Stream.generate(IntStream::builder).limit(groupCount).toList();
    for (int battery = 0; battery < groupByBattery.length; battery++) {
      groups.get(groupByBattery[battery]).add(battery);
    }
    return groups.stream().map(group -> group.build().toArray()).toArray(int[][]::new);
  }

  /** Journals the period's instructions, and returns its readings for the caller to journal. */
  public List<Batch> simulatePeriod(long period) {
    writeBaselines(period);
    List<PlannedInstruction> plans = planInstructions();
    var levelsBySecond = new Level[periodSeconds][];
    Arrays.setAll(levelsBySecond, second -> writeInstructions(period, second, plans));
    return encodeBatches(0, Math.ceilDiv(periodSeconds * 1000, BATCH_MILLIS), levelsBySecond);
  }

  /**
   * Journals a period's instructions and readings in the order of time, and holds only two seconds
   * of them in memory. It calls {@code listener} after each two.
   */
  public void streamPeriod(long period, Runnable listener) {
    writeBaselines(period);
    List<PlannedInstruction> plans = planInstructions();
    var levelsBySecond = new Level[periodSeconds][];
    for (int second = 0; second < periodSeconds; second += 2) {
      // The last batch has some readings of the following second.
      for (int offset = second == 0 ? 0 : second + 1;
          offset < Math.min(periodSeconds, second + 3);
          offset++) {
        levelsBySecond[offset] = writeInstructions(period, offset, plans);
      }
      int firstBatch = second * 1000 / BATCH_MILLIS;
      for (Batch batch :
          encodeBatches(firstBatch, firstBatch + 2000 / BATCH_MILLIS, levelsBySecond)) {
        journals.appendReadings(batch.shard(), period, batch.payload());
      }
      listener.run();
    }
  }

  private void writeBaselines(long period) {
    long startSecond = period * periodSeconds;
    journals.appendEntry(
        new MeasuredBaseline(
            SyntheticJournals.CALLER,
            period,
            IntStream.range(0, regionCount)
                .mapToObj(region -> new Measurement(region, 0, startSecond - 12, startSecond - 2))
                .toList()));
  }

  private List<Batch> encodeBatches(int firstBatch, int endBatch, Level[][] levelsBySecond) {
    long[] seeds = random.longs((long) (endBatch - firstBatch) * shardCount).toArray();
    return IntStream.range(0, seeds.length)
        .parallel()
        .mapToObj(
            i ->
                encodeBatch(
                    i % shardCount,
                    (firstBatch + i / shardCount) * BATCH_MILLIS,
                    levelsBySecond,
                    seeds[i]))
        .toList();
  }

  private List<PlannedInstruction> planInstructions() {
    var plans = new ArrayList<PlannedInstruction>();
    for (int millis = 0; millis < periodSeconds * 1000; millis += INSTRUCTION_INTERVAL_MILLIS) {
      int draw = random.nextInt(100);
      int selectedCount = draw == 0 ? regionCount : draw < 10 ? 4 : 1;
      int[] regions =
          random.ints(0, regionCount).distinct().limit(selectedCount).sorted().toArray();
      plans.add(new PlannedInstruction(random.nextInt(-800, 801), regions));
    }
    return plans;
  }

  /** Journals one second's instructions, and returns each region's last one and mean power. */
  private Level[] writeInstructions(long period, int second, List<PlannedInstruction> plans) {
    int first = Math.ceilDiv(second * 1000, INSTRUCTION_INTERVAL_MILLIS);
    int end = Math.ceilDiv((second + 1) * 1000, INSTRUCTION_INTERVAL_MILLIS);
    List<List<RegionSplit>> splits =
        plans.subList(first, end).parallelStream().map(this::splitInstruction).toList();
    int[] meanPermille = Arrays.stream(currentLevels).mapToInt(Level::permille).toArray();
    for (int next = first; next < end; next++) {
      int millis = next * INSTRUCTION_INTERVAL_MILLIS;
      PlannedInstruction plan = plans.get(next);
      journals.advanceTime(journals.getPeriodStartMillis(period) + millis);
      long index =
          journals.appendInstruction(
              "i-" + period + "-" + next,
              random.nextLong(-5_000_000, 40_000_000),
              journals.getTimeMillis(),
              new int[] {0, random.nextInt(60, 900) * 1000},
              splits.get(next - first));
      for (int region : plan.regions()) {
        meanPermille[region] +=
            (plan.permille() - currentLevels[region].permille()) * (1000 - millis % 1000) / 1000;
        currentLevels[region] = new Level(index, plan.permille());
      }
    }
    var levels = new Level[regionCount];
    Arrays.setAll(
        levels,
        region -> new Level(currentLevels[region].instructionIndex(), meanPermille[region]));
    return levels;
  }

  private List<RegionSplit> splitInstruction(PlannedInstruction plan) {
    int[] dictionary =
        Arrays.stream(AVAILABLE_WATTS).map(watts -> watts * plan.permille() / 1000).toArray();
    var splits = new ArrayList<RegionSplit>();
    for (int region : plan.regions()) {
      int[] codes =
          Arrays.stream(batteriesByRegion[region])
              .map(battery -> availabilityByBattery[battery])
              .toArray();
      byte[] column =
          IntColumn.encodeDictionary(dictionary, dictionary.length, codes, codes.length);
      long watts = IntColumn.sumValues(column);
      splits.add(new RegionSplit(region, new long[] {watts, watts}, new byte[2], List.of(column)));
    }
    return splits;
  }

  private Batch encodeBatch(int shard, int startMillis, Level[][] levelsBySecond, long seed) {
    var builder = new ReadingBatchBuilder();
    var noise = new SplittableRandom(seed);
    for (int battery : batteriesByShard[shard]) {
      int second = Math.ceilDiv(startMillis - reportingPhaseMillis[battery], 1000);
      if (second < periodSeconds
          && second * 1000 + reportingPhaseMillis[battery] < startMillis + BATCH_MILLIS) {
        Level level = levelsBySecond[second][regionByBattery[battery]];
        int joules = AVAILABLE_WATTS[availabilityByBattery[battery]] * level.permille() / 1000;
        builder.addReading(
            battery,
            second,
            joules + noise.nextInt(-NOISE_JOULES, NOISE_JOULES + 1),
            level.instructionIndex());
      }
    }
    return new Batch(shard, builder.encode());
  }
}
