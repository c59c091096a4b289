package com.rubicell.gateway;

import com.rubicell.model.battery.ProtocolLimits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Gives backlog credit to connections in the order of their requests.
 *
 * <p>TCP backpressure cannot do this job: a connection that is not read delays its confirmations
 * too, and with them the acknowledgement barrier.
 */
final class CreditScheduler {
  /** Bounds the backlog that arrives, and so the node thread's time spent on it, in one tick. */
  private static final int MAX_READINGS_PER_TICK = 48_000;

  /** Unused credit returns to the pool after this time. */
  private static final int CREDIT_TIMEOUT_MILLIS = 3000;

  private record Credit(int readingCount, long grantMillis) {}

  private final SequencedMap<DeviceConnection, Integer> requests = new LinkedHashMap<>();
  private final SequencedMap<DeviceConnection, Credit> credits = new LinkedHashMap<>();
  private final Map<DeviceConnection, CreditWindow> windowsByHub = new HashMap<>();
  private int outstandingCount;

  /** Negative after a credit that exceeded the rest of its tick's limit. */
  private int tickAllowance;

  /** A connection has at most one request or credit, so this replaces an earlier one. */
  void requestCredit(DeviceConnection connection, int readingCount) {
    requests.remove(connection);
    releaseCredit(connection);
    if (readingCount > 0) {
      int maxCount =
          connection.getDevice().isHub
              ? windowsByHub.computeIfAbsent(connection, _ -> new CreditWindow()).getReadingCount()
              : ProtocolLimits.MESSAGE_READING_COUNT;
      requests.put(connection, Math.min(readingCount, maxCount));
    }
  }

  void cancelCredit(DeviceConnection connection) {
    requestCredit(connection, 0);
    windowsByHub.remove(connection);
  }

  void consumeCredit(DeviceConnection connection, int readingCount, long nowMillis) {
    Credit credit = credits.get(connection);
    if (credit != null && readingCount < credit.readingCount()) {
      credits.put(
          connection, new Credit(credit.readingCount() - readingCount, credit.grantMillis()));
      outstandingCount -= readingCount;
    } else if (credit != null) {
      finishCredit(connection, nowMillis - credit.grantMillis());
    }
  }

  private void finishCredit(DeviceConnection connection, long durationMillis) {
    releaseCredit(connection);
    CreditWindow window = windowsByHub.get(connection);
    if (window != null) {
      window.recordDuration(durationMillis, connection.getDevice().getSessionCount());
    }
  }

  private void releaseCredit(DeviceConnection connection) {
    Credit credit = credits.remove(connection);
    if (credit != null) {
      outstandingCount -= credit.readingCount();
    }
  }

  /** {@code capacity} is the number of backlog readings that the uploader would accept now. */
  void grantCredit(int capacity, long nowMillis) {
    while (!credits.isEmpty()
        && nowMillis - credits.firstEntry().getValue().grantMillis() >= CREDIT_TIMEOUT_MILLIS) {
      finishCredit(credits.firstEntry().getKey(), CREDIT_TIMEOUT_MILLIS);
    }
    tickAllowance = Math.min(0, tickAllowance) + MAX_READINGS_PER_TICK;
    while (tickAllowance > 0
        && !requests.isEmpty()
        && outstandingCount + requests.firstEntry().getValue() <= capacity) {
      Map.Entry<DeviceConnection, Integer> request = requests.pollFirstEntry();
      credits.put(request.getKey(), new Credit(request.getValue(), nowMillis));
      tickAllowance -= request.getValue();
      outstandingCount += request.getValue();
      request.getKey().sendCredit(request.getValue());
    }
  }
}
