package com.rubicell.client.statement;

import com.rubicell.model.statement.BundleListing.FileReference;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpTimeoutException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Returns the consecutive ranges of one file, of which the next few are already requested. */
final class RangeFetcher implements AutoCloseable {
  private static final int MIN_REQUEST_BYTES = 64 << 10;
  private static final int MAX_PENDING_COUNT = 3;

  private record PendingRange(int length, Future<byte[]> bytes) {}

  private final BundleDownloader.RangeReader reader;
  private final FileReference file;
  private final AtomicInteger requestBytes;
  private final Queue<PendingRange> pendingRanges = new ArrayDeque<>();
  private long offset;
  private long nextRequestOffset;

  /** {@code requestBytes} is shared by all files, and falls after a timeout. */
  RangeFetcher(
      BundleDownloader.RangeReader reader,
      FileReference file,
      long offset,
      AtomicInteger requestBytes) {
    this.reader = reader;
    this.file = file;
    this.requestBytes = requestBytes;
    this.offset = offset;
    nextRequestOffset = offset;
  }

  boolean hasNextRange() {
    return offset < file.sizeBytes();
  }

  byte[] takeRange() throws IOException {
    while (true) {
      // The first answer shows that the link is fast enough for a range, before several share it.
      requestRanges(1);
      int length = pendingRanges.element().length();
      try {
        byte[] bytes = awaitBytes(pendingRanges.element());
        pendingRanges.remove();
        offset += length;
        requestRanges(requestBytes.get() == BundleDownloader.REQUEST_BYTES ? MAX_PENDING_COUNT : 1);
        return bytes;
      } catch (HttpTimeoutException e) {
        if (length <= MIN_REQUEST_BYTES) {
          throw e;
        }
        requestBytes.set(Math.max(MIN_REQUEST_BYTES, length / 8));
        close();
      }
    }
  }

  /** Cancels the pending requests. */
  @Override
  public void close() {
    pendingRanges.forEach(range -> range.bytes().cancel(true));
    pendingRanges.clear();
    nextRequestOffset = offset;
  }

  private void requestRanges(int pendingCount) {
    while (pendingRanges.size() < pendingCount && nextRequestOffset < file.sizeBytes()) {
      long start = nextRequestOffset;
      int length = (int) Math.min(requestBytes.get(), file.sizeBytes() - start);
      var task = new FutureTask<>(() -> reader.readRange(file.source(), start, length));
      Thread.startVirtualThread(task);
      pendingRanges.add(new PendingRange(length, task));
      nextRequestOffset += length;
    }
  }

  private byte[] awaitBytes(PendingRange range) throws IOException {
    try {
      byte[] bytes = range.bytes().get();
      if (bytes.length != range.length()) {
        throw new IOException(
            "expected %s bytes of %s at offset %s, but received %s"
                .formatted(range.length(), file.path(), offset, bytes.length));
      }
      return bytes;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while downloading " + file.path());
    }
  }
}
