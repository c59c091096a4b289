package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.Rounding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Averages each region's output while it follows no instruction, during one leadership. */
public final class BaselineMeter {
  /** The longest dead time that dispatch allows for. Until then, output can still be instructed. */
  private static final long RECOVERY_MILLIS = 45_000;

  private static final int MAX_SAMPLE_COUNT = 10;

  /** A new leader's first samples can lack the reports of some gateways. */
  private static final int MIN_SAMPLE_COUNT = 3;

  /** A sample is left out if it has fewer than this share of another one's batteries. */
  private static final int MIN_REPORTING_PERCENT = 98;

  /** A sample sums readings of about this age, which an audit compares it with. */
  private static final int SAMPLE_AGE_SECONDS = 2;

  /** Samples 330 regions each second without a long task. */
  private static final int REGIONS_PER_TICK = 16;

  private final Source source;
  private final List<ArrayDeque<Sample>> samplesByRegion = new ArrayList<>();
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

  List<Measurement> listMeasurements() {
    return IntStream.range(0, samplesByRegion.size())
        .mapToObj(regionIndex -> findMeasurement(regionIndex, MIN_SAMPLE_COUNT))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the mean of the region's last samples, however old they are. */
  private Optional<Measurement> findMeasurement(int regionIndex, int minSampleCount) {
    ArrayDeque<Sample> allSamples = getSamples(regionIndex);
    if (allSamples.size() < minSampleCount) {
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

  /**
   * Returns the measurement for an instruction at {@code timeMillis}: the newer of this leader's
   * and the last {@code journaled} one. A region that has neither gets its released output of now.
   */
  Measurement selectMeasurement(int regionIndex, Optional<Measurement> journaled, long timeMillis) {
    sampleRegion(regionIndex, timeMillis);
    long second = toSampledSecond(timeMillis);
    return findMeasurement(regionIndex, journaled.isPresent() ? MIN_SAMPLE_COUNT : 1)
        .filter(own -> own.endSecond() >= journaled.map(Measurement::endSecond).orElse(0L))
        .or(() -> journaled)
        .orElseGet(
            () ->
                new Measurement(
                    regionIndex,
                    source.findReleasedWatts(regionIndex).orElse(0),
                    second,
                    second + 1));
  }

  private void sampleRegion(int regionIndex, long timeMillis) {
    ArrayDeque<Sample> samples = getSamples(regionIndex);
    long second = toSampledSecond(timeMillis);
    if (timeMillis < source.getLastSetpointMillis(regionIndex) + RECOVERY_MILLIS
        || (!samples.isEmpty() && samples.getLast().second() >= second)) {
      return;
    }
    source
        .findReleasedWatts(regionIndex)
        .ifPresent(
            watts -> {
              samples.removeIf(sample -> sample.second() <= second - MAX_SAMPLE_COUNT);
              samples.add(new Sample(second, watts, source.countReportingBatteries(regionIndex)));
            });
  }

  private ArrayDeque<Sample> getSamples(int regionIndex) {
    while (samplesByRegion.size() <= regionIndex) {
      samplesByRegion.add(new ArrayDeque<>());
    }
    return samplesByRegion.get(regionIndex);
  }

  private static long toSampledSecond(long timeMillis) {
    return Math.max(0, timeMillis / 1000 - SAMPLE_AGE_SECONDS);
  }
}
