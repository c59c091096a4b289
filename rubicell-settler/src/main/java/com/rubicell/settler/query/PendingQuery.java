package com.rubicell.settler.query;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.query.SettlerAnswer.InProgress;
import com.rubicell.settler.query.SettlerAnswer.NotFound;
import com.rubicell.settler.query.SettlerAnswer.Unavailable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One query in flight, used on the node thread.
 *
 * <p>Published content is immutable, so one settler that has it decides the query; each retry adds
 * another settler. A listing, or the absence of something, needs a majority, because a single
 * settler may lag.
 */
final class PendingQuery {
  static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_UNANSWERED_RETRIES = 15;

  /** After this many retries with a majority, a settler that is still reading counts as down. */
  private static final int MAX_LISTING_MAJORITY_RETRIES = 25;

  /** The same for other queries, for which a settler may have to read the archive. */
  private static final int MAX_CONTENT_MAJORITY_RETRIES = 225;

  private final Environment environment;
  private final SettlerQuery query;
  private final List<NodeId> settlers;
  private final CompletableFuture<Map<NodeId, SettlerAnswer.Body>> result;
  private final boolean isListing;
  private final Map<NodeId, SettlerAnswer.Body> answers = new TreeMap<>();
  private final Map<NodeId, String> failures = new TreeMap<>();
  private int queriedCount;
  private int unansweredRetryCount;
  private int majorityRetryCount;

  /** Completes {@code result} with the answers that have content; none means not found. */
  PendingQuery(
      Environment environment,
      SettlerQuery query,
      List<NodeId> settlers,
      CompletableFuture<Map<NodeId, SettlerAnswer.Body>> result) {
    this.environment = environment;
    this.query = query;
    this.settlers = settlers;
    this.result = result;
    this.isListing = query.body() instanceof SettlerQuery.ListStatements;
  }

  void sendQuery() {
    do {
      queryNextSettler();
    } while (isListing && queriedCount < settlers.size());
  }

  void retryQuery() {
    // Even with a majority, the other settlers get one retry in which to answer.
    if (++unansweredRetryCount > (hasMajority() ? 1 : MAX_UNANSWERED_RETRIES)
        || (hasMajority()
            && ++majorityRetryCount
                > (isListing ? MAX_LISTING_MAJORITY_RETRIES : MAX_CONTENT_MAJORITY_RETRIES))) {
      completeQuery();
      return;
    }
    for (NodeId settler : settlers.subList(0, queriedCount)) {
      if (!hasAnswered(settler)) {
        environment.send(settler, query);
      }
    }
    // After InProgress, another settler would only repeat the same slow read.
    if (unansweredRetryCount > 0) {
      queryNextSettler();
    }
  }

  void handleAnswer(NodeId settler, SettlerAnswer.Body answer) {
    if (hasAnswered(settler)) {
      return;
    }
    if (answer instanceof InProgress) {
      unansweredRetryCount = -1;
      return;
    }
    if (answer instanceof Unavailable(String reason)) {
      failures.put(settler, reason);
    } else if (isListing || answer instanceof NotFound) {
      answers.put(settler, answer);
    } else {
      result.complete(Map.of(settler, answer));
      return;
    }
    if (answers.size() + failures.size() == settlers.size()) {
      completeQuery();
    } else {
      queryNextSettler();
    }
  }

  private void queryNextSettler() {
    if (queriedCount < settlers.size()) {
      environment.send(settlers.get(queriedCount++), query);
    }
  }

  private boolean hasAnswered(NodeId settler) {
    return answers.containsKey(settler) || failures.containsKey(settler);
  }

  private boolean hasMajority() {
    return answers.size() > settlers.size() / 2;
  }

  private void completeQuery() {
    if (hasMajority()) {
      result.complete(isListing ? answers : Map.of());
      return;
    }
    settlers.stream()
        .filter(settler -> !hasAnswered(settler))
        .forEach(settler -> failures.put(settler, "no answer"));
    result.completeExceptionally(new IOException("too few settlers are available: " + failures));
  }
}
