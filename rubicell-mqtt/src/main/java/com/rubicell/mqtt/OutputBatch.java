package com.rubicell.mqtt;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** As {@link InputBatch}, for output: all streams encrypt, and then all make their system calls. */
final class OutputBatch {
  private static final int MAX_WRITE_COUNT = InputBatch.MAX_STREAM_COUNT;
  private static final int PLAINTEXT_BYTES = 64 * 1024;

  /** Exceeds the header, padding and tag of a record in each cipher suite. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 256;

  private static final int WIRE_BYTES =
      PLAINTEXT_BYTES
          + (MAX_WRITE_COUNT + PLAINTEXT_BYTES / TlsSession.MAX_RECORD_BYTES)
              * MAX_RECORD_OVERHEAD_BYTES;

  /** Holds the plaintext, and then its records. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(PLAINTEXT_BYTES + WIRE_BYTES);

  private final long bufferAddress = MemorySegment.ofBuffer(buffer).address();
  private final EpollStream[] streams = new EpollStream[MAX_WRITE_COUNT];
  private final int[] offsets = new int[MAX_WRITE_COUNT];
  private final int[] lengths = new int[MAX_WRITE_COUNT];
  private final TlsPrefetcher tlsPrefetcher = new TlsPrefetcher(/* isOutput= */ true);
  private int writeCount;
  private int plaintextLength;
  private boolean isCorked;

  void setCorked(boolean isRequested) {
    isCorked = isRequested;
    sendWrites();
  }

  void addWrite(EpollStream stream, byte[] bytes, int length) {
    for (int offset = 0; offset < length; offset += PLAINTEXT_BYTES) {
      int byteCount = Math.min(length - offset, PLAINTEXT_BYTES);
      if (writeCount == MAX_WRITE_COUNT || plaintextLength + byteCount > PLAINTEXT_BYTES) {
        sendWrites();
      }
      buffer.put(plaintextLength, bytes, offset, byteCount);
      streams[writeCount] = stream;
      offsets[writeCount] = plaintextLength;
      lengths[writeCount++] = byteCount;
      plaintextLength += byteCount;
    }
    if (!isCorked) {
      sendWrites();
    }
  }

  /** Sends all writes, and then the close_notify alert of {@code stream} if it has TLS. */
  void sendCloseAlert(EpollStream stream) {
    sendWrites();
    TlsSession tls = stream.findTlsSession();
    if (tls != null) {
      stream.writeSocket(buffer, bufferAddress, 0, tls.writeCloseAlert(bufferAddress, WIRE_BYTES));
    }
  }

  private void sendWrites() {
    int count = writeCount;
    writeCount = 0;
    plaintextLength = 0;
    for (int index = 0; index < count; index++) {
      tlsPrefetcher.addSession(streams[index].findTlsSession());
    }
    tlsPrefetcher.prefetchSessions();
    int offset = PLAINTEXT_BYTES;
    for (int index = 0; index < count; index++) {
      if (streams[index].findTlsSession() != null) {
        lengths[index] =
            streams[index].encryptOutput(
                bufferAddress + offsets[index],
                lengths[index],
                bufferAddress + offset,
                buffer.capacity() - offset);
        offsets[index] = offset;
        offset += lengths[index];
      }
    }
    for (int index = 0; index < count; index++) {
      streams[index].writeSocket(buffer, bufferAddress, offsets[index], lengths[index]);
    }
  }
}
