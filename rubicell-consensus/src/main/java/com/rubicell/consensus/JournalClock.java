package com.rubicell.consensus;

import static com.rubicell.consensus.HostClocks.isNear;
import static com.rubicell.consensus.RemoteClock.JITTER_MILLIS;
import static com.rubicell.consensus.RemoteClock.MAX_SAMPLE_AGE_MILLIS;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journal time: the median of the voters' local times.
 *
 * <p>A local time starts at the wall clock, runs on the monotonic clock, and slews toward the wall
 * clock. It steps only toward journal time. So a step of any number of wall clocks neither seals
 * periods early nor makes batteries mislabel their readings.
 *
 * <p>Each peer's last sample is extrapolated with the local monotonic clock. Those of silent peers
 * count only while one host has at least half of the other samples. Network delay only makes a
 * sample early.
 *
 * <p>A local time is <em>confirmed</em> while it agrees with journal time. A replica that starts
 * ahead of every confirmed peer takes their time, so a majority that restarts cannot impose a step
 * either.
 *
 * <p>The {@link HostClocks} decide where the replicas alone cannot. Without a confirmed peer, a
 * starting replica takes their median if most hosts contradict the replicas. And a local time does
 * not slew toward a wall clock that most hosts contradict. While a peer is silent or the voters are
 * tied, most running hosts choose among the confirmed local times.
 *
 * <p>After a restart of all replicas, journal time rests on wall clocks alone. It is
 * <em>disputed</em> by each node that was outvoted and has never agreed with it, and steps to such
 * a node's clock once every running node has that time.
 */
final class JournalClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalClock.class);

  /** 5% keeps the energy of a lengthened second within the 110% that a reading may have. */
  private static final long MILLIS_PER_SLEWED_MILLI = 20;

  /** A larger offset is taken for a fault and not followed. It is the panic threshold of ntpd. */
  private static final long MAX_FOLLOWED_OFFSET_MILLIS = 1_000_000;

  /** An offset of a whole reading is counted and logged. */
  private static final long MIN_REPORTED_STEP_MILLIS = 1000;

  /** How far a replica may start ahead of its peers. It exceeds the delay of a usable link. */
  private static final long MAX_START_LEAD_MILLIS = 5000;

  /** The time for which other nodes may reconnect before their clocks are counted. */
  private static final long HOST_WAIT_MILLIS = 2000;

  /** The fewest hosts of which one wrong clock is not the median. */
  private static final int MIN_VOTING_HOST_COUNT = 3;

  private final HostClocks hosts;
  private final Environment environment;

  private final Map<Integer, RemoteClock> clocksByPeer = new TreeMap<>();
  private final Set<Integer> confirmedPeers = new TreeSet<>();
  private IntFunction<String> peerHostResolver = Integer::toString;
  private String ownHost = "";
  private boolean hasRecovered;

  /** This replica and its voting peers. */
  private int replicaCount;

  /** The peers whose samples count, as a bitmap. */
  private int votingPeers = -1;

  /** The last result of {@link #isConfirmed}. */
  private boolean wasConfirmed;

  /** False if the journal was empty, or a peer was confirmed when the recovery first heard it. */
  private boolean isAfterFullRestart = true;

  /** The running hosts' offsets at {@link #hostOffsetsUpdateMillis}. Every message needs them. */
  private long[] runningHostOffsetsMillis = new long[0];

  private long hostOffsetsUpdateMillis;

  /** When the first peer was heard, and so this node's port was open. */
  private long connectedMillis;

  private long localOffsetMillis;
  private long slewedUntilMillis;
  private long lastTimeMillis;
  private long stepCount;
  private boolean hasReportedStep;

  JournalClock(Environment environment, int replicaCount) {
    this.replicaCount = replicaCount;
    this.environment = environment;
    hosts = new HostClocks(environment);
    slewedUntilMillis = getMonotonicMillis();
    connectedMillis = slewedUntilMillis;
    localOffsetMillis = environment.getWallClockMillis() - slewedUntilMillis;
  }

  /** Names each node's host. A peer's number is its index in {@code replicas}. */
  void setHostResolver(Function<NodeId, String> resolver, List<NodeId> replicas) {
    hosts.setHostResolver(resolver);
    peerHostResolver = peer -> resolver.apply(replicas.get(peer));
    ownHost = resolver.apply(environment.getNodeId());
  }

  /** Forgets and ignores the local times of all peers but those in the bitmap {@code peers}. */
  void setVotingPeers(int peers) {
    votingPeers = peers;
    replicaCount = Integer.bitCount(peers) + 1;
    clocksByPeer.keySet().removeIf(peer -> (peers >> peer & 1) == 0);
    confirmedPeers.retainAll(clocksByPeer.keySet());
  }

  /** Returns this replica's contribution to the median. */
  long getLocalTimeMillis() {
    long monotonicMillis = getMonotonicMillis();
    long wallClockMillis = environment.getWallClockMillis();
    long localMillis = monotonicMillis + localOffsetMillis;
    long errorMillis = wallClockMillis - localMillis;
    long slewMillis = (monotonicMillis - slewedUntilMillis) / MILLIS_PER_SLEWED_MILLI;
    slewedUntilMillis += slewMillis * MILLIS_PER_SLEWED_MILLI;
    // A pause earns no more than this, because the samples that would object to it are stale.
    slewMillis = Math.min(slewMillis, MAX_SAMPLE_AGE_MILLIS / MILLIS_PER_SLEWED_MILLI);
    reportStep(errorMillis);
    if (Math.abs(errorMillis) <= 1) {
      // The two clocks are rounded separately.
      return wallClockMillis;
    }
    if (slewMillis > 0 && isDisputeResolved(wallClockMillis - monotonicMillis, monotonicMillis)) {
      LOGGER.warn("All clocks agree that journal time started wrong by {} ms", -errorMillis);
      localOffsetMillis += errorMillis;
      return wallClockMillis;
    }
    long limitMillis = slewMillis > 0 && canFollowWallClock(errorMillis) ? slewMillis : 0;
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

  /** Records a peer's local time. It counts only if it is confirmed or near this replica's. */
  void recordSample(int peer, long peerTimeMillis, boolean isPeerConfirmed) {
    if ((votingPeers >> peer & 1) == 0) {
      return;
    }
    long nowMillis = getMonotonicMillis();
    long offsetMillis = peerTimeMillis - nowMillis;
    if (clocksByPeer.isEmpty()) {
      connectedMillis = nowMillis;
    }
    if (isPeerConfirmed && !hasRecovered && !clocksByPeer.containsKey(peer)) {
      isAfterFullRestart = false;
    }
    if (!isPeerConfirmed) {
      confirmedPeers.remove(peer);
      if (Math.abs(offsetMillis - localOffsetMillis) > MAX_START_LEAD_MILLIS && isConfirmed()) {
        return;
      }
    }
    if (clocksByPeer
            .computeIfAbsent(peer, _ -> new RemoteClock(offsetMillis, nowMillis))
            .recordSample(offsetMillis, nowMillis)
        && isPeerConfirmed) {
      confirmedPeers.add(peer);
    }
  }

  /**
   * Records the wall clock of {@code node}. {@code timeMillis} is a replica's local time at the
   * same instant, and the wall clock of any other node.
   */
  void recordWallClock(NodeId node, long timeMillis, long wallClockMillis) {
    long nowMillis = getMonotonicMillis();
    hosts.recordSample(node, timeMillis - nowMillis, wallClockMillis - timeMillis, nowMillis);
    if (hasRecovered && isAfterFullRestart) {
      hosts.recordVote(node, wallClockMillis - nowMillis, localOffsetMillis, nowMillis);
      long ownMillis = environment.getWallClockMillis() - nowMillis;
      hosts.recordVote(environment.getNodeId(), ownMillis, localOffsetMillis, nowMillis);
    }
  }

  /** See {@link ReplicatedJournal#listAlternativeTimesMillis}. */
  long[] listAlternativeTimesMillis(long journalTimeMillis) {
    long nowMillis = getMonotonicMillis();
    long ownMillis = environment.getWallClockMillis() - nowMillis;
    MedianRange median = MedianRange.compute(hosts.listRunningHostOffsets(nowMillis));
    // The two differ in a tie. Without this host on either side, they may only show network delay.
    LongStream medianOffsets =
        isNear(median.lowerMillis(), ownMillis) || isNear(median.upperMillis(), ownMillis)
            ? LongStream.of(median.lowerMillis(), median.upperMillis()).distinct()
            : LongStream.empty();
    return LongStream.concat(hosts.streamOutvotedOffsets(nowMillis), medianOffsets)
        .map(offsetMillis -> nowMillis + offsetMillis)
        .filter(timeMillis -> !isNear(timeMillis, journalTimeMillis))
        .toArray();
  }

  private boolean isDisputeResolved(long wallOffsetMillis, long nowMillis) {
    return !isNear(wallOffsetMillis, localOffsetMillis)
        && hosts.streamOutvotedOffsets(nowMillis).findAny().isPresent()
        // A replica that is cut off would be unanimous by itself.
        && 2 * listOffsetsMillis(0, nowMillis - MAX_SAMPLE_AGE_MILLIS).length > replicaCount
        && hosts.isUnanimous(wallOffsetMillis, nowMillis);
  }

  boolean isConfirmed() {
    long nowMillis = getMonotonicMillis();
    long localMillis = nowMillis + localOffsetMillis;
    wasConfirmed = hasRecovered && isNear(computeMedianMillis(nowMillis, localMillis), localMillis);
    return wasConfirmed;
  }

  /** Returns the median, but at least {@code minimumMillis} and every earlier result. */
  long getTimeMillis(long minimumMillis) {
    lastTimeMillis = computeTimeMillis(minimumMillis);
    return lastTimeMillis;
  }

  /**
   * Returns false while the replicas' time is a step away from {@code lastEntryMillis}, no peer
   * confirms it, or the voters are tied, and other nodes may not have reconnected yet.
   */
  boolean canFinishRecovery(long lastEntryMillis) {
    long nowMillis = getMonotonicMillis();
    if (hasRecovered || lastEntryMillis == 0 || nowMillis - connectedMillis >= HOST_WAIT_MILLIS) {
      return true;
    }
    long[] offsetsMillis = listOffsetsMillis(localOffsetMillis, Long.MIN_VALUE);
    return !(offsetsMillis.length == replicaCount && isTied(MedianRange.compute(offsetsMillis)))
        && (findConfirmedOffsetMillis(lastEntryMillis - nowMillis).isPresent()
            || Math.abs(computeMedianMillis(nowMillis, getLocalTimeMillis()) - lastEntryMillis)
                <= MAX_START_LEAD_MILLIS);
  }

  /**
   * Forgets the results so far, which came from too few samples, and corrects the times of the
   * replicas that started with a wrong clock. A clock that is behind {@code lastEntryMillis} is
   * known to be wrong.
   */
  void finishRecovery(long lastEntryMillis) {
    lastTimeMillis = 0;
    if (isConfirmed()) {
      return;
    }
    hasRecovered = true;
    isAfterFullRestart &= lastEntryMillis != 0;
    long entryOffsetMillis = lastEntryMillis - getMonotonicMillis();
    long agreedMillis = computeAgreedOffsetMillis(entryOffsetMillis);
    long latestMillis = findConfirmedOffsetMillis(entryOffsetMillis).orElse(agreedMillis);
    long earliestMillis = Math.min(latestMillis, agreedMillis);
    LongUnaryOperator correction =
        offsetMillis -> {
          if (isStepAhead(offsetMillis, latestMillis)) {
            return latestMillis;
          }
          return earliestMillis - offsetMillis >= MIN_REPORTED_STEP_MILLIS
              ? earliestMillis
              : offsetMillis;
        };
    localOffsetMillis = correction.applyAsLong(localOffsetMillis);
    clocksByPeer.replaceAll(
        (_, clock) ->
            new RemoteClock(
                correction.applyAsLong(clock.getOffsetMillis()), clock.getReceiveMillis()));
  }

  private OptionalLong findConfirmedOffsetMillis(long entryOffsetMillis) {
    return confirmedPeers.stream()
        .mapToLong(peer -> Objects.requireNonNull(clocksByPeer.get(peer)).getOffsetMillis())
        .filter(offsetMillis -> !isStepAhead(entryOffsetMillis, offsetMillis))
        .max();
  }

  /** Returns the replicas' median, or the hosts' if most hosts are on one side of that. */
  private long computeAgreedOffsetMillis(long entryOffsetMillis) {
    long[] offsetsMillis = listOffsetsMillis(localOffsetMillis, Long.MIN_VALUE);
    MedianRange replicas = MedianRange.compute(offsetsMillis);
    // A step forward cannot be undone, so it needs half of the replicas. Only if most of them are
    // known to be wrong do one replica and most hosts suffice.
    long limitMillis = replicas.upperMillis();
    if (isStepAhead(entryOffsetMillis, limitMillis)) {
      limitMillis =
          Math.clamp(
              computeHostMedian(Long.MIN_VALUE).orElseThrow().lowerMillis(),
              limitMillis,
              Arrays.stream(offsetsMillis).max().orElseThrow());
    }
    return Math.min(
        limitMillis,
        computeHostMedian(entryOffsetMillis - MAX_START_LEAD_MILLIS)
            .orElse(replicas)
            .clampOffset(replicas.lowerMillis()));
  }

  /**
   * Returns whether the local time may slew toward a wall clock that is {@code errorMillis} ahead.
   */
  private boolean canFollowWallClock(long errorMillis) {
    MedianRange median = computeHostMedian(Long.MIN_VALUE).orElseThrow();
    long wallOffsetMillis = localOffsetMillis + errorMillis;
    if (Math.abs(errorMillis) < MIN_REPORTED_STEP_MILLIS
        && wallOffsetMillis - median.lowerMillis() <= JITTER_MILLIS
        && median.upperMillis() - wallOffsetMillis <= JITTER_MILLIS) {
      return true;
    }
    long hostLeadMillis = median.clampOffset(localOffsetMillis) - localOffsetMillis;
    return Math.abs(errorMillis) <= MAX_FOLLOWED_OFFSET_MILLIS
        && hostLeadMillis * Long.signum(errorMillis) > JITTER_MILLIS;
  }

  private Optional<MedianRange> computeHostMedian(long minimumOffsetMillis) {
    return hosts.computeMedian(minimumOffsetMillis, getMonotonicMillis());
  }

  private static boolean isStepAhead(long offsetMillis, long referenceOffsetMillis) {
    return offsetMillis - referenceOffsetMillis > MAX_START_LEAD_MILLIS;
  }

  private long computeTimeMillis(long minimumMillis) {
    long medianMillis = computeMedianMillis(getMonotonicMillis(), getLocalTimeMillis());
    return Math.max(lastTimeMillis, Math.max(minimumMillis, medianMillis));
  }

  private long computeMedianMillis(long monotonicMillis, long localMillis) {
    long offsetMillis = localMillis - monotonicMillis;
    long minReceiveMillis = monotonicMillis - MAX_SAMPLE_AGE_MILLIS;
    long[] offsetsMillis = listOffsetsMillis(offsetMillis, minReceiveMillis);
    boolean hasSilentPeer = offsetsMillis.length < replicaCount;
    if (hasSilentPeer && 2 * countMaxSamplesPerHost(minReceiveMillis) >= offsetsMillis.length) {
      offsetsMillis = listOffsetsMillis(offsetMillis, Long.MIN_VALUE);
    }
    MedianRange median = MedianRange.compute(offsetsMillis);
    return monotonicMillis
        + (hasSilentPeer || isTied(median)
            ? moveTowardHosts(median.lowerMillis(), monotonicMillis)
            : median.lowerMillis());
  }

  /** An even number of voters can disagree without a majority. */
  private static boolean isTied(MedianRange median) {
    return !isNear(median.lowerMillis(), median.upperMillis());
  }

  /** Moves {@code offsetMillis} toward most running hosts, as far as any confirmed local time. */
  private long moveTowardHosts(long offsetMillis, long nowMillis) {
    // The listing takes time for each host, so a larger cluster repeats it less often.
    if (Math.abs(nowMillis - hostOffsetsUpdateMillis) > hosts.countNodes() / 2) {
      hostOffsetsUpdateMillis = nowMillis;
      runningHostOffsetsMillis = hosts.listRunningHostOffsets(nowMillis);
    }
    if (runningHostOffsetsMillis.length < MIN_VOTING_HOST_COUNT) {
      return offsetMillis;
    }
    long hostMillis = MedianRange.compute(runningHostOffsetsMillis).clampOffset(offsetMillis);
    if (Math.abs(hostMillis - offsetMillis) <= JITTER_MILLIS) {
      return offsetMillis;
    }
    var range = new LongSummaryStatistics();
    range.accept(offsetMillis);
    if (wasConfirmed) {
      range.accept(localOffsetMillis);
    }
    clocksByPeer.forEach(
        (peer, clock) -> {
          if (confirmedPeers.contains(peer)
              && clock.getReceiveMillis() >= nowMillis - MAX_SAMPLE_AGE_MILLIS) {
            range.accept(clock.getOffsetMillis());
          }
        });
    return Math.clamp(hostMillis, range.getMin(), range.getMax());
  }

  /** Counts this replica and the peers heard since {@code minReceiveMillis}. */
  private int countMaxSamplesPerHost(long minReceiveMillis) {
    Map<String, Integer> sampleCountByHost = new TreeMap<>(Map.of(ownHost, 1));
    clocksByPeer.forEach(
        (peer, clock) -> {
          if (clock.getReceiveMillis() >= minReceiveMillis) {
            sampleCountByHost.merge(peerHostResolver.apply(peer), 1, Integer::sum);
          }
        });
    return Collections.max(sampleCountByHost.values());
  }

  /**
   * Returns {@code ownOffsetMillis} and those of the peers heard since {@code minReceiveMillis}.
   */
  private long[] listOffsetsMillis(long ownOffsetMillis, long minReceiveMillis) {
    long[] offsetsMillis = new long[clocksByPeer.size() + 1];
    int sampleCount = 0;
    offsetsMillis[sampleCount++] = ownOffsetMillis;
    for (RemoteClock clock : clocksByPeer.values()) {
      if (clock.getReceiveMillis() >= minReceiveMillis) {
        offsetsMillis[sampleCount++] = clock.getOffsetMillis();
      }
    }
    return Arrays.copyOf(offsetsMillis, sampleCount);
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
