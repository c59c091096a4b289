package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Proportions;
import java.math.BigInteger;
import java.util.function.ToLongFunction;

/**
 * One sample a second of a region's sums, and the bounds that they put on its gain and its released
 * output. Each bound is the intersection of those of windows of 4, 8, 16 and more samples, up to
 * the first that disagrees. A short window follows a change, and a long one removes noise.
 *
 * <p>A window's margin is the range of its samples divided by their count. That is the most that
 * one wrong reading, or the step of a meter, can move its mean.
 */
final class OutputHistory {
  /** A gain is the output divided by the command, in units of 1 / {@code GAIN_SCALE}. */
  static final long GAIN_SCALE = 100_000;

  private static final int MIN_WINDOW_LENGTH = 4;
  private static final int MAX_WINDOW_LENGTH = 256;
  private static final int MAX_DELAY_SECONDS = 60;
  private static final int DELAY_STEP_COUNT = 3;

  /** A sample describes setpoints that are up to this old. */
  private static final int REPORT_DELAY_SECONDS = 3;

  /** A sample is incomplete if it has under this share of the batteries of a recent one. */
  private static final int MIN_REPORTING_PERCENT = 98;

  /** The batteries of a failed gateway report again within this time. */
  private static final int RECONNECTION_SECONDS = 30;

  /** A trend in the error may go on for this long. */
  private static final int TREND_SECONDS = 12;

  private static final int CAPACITY = MAX_WINDOW_LENGTH + MAX_DELAY_SECONDS;

  /** A gain that is wrong by less is not worth an entry. Settlement's default tolerance is 2%. */
  private static final long GAIN_DEADBAND = GAIN_SCALE / 1000;

  /** Overdue batteries count as lost while at most 1/10 of the held ones are late. */
  private static final int MAX_LATE_DIVISOR = 10;

  private final Sample[] samples = new Sample[CAPACITY];
  private int nextIndex;
  private int sampleCount;
  private int initialBatteryCount;

  /** The newest samples that describe the present gain. */
  private int gainSampleCount;

  private record Sample(
      long commandWatts,
      long outputWatts,
      long minCommandWatts,
      long maxCommandWatts,
      long responseJoules,
      long stepJoules,
      long unheldWatts,
      int unknownCount,
      int reportingCount) {}

  /**
   * The values that fit the samples, from {@code min} to {@code max}. Without noise, they would lie
   * from {@code exactMin} to {@code exactMax}.
   */
  record Bounds(long min, long exactMin, long exactMax, long max) {
    static final Bounds NONE =
        new Bounds(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    boolean contains(long value) {
      return min <= value && value <= max;
    }

    /** Moves a value that does not fit into the margin, in proportion to how far it was outside. */
    long correctValue(long value) {
      if (value < min) {
        return Math.min(Math.min(exactMin, max), min + 3 * (min - value));
      }
      return value > max ? Math.max(Math.max(exactMax, min), max - 3 * (value - max)) : value;
    }

    /** Returns these bounds with their middle as the value to move to. */
    private Bounds preferMiddle() {
      long middle = exactMin / 2 + exactMax / 2;
      return equals(NONE) ? this : new Bounds(min, middle, middle, max);
    }

    private boolean overlaps(Bounds other) {
      return other.min <= max && min <= other.max;
    }

    private Bounds intersect(Bounds other) {
      Bounds lower = other.min > min ? other : this;
      Bounds upper = other.max < max ? other : this;
      return new Bounds(lower.min, lower.exactMin, upper.exactMax, upper.max);
    }
  }

  /**
   * The bounds of the gain, and the magnitudes of the least output and largest command that show
   * it.
   */
  record GainEvidence(Bounds bounds, long minOutputWatts, long maxCommandWatts) {}

  /** Returns whether so few batteries are late that those count as lost. */
  static boolean countsLateAsLost(RegionOutput output) {
    // If many batteries are late, that is no failure of a few, and they will all respond.
    return output.response().lateCount() * MAX_LATE_DIVISOR <= output.homes().heldCount();
  }

  void addSample(RegionOutput output, int reportingCount) {
    RegionOutput.Response response = output.response();
    RegionOutput.Homes homes = output.homes();
    boolean isLateLost = countsLateAsLost(output);
    long pendingWatts = isLateLost ? 0 : response.overdueWatts();
    samples[nextIndex] =
        new Sample(
            response.commandWatts(),
            response.outputWatts(),
            response.minCommandWatts() - pendingWatts,
            response.maxCommandWatts() + pendingWatts,
            response.responseJoules() + 2 * pendingWatts * MAX_DELAY_SECONDS,
            estimateStepJoules(response.coarseMeterCount()),
            homes.releasedWatts()
                + homes.displacedWatts()
                + (isLateLost ? output.unresponsive().outputWatts() : 0),
            homes.unknownCount(),
            reportingCount);
    nextIndex = (nextIndex + 1) % CAPACITY;
    sampleCount = Math.min(sampleCount + 1, CAPACITY);
    gainSampleCount = Math.min(gainSampleCount + 1, CAPACITY);
  }

  /** Makes later bounds of the gain ignore the present samples, and those that are on their way. */
  void discardGainEvidence() {
    gainSampleCount = -REPORT_DELAY_SECONDS;
  }

  /**
   * Bounds the released plus the displaced output, with {@code homeWatts} for each unknown home. A
   * home whose readings have stopped still has its output, so their lack bounds nothing.
   */
  Bounds boundUnheldWatts(int homeWatts) {
    Bounds bounds = Bounds.NONE;
    long reportingCount = countRecentBatteries();
    var window = new Window();
    for (int age = 0; age < Math.min(sampleCount, MAX_WINDOW_LENGTH); age++) {
      if (100L * getSample(age).reportingCount() < MIN_REPORTING_PERCENT * reportingCount) {
        break;
      }
      Sample sample = getSample(age);
      if (window.addValue(sample.unheldWatts() + (long) homeWatts * sample.unknownCount())) {
        long meanWatts = window.sum / window.length;
        long marginWatts = Math.ceilDiv(window.getRange(), window.length);
        var next =
            new Bounds(meanWatts - marginWatts, meanWatts, meanWatts, meanWatts + marginWatts);
        if (!bounds.overlaps(next)) {
          break;
        }
        bounds = bounds.intersect(next);
      }
    }
    return bounds;
  }

  /** Makes the first samples incomplete unless they have {@code batteryCount} batteries. */
  void expectBatteries(int batteryCount) {
    initialBatteryCount = batteryCount;
  }

  /** Returns the most batteries that a recent sample had, or was expected to have. */
  int countRecentBatteries() {
    int reportingCount = sampleCount < RECONNECTION_SECONDS ? initialBatteryCount : 0;
    for (int age = 0; age < Math.min(sampleCount, RECONNECTION_SECONDS); age++) {
      reportingCount = Math.max(reportingCount, getSample(age).reportingCount());
    }
    return reportingCount;
  }

  /** Also discards the samples from before a change of the gain. */
  GainEvidence boundGain() {
    var evidence = new GainEvidence(Bounds.NONE, 0, 0);
    int sign = gainSampleCount <= 0 ? 0 : Long.signum(getSample(0).commandWatts());
    var errors = new Window();
    var outputs = new Window();
    var commands = new Window();
    long leastWatts = Long.MAX_VALUE;
    long minJoules = 0;
    long maxJoules = 0;
    int changeCount = 0;
    long responseJoules = 0;
    long rangeWatts = 0;
    for (int age = 0; age < Math.min(gainSampleCount, MAX_WINDOW_LENGTH); age++) {
      Sample sample = getSample(age);
      if (sign * sample.commandWatts() < Capacity.MIN_WATTS) {
        break;
      }
      long lowerWatts = sign * (sign > 0 ? sample.minCommandWatts() : sample.maxCommandWatts());
      minJoules += lowerWatts;
      leastWatts = Math.min(leastWatts, lowerWatts);
      maxJoules += sign * (sign > 0 ? sample.maxCommandWatts() : sample.minCommandWatts());
      changeCount += age > 0 && sample.commandWatts() != getSample(age - 1).commandWatts() ? 1 : 0;
      responseJoules += sample.responseJoules();
      rangeWatts += sample.maxCommandWatts() - sample.minCommandWatts();
      commands.addValue(sign * sample.commandWatts());
      outputs.addValue(sign * sample.outputWatts());
      if (!errors.addValue(sign * (sample.outputWatts() - sample.commandWatts()))) {
        continue;
      }
      long marginJoules =
          Math.max(Math.min(errors.getRange(), outputs.getRange()), getSample(0).stepJoules());
      // A response that the gateways took for finished shows as a trend.
      Bounds next =
          divideEnergy(
              outputs.sum,
              marginJoules + errors.getTrend() * Math.max(2, 4 * TREND_SECONDS / errors.length),
              minJoules,
              maxJoules);
      int responseSeconds =
          Math.clamp(Math.ceilDiv(responseJoules, Math.max(1, rangeWatts)), 0, MAX_DELAY_SECONDS);
      // A reversal within a second leaves a mean command that says little about its reading.
      if (4 * changeCount >= Math.max(errors.length, 4 * MIN_WINDOW_LENGTH)
          && leastWatts >= 0
          && errors.length > responseSeconds / 2
          && errors.length + responseSeconds <= sampleCount) {
        Bounds delayed = boundDelayedGain(sign, commands, marginJoules, responseSeconds);
        next = next.overlaps(delayed) ? next.intersect(delayed) : next;
      }
      if (!evidence.bounds().overlaps(next)) {
        // The gain has changed, and the older samples must not return once the newer are less
        // exact.
        gainSampleCount = errors.length / 2;
        break;
      }
      evidence =
          new GainEvidence(
              evidence.bounds().intersect(next),
              Proportions.scaleValue(
                  Math.max(0, leastWatts), Math.clamp(outputs.sum, 0, commands.sum), commands.sum),
              commands.max);
    }
    return evidence;
  }

  /**
   * While commands keep changing, no battery's range ever narrows. But a window's output is still
   * the response to an equally long window of commands, up to {@code delaySeconds} earlier. Weights
   * that fall towards both ends suppress the responses that are only partly in the window.
   */
  private Bounds boundDelayedGain(int sign, Window commands, long marginJoules, int delaySeconds) {
    int length = commands.length;
    var sums = new Window();
    for (int step = 0; step <= DELAY_STEP_COUNT; step++) {
      sums.addValue(
          sign * sumWeighted(Sample::commandWatts, length, delaySeconds * step / DELAY_STEP_COUNT));
    }
    // Batteries differ in their delays, which matters in a window that is not much longer.
    long spreadJoules =
        commands.getRange() * 2 * delaySeconds * delaySeconds * delaySeconds / length / length;
    return divideEnergy(
            sign * sumWeighted(Sample::outputWatts, length, 0),
            marginJoules + spreadJoules,
            sums.min,
            sums.max)
        .preferMiddle();
  }

  /**
   * Returns the energy of {@code length} samples from {@code firstAge}, with triangular weights.
   */
  private long sumWeighted(ToLongFunction<Sample> wattsGetter, int length, int firstAge) {
    long sum = 0;
    for (int index = 0; index < length; index++) {
      sum +=
          (2L * Math.min(index, length - 1 - index) + 1)
              * wattsGetter.applyAsLong(getSample(firstAge + index));
    }
    return 2 * sum / length;
  }

  private static Bounds divideEnergy(
      long outputJoules, long marginJoules, long minCommandJoules, long maxCommandJoules) {
    if (minCommandJoules <= 0) {
      return Bounds.NONE;
    }
    return new Bounds(
        divideJoules(outputJoules - marginJoules, maxCommandJoules) - GAIN_DEADBAND,
        divideJoules(outputJoules, maxCommandJoules),
        divideJoules(outputJoules, minCommandJoules),
        divideJoules(outputJoules + marginJoules, minCommandJoules) + GAIN_DEADBAND);
  }

  private static long divideJoules(long outputJoules, long commandJoules) {
    return Proportions.scaleValue(
        GAIN_SCALE, Math.clamp(outputJoules, 0, 10 * commandJoules), commandJoules);
  }

  /**
   * Returns by how much meters of whole watt-hours can misstate a window's energy, even if none of
   * their steps is in it. A few may be in phase, but many cancel out.
   */
  private static long estimateStepJoules(int meterCount) {
    return RegionOutput.JOULES_PER_WATT_HOUR
        * (long) Math.min(meterCount, BigInteger.valueOf(meterCount).sqrt().intValue() + 2);
  }

  private Sample getSample(int age) {
    return samples[Math.floorMod(nextIndex - 1 - age, CAPACITY)];
  }

  /** The sum and the range of the newest values of a series. */
  private static final class Window {
    private int length;
    private long sum;
    private long newerHalfSum;
    private long powerOfTwoSum;
    private long min = Long.MAX_VALUE;
    private long max = Long.MIN_VALUE;

    /** Adds an older value, and returns whether the length is now one that gives a bound. */
    boolean addValue(long value) {
      sum += value;
      min = Math.min(min, value);
      max = Math.max(max, value);
      if (Integer.bitCount(++length) > 1) {
        return false;
      }
      newerHalfSum = powerOfTwoSum;
      powerOfTwoSum = sum;
      return length >= MIN_WINDOW_LENGTH;
    }

    long getRange() {
      return max - min;
    }

    /** Returns the magnitude of the difference between the sums of the two halves. */
    long getTrend() {
      return Math.abs(2 * newerHalfSum - sum);
    }
  }
}
