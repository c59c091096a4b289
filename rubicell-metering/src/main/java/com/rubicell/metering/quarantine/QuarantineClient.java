package com.rubicell.metering.quarantine;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's end of the {@link QuarantineStore}, with one request in flight. A gateway that has
 * had no battery tracks no shard's leader, so it sends its queries to every replica.
 */
public final class QuarantineClient {
  /** Decides which quarantined readings to release. */
  public interface Listener {
    /** Returns whether the readings of earlier calls are still being processed. */
    boolean isBusy();

    /** Receives the first reading of a key, about once a second while there are few keys. */
    void handleListedReading(QuarantineKey key, QuarantinedReadings.Reading firstReading);

    /** Receives a result of {@link #requestReadings}. */
    void handleRequestedReadings(QuarantinedReadings readings);
  }

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The interval of listings, and the timeout of a request. */
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The size, in readings, from which the next request takes no further additions. */
  private static final int MAX_ADDED_SIZE = 1 << 16;

  private record Addition(String hubId, Runnable commitCallback) {}

  private record SentRequest(QuarantineRequest request, List<Addition> additions) {}

  private final Environment environment;
  private final LeaderTracker leaderTracker;
  private final Listener listener;
  private final List<NodeId> replicas;

  // The content of the next request.
  private final List<Addition> additions = new ArrayList<>();
  private final List<QuarantinedReadings> added = new ArrayList<>();
  private final List<QuarantinedReadings> removed = new ArrayList<>();
  private final List<QuarantineKey> requestedKeys = new ArrayList<>();
  private int addedSize;

  private @Nullable SentRequest sent;
  private long nextRequestId;
  private long sendNanos;
  private long listingNanos;

  public QuarantineClient(
      Environment environment,
      ClusterSettings settings,
      LeaderTracker leaderTracker,
      Listener listener) {
    this.environment = environment;
    this.leaderTracker = leaderTracker;
    this.listener = listener;
    replicas = JournalIds.getReplicas(settings, QuarantineChange.JOURNAL_ID);
    // A random start keeps a response to an earlier run of this gateway from matching.
    nextRequestId = environment.getRandom().nextLong();
    listingNanos = environment.getMonotonicNanos();
    environment.registerHandler(
        QuarantineResponse.class,
        Set.of(NodeRole.METERING),
        (_, response) -> handleResponse(response));
    environment.scheduleRepeating(TICK_NANOS, this::sendDueRequest);
  }

  public boolean acceptsAdditions() {
    return addedSize < MAX_ADDED_SIZE;
  }

  /**
   * Stores one hub's {@code readings}, and runs {@code commitCallback} once all are committed. It
   * never runs if the store has no room for that hub.
   */
  public void addReadings(List<QuarantinedReadings> readings, Runnable commitCallback) {
    additions.add(new Addition(readings.getFirst().key().hubId(), commitCallback));
    added.addAll(readings);
    addedSize += readings.stream().mapToInt(QuarantinedReadings::computeSize).sum();
  }

  public void removeReadings(QuarantinedReadings readings) {
    removed.add(readings);
  }

  /** Asks for the key's oldest readings. */
  public void requestReadings(QuarantineKey key) {
    requestedKeys.add(key);
  }

  private void sendDueRequest() {
    long nowNanos = environment.getMonotonicNanos();
    if (sent == null) {
      sent = takeNextRequest(nowNanos);
      sendNanos = nowNanos - REPEAT_NANOS;
    }
    if (sent != null && nowNanos - sendNanos >= REPEAT_NANOS) {
      QuarantineRequest request = sent.request();
      boolean isQuery = request.change().added().isEmpty();
      for (NodeId replica :
          leaderTracker
              .findLeader(QuarantineChange.JOURNAL_ID)
              .map(List::of)
              .orElseGet(() -> isQuery ? environment.listReplicas(replicas) : List.of())) {
        sendNanos = nowNanos;
        environment.send(replica, request);
      }
    }
  }

  private @Nullable SentRequest takeNextRequest(long nowNanos) {
    boolean listsKeys =
        nowNanos - listingNanos >= REPEAT_NANOS && requestedKeys.isEmpty() && !listener.isBusy();
    if (!listsKeys && added.isEmpty() && removed.isEmpty() && requestedKeys.isEmpty()) {
      return null;
    }
    if (listsKeys) {
      listingNanos = nowNanos;
    }
    var next =
        new SentRequest(
            new QuarantineRequest(
                nextRequestId++,
                new QuarantineChange(List.copyOf(added), List.copyOf(removed)),
                listsKeys,
                List.copyOf(requestedKeys)),
            List.copyOf(additions));
    additions.clear();
    added.clear();
    removed.clear();
    requestedKeys.clear();
    addedSize = 0;
    return next;
  }

  private void handleResponse(QuarantineResponse response) {
    SentRequest answered = sent;
    if (answered == null || answered.request().requestId() != response.requestId()) {
      return;
    }
    sent = null;
    answered.additions().stream()
        .filter(addition -> !response.fullHubIds().contains(addition.hubId()))
        .forEach(addition -> addition.commitCallback().run());
    response
        .listedReadings()
        .forEach(
            listed -> listener.handleListedReading(listed.key(), listed.readings().getFirst()));
    response.requestedReadings().forEach(listener::handleRequestedReadings);
  }
}
