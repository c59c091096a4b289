package com.rubicell.mqtt;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The epoll set of one event loop's {@link EpollStream}s. It is nested in the loop's own set, where
 * it counts as one socket, so the loop's other sockets never wait for more than one batch.
 *
 * <p>Waking a thread costs the sender as much as the packet. So above 1,000 events a second, or
 * 4,000 while input is urgent, the set stops waking the loop and is polled by a timer, as a network
 * driver does. See {@code journal/gateway-io.md}.
 */
final class StreamPoller implements EpollIoHandle {
  private static final int MAX_BATCH_EVENT_COUNT = InputBatch.MAX_STREAM_COUNT;

  /** One hub's input can take as long as a whole batch of single batteries. */
  private static final long MAX_TURN_NANOS = 700_000;

  /** Far behind, the tasks between two turns would otherwise leave input a tenth of the time. */
  private static final long MAX_LAGGING_TURN_NANOS = 4_000_000;

  private static final long MAX_EVENT_INTERVAL_NANOS = 1_000_000;

  /** Urgent input is polled more often, so polling needs this many times the rate of events. */
  private static final int URGENT_RATE_FACTOR = 4;

  /** A burst must have about 16 events before polling starts. */
  private static final long POLLING_LEVEL_NANOS = 16 * MAX_EVENT_INTERVAL_NANOS;

  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** While no input is urgent. A larger batch overlaps more cache misses, and shares a wake-up. */
  private static final long BATCHING_POLL_INTERVAL_NANOS = 5_000_000;

  private static final long YIELD_INTERVAL_NANOS = 1_000_000;

  /**
   * From this lag on, a socket is read until it is empty. With one read in each pass, the input of
   * large hubs would pile up while the passes stayed short.
   */
  private static final long MIN_DRAINING_LAG_NANOS = 50_000_000;

  /** Covers four seconds of the largest hub's reports. */
  private static final int MAX_EVENT_READ_COUNT = 64;

  /** A loop that is this far behind needs its whole share of the CPU. */
  private static final long MAX_YIELDING_LAG_NANOS = 500_000_000;

  /** This many writes between two polls are a full slice, so more are likely to follow. */
  private static final int MIN_BUSY_WRITE_COUNT = 24;

  private static final int EVENT_BYTES = Native.sizeofEpollEvent();
  private static final int DESCRIPTOR_OFFSET = Native.offsetofEpollData();
  private static final MethodHandle EPOLL_WAIT = linkEpollWait();
  private static final FastThreadLocal<StreamPoller> POLLERS = new FastThreadLocal<>();

  final OutputBatch output = new OutputBatch();

  private final InputBatch input = new InputBatch();
  private final IoEventLoop eventLoop;
  private final FileDescriptor epoll = Native.newEpollCreate();
  private final ByteBuffer events =
      ByteBuffer.allocateDirect(MAX_BATCH_EVENT_COUNT * EVENT_BYTES).order(ByteOrder.nativeOrder());
  private final long eventsAddress = MemorySegment.ofBuffer(events).address();
  private final IoRegistration registration;
  private @Nullable EpollStream[] streamsByDescriptor = new EpollStream[0];

  /** A leaky bucket: each event adds {@link #MAX_EVENT_INTERVAL_NANOS}, and time drains it. */
  private long levelNanos;

  private long lastPollNanos = System.nanoTime();
  private int eventCount;
  private int nextEventIndex;
  private int eventReadCount;

  /** Whether a read of this batch has filled its buffer, as a large hub's does. */
  private boolean hasUnreadInput;

  private long visitCount;
  private int writeCount;
  private long nextYieldNanos = lastPollNanos;
  private boolean isPolling;
  private boolean isUrgent = true;
  private @Nullable Future<?> nextPoll;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the prefetches.
  private long prefetchSum;

  private int streamCount;
  private int suspendedCount;

  /** Every stream that had input at this time has since been read. */
  private long drainedNanos = lastPollNanos;

  // The kernel returns ready sockets in rotation, so a pass has at most one event for each stream.
  private long passStartNanos;
  private int passEventCount;
  private long batchStartNanos;

  private StreamPoller(IoEventLoop eventLoop) {
    this.eventLoop = eventLoop;
    // On the loop's own thread, registration completes before it returns.
    registration = eventLoop.register(this).syncUninterruptibly().getNow();
    registration.submit(EpollIoOps.EPOLLIN);
  }

  /** Returns the poller of {@code eventLoop}. Call it on that loop. */
  static StreamPoller getPoller(IoEventLoop eventLoop) {
    if (!POLLERS.isSet()) {
      POLLERS.set(new StreamPoller(eventLoop));
    }
    return POLLERS.get();
  }

  /** Returns an upper bound of the time for which input has waited on the calling thread. */
  static long getCurrentLagNanos() {
    StreamPoller poller = POLLERS.getIfExists();
    return poller == null ? 0 : poller.lastPollNanos - poller.drainedNanos;
  }

  /** Returns the current lag less the time since the last poll. */
  static long getQueueLagNanos() {
    StreamPoller poller = POLLERS.getIfExists();
    return poller == null
        ? 0
        : Math.max(0, getCurrentLagNanos() - (System.nanoTime() - poller.lastPollNanos));
  }

  static void setUrgent(boolean isUrgent) {
    StreamPoller poller = POLLERS.getIfExists();
    if (poller != null && poller.isUrgent != isUrgent) {
      poller.isUrgent = isUrgent;
      if (isUrgent && poller.nextPoll != null && poller.nextPoll.cancel(false)) {
        poller.schedulePoll(0);
      }
    }
  }

  static void setCorked(boolean isCorked) {
    StreamPoller poller = POLLERS.getIfExists();
    if (poller != null) {
      poller.output.setCorked(isCorked);
    }
  }

  static long getVisitCount() {
    StreamPoller poller = POLLERS.getIfExists();
    return poller == null ? 0 : poller.visitCount;
  }

  void addStream(int descriptor, EpollStream stream) throws IOException {
    if (!epoll.isOpen()) {
      throw new ClosedChannelException();
    }
    Native.epollCtlAdd(epoll.intValue(), descriptor, Native.EPOLLIN);
    if (descriptor >= streamsByDescriptor.length) {
      streamsByDescriptor = Arrays.copyOf(streamsByDescriptor, 2 * descriptor + 1);
    }
    streamsByDescriptor[descriptor] = stream;
    streamCount++;
  }

  void setInterest(int descriptor, int eventMask) throws IOException {
    Native.epollCtlMod(epoll.intValue(), descriptor, eventMask);
  }

  void addSuspendedCount(int change) {
    suspendedCount += change;
  }

  /** Does nothing if {@code descriptor} was not added. */
  void removeStream(int descriptor) throws IOException {
    if (descriptor < streamsByDescriptor.length && streamsByDescriptor[descriptor] != null) {
      streamsByDescriptor[descriptor] = null;
      streamCount--;
      Native.epollCtlDel(epoll.intValue(), descriptor);
    }
  }

  void recordWrite() {
    writeCount++;
  }

  @Override
  public FileDescriptor fd() {
    return epoll;
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    if (!isPolling) {
      pollStreams();
    }
  }

  /** Called when the event loop shuts down. */
  @Override
  public void close() throws IOException {
    for (EpollStream stream : streamsByDescriptor) {
      if (stream != null) {
        stream.close();
      }
    }
    epoll.close();
  }

  private void pollStreams() {
    nextPoll = null;
    if (!epoll.isOpen()) {
      return;
    }
    if (nextEventIndex == eventCount) {
      batchStartNanos = System.nanoTime();
      eventCount = readEvents();
      nextEventIndex = 0;
      hasUnreadInput = false;
    }
    int handledCount = handleEvents();

    long nowNanos = System.nanoTime();
    // Events of a polling interval arrived during it, and those of a wake-up at its end.
    long arrivedNanos = handledCount * MAX_EVENT_INTERVAL_NANOS;
    levelNanos =
        Math.clamp(
            levelNanos
                + arrivedNanos
                - (nowNanos - lastPollNanos) * (isUrgent ? URGENT_RATE_FACTOR : 1),
            isPolling ? 0 : Math.min(arrivedNanos, 2 * POLLING_LEVEL_NANOS),
            2 * POLLING_LEVEL_NANOS);
    lastPollNanos = nowNanos;
    if (nextEventIndex == eventCount) {
      recordFinishedBatch();
    }
    if (isPolling != (levelNanos > POLLING_LEVEL_NANOS)) {
      isPolling = !isPolling;
      // With NONE Netty would remove the set, and adding it again visits each of its sockets.
      registration.submit(isPolling ? EpollIoOps.EPOLLERR : EpollIoOps.EPOLLIN);
    }
    boolean hasInput =
        hasUnreadInput || eventCount == MAX_BATCH_EVENT_COUNT || handledCount < eventCount;
    if (isPolling) {
      yieldIfBusy(hasInput, nowNanos);
      schedulePoll(hasInput ? 0 : getPollIntervalNanos());
    }
  }

  private long getPollIntervalNanos() {
    return isUrgent ? POLL_INTERVAL_NANOS : BATCHING_POLL_INTERVAL_NANOS;
  }

  private void schedulePoll(long delayNanos) {
    nextPoll = eventLoop.schedule(this::pollStreams, delayNanos, TimeUnit.NANOSECONDS);
  }

  private @Nullable EpollStream findStream(int eventIndex) {
    return streamsByDescriptor[events.getInt(eventIndex * EVENT_BYTES + DESCRIPTOR_OFFSET)];
  }

  /**
   * Returns the number of events handled. The sockets of any others stay ready for the next turn.
   */
  private int handleEvents() {
    long startNanos = System.nanoTime();
    int firstIndex = nextEventIndex;
    boolean isDraining = startNanos - drainedNanos >= MIN_DRAINING_LAG_NANOS;
    long maxTurnNanos =
        startNanos - drainedNanos < MAX_YIELDING_LAG_NANOS
            ? MAX_TURN_NANOS
            : MAX_LAGGING_TURN_NANOS;
    long sum = 0;
    for (int index = firstIndex; index < eventCount; index++) {
      EpollStream stream = findStream(index);
      sum += stream == null ? 0 : stream.getDescriptor();
    }
    prefetchSum = sum;
    do {
      while (nextEventIndex < eventCount && !input.isFull()) {
        // The stream may have been closed or replaced since the event, and a read never blocks.
        EpollStream stream = findStream(nextEventIndex);
        boolean hasMoreInput =
            stream != null && input.readStream(stream, events.getInt(nextEventIndex * EVENT_BYTES));
        hasUnreadInput |= hasMoreInput;
        if (!hasMoreInput || !isDraining || ++eventReadCount == MAX_EVENT_READ_COUNT) {
          nextEventIndex++;
          eventReadCount = 0;
          visitCount++;
        }
      }
      input.deliverInput();
    } while (nextEventIndex < eventCount && System.nanoTime() - startNanos < maxTurnNanos);
    return nextEventIndex - firstIndex;
  }

  /**
   * Without a yield, a thread that waits for this CPU gets it only at the next scheduler tick,
   * which can be 4 ms away. But each yield forfeits a time slice, so a loop that is about to sleep
   * must not yield. See journal/overload.md.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  private void yieldIfBusy(boolean hasInput, long nowNanos) {
    if (!hasInput && writeCount < MIN_BUSY_WRITE_COUNT) {
      nextYieldNanos =
          nowNanos + getPollIntervalNanos() - POLL_INTERVAL_NANOS / 2 + YIELD_INTERVAL_NANOS;
    } else if (nowNanos - nextYieldNanos > 0 && nowNanos - drainedNanos < MAX_YIELDING_LAG_NANOS) {
      Thread.yield();
      nextYieldNanos = System.nanoTime() + YIELD_INTERVAL_NANOS;
    }
    writeCount = 0;
  }

  private void recordFinishedBatch() {
    boolean isFull = eventCount == MAX_BATCH_EVENT_COUNT;
    if (passEventCount == 0 || !isFull) {
      passStartNanos = batchStartNanos;
    }
    passEventCount += eventCount;
    if (passEventCount >= streamCount - suspendedCount || !isFull) {
      drainedNanos = passStartNanos;
      passEventCount = 0;
    }
  }

  private int readEvents() {
    try {
      return Math.max(
          0,
          (int) EPOLL_WAIT.invokeExact(epoll.intValue(), eventsAddress, MAX_BATCH_EVENT_COUNT, 0));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call epoll_wait on " + epoll, e);
    }
  }

  /**
   * Netty's own binding needs an event array that only its package can create. The call never
   * blocks, so it needs no thread state transition.
   */
  @SuppressWarnings("restricted")
  private static MethodHandle linkEpollWait() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("epoll_wait"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT),
        Linker.Option.critical(false));
  }
}
