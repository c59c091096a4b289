package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders submissions: first come, first served, except that one waits, up to its timeout, for the
 * id that it names as {@code after}.
 */
final class SubmissionQueue {
  /** After this many setpoints, heartbeats and replication get a turn on the node thread. */
  private static final long SETPOINTS_PER_TURN = 400_000;

  private static final long RETRY_DELAY_NANOS = 5_000_000;

  private final LeaderLog log;
  private final InstructionProcessor processor;
  private final ArrayDeque<Item> readyItems = new ArrayDeque<>();
  private final Set<String> readyIds = new TreeSet<>();
  private final Map<String, List<Item>> heldByAfterId = new TreeMap<>();
  private final Map<String, Item> heldById = new TreeMap<>();

  /** A field, so that the warm-up links it although it never needs a second turn. */
  private final Runnable nextTurn = this::startNextTurn;

  private @Nullable Runnable batchCompletion;
  private boolean isTurnScheduled;
  private boolean isBatchOpen;

  private static final class Item {
    private final Submit submission;
    private final Consumer<DispatchReply> responder;
    private boolean isHeld;

    Item(Submit submission, Consumer<DispatchReply> responder) {
      this.submission = submission;
      this.responder = responder;
    }

    String getId() {
      return submission.instruction().instructionId();
    }

    String getAfterId() {
      return submission.afterId().orElseThrow();
    }
  }

  SubmissionQueue(LeaderLog log, InstructionProcessor processor) {
    this.log = log;
    this.processor = processor;
  }

  /**
   * Queues all that {@code submitter} adds before it processes any, and runs {@code completion}
   * once no submission is ready.
   */
  void runBatch(Runnable submitter, Runnable completion) {
    batchCompletion = completion;
    isBatchOpen = true;
    submitter.run();
    isBatchOpen = false;
    // The oldest quarter is replicated while the rest is split; see journal/failover.md.
    processItems(Math.ceilDiv(readyItems.size(), 4));
  }

  void addSubmission(Submit submission, Consumer<DispatchReply> responder) {
    var item = new Item(submission, responder);
    if (submission.afterId().isEmpty() || isOrdered(item.getAfterId()) || isOrdered(item.getId())) {
      releaseItem(item);
      processItems();
      return;
    }
    item.isHeld = true;
    heldByAfterId.computeIfAbsent(item.getAfterId(), _ -> new ArrayList<>()).add(item);
    heldById.putIfAbsent(item.getId(), item);
    log.schedule(
        submission.afterTimeoutMillis() * 1_000_000L,
        () -> {
          // Releasing the head of a chain of held submissions keeps the chain's order.
          while (item.isHeld) {
            releaseItem(findChainHead(item));
          }
          processItems();
        });
  }

  /**
   * Returns whether the id will have an entry before any submission that is released from now on.
   */
  private boolean isOrdered(String instructionId) {
    return readyIds.contains(instructionId) || processor.hasEntry(instructionId);
  }

  private Item findChainHead(Item item) {
    Item head = item;
    // The bound ends the search in a cycle.
    for (int i = 0; i < heldById.size() && heldById.containsKey(head.getAfterId()); i++) {
      head = heldById.getOrDefault(head.getAfterId(), head);
    }
    return head;
  }

  /** Makes an item ready, and after it every item that was held for it, directly or not. */
  private void releaseItem(Item first) {
    if (first.isHeld) {
      heldByAfterId.computeIfPresent(
          first.getAfterId(), (_, items) -> items.remove(first) && items.isEmpty() ? null : items);
    }
    var released = new ArrayDeque<>(List.of(first));
    while (!released.isEmpty()) {
      Item item = released.removeFirst();
      item.isHeld = false;
      heldById.remove(item.getId());
      readyItems.add(item);
      readyIds.add(item.getId());
      released.addAll(Objects.requireNonNullElse(heldByAfterId.remove(item.getId()), List.of()));
    }
  }

  private void processItems() {
    processItems(Integer.MAX_VALUE);
  }

  private void processItems(int maxItemCount) {
    if (isTurnScheduled || isBatchOpen) {
      return;
    }
    long setpointCount = 0;
    int itemCount = 0;
    while (!readyItems.isEmpty()
        && itemCount++ < maxItemCount
        && setpointCount < SETPOINTS_PER_TURN
        && log.canUseReserve()) {
      Item item = readyItems.removeFirst();
      readyIds.remove(item.getId());
      setpointCount += processor.processSubmission(item.submission, item.responder);
    }
    if (!readyItems.isEmpty() || setpointCount >= SETPOINTS_PER_TURN) {
      isTurnScheduled = true;
      log.schedule(log.canUseReserve() ? 50_000 : RETRY_DELAY_NANOS, nextTurn);
    }
    if (batchCompletion != null && readyItems.isEmpty()) {
      batchCompletion.run();
      batchCompletion = null;
    }
  }

  private void startNextTurn() {
    isTurnScheduled = false;
    processItems();
  }
}
