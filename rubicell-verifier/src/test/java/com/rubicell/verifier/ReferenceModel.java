package com.rubicell.verifier;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement.Energy;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
  private final NavigableMap<Long, Baseline> baselineByIndex = new TreeMap<>();
  private final List<Reading> readings = new ArrayList<>();
  private final NavigableMap<Long, Ruleset> rulesets = new TreeMap<>();
  private final Map<Level, Part> spanByLevel = new HashMap<>();
  private final List<Part> billedParts = new ArrayList<>();

  /** By battery and first second. Before the first, no reading is eligible. */
  private final List<NavigableMap<Long, BatteryRating>> ratings = new ArrayList<>();

  private final Set<Integer> retiredBatteries = new HashSet<>();
  private final Ruleset ruleset;
  private long duplicateCount;

  private record Level(
      long entryIndex, Instruction instruction, int region, long[] watts, boolean isCease) {}

  private record Reading(
      int region, long second, int joules, long instructionIndex, boolean isEligible) {}

  /** The part of a level that is in the schedule from its own entry until {@code untilIndex}. */
  private record Part(Level level, long startMillis, long endMillis, long untilIndex) {}

  ReferenceModel(
      List<Entry> entries, long period, int periodSeconds, Seal closingSeal, Seal yieldingSeal) {
    this.periodSeconds = periodSeconds;
    startSecond = period * periodSeconds;
    var moves = new ArrayList<BatteryMove>();
    for (Entry entry : selectEntries(entries, yieldingSeal.cuts().getFirst())) {
      long index = entry.header().index();
      long timeMillis = entry.header().timeMillis();
      boolean precedesClose = index <= closingSeal.cuts().getFirst().index();
      switch (DispatchEntry.decode(entry).orElse(null)) {
        case Enrolment enrolment -> {
          regionIds.addAll(enrolment.newRegionIds());
          for (Enrolment.Battery battery : enrolment.batteries()) {
            regionByBattery.add(battery.regionIndex());
            ratings.add(new TreeMap<>(Map.of(timeMillis / 1000, battery.rating())));
          }
        }
        case RatingChange change when rulesets.lastEntry().getValue().hasSpanRule() ->
            ratings
                .get(change.batteryIndexes()[0])
                .put(timeMillis / 1000 + 1, change.ratings().getFirst());
        case RatingRestatement next ->
            ratings
                .get(next.firstBatteryIndex())
                .replaceAll(
                    (_, _) ->
                        new BatteryRating(
                            next.maxChargeWatts()[0], next.maxDischargeWatts()[0], 1, ""));
        case BatteryRetirement next when next.effectivePeriod() <= period ->
            retiredBatteries.add(next.batteryIndexes()[0]);
        case RulesetWithdrawal next -> rulesets.remove(next.effectivePeriod());
        case BatteryMove move when move.effectivePeriod() <= period -> moves.add(move);
        case RulesetEntry next ->
            rulesets.put(next.effectivePeriod(), Ruleset.parse(next.canonicalJson()));
        case Instruction next when precedesClose ->
            addInstruction(entry.header(), next, Long.MAX_VALUE);
        case SpanInstruction next
            when precedesClose && rulesets.floorEntry(period).getValue().hasSpanRule() ->
            addInstruction(
                entry.header(),
                next.instruction(),
                next.isCease() ? Long.MAX_VALUE : next.instruction().getEndMillis());
        case Cancellation next
            when precedesClose && rulesets.floorEntry(period).getValue().hasSpanRule() ->
            levels.stream()
                .filter(level -> level.entryIndex() == next.targetIndex())
                .forEach(level -> cutSpan(entry.header(), level, timeMillis, Long.MAX_VALUE));
        case Baseline next
            when next.period() == period && entry.header().timeMillis() < startSecond * 1000 ->
            baselineByIndex.put(index, next);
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
        sumReadings(region, reading -> reading.instructionIndex() != 0 && !isAttributed(reading)),
        ruleset.hasSpanRule() ? sumReadings(region, reading -> !reading.isEligible()) : null);
  }

  PayAsInstructedResult computePayAsInstructed(String regionId) {
    int region = regionIds.indexOf(regionId);
    var parameters = (Ruleset.PayAsInstructed) ruleset;
    List<Level> regionLevels = levels.stream().filter(level -> level.region() == region).toList();
    long[][] instructed = new long[regionLevels.size()][periodSeconds];
    long[] totals = new long[periodSeconds];
    var lines = new ArrayList<PayAsInstructedResult.Line>();
    BigDecimal exactAmount = BigDecimal.ZERO;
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
                Math.max(fromMillis, findStartMillis(level)),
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
        BigDecimal previousAmount = ruleset.hasSpanRule() ? exactAmount : BigDecimal.ZERO;
        exactAmount = previousAmount.add(computePence(joules, instruction.price()));
        lines.add(
            new PayAsInstructedResult.Line(
                instruction.instructionId(),
                level.entryIndex(),
                instruction.price(),
                joules,
                delivered,
                roundValue(exactAmount) - roundValue(previousAmount)));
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
    return new PayAsInstructedResult(
        lines,
        amount,
        totalShortfall,
        ruleset.hasSpanRule()
            ? amount - roundValue(exactAmount.subtract(charge))
            : roundValue(charge));
  }

  /** Returns the baseline energy, the offer volume and the bid volume. */
  List<Long> computeGbVolumes(String regionId) {
    int region = regionIds.indexOf(regionId);
    List<Baseline.Segment> baselineSegments = findBaselineSegments(region);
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
      for (long next : listScheduledValues(region, fromMillis, baseline)) {
        offerJoules += Math.max(0, next - scheduled);
        bidJoules += Math.min(0, next - scheduled);
        scheduled = next;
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
                  batch.getInstructionIndex(group),
                  isEligible(battery, startSecond + offset, batch.getEnergyJoules()[i])));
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
    return reading.isEligible()
        && levels.stream()
            .filter(
                level ->
                    level.region() == reading.region()
                        && level.entryIndex() == reading.instructionIndex())
            .anyMatch(
                level -> isInForce(level, reading.second() - grace, reading.second() + 1 + grace));
  }

  private boolean isInForce(Level level, long fromSecond, long toSecond) {
    return Math.max(findStartMillis(level), fromSecond * 1000)
        < Math.min(findEndMillis(level), toSecond * 1000);
  }

  private List<Baseline.Segment> findBaselineSegments(int region) {
    long fixingIndex =
        Stream.concat(billedParts.stream(), spanByLevel.values().stream())
            .filter(
                part ->
                    Math.max(part.startMillis(), startSecond * 1000)
                        < Math.min(part.endMillis(), (startSecond + periodSeconds) * 1000))
            .map(Part::level)
            .filter(
                level ->
                    level.region() == region
                        && !level.isCease()
                        && hasSpanRule(level.instruction().issuedAtMillis()))
            .mapToLong(Level::entryIndex)
            .min()
            .orElse(Long.MAX_VALUE);
    return baselineByIndex.headMap(fixingIndex).reversed().values().stream()
        .map(Baseline::segments)
        .filter(segments -> segments.stream().anyMatch(segment -> segment.regionIndex() == region))
        .findFirst()
        .orElse(List.of());
  }

  private boolean isEligible(int battery, long second, long joules) {
    var rating = ratings.get(battery).floorEntry(second);
    return !ruleset.hasSpanRule()
        || (rating != null
            && !retiredBatteries.contains(battery)
            && 100 * Math.abs(joules)
                <= 110L
                    * (joules < 0
                        ? rating.getValue().maxChargeWatts()
                        : rating.getValue().maxDischargeWatts()));
  }

  private boolean hasSpanRule(long timeMillis) {
    var entry = rulesets.floorEntry(timeMillis / 1000 / periodSeconds);
    return entry != null && entry.getValue().hasSpanRule();
  }

  private long findStartMillis(Level level) {
    return spanByLevel.get(level).startMillis();
  }

  private long findEndMillis(Level level) {
    return spanByLevel.get(level).endMillis();
  }

  private void addInstruction(EntryHeader header, Instruction instruction, long cutEndMillis) {
    boolean isCease =
        header.type() != DispatchEntryType.INSTRUCTION.getNumber()
            && cutEndMillis == Long.MAX_VALUE;
    for (RegionSplit split : instruction.regions()) {
      levels.stream()
          .filter(older -> older.region() == split.regionIndex())
          .forEach(older -> cutSpan(header, older, instruction.startMillis(), cutEndMillis));
      var level =
          new Level(header.index(), instruction, split.regionIndex(), split.levelWatts(), isCease);
      levels.add(level);
      spanByLevel.put(
          level,
          new Part(level, instruction.startMillis(), instruction.getEndMillis(), Long.MAX_VALUE));
    }
  }

  private void cutSpan(EntryHeader header, Level level, long cutStartMillis, long cutEndMillis) {
    long startMillis = findStartMillis(level);
    long endMillis = findEndMillis(level);
    boolean keepsStart = startMillis <= header.timeMillis() || startMillis < cutStartMillis;
    spanByLevel.put(
        level,
        keepsStart
            ? new Part(level, startMillis, Math.min(endMillis, cutStartMillis), Long.MAX_VALUE)
            : new Part(level, Math.max(startMillis, cutEndMillis), endMillis, Long.MAX_VALUE));
    var displaced =
        new Part(
            level,
            Math.max(startMillis, cutStartMillis),
            keepsStart ? endMillis : Math.min(endMillis, cutEndMillis),
            header.index());
    var ruleset = rulesets.floorEntry(startSecond / periodSeconds);
    if (displaced.startMillis() < displaced.endMillis()
        && hasSpanRule(header.timeMillis())
        && (!hasSpanRule(level.instruction().issuedAtMillis())
            || (ruleset != null && ruleset.getValue() instanceof Ruleset.GbBalancing))) {
      billedParts.add(displaced);
    }
  }

  /** Returns a second's scheduled energy after each entry that sets it. */
  private List<Long> listScheduledValues(int region, long fromMillis, long baseline) {
    var valueByIndex = new TreeMap<Long, Long>();
    for (Part part : Stream.concat(billedParts.stream(), spanByLevel.values().stream()).toList()) {
      Level level = part.level();
      long[] times = listTimes(level, 1000);
      boolean setsValue =
          ruleset.hasSpanRule()
              ? !level.isCease()
                  && part.startMillis() <= fromMillis
                  && fromMillis < part.endMillis()
              : times[0] <= fromMillis;
      if (level.region() == region && setsValue) {
        valueByIndex.put(
            level.entryIndex(),
            fromMillis < times[times.length - 1]
                ? integrateLevel(times, level.watts(), fromMillis, fromMillis + 1000)
                : baseline);
        valueByIndex.putIfAbsent(part.untilIndex(), baseline);
      }
    }
    return List.copyOf(valueByIndex.headMap(Long.MAX_VALUE).values());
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
