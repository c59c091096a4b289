package com.rubicell.consensus;

import com.rubicell.consensus.ClientMessages.LeaderNotice;
import com.rubicell.consensus.ClientMessages.LeaderWatch;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node who leads a journal. The tracker stays registered with every replica, so a new
 * leader announces itself in one message as soon as it can append. Create one per node.
 */
public final class LeaderTracker {
  private static final long WATCH_INTERVAL_NANOS = 200_000_000;
  private static final int MAX_UNANSWERED_WATCHES = 5;

  private final Environment environment;
  private final ClusterSettings settings;
  private final Map<Integer, TrackedJournal> journals = new TreeMap<>();

  private static final class TrackedJournal {
    private final List<Consumer<NodeId>> listeners = new ArrayList<>();
    private @Nullable NodeId leader;

    /** The lowest term that may still have a leader. */
    private long term;

    private int unansweredWatchCount;
  }

  public LeaderTracker(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    this.settings = settings;
    environment.registerHandler(
        LeaderNotice.class, ClientMessages.REPLICA_ROLES, this::handleNotice);
    environment.scheduleRepeating(WATCH_INTERVAL_NANOS, () -> journals.forEach(this::sendWatch));
  }

  /**
   * Calls {@code listener} whenever a leader of the journal becomes known from now on, also if the
   * same replica leads a new term.
   */
  public void track(int journalId, Consumer<NodeId> listener) {
    TrackedJournal journal = journals.computeIfAbsent(journalId, _ -> new TrackedJournal());
    journal.listeners.add(listener);
    journal.unansweredWatchCount = 0;
    sendWatch(journalId, journal);
  }

  /**
   * Returns the leader of a tracked journal, unless it has resigned or been silent for a second.
   */
  public Optional<NodeId> findLeader(int journalId) {
    return Optional.ofNullable(journals.get(journalId)).map(journal -> journal.leader);
  }

  /** Returns the term of the leader that {@link #findLeader} returns for a tracked journal. */
  public long getTerm(int journalId) {
    return Objects.requireNonNull(journals.get(journalId)).term;
  }

  private void sendWatch(int journalId, TrackedJournal journal) {
    if (++journal.unansweredWatchCount > MAX_UNANSWERED_WATCHES) {
      journal.leader = null;
    }
    JournalIds.getReplicas(settings, journalId)
        .forEach(replica -> environment.send(replica, new LeaderWatch(journalId)));
  }

  private void handleNotice(NodeId source, LeaderNotice notice) {
    TrackedJournal journal = journals.get(notice.journalId());
    if (journal == null || notice.term() < journal.term) {
      return;
    }
    if (!notice.leading()) {
      journal.leader = null;
      journal.term = notice.term() + 1;
      return;
    }
    journal.unansweredWatchCount = 0;
    if (journal.leader == null || notice.term() > journal.term) {
      journal.leader = source;
      journal.term = notice.term();
      List.copyOf(journal.listeners).forEach(listener -> listener.accept(source));
    }
  }
}
