package com.rubicell.dispatch.query;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Shares the leader's time for queries equally among callers, by start-time fair queueing. The
 * caller that has been charged the least goes next, and being idle earns no credit.
 */
final class FairQueryQueue {
  /**
   * A query that has waited this long is discarded. Its client resends it unless it has timed out,
   * so the queue cannot fill with queries that nobody awaits.
   */
  static final long MAX_WAIT_MILLIS = 1000;

  /** Exactly one of {@code responder} and {@code discardHandler} is called. */
  record Waiter(
      Query query,
      long arrivalMillis,
      Consumer<DispatchReply> responder,
      Runnable discardHandler) {}

  /** Answers a query, and returns its cost. */
  @FunctionalInterface
  interface QueryHandler {
    long answerQuery(Query query, List<Waiter> waiters);
  }

  private static final class CallerQueue {
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long virtualTime;
  }

  private final Map<String, CallerQueue> queuesByCaller = new LinkedHashMap<>();

  /** The virtual time at which the latest query started. */
  private long virtualTime;

  void addWaiter(String caller, Waiter waiter) {
    CallerQueue queue = queuesByCaller.computeIfAbsent(caller, _ -> new CallerQueue());
    queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
    queue.waiters.add(waiter);
  }

  /** Passes the next query, if there is one, to {@code handler}, with all that equal it. */
  void serveNextQuery(long timeMillis, QueryHandler handler) {
    for (CallerQueue queue : queuesByCaller.values()) {
      while (!queue.waiters.isEmpty()
          && timeMillis - queue.waiters.getFirst().arrivalMillis() >= MAX_WAIT_MILLIS) {
        queue.waiters.removeFirst().discardHandler().run();
      }
    }
    queuesByCaller
        .values()
        .removeIf(queue -> queue.waiters.isEmpty() && queue.virtualTime <= virtualTime);
    Optional<CallerQueue> next =
        queuesByCaller.values().stream()
            .filter(queue -> !queue.waiters.isEmpty())
            .min(Comparator.comparingLong(queue -> queue.virtualTime));
    if (next.isEmpty()) {
      queuesByCaller.clear();
      return;
    }
    Query query = next.get().waiters.getFirst().query();
    virtualTime = next.get().virtualTime;
    next.get().virtualTime += handler.answerQuery(query, removeWaiters(query));
  }

  /** Returns each caller's first waiter for {@code query}, then each one's second, and so on. */
  private List<Waiter> removeWaiters(Query query) {
    List<List<Waiter>> waitersByRank = new ArrayList<>();
    for (CallerQueue queue : queuesByCaller.values()) {
      List<Waiter> matches = new ArrayList<>();
      queue.waiters.removeIf(waiter -> waiter.query().equals(query) && matches.add(waiter));
      for (int rank = 0; rank < matches.size(); rank++) {
        if (rank == waitersByRank.size()) {
          waitersByRank.add(new ArrayList<>());
        }
        waitersByRank.get(rank).add(matches.get(rank));
      }
    }
    return waitersByRank.stream().flatMap(List::stream).toList();
  }
}
