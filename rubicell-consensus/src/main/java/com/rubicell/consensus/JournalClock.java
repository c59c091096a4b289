package com.rubicell.consensus;

import com.rubicell.protocol.Environment;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journal time: the median of the replicas' local times.
 *
 * <p>A local time starts at the wall clock, runs on the monotonic clock, and slews toward the wall
 * clock. It steps only toward journal time. So a step of any number of wall clocks neither seals
 * periods early nor makes batteries mislabel their readings.
 *
 * <p>Each peer's last sample is extrapolated with the local monotonic clock and kept while the peer
 * is down. A recovery hears from enough peers for at least three samples, so one wrong clock is
 * never the median. Network delay only makes a sample early.
 *
 * <p>A local time is <em>confirmed</em> once it has agreed with journal time. A replica that starts
 * ahead of every confirmed peer takes their time, so a majority that restarts cannot impose a step
 * either.
 */
final class JournalClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalClock.class);

  /** 5% keeps the energy of a lengthened second within the 110% that a reading may have. */
  private static final long MILLIS_PER_SLEWED_MILLI = 20;

  /** A larger offset is taken for a fault and not followed. It is the panic threshold of ntpd. */
  private static final long MAX_FOLLOWED_OFFSET_MILLIS = 1_000_000;

  /** An offset of a whole reading is counted and logged. */
  private static final long MIN_REPORTED_STEP_MILLIS = 1000;

  /** The variation between samples that ordinary network delay explains. */
  private static final long JITTER_MILLIS = 100;

  private static final long STEP_CONFIRMATION_MILLIS = 1000;

  /** How far a replica may start ahead of its peers. It exceeds the delay of a usable link. */
  private static final long MAX_START_LEAD_MILLIS = 5000;

  /** A sample that is either delayed or the first after a backward step of the peer's clock. */
  private record EarlySample(long offsetMillis, long receiveMillis) {}

  private final Environment environment;
  private final Map<Integer, EarlySample> earlySampleByPeer = new TreeMap<>();
  private final Map<Integer, Long> offsetMillisByPeer = new TreeMap<>();
  private final Set<Integer> confirmedPeers = new TreeSet<>();
  private boolean hasRecovered;
  private boolean isConfirmed;
  private long localOffsetMillis;
  private long slewedUntilMillis;
  private long lastTimeMillis;
  private long stepCount;
  private boolean hasReportedStep;

  JournalClock(Environment environment) {
    this.environment = environment;
    slewedUntilMillis = getMonotonicMillis();
    localOffsetMillis = environment.getWallClockMillis() - slewedUntilMillis;
  }

  /** Returns this replica's contribution to the median. */
  long getLocalTimeMillis() {
    long monotonicMillis = getMonotonicMillis();
    long wallClockMillis = environment.getWallClockMillis();
    long localMillis = monotonicMillis + localOffsetMillis;
    long errorMillis = wallClockMillis - localMillis;
    long slewMillis = (monotonicMillis - slewedUntilMillis) / MILLIS_PER_SLEWED_MILLI;
    slewedUntilMillis += slewMillis * MILLIS_PER_SLEWED_MILLI;
    reportStep(errorMillis);
    if (Math.abs(errorMillis) <= 1) {
      // The two clocks are rounded separately.
      return wallClockMillis;
    }
    long limitMillis = Math.abs(errorMillis) > MAX_FOLLOWED_OFFSET_MILLIS ? 0 : slewMillis;
    long medianLeadMillis = computeMedianMillis(monotonicMillis, localMillis) - localMillis;
    if (Math.abs(medianLeadMillis) <= JITTER_MILLIS) {
      // Samples are early by their delay, so replicas that followed them would pull each other
      // back.
      medianLeadMillis = 0;
    }
    localOffsetMillis +=
        Math.clamp(
            errorMillis,
            Math.min(-limitMillis, medianLeadMillis),
            Math.max(limitMillis, medianLeadMillis));
    return monotonicMillis + localOffsetMillis;
  }

  /** Returns how often the wall clock has stepped since the start. */
  long getStepCount() {
    return stepCount;
  }

  /** Returns how far the wall clock is ahead of {@link #getTimeMillis}. */
  long computeWallClockOffsetMillis(long minimumMillis) {
    return environment.getWallClockMillis() - computeTimeMillis(minimumMillis);
  }

  /**
   * Takes a much earlier sample only once another confirms it a second later. Messages that waited
   * during a pause would otherwise hold journal time back by the length of the pause.
   */
  void recordSample(int peer, long peerTimeMillis, boolean isPeerConfirmed) {
    long nowMillis = getMonotonicMillis();
    long offsetMillis = peerTimeMillis - nowMillis;
    confirmIfAtMedian();
    if (isConfirmed && !isPeerConfirmed && isStepAhead(offsetMillis, localOffsetMillis)) {
      return;
    }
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
    if (isPeerConfirmed) {
      confirmedPeers.add(peer);
    } else {
      confirmedPeers.remove(peer);
    }
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns the median, but at least {@code minimumMillis} and every earlier result. */
  long getTimeMillis(long minimumMillis) {
    lastTimeMillis = computeTimeMillis(minimumMillis);
    return lastTimeMillis;
  }

  /**
   * Forgets the results so far, which came from too few samples, and takes the confirmed peers'
   * time if this replica started ahead of it. A peer that is behind {@code lastEntryMillis} is
   * known to be wrong.
   */
  void finishRecovery(long lastEntryMillis) {
    lastTimeMillis = 0;
    hasRecovered = true;
    long entryOffsetMillis = lastEntryMillis - getMonotonicMillis();
    OptionalLong confirmedOffsetMillis =
        confirmedPeers.stream()
            .mapToLong(peer -> Objects.requireNonNull(offsetMillisByPeer.get(peer)))
            .filter(offsetMillis -> !isStepAhead(entryOffsetMillis, offsetMillis))
            .max();
    if (!isConfirmed
        && confirmedOffsetMillis.isPresent()
        && isStepAhead(localOffsetMillis, confirmedOffsetMillis.getAsLong())) {
      localOffsetMillis = confirmedOffsetMillis.getAsLong();
      offsetMillisByPeer.replaceAll((_, offsetMillis) -> Math.min(offsetMillis, localOffsetMillis));
    }
    confirmIfAtMedian();
  }

  private void confirmIfAtMedian() {
    if (hasRecovered && !isConfirmed) {
      isConfirmed =
          Math.abs(computeMedianMillis(0, localOffsetMillis) - localOffsetMillis)
              < MIN_REPORTED_STEP_MILLIS;
    }
  }

  private static boolean isStepAhead(long offsetMillis, long referenceOffsetMillis) {
    return offsetMillis - referenceOffsetMillis > MAX_START_LEAD_MILLIS;
  }

  private long computeTimeMillis(long minimumMillis) {
    long medianMillis = computeMedianMillis(getMonotonicMillis(), getLocalTimeMillis());
    return Math.max(lastTimeMillis, Math.max(minimumMillis, medianMillis));
  }

  private long computeMedianMillis(long monotonicMillis, long localMillis) {
    long[] samples = new long[offsetMillisByPeer.size() + 1];
    int sampleCount = 0;
    samples[sampleCount++] = localMillis;
    for (long offsetMillis : offsetMillisByPeer.values()) {
      samples[sampleCount++] = monotonicMillis + offsetMillis;
    }
    Arrays.sort(samples);
    return samples[(sampleCount - 1) / 2];
  }

  private void reportStep(long errorMillis) {
    if (Math.abs(errorMillis) <= JITTER_MILLIS) {
      hasReportedStep = false;
    } else if (Math.abs(errorMillis) >= MIN_REPORTED_STEP_MILLIS && !hasReportedStep) {
      hasReportedStep = true;
      stepCount++;
      LOGGER.warn(
          "The wall clock has stepped by {} ms; journal time does not step with it", errorMillis);
    }
  }

  private long getMonotonicMillis() {
    return Math.floorDiv(environment.getMonotonicNanos(), 1_000_000);
  }
}
