package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A gateway's batteries and setpoints in one region. */
final class GatewayRegion {
  /** Packet loss alone delays far fewer than one status in this many. */
  private static final int OUTAGE_DIVISOR = 32;

  /** Covers a battery's backoff of up to 1 s, its handshake and its lookup. */
  private static final int HANDOVER_MILLIS = 3000;

  /** A battery's monitors are kept for this long without a session. Their evidence is then old. */
  private static final int ROW_RETENTION_MILLIS = 300_000;

  private static final int MAX_SUSPENDED_OVERDUE_MILLIS =
      SessionTiming.SILENCE_TIMEOUT_MILLIS
          - SessionTiming.STATUS_INTERVAL_MILLIS
          - SessionTiming.STATUS_DELAY_MILLIS;

  private record Handover(int row, long endMillis) {}

  final int regionIndex;
  final SessionTable table = new SessionTable();
  final RegionPause pause = new RegionPause();
  final FanOutQueue queue = new FanOutQueue();

  /** All regions share them. */
  final Attempts attempts;

  /** The totals of the interval in progress. */
  RegionTotals totals = new RegionTotals(table);

  boolean hasRosterChanged;
  boolean hasNewBattery;

  /** The last entry that ended while a battery that had missed it might be running, or 0. */
  long missedIndex;

  /** When a setpoint was last due. The region stays active until a later grant has arrived. */
  long sendRequestMillis = SessionTiming.NO_TIME;

  /** Setpoints need a grant that was requested after this time, at which the region was quiet. */
  long activationMillis = SessionTiming.NO_TIME;

  /**
   * By ascending index: the current batch, if any, and those whose outcomes or deadlines are
   * pending.
   */
  private final List<SetpointBatch> batches = new ArrayList<>();

  /** The regions that the {@link BarrierReporter} must check. All regions share it. */
  private final BitSet barrierRegionIndexes;

  private final BitSet rosterRows = new BitSet();
  private final ArrayDeque<Handover> handovers = new ArrayDeque<>();
  private @Nullable SetpointBatch current;
  private long latestIndex;
  private @Nullable SetpointBatch latest;
  private long supersessionMillis;
  private int statusToleranceMillis;

  GatewayRegion(int regionIndex, BitSet barrierRegionIndexes, Attempts attempts) {
    this.attempts = attempts;
    this.regionIndex = regionIndex;
    this.barrierRegionIndexes = barrierRegionIndexes;
  }

  void addSession(BatterySession session) {
    table.addSession(session);
    rosterRows.set(session.row);
    hasRosterChanged = true;
    hasNewBattery = true;
  }

  void removeSession(BatterySession session, long nowMillis) {
    // Not every sum can drop one battery, so the other sessions are examined again.
    if (table.hasFlag(session.row, SessionTable.EXAMINED) && !totals.isCompleting) {
      totals = new RegionTotals(table);
    }
    table.removeSession(session, nowMillis);
    rosterRows.clear(session.row);
    hasRosterChanged = true;
  }

  void setSuspended(int row, boolean isSuspended) {
    if (isSuspended) {
      table.setFlags(row, SessionTable.SUSPENDED);
      return;
    }
    table.clearFlags(row, SessionTable.SUSPENDED);
    if (!rosterRows.get(row)) {
      rosterRows.set(row);
      hasRosterChanged = true;
      hasNewBattery = true;
    }
  }

  /**
   * Takes a suspended battery out of the roster once it is offline, so that no fan-out visits it.
   * Ending its session would cost as much as seconds of its service.
   */
  void withdrawIfSilent(int row, long nowMillis) {
    if (rosterRows.get(row)
        && (int) nowMillis - table.statusDeadlinesMillis[row] > MAX_SUSPENDED_OVERDUE_MILLIS) {
      table.states[row] = RegionAvailability.OFFLINE;
      table.clearFlags(row, SessionTable.IDLE); // Another gateway may give it a setpoint.
      rosterRows.clear(row);
      hasRosterChanged = true;
    }
  }

  /** {@code inputMillis} is the time up to which the gateway has read its input. */
  boolean isStatusOverdue(int row, long inputMillis) {
    return (int) inputMillis - table.statusDeadlinesMillis[row] > statusToleranceMillis;
  }

  /**
   * Deprioritizes the batteries that have just fallen silent. Unless many have, each must miss a
   * second status: a needless stop on a long link delays the region's next acknowledgement.
   */
  void deprioritizeOverdueBatteries(long inputMillis) {
    BitSet lateRows = table.selectLateRows(inputMillis);
    statusToleranceMillis =
        (long) lateRows.cardinality() * OUTAGE_DIVISOR > table.sessionCount
            ? 0
            : SessionTiming.STATUS_INTERVAL_MILLIS;
    for (int row = lateRows.nextSetBit(0); row >= 0; row = lateRows.nextSetBit(row + 1)) {
      if (!isStatusOverdue(row, inputMillis)) {
        continue;
      }
      if (table.hasFlag(row, SessionTable.ASSIGNED)) {
        table.clearFlags(row, SessionTable.IDLE);
      }
      if (table.getLinkClass(row) > RegionAvailability.DEPRIORITIZED_LINK_CLASS) {
        table.states[row] = RegionAvailability.markDeprioritized(table.states[row]);
        hasRosterChanged = true;
      }
    }
  }

  /** Allows for entries that this gateway never saw, which may have held any battery. */
  void recordSkippedEntries(long inputMillis) {
    for (int row = 0; row < table.getRowCount(); row++) {
      if (table.hasFlag(row, SessionTable.IDLE)) {
        table.setFlags(row, SessionTable.ASSIGNED);
        table.clearFlags(row, isStatusOverdue(row, inputMillis) ? SessionTable.IDLE : 0);
      }
    }
  }

  /** Keeps a removed battery in the roster, as deprioritized, while it moves to another gateway. */
  void startHandover(int row, long nowMillis) {
    if (RegionAvailability.isAvailable(table.states[row])) {
      table.states[row] = RegionAvailability.markDeprioritized(table.states[row]);
      rosterRows.set(row);
      handovers.addLast(new Handover(row, nowMillis + HANDOVER_MILLIS));
    }
  }

  void expireHandovers(long nowMillis) {
    while (!handovers.isEmpty() && handovers.getFirst().endMillis() <= nowMillis) {
      int row = handovers.removeFirst().row();
      rosterRows.set(row, table.hasFlag(row, SessionTable.ATTACHED));
      hasRosterChanged = true;
    }
  }

  /** Keeps the table in proportion to the present batteries, however many have ever attached. */
  void removeUnusedRows(long nowMillis) {
    table.removeRowsDetachedBefore(nowMillis - ROW_RETENTION_MILLIS).stream()
        .forEach(queue::removeRow);
  }

  /** Returns the rows that have a session that is not withdrawn, or a handover, without copying. */
  BitSet getRosterRows() {
    return rosterRows;
  }

  /** Returns the only batch that may be sent. */
  @Nullable SetpointBatch findCurrentBatch() {
    return current;
  }

  /** Returns the index of the latest setpoints, even if they have ended. */
  long getLatestIndex() {
    return latestIndex;
  }

  /** Returns a time after which no gateway got a grant to renew a superseded lease. */
  long getSupersessionMillis() {
    return supersessionMillis;
  }

  /** Returns whether a setpoint of {@code instructionIndex} may end after the latest ones. */
  boolean mayOutlastLatestSetpoints(long instructionIndex) {
    return latest != null
        && instructionIndex != 0
        && (latest.isStop || instructionIndex != latest.times.instructionIndex());
  }

  List<SetpointBatch> getBatches() {
    return batches;
  }

  SetpointBatch getBatch(long setpointIndex) {
    for (int i = batches.size() - 1; i >= 0; i--) {
      if (batches.get(i).key.setpointIndex() == setpointIndex) {
        return batches.get(i);
      }
    }
    throw new IllegalStateException(
        "region " + regionIndex + " has no batch with setpointIndex " + setpointIndex);
  }

  /**
   * Takes newer setpoints, or the current ones for another set of batteries, and queues their
   * fan-out.
   */
  void applyFeed(RegionFeed feed, int[] rosterOffsets, int windowMillis, long nowMillis) {
    if (feed.key().setpointIndex() > latestIndex) {
      if (current != null) {
        current.releaseColumns();
      }
      latestIndex = feed.key().setpointIndex();
      boolean isRepeatedStop =
          latest != null
              && feed.isStop()
              && feed.instructionIndex() == latest.times.instructionIndex()
              && feed.startMillis() >= latest.times.getEndMillis();
      supersessionMillis = isRepeatedStop ? supersessionMillis : nowMillis;
      current = new SetpointBatch(feed, table, windowMillis);
      latest = current;
      batches.add(current);
    }
    if (current != null) {
      current.setColumns(feed, rosterOffsets);
      queueRows(current, nowMillis);
    }
    barrierRegionIndexes.set(regionIndex);
  }

  /** Queues every battery of {@code batch} but those that are idle and stay released. */
  private void queueRows(SetpointBatch batch, long nowMillis) {
    queue.replaceRows(
        batch.selectRowsToServe(),
        row -> {
          table.markInGroup(row);
          return batch.getWatts(row, 0) == table.steadyWatts[row]
                  && table.getFlags(row, SessionTable.HELD | SessionTable.VARYING)
                      == SessionTable.HELD
              ? FanOutQueue.DEFERRED
              : table.getLinkClass(row);
        },
        nowMillis);
  }

  void finishCurrentBatch() {
    if (current != null) {
      current.releaseColumns();
      current = null;
      queue.clear();
      barrierRegionIndexes.set(regionIndex);
    }
  }

  boolean isFinal(SetpointBatch batch) {
    return !isCurrent(batch) && !batch.isAwaitingAnswers() && batch.unverifiedRows.isEmpty();
  }

  /** Returns whether a setpoint is queued, can still start, or may need a resend. */
  boolean hasWork(long nowMillis) {
    for (SetpointBatch batch : batches) {
      if (batch.isAwaitingAnswers() || batch.findLatestDeadlineMillis(nowMillis) > nowMillis) {
        return true;
      }
    }
    return !queue.isEmpty();
  }

  /** Returns the oldest superseded batch with a setpoint that can still start. */
  @Nullable SetpointBatch findOldestInFlight(long nowMillis) {
    for (SetpointBatch batch : batches) {
      if (isSuperseded(batch) && batch.findLatestDeadlineMillis(nowMillis) > nowMillis) {
        return batch;
      }
    }
    return null;
  }

  /** Returns whether an applied or announced instruction supersedes {@code batch}. */
  boolean isSuperseded(SetpointBatch batch) {
    return !isCurrent(batch) || pause.hasAnnouncement();
  }

  boolean isCurrent(SetpointBatch batch) {
    return current != null && batch.key.setpointIndex() == latestIndex;
  }
}
