package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;

/**
 * The continuations of one session whose outcome is not known. A battery does not answer one that
 * it honours, so its later messages decide.
 */
final class UnverifiedContinuations {
  /** A battery that sends no status for this long is offline. */
  private static final int TIMEOUT_MILLIS = DeliveryTiming.DEPRIORITIZATION_MILLIS;

  private final GatewayRegion region;
  private final int offset;
  private long startMillis = BatterySession.NO_TIME;

  UnverifiedContinuations(GatewayRegion region, int offset) {
    this.region = region;
    this.offset = offset;
  }

  boolean isEmpty() {
    return startMillis == BatterySession.NO_TIME;
  }

  boolean hasTimedOut(long inputMillis) {
    return isOlderThan(inputMillis - TIMEOUT_MILLIS);
  }

  boolean isOlderThan(long timeMillis) {
    return !isEmpty() && startMillis < timeMillis;
  }

  void addBatch(SetpointBatch batch, long nowMillis) {
    batch.unverified.set(offset);
    startMillis = isEmpty() ? nowMillis : startMillis;
  }

  /** A reading proves the continuations up to the last of its instruction. */
  void recordReading(long instructionIndex, long nowMillis) {
    if (isEmpty()) {
      return;
    }
    boolean isProven = false;
    boolean hasLaterBatch = false;
    for (SetpointBatch batch : region.getBatches().reversed()) {
      if (batch.unverified.get(offset)) {
        isProven |= batch.times.instructionIndex() == instructionIndex;
        hasLaterBatch |= !isProven;
        if (isProven) {
          batch.resolveContinuation(offset, /* isHonoured= */ true);
        }
      }
    }
    if (isProven) {
      startMillis = hasLaterBatch ? nowMillis : BatterySession.NO_TIME;
    }
  }

  void resolveAll(boolean isHonoured) {
    if (!isEmpty()) {
      region.getBatches().forEach(batch -> batch.resolveContinuation(offset, isHonoured));
      startMillis = BatterySession.NO_TIME;
    }
  }
}
