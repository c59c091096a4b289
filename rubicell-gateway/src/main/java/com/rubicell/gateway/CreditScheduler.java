package com.rubicell.gateway;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.metering.ReadingUploader;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.security.Identity;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Gives backlog credit to connections. Each shard's batteries have a queue, so that no shard waits
 * for another, and hubs have one between them.
 *
 * <p>TCP backpressure cannot do this job: a connection that is not read delays its confirmations
 * too, and with them the acknowledgement barrier.
 */
final class CreditScheduler {
  /** Bounds the backlog that arrives, and so the node thread's time spent on it, in one tick. */
  private static final int MAX_READINGS_PER_TICK = 48_000;

  /** Unused credit returns to the pool after this time. */
  private static final int CREDIT_TIMEOUT_MILLIS = 3000;

  /** A reduced credit grows until its use takes this long. */
  private static final long TARGET_DURATION_MILLIS = 2750;

  /** About a second of a 16 kbit/s link. */
  private static final int MIN_CREDIT = 25;

  /** A timeout does not show how narrow the link is, and each one may cost a connection. */
  private static final int TIMEOUT_REDUCTION_FACTOR = 16;

  /** The queue of hubs, whose readings may be for any shard. */
  private static final int ALL_SHARDS = -1;

  private static final class CreditQueue {
    final SequencedMap<DeviceConnection, Integer> requests = new LinkedHashMap<>();
    int outstandingCount;
  }

  private record Credit(CreditQueue queue, int grantedCount, int readingCount, long grantMillis) {}

  private final Map<Integer, CreditQueue> queueByShard = new TreeMap<>();
  private final SequencedMap<DeviceConnection, Credit> credits = new LinkedHashMap<>();
  private final Map<DeviceConnection, CreditWindow> windowsByHub = new HashMap<>();
  private final Map<DeviceConnection, Long> resumeMillisByHub = new HashMap<>();

  /**
   * The credit of clients that could not use a whole message's in time. Their statuses queue behind
   * it until they reconnect, so the limit outlasts a connection.
   */
  private final Map<Identity, Integer> limitByIdentity = new HashMap<>();

  /** Negative after a credit that exceeded the rest of its tick's limit. */
  private int tickAllowance;

  /** A connection has at most one request or credit, so this replaces an earlier one. */
  void requestCredit(
      DeviceConnection connection,
      int requestedCount,
      ReadingUploader uploader,
      long journalSecond) {
    withdrawRequest(connection);
    int readingCount =
        Math.min(
            requestedCount,
            limitByIdentity.getOrDefault(connection.getDevice().identity, Integer.MAX_VALUE));
    if (readingCount == 0) {
      return;
    }
    BatterySession session = connection.getDevice().findSession(0);
    if (connection.getDevice().isHub) {
      CreditWindow window = windowsByHub.computeIfAbsent(connection, _ -> new CreditWindow());
      addRequest(ALL_SHARDS, connection, Math.min(readingCount, window.getReadingCount()));
    } else if (session != null) {
      long second =
          connection.getDevice().backlogSecond == 0
              ? journalSecond
              : connection.getDevice().backlogSecond;
      // The next request follows further backlog, or else starts a new one.
      connection.getDevice().backlogSecond = 0;
      addRequest(
          uploader.findShard(session.getEnrolment(), second),
          connection,
          Math.min(readingCount, ProtocolLimits.MESSAGE_READING_COUNT));
    }
  }

  void cancelCredit(DeviceConnection connection) {
    withdrawRequest(connection);
    windowsByHub.remove(connection);
    resumeMillisByHub.remove(connection);
  }

  /** Keeps a hub from resending the readings of an unavailable shard at full speed. */
  void postponeCredit(DeviceConnection connection, long nowMillis) {
    if (connection.getDevice().isHub) {
      resumeMillisByHub.put(connection, nowMillis + CREDIT_TIMEOUT_MILLIS);
    }
  }

  void consumeCredit(DeviceConnection connection, int readingCount, long nowMillis) {
    Credit credit = credits.get(connection);
    if (credit != null && readingCount < credit.readingCount()) {
      credits.put(
          connection,
          new Credit(
              credit.queue(),
              credit.grantedCount(),
              credit.readingCount() - readingCount,
              credit.grantMillis()));
      credit.queue().outstandingCount -= readingCount;
    } else if (credit != null) {
      finishCredit(connection, nowMillis - credit.grantMillis());
    }
  }

  /** Grants as much as {@code uploader} would accept now, to each queue in turn. */
  void grantCredit(ReadingUploader uploader, long nowMillis) {
    while (!credits.isEmpty()
        && nowMillis - credits.firstEntry().getValue().grantMillis() >= CREDIT_TIMEOUT_MILLIS) {
      finishCredit(credits.firstEntry().getKey(), CREDIT_TIMEOUT_MILLIS);
    }
    resumeMillisByHub.values().removeIf(resumeMillis -> resumeMillis <= nowMillis);
    tickAllowance = Math.min(0, tickAllowance) + MAX_READINGS_PER_TICK;
    boolean hasGranted = true;
    while (hasGranted && tickAllowance > 0) {
      hasGranted = false;
      for (Map.Entry<Integer, CreditQueue> entry : queueByShard.entrySet()) {
        int shard = entry.getKey();
        int capacity =
            shard == ALL_SHARDS ? uploader.sumBacklogCredit() : uploader.getBacklogCredit(shard);
        hasGranted |= grantNextRequest(entry.getValue(), capacity, nowMillis);
      }
    }
  }

  private boolean grantNextRequest(CreditQueue queue, int capacity, long nowMillis) {
    for (Map.Entry<DeviceConnection, Integer> request : queue.requests.entrySet()) {
      DeviceConnection connection = request.getKey();
      int readingCount = Math.min(request.getValue(), capacity);
      if (readingCount == 0 || queue.outstandingCount + readingCount > capacity) {
        return false;
      }
      if (!resumeMillisByHub.containsKey(connection)) {
        queue.requests.remove(connection);
        credits.put(connection, new Credit(queue, readingCount, readingCount, nowMillis));
        tickAllowance -= readingCount;
        queue.outstandingCount += readingCount;
        connection.sendCredit(readingCount);
        return true;
      }
    }
    return false;
  }

  private void addRequest(int shard, DeviceConnection connection, int readingCount) {
    queueByShard
        .computeIfAbsent(shard, _ -> new CreditQueue())
        .requests
        .put(connection, readingCount);
  }

  private void withdrawRequest(DeviceConnection connection) {
    queueByShard.values().forEach(queue -> queue.requests.remove(connection));
    releaseCredit(connection);
  }

  private void finishCredit(DeviceConnection connection, long durationMillis) {
    updateLimit(
        connection.getDevice().identity,
        Objects.requireNonNull(credits.get(connection)),
        durationMillis);
    releaseCredit(connection);
    CreditWindow window = windowsByHub.get(connection);
    if (window != null) {
      window.recordDuration(durationMillis, connection.getDevice().getSessionCount());
    }
  }

  private void updateLimit(Identity identity, Credit credit, long durationMillis) {
    if (durationMillis < CREDIT_TIMEOUT_MILLIS) {
      limitByIdentity.computeIfPresent(
          identity,
          (_, limit) -> {
            int raised =
                Math.clamp(
                    limit * TARGET_DURATION_MILLIS / Math.max(1, durationMillis), limit, 2 * limit);
            return raised < ProtocolLimits.MESSAGE_READING_COUNT ? raised : null;
          });
    } else if (credit.grantedCount() < 2 * ProtocolLimits.MESSAGE_READING_COUNT) {
      // A hub's larger credits are left to its CreditWindow.
      int usedCount = credit.grantedCount() - credit.readingCount();
      limitByIdentity.put(
          identity,
          Math.max(
              Math.max(MIN_CREDIT, usedCount), credit.grantedCount() / TIMEOUT_REDUCTION_FACTOR));
    }
  }

  private void releaseCredit(DeviceConnection connection) {
    Credit credit = credits.remove(connection);
    if (credit != null) {
      credit.queue().outstandingCount -= credit.readingCount();
    }
  }
}
