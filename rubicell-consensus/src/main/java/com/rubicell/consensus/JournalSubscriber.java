package com.rubicell.consensus;

import com.rubicell.consensus.ClientMessages.SubscriptionEntries;
import com.rubicell.consensus.ClientMessages.SubscriptionPoll;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the committed entries of journals from any node. Each subscription long-polls one
 * replica, moves to the next when that one fails, and buffers at most one batch. Create one per
 * node.
 */
public final class JournalSubscriber {
  private static final long POLL_TIMEOUT_NANOS = 4 * SubscriptionServer.POLL_WAIT_NANOS;

  /** Lets a full batch arrive at 1 Mbit/s. */
  private static final long MAX_POLL_TIMEOUT_NANOS = 16 * POLL_TIMEOUT_NANOS;

  private static final long RETRY_DELAY_NANOS = 20_000_000;

  private final Environment environment;
  private final ClusterSettings settings;
  private final Map<Long, PollingSubscription> subscriptions = new TreeMap<>();

  public JournalSubscriber(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    this.settings = settings;
    environment.registerHandler(
        SubscriptionEntries.class,
        ClientMessages.REPLICA_ROLES,
        (_, response) -> {
          PollingSubscription subscription = subscriptions.get(response.subscriptionId());
          if (subscription != null) {
            subscription.handleResponse(response);
          }
        });
  }

  /** Delivers every committed entry from {@code firstIndex}. */
  public Subscription subscribe(int journalId, long firstIndex, EntryListener listener) {
    return startSubscription(journalId, firstIndex, Optional.empty(), listener);
  }

  /** Delivers the entries of {@code payloadTypes}, and only the headers of the others. */
  public Subscription subscribe(
      int journalId, long firstIndex, Set<Integer> payloadTypes, EntryListener listener) {
    return startSubscription(
        journalId, firstIndex, Optional.of(payloadTypes.stream().sorted().toList()), listener);
  }

  private Subscription startSubscription(
      int journalId,
      long firstIndex,
      Optional<List<Integer>> payloadTypes,
      EntryListener listener) {
    if (firstIndex < 1) {
      throw new IllegalArgumentException("firstIndex must be at least 1, but was " + firstIndex);
    }
    var subscription = new PollingSubscription(journalId, firstIndex, payloadTypes, listener);
    subscriptions.put(subscription.id, subscription);
    subscription.sendPoll();
    return subscription;
  }

  private final class PollingSubscription implements Subscription {
    private final long id = environment.getRandom().nextLong();
    private final int journalId;
    private final List<NodeId> settingsReplicas;
    private final Optional<List<Integer>> payloadTypes;
    private final EntryListener listener;
    private final ArrayDeque<Entry> bufferedEntries = new ArrayDeque<>();

    /** The index after the buffered entries. */
    private long nextIndex;

    private @Nullable Digest lastHash;
    private int replicaIndex;
    private long pollNumber;
    private long pollNanos;

    /** Grows while responses are late, because each further poll adds a batch to a slow link. */
    private long pollTimeoutNanos = POLL_TIMEOUT_NANOS;

    /** The timeout of the outstanding poll, or null if none is outstanding. */
    private @Nullable Cancellable pollTimer;

    private boolean paused;
    private boolean cancelled;

    PollingSubscription(
        int journalId,
        long firstIndex,
        Optional<List<Integer>> payloadTypes,
        EntryListener listener) {
      this.journalId = journalId;
      this.nextIndex = firstIndex;
      this.payloadTypes = payloadTypes;
      this.listener = listener;
      settingsReplicas = JournalIds.getReplicas(settings, journalId);
      replicaIndex = environment.getRandom().nextInt(settingsReplicas.size());
    }

    private void sendPoll() {
      List<NodeId> replicas = environment.listReplicas(settingsReplicas);
      replicaIndex %= replicas.size();
      environment.send(
          replicas.get(replicaIndex),
          new SubscriptionPoll(journalId, id, ++pollNumber, nextIndex, payloadTypes));
      pollNanos = environment.getMonotonicNanos();
      schedulePollOfNextReplica(pollTimeoutNanos);
    }

    private void schedulePollOfNextReplica(long delayNanos) {
      pollTimer =
          environment.schedule(
              delayNanos,
              () -> {
                replicaIndex++;
                sendPoll();
              });
    }

    private void cancelPollTimer() {
      if (pollTimer != null) {
        pollTimer.cancel();
        pollTimer = null;
      }
    }

    private void handleResponse(SubscriptionEntries response) {
      List<Entry> entries = response.entries();
      long responseNanos =
          response.pollNumber() == pollNumber
              ? environment.getMonotonicNanos() - pollNanos
              : pollTimeoutNanos;
      pollTimeoutNanos = Math.clamp(2 * responseNanos, POLL_TIMEOUT_NANOS, MAX_POLL_TIMEOUT_NANOS);
      // Entries are taken from a poll that has timed out too, so a slow link still makes progress.
      boolean usable =
          entries.isEmpty()
              ? response.pollNumber() == pollNumber
              : entries.getFirst().header().index() == nextIndex;
      if (pollTimer == null || !usable) {
        return;
      }
      cancelPollTimer();
      if (entries.isEmpty() && response.firstAvailableIndex() > nextIndex) {
        cancel();
        listener.handleDeletedPrefix(response.firstAvailableIndex());
      } else if (!response.serving() && entries.isEmpty()) {
        schedulePollOfNextReplica(RETRY_DELAY_NANOS);
      } else {
        if (!response.serving()) {
          replicaIndex++;
        }
        entries.forEach(this::bufferEntry);
        deliverEntries();
      }
    }

    private void bufferEntry(Entry entry) {
      EntryHeader header = entry.header();
      if (header.index() != nextIndex
          || (lastHash != null && !lastHash.equals(header.previousHash()))) {
        throw new IllegalStateException(
            "journal "
                + journalId
                + " has forked: expected index "
                + nextIndex
                + " after hash "
                + lastHash
                + ", but received "
                + header);
      }
      lastHash = header.computeHash();
      nextIndex++;
      bufferedEntries.add(entry);
    }

    private void deliverEntries() {
      while (!paused && !cancelled && !bufferedEntries.isEmpty()) {
        Entry entry = bufferedEntries.removeFirst();
        if (payloadTypes.isEmpty() || payloadTypes.get().contains(entry.header().type())) {
          listener.handleEntry(entry);
        } else {
          listener.handleHeader(entry.header());
        }
      }
      if (!paused && !cancelled && pollTimer == null) {
        sendPoll();
      }
    }

    @Override
    public void pause() {
      paused = true;
    }

    @Override
    public void resume() {
      if (paused) {
        paused = false;
        environment.execute(this::deliverEntries);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      cancelPollTimer();
      subscriptions.remove(id);
    }
  }
}
