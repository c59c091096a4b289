package com.rubicell.mqtt;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Takes the input of several streams through each stage together: the system calls, decryption, and
 * the receivers. One stream at a time, each stage would evict the code of the next from the CPU's
 * caches, and no cache misses would overlap. See {@code journal/gateway-cost.md}.
 */
final class InputBatch {
  static final int MAX_STREAM_COUNT = 64;
  private static final int MAX_READ_BYTES = 64 * 1024;

  /** Ends a batch, so that it takes about as long with hubs as with single batteries. */
  private static final int FULL_BATCH_BYTES = 16 * 1024;

  private static final int WIRE_BYTES = FULL_BATCH_BYTES + MAX_READ_BYTES;

  /** Each session may complete a record that it has kept from earlier input. */
  private static final int PLAINTEXT_BYTES =
      WIRE_BYTES + MAX_STREAM_COUNT * TlsSession.MAX_RECORD_BYTES;

  /** Holds the bytes of the sockets, and then their plaintext. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(WIRE_BYTES + PLAINTEXT_BYTES);

  private final long bufferAddress = MemorySegment.ofBuffer(buffer).address();
  private final byte[] received = new byte[MAX_READ_BYTES + TlsSession.MAX_RECORD_BYTES];
  private final EpollStream[] streams = new EpollStream[MAX_STREAM_COUNT];
  private final int[] offsets = new int[MAX_STREAM_COUNT];
  private final int[] lengths = new int[MAX_STREAM_COUNT];
  private final TlsPrefetcher tlsPrefetcher = new TlsPrefetcher(/* isOutput= */ false);
  private int streamCount;
  private int wireLength;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the prefetches.
  private long prefetchSum;

  boolean isFull() {
    return streamCount == MAX_STREAM_COUNT || wireLength >= FULL_BATCH_BYTES;
  }

  /** Returns whether the socket may have more input, in which case this batch is full. */
  boolean readStream(EpollStream stream, int eventMask) {
    int length = stream.readSocket(eventMask, bufferAddress + wireLength, MAX_READ_BYTES);
    if (length > 0) {
      streams[streamCount] = stream;
      offsets[streamCount] = wireLength;
      lengths[streamCount++] = length;
      wireLength += length;
    }
    return length == MAX_READ_BYTES;
  }

  /** Passes what has been read to the receivers, and empties this batch. */
  void deliverInput() {
    int count = streamCount;
    streamCount = 0;
    wireLength = 0;
    decryptInput(count);
    long sum = 0;
    for (int depth = 0; depth < ByteStream.Receiver.PREFETCH_DEPTH_COUNT; depth++) {
      for (int index = 0; index < count; index++) {
        sum += streams[index].getReceiver().prefetchInputState(depth);
      }
    }
    prefetchSum = sum;
    for (int index = 0; index < count; index++) {
      buffer.get(offsets[index], received, 0, lengths[index]);
      streams[index].deliverInput(received, lengths[index]);
    }
  }

  private void decryptInput(int count) {
    for (int index = 0; index < count; index++) {
      tlsPrefetcher.addSession(streams[index].findTlsSession());
    }
    tlsPrefetcher.prefetchSessions();
    int offset = WIRE_BYTES;
    for (int index = 0; index < count; index++) {
      if (streams[index].findTlsSession() != null) {
        lengths[index] =
            streams[index].decryptInput(
                bufferAddress + offsets[index], lengths[index], bufferAddress + offset);
        offsets[index] = offset;
        offset += lengths[index];
      }
    }
  }
}
