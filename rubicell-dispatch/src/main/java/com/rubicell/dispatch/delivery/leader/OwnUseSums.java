package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.fleet.OwnUseTable;

/** One region's journaled own use, summed by the {@link OwnUseState} that gateways report. */
public final class OwnUseSums {

  private final OwnUseTable table;
  private final long[] wattsByState = new long[OwnUseState.COUNT];
  private int heldCount;
  private int unknownMeasuredCount;

  /** All batteries start as absent. {@code table} must never be modified. */
  OwnUseSums(OwnUseTable table) {
    this.table = table;
    wattsByState[OwnUseState.ABSENT] = table.sumWatts();
  }

  OwnUseSums copy() {
    var copy = new OwnUseSums(table);
    System.arraycopy(wattsByState, 0, copy.wattsByState, 0, wattsByState.length);
    copy.heldCount = heldCount;
    copy.unknownMeasuredCount = unknownMeasuredCount;
    return copy;
  }

  /** Returns the values that were summed. The applied ones may be newer. */
  public OwnUseTable getTable() {
    return table;
  }

  public long getWatts(byte state) {
    return wattsByState[state];
  }

  /** Returns the own use of the batteries that have no recent reading and no known setpoint. */
  public long sumMissingWatts() {
    return wattsByState[OwnUseState.ABSENT] + wattsByState[OwnUseState.UNMETERED];
  }

  int countHeld() {
    return heldCount;
  }

  /** Returns the number of measured batteries that have no journaled value yet. */
  public int countUnknownMeasured() {
    return unknownMeasuredCount;
  }

  void changeState(int offset, byte oldState, byte newState) {
    wattsByState[oldState] -= table.getWatts(offset);
    wattsByState[newState] += table.getWatts(offset);
    heldCount += (newState == OwnUseState.HELD ? 1 : 0) - (oldState == OwnUseState.HELD ? 1 : 0);
    if (!table.isKnown(offset)) {
      unknownMeasuredCount +=
          (newState == OwnUseState.MEASURED ? 1 : 0) - (oldState == OwnUseState.MEASURED ? 1 : 0);
    }
  }
}
