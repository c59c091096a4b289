package com.rubicell.settlement.market;

import com.rubicell.model.dispatch.Fields;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Converts GB bid-offer acceptances to instruction profiles.
 *
 * <p>An acceptance overrides only its own span, while an instruction that it interrupts never
 * resumes. Each profile therefore continues with the remainder of the unit's previous schedule.
 */
public final class AcceptanceCsv {
  private static final String ISSUE_TIME = "Accept Time or acceptanceTime";
  private static final String NUMBER = "Accept ID or acceptanceNumber";

  /** The power at a Unix second. Two points with the same second make a step. */
  public record Point(long second, long watts) {}

  /** The instruction that is equivalent to one acceptance. */
  public record Acceptance(
      String instructionId, String regionId, long issuedSecond, List<Point> profile) {}

  private record Key(long issuedSecond, long number, String unit) {}

  private AcceptanceCsv() {}

  /**
   * Returns the acceptances in order of issue time, then number.
   *
   * @param baselines the baseline file, which fills gaps between the spans of acceptances
   */
  public static List<Acceptance> parseAcceptances(byte[] acceptances, byte[] baselines) {
    Map<Key, List<LevelSegment>> segmentsByKey =
        new TreeMap<>(
            Comparator.comparingLong(Key::issuedSecond)
                .thenComparingLong(Key::number)
                .thenComparing(Key::unit));
    MarketFile.readRows(
        "acceptances",
        acceptances,
        Stream.concat(LevelSegment.COLUMNS.stream(), Stream.of(ISSUE_TIME, NUMBER)).toList(),
        row ->
            segmentsByKey
                .computeIfAbsent(
                    new Key(
                        row.getInstant(ISSUE_TIME).getEpochSecond(),
                        row.getLong(NUMBER),
                        row.getIdentifier(LevelSegment.UNIT)),
                    _ -> new ArrayList<>())
                .add(LevelSegment.parseRow(row)));
    Map<String, List<LevelSegment>> schedulesByUnit =
        LevelSegment.parseBaselines(
            "baselines",
            baselines,
            row -> Optional.of(row.getText(LevelSegment.UNIT)).filter(Fields::isIdentifier));
    Map<String, Long> endSecondsByUnit = new TreeMap<>();
    List<Acceptance> result = new ArrayList<>();
    segmentsByKey.forEach(
        (key, rows) -> {
          String instructionId = key.unit() + "-" + key.number();
          List<LevelSegment> segments =
              LevelSegment.sortSegments("acceptance " + instructionId, rows);
          if (segments.isEmpty()) {
            return;
          }
          List<LevelSegment> schedule =
              LevelSegment.overlaySegments(
                  schedulesByUnit.getOrDefault(key.unit(), List.of()), segments);
          schedulesByUnit.put(key.unit(), schedule);
          long endSecond =
              endSecondsByUnit.merge(key.unit(), segments.getLast().endSecond(), Math::max);
          result.add(
              new Acceptance(
                  instructionId,
                  key.unit(),
                  key.issuedSecond(),
                  convertToPoints(
                      clipSchedule(schedule, segments.getFirst().startSecond(), endSecond))));
        });
    return result;
  }

  private static List<LevelSegment> clipSchedule(
      List<LevelSegment> schedule, long fromSecond, long toSecond) {
    return schedule.stream()
        .flatMap(segment -> segment.clipSegment(fromSecond, toSecond).stream())
        .toList();
  }

  /** Where the schedule has neither an acceptance nor a baseline, the level is 0 W. */
  private static List<Point> convertToPoints(List<LevelSegment> schedule) {
    List<Point> points = new ArrayList<>();
    for (LevelSegment segment : schedule) {
      if (!points.isEmpty() && points.getLast().second() < segment.startSecond()) {
        addPoint(points, new Point(points.getLast().second(), 0));
        addPoint(points, new Point(segment.startSecond(), 0));
      }
      addPoint(points, new Point(segment.startSecond(), segment.startWatts()));
      addPoint(points, new Point(segment.endSecond(), segment.endWatts()));
    }
    return points;
  }

  /** Omits repeated points and those inside a run of constant power. */
  private static void addPoint(List<Point> points, Point point) {
    if (points.size() >= 2
        && points.getLast().watts() == point.watts()
        && points.get(points.size() - 2).watts() == point.watts()) {
      points.removeLast();
    }
    if (points.isEmpty() || !points.getLast().equals(point)) {
      points.add(point);
    }
  }
}
