package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A constant {@link Baseline} for each of some regions, with what an auditor needs to recompute it.
 *
 * @param sources the revisions that {@code method} read, in that order
 */
@Since(6)
public record DerivedBaseline(
    String caller, long period, String method, List<Source> sources, List<Level> regions)
    implements DispatchEntry {
  public DerivedBaseline {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  /** A published revision, and the SHA-256 of its statement. */
  public record Source(long period, int revision, Digest digest) {}

  /** One region's baseline in the whole period. */
  public record Level(int regionIndex, long watts) {}

  public Baseline toBaseline(int periodSeconds) {
    return new Baseline(
        caller,
        period,
        regions.stream()
            .map(
                level ->
                    new Baseline.Segment(
                        level.regionIndex(), 0, periodSeconds, level.watts(), level.watts()))
            .toList());
  }

  /** Returns this entry with only the regions whose index {@code filter} accepts. */
  public DerivedBaseline filterRegions(IntPredicate filter) {
    return new DerivedBaseline(
        caller,
        period,
        method,
        sources,
        regions.stream().filter(level -> filter.test(level.regionIndex())).toList());
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
