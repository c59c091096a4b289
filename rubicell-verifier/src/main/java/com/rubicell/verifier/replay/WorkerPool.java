package com.rubicell.verifier.replay;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs independent tasks in parallel. It keeps no idle threads. */
record WorkerPool(int threadCount) {
  /** Below this size, a chunk's own totals cost more to allocate and merge than it saves. */
  private static final long MIN_CHUNK_BYTES = 1 << 20;

  WorkerPool {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be at least 1, but was " + threadCount);
    }
  }

  long computeChunkBytes(long totalBytes) {
    return Math.max(MIN_CHUNK_BYTES, Math.ceilDiv(totalBytes, threadCount));
  }

  /** Returns the results in input order. Of several failures it throws the first in that order. */
  <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> task) {
    if (threadCount == 1 || inputs.size() <= 1) {
      return inputs.stream().map(task).toList();
    }
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("replay-", 0).factory())) {
      List<CompletableFuture<R>> futures =
          inputs.stream()
              .map(input -> CompletableFuture.supplyAsync(() -> task.apply(input), executor))
              .toList();
      return futures.stream().map(WorkerPool::joinTask).toList();
    }
  }

  /** Starts a task that only reads. The returned supplier, called once, waits for its result. */
  <R> Supplier<R> startTask(Supplier<R> task) {
    if (threadCount == 1) {
      return task;
    }
    CompletableFuture<R> future =
        CompletableFuture.supplyAsync(
            task, Thread.ofPlatform().daemon().name("replay-task")::start);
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
