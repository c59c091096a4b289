package com.rubicell.gateway.delivery;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.BatteryLookupRequest;
import com.rubicell.dispatch.delivery.message.BatteryLookupResponse;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Resolves battery ids at the dispatch leader, in batches, with one request in flight. */
final class BatteryLookupClient {
  /** A batch takes about 0.5 ms of the leader's node thread. */
  private static final int MAX_BATCH_SIZE = 512;

  private static final int MAX_QUEUE_LENGTH = 1 << 20;
  private static final int RESPONSE_TIMEOUT_MILLIS = 300;

  private record Lookup(String batteryId, Consumer<Optional<BatteryEnrolment>> callback) {}

  private final Environment environment;
  private final GatewayClock clock;
  private final LeaderTracker leaderTracker;
  private final ArrayDeque<Lookup> queue = new ArrayDeque<>();
  private final List<Lookup> inFlight = new ArrayList<>();
  private long requestId;
  private long sentMillis;
  private long fleetChangeIndex;

  BatteryLookupClient(Environment environment, GatewayClock clock, LeaderTracker leaderTracker) {
    this.environment = environment;
    this.clock = clock;
    this.leaderTracker = leaderTracker;
    // A random start keeps a response to an earlier run of this gateway from matching.
    this.requestId = environment.getRandom().nextLong();
    environment.registerHandler(
        BatteryLookupResponse.class,
        Set.of(NodeRole.DISPATCH),
        (_, response) -> handleResponse(response));
  }

  boolean addLookup(String batteryId, Consumer<Optional<BatteryEnrolment>> callback) {
    if (queue.size() >= MAX_QUEUE_LENGTH) {
      return false;
    }
    queue.addLast(new Lookup(batteryId, callback));
    return true;
  }

  /** Refuses later responses that predate the enrolment change at {@code index}. */
  void setFleetChangeIndex(long index) {
    fleetChangeIndex = index;
  }

  long getFleetChangeIndex() {
    return fleetChangeIndex;
  }

  /** Sends the next batch, or repeats the one in flight after a timeout. */
  void sendRequest() {
    long nowMillis = clock.getNowMillis();
    if (inFlight.isEmpty()) {
      if (queue.isEmpty() || !clock.hasReceivedGrant()) {
        return;
      }
      requestId++;
      while (!queue.isEmpty() && inFlight.size() < MAX_BATCH_SIZE) {
        inFlight.add(queue.removeFirst());
      }
    } else if (nowMillis - sentMillis < RESPONSE_TIMEOUT_MILLIS) {
      return;
    }
    sentMillis = nowMillis;
    var request =
        new BatteryLookupRequest(requestId, inFlight.stream().map(Lookup::batteryId).toList());
    leaderTracker
        .findLeader(JournalIds.DISPATCH)
        .ifPresent(leader -> environment.send(leader, request));
  }

  private void handleResponse(BatteryLookupResponse response) {
    if (inFlight.isEmpty()
        || response.requestId() != requestId
        || response.appliedIndex() < fleetChangeIndex) {
      return;
    }
    int answeredCount = response.enrolments().size();
    for (int i = 0; i < answeredCount; i++) {
      inFlight.get(i).callback().accept(response.enrolments().get(i));
    }
    inFlight.subList(answeredCount, inFlight.size()).reversed().forEach(queue::addFirst);
    inFlight.clear();
    if (queue.size() >= MAX_BATCH_SIZE) {
      sendRequest();
    }
  }
}
