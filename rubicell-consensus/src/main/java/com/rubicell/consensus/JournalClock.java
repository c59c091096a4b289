package com.rubicell.consensus;

import com.rubicell.protocol.Environment;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Journal time: the median of the replicas' wall clocks.
 *
 * <p>Each peer's last sample is extrapolated with the local monotonic clock and kept while the peer
 * is down. A recovery hears from enough peers for at least three samples, so one wrong clock is
 * never the median. Network delay only makes a sample early.
 */
final class JournalClock {
  /** The variation between samples that ordinary network delay explains. */
  private static final long JITTER_MILLIS = 100;

  private static final long STEP_CONFIRMATION_MILLIS = 1000;

  /** A sample that is either delayed or the first after a backward step of the peer's clock. */
  private record EarlySample(long offsetMillis, long receiveMillis) {}

  private final Environment environment;
  private final Map<Integer, EarlySample> earlySampleByPeer = new TreeMap<>();
  private final Map<Integer, Long> offsetMillisByPeer = new TreeMap<>();
  private long lastTimeMillis;

  JournalClock(Environment environment) {
    this.environment = environment;
  }

  /**
   * Takes a much earlier sample only once another confirms it a second later. Messages that waited
   * during a pause would otherwise hold journal time back by the length of the pause.
   */
  void recordSample(int peer, long wallClockMillis) {
    long nowMillis = getMonotonicMillis();
    long offsetMillis = wallClockMillis - nowMillis;
    if (offsetMillis < offsetMillisByPeer.getOrDefault(peer, offsetMillis) - JITTER_MILLIS) {
      EarlySample first = earlySampleByPeer.get(peer);
      if (first == null || Math.abs(offsetMillis - first.offsetMillis()) > JITTER_MILLIS) {
        earlySampleByPeer.put(peer, new EarlySample(offsetMillis, nowMillis));
        return;
      }
      if (nowMillis - first.receiveMillis() < STEP_CONFIRMATION_MILLIS) {
        return;
      }
    }
    earlySampleByPeer.remove(peer);
    offsetMillisByPeer.put(peer, offsetMillis);
  }

  /** Returns the median, but at least {@code minimumMillis} and every earlier result. */
  long getTimeMillis(long minimumMillis) {
    long monotonicMillis = getMonotonicMillis();
    long[] samples = new long[offsetMillisByPeer.size() + 1];
    int sampleCount = 0;
    samples[sampleCount++] = environment.getWallClockMillis();
    for (long offsetMillis : offsetMillisByPeer.values()) {
      samples[sampleCount++] = monotonicMillis + offsetMillis;
    }
    Arrays.sort(samples);
    lastTimeMillis =
        Math.max(lastTimeMillis, Math.max(minimumMillis, samples[(sampleCount - 1) / 2]));
    return lastTimeMillis;
  }

  /** Forgets the results so far, which during a recovery come from too few samples. */
  void resetLowerBound() {
    lastTimeMillis = 0;
  }

  private long getMonotonicMillis() {
    return Math.floorDiv(environment.getMonotonicNanos(), 1_000_000);
  }
}
