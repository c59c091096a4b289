package com.rubicell.gateway;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.gateway.delivery.SessionPrefetcher;
import com.rubicell.model.battery.ConfirmationResult;
import java.util.Objects;

/** Consecutive confirmations of one message, whose sessions are prefetched together. */
final class ConfirmationBatch {
  private static final int CAPACITY = SessionPrefetcher.BATCH_SESSION_COUNT;
  private static final ConfirmationResult[] RESULTS = ConfirmationResult.values();

  private final int[] slots = new int[CAPACITY];
  private final long[] bootIds = new long[CAPACITY];
  private final long[] setpointIndexes = new long[CAPACITY];
  private final long[] deadlinesMillis = new long[CAPACITY];
  private final int[] resultOrdinals = new int[CAPACITY];
  private int count;

  /** Adds the confirmation of an attached slot, and returns whether the batch is full. */
  boolean addConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    slots[count] = slot;
    bootIds[count] = bootId;
    setpointIndexes[count] = setpointIndex;
    deadlinesMillis[count] = deadlineUptimeMillis;
    resultOrdinals[count] = result.ordinal();
    return ++count == CAPACITY;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Passes the confirmations to {@code delivery}, and empties the batch. */
  void recordConfirmations(Device device, GatewayDelivery delivery) {
    int recordCount = count;
    count = 0;
    device.prefetchForAnswers(slots, recordCount);
    for (int index = 0; index < recordCount; index++) {
      BatterySession session = Objects.requireNonNull(device.findSession(slots[index]));
      delivery.recordConfirmation(
          session,
          bootIds[index],
          setpointIndexes[index],
          deadlinesMillis[index],
          RESULTS[resultOrdinals[index]]);
    }
  }
}
