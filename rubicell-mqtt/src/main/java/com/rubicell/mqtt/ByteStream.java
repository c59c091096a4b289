package com.rubicell.mqtt;

/** An established connection, as plaintext bytes. Use it only on its event loop. */
public interface ByteStream {
  /**
   * Returns an upper bound of the time for which received bytes have waited for the calling event
   * loop. It is 0 without epoll.
   */
  static long getInputLagMillis() {
    return StreamPoller.getCurrentLagNanos() / 1_000_000;
  }

  /** As {@link #getInputLagMillis}, but it falls to 0 while no input arrives. */
  static long getQueueLagMillis() {
    return StreamPoller.getQueueLagNanos() / 1_000_000;
  }

  /** Returns how often the calling event loop has attended to a ready socket. */
  static long getVisitCount() {
    return StreamPoller.getVisitCount();
  }

  /** Sets whether input must be read at once. Otherwise a busy event loop reads larger batches. */
  static void setInputUrgent(boolean isUrgent) {
    StreamPoller.setUrgent(isUrgent);
  }

  /**
   * While corked, the calling event loop's streams collect their writes, to send them in a batch.
   */
  static void setOutputCorked(boolean isCorked) {
    StreamPoller.setCorked(isCorked);
  }

  /** Receives a stream's input. */
  interface Receiver {
    int PREFETCH_DEPTH_COUNT = 4;

    /** {@code bytes} is valid only during the call. An exception goes to {@link #handleFailure}. */
    void receiveBytes(byte[] bytes, int length);

    /**
     * Reads a field of each cache line that {@link #receiveBytes} will need, and returns their sum.
     * It is called with each {@code depth} in turn, for the objects that are that many references
     * away.
     *
     * <p>With thousands of connections each of those lines is a cache miss. The CPU overlaps the
     * misses of a loop that does only this, but not those of a system call's or a handler's code.
     * The caller must store the sum, or the compiler removes the reads. See {@code
     * journal/gateway-cost.md}.
     */
    default long prefetchInputState(int depth) {
      return 0;
    }

    /** Must close the stream. */
    void handleFailure(Throwable cause);

    /**
     * Called once, and never from within {@link ByteStream#sendBytes} or {@link ByteStream#close}.
     */
    void handleStreamClosed();
  }

  /** Call it once, in the task that supplied the stream. */
  void startReceiving(Receiver receiver);

  /** Sends at once what the socket takes, and copies the rest. Does nothing on a closed stream. */
  void sendBytes(byte[] bytes, int length);

  /**
   * Asks TCP to acknowledge the next input in the segment of its answer, where the platform allows.
   * Linux reverts this after any input that gets no answer.
   */
  default void delayAcknowledgements() {}

  /**
   * Stops or resumes reading, where {@link #getInputLagMillis} is measured. That lag leaves a
   * suspended stream out.
   */
  default void setInputSuspended(boolean isSuspended) {}

  /** Returns the bytes that the socket has not taken yet. */
  long getUnsentByteCount();

  /** Closes the connection and discards unsent bytes. */
  void close();
}
