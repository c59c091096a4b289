package com.rubicell.model.battery;

import java.util.stream.IntStream;

/**
 * The optional part of a battery's status.
 *
 * @param maxChargeWatts the most that the battery can import now; its rating still applies
 * @param maxDischargeWatts the most that it can export now
 * @param features a set of bits. A gateway ignores those that it does not know.
 */
public record StatusExtension(int maxChargeWatts, int maxDischargeWatts, int features) {
  /** The feature bit of a battery that accepts a {@link Continuation}. */
  public static final int CONTINUATION_FEATURE = 1;

  /** The feature bit of a battery that keeps sending while its PUBACKs wait for a few seconds. */
  public static final int BATCHED_ACKNOWLEDGEMENT_FEATURE = 2;

  /** The feature bit of a client that accepts a {@code failover} record. */
  public static final int FAILOVER_FEATURE = 4;

  /** The feature bit of a client that keeps a message whose PUBACK has a code that says so. */
  public static final int REASON_CODE_FEATURE = 8;

  /** What a status without the extension means. */
  public static final StatusExtension NONE =
      new StatusExtension(Integer.MAX_VALUE, Integer.MAX_VALUE, 0);

  /** The extension of a battery that accepts continuations and declares no limit. */
  public static final StatusExtension CONTINUATIONS_ONLY =
      new StatusExtension(Integer.MAX_VALUE, Integer.MAX_VALUE, CONTINUATION_FEATURE);

  /** The extension of a battery that has every feature and declares no limit. */
  public static final StatusExtension ALL_FEATURES =
      new StatusExtension(
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          CONTINUATION_FEATURE | BATCHED_ACKNOWLEDGEMENT_FEATURE | FAILOVER_FEATURE);

  private static final StatusExtension[] UNLIMITED_BY_FEATURES =
      IntStream.range(0, 2 * REASON_CODE_FEATURE)
          .mapToObj(features -> new StatusExtension(Integer.MAX_VALUE, Integer.MAX_VALUE, features))
          .toArray(StatusExtension[]::new);

  /** Allocates nothing for a battery that declares no limit. No argument may be negative. */
  static StatusExtension of(int maxChargeWatts, int maxDischargeWatts, int features) {
    return (maxChargeWatts & maxDischargeWatts) == Integer.MAX_VALUE
            && features < UNLIMITED_BY_FEATURES.length
        ? UNLIMITED_BY_FEATURES[features]
        : new StatusExtension(maxChargeWatts, maxDischargeWatts, features);
  }

  public boolean acceptsContinuations() {
    return (features & CONTINUATION_FEATURE) != 0;
  }

  public boolean checksReasonCodes() {
    return (features & REASON_CODE_FEATURE) != 0;
  }

  public boolean acceptsFailover() {
    return (features & FAILOVER_FEATURE) != 0;
  }

  public boolean acceptsBatchedAcknowledgements() {
    return (features & BATCHED_ACKNOWLEDGEMENT_FEATURE) != 0;
  }
}
