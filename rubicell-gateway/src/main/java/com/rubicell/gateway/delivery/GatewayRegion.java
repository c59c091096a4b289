package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A gateway's batteries and setpoints in one region. */
final class GatewayRegion {
  /** Packet loss alone delays far fewer than one status in this many. */
  private static final int OUTAGE_DIVISOR = 32;

  /** Covers a battery's backoff of up to 1 s, its handshake and its lookup. */
  private static final int HANDOVER_MILLIS = 3000;

  private record Handover(int offset, long endMillis) {}

  final int regionIndex;
  final RegionPause pause = new RegionPause();

  final FanOutQueue queue = new FanOutQueue();

  /**
   * The batteries that have confirmed a release, or whose readings show that they follow nothing.
   */
  final BitSet idleOffsets = new BitSet();

  /**
   * The batteries that an entry has held since they were last seen idle. One that has fallen silent
   * here may have got that setpoint from another gateway.
   */
  final BitSet assignedOffsets = new BitSet();

  boolean hasRosterChanged;
  boolean hasNewBattery;

  /** The last entry that ended while a battery that had missed it might be running, or 0. */
  long missedIndex;

  /** Each session's availability when it was last examined; offline before that. */
  byte[] stateByOffset = {};

  /**
   * By ascending index: the current batch, if any, and those whose outcomes or deadlines are
   * pending.
   */
  private final List<SetpointBatch> batches = new ArrayList<>();

  private @Nullable BatterySession[] sessionsByOffset = new BatterySession[0];
  private @Nullable ResponseMonitor[] monitorsByOffset = new ResponseMonitor[0];
  private @Nullable IdentityMonitor[] identitiesByOffset = new IdentityMonitor[0];

  /** The low 32 bits of gateway times. Scanning them touches no session. */
  private int[] statusDeadlinesMillis = {};

  private final BitSet attachedOffsets = new BitSet();
  private final BitSet rosterOffsets = new BitSet();
  private final ArrayDeque<Handover> handovers = new ArrayDeque<>();
  private @Nullable SetpointBatch current;
  private long latestIndex;
  private @Nullable SetpointBatch latest;
  private long supersessionMillis;
  private int statusToleranceMillis;

  GatewayRegion(int regionIndex) {
    this.regionIndex = regionIndex;
  }

  @Nullable BatterySession findSession(int offset) {
    return offset < sessionsByOffset.length ? sessionsByOffset[offset] : null;
  }

  /**
   * Returns the battery's monitor, which outlasts its sessions so that reconnecting clears no
   * evidence.
   */
  ResponseMonitor getMonitor(int offset) {
    if (offset >= monitorsByOffset.length) {
      monitorsByOffset = Arrays.copyOf(monitorsByOffset, offset + offset / 2 + 1);
    }
    ResponseMonitor monitor = monitorsByOffset[offset];
    if (monitor == null) {
      monitor = new ResponseMonitor();
      monitorsByOffset[offset] = monitor;
    }
    return monitor;
  }

  IdentityMonitor getIdentityMonitor(int offset) {
    identitiesByOffset = ObjectArrays.grow(identitiesByOffset, offset + 1);
    IdentityMonitor identity =
        Objects.requireNonNullElseGet(identitiesByOffset[offset], IdentityMonitor::new);
    identitiesByOffset[offset] = identity;
    return identity;
  }

  void addSession(BatterySession session) {
    if (session.offset >= sessionsByOffset.length) {
      sessionsByOffset = Arrays.copyOf(sessionsByOffset, session.offset + session.offset / 2 + 1);
      stateByOffset = Arrays.copyOf(stateByOffset, sessionsByOffset.length);
      statusDeadlinesMillis = Arrays.copyOf(statusDeadlinesMillis, sessionsByOffset.length);
    }
    stateByOffset[session.offset] = RegionAvailability.OFFLINE;
    sessionsByOffset[session.offset] = session;
    attachedOffsets.set(session.offset);
    rosterOffsets.set(session.offset);
    idleOffsets.clear(session.offset);
    hasRosterChanged = true;
    hasNewBattery = true;
  }

  int getStatusDeadline(int offset) {
    return statusDeadlinesMillis[offset];
  }

  void setStatusDeadline(int offset, long deadlineMillis) {
    statusDeadlinesMillis[offset] = (int) deadlineMillis;
  }

  /** {@code inputMillis} is the time up to which the gateway has read its input. */
  boolean isStatusOverdue(int offset, long inputMillis) {
    return (int) inputMillis - statusDeadlinesMillis[offset] > statusToleranceMillis;
  }

  /**
   * Deprioritizes the batteries that have just fallen silent. Unless many have, each must miss a
   * second status: a needless stop on a long link delays the region's next acknowledgement.
   */
  void deprioritizeOverdueBatteries(long inputMillis) {
    long lateCount =
        attachedOffsets.stream()
            .filter(offset -> (int) inputMillis - statusDeadlinesMillis[offset] > 0)
            .count();
    statusToleranceMillis =
        lateCount * OUTAGE_DIVISOR > attachedOffsets.cardinality()
            ? 0
            : BatterySession.STATUS_INTERVAL_MILLIS;
    if (lateCount == 0) {
      return;
    }
    for (int offset = attachedOffsets.nextSetBit(0);
        offset >= 0;
        offset = attachedOffsets.nextSetBit(offset + 1)) {
      if (!isStatusOverdue(offset, inputMillis)) {
        continue;
      }
      if (assignedOffsets.get(offset)) {
        idleOffsets.clear(offset);
      }
      if (getLinkClass(offset) > RegionAvailability.DEPRIORITIZED_LINK_CLASS) {
        stateByOffset[offset] = RegionAvailability.markDeprioritized(stateByOffset[offset]);
        hasRosterChanged = true;
      }
    }
  }

  /** Allows for entries that this gateway never saw, which may have given any battery power. */
  void recordSkippedEntries(long inputMillis) {
    assignedOffsets.or(idleOffsets);
    attachedOffsets.stream()
        .filter(offset -> isStatusOverdue(offset, inputMillis))
        .forEach(idleOffsets::clear);
  }

  int getLinkClass(int offset) {
    return offset < stateByOffset.length
        ? RegionAvailability.getLinkClass(stateByOffset[offset])
        : 0;
  }

  void removeSession(BatterySession session) {
    sessionsByOffset[session.offset] = null;
    attachedOffsets.clear(session.offset);
    rosterOffsets.clear(session.offset);
    idleOffsets.clear(session.offset);
    hasRosterChanged = true;
  }

  /** Keeps a removed battery in the roster, as deprioritized, while it moves to another gateway. */
  void startHandover(int offset, long nowMillis) {
    if (RegionAvailability.isAvailable(stateByOffset[offset])) {
      stateByOffset[offset] = RegionAvailability.markDeprioritized(stateByOffset[offset]);
      rosterOffsets.set(offset);
      handovers.addLast(new Handover(offset, nowMillis + HANDOVER_MILLIS));
    }
  }

  void expireHandovers(long nowMillis) {
    while (!handovers.isEmpty() && handovers.getFirst().endMillis() <= nowMillis) {
      int offset = handovers.removeFirst().offset();
      rosterOffsets.set(offset, attachedOffsets.get(offset));
      hasRosterChanged = true;
    }
  }

  /** Returns the offsets that have a session or a handover, without copying. */
  BitSet getRosterOffsets() {
    return rosterOffsets;
  }

  /** Returns the offsets that have a session, without copying. */
  BitSet getAttachedOffsets() {
    return attachedOffsets;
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
  void applyFeed(RegionFeed feed, int windowMillis, long nowMillis) {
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
      current = new SetpointBatch(feed, windowMillis);
      latest = current;
      batches.add(current);
    }
    if (current != null) {
      current.setColumns(feed);
      SetpointBatch batch = current;
      queue.replaceRows(
          batch.skipIdleRows(idleOffsets, assignedOffsets),
          row -> getLinkClass(batch.getOffset(row)),
          nowMillis);
    }
  }

  void finishCurrentBatch() {
    if (current != null) {
      current.releaseColumns();
      current = null;
      queue.clear();
    }
  }

  boolean isFinal(SetpointBatch batch) {
    return !isCurrent(batch) && !batch.isAwaitingAnswers() && batch.unverified.isEmpty();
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
