package com.rubicell.vectors;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement.Energy;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A slow, literal reading of the settlement rules over the whole history. It has no carried state,
 * saved totals, bitmaps or 64-bit shortcuts, so it checks that those change no result.
 */
final class ReferenceModel {
  private static final MathContext PRECISION = new MathContext(120);

  private final long startSecond;
  private final int periodSeconds;
  private final List<String> regionIds = new ArrayList<>();
  private final List<Integer> regionByBattery = new ArrayList<>();
  private final List<Level> levels = new ArrayList<>();
  private final List<Baseline.Segment> baselineSegments = new ArrayList<>();
  private final List<Reading> readings = new ArrayList<>();
  private final Ruleset ruleset;
  private long duplicateCount;

  private record Level(long entryIndex, Instruction instruction, int region, long[] watts) {}

  private record Reading(int region, long second, int joules, long instructionIndex) {}

  ReferenceModel(
      List<Entry> entries, long period, int periodSeconds, Seal closingSeal, Seal yieldingSeal) {
    this.periodSeconds = periodSeconds;
    startSecond = period * periodSeconds;
    var rulesets = new TreeMap<Long, Ruleset>();
    var moves = new ArrayList<BatteryMove>();
    for (Entry entry : selectEntries(entries, yieldingSeal.cuts().getFirst())) {
      long index = entry.header().index();
      switch (DispatchEntry.decode(entry).orElse(null)) {
        case Enrolment enrolment -> {
          regionIds.addAll(enrolment.newRegionIds());
          enrolment.batteries().forEach(battery -> regionByBattery.add(battery.regionIndex()));
        }
        case BatteryMove move when move.effectivePeriod() <= period -> moves.add(move);
        case RulesetEntry next ->
            rulesets.put(next.effectivePeriod(), Ruleset.parse(next.canonicalJson()));
        case Instruction next when index <= closingSeal.cuts().getFirst().index() ->
            next.regions()
                .forEach(
                    split ->
                        levels.add(
                            new Level(index, next, split.regionIndex(), split.levelWatts())));
        case Baseline next
            when next.period() == period && entry.header().timeMillis() < startSecond * 1000 -> {
          for (Baseline.Segment segment : next.segments()) {
            baselineSegments.removeIf(older -> older.regionIndex() == segment.regionIndex());
          }
          baselineSegments.addAll(next.segments());
        }
        case null, default -> {}
      }
    }
    ruleset = rulesets.floorEntry(period).getValue();
    moves.sort(Comparator.comparingLong(BatteryMove::effectivePeriod));
    moves.forEach(move -> regionByBattery.set(move.batteryIndexes()[0], move.regionIndexes()[0]));
    Set<List<Integer>> identities = new HashSet<>();
    for (Cut cut : yieldingSeal.cuts().subList(1, yieldingSeal.cuts().size())) {
      for (Entry entry : selectEntries(entries, cut)) {
        if (entry.header().period() == period) {
          addReadings(entry, identities);
        }
      }
    }
  }

  Ruleset getRuleset() {
    return ruleset;
  }

  long getDuplicateCount() {
    return duplicateCount;
  }

  long getReadingCount() {
    return readings.size();
  }

  Energy computeEnergy(String regionId) {
    int region = regionIds.indexOf(regionId);
    return new Energy(
        sumReadings(region, _ -> true),
        sumReadings(region, this::isAttributed),
        sumReadings(region, reading -> reading.instructionIndex() == 0),
        sumReadings(region, reading -> reading.instructionIndex() != 0 && !isAttributed(reading)));
  }

  PayAsInstructedResult computePayAsInstructed(String regionId) {
    int region = regionIds.indexOf(regionId);
    var parameters = (Ruleset.PayAsInstructed) ruleset;
    List<Level> regionLevels = levels.stream().filter(level -> level.region() == region).toList();
    long[][] instructed = new long[regionLevels.size()][periodSeconds];
    long[] totals = new long[periodSeconds];
    var lines = new ArrayList<PayAsInstructedResult.Line>();
    for (int i = 0; i < regionLevels.size(); i++) {
      Level level = regionLevels.get(i);
      long endMillis = findEndMillis(level);
      long joules = 0;
      for (int second = 0; second < periodSeconds; second++) {
        long fromMillis = (startSecond + second) * 1000;
        instructed[i][second] =
            integrateLevel(
                listTimes(level, 1),
                level.watts(),
                fromMillis,
                Math.min(fromMillis + 1000, endMillis));
        totals[second] += instructed[i][second];
        joules += instructed[i][second];
      }
      long delivered =
          sumReadings(
              region,
              reading -> reading.instructionIndex() == level.entryIndex() && isAttributed(reading));
      if (delivered != 0 || isInForce(level, startSecond, startSecond + periodSeconds)) {
        Instruction instruction = level.instruction();
        lines.add(
            new PayAsInstructedResult.Line(
                instruction.instructionId(),
                level.entryIndex(),
                instruction.price(),
                joules,
                delivered,
                roundValue(computePence(joules, instruction.price()))));
      }
    }
    long totalShortfall = 0;
    BigDecimal charge = BigDecimal.ZERO;
    for (int window = 0; window < periodSeconds; window += parameters.assessmentWindowS()) {
      for (int sign : new int[] {1, -1}) {
        long expected = 0;
        long rate = parameters.nonDeliveryPrice();
        Set<Long> seconds = new HashSet<>();
        for (int second = window; second < window + parameters.assessmentWindowS(); second++) {
          if (Long.signum(totals[second]) == sign) {
            seconds.add(startSecond + second);
            expected += Math.abs(totals[second]);
            for (int i = 0; i < regionLevels.size(); i++) {
              if (instructed[i][second] != 0) {
                rate = Math.max(rate, sign * regionLevels.get(i).instruction().price());
              }
            }
          }
        }
        long metered =
            sumReadings(
                region, reading -> seconds.contains(reading.second()) && isAttributed(reading));
        long shortfall = Math.min(expected, Math.max(0, expected - sign * metered));
        if (shortfall * 10_000 > expected * parameters.toleranceBp()) {
          totalShortfall += shortfall;
          charge = charge.add(computePence(shortfall, rate));
        }
      }
    }
    long amount = lines.stream().mapToLong(PayAsInstructedResult.Line::amountPence).sum();
    return new PayAsInstructedResult(lines, amount, totalShortfall, roundValue(charge));
  }

  /** Returns the baseline energy, the offer volume and the bid volume. */
  List<Long> computeGbVolumes(String regionId) {
    int region = regionIds.indexOf(regionId);
    long baselineJoules = 0;
    long offerJoules = 0;
    long bidJoules = 0;
    for (long offset = 0; offset < periodSeconds; offset++) {
      long baseline = 0;
      for (Baseline.Segment segment : baselineSegments) {
        if (segment.regionIndex() == region
            && offset >= segment.startOffsetSeconds()
            && offset < segment.endOffsetSeconds()) {
          baseline =
              integrateLevel(
                  new long[] {
                    segment.startOffsetSeconds() * 1000L, segment.endOffsetSeconds() * 1000L
                  },
                  new long[] {segment.startWatts(), segment.endWatts()},
                  offset * 1000,
                  offset * 1000 + 1000);
        }
      }
      baselineJoules += baseline;
      long scheduled = baseline;
      long fromMillis = (startSecond + offset) * 1000;
      for (Level level : levels) {
        long[] times = listTimes(level, 1000);
        if (level.region() == region && times[0] <= fromMillis) {
          long next =
              fromMillis < times[times.length - 1]
                  ? integrateLevel(times, level.watts(), fromMillis, fromMillis + 1000)
                  : baseline;
          offerJoules += Math.max(0, next - scheduled);
          bidJoules += Math.min(0, next - scheduled);
          scheduled = next;
        }
      }
    }
    return List.of(baselineJoules, offerJoules, bidJoules);
  }

  private static List<Entry> selectEntries(List<Entry> entries, Cut cut) {
    return entries.stream()
        .filter(
            entry ->
                entry.header().journalId() == cut.journalId()
                    && entry.header().index() <= cut.index())
        .toList();
  }

  private void addReadings(Entry entry, Set<List<Integer>> identities) {
    var batch = new ReadingBatch();
    batch.decode(entry.payload(), periodSeconds);
    for (int group = 0; group < batch.getGroupCount(); group++) {
      for (int i = batch.getGroupStart(group); i < batch.getGroupEnd(group); i++) {
        int battery = batch.getBatteryIndexes()[i];
        int offset = batch.getSecondOffsets()[i];
        if (identities.add(List.of(battery, offset))) {
          readings.add(
              new Reading(
                  regionByBattery.get(battery),
                  startSecond + offset,
                  batch.getEnergyJoules()[i],
                  batch.getInstructionIndex(group)));
        } else {
          duplicateCount++;
        }
      }
    }
  }

  private long sumReadings(int region, Predicate<Reading> condition) {
    return readings.stream()
        .filter(reading -> reading.region() == region)
        .filter(condition)
        .mapToLong(Reading::joules)
        .sum();
  }

  private boolean isAttributed(Reading reading) {
    int grace = ruleset.attributionGraceS();
    return levels.stream()
        .filter(
            level ->
                level.region() == reading.region()
                    && level.entryIndex() == reading.instructionIndex())
        .anyMatch(
            level -> isInForce(level, reading.second() - grace, reading.second() + 1 + grace));
  }

  private boolean isInForce(Level level, long fromSecond, long toSecond) {
    return Math.max(level.instruction().startMillis(), fromSecond * 1000)
        < Math.min(findEndMillis(level), toSecond * 1000);
  }

  private long findEndMillis(Level level) {
    return levels.stream()
        .filter(
            other -> other.region() == level.region() && other.entryIndex() > level.entryIndex())
        .mapToLong(other -> other.instruction().startMillis())
        .reduce(level.instruction().getEndMillis(), Math::min);
  }

  private static long[] listTimes(Level level, int resolutionMillis) {
    int[] offsets = level.instruction().pointOffsetsMillis();
    long[] times = new long[offsets.length];
    for (int i = 0; i < times.length; i++) {
      times[i] =
          Math.ceilDiv(level.instruction().startMillis() + offsets[i], resolutionMillis)
              * resolutionMillis;
    }
    return times;
  }

  private static long integrateLevel(long[] times, long[] watts, long fromMillis, long toMillis) {
    BigDecimal wattMillis = BigDecimal.ZERO;
    for (int i = 0; i + 1 < times.length; i++) {
      long from = Math.max(fromMillis, times[i]);
      long to = Math.min(toMillis, times[i + 1]);
      if (from < to) {
        BigDecimal meanWatts =
            BigDecimal.valueOf(watts[i + 1] - watts[i])
                .multiply(BigDecimal.valueOf(from + to - 2 * times[i]))
                .divide(BigDecimal.valueOf(2 * (times[i + 1] - times[i])), PRECISION)
                .add(BigDecimal.valueOf(watts[i]));
        wattMillis = wattMillis.add(meanWatts.multiply(BigDecimal.valueOf(to - from)));
      }
    }
    return roundValue(wattMillis.movePointLeft(3));
  }

  private static BigDecimal computePence(long joules, long price) {
    return BigDecimal.valueOf(joules)
        .multiply(BigDecimal.valueOf(price))
        .divide(new BigDecimal("3.6e12"), PRECISION);
  }

  /**
   * The first step removes the error of recurring decimals, so that an exact half is seen as one.
   */
  private static long roundValue(BigDecimal value) {
    return value
        .setScale(80, RoundingMode.HALF_EVEN)
        .setScale(0, RoundingMode.HALF_UP)
        .longValueExact();
  }
}
