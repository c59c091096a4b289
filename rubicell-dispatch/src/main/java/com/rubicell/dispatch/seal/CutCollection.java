package com.rubicell.dispatch.seal;

import com.rubicell.journal.JournalIds;
import com.rubicell.metering.CutRequest;
import com.rubicell.metering.CutResponse;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One leader's attempt to collect a cut from every metering shard for one seal. A shard that is
 * silent until the timeout repeats its cut, so that it cannot block settlement.
 *
 * <p>The timeout counts polls, which do not pass while the leader is paused.
 */
final class CutCollection {
  static final int POLLS_PER_SECOND = 10;

  /** Covers a restart of a shard's replicas. */
  private static final int MIN_TIMEOUT_SECONDS = 15;

  /** Waiting for a sixth of a period leaves most of the next one for settling it. */
  private static final int TIMEOUTS_PER_PERIOD = 6;

  private final Environment environment;
  private final ClusterSettings settings;
  private final List<Cut> previousCuts;
  private final long requestId;
  private final Map<Integer, CutResponse> responseByShard = new TreeMap<>();
  private int remainingSeconds;
  private int pollCount;

  CutCollection(
      Environment environment,
      ClusterSettings settings,
      List<Cut> previousCuts,
      int timeoutSeconds) {
    this.environment = environment;
    this.settings = settings;
    this.previousCuts = previousCuts;
    this.requestId = environment.getRandom().nextLong();
    this.remainingSeconds = timeoutSeconds;
  }

  static int computeTimeoutSeconds(ClusterSettings settings) {
    return Math.max(MIN_TIMEOUT_SECONDS, settings.periodSeconds() / TIMEOUTS_PER_PERIOD);
  }

  /** Counts the interval since the previous poll, and returns whether it completes a second. */
  boolean advanceTimeout() {
    if (remainingSeconds == 0 || ++pollCount % POLLS_PER_SECOND != 0) {
      return false;
    }
    remainingSeconds--;
    return true;
  }

  int getRemainingSeconds() {
    return remainingSeconds;
  }

  int[] listMissingShards(int shardCount) {
    return IntStream.range(0, shardCount)
        .filter(shard -> !responseByShard.containsKey(shard))
        .toArray();
  }

  /** Asks every replica of each shard that has not answered; only a shard's leader answers. */
  void requestMissingCuts(int shardCount, long lastClosedPeriod) {
    for (int shard = 0; shard < shardCount; shard++) {
      if (!responseByShard.containsKey(shard)) {
        var request =
            new CutRequest(
                requestId,
                getPreviousCut(shard).index(),
                (lastClosedPeriod + 1) * settings.periodSeconds());
        for (NodeId replica : settings.getMeteringReplicas(shard)) {
          environment.send(replica, request);
        }
      }
    }
  }

  void addResponse(int shard, CutResponse response) {
    if (response.requestId() == requestId) {
      responseByShard.putIfAbsent(shard, response);
    }
  }

  boolean isFinished(int shardCount) {
    return responseByShard.size() == shardCount || remainingSeconds == 0;
  }

  Cut getCut(int shard) {
    CutResponse response = responseByShard.get(shard);
    return response == null
        ? getPreviousCut(shard)
        : new Cut(JournalIds.forShard(shard), response.index(), response.entryHash());
  }

  /** Returns the periods that have entries between the previous cuts and these, with repeats. */
  LongStream streamPeriods() {
    return responseByShard.values().stream()
        .flatMapToLong(response -> Arrays.stream(response.periods()));
  }

  private Cut getPreviousCut(int shard) {
    int journalId = JournalIds.forShard(shard);
    return journalId < previousCuts.size()
        ? previousCuts.get(journalId)
        : new Cut(journalId, 0, Digest.ZERO);
  }
}
