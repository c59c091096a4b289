package com.rubicell.settlement.market;

import com.rubicell.model.dispatch.Baseline;
import java.util.Comparator;
import java.util.List;

/** Combines the baseline segments of one region and period. */
public final class BaselineSegments {
  private BaselineSegments() {}

  /**
   * Returns {@code newer}, and the parts of {@code older} that it does not cover, in order of time.
   */
  public static List<Baseline.Segment> overlaySegments(
      int regionIndex, List<Baseline.Segment> older, List<Baseline.Segment> newer) {
    return LevelSegment.overlaySegments(convertSegments(older), convertSegments(newer)).stream()
        .map(part -> createSegment(regionIndex, part, 0))
        .toList();
  }

  static Baseline.Segment createSegment(
      int regionIndex, LevelSegment part, long periodStartSecond) {
    return new Baseline.Segment(
        regionIndex,
        (int) (part.startSecond() - periodStartSecond),
        (int) (part.endSecond() - periodStartSecond),
        part.startWatts(),
        part.endWatts());
  }

  private static List<LevelSegment> convertSegments(List<Baseline.Segment> segments) {
    return segments.stream()
        .map(
            segment ->
                new LevelSegment(
                    segment.startOffsetSeconds(),
                    segment.startWatts(),
                    segment.endOffsetSeconds(),
                    segment.endWatts()))
        .sorted(Comparator.comparingLong(LevelSegment::startSecond))
        .toList();
  }
}
