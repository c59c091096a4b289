package com.rubicell.settler.query;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Reads a published file chunk by chunk. The file is immutable, so any settler may serve a chunk.
 */
public final class RemoteFileStream extends InputStream {
  private final SettlerClient client;
  private final String path;
  private final long fileSizeBytes;
  private long offset;
  private ByteBuffer chunk;

  RemoteFileStream(SettlerClient client, String path, long offset, SettlerAnswer.Chunk firstChunk) {
    this.client = client;
    this.path = path;
    this.offset = offset;
    this.fileSizeBytes = firstChunk.fileSizeBytes();
    this.chunk = ByteBuffer.wrap(firstChunk.bytes());
  }

  public long getRemainingBytes() {
    return Math.max(0, fileSizeBytes - offset);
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
    if (!chunk.hasRemaining()) {
      chunk =
          ByteBuffer.wrap(
              client
                  .readChunk(path, offset)
                  .filter(next -> next.fileSizeBytes() == fileSizeBytes)
                  .orElseThrow(
                      () -> new IOException(path + " became unavailable at offset " + offset))
                  .bytes());
    }
    int byteCount = Math.min(length, chunk.remaining());
    chunk.get(destination, destinationOffset, byteCount);
    offset += byteCount;
    return byteCount;
  }
}
