package com.rubicell.settlement.algorithm;

import java.util.Arrays;
import java.util.List;

/** Replays a region's acceptances under {@code gb-balancing}, and reports each change of energy. */
final class ScheduleChanges {
  private final PeriodInterval interval;
  private final RegionBaseline baseline;
  private final Listener listener;
  private final long[] scheduledJoules;

  /** The schedule equals the baseline from this second offset on. */
  private int scheduleEndSecond;

  /** Receives a change of one second's scheduled energy. */
  @FunctionalInterface
  interface Listener {
    void acceptChange(int secondOffset, long previousJoules, long joules);
  }

  ScheduleChanges(PeriodInterval interval, RegionBaseline baseline, Listener listener) {
    this.interval = interval;
    this.baseline = baseline;
    this.listener = listener;
    scheduledJoules = new long[interval.seconds()];
    Arrays.setAll(scheduledJoules, baseline::getJoules);
  }

  /** Replays version 1. {@code instructions} are in journal order. */
  void applyInstructions(List<RegionInstruction> instructions) {
    for (RegionInstruction instruction : instructions) {
      applyProfile(instruction.roundUpToSeconds().profile());
      if (instruction.hasExpiredSuccessor()) {
        restoreBaseline(0);
      }
    }
  }

  /** Replays a later version. {@code spans} are in journal order. */
  void applySpans(List<AcceptedSpan> spans) {
    long[] displacingIndexBySecond = new long[interval.seconds()];
    for (AcceptedSpan accepted : spans) {
      RegionInstruction instruction = accepted.instruction().roundUpToSeconds();
      PowerProfile profile = instruction.profile();
      long firstWatts = profile.watts()[0];
      boolean isConstant = Arrays.stream(profile.watts()).allMatch(watts -> watts == firstWatts);
      int endSecond = interval.ceilToOffset(instruction.span().endMillis());
      for (int second = interval.ceilToOffset(instruction.span().startMillis());
          second < endSecond;
          second++) {
        if (displacingIndexBySecond[second] != instruction.entryIndex()) {
          setLevel(second, baseline.getJoules(second));
        }
        setLevel(second, isConstant ? firstWatts : profile.integrateSecond(interval, second));
        displacingIndexBySecond[second] = accepted.displacingIndex();
      }
    }
    for (int second = 0; second < interval.seconds(); second++) {
      if (displacingIndexBySecond[second] != AcceptedSpan.NOT_DISPLACED) {
        setLevel(second, baseline.getJoules(second));
      }
    }
  }

  private void applyProfile(PowerProfile profile) {
    int endSecond = interval.ceilToOffset(profile.getEndMillis());
    for (int second = interval.ceilToOffset(profile.getStartMillis());
        second < endSecond;
        second++) {
      setLevel(second, profile.integrateSecond(interval, second));
    }
    restoreBaseline(endSecond);
  }

  private void restoreBaseline(int fromSecond) {
    for (int second = fromSecond; second < scheduleEndSecond; second++) {
      setLevel(second, baseline.getJoules(second));
    }
    scheduleEndSecond = fromSecond;
  }

  private void setLevel(int second, long joules) {
    if (joules != scheduledJoules[second]) {
      listener.acceptChange(second, scheduledJoules[second], joules);
      scheduledJoules[second] = joules;
    }
  }
}
