package com.rubicell.loadtest.check;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.workload.Workload;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares each region's metered power, as its batteries recorded it, with its accepted levels. */
final class TrackingMeasurement {
  private static final String POWER_FILE = "power.csv";
  private static final int SAMPLES_PER_SECOND = 100;
  private static final int MIN_REGION_SIZE = 200;
  private static final int MIN_LARGE_REGION_SIZE = 1_000;
  private static final int SETTLING_SECONDS = 30;
  private static final int WINDOW_SECONDS = 10;
  private static final double RESPONSE_FRACTION = 0.9;

  /** A smaller change, relative to the level, would be lost in the meters' error of 0.5%. */
  private static final double MIN_CHANGE_FRACTION = 0.05;

  /** An instruction's profile in one region. Times are seconds after {@link #originNanos}. */
  private record Level(double[] pointSeconds, long[] pointWatts) {
    double getStartSeconds() {
      return pointSeconds[0];
    }

    /** Returns 0 after the last point. */
    double interpolateWatts(double seconds) {
      for (int point = 1; point < pointSeconds.length; point++) {
        if (seconds <= pointSeconds[point]) {
          double fraction =
              (seconds - pointSeconds[point - 1]) / (pointSeconds[point] - pointSeconds[point - 1]);
          return pointWatts[point - 1] + fraction * (pointWatts[point] - pointWatts[point - 1]);
        }
      }
      return 0;
    }
  }

  private final List<String> regionIds;
  private final int[] regionsByRow;
  private final int[] regionSizes;
  private final long originNanos;
  private final int secondCount;

  /** The energy of each region in each second. */
  private final long[][] meteredJoules;

  private final DoubleArrayList errorsPercent = new DoubleArrayList();
  private final DoubleArrayList largeErrorsPercent = new DoubleArrayList();
  private final Latencies responses = new Latencies();

  TrackingMeasurement(Workload workload, long startNanos) {
    regionIds = workload.listRegionIds();
    regionsByRow =
        workload.fleet().stream().mapToInt(row -> regionIds.indexOf(row.regionId())).toArray();
    regionSizes = new int[regionIds.size()];
    for (int region : regionsByRow) {
      regionSizes[region]++;
    }
    // One second before the start gives the output before the first change.
    originNanos = SECONDS.toNanos(NANOSECONDS.toSeconds(startNanos) - 1);
    secondCount = (int) (workload.computeEndMillis() / 1_000);
    meteredJoules = new long[regionIds.size()][secondCount];
  }

  void addFigures(
      Path historyDirectory,
      List<InstructionRecord> records,
      PublishedJournal journal,
      ObjectNode report)
      throws IOException {
    double heldSeconds = 0;
    for (HistoryScan scan :
        BatteryHistoryReader.replayHistories(historyDirectory, HistoryScan::new)) {
      heldSeconds += scan.heldSeconds;
      for (int region = 0; region < regionIds.size(); region++) {
        for (int second = 0; second < secondCount; second++) {
          meteredJoules[region][second] += scan.joules[region][second];
        }
      }
    }
    Map<String, List<Level>> levelsByRegion = listLevels(records, journal);
    writePower(historyDirectory.resolve(POWER_FILE), levelsByRegion);
    levelsByRegion.forEach(
        (regionId, levels) -> measureRegion(regionIds.indexOf(regionId), levels));
    addPercentiles(report.putObject("tracking_error_percent"), errorsPercent);
    addPercentiles(report.putObject("large_region_error_percent"), largeErrorsPercent);
    report.put(
        "held_percent",
        Math.round(1000 * heldSeconds / regionsByRow.length / Math.max(1, secondCount - 1)) / 10.0);
    report.set("response_ms", responses.toJson());
    report
        .putObject("tracking_samples")
        .put("windows", errorsPercent.size())
        .put("large_region_windows", largeErrorsPercent.size())
        .put("changes", responses.getSampleCount());
  }

  /** Writes each region's mean instructed and metered power in each second. */
  private void writePower(Path file, Map<String, List<Level>> levelsByRegion) throws IOException {
    List<String> lines = new ArrayList<>(List.of("unix_second,region_id,instructed_w,metered_w"));
    for (int region = 0; region < regionIds.size(); region++) {
      var levelsByStart = new TreeMap<Double, Level>();
      levelsByRegion
          .getOrDefault(regionIds.get(region), List.of())
          .forEach(level -> levelsByStart.put(level.getStartSeconds(), level));
      for (int second = 0; second < secondCount; second++) {
        double sumWatts = 0;
        for (int sample = 0; sample < SAMPLES_PER_SECOND; sample++) {
          double seconds = second + (sample + 0.5) / SAMPLES_PER_SECOND;
          Map.Entry<Double, Level> current = levelsByStart.floorEntry(seconds);
          sumWatts += current == null ? 0 : current.getValue().interpolateWatts(seconds);
        }
        lines.add(
            (NANOSECONDS.toSeconds(originNanos) + second)
                + ","
                + regionIds.get(region)
                + ","
                + Math.round(sumWatts / SAMPLES_PER_SECOND)
                + ","
                + meteredJoules[region][second]);
      }
    }
    Files.write(file, lines);
  }

  private Map<String, List<Level>> listLevels(
      List<InstructionRecord> records, PublishedJournal journal) {
    Map<Long, InstructionRecord> recordsByIndex = RegionTimeline.indexAcceptedRecords(records);
    Map<String, List<Level>> levelsByRegion = new HashMap<>();
    for (SetpointColumn column : journal.columns()) {
      InstructionRecord record = recordsByIndex.get(column.entryIndex());
      if (record != null && record.isMeasured()) {
        double startSeconds = (record.computeStartNanos() - originNanos) / 1e9;
        double[] pointSeconds =
            record.instruction().listPoints().stream()
                .mapToDouble(point -> startSeconds + point.offsetMillis() / 1e3)
                .toArray();
        levelsByRegion
            .computeIfAbsent(column.regionId(), _ -> new ArrayList<>())
            .add(new Level(pointSeconds, Arrays.copyOf(column.totalWatts(), pointSeconds.length)));
      }
    }
    return levelsByRegion;
  }

  /** Measures each level until a newer one starts. {@code levels} are in journal order. */
  private void measureRegion(int region, List<Level> levels) {
    List<Level> startedLevels = new ArrayList<>();
    for (Level level : levels) {
      while (!startedLevels.isEmpty()
          && startedLevels.getLast().getStartSeconds() >= level.getStartSeconds()) {
        startedLevels.removeLast();
      }
      startedLevels.add(level);
    }
    for (int index = 0; index < startedLevels.size(); index++) {
      Level level = startedLevels.get(index);
      double cutSeconds =
          index + 1 < startedLevels.size()
              ? Math.min(secondCount, startedLevels.get(index + 1).getStartSeconds())
              : secondCount;
      for (int point = 1; point < level.pointSeconds().length; point++) {
        long watts = level.pointWatts()[point];
        double startSeconds = level.pointSeconds()[point - 1];
        double endSeconds = Math.min(cutSeconds, level.pointSeconds()[point]);
        if (watts != level.pointWatts()[point - 1]
            || endSeconds - startSeconds < SETTLING_SECONDS) {
          continue;
        }
        if (watts != 0 && regionSizes[region] >= MIN_REGION_SIZE) {
          measureErrors(region, watts, startSeconds, endSeconds);
        }
        if (point == 1) {
          double formerWatts =
              index == 0 ? 0 : startedLevels.get(index - 1).interpolateWatts(startSeconds);
          // Without a former level, the change starts from the homes' use.
          double changeWatts =
              watts
                  - (formerWatts == 0
                      ? meteredJoules[region][(int) startSeconds - 1]
                      : formerWatts);
          if (Math.abs(changeWatts) > MIN_CHANGE_FRACTION * Math.abs(watts)) {
            responses.recordNanos(
                (long)
                    (1e9
                        * (findResponseEnd(
                                meteredJoules[region], changeWatts, startSeconds, endSeconds)
                            - startSeconds)));
          }
        }
      }
    }
  }

  private void measureErrors(int region, long watts, double startSeconds, double endSeconds) {
    for (int second = (int) Math.ceil(startSeconds) + SETTLING_SECONDS;
        second + WINDOW_SECONDS <= endSeconds;
        second += WINDOW_SECONDS) {
      double meanWatts =
          Arrays.stream(meteredJoules[region], second, second + WINDOW_SECONDS)
              .average()
              .orElseThrow();
      double errorPercent = 100 * Math.abs(meanWatts / watts - 1);
      errorsPercent.add(errorPercent);
      if (regionSizes[region] >= MIN_LARGE_REGION_SIZE) {
        largeErrorsPercent.add(errorPercent);
      }
    }
  }

  /**
   * Interpolates between the middles of seconds. Returns {@code endSeconds} if the output never
   * makes the change.
   */
  private static double findResponseEnd(
      long[] joules, double changeWatts, double startSeconds, double endSeconds) {
    long initialWatts = joules[(int) startSeconds - 1];
    double previousSeconds = startSeconds;
    double previousFraction = 0;
    for (int second = (int) Math.rint(startSeconds); second + 1 <= endSeconds; second++) {
      double fraction = (joules[second] - initialWatts) / changeWatts;
      double middleSeconds = second + 0.5;
      if (fraction >= RESPONSE_FRACTION) {
        return previousSeconds
            + (middleSeconds - previousSeconds)
                * (RESPONSE_FRACTION - previousFraction)
                / (fraction - previousFraction);
      }
      previousSeconds = middleSeconds;
      previousFraction = fraction;
    }
    return endSeconds;
  }

  private static void addPercentiles(ObjectNode object, DoubleArrayList errorsPercent) {
    errorsPercent.sort(null);
    object
        .put("p50", getPercentile(errorsPercent, 50))
        .put("p99", getPercentile(errorsPercent, 99))
        .put("max", getPercentile(errorsPercent, 100));
  }

  private static double getPercentile(DoubleArrayList errorsPercent, int percentile) {
    int rank = Math.ceilDiv(errorsPercent.size() * percentile, 100);
    return rank == 0 ? 0 : Math.round(100 * errorsPercent.getDouble(rank - 1)) / 100.0;
  }

  private final class HistoryScan implements BatteryRecorder {
    private final long originSecond = NANOSECONDS.toSeconds(originNanos);
    private final long[][] joules = new long[regionIds.size()][secondCount];
    private final BitSet heldRows = new BitSet();

    /** The time that batteries follow a setpoint, if those in {@link #heldRows} go on doing so. */
    private double heldSeconds;

    @Override
    public void recordSetpoint(
        int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
      if (isApplied && !heldRows.get(row)) {
        heldRows.set(row);
        heldSeconds += computeRemainingSeconds(timeNanos);
      }
    }

    @Override
    public void recordIdle(int row, long timeNanos) {
      if (heldRows.get(row)) {
        heldRows.clear(row);
        heldSeconds -= computeRemainingSeconds(timeNanos);
      }
    }

    private double computeRemainingSeconds(long timeNanos) {
      return Math.clamp(
          secondCount - (timeNanos - originNanos) / 1e9, 0, Math.max(0, secondCount - 1));
    }

    @Override
    public void recordReadingCreated(int row, long timeNanos, long second, int energyJoules) {
      if (second >= originSecond && second < originSecond + secondCount) {
        joules[regionsByRow[row]][(int) (second - originSecond)] += energyJoules;
      }
    }
  }
}
