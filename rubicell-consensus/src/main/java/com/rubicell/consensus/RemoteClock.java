package com.rubicell.consensus;

import org.jspecify.annotations.Nullable;

/** Another node's time, as an offset from this node's monotonic clock. */
final class RemoteClock {
  /** The variation between samples that ordinary network delay explains. */
  static final long JITTER_MILLIS = 100;

  /** An older sample shows the rate of this node's monotonic clock, and not the other's time. */
  static final long MAX_SAMPLE_AGE_MILLIS = 2000;

  private static final long STEP_CONFIRMATION_MILLIS = 1000;

  private record Sample(long offsetMillis, long receiveMillis) {}

  private Sample current;

  /** A sample that is either delayed or the first after a backward step of the node's clock. */
  private @Nullable Sample earlySample;

  RemoteClock(long offsetMillis, long receiveMillis) {
    current = new Sample(offsetMillis, receiveMillis);
  }

  long getOffsetMillis() {
    return current.offsetMillis();
  }

  long getReceiveMillis() {
    return current.receiveMillis();
  }

  /**
   * Takes a much earlier sample only once another confirms it a second later. Messages that waited
   * during a pause would otherwise hold journal time back by the length of the pause.
   *
   * @return whether the sample was taken
   */
  boolean recordSample(long offsetMillis, long receiveMillis) {
    if (offsetMillis < current.offsetMillis() - JITTER_MILLIS) {
      if (earlySample == null
          || Math.abs(offsetMillis - earlySample.offsetMillis()) > JITTER_MILLIS) {
        earlySample = new Sample(offsetMillis, receiveMillis);
        return false;
      }
      if (receiveMillis - earlySample.receiveMillis() < STEP_CONFIRMATION_MILLIS) {
        return false;
      }
    }
    earlySample = null;
    current = new Sample(offsetMillis, receiveMillis);
    return true;
  }
}
