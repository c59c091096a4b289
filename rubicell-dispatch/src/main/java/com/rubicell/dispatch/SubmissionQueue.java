package com.rubicell.dispatch;

import com.rubicell.dispatch.InstructionProcessor.Cost;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides submissions in time slices, in order of arrival. The exceptions are in {@link
 * HeldSubmissions}, {@link FairSubmissionOrder}, {@link FloodControl} and {@link StopExpediter}.
 * Independent ones also pass a booking while it is divided in the background.
 */
final class SubmissionQueue {
  /** Every answer waits for the committed entries that are not applied, and cannot pass them. */
  private static final int MAX_APPLY_LAG_ENTRIES = 64;

  private static final long MIN_PAUSE_NANOS = 50_000;
  private static final long RETRY_DELAY_NANOS = 5_000_000;

  private final LeaderLog log;
  private final InstructionProcessor processor;
  private final FleetChangeStarter fleetChanges;
  private final ReadySubmissions ready;
  private final SetpointBudget budget;
  private final FloodControl floods;
  private final HeldSubmissions held;
  private final StopExpediter expediter;

  /** The ids that were recently answered as too old to get an entry. */
  private final Set<String> unknownOutcomeIds = new TreeSet<>();

  /** Fields, so that the warm-up links them although it never needs a second time slice. */
  private final Runnable timeSliceStarter = this::startTimeSlice;

  private final Runnable timeSliceScheduler = this::scheduleTimeSlice;

  private TimeSlice timeSlice = new TimeSlice(0);
  private long timeSliceDueNanos;
  private @Nullable Runnable batchCompletion;
  private boolean isTimeSliceScheduled;
  private boolean isBatchOpen;
  private boolean isDividing;

  SubmissionQueue(
      LeaderLog log,
      InstructionProcessor processor,
      FleetChangeStarter fleetChanges,
      SetpointBudget budget) {
    this.budget = budget;
    this.fleetChanges = fleetChanges;
    this.log = log;
    this.processor = processor;
    floods =
        new FloodControl(
            (task, delayNanos) -> log.schedule(delayNanos, task),
            budget::getBatteryCount,
            this::processItems);
    ready = new ReadySubmissions(floods);
    held =
        new HeldSubmissions(
            (task, delayNanos) -> log.schedule(delayNanos, task),
            this::addReadyItem,
            this::processItems);
    expediter =
        new StopExpediter(
            log,
            ready,
            floods,
            (stop, passedId) -> processItem(stop, passedId, log.getTimeMillis()));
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
    processItems(Math.ceilDiv(ready.getCount(), 4));
  }

  /**
   * {@code precondition} is evaluated before a new decision, and has answered the submission if it
   * is false.
   */
  void addSubmission(
      Submit submission, BooleanSupplier precondition, Consumer<DispatchReply> responder) {
    var item =
        new QueuedSubmission(
            submission,
            precondition,
            responder,
            log.getMonotonicNanos(),
            budget.estimateSetpointCount(submission));
    if (processor.hasEntry(item.getId())) {
      processor.processSubmission(item, Set.of(), log.getTimeMillis());
      return;
    }
    Set<String> awaitedIds = submission.collectPredecessorIds();
    awaitedIds.removeIf(id -> ready.containsId(item.getId()) || isOrdered(id));
    held.addSubmission(item, awaitedIds);
    processItems();
  }

  /** Counts the instructions in floods, and the held ones, which time out. */
  int countFloodInstructions() {
    return floods.countInstructions() + held.countInstructions();
  }

  /** Returns whether the id has an outcome, or is ahead of whatever becomes ready from now on. */
  private boolean isOrdered(String instructionId) {
    return ready.containsId(instructionId)
        || unknownOutcomeIds.contains(instructionId)
        || processor.isPredecessorDecided(instructionId);
  }

  private boolean addReadyItem(QueuedSubmission item) {
    if (!isOrdered(item.getId()) && refuseIfPredecessorIsMissing(item)) {
      return false;
    }
    ready.addItem(item);
    if (item.getSubmission().isStop()) {
      expediter.addStop(item);
    }
    return true;
  }

  private SequencedSet<String> collectMissingIds(Submit submission) {
    SequencedSet<String> ids = submission.collectRequiredIds();
    if (submission.instruction() instanceof CancellationRequest request) {
      ids.add(request.targetId());
    }
    ids.removeIf(this::isOrdered);
    return ids;
  }

  private boolean refuseIfPredecessorIsMissing(QueuedSubmission item) {
    // One that a stop has passed gets its final refusal instead.
    if (!item.getSubmission().needsPredecessors() || processor.isPassed(item.getSubmission())) {
      return false;
    }
    SequencedSet<String> missingIds = collectMissingIds(item.getSubmission());
    if (!missingIds.isEmpty() && item.checkPrecondition()) {
      item.getResponder()
          .accept(
              new DispatchReply.Refused(
                  RefusalReason.PREDECESSOR_MISSING,
                  0,
                  0,
                  "this request follows '"
                      + missingIds.getFirst()
                      + "', which had no outcome in time; submit that one, and then this one again"));
    }
    return !missingIds.isEmpty();
  }

  private Cost processItem(QueuedSubmission item, Optional<String> passedId, long timeMillis) {
    ready.removeItem(item);
    boolean isInFlood = floods.isInFlood(item);
    Submit submission = item.getSubmission();
    // A ready predecessor gets no entry if its own precondition fails.
    if (!processor.hasEntry(item.getId())
        && (!item.checkPrecondition()
            || processor.refuseIfFarAhead(item, timeMillis)
            || refuseIfPredecessorIsMissing(item))) {
      return Cost.ZERO;
    }
    Set<String> passedIds = submission.isStop() ? collectMissingIds(submission) : new TreeSet<>();
    passedId.ifPresent(passedIds::add);
    Cost cost = processor.processSubmission(item, passedIds, timeMillis);
    budget.recordDecision(cost.setpointCount());
    if (isInFlood) {
      long nowNanos = log.getMonotonicNanos();
      floods.recordDecision(
          cost.setpointCount(),
          item.isBooking(timeMillis),
          nowNanos - cost.elapsedNanos(),
          nowNanos);
    }
    if (!processor.hasEntry(item.getId()) && unknownOutcomeIds.add(item.getId())) {
      log.schedule(
          Submit.MAX_AFTER_TIMEOUT_MILLIS * 1_000_000L,
          () -> unknownOutcomeIds.remove(item.getId()));
    }
    return cost;
  }

  private void processItems() {
    processItems(Integer.MAX_VALUE);
  }

  private void processItems(int maxItemCount) {
    if (isTimeSliceScheduled || isBatchOpen) {
      return;
    }

    int itemCount = 0;
    while (!ready.isEmpty()
        && itemCount++ < maxItemCount
        && !timeSlice.isExhausted()
        && log.canUseReserve()) {
      long timeMillis = log.getTimeMillis();
      QueuedSubmission item =
          ready.findNextItem(other -> isDividing && other.isBooking(timeMillis)).orElse(null);
      if (item == null) {
        return;
      }
      if (fleetChanges.delaysSubmission(item.getSubmission(), timeMillis)) {
        fleetChanges.startDueChanges();
        isTimeSliceScheduled = true;
        scheduleTimeSliceAfter(RETRY_DELAY_NANOS);
        return;
      }
      Optional<Cost> snapshotCost = processor.startDivision(item, timeMillis, this::finishDivision);
      isDividing |= snapshotCost.isPresent();
      timeSlice.addCost(
          snapshotCost.orElseGet(() -> processItem(item, Optional.empty(), timeMillis)));
    }
    if (!ready.isEmpty() || timeSlice.isExhausted()) {
      isTimeSliceScheduled = true;
      log.awaitApplied(
          Math.max(budget.takeAwaitedIndex(), log.getCommitIndex() - MAX_APPLY_LAG_ENTRIES),
          timeSliceScheduler);
    }
    if (batchCompletion != null && ready.isEmpty()) {
      batchCompletion.run();
      batchCompletion = null;
    }
  }

  private void finishDivision() {
    isDividing = false;
    processItems();
  }

  private void scheduleTimeSlice() {
    scheduleTimeSliceAfter(
        log.canUseReserve() ? MIN_PAUSE_NANOS + timeSlice.getPauseNanos() : RETRY_DELAY_NANOS);
  }

  private void scheduleTimeSliceAfter(long delayNanos) {
    timeSliceDueNanos = log.getMonotonicNanos() + delayNanos;
    log.schedule(delayNanos, timeSliceStarter);
  }

  private void startTimeSlice() {
    isTimeSliceScheduled = false;
    timeSlice = new TimeSlice(log.getMonotonicNanos() - timeSliceDueNanos);
    if (log.canUseReserve()) {
      ready.interleaveCallers();
    }
    processItems();
  }
}
