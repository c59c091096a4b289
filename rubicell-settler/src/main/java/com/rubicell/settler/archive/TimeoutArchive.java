package com.rubicell.settler.archive;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Limits the time of each call to an archive. A call into a hung mount cannot be interrupted, so
 * each runs on another thread. After a timeout, calls fail at once until a probe is answered in
 * time.
 */
public final class TimeoutArchive implements Archive {
  private static final int MAX_THREAD_COUNT = 256;

  /**
   * Each this many blocked threads double a probe's timeout. Calls into a detached mount may never
   * return, and a thread must remain to find its replacement.
   */
  private static final int THREADS_PER_PROBE_BACKOFF = 16;

  private static final int MAX_READ_BYTES = 256 << 10;

  /** An upload gets the timeout once more for each this many bytes. */
  private static final long BYTES_PER_TIMEOUT = 2 << 20;

  private final Archive archive;
  private final Duration timeout;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("archive-io").factory());
  private CompletableFuture<?> probe = CompletableFuture.allOf();

  public TimeoutArchive(Archive archive, Duration timeout) {
    this.archive = archive;
    this.timeout = timeout;
  }

  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    return executeCall(() -> archive.openFile(path), 0).map(TimeoutStream::new);
  }

  @Override
  public List<String> listNames(String directory, String afterName) throws IOException {
    return executeCall(() -> archive.listNames(directory, afterName), 0);
  }

  @Override
  public void uploadFile(String path, Path source) throws IOException {
    executeCall(
        () -> {
          archive.uploadFile(path, source);
          return path;
        },
        Files.size(source));
  }

  @Override
  public boolean createFile(String path, byte[] content) throws IOException {
    return executeCall(() -> archive.createFile(path, content), content.length);
  }

  @Override
  public String toString() {
    return archive.toString();
  }

  private <T> T executeCall(Callable<T> call, long uploadBytes) throws IOException {
    requireResponsive();
    try {
      return submitCall(call, timeout.multipliedBy(1 + uploadBytes / BYTES_PER_TIMEOUT)).get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + archive);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TimeoutException) {
        startProbe();
        throw createTimeoutError();
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  private <T> CompletableFuture<T> submitCall(Callable<T> call, Duration callTimeout) {
    var result = new CompletableFuture<T>();
    try {
      executor.execute(() -> runCall(call, result));
    } catch (RejectedExecutionException _) {
      result.completeExceptionally(new TimeoutException());
    }
    return result.orTimeout(callTimeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private static <T> void runCall(Callable<T> call, CompletableFuture<T> result) {
    try {
      T value = call.call();
      if (!result.complete(value)
          && value instanceof Optional<?> content
          && content.orElse(null) instanceof Closeable unusedStream) {
        unusedStream.close();
      }
    } catch (Exception e) {
      result.completeExceptionally(e);
    }
  }

  private synchronized void requireResponsive() throws IOException {
    if (!probe.isDone()
        || (probe.isCompletedExceptionally() && probe.exceptionNow() instanceof TimeoutException)) {
      startProbe();
      throw createTimeoutError();
    }
  }

  private synchronized void startProbe() {
    if (probe.isDone()) {
      probe =
          submitCall(
              () -> archive.hasFile(UnreadableObjects.ABSENT_PATH),
              timeout.multipliedBy(1L << (executor.getActiveCount() / THREADS_PER_PROBE_BACKOFF)));
    }
  }

  private IOException createTimeoutError() {
    return new IOException(archive + " did not answer within " + timeout.toSeconds() + " s");
  }

  private final class TimeoutStream extends InputStream {
    private final InputStream input;

    TimeoutStream(InputStream input) {
      this.input = input;
    }

    @Override
    public int read() throws IOException {
      return executeCall(input::read, 0);
    }

    /** A read that has timed out may still complete, so it must not have the caller's array. */
    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
      byte[] buffer = new byte[Math.min(length, MAX_READ_BYTES)];
      int byteCount = executeCall(() -> input.readNBytes(buffer, 0, buffer.length), 0);
      System.arraycopy(buffer, 0, destination, offset, byteCount);
      return byteCount == 0 && length > 0 ? -1 : byteCount;
    }

    @Override
    public void close() {
      var _ =
          submitCall(
              () -> {
                input.close();
                return input;
              },
              timeout);
    }
  }
}
