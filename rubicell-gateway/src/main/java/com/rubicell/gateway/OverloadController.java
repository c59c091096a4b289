package com.rubicell.gateway;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps the load of the node thread within its CPU time, whatever takes that time.
 *
 * <p>A loop that reads all sockets in rotation is late for all of them, so that every client leaves
 * at once. This class suspends the newest connections instead, and resumes them with spare time.
 * Either costs one system call, so an overreaction loses nothing. A client that stays suspended
 * finds the gateway silent, and moves to another. Delivery keeps working for its batteries, which
 * for a large hub costs more than a new connection, so such a hub is disconnected instead.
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

  private static final int MAX_SUSPENDED_BATTERY_COUNT = 16;

  /**
   * A disconnection cannot be undone, and costs seconds of service. A hub that is read late still
   * gets setpoints, so it does not leave by itself meanwhile.
   */
  private static final int HUB_OVERLOAD_MILLIS = 3000;

  /** Hubs that need more of the measured capacity than this would not catch up. */
  private static final double MAX_HUB_SHARE = 0.9;

  /** Leaves time for the waiting input, and for the end of the other hubs' sessions. */
  private static final double TARGET_HUB_SHARE = 0.8;

  /**
   * After hubs were disconnected, each idle second admits this share of the former connections. A
   * hub's load follows its handshake by several round trips, so all at once would overshoot.
   */
  private static final double ADMISSION_SHARE_PER_SECOND = 0.25;

  /** Admission is unlimited again after this long without saturation. */
  private static final int PACING_MILLIS = 20_000;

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

  private long tickMillis;
  private long readCount;
  private long workCount;
  private long hubCheckMillis;
  private long hubCheckWorkCount;
  private long pacingEndMillis;
  private double admissionsPerMilli;
  private double admissionCredit;
  private long saturatedMillis;
  private long overloadedMillis;

  // Decaying sums over the ticks since the loop became busy.
  private double busyReadCount;
  private double busyWorkCount;
  private double busyMillis;

  private final AtomicInteger admissibleCount = new AtomicInteger(Integer.MAX_VALUE);
  private volatile boolean isSaturated;
  private volatile int suspendedCount;

  /** Returns whether handshakes and backlog must wait. Thread-safe. */
  boolean isSaturated() {
    return isSaturated;
  }

  /** Returns whether a handshake may start, and then counts it. Thread-safe. */
  boolean admitConnection() {
    return !isSaturated && admissibleCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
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
      if (nowMillis - hubCheckMillis >= INTERVAL_MILLIS) {
        // The last interval shows a recovery first, but one fan-out or pause can fill it.
        double workPerMilli =
            Math.max(
                busyWorkCount / Math.max(1, busyMillis),
                (double) (workCount - hubCheckWorkCount) / (nowMillis - hubCheckMillis));
        hubCheckMillis = nowMillis;
        hubCheckWorkCount = workCount;
        if (overloadedMillis >= HUB_OVERLOAD_MILLIS) {
          disconnectHubs(INTERVAL_MILLIS * workPerMilli);
        }
      }
      if (overloadedMillis >= INTERVAL_MILLIS && active.size() > MAX_PASS_MILLIS * readsPerMilli) {
        suspendConnections(capacity);
      }
      resumableCount =
          Math.min(resumableCount, (int) (RESUMPTION_SHARE * capacity) - active.size());
    }
    resumeConnections(resumableCount);
    suspendedCount = suspended.size();
    isSaturated = saturatedMillis >= INTERVAL_MILLIS || !suspended.isEmpty();
    paceAdmission(lagMillis < BUSY_LAG_MILLIS ? elapsedMillis : 0);
  }

  private void paceAdmission(long idleMillis) {
    if (tickMillis >= pacingEndMillis) {
      admissibleCount.set(Integer.MAX_VALUE);
      return;
    }
    if (isSaturated) {
      pacingEndMillis = tickMillis + PACING_MILLIS;
    }
    admissionCredit += idleMillis * admissionsPerMilli;
    int addedCount = (int) admissionCredit;
    admissionCredit -= addedCount;
    if (addedCount > 0 || idleMillis == 0) {
      admissibleCount.set(addedCount);
    }
  }

  /**
   * A late read of a hub takes seconds of its input, so the rate of reads says nothing here. Keeps
   * one connection, because only a read updates the lag.
   */
  private void disconnectHubs(double batteryCapacity) {
    List<Connection> hubs = active.stream().filter(OverloadController::isLargeHub).toList();
    double demand = active.stream().mapToLong(Connection::getBatteryCount).sum();
    if (hubs.isEmpty() || demand <= MAX_HUB_SHARE * batteryCapacity) {
      return;
    }
    double rate = ADMISSION_SHARE_PER_SECOND * active.size() / 1000;
    admissionsPerMilli = tickMillis < pacingEndMillis ? Math.max(admissionsPerMilli, rate) : rate;
    pacingEndMillis = tickMillis + PACING_MILLIS;
    double excessCount =
        (1 - TARGET_HUB_SHARE * batteryCapacity / demand)
            * hubs.stream().mapToLong(Connection::getBatteryCount).sum();
    for (Connection hub : hubs.reversed()) {
      if (excessCount > 0 && active.size() > 1) {
        excessCount -= hub.getBatteryCount();
        active.remove(hub);
        hub.disconnectForOverload();
      }
    }
  }

  private static boolean isLargeHub(Connection connection) {
    return connection.getBatteryCount() > MAX_SUSPENDED_BATTERY_COUNT;
  }

  /** Keeps one connection, because only a read updates the lag. */
  private void suspendConnections(double capacity) {
    Iterator<Connection> newestFirst = active.reversed().iterator();
    while (active.size() > Math.max(1, capacity) && newestFirst.hasNext()) {
      Connection connection = newestFirst.next();
      if (!isLargeHub(connection)) {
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
