package com.rubicell.consensus;

import com.rubicell.consensus.ClientMessages.LeaderNotice;
import com.rubicell.consensus.ClientMessages.LeaderWatch;
import com.rubicell.consensus.storage.Membership;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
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
 * leader announces itself in one message as soon as it can append. Each registration also reports
 * the round trips for {@link LeaderPlacement}. Create one per node.
 */
public final class LeaderTracker {
  /**
   * A leader is unreachable after at most five intervals. With the handover, the commit and a whole
   * barrier, an acknowledgement then stays within 500 ms.
   */
  private static final long API_WATCH_INTERVAL_NANOS = 25_000_000;

  /**
   * A healthy journal's followers get one of this many watches from a gateway, which is within the
   * lifetime of a report. Answering 180 gateways would otherwise be most of their work.
   */
  private static final int FOLLOWER_WATCH_INTERVAL = 4;

  private static final long LEADER_TIMEOUT_NANOS = 1_000_000_000;

  /** After a start or an outage of this node, its links may take this long to open one by one. */
  private static final long CONNECTION_TIME_NANOS = 2_000_000_000;

  private final Environment environment;
  private final ClusterSettings settings;
  private final long intervalNanos;
  private final Map<Integer, TrackedJournal> journals = new TreeMap<>();

  private final class TrackedJournal {
    private final List<Consumer<NodeId>> listeners = new ArrayList<>();
    private final List<NodeId> replicas;
    private final List<NodeId> settingsReplicas;
    private final RoundTripMeter links;
    private Membership membership;
    private @Nullable NodeId leader;

    /** The lowest term that may still have a leader. */
    private long term;

    private long leaderSilenceNanos;
    private long connectedNanos;
    private long followerSilenceNanos;
    private List<NodeId> unreachableReplicas = List.of();
    private int serviceMillis;
    private long watchCount;

    TrackedJournal(int journalId) {
      replicas = JournalIds.listPossibleReplicas(settings, journalId);
      settingsReplicas = JournalIds.getReplicas(settings, journalId);
      membership =
          Membership.createUnknown(
              Membership.createBitmap(environment.listReplicas(settingsReplicas)));
      links =
          new RoundTripMeter(
              environment,
              replicas,
              ReplicaOptions.createDefault(settings, journalId).getSlowRoundTripMillis(),
              intervalNanos);
    }
  }

  public LeaderTracker(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    this.settings = settings;
    NodeRole role = environment.getNodeId().role();
    intervalNanos =
        role == NodeRole.API ? API_WATCH_INTERVAL_NANOS : RoundTripMeter.PROBE_INTERVAL_NANOS;
    environment.registerHandler(
        LeaderNotice.class, ClientMessages.REPLICA_ROLES, this::handleNotice);
    environment.scheduleRepeating(intervalNanos, () -> journals.forEach(this::sendWatch));
  }

  /**
   * Calls {@code listener} whenever a leader of the journal becomes known from now on, also if the
   * same replica leads a new term.
   */
  public void track(int journalId, Consumer<NodeId> listener) {
    TrackedJournal journal = journals.computeIfAbsent(journalId, TrackedJournal::new);
    journal.listeners.add(listener);
    journal.leaderSilenceNanos = 0;
    sendWatch(journalId, journal);
  }

  /**
   * Returns the leader of a tracked journal, unless it has resigned or been silent for a second.
   */
  public Optional<NodeId> findLeader(int journalId) {
    return Optional.ofNullable(journals.get(journalId)).map(journal -> journal.leader);
  }

  /** Returns whether {@link #findLeader} has a result for every tracked journal. */
  public boolean reachesEveryLeader() {
    return journals.values().stream().allMatch(journal -> journal.leader != null);
  }

  /** Returns the term of the leader that {@link #findLeader} returns for a tracked journal. */
  public long getTerm(int journalId) {
    return Objects.requireNonNull(journals.get(journalId)).term;
  }

  /**
   * Reports that the leader of a tracked journal takes at least {@code serviceMillis} to serve this
   * node, or with 0, that it serves it in time. Probes are small, so they miss a lack of bandwidth.
   */
  public void setServiceMillis(int journalId, int serviceMillis) {
    Objects.requireNonNull(journals.get(journalId)).serviceMillis = serviceMillis;
  }

  /** Returns whether a follower of a tracked journal has answered since the last probe but one. */
  public boolean reachesFollower(int journalId) {
    return Objects.requireNonNull(journals.get(journalId)).followerSilenceNanos <= intervalNanos;
  }

  /** Returns how this node reaches each tracked journal, by ascending journal id. */
  public List<LinkHealth> listLinkHealth() {
    return journals.values().stream().map(journal -> journal.links.getHealth()).toList();
  }

  private void sendWatch(int journalId, TrackedJournal journal) {
    journal.leaderSilenceNanos += intervalNanos;
    journal.followerSilenceNanos += intervalNanos;
    if (journal.leaderSilenceNanos > LEADER_TIMEOUT_NANOS) {
      journal.leader = null;
    }
    int members =
        Membership.createBitmap(environment.listReplicas(journal.settingsReplicas))
            | journal.membership.getAllVoters();
    if (journal.leader != null && !journal.links.hasAnswered(journal.leader.index())) {
      journal.links.countSkippedProbe();
    }
    int skipped = selectSkippedFollowers(journal);
    long probeNanos = journal.links.recordProbe(members, journal.membership, skipped);
    boolean isConnected = journal.links.reachesMajority();
    if (!LeaderPlacement.isLatencySensitive(environment.getNodeId())) {
      // Settlement can wait, so only a lasting cut may cost dispatch a handover. In a bare
      // majority, a cut from the leader leaves a minority reachable.
      List<NodeId> unreachableReplicas = journal.links.getHealth().unreachableReplicas();
      isConnected =
          unreachableReplicas.equals(journal.unreachableReplicas)
              && unreachableReplicas.size() < Integer.bitCount(members);
      journal.unreachableReplicas = unreachableReplicas;
    }
    journal.connectedNanos = isConnected ? journal.connectedNanos + intervalNanos : 0;
    var watch =
        new LeaderWatch(
            journalId,
            probeNanos,
            journal.connectedNanos >= CONNECTION_TIME_NANOS
                ? journal.links.copyRoundTripsMillis()
                : new int[0],
            journal.serviceMillis,
            environment.getWallClockMillis());
    for (NodeId replica : journal.replicas) {
      if (((members & ~skipped) >> replica.index() & 1) != 0) {
        environment.send(replica, watch);
      }
    }
  }

  /** Returns a bitmap, which is empty unless the leader is responsive. */
  private int selectSkippedFollowers(TrackedJournal journal) {
    if (journal.serviceMillis > 0
        || environment.getNodeId().role() != NodeRole.GATEWAY
        || journal.watchCount++ % FOLLOWER_WATCH_INTERVAL == 0
        || journal.leader == null) {
      return 0;
    }
    int responsive = journal.links.selectResponsiveReplicas();
    int leaderBit = 1 << journal.leader.index();
    return (responsive & leaderBit) == 0 ? 0 : responsive & ~leaderBit;
  }

  private void handleNotice(NodeId source, LeaderNotice notice) {
    TrackedJournal journal = journals.get(notice.journalId());
    if (journal == null || !journal.replicas.contains(source)) {
      return;
    }
    notice
        .probeNanos()
        .ifPresent(probeNanos -> journal.links.recordAnswer(source.index(), probeNanos));
    if (!notice.leading()) {
      journal.followerSilenceNanos = 0;
    }
    if (notice.membership().isNewerThan(journal.membership)) {
      journal.membership = notice.membership();
    }
    if (notice.term() < journal.term) {
      return;
    }
    if (!notice.leading()) {
      journal.leader = null;
      journal.term = notice.term() + 1;
      return;
    }
    journal.leaderSilenceNanos = 0;
    if (journal.leader == null || notice.term() > journal.term) {
      journal.leader = source;
      journal.term = notice.term();
      List.copyOf(journal.listeners).forEach(listener -> listener.accept(source));
    }
  }
}
