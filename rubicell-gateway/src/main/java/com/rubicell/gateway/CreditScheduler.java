package com.rubicell.gateway;

import com.rubicell.model.battery.ProtocolLimits;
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

  /** A hub's credit grows with its size, because it gets only one for each round trip. */
  private static final int READINGS_PER_BATTERY = 16;

  /** Unused credit returns to the pool after this time. */
  private static final int CREDIT_TIMEOUT_MILLIS = 3000;

  private record Credit(int readingCount, long expiryMillis) {}

  private final SequencedMap<DeviceConnection, Integer> requests = new LinkedHashMap<>();
  private final SequencedMap<DeviceConnection, Credit> credits = new LinkedHashMap<>();
  private int outstandingCount;

  /** A connection has at most one request or credit, so this replaces an earlier one. */
  void requestCredit(DeviceConnection connection, int readingCount) {
    int maxCount =
        Math.clamp(
            (long) READINGS_PER_BATTERY * connection.getDevice().getSessionCount(),
            ProtocolLimits.MESSAGE_READING_COUNT,
            ProtocolLimits.MAX_CREDIT);
    cancelCredit(connection);
    if (readingCount > 0) {
      requests.put(connection, Math.min(readingCount, maxCount));
    }
  }

  void cancelCredit(DeviceConnection connection) {
    requests.remove(connection);
    releaseCredit(connection);
  }

  void consumeCredit(DeviceConnection connection, int readingCount) {
    Credit credit = credits.get(connection);
    if (credit != null && readingCount < credit.readingCount()) {
      credits.put(
          connection, new Credit(credit.readingCount() - readingCount, credit.expiryMillis()));
      outstandingCount -= readingCount;
    } else {
      releaseCredit(connection);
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
    while (!credits.isEmpty() && credits.firstEntry().getValue().expiryMillis() <= nowMillis) {
      releaseCredit(credits.firstEntry().getKey());
    }
    int limit = Math.min(capacity, outstandingCount + MAX_READINGS_PER_TICK);
    while (!requests.isEmpty() && outstandingCount + requests.firstEntry().getValue() <= limit) {
      Map.Entry<DeviceConnection, Integer> request = requests.pollFirstEntry();
      credits.put(
          request.getKey(), new Credit(request.getValue(), nowMillis + CREDIT_TIMEOUT_MILLIS));
      outstandingCount += request.getValue();
      request.getKey().sendCredit(request.getValue());
    }
  }
}
