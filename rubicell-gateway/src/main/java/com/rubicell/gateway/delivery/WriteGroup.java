package com.rubicell.gateway.delivery;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sessions whose commands share one write, as those of a hub do, in the order of attachment.
 */
final class WriteGroup {
  /** Includes every member that is in its region's {@link FanOutQueue}. */
  final BitSet queuedPositions = new BitSet();

  final int number;
  @Nullable BatterySession[] sessions = new BatterySession[0];
  private final BitSet usedPositions = new BitSet();
  private GatewayRegion[] regions = {};
  private int[] rows = {};

  WriteGroup(int number) {
    this.number = number;
  }

  /** Returns the member's position. */
  int addMember(BatterySession session) {
    int position = usedPositions.nextClearBit(0);
    if (position == rows.length) {
      rows = Arrays.copyOf(rows, 2 * position + 4);
      sessions = Arrays.copyOf(sessions, rows.length);
      regions = Arrays.copyOf(regions, rows.length);
    }
    usedPositions.set(position);
    sessions[position] = session;
    regions[position] = session.region;
    rows[position] = session.row;
    return position;
  }

  void removeMember(int position) {
    sessions[position] = null;
    usedPositions.clear(position);
    queuedPositions.clear(position);
  }

  GatewayRegion getRegion(int position) {
    return regions[position];
  }

  int getRow(int position) {
    return rows[position];
  }
}
