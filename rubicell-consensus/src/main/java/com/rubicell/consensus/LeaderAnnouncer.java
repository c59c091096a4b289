package com.rubicell.consensus;

import com.rubicell.consensus.ClientMessages.CandidateNotice;
import com.rubicell.consensus.ClientMessages.LeaderNotice;
import com.rubicell.consensus.ClientMessages.LeaderWatch;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The replica's end of {@link LeaderTracker}. */
final class LeaderAnnouncer {
  private static final long WATCH_LIFETIME_NANOS = 5_000_000_000L;

  private final ReplicaState state;
  private final Map<NodeId, Long> watchNanosByNode = new TreeMap<>();
  private LeaderNotice notice;

  LeaderAnnouncer(ReplicaState state) {
    this.state = state;
    notice = createNotice(0, false, Optional.empty());
  }

  void handleWatch(NodeId watcher, LeaderWatch watch) {
    watchNanosByNode.put(watcher, state.getRunningNanos());
    state.environment.send(
        watcher, createNotice(notice.term(), notice.leading(), Optional.of(watch.probeNanos())));
  }

  void announceCandidacy() {
    sendToWatchers(NodeRole.API, new CandidateNotice(state.getTerm()));
  }

  void announceLeadership() {
    sendNotice(createNotice(state.getTerm(), true, Optional.empty()));
  }

  void announceResignation() {
    sendNotice(createNotice(notice.term(), false, Optional.empty()));
  }

  private LeaderNotice createNotice(long term, boolean isLeading, Optional<Long> probeNanos) {
    return new LeaderNotice(
        state.options.journalId(), term, isLeading, probeNanos, state.getMembership());
  }

  private void sendNotice(LeaderNotice newNotice) {
    notice = newNotice;
    long nowNanos = state.getRunningNanos();
    watchNanosByNode.values().removeIf(watchNanos -> nowNanos - watchNanos > WATCH_LIFETIME_NANOS);
    // The first entries of the term are pushed before this task. Other roles can wait for the
    // answer to their next watch.
    state.environment.execute(
        () -> {
          sendToWatchers(NodeRole.API, newNotice);
          sendToWatchers(NodeRole.GATEWAY, newNotice);
        });
  }

  private void sendToWatchers(NodeRole role, Message message) {
    for (NodeId watcher : watchNanosByNode.keySet()) {
      if (watcher.role() == role) {
        state.environment.send(watcher, message);
      }
    }
  }
}
