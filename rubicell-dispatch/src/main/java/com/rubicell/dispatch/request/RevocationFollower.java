package com.rubicell.dispatch.request;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Copies the journal's revocations from the dispatch leader to this node, a page at a time. The
 * list only grows, so a node asks for what follows the part that it has.
 */
public final class RevocationFollower {
  /** About 40 KB, which does not noticeably delay the other messages of a link. */
  static final int MAX_PAGE_SIZE = 1024;

  /** An api node serves callers by itself for this long after a leader has confirmed its list. */
  public static final Duration MAX_CONFIRMATION_AGE = Duration.ofMinutes(1);

  private static final long CONFIRMATION_INTERVAL_NANOS = 1_000_000_000;
  private static final long API_POLL_INTERVAL_NANOS = 50_000_000;
  private static final long POLL_INTERVAL_NANOS = 250_000_000;

  /**
   * Asks for the keys from {@code firstIndex}. With {@code hasLoaded}, an empty page is not sent.
   */
  @MessageId(32)
  public record RevocationPoll(int firstIndex, boolean hasLoaded) implements Message {
    /** Returns the answer of a leader whose {@link RevocationEntry#getKey}s are {@code keys}. */
    public Optional<RevocationPage> createPage(List<String> keys) {
      int startIndex = Math.clamp(firstIndex, 0, keys.size());
      int endIndex = Math.min(keys.size(), startIndex + MAX_PAGE_SIZE);
      return hasLoaded && startIndex == endIndex
          ? Optional.empty()
          : Optional.of(
              new RevocationPage(
                  startIndex,
                  List.copyOf(keys.subList(startIndex, endIndex)),
                  endIndex == keys.size()));
    }
  }

  /** Consecutive keys from {@code firstIndex}. */
  @MessageId(33)
  public record RevocationPage(int firstIndex, List<String> keys, boolean isLast)
      implements Message {}

  private final Environment environment;
  private final Consumer<String> listener;
  private int keyCount;
  private volatile boolean hasLoaded;
  private volatile long confirmationNanos;

  /** {@code listener} receives each {@link RevocationEntry#getKey} once, on the node thread. */
  public RevocationFollower(
      Environment environment, LeaderTracker leaderTracker, Consumer<String> listener) {
    this.environment = environment;
    this.listener = listener;
    environment.registerHandler(RevocationPage.class, Set.of(NodeRole.DISPATCH), this::handlePage);
    leaderTracker.track(JournalIds.DISPATCH, this::sendPoll);
    environment.scheduleRepeating(
        isApiNode() ? API_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS,
        () -> leaderTracker.findLeader(JournalIds.DISPATCH).ifPresent(this::sendPoll));
  }

  /** Returns whether a leader's whole list has arrived since this process started. Thread-safe. */
  public boolean hasLoaded() {
    return hasLoaded;
  }

  /**
   * Returns whether an api node's list was whole within {@link #MAX_CONFIRMATION_AGE}. Thread-safe.
   */
  public boolean isCurrent() {
    return hasLoaded && getConfirmationAgeNanos() < MAX_CONFIRMATION_AGE.toNanos();
  }

  private long getConfirmationAgeNanos() {
    return environment.getMonotonicNanos() - confirmationNanos;
  }

  private boolean isApiNode() {
    return environment.getNodeId().role() == NodeRole.API;
  }

  private void sendPoll(NodeId leader) {
    boolean needsConfirmation =
        isApiNode() && getConfirmationAgeNanos() >= CONFIRMATION_INTERVAL_NANOS;
    environment.send(leader, new RevocationPoll(keyCount, hasLoaded && !needsConfirmation));
  }

  private void handlePage(NodeId leader, RevocationPage page) {
    if (page.firstIndex() != keyCount) {
      return;
    }
    page.keys().forEach(listener);
    keyCount += page.keys().size();
    if (page.isLast()) {
      confirmationNanos = environment.getMonotonicNanos();
      hasLoaded = true;
    } else {
      sendPoll(leader);
    }
  }
}
