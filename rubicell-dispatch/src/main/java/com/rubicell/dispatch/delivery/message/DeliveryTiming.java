package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.ClusterSettings;
import java.util.concurrent.TimeUnit;

/** The clock assumptions that gateways and replicas share. */
public final class DeliveryTiming {
  /** The rates of any two monotonic clocks differ by at most one part in this many. */
  public static final int DRIFT_DIVISOR = 512;

  /** The hold timeout, in the unit of {@link #computeLeaseStagger}. */
  public static final int LEASE_SCALE = 5 * 1024;

  /** A battery whose grants or answers are late counts as capacity for this long. */
  public static final int DEPRIORITIZATION_MILLIS = 6000;

  /**
   * Instructions are refused once no gateway has been able to send for this long. A leader that is
   * the cause hands over sooner. One gateway that is silent for this long is lost.
   */
  public static final int STALL_MILLIS = 2000;

  private DeliveryTiming() {}

  /**
   * Returns by how much a battery's leases are shorter than {@link #LEASE_SCALE}. They differ by up
   * to a fifth, so that a cut-off fleet does not stop at once.
   */
  public static int computeLeaseStagger(int offset) {
    return (offset * 0x9E3779B9) >>> 22;
  }

  /** Returns the age beyond which the rest of a grant is too short for any link in the field. */
  public static int getMaxGrantAgeMillis(int windowMillis) {
    return windowMillis - windowMillis / 8;
  }

  /** Returns the time after which every grant that was requested before now has expired. */
  public static long getGrantExpiryNanos(ClusterSettings settings) {
    long windowNanos = TimeUnit.MILLISECONDS.toNanos(settings.deliveryWindowMillis());
    return windowNanos + windowNanos / DRIFT_DIVISOR + TimeUnit.MILLISECONDS.toNanos(1);
  }
}
