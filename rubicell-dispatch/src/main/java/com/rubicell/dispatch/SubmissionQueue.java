package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.request.StopSource;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders submissions: first come, first served, except that one waits for its predecessors, that
 * identities take turns in a backlog, and that a cease or cancellation passes one.
 */
final class SubmissionQueue {
  /** After this many setpoints, heartbeats and replication get a turn on the node thread. */
  private static final long SETPOINTS_PER_TURN = 400_000;

  /** Projecting this many levels takes about as long as {@link #SETPOINTS_PER_TURN}. */
  private static final long LEVELS_PER_TURN = 50_000;

  /**
   * One booking can take ten turns' time. The pause after it must fit a commit and a barrier, whose
   * steps would otherwise each wait for another booking.
   */
  private static final long PAUSE_NANOS_PER_LEVEL = 20;

  /** Every answer waits for the committed entries that are not applied, and cannot pass them. */
  private static final int MAX_APPLY_LAG_ENTRIES = 64;

  private static final long RETRY_DELAY_NANOS = 5_000_000;

  /** A cease or cancellation waits this long for the ready submissions that it may pass. */
  private static final long MAX_STOP_DELAY_NANOS = 100_000_000;

  /**
   * The least cost of a submission. With at most 64 in a turn, a backlog forms in this queue, where
   * others can pass it, and not in a socket.
   */
  private static final long MIN_SETPOINTS_PER_SUBMISSION = SETPOINTS_PER_TURN / 64;

  private final LeaderLog log;
  private final InstructionProcessor processor;
  private final FleetChangeStarter fleetChanges;
  private final ArrayDeque<Item> readyItems = new ArrayDeque<>();
  private final Set<String> readyIds = new LinkedHashSet<>();
  private final HeldSubmissions held;
  private final PredecessorHistory history;
  private final SuccessorHistory successors;
  private final ResubmissionWindows windows;

  /** The stops that may pass the backlog. Each source in it has one scheduled turn. */
  private final Map<StopSource, List<Item>> overdueStopsBySource = new LinkedHashMap<>();

  /** The ids that were recently answered without an entry. */
  private final Set<String> unknownOutcomeIds = new TreeSet<>();

  /** Fields, so that the warm-up links them although it never needs a second turn. */
  private final Runnable nextTurn = this::startNextTurn;

  private final Runnable turnScheduler = this::scheduleNextTurn;

  private @Nullable Runnable batchCompletion;
  private boolean isTurnScheduled;
  private boolean isBatchOpen;

  private long turnSetpointCount;
  private long turnLevelCount;

  private static final class Item {
    private final Submit submission;
    private final BooleanSupplier precondition;
    private final Consumer<DispatchReply> responder;
    private boolean isProcessed;
    private List<String> followedIds = List.of();
    private int rank;

    Item(Submit submission, BooleanSupplier precondition, Consumer<DispatchReply> responder) {
      this.precondition = precondition;
      this.submission = submission;
      this.responder = responder;
    }

    String getId() {
      return submission.instruction().instructionId();
    }
  }

  SubmissionQueue(LeaderLog log, InstructionProcessor processor, FleetChangeStarter fleetChanges) {
    this.fleetChanges = fleetChanges;
    this.log = log;
    this.processor = processor;
    held = new HeldSubmissions(log, processor::isPredecessorDecided, this::processItems);
    history = new PredecessorHistory(log);
    successors = new SuccessorHistory(log);
    windows = new ResubmissionWindows(log, held::stopAwaiting);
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

  /**
   * {@code precondition} is evaluated before a new decision, and has answered the submission if it
   * is false.
   */
  void addSubmission(
      Submit submission, BooleanSupplier precondition, Consumer<DispatchReply> responder) {
    String instructionId = submission.instruction().instructionId();
    Set<String> awaitedIds = submission.collectPredecessorIds();
    if (processor.hasEntry(instructionId)) {
      processor.processSubmission(submission, Set.of(), log.getTimeMillis(), responder);
      // What follows a resubmission also follows its predecessors. One that the id has already
      // awaited marks a late copy of the first submission, and may never arrive.
      Predicate<String> isAbandoned =
          id -> !held.isHeld(id) && history.hasAwaited(instructionId, id);
      Set<String> undecidedIds = history.collectPredecessorIds(submission);
      undecidedIds.removeIf(isAbandoned.or(processor::isPredecessorDecided));
      history.recordResubmission(instructionId, undecidedIds);
      if (!undecidedIds.isEmpty() && log.canAppend()) {
        successors
            .removeSuccessors(instructionId, id -> history.recordResubmission(id, undecidedIds))
            .forEach(
                successor ->
                    processor.journalLateOvertakes(successor, undecidedIds, log.getTimeMillis()));
      }
      successors.recordSubmission(submission, /* isResubmission= */ true);
      awaitedIds.removeIf(isAbandoned.or(this::isOrdered));
      if (!awaitedIds.isEmpty()) {
        held.addSubmission(submission, awaitedIds, Optional::empty, () -> {});
      }
      return;
    }
    awaitedIds.removeIf(id -> readyIds.contains(instructionId) || isOrdered(id));
    history.recordWait(instructionId, awaitedIds);
    if (!readyIds.contains(instructionId)) {
      windows.addSubmission(submission, namesDecidedId(submission)).ifPresent(awaitedIds::add);
    }
    long windowCount = windows.getOpenedCount();
    held.addSubmission(
        submission,
        awaitedIds,
        () -> windows.findLaterWindow(submission, windowCount),
        () -> addReadyItem(new Item(submission, precondition, responder)));
    processItems();
  }

  /**
   * Returns whether the id will have an entry before any submission that is released from now on.
   */
  private boolean isOrdered(String instructionId) {
    return !held.isHeld(instructionId)
        && (readyIds.contains(instructionId)
            || unknownOutcomeIds.contains(instructionId)
            || processor.isPredecessorDecided(instructionId));
  }

  private boolean namesDecidedId(Submit submission) {
    return submission
        .afterId()
        .filter(id -> !submission.precedingIds().contains(id))
        .filter(processor::isPredecessorDecided)
        .isPresent();
  }

  private void addReadyItem(Item item) {
    Set<String> followedIds = history.collectPredecessorIds(item.submission);
    item.submission.precedingIds().forEach(followedIds::remove);
    item.followedIds = List.copyOf(followedIds);
    readyItems.add(item);
    readyIds.add(item.getId());
    if (item.submission.isStop()) {
      log.schedule(MAX_STOP_DELAY_NANOS, () -> addOverdueStop(item));
    }
  }

  private void addOverdueStop(Item stop) {
    if (stop.isProcessed) {
      return;
    }
    StopSource source = StopSource.of(stop.submission);
    boolean hasTurn = overdueStopsBySource.containsKey(source);
    List<Item> stops = overdueStopsBySource.computeIfAbsent(source, _ -> new ArrayList<>());
    stops.add(stop);
    if (!hasTurn) {
      expediteStops(source, stops);
    }
  }

  /** Runs one turn of {@code source}, and schedules its next one. */
  private void expediteStops(StopSource source, List<Item> stops) {
    stops.removeIf(stop -> stop.isProcessed);
    if (stops.isEmpty()) {
      overdueStopsBySource.remove(source);
      return;
    }
    long earlierSetpointCount = turnSetpointCount;
    long earlierLevelCount = turnLevelCount;
    for (Item stop : stops) {
      if (log.canAppend() && mayPassQueue(stop)) {
        expediteStop(stop);
        if (turnSetpointCount - earlierSetpointCount >= SETPOINTS_PER_TURN
            || turnLevelCount - earlierLevelCount >= LEVELS_PER_TURN) {
          break;
        }
      }
    }
    log.schedule(
        RETRY_DELAY_NANOS + (turnLevelCount - earlierLevelCount) * PAUSE_NANOS_PER_LEVEL,
        () -> expediteStops(source, stops));
  }

  /** Decides a cease or cancellation that is still queued, even if the journal is overloaded. */
  private void expediteStop(Item stop) {
    Submit submission = stop.submission;
    // An overtake of the last instruction of equal issue time makes all of them out of order.
    // An id is decided at its first copy.
    Set<String> predecessorIds = history.collectPredecessorIds(submission);
    streamItemsBefore(stop)
        .filter(
            item ->
                !item.submission.isStop()
                    && item.submission.instruction().issuedAtMillis()
                        == submission.instruction().issuedAtMillis())
        .map(Item::getId)
        .distinct()
        .filter(id -> !processor.isPredecessorDecided(id))
        .reduce((_, last) -> last)
        .ifPresent(predecessorIds::add);
    readyItems.remove(stop);
    processItem(stop, predecessorIds, log.getTimeMillis());
  }

  private boolean mayPassQueue(Item stop) {
    Submit submission = stop.submission;
    boolean followsQueuedItem =
        history.collectPredecessorIds(submission).stream().anyMatch(readyIds::contains);
    return switch (submission.instruction()) {
      case CancellationRequest request ->
          !followsQueuedItem && !readyIds.contains(request.targetId());
      // A cease that it passed would be out of order, although that may start sooner.
      case InstructionRequest request
          when request.startAtMillis().orElse(0L) > log.getTimeMillis() ->
          !followsQueuedItem
              && streamItemsBefore(stop).noneMatch(item -> item.submission.isCease());
      case InstructionRequest _ ->
          !followsQueuedItem
              || (submission.precedingIds().stream().noneMatch(readyIds::contains)
                  && !followsLaterIssue(stop));
    };
  }

  /**
   * Returns whether a queued predecessor was issued after {@code stop}, and so would run if it were
   * passed.
   */
  private boolean followsLaterIssue(Item stop) {
    Set<String> predecessorIds = history.collectPredecessorIds(stop.submission);
    for (Item item : streamItemsBefore(stop).toList().reversed()) {
      if (predecessorIds.contains(item.getId())) {
        if (item.submission.instruction().issuedAtMillis()
            > stop.submission.instruction().issuedAtMillis()) {
          return true;
        }
        predecessorIds.addAll(history.collectPredecessorIds(item.submission));
      }
    }
    return false;
  }

  private Stream<Item> streamItemsBefore(Item last) {
    return readyItems.stream().takeWhile(item -> !item.equals(last));
  }

  private void processItem(Item item, Set<String> predecessorIds, long timeMillis) {
    item.isProcessed = true;
    readyIds.remove(item.getId());
    if (!processor.hasEntry(item.getId())) {
      if (!item.precondition.getAsBoolean()) {
        return;
      }
      journalUninheritedOvertakes(item, timeMillis);
    }
    InstructionProcessor.Cost cost =
        processor.processSubmission(item.submission, predecessorIds, timeMillis, item.responder);
    turnSetpointCount += Math.max(MIN_SETPOINTS_PER_SUBMISSION, cost.setpointCount());
    turnLevelCount += cost.projectedLevelCount();
    if (processor.hasEntry(item.getId())) {
      successors.recordSubmission(item.submission, /* isResubmission= */ false);
    } else if (unknownOutcomeIds.add(item.getId())) {
      log.schedule(
          Submit.MAX_AFTER_TIMEOUT_MILLIS * 1_000_000L,
          () -> unknownOutcomeIds.remove(item.getId()));
    }
  }

  /**
   * A request passes no overtake to a successor that was issued later. This journals the overtakes
   * of an undecided item by the successors of its own issue time that follow such a request.
   */
  private void journalUninheritedOvertakes(Item item, long timeMillis) {
    long issuedAtMillis = item.submission.instruction().issuedAtMillis();
    List<Submit> overtakers = successors.listSuccessors(item.getId());
    if (overtakers.stream()
        .anyMatch(other -> other.instruction().issuedAtMillis() < issuedAtMillis)) {
      overtakers.stream()
          .filter(other -> other.instruction().issuedAtMillis() == issuedAtMillis)
          .forEach(
              other -> processor.journalLateOvertakes(other, Set.of(item.getId()), timeMillis));
    }
  }

  private void processItems() {
    processItems(Integer.MAX_VALUE);
  }

  private void processItems(int maxItemCount) {
    if (isTurnScheduled || isBatchOpen) {
      return;
    }

    int itemCount = 0;
    while (!readyItems.isEmpty()
        && itemCount++ < maxItemCount
        && !isTurnOver()
        && log.canUseReserve()) {
      long timeMillis = log.getTimeMillis();
      if (fleetChanges.delaysSubmission(readyItems.getFirst().submission, timeMillis)) {
        fleetChanges.startDueChanges();
        isTurnScheduled = true;
        log.schedule(RETRY_DELAY_NANOS, nextTurn);
        return;
      }
      Item item = readyItems.removeFirst();
      processItem(item, history.collectPredecessorIds(item.submission), timeMillis);
    }
    if (!readyItems.isEmpty() || isTurnOver()) {
      isTurnScheduled = true;
      log.awaitApplyLag(MAX_APPLY_LAG_ENTRIES, turnScheduler);
    }
    if (batchCompletion != null && readyItems.isEmpty()) {
      batchCompletion.run();
      batchCompletion = null;
    }
  }

  private void scheduleNextTurn() {
    log.schedule(
        log.canUseReserve() ? 50_000 + turnLevelCount * PAUSE_NANOS_PER_LEVEL : RETRY_DELAY_NANOS,
        nextTurn);
  }

  private void startNextTurn() {
    isTurnScheduled = false;
    turnSetpointCount = 0;
    turnLevelCount = 0;
    if (log.canUseReserve()) {
      interleaveCallers();
    }
    processItems();
  }

  private void interleaveCallers() {
    if (readyItems.stream()
        .allMatch(
            item -> item.submission.caller().equals(readyItems.getFirst().submission.caller()))) {
      return;
    }
    var order = new FairSubmissionOrder();
    List<Item> items = new ArrayList<>(readyItems);
    items.forEach(item -> item.rank = order.assignRank(item.submission, item.followedIds));
    items.sort(Comparator.comparingInt(item -> item.rank));
    readyItems.clear();
    readyItems.addAll(items);
  }

  private boolean isTurnOver() {
    return turnSetpointCount >= SETPOINTS_PER_TURN || turnLevelCount >= LEVELS_PER_TURN;
  }
}
