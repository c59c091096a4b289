package com.rubicell.loadtest.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Tasks that each run on their own thread. Closing the group interrupts those still running. */
final class TaskGroup<T> implements AutoCloseable {
  private final List<FutureTask<T>> tasks = new ArrayList<>();

  void startTask(Callable<T> callable) {
    tasks.add(new FutureTask<>(callable));
    Thread.ofPlatform().daemon().start(tasks.getLast());
  }

  /** Returns the results in order of start, or throws the first failure. */
  List<T> waitForResults() throws IOException, InterruptedException {
    List<T> results = new ArrayList<>();
    for (FutureTask<T> task : tasks) {
      try {
        results.add(task.get());
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException cause) {
          throw cause;
        }
        throw new IllegalStateException(e);
      }
    }
    return results;
  }

  @Override
  public void close() {
    tasks.forEach(task -> task.cancel(true));
  }
}
