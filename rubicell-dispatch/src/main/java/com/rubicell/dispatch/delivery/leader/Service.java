package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.model.dispatch.RegionAvailability;

/**
 * What a gateway's roster counts for. The batteries of a gateway that cannot send keep running
 * until their leases end, so each goes offline, and is replaced, at about that time. See
 * journal/changing-gateway.md.
 *
 * @param level -1 for a normal gateway, or else the sixteenths of the hold timeout for which it has
 *     renewed no lease
 */
record Service(int level) {
  /** Each step causes a re-split of every region. */
  private static final int STEP_COUNT = 16;

  /** Longer leases would let instructions be accepted for as long, which no gateway can send. */
  private static final int MAX_TIMEOUT_MILLIS = 30_000;

  static final Service NORMAL = new Service(-1);

  /**
   * The gateway has no grants, much later ones than another gateway, or far more late answers than
   * most. Splits prefer other batteries.
   */
  static final Service DEPRIORITIZED = new Service(0);

  /** All leases have ended, so its batteries are no capacity. */
  static final Service FAILED = new Service(STEP_COUNT);

  static Service ofOutage(long outageMillis, int holdTimeoutSeconds) {
    long timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 1000L * holdTimeoutSeconds);
    // A step's batteries are replaced half a step before their leases end, since that takes time.
    return new Service((int) Math.min(STEP_COUNT, outageMillis * STEP_COUNT / timeoutMillis + 1));
  }

  /** Returns what the {@code state} that the gateway reported for {@code offset} counts as. */
  byte limitState(int offset, byte state) {
    if (level < 0) {
      return state;
    }
    return level * DeliveryTiming.LEASE_SCALE >= STEP_COUNT * estimateRemainingLease(offset)
        ? RegionAvailability.OFFLINE
        : RegionAvailability.markDeprioritized(state);
  }

  /**
   * Only the gateway knew when it last renewed a lease. Ages that are spread like the true ones
   * give the right number of running batteries at each time.
   */
  private static int estimateRemainingLease(int offset) {
    // Renewals share the writes of PUBACKs, so the ages are up to a fifth of the default timeout.
    int age = (offset * 0x6A09E667) >>> 22;
    return DeliveryTiming.LEASE_SCALE - DeliveryTiming.computeLeaseStagger(offset) - age;
  }
}
