package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.request.StopSource;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Lets a cease or cancellation pass a backlog, even while the journal is overloaded. */
final class StopExpediter {
  /** A stop waits this long for the ready submissions that it may pass. */
  private static final long MAX_STOP_DELAY_NANOS = 100_000_000;

  private static final long TIME_SLICE_INTERVAL_NANOS = 5_000_000;

  /** Removes a stop from the ready submissions, and decides it. */
  @FunctionalInterface
  interface StopProcessor {
    /** {@code passedId} names a ready instruction that issue times cannot order before the stop. */
    InstructionProcessor.Cost processStop(QueuedSubmission stop, Optional<String> passedId);
  }

  private final LeaderLog log;
  private final ReadySubmissions ready;
  private final FloodControl floods;
  private final StopProcessor processor;

  /** Each source in it has one scheduled time slice. */
  private final Map<StopSource, List<QueuedSubmission>> overdueStopsBySource =
      new LinkedHashMap<>();

  StopExpediter(
      LeaderLog log, ReadySubmissions ready, FloodControl floods, StopProcessor processor) {
    this.floods = floods;
    this.log = log;
    this.ready = ready;
    this.processor = processor;
  }

  /** Registers a stop that has just become ready. */
  void addStop(QueuedSubmission stop) {
    log.schedule(MAX_STOP_DELAY_NANOS, () -> addOverdueStop(stop));
  }

  private void addOverdueStop(QueuedSubmission stop) {
    if (stop.isProcessed()) {
      return;
    }
    StopSource source = StopSource.of(stop.getSubmission());
    boolean isScheduled = overdueStopsBySource.containsKey(source);
    List<QueuedSubmission> stops =
        overdueStopsBySource.computeIfAbsent(source, _ -> new ArrayList<>());
    stops.add(stop);
    if (!isScheduled) {
      runTimeSlice(source, stops);
    }
  }

  private void runTimeSlice(StopSource source, List<QueuedSubmission> stops) {
    stops.removeIf(QueuedSubmission::isProcessed);
    if (stops.isEmpty()) {
      overdueStopsBySource.remove(source);
      return;
    }
    var timeSlice = new TimeSlice(0);
    for (QueuedSubmission stop : stops) {
      if (!timeSlice.isExhausted()
          && !(floods.isPaused() && floods.isInFlood(stop))
          && log.canAppend()
          && mayPassQueue(stop)) {
        timeSlice.addCost(processor.processStop(stop, findPassedId(stop)));
      }
    }
    log.schedule(
        TIME_SLICE_INTERVAL_NANOS + timeSlice.getPauseNanos(), () -> runTimeSlice(source, stops));
  }

  private Optional<String> findPassedId(QueuedSubmission stop) {
    return ready
        .streamItemsBefore(stop)
        .filter(
            item ->
                item.getIssuedAtMillis() == stop.getIssuedAtMillis()
                    && !item.getSubmission().isStop()
                    && !item.getSubmission().hasSameClient(stop.getSubmission())
                    && haveCommonRegion(item.getSubmission(), stop.getSubmission()))
        .map(QueuedSubmission::getId)
        .findFirst();
  }

  private static boolean haveCommonRegion(Submit firstSubmission, Submit secondSubmission) {
    return firstSubmission.instruction() instanceof InstructionRequest first
        && secondSubmission.instruction() instanceof InstructionRequest second
        && (first.regionIds().isEmpty()
            || second.regionIds().isEmpty()
            || !Collections.disjoint(first.regionIds(), second.regionIds()));
  }

  private boolean mayPassQueue(QueuedSubmission stop) {
    Submit submission = stop.getSubmission();
    boolean followsQueuedItem =
        submission.collectPredecessorIds().stream().anyMatch(ready::containsId);
    return switch (submission.instruction()) {
      case CancellationRequest _ -> !followsQueuedItem;
      // A cease that it passed would be out of order, although that may start sooner.
      case InstructionRequest request
          when request.startAtMillis().orElse(0L) > log.getTimeMillis() ->
          !followsQueuedItem
              && ready.streamItemsBefore(stop).noneMatch(item -> item.getSubmission().isCease());
      case InstructionRequest _ ->
          !followsQueuedItem
              || (submission.precedingIds().stream().noneMatch(ready::containsId)
                  && !followsLaterIssue(stop));
    };
  }

  /**
   * Returns whether a queued predecessor was issued after {@code stop}, and so would run if it were
   * passed.
   */
  private boolean followsLaterIssue(QueuedSubmission stop) {
    Set<String> predecessorIds = stop.getSubmission().collectPredecessorIds();
    for (QueuedSubmission item : ready.streamItemsBefore(stop).toList().reversed()) {
      if (predecessorIds.contains(item.getId())) {
        if (item.getIssuedAtMillis() > stop.getIssuedAtMillis()) {
          return true;
        }
        predecessorIds.addAll(item.getSubmission().collectPredecessorIds());
      }
    }
    return false;
  }
}
