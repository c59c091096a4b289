package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.model.dispatch.RegionAvailability;

/**
 * The best state that any gateway reports for each battery of one region. It also keeps the others,
 * so a change costs only its own rows, even while a battery is in several rosters.
 */
final class MergedRosters {
  private final byte[] bestStates;

  /**
   * For each offset, up to four states, one in each byte. An unused byte is 0, which is offline.
   */
  private final int[] reportedStates;

  /** Whether a fifth state of some battery counts only in {@link #bestStates}. */
  private boolean hasOverflowed;

  MergedRosters(int batteryCount) {
    bestStates = new byte[batteryCount];
    reportedStates = new int[batteryCount];
  }

  /** Returns the states by offset, without copying. */
  byte[] getBestStates() {
    return bestStates;
  }

  /** Returns false if the rosters must be merged again before one is changed. */
  boolean isUpdatable() {
    return !hasOverflowed;
  }

  /** Changes what a whole roster counts for. One that is not merged counts as failed. */
  void changeService(OffsetValues roster, Service oldService, Service newService) {
    int[] offsets = roster.offsets();
    byte[] states = roster.values();
    for (int row = 0; row < offsets.length; row++) {
      replaceState(
          offsets[row],
          oldService.limitState(offsets[row], states[row]),
          newService.limitState(offsets[row], states[row]));
    }
  }

  void applyDelta(OffsetValues.Delta delta, OffsetValues oldRoster, Service service) {
    for (int offset : delta.removedOffsets()) {
      replaceState(
          offset,
          service.limitState(offset, oldRoster.getValue(offset)),
          RegionAvailability.OFFLINE);
    }
    OffsetValues changes = delta.addedOrChanged();
    for (int row = 0; row < changes.offsets().length; row++) {
      int offset = changes.offsets()[row];
      replaceState(
          offset,
          service.limitState(offset, oldRoster.getValue(offset)),
          service.limitState(offset, changes.values()[row]));
    }
  }

  private void replaceState(int offset, byte oldState, byte newState) {
    if (oldState == newState || offset >= bestStates.length) {
      return;
    }
    int states = reportedStates[offset];
    int shift = 0;
    while (shift < Integer.SIZE && (byte) (states >>> shift) != oldState) {
      shift += Byte.SIZE;
    }
    if (shift == Integer.SIZE) {
      hasOverflowed = true;
      bestStates[offset] = RegionAvailability.selectBetter(bestStates[offset], newState);
      return;
    }
    states ^= Byte.toUnsignedInt((byte) (oldState ^ newState)) << shift;
    reportedStates[offset] = states;
    byte bestState = RegionAvailability.OFFLINE;
    for (; states != 0; states >>>= Byte.SIZE) {
      bestState = RegionAvailability.selectBetter(bestState, (byte) states);
    }
    bestStates[offset] = bestState;
  }
}
