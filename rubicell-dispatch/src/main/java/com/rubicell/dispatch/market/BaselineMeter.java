package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.Rounding;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Averages each region's output while it follows no instruction, during one leadership. */
public final class BaselineMeter {
  /** The longest dead time that dispatch allows for. Until then, output can still be instructed. */
  private static final long RECOVERY_MILLIS = 45_000;

  /**
   * The error from meter steps falls with the duration times the square root of the battery count.
   * At this product it is 2% for meters of 10 Wh in homes of 400 W.
   */
  private static final int PRECISE_DURATION_PRODUCT = 2000;

  private static final int MIN_WINDOW_SECONDS = 10;

  /** An audit reads a window's readings a second time. */
  private static final int MAX_WINDOW_SECONDS = 300;

  /** A measurement that is this much older than another yields to it, however short that is. */
  private static final int STALE_SECONDS = 1800;

  /** A new leader's first samples can lack the reports of some gateways. */
  private static final int MIN_SAMPLE_COUNT = 3;

  /** A sample is left out if it has fewer than this share of another one's batteries. */
  private static final int MIN_REPORTING_PERCENT = 98;

  /** A sample sums readings of about this age, which an audit compares it with. */
  private static final int SAMPLE_AGE_SECONDS = 2;

  /** Samples 330 regions each second without a long task. */
  private static final int REGIONS_PER_TICK = 16;

  private final Source source;
  private final List<IdleSpan> spanByRegion = new ArrayList<>();
  private long passSecond;
  private int nextRegionIndex;

  /** What the leader knows of its regions. */
  public interface Source {
    int getRegionCount();

    /** Returns the output of the batteries that follow no setpoint, if any reports it. */
    OptionalLong findReleasedWatts(int regionIndex);

    int countReportingBatteries(int regionIndex);

    /** Returns the time at which the region's last setpoints end, or 0. */
    long getLastSetpointMillis(int regionIndex);
  }

  private record Sample(long second, long watts, int batteryCount) {}

  /** A region's last samples between two instructions. */
  private static final class IdleSpan {
    final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** The end of the setpoints before the samples. */
    long startMillis;

    /**
     * The last time at which the region was seen to have setpoints. The next sample after it starts
     * a new span.
     */
    long lastSetpointMillis;
  }

  public BaselineMeter(Source source) {
    this.source = source;
  }

  /** Samples the next few regions, and each at most once a second. */
  void sampleRegions(long timeMillis) {
    long second = timeMillis / 1000;
    if (nextRegionIndex >= source.getRegionCount() && second != passSecond) {
      passSecond = second;
      nextRegionIndex = 0;
    }
    int endIndex = Math.min(source.getRegionCount(), nextRegionIndex + REGIONS_PER_TICK);
    for (; nextRegionIndex < endIndex; nextRegionIndex++) {
      sampleRegion(nextRegionIndex, timeMillis);
    }
  }

  /**
   * Returns the better of this leader's measurement and the last {@code journaled} one. A short
   * pause between instructions does not replace a longer measurement from before them.
   */
  Optional<Measurement> selectMeasurement(
      int regionIndex, Optional<Measurement> journaled, long timeMillis) {
    sampleRegion(regionIndex, timeMillis);
    IdleSpan span = getSpan(regionIndex);
    return computeMean(regionIndex)
        .filter(_ -> span.samples.size() >= MIN_SAMPLE_COUNT || journaled.isEmpty())
        .filter(own -> journaled.map(earlier -> replaces(own, earlier, span)).orElse(true))
        .or(() -> journaled);
  }

  /** Returns whether a measurement is more than the fallback, or a first sample. */
  static boolean isEstablished(Measurement measurement) {
    return getDurationSeconds(measurement) >= MIN_SAMPLE_COUNT;
  }

  /** Returns the present released output, for a region that has no measurement. */
  Measurement createFallback(int regionIndex, long timeMillis) {
    long second = toSampledSecond(timeMillis);
    return new Measurement(
        regionIndex, source.findReleasedWatts(regionIndex).orElse(0), second, second + 1);
  }

  int getRegionCount() {
    return source.getRegionCount();
  }

  private static boolean replaces(Measurement own, Measurement earlier, IdleSpan span) {
    int windowSeconds = computeWindowSeconds(span.samples.getLast().batteryCount());
    return own.endSecond() >= earlier.endSecond()
        && (earlier.endSecond() * 1000 > span.startMillis
            || getDurationSeconds(own) >= Math.min(windowSeconds, getDurationSeconds(earlier))
            || own.endSecond() - earlier.endSecond() >= STALE_SECONDS);
  }

  /** Returns the mean of the region's last samples, however old they are. */
  private Optional<Measurement> computeMean(int regionIndex) {
    ArrayDeque<Sample> allSamples = getSpan(regionIndex).samples;
    if (allSamples.isEmpty()) {
      return Optional.empty();
    }
    long maxCount = allSamples.stream().mapToInt(Sample::batteryCount).max().orElseThrow();
    List<Sample> samples =
        allSamples.stream()
            .filter(sample -> 100L * sample.batteryCount() >= MIN_REPORTING_PERCENT * maxCount)
            .toList();
    return Optional.of(
        new Measurement(
            regionIndex,
            Rounding.divideAndRound(
                samples.stream().mapToLong(Sample::watts).sum(), samples.size()),
            samples.getFirst().second(),
            samples.getLast().second() + 1));
  }

  private void sampleRegion(int regionIndex, long timeMillis) {
    IdleSpan span = getSpan(regionIndex);
    ArrayDeque<Sample> samples = span.samples;
    long second = toSampledSecond(timeMillis);
    long lastSetpointMillis = source.getLastSetpointMillis(regionIndex);
    span.lastSetpointMillis =
        Math.max(span.lastSetpointMillis, Math.min(lastSetpointMillis, timeMillis));
    if (timeMillis < lastSetpointMillis + RECOVERY_MILLIS
        || (!samples.isEmpty() && samples.getLast().second() >= second)) {
      return;
    }
    OptionalLong watts = source.findReleasedWatts(regionIndex);
    if (watts.isEmpty()) {
      return;
    }
    if (span.lastSetpointMillis > span.startMillis) {
      span.startMillis = span.lastSetpointMillis;
      samples.clear();
    }
    int batteryCount = source.countReportingBatteries(regionIndex);
    samples.add(new Sample(second, watts.getAsLong(), batteryCount));
    long firstSecond = second - computeWindowSeconds(batteryCount) + 1;
    while (samples.getFirst().second() < firstSecond) {
      samples.removeFirst();
    }
  }

  private IdleSpan getSpan(int regionIndex) {
    while (spanByRegion.size() <= regionIndex) {
      spanByRegion.add(new IdleSpan());
    }
    return spanByRegion.get(regionIndex);
  }

  private static int computeWindowSeconds(int batteryCount) {
    int root = BigInteger.valueOf(Math.max(1, batteryCount)).sqrt().intValue();
    return Math.clamp(PRECISE_DURATION_PRODUCT / root, MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS);
  }

  private static long getDurationSeconds(Measurement measurement) {
    return measurement.endSecond() - measurement.startSecond();
  }

  private static long toSampledSecond(long timeMillis) {
    return Math.max(0, timeMillis / 1000 - SAMPLE_AGE_SECONDS);
  }
}
