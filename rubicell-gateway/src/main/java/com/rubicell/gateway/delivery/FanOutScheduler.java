package com.rubicell.gateway.delivery;

import com.rubicell.protocol.Environment;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which order batteries are served.
 *
 * <p>A fan-out runs in slices, between which the node thread handles other input. So a barrier
 * report never waits behind a fan-out, and setpoints that are superseded meanwhile are never sent.
 */
final class FanOutScheduler {
  interface SessionServer {
    /** Returns whether a setpoint or a continuation was sent. */
    boolean serveSession(BatterySession session, SetpointBatch batch, long nowMillis);
  }

  /** Bounds the sessions visited in a slice when the sink does not end it, as with hubs. */
  private static final int MAX_SLICE_SESSION_COUNT = 1000;

  /** A held fan-out checks this often whether it may go on, which is about once for each class. */
  private static final long POLL_NANOS = 3_000_000;

  // A region's key in a slice has its index, above that its due time, and then the deferred flag.
  private static final int REGION_INDEX_BITS = 20;
  private static final int REGION_INDEX_MASK = (1 << REGION_INDEX_BITS) - 1;
  private static final long DEFERRED_KEY = 1L << 62;

  private final Environment environment;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final List<GatewayRegion> regions;
  private final SendLimiter limiter;
  private final BurstHold burstHold;
  private final SessionServer server;

  /** The sessions that need something outside their region's fan-out, mostly a resend. */
  private final ArrayDeque<BatterySession> queuedSessions = new ArrayDeque<>();

  /** The sessions of quiet regions, and those whose round trip does not fit in the grant. */
  private final ArrayDeque<BatterySession> sessionsAwaitingGrant = new ArrayDeque<>();

  /** Includes each window that has waiting sessions. */
  private final ArrayDeque<ConnectionWindow> listedWindows = new ArrayDeque<>();

  /** Includes each region whose queue has rows. */
  private final BitSet waitingRegionIndexes = new BitSet();

  private final int[] readyPositions = new int[2 * Long.SIZE];
  private boolean isSliceScheduled;
  private boolean isPollScheduled;

  // The state of the slice in progress.
  private final LongHeapPriorityQueue regionKeys = new LongHeapPriorityQueue();
  private int remainingSessionCount;
  private int minLinkClass;
  private boolean isQueueTimeSlice;

  FanOutScheduler(
      Environment environment,
      GatewayClock clock,
      BatterySink sink,
      List<GatewayRegion> regions,
      SendLimiter limiter,
      BurstHold burstHold,
      SessionServer server) {
    this.environment = environment;
    this.clock = clock;
    this.sink = sink;
    this.regions = regions;
    this.limiter = limiter;
    this.burstHold = burstHold;
    this.server = server;
  }

  void recordInstructions(int instructionCount) {
    burstHold.recordInstructions(instructionCount, clock.getNowMillis());
  }

  void addWaitingRegion(GatewayRegion region) {
    waitingRegionIndexes.set(region.regionIndex);
  }

  /** Continues sending after new setpoints or a new grant. */
  void resumeSending() {
    queuedSessions.addAll(sessionsAwaitingGrant);
    sessionsAwaitingGrant.clear();
    scheduleRemainingWork();
  }

  void queueSession(BatterySession session) {
    session.isQueued = true;
    queuedSessions.addLast(session);
    scheduleSlice();
  }

  void queueUntilNextGrant(BatterySession session) {
    if (!session.isQueued) {
      session.isQueued = true;
      sessionsAwaitingGrant.addLast(session);
    }
  }

  /** Serves the session once its connection has room for another setpoint. */
  void queueUntilRoom(BatterySession session) {
    ConnectionWindow window = session.window;
    if (!session.isQueued) {
      session.isQueued = true;
      window.waitingSessions.addLast(session);
    }
    if (!window.isListed) {
      window.isListed = true;
      listedWindows.addLast(window);
    }
  }

  /** Ends the slice in progress once the current write group is served. */
  void endSlice() {
    remainingSessionCount = 0;
  }

  /** The next slice also flushes the commands that are queued in the sink. */
  void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      environment.schedule(0, this::sendSlice);
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      environment.schedule(
          POLL_NANOS,
          () -> {
            isPollScheduled = false;
            scheduleSlice();
          });
    }
  }

  private void scheduleRemainingWork() {
    if (!queuedSessions.isEmpty() || hasReadyRows() || hasReadyWindow()) {
      scheduleSlice();
    } else if (findWaitingRegion(0) >= 0) {
      schedulePoll();
    }
  }

  private void sendSlice() {
    isSliceScheduled = false;
    long nowMillis = clock.getNowMillis();
    if (limiter.mustWait(nowMillis)) {
      schedulePoll();
    } else if (clock.canSend(nowMillis)) {
      fillSlice(nowMillis);
      scheduleRemainingWork();
    }
    sink.flush();
  }

  private void fillSlice(long nowMillis) {
    remainingSessionCount = MAX_SLICE_SESSION_COUNT;
    minLinkClass = burstHold.computeMinLinkClass(nowMillis);
    serveWindows(nowMillis);
    orderRegions(nowMillis);
    // Otherwise resends that keep expiring would hold up regions that have had no time slice.
    isQueueTimeSlice = !isQueueTimeSlice || regionKeys.isEmpty();
    while (isQueueTimeSlice && remainingSessionCount > 0 && !queuedSessions.isEmpty()) {
      serveQueuedSession(queuedSessions.removeFirst(), nowMillis);
    }
    while (remainingSessionCount > 0 && !regionKeys.isEmpty()) {
      long key = regionKeys.dequeueLong();
      serveRegion(
          regions.get((int) key & REGION_INDEX_MASK),
          /* isDeferred= */ key >= DEFERRED_KEY,
          nowMillis);
    }
  }

  /**
   * Orders the regions by the time at which they are due, first for the rows whose power changes.
   */
  private void orderRegions(long nowMillis) {
    regionKeys.clear();
    for (int index = findWaitingRegion(0); index >= 0; index = findWaitingRegion(index + 1)) {
      GatewayRegion region = regions.get(index);
      updateHold(region, nowMillis);
      long key = region.queue.getDueMillis() << REGION_INDEX_BITS | index;
      if (region.queue.hasRows(/* isDeferred= */ false)) {
        regionKeys.enqueue(key);
      }
      if (region.queue.hasRows(/* isDeferred= */ true)) {
        regionKeys.enqueue(DEFERRED_KEY | key);
      }
    }
  }

  /**
   * Returns the first index from {@code fromIndex} on of a region with rows and no pause, or -1.
   */
  private int findWaitingRegion(int fromIndex) {
    int index = waitingRegionIndexes.nextSetBit(fromIndex);
    for (; index >= 0; index = waitingRegionIndexes.nextSetBit(index + 1)) {
      GatewayRegion region = regions.get(index);
      if (region.queue.isEmpty()) {
        waitingRegionIndexes.clear(index);
      } else if (!region.pause.isPaused()) {
        break;
      }
    }
    return index;
  }

  private boolean hasReadyRows() {
    int index = findWaitingRegion(0);
    while (index >= 0 && !regions.get(index).queue.hasReadyRows()) {
      index = findWaitingRegion(index + 1);
    }
    return index >= 0;
  }

  /** A session of a paused region keeps its turn, or frequent instructions would starve it. */
  private boolean isReady(ConnectionWindow window) {
    BatterySession session = window.waitingSessions.peekFirst();
    return session != null
        && window.hasRoom(clock.getInputLagMillis())
        && !session.region.pause.isPaused();
  }

  private boolean hasReadyWindow() {
    return !listedWindows.isEmpty() && listedWindows.stream().anyMatch(this::isReady);
  }

  private void serveWindows(long nowMillis) {
    for (int count = listedWindows.size(); count > 0 && remainingSessionCount > 0; count--) {
      ConnectionWindow window = listedWindows.removeFirst();
      while (remainingSessionCount > 0 && isReady(window)) {
        serveQueuedSession(window.waitingSessions.removeFirst(), nowMillis);
      }
      window.isListed = !window.waitingSessions.isEmpty();
      if (window.isListed) {
        listedWindows.addLast(window);
      }
    }
  }

  private void serveQueuedSession(BatterySession session, long nowMillis) {
    session.isQueued = false;
    SetpointBatch batch = session.region.findCurrentBatch();
    // The entry that ends a pause starts another fan-out.
    if (batch != null && session.isAttached && !session.region.pause.isPaused()) {
      session.region.queue.startResendWait(nowMillis);
      updateHold(session.region, nowMillis);
      if (batch.containsRow(session.row) && serveSession(session, batch, nowMillis)) {
        serveGroup(session.group, nowMillis);
      }
    }
  }

  private void serveRegion(GatewayRegion region, boolean isDeferred, long nowMillis) {
    while (remainingSessionCount > 0 && region.queue.hasRows(isDeferred)) {
      int row = region.queue.pollRow(isDeferred);
      if (serveRow(region.table.findSession(row), nowMillis)) {
        region.queue.recordTimeSlice();
      }
      serveGroup(region.table.groups[row], nowMillis);
    }
  }

  /** Serves ahead of their regions' time slices the queued batteries that share a write. */
  private void serveGroup(@Nullable WriteGroup group, long nowMillis) {
    if (group == null || !group.isShared()) {
      return;
    }
    int count = 0;
    for (int index = 0; index < group.queuedWords.length; index++) {
      for (long word = group.queuedWords[index]; word != 0; word &= word - 1) {
        int position = index * Long.SIZE + Long.numberOfTrailingZeros(word);
        GatewayRegion region = group.getRegion(position);
        int row = group.getRow(position);
        if (!region.queue.containsRow(row)) {
          group.clearQueued(position);
        } else if (region.queue.isReady(row) && !region.pause.isPaused()) {
          group.clearQueued(position);
          region.queue.removeRow(row);
          readyPositions[count++] = position;
        }
      }
      if (count >= Long.SIZE / 2 || index == group.queuedWords.length - 1) {
        SessionPrefetcher.prefetchForCommands(group.sessions, readyPositions, count);
        for (int ready = 0; ready < count; ready++) {
          serveRow(group.sessions[readyPositions[ready]], nowMillis);
        }
        count = 0;
      }
    }
  }

  private void updateHold(GatewayRegion region, long nowMillis) {
    boolean isStop = Objects.requireNonNull(region.findCurrentBatch()).isStop;
    region.queue.setMinLinkClass(
        isStop ? 0 : minLinkClass, nowMillis - burstHold.getMaxHoldMillis());
  }

  /** Returns whether the row now waits for the end of a burst. */
  boolean holdRow(GatewayRegion region, int row) {
    if (!region.queue.holdRow(row, region.table.getLinkClass(row))) {
      return false;
    }
    region.table.markInGroup(row);
    addWaitingRegion(region);
    return true;
  }

  private boolean serveRow(@Nullable BatterySession session, long nowMillis) {
    return session != null
        && serveSession(
            session, Objects.requireNonNull(session.region.findCurrentBatch()), nowMillis);
  }

  private boolean serveSession(BatterySession session, SetpointBatch batch, long nowMillis) {
    remainingSessionCount--;
    return server.serveSession(session, batch, nowMillis);
  }
}
