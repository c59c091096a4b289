package com.rubicell.settlement.market;

import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.settlement.Rounding;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Power that is linear between two Unix seconds, as baselines and acceptances give it. */
record LevelSegment(long startSecond, long startWatts, long endSecond, long endWatts) {
  static final String UNIT = "ngcBMUnitName or nationalGridBmUnit";
  private static final String START_LEVEL = "pnLevelFrom or levelFrom";
  private static final String END_LEVEL = "pnLevelTo or levelTo";
  static final List<String> COLUMNS = List.of(UNIT, "timeFrom", START_LEVEL, "timeTo", END_LEVEL);

  private static final String DATASET = "dataset or recordType";

  private static final Set<String> BASELINE_DATASETS = Set.of("PN", "FPN");

  /** The limits, quiescent levels and acceptances that share a download with the notifications. */
  private static final Set<String> SKIPPED_DATASETS =
      Set.of("MELS", "MEL", "MILS", "MIL", "QPN", "BOALF", "BOAL");

  private static final int MEGAWATT_SCALE = 6;

  static LevelSegment parseRow(CsvRow row) {
    var segment =
        new LevelSegment(
            row.getInstant("timeFrom").getEpochSecond(),
            parseWatts(row, START_LEVEL),
            row.getInstant("timeTo").getEpochSecond(),
            parseWatts(row, END_LEVEL));
    if (segment.endSecond < segment.startSecond) {
      throw row.createError("timeTo", "must not be before timeFrom");
    }
    return segment;
  }

  /**
   * Returns, in order of time, the baseline of each unit to which {@code unitFinder} assigns rows.
   */
  static Map<String, List<LevelSegment>> parseBaselines(
      String sourceName, byte[] content, Function<CsvRow, Optional<String>> unitFinder) {
    Map<String, List<LevelSegment>> segmentsByUnit = new TreeMap<>();
    Set<String> datasets = new TreeSet<>();
    MarketFile.readRows(
        sourceName,
        content,
        COLUMNS,
        row -> {
          String dataset =
              row.hasColumn(DATASET) ? row.getText(DATASET).toUpperCase(Locale.ROOT) : "PN";
          datasets.add(dataset);
          if (BASELINE_DATASETS.contains(dataset)) {
            unitFinder
                .apply(row)
                .ifPresent(
                    unit ->
                        segmentsByUnit
                            .computeIfAbsent(unit, _ -> new ArrayList<>())
                            .add(parseBaselineRow(row)));
          } else if (!SKIPPED_DATASETS.contains(dataset)) {
            throw row.createError(
                DATASET, "must be PN, or MELS, MILS, QPN or BOALF to skip the row");
          }
        });
    if (!datasets.isEmpty() && Collections.disjoint(datasets, BASELINE_DATASETS)) {
      throw new IllegalArgumentException(
          sourceName
              + ": only rows whose dataset is PN are baselines, but the file has only "
              + String.join(", ", datasets));
    }
    segmentsByUnit.replaceAll((unit, segments) -> sortSegments(sourceName + ": " + unit, segments));
    return segmentsByUnit;
  }

  /** A row without a duration sets nothing, and may lie at the very end of its half hour. */
  private static LevelSegment parseBaselineRow(CsvRow row) {
    LevelSegment segment = parseRow(row);
    if (segment.startSecond < segment.endSecond) {
      SettlementPeriods.checkStartTime(row);
    }
    return segment;
  }

  /** Sorts by time, drops repeated and zero-length segments, and rejects overlapping ones. */
  static List<LevelSegment> sortSegments(String ownerName, List<LevelSegment> segments) {
    List<LevelSegment> sorted =
        segments.stream()
            .filter(segment -> segment.startSecond < segment.endSecond)
            .distinct()
            .sorted(Comparator.comparingLong(LevelSegment::startSecond))
            .toList();
    for (int index = 1; index < sorted.size(); index++) {
      if (sorted.get(index).startSecond < sorted.get(index - 1).endSecond) {
        throw new IllegalArgumentException(
            ownerName
                + " has two levels at "
                + Instant.ofEpochSecond(sorted.get(index).startSecond));
      }
    }
    return sorted;
  }

  /** Returns {@code newer}, and the parts of {@code older} in its gaps. All three lists ascend. */
  static List<LevelSegment> overlaySegments(List<LevelSegment> older, List<LevelSegment> newer) {
    var result = new ArrayList<>(newer);
    int firstNewer = 0;
    for (LevelSegment segment : older) {
      while (firstNewer < newer.size() && newer.get(firstNewer).endSecond <= segment.startSecond) {
        firstNewer++;
      }
      long gapStartSecond = segment.startSecond;
      for (int i = firstNewer;
          i < newer.size() && newer.get(i).startSecond < segment.endSecond;
          i++) {
        segment.clipSegment(gapStartSecond, newer.get(i).startSecond).ifPresent(result::add);
        gapStartSecond = newer.get(i).endSecond;
      }
      segment.clipSegment(gapStartSecond, segment.endSecond).ifPresent(result::add);
    }
    result.sort(Comparator.comparingLong(LevelSegment::startSecond));
    return result;
  }

  /** Returns the part between two seconds, unless it is empty. */
  Optional<LevelSegment> clipSegment(long fromSecond, long toSecond) {
    long start = Math.max(startSecond, fromSecond);
    long end = Math.min(endSecond, toSecond);
    return start < end
        ? Optional.of(new LevelSegment(start, interpolateWatts(start), end, interpolateWatts(end)))
        : Optional.empty();
  }

  private long interpolateWatts(long second) {
    return startWatts
        + Rounding.divideAndRound(
            BigInteger.valueOf(endWatts - startWatts)
                .multiply(BigInteger.valueOf(second - startSecond)),
            BigInteger.valueOf(endSecond - startSecond));
  }

  static long parseWatts(CsvRow row, String column) {
    long watts = MarketFile.getScaledDecimal(row, column, MEGAWATT_SCALE);
    if (watts < -InstructionRequest.MAX_WATTS || watts > InstructionRequest.MAX_WATTS) {
      throw row.createError(column, "must be from -1000000 to 1000000 MW");
    }
    return watts;
  }
}
