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
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** One leader's attempt to collect a cut from every metering shard for one seal. */
final class CutCollection {
  /** A shard that is silent this long repeats its cut, so that it cannot block settlement. */
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Environment environment;
  private final ClusterSettings settings;
  private final List<Cut> previousCuts;
  private final long requestId;
  private final long startNanos;
  private final Map<Integer, CutResponse> responseByShard = new TreeMap<>();

  CutCollection(Environment environment, ClusterSettings settings, List<Cut> previousCuts) {
    this.environment = environment;
    this.settings = settings;
    this.previousCuts = previousCuts;
    this.requestId = environment.getRandom().nextLong();
    this.startNanos = environment.getMonotonicNanos();
  }

  /** Asks every replica of each shard that has not answered; only a shard's leader answers. */
  void requestMissingCuts(int shardCount) {
    for (int shard = 0; shard < shardCount; shard++) {
      if (!responseByShard.containsKey(shard)) {
        var request = new CutRequest(requestId, getPreviousCut(shard).index());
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
    return responseByShard.size() == shardCount
        || environment.getMonotonicNanos() - startNanos >= SHARD_TIMEOUT_NANOS;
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
