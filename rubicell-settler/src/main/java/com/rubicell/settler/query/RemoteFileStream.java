package com.rubicell.settler.query;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongFunction;

/**
 * Reads a published file in chunks, of which the next few are already requested. The file is
 * immutable, so any settler may serve a chunk.
 */
public final class RemoteFileStream extends InputStream {
  /** Keeps the settler, the link and the reader busy at the same time. */
  static final int READ_AHEAD_CHUNK_COUNT = 2;

  /** A chunk that has been requested. */
  @FunctionalInterface
  interface PendingChunk {
    /** Returns empty if the file is not published. */
    Optional<SettlerAnswer.Chunk> awaitChunk() throws IOException;
  }

  private final LongFunction<PendingChunk> chunkRequester;
  private final Queue<PendingChunk> pendingChunks = new ArrayDeque<>();
  private final String path;
  private final long fileSizeBytes;
  private final long endOffset;
  private long offset;
  private long nextRequestOffset;
  private ByteBuffer chunk;

  private RemoteFileStream(
      String path,
      long offset,
      long maxLength,
      LongFunction<PendingChunk> chunkRequester,
      SettlerAnswer.Chunk firstChunk) {
    this.chunkRequester = chunkRequester;
    this.path = path;
    this.fileSizeBytes = firstChunk.fileSizeBytes();
    this.offset = Math.min(offset, fileSizeBytes);
    this.endOffset = this.offset + Math.min(maxLength, fileSizeBytes - this.offset);
    this.nextRequestOffset = this.offset + firstChunk.bytes().length;
    this.chunk = ByteBuffer.wrap(firstChunk.bytes());
    requestChunks();
  }

  /** {@code chunkRequester} receives the offset of a chunk. */
  static Optional<RemoteFileStream> openStream(
      String path, long offset, long maxLength, LongFunction<PendingChunk> chunkRequester)
      throws IOException {
    return chunkRequester
        .apply(offset)
        .awaitChunk()
        .map(first -> new RemoteFileStream(path, offset, maxLength, chunkRequester, first));
  }

  public long getRemainingBytes() {
    return endOffset - offset;
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] destination, int destinationOffset, int length) throws IOException {
    if (getRemainingBytes() == 0) {
      return length == 0 ? 0 : -1;
    }
    awaitChunk();
    int byteCount = Math.clamp(getRemainingBytes(), 0, Math.min(length, chunk.remaining()));
    chunk.get(destination, destinationOffset, byteCount);
    offset += byteCount;
    return byteCount;
  }

  /** Passes each chunk's own array to {@code output}, without a copy. */
  @Override
  public long transferTo(OutputStream output) throws IOException {
    long totalBytes = getRemainingBytes();
    while (getRemainingBytes() > 0) {
      awaitChunk();
      int byteCount = (int) Math.min(getRemainingBytes(), chunk.remaining());
      output.write(chunk.array(), chunk.position(), byteCount);
      chunk.position(chunk.position() + byteCount);
      offset += byteCount;
    }
    return totalBytes;
  }

  private void awaitChunk() throws IOException {
    if (!chunk.hasRemaining()) {
      long expectedLength = Math.min(SettlerQuery.MAX_CHUNK_BYTES, fileSizeBytes - offset);
      chunk =
          ByteBuffer.wrap(
              pendingChunks
                  .element()
                  .awaitChunk()
                  .filter(
                      next ->
                          next.fileSizeBytes() == fileSizeBytes
                              && next.bytes().length == expectedLength)
                  .orElseThrow(
                      () -> new IOException(path + " became unavailable at offset " + offset))
                  .bytes());
      pendingChunks.remove();
      requestChunks();
    }
  }

  private void requestChunks() {
    while (pendingChunks.size() < READ_AHEAD_CHUNK_COUNT && nextRequestOffset < endOffset) {
      pendingChunks.add(chunkRequester.apply(nextRequestOffset));
      nextRequestOffset += SettlerQuery.MAX_CHUNK_BYTES;
    }
  }
}
