package com.rubicell.verifier.replay;

import com.rubicell.settlement.period.ParallelMapper;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs independent tasks in parallel. It keeps no idle threads. */
public record WorkerPool(int threadCount) implements ParallelMapper {
  /** Fewer rows take less time than a new thread waits for a CPU on a busy machine. */
  private static final long MIN_PARALLEL_ROW_COUNT = 10_000;

  public WorkerPool {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be at least 1, but was " + threadCount);
    }
  }

  /** Returns the pool for a task over {@code rowCount} batteries or lines. */
  WorkerPool selectPool(long rowCount) {
    return rowCount < MIN_PARALLEL_ROW_COUNT ? new WorkerPool(1) : this;
  }

  @Override
  public <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> task) {
    var results = new ArrayList<R>();
    streamInParallel(inputs, inputs.size(), task, results::add);
    return results;
  }

  /**
   * Passes the results to {@code consumer} on the calling thread, in input order, while at most
   * {@code maxPendingCount} later ones are computed or wait.
   */
  <T, R> void streamInParallel(
      List<T> inputs, int maxPendingCount, Function<T, R> task, Consumer<R> consumer) {
    if (threadCount == 1 || inputs.size() <= 1) {
      inputs.forEach(input -> consumer.accept(task.apply(input)));
      return;
    }
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("replay-", 0).factory())) {
      var pending = new ArrayDeque<CompletableFuture<R>>();
      for (T input : inputs) {
        pending.add(CompletableFuture.supplyAsync(() -> task.apply(input), executor));
        if (pending.size() > maxPendingCount) {
          consumer.accept(joinTask(pending.remove()));
        }
      }
      while (!pending.isEmpty()) {
        consumer.accept(joinTask(pending.remove()));
      }
    }
  }

  @Override
  public <R> Supplier<R> startTask(Supplier<R> task) {

    CompletableFuture<R> future =
        CompletableFuture.supplyAsync(
            task,
            threadCount == 1
                ? Runnable::run
                : Thread.ofPlatform().daemon().name("replay-task")::start);
    return () -> joinTask(future);
  }

  private static <R> R joinTask(CompletableFuture<R> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
