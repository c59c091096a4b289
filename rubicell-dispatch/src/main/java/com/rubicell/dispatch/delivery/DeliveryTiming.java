package com.rubicell.dispatch.delivery;

import com.rubicell.protocol.ClusterSettings;
import java.util.concurrent.TimeUnit;

/** The clock assumptions that gateways and replicas share. */
final class DeliveryTiming {
  /** The rates of any two monotonic clocks differ by at most one part in this many. */
  static final int DRIFT_DIVISOR = 512;

  private DeliveryTiming() {}

  /** Returns the time after which every grant that was requested before now has expired. */
  static long getGrantExpiryNanos(ClusterSettings settings) {
    long windowNanos = TimeUnit.MILLISECONDS.toNanos(settings.deliveryWindowMillis());
    return windowNanos + windowNanos / DRIFT_DIVISOR + TimeUnit.MILLISECONDS.toNanos(1);
  }
}
