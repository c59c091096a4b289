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

  /** Unused credit returns to the pool after this time. */
  private static final int CREDIT_TIMEOUT_MILLIS = 3000;

  private record Credit(int readingCount, long expiryMillis) {}

  private final SequencedMap<DeviceConnection, Integer> requests = new LinkedHashMap<>();
  private final SequencedMap<DeviceConnection, Credit> credits = new LinkedHashMap<>();
  private int outstandingCount;

  /** A connection has at most one request or credit, so this replaces an earlier one. */
  void requestCredit(DeviceConnection connection, int readingCount) {
    cancelCredit(connection);
    if (readingCount > 0) {
      requests.put(connection, Math.min(readingCount, ProtocolLimits.MAX_CREDIT));
    }
  }

  void cancelCredit(DeviceConnection connection) {
    requests.remove(connection);
    releaseCredit(connection);
  }

  void releaseCredit(DeviceConnection connection) {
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
