package com.rubicell.api;

import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A response body for a thread that may block. Each write waits until the socket has taken it, so a
 * slow client holds one buffer. For a HEAD request the first write fails, which stops the producer.
 */
public final class BlockingResponseStream extends OutputStream {
  private static final long WRITE_TIMEOUT_SECONDS = 60;

  /** Limits how long one write occupies the HTTP thread, which also answers instructions. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final HttpServerResponse response;
  private final Context context;
  private final boolean isHead;
  private boolean isStarted;

  /** Must be called on the HTTP thread. */
  public BlockingResponseStream(ApiRequest request) {
    this.response = request.getRouting().response();
    this.isHead = ApiRequest.isHead(request.getRouting());
    this.context = request.getRouting().vertx().getOrCreateContext();
  }

  /** {@code headerWriter} must set the content length or enable chunked encoding. */
  public void startResponse(String contentType, Consumer<HttpServerResponse> headerWriter) {
    isStarted = true;
    context.runOnContext(
        _ ->
            headerWriter.accept(
                response
                    .putHeader("content-type", contentType)
                    .putHeader("x-content-type-options", "nosniff")));
  }

  public boolean isStarted() {
    return isStarted;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (isHead) {
      throw new IOException("the response to HEAD has no body");
    }
    for (int start = offset; start < offset + length; start += MAX_WRITE_BYTES) {
      // The array is not copied, since the write has ended when this method returns.
      Buffer buffer =
          BufferInternal.buffer(
              Unpooled.wrappedBuffer(
                  bytes, start, Math.min(MAX_WRITE_BYTES, offset + length - start)));
      awaitOperation(() -> response.write(buffer));
    }
  }

  public void endResponse() throws IOException {
    awaitOperation(response::end);
  }

  /** Resets a response with a body, so that the client cannot take it for a complete one. */
  public void abortResponse() {
    context.runOnContext(
        _ -> {
          if (isHead) {
            response.end();
          } else {
            response.reset();
          }
        });
  }

  private void awaitOperation(Supplier<Future<Void>> operation) throws IOException {
    try {
      CompletableFuture.supplyAsync(operation, task -> context.runOnContext(_ -> task.run()))
          .thenCompose(Future::toCompletionStage)
          .get(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the client stopped reading the response", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while writing the response");
    }
  }
}
