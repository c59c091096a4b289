package com.rubicell.dispatch.query;

import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.split.BookingPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Computes a list of results from projections. The node thread only captures their snapshots, in
 * short time slices, and background threads do the rest.
 */
public final class ProjectionJob<T> {
  /** About 0.3 ms of the node thread. */
  private static final long MAX_SLICE_STEP_COUNT = 5_000;

  /** The least that a snapshot costs, in steps of about 60 ns. */
  private static final long MIN_ITEM_STEP_COUNT = 50;

  /** Leaves the node thread four fifths of its time. */
  private static final long PAUSE_NANOS_PER_STEP = 240;

  private final LeaderLog log;
  private final Supplier<BookingPlanner> plannerSource;
  private final int itemCount;
  private final int maxThreadCount;
  private final SnapshotSource<T> source;
  private final ResultHandler<T> resultHandler;
  private final List<List<T>> resultsBySlice = new ArrayList<>();
  private int capturedCount;
  private int runningCount;
  private boolean isPausing;
  private long stepCount;
  private long captureStepCount;

  /** Runs on the node thread, and returns the task for a background thread. */
  @FunctionalInterface
  public interface SnapshotSource<T> {
    Supplier<T> captureItem(BookingPlanner planner, int itemIndex);
  }

  /** Runs on the node thread. {@code stepCount} is the work of all threads. */
  @FunctionalInterface
  public interface ResultHandler<T> {
    void handleResults(List<T> results, long stepCount);
  }

  /** Each time slice has its own planner, so items may see different journal times. */
  public ProjectionJob(
      LeaderLog log,
      Supplier<BookingPlanner> plannerSource,
      int itemCount,
      int maxThreadCount,
      SnapshotSource<T> source,
      ResultHandler<T> resultHandler) {
    this.log = log;
    this.plannerSource = plannerSource;
    this.itemCount = itemCount;
    this.maxThreadCount = maxThreadCount;
    this.source = source;
    this.resultHandler = resultHandler;
  }

  public void start() {
    advance();
  }

  /** Returns the node thread's part of the work. */
  long getCaptureStepCount() {
    return captureStepCount;
  }

  private void advance() {
    if (capturedCount < itemCount && !isPausing && runningCount < maxThreadCount) {
      startSlice();
    } else if (capturedCount == itemCount && runningCount == 0) {
      resultHandler.handleResults(
          resultsBySlice.stream().flatMap(List::stream).toList(), stepCount);
    }
  }

  private void startSlice() {
    BookingPlanner planner = plannerSource.get();
    List<Supplier<T>> tasks = new ArrayList<>();
    long sliceStepCount = 0;
    // Further items of a large region share its first projection, which the next slice would
    // repeat.
    long firstStepCount = 0;
    while (capturedCount < itemCount && sliceStepCount - firstStepCount < MAX_SLICE_STEP_COUNT) {
      tasks.add(source.captureItem(planner, capturedCount++));
      sliceStepCount = planner.countSteps() + MIN_ITEM_STEP_COUNT * tasks.size();
      firstStepCount = tasks.size() == 1 ? sliceStepCount : firstStepCount;
    }
    captureStepCount += sliceStepCount;
    int sliceIndex = resultsBySlice.size();
    resultsBySlice.add(List.of());
    runningCount++;
    log.computeInBackground(
        () -> tasks.stream().map(Supplier::get).toList(),
        results -> {
          resultsBySlice.set(sliceIndex, results);
          stepCount += planner.countSteps();
          runningCount--;
          advance();
        });
    if (capturedCount < itemCount) {
      isPausing = true;
      log.schedule(
          sliceStepCount * PAUSE_NANOS_PER_STEP,
          () -> {
            isPausing = false;
            advance();
          });
    }
  }
}
