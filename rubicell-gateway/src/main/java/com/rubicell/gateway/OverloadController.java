package com.rubicell.gateway;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps the load of the node thread within its CPU time, whatever takes that time.
 *
 * <p>A loop that reads all sockets in rotation is late for all of them, so that every client leaves
 * at once. This class suspends the newest connections instead, and resumes them with spare time.
 * Either costs one system call, so an overreaction loses nothing. A client that stays suspended
 * finds the gateway silent, and moves to another. {@link HubShedder} handles large hubs.
 *
 * <p>A fan-out or a pause delays input only briefly. As in CoDel (RFC 8289), only a lag that lasts
 * for a whole interval counts. See journal/admission-and-shedding.md.
 */
final class OverloadController {
  interface Connection {
    int getBatteryCount();

    /** While suspended, it leaves its input in the socket and buffers its output. */
    void setSuspended(boolean isSuspended);

    void disconnectForOverload();
  }

  /** Batteries report once in this time, and a fan-out to all of them is shorter. */
  private static final int INTERVAL_MILLIS = 1000;

  /** From this lag on, the loop reads as fast as it can. */
  private static final int BUSY_LAG_MILLIS = 50;

  /**
   * A busy loop below this lag still carries more connections, because each read then takes more.
   * Refusing them would turn away the batteries of a lost site.
   */
  private static final int SATURATION_LAG_MILLIS = 500;

  /**
   * The longest time between two reads of a socket. Longer passes cost less, since each read then
   * takes several reports, but a client suspects its gateway after 3.25 s of silence.
   */
  static final int MAX_PASS_MILLIS = 2500;

  /** Leaves a margin for the rate of reads, which falls as clients leave and new code compiles. */
  private static final int TARGET_PASS_MILLIS = 1500;

  /** Resumption stops at this share of the capacity, so that no suspension follows at once. */
  private static final double RESUMPTION_SHARE = 0.8;

  /** One tick resumes at most this fraction of the connections. */
  private static final int RESUMPTION_DIVISOR = 50;

  /** A pause of the whole process counts as this long, because no suspension would shorten it. */
  private static final int MAX_TICK_MILLIS = 200;

  /** From the oldest to the newest. */
  private final SequencedSet<Connection> active = new LinkedHashSet<>();

  /** From the newest to the oldest. */
  private final SequencedSet<Connection> suspended = new LinkedHashSet<>();

  private final HubShedder hubs = new HubShedder(active);

  private long tickMillis;
  private long readCount;
  private long workCount;
  private long saturatedMillis;
  private long overloadedMillis;

  // Decaying sums over the ticks since the loop became busy.
  private double busyReadCount;
  private double busyWorkCount;
  private double busyMillis;

  private volatile boolean isSaturated;
  private volatile int suspendedCount;

  /** Returns whether handshakes and backlog must wait. Thread-safe. */
  boolean isSaturated() {
    return isSaturated;
  }

  /** Returns whether a handshake may start, and then counts it. Thread-safe. */
  boolean admitConnection() {
    return !isSaturated && hubs.admitConnection();
  }

  /** Thread-safe. */
  int getSuspendedCount() {
    return suspendedCount;
  }

  void addConnection(Connection connection) {
    active.add(connection);
  }

  void removeConnection(Connection connection) {
    active.remove(connection);
    suspended.remove(connection);
    hubs.removeConnection(connection);
  }

  /**
   * Call it at short intervals.
   *
   * @param totalReadCount counts each socket once for each pass in which it had input
   * @param totalWorkCount in units of which each battery needs one a second
   */
  void handleTick(long lagMillis, long totalReadCount, long totalWorkCount, long nowMillis) {
    long tickWorkCount = totalWorkCount - workCount;
    workCount = totalWorkCount;
    int tickReadCount = (int) (totalReadCount - readCount);
    readCount = totalReadCount;
    long elapsedMillis = Math.min(nowMillis - tickMillis, MAX_TICK_MILLIS);
    tickMillis = nowMillis;
    int resumableCount =
        1 + Math.min(tickReadCount, (active.size() + suspended.size()) / RESUMPTION_DIVISOR);
    saturatedMillis = lagMillis < SATURATION_LAG_MILLIS ? 0 : saturatedMillis + elapsedMillis;
    overloadedMillis = lagMillis < MAX_PASS_MILLIS ? 0 : overloadedMillis + elapsedMillis;
    if (lagMillis < BUSY_LAG_MILLIS) {
      busyReadCount = 0;
      busyWorkCount = 0;
      busyMillis = 0;
    } else {
      double decay = 1 - (double) elapsedMillis / MAX_PASS_MILLIS;
      busyReadCount = decay * busyReadCount + tickReadCount;
      busyWorkCount = decay * busyWorkCount + tickWorkCount;
      busyMillis = decay * busyMillis + elapsedMillis;
      // The lag outlasts its cause, so only the rate of reads shows the capacity.
      double readsPerMilli = busyReadCount / Math.max(1, busyMillis);
      double capacity = TARGET_PASS_MILLIS * readsPerMilli;
      if (overloadedMillis >= INTERVAL_MILLIS && active.size() > MAX_PASS_MILLIS * readsPerMilli) {
        suspendConnections(capacity);
      }
      resumableCount =
          Math.min(resumableCount, (int) (RESUMPTION_SHARE * capacity) - active.size());
    }
    resumeConnections(resumableCount);
    hubs.handleTick(
        lagMillis,
        INTERVAL_MILLIS * busyWorkCount / Math.max(1, busyMillis),
        elapsedMillis,
        nowMillis);
    suspendedCount = suspended.size() + hubs.getSuspendedCount();
    isSaturated = saturatedMillis >= INTERVAL_MILLIS || suspendedCount > 0;
  }

  /** Keeps one connection, because only a read updates the lag. */
  private void suspendConnections(double capacity) {
    Iterator<Connection> newestFirst = active.reversed().iterator();
    while (active.size() > Math.max(1, capacity) && newestFirst.hasNext()) {
      Connection connection = newestFirst.next();
      if (!HubShedder.isLargeHub(connection)) {
        newestFirst.remove();
        suspended.add(connection);
        connection.setSuspended(true);
      }
    }
  }

  private void resumeConnections(int maxCount) {
    for (int count = Math.min(maxCount, suspended.size()); count > 0; count--) {
      Connection connection = suspended.removeLast();
      active.add(connection);
      connection.setSuspended(false);
    }
  }
}
